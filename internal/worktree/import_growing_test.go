package worktree_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	. "github.com/cuvela/bkv"
)

func TestRecentLogIsImportedUpToLastCompleteLine(t *testing.T) {
	w := &workingDirectory{t, mustInit(t), t.TempDir()}
	for _, step := range []struct {
		content, expected string
		isSkipped         bool
	}{
		{"1.5\n", "", true},
		{"1.5\n", "", true}, // an unfinished copy that has not grown
		{"1.5\n2.5\n1", "1.5\n2.5\n", false},
		{"1.5\n2.5\n123", "1.5\n2.5\n", false},
		{"1.5\n2.5\n123.5\n", "1.5\n2.5\n123.5\n", false},
		{"rotated\n", "1.5\n2.5\n123.5\n", true},
		{"rotated\n7\n", "rotated\n7\n", false},
		{"rotated\n7\n\x00\x01", "rotated\n7\n\x00\x01", false},
	} {
		w.writeFile("run.log", step.content)
		var expectedSkipped []string
		expectedGrowing := []GrowingFile{{Path: "run.log", ImportedBytes: int64(len(step.expected)), Size: int64(len(step.content))}}
		if step.isSkipped {
			expectedSkipped, expectedGrowing = []string{"run.log:too-recent"}, nil
		}
		result := w.importFiles(ImportOptions{MinAge: time.Hour}, expectedSkipped...)
		actual := readAllValues(t, w.repository, Staged)["run.log"]
		if actual != step.expected || !slices.Equal(result.Growing, expectedGrowing) {
			t.Fatalf("the import of %q staged %q and reported %+v, expected %q", step.content, actual, result.Growing, step.expected)
		}
	}
}

func TestFileThatIsAppendedToWithoutAPauseIsImported(t *testing.T) {
	t.Parallel()
	w := &workingDirectory{t, mustInit(t), createDirectory(t, map[string]string{"samples": "line\n"})}
	file := mustReturn(os.OpenFile(filepath.Join(w.path, "samples"), os.O_WRONLY|os.O_APPEND, 0))
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			mustReturn(file.WriteString("line\n"))
		}
		mustSucceed(file.Close())
	})
	defer writer.Wait()
	defer stop()
	w.importFiles(ImportOptions{})
	if content := string(mustReturn(w.repository.Get(t.Context(), Staged, "samples"))); content == "" || strings.ReplaceAll(content, "line\n", "") != "" {
		t.Errorf("the value is %.40q, expected complete lines", content)
	}
}
