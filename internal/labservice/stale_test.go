package labservice

import (
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestExportedFileStaysSavedAfterAChangeOfItsKey(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		ctx, remote := t.Context(), newTestRemote(t, 2)
		analyst := remote.OpenClone(false, testBranch)
		for _, name := range []string{"changed", "deleted"} {
			CommitKey(t, analyst, testPrefix+name, "1")
		}
		MustReturn(analyst.Sync(ctx, bkv.SyncOptions{}))
		l := newTestLab(t, remote, "")
		export := func(revision string) {
			MustReturn(MustReturn(l.repository.OpenSnapshot(ctx, revision)).ExportDirectory(ctx, l.directory, bkv.ExportOptions{Prefix: testPrefix, StripPrefix: true}))
		}
		MustSucceed(SwitchTo(ctx, l.repository, "unsaved"))
		CommitKey(t, l.repository, testPrefix+"local", "only copy")
		export("HEAD")
		MustReturn(l.repository.Switch(ctx, testBranch))
		MustSucceed(analyst.Delete(ctx, testPrefix+"deleted"))
		CommitKey(t, analyst, testPrefix+"changed", "2")
		MustReturn(analyst.Sync(ctx, bkv.SyncOptions{}))
		MustSucceed(l.syncBranch())
		MustReturn(l.repository.CollectGarbage(ctx, bkv.GCOptions{MaxSize: 1}))
		l.saveFiles()
		l.expectUnsaved("local:unsaved")

		MustReturn(l.repository.CollectGarbage(ctx, bkv.GCOptions{MaxSize: 1}))
		l.setOutage(true)
		MustSucceed(l.scanFiles())
		l.expectUnsaved("local:unsaved")
	})
}

func TestFileWhoseValueIsOnlyStagedFailsTheImport(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		CommitKey(t, l.repository, testPrefix+"a.csv", "old")
		l.writeFile("a.csv", "new")
		l.expectScanError("`bkv put KEY --file FILE` and `bkv commit")
		MustSucceed(l.repository.PutBytes(t.Context(), testPrefix+"a.csv", []byte("new")))
		l.writeFile("other", "1")
		_ = l.scanFiles() // it records the version
		l.expectScanError("staged change")
		l.expectValue("other", "1")
		MustReturn(l.repository.Commit(t.Context(), "Settle the conflict"))
		l.saveFiles()
		l.expectUnsaved()
	})
}
