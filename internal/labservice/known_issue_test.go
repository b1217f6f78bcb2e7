package labservice

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueLazyCollectionKeepsTheCommitOfADeletedBranchWithoutItsTree(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		lab, ctx := newTestLab(t, newTestRemote(t, 1), "").repository, t.Context()
		SaveNewCommit(t, lab, "saved")
		MustReturn(lab.SwitchToNewBranch(ctx, "draft", "HEAD"))
		dropped := CommitKey(t, lab, "draft", "1")
		MustReturn(lab.Switch(ctx, testBranch))
		MustReturn(lab.DeleteBranch(ctx, "draft", true))
		MustReturn(lab.CollectGarbage(ctx, bkv.GCOptions{}))
		var failure error
		if _, err := lab.CreateBranch(ctx, "other", dropped.String()); errors.Is(err, bkv.ErrCorrupt) {
			failure = fmt.Errorf("CreateBranch returned ErrCorrupt, expected ErrRevisionNotFound: %w", err)
		} else if !errors.Is(err, bkv.ErrRevisionNotFound) {
			t.Fatalf("CreateBranch returned %v, expected ErrRevisionNotFound", err)
		}
		knownissue.ExpectFailure(t, "TL9", "returned ErrCorrupt", failure)
	})
}

func TestKnownIssueFileOfARecreatedDirectoryConflictsAfterAReset(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		l.writeFile("current/data", "first run")
		l.saveFiles()
		MustSucceed(os.Rename(l.getPath("current"), filepath.Join(t.TempDir(), "current"))) // The new directory cannot get the same inode.
		l.writeFile("current/data", "second run")
		MustSucceed(l.scanFiles())
		l.expectValue("current/data", "second run")
		MustReturn(l.repository.ResetTo(t.Context(), "HEAD~1", bkv.ResetOptions{}))
		l.expectValue("current/data", "first run")
		knownissue.ExpectFailure(t, "reset in a recreated directory", "does not know which is newer", l.scanFiles())
	})
}

// The files of the first batch compress to two thirds of their size, and the later ones do not compress.
func TestKnownIssueScanAboveMaxPushSizeIsSavedAfterACompressibleBatch(t *testing.T) {
	const fileCount, fileSize, maxPushSize = 24, 300_000, 6_000_000
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "max-size = '4M'")
		SaveNewCommit(t, l.repository, "first")
		MustReturn(l.repository.ConfigureRemote(t.Context(), "", "max-push-size", fmt.Sprint(maxPushSize)))
		for index := range fileCount {
			l.writeFile(fmt.Sprint("run", index), generateBytes(fileCount+index, fileSize*2/3)+strings.Repeat("0", fileSize/3))
		}
		l.saveFiles()
		unsaved := l.listUnsavedFiles().Files // The order of a listing is unknown, so the later files get their content now.
		for index, file := range unsaved {
			l.writeFile(file.Path, generateBytes(index, fileSize))
		}
		var failure error
		for range fileCount {
			if MustSucceed(l.scanFiles()); l.syncBranch() != nil {
				break
			}
		}
		if storedBytes := len(unsaved) * fileSize; len(l.listUnsavedFiles().Files) == 0 && storedBytes > maxPushSize {
			failure = fmt.Errorf("a scan of over %d bytes is saved, although max-push-size is %d", storedBytes, maxPushSize)
		}
		knownissue.ExpectFailure(t, "RL2", "is saved, although max-push-size", failure)
	})
}
