package sim

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv/internal/remotetest"
)

// skipIfUnported makes a run with BKV_TEST_FORMAT=3 omit the tests in the files of formats 1 and 2.
func skipIfUnported(t *testing.T) {
	name, _, _ := strings.Cut(t.Name(), "/")
	if remotetest.GetDefaultFormat() == format3 && strings.Contains(readLegacySources(), "func "+name+"(") {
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
