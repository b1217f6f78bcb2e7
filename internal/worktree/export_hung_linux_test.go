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

// A write lease on the lock file of an earlier export blocks its open call, as an unresponsive mount does.
func TestExportThatHangsAtItsDirectoryDelaysNoCollection(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("notes", "second")
	leased := mustReturn(os.Create(filepath.Join(w.path, ".bkv-export-EARLIER")))
	defer leased.Close()
	if _, err := unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skipf("the file system has no leases: %v", err)
	}
	exportResult := make(chan error, 1)
	go func() { exportResult <- getError(w.exportFiles(ExportOptions{})) }()
	for mustReturn(unix.FcntlInt(leased.Fd(), unix.F_GETLEASE, 0)) == unix.F_WRLCK {
		time.Sleep(time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := w.repository.CollectGarbage(ctx, GCOptions{}); err != nil {
		t.Errorf("gc returned %v beside the hung export", err)
	}
	mustSucceed(leased.Close())
	mustSucceed(<-exportResult)
	expectFiles(t, w.path, map[string]string{RulesKey: tableRules, "cal.csv": initialTable, "notes": "second"})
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
