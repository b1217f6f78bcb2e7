package worktree_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
)

func TestExportThatHangsAtItsDirectoryDelaysNoCollection(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("notes", "second")
	finishExport := startHungExport(t, w)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := w.repository.CollectGarbage(ctx, GCOptions{}); err != nil {
		t.Errorf("gc returned %v beside the hung export", err)
	}
	finishExport()
}

func TestHungExportKeepsItsStagedValues(t *testing.T) {
	w := newWorkingDirectory(t)
	mustSucceed(w.repository.PutBytes(t.Context(), "notes", []byte("second")))
	finishExport := startHungExport(t, w)
	mustSucceed(w.repository.PutBytes(t.Context(), "notes", []byte("third")))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, _ = w.repository.CollectGarbage(ctx, GCOptions{}) // it waits for the export
	finishExport()
}

// startHungExport takes a write lease on the lock file of an earlier export, which blocks the open call as an unresponsive mount does.
// finishExport expects that the export succeeds, with "second" in notes.
func startHungExport(t *testing.T, w *workingDirectory) (finishExport func()) {
	leased := mustReturn(os.Create(filepath.Join(w.path, ".bkv-export-EARLIER")))
	t.Cleanup(func() { leased.Close() })
	if _, err := unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skipf("the file system has no leases: %v", err)
	}
	exportResult := make(chan error, 1)
	go func() { exportResult <- getError(w.exportFiles(ExportOptions{})) }()
	for mustReturn(unix.FcntlInt(leased.Fd(), unix.F_GETLEASE, 0)) == unix.F_WRLCK {
		time.Sleep(time.Millisecond)
	}
	return func() {
		mustSucceed(leased.Close())
		mustSucceed(<-exportResult)
		expectFiles(t, w.path, map[string]string{RulesKey: tableRules, "cal.csv": initialTable, "notes": "second"})
	}
}

func TestKnownIssueExportThatHangsAtAFileBlocksACollection(t *testing.T) {
	runInFuture(t, func(t *testing.T) {
		w := newWorkingDirectory(t)
		var collectionErr error
		collectGarbage := sync.OnceFunc(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			_, collectionErr = w.repository.CollectGarbage(ctx, GCOptions{})
		})
		mustReturn(w.exportFiles(ExportOptions{AddProgress: func(int64) { collectGarbage() }}))
		knownissue.ExpectFailure(t, "hung export", "deadline exceeded", collectionErr)
	})
}
