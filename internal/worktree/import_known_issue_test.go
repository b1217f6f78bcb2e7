package worktree_test

import (
	"fmt"
	"testing"

	. "github.com/cuvela/bkv"

	"github.com/cuvela/bkv/internal/knownissue"
)

// Two programs each write "0.9" and close the file. One has finished, and the other will later append "7". The files have
// the same bytes and times, and no writer, so an import cannot stage the first and skip the second.
func TestFileOfPausedWriterThatClosedItIsSkipped(t *testing.T) {
	runInFuture(t, func(t *testing.T) {
		w := &workingDirectory{t, mustInit(t), t.TempDir()}
		w.writeFile("finished", "0.9")
		w.writeFile("paused", "0.9")
		_, _ = w.repository.ImportDirectory(t.Context(), w.path, ImportOptions{}) // a skip would be ErrIncomplete
		w.expectValue("finished", "0.9")
		var failure error
		if content, isStaged := readAllValues(t, w.repository, Staged)["paused"]; isStaged {
			failure = fmt.Errorf("the import staged the partial content %q", content)
		}
		knownissue.ExpectFailure(t, "KB17", "staged the partial content", failure)
		w.writeFile("paused", "0.97")
		w.importFiles(ImportOptions{})
		w.expectValue("paused", "0.97")
	})
}
