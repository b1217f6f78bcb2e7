package sim

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv/internal/remotetest"
)

// openOnFormat3 are the directed tests that apply to format 3, and still fail on it. journal/format-3-simulation.md has the causes.
var openOnFormat3 = []string{}

var runsOpenTestsFlag = flag.Bool("open", false, "also run the tests that are known to fail on format 3")

// skipIfUnported makes a run with BKV_TEST_FORMAT=3 omit openOnFormat3, and the tests in the files of formats 1 and 2.
func skipIfUnported(t *testing.T) {
	name, _, _ := strings.Cut(t.Name(), "/")
	if remotetest.GetDefaultFormat() != format3 {
		return
	} else if slices.Contains(openOnFormat3, name) && !*runsOpenTestsFlag {
		t.Skip("known to fail on format 3; -open runs it")
	} else if strings.Contains(readLegacySources(), "func "+name+"(") {
		t.Skip("knows the layout of formats 1 and 2")
	}
}

var readLegacySources = sync.OnceValue(func() (sources string) {
	paths, _ := filepath.Glob("legacy_*_test.go") // the pattern is valid
	for _, path := range paths {
		source, _ := os.ReadFile(path) // an unreadable file's tests run, and fail
		sources += string(source)
	}
	return sources
})
