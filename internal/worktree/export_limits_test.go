package worktree_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	. "github.com/cuvela/bkv"
)

func TestKeyWhoseFullPathIsTooLongStopsNoExport(t *testing.T) {
	w := &workingDirectory{t, mustInit(t), t.TempDir()}
	longKey := strings.Repeat(strings.Repeat("d", 200)+"/", 20) + strings.Repeat("f", 76)
	if _, err := os.Lstat(filepath.Join(w.path, longKey)); !errors.Is(err, syscall.ENAMETOOLONG) {
		t.Skip("the operating system accepts such a path")
	}
	for _, content := range []string{"old", "new"} {
		w.commitValue(longKey, content)
		w.commitValue("z", content)
		if result, err := w.exportFiles(ExportOptions{}); err == nil || result.SkippedCount != 1 || w.readFile("z") != content {
			t.Errorf("ExportDirectory skipped %d keys and left z = %q, expected 1 and %q", result.SkippedCount, w.readFile("z"), content)
		}
	}
}
