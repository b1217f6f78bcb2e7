package upgrade_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The restored servers have the whole old remote, and the store directories that the clone knows, without a snapshot.
func TestRepairRefusesARollbackToAPreparedUpgrade(t *testing.T) {
	forEachFixture(t, []string{"small-0.4", "small-single"}, func(t *testing.T, name string) {
		for _, options := range []bkv.RepairOptions{{}, {Admit: true}, {RolledBack: true}} {
			f := openFixture(t, name)
			MustSucceed(f.upgradeWith(bkv.ConvertOptions{Prepare: true}))
			restoreBackups := f.takeBackups()
			MustSucceed(f.upgrade())
			lab := f.openClone("lab")
			CommitKey(t, lab, "after the upgrade", "1")
			MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
			restoreBackups()
			filesBefore := f.readFiles("*")
			_, err := lab.Repair(t.Context(), options)
			if _, isFormatError := errors.AsType[*backend.FormatError](err); !isFormatError || f.readFiles("*") != filesBefore {
				t.Fatalf("Repair(%+v) = %v, expected a FormatError and unchanged servers", options, err)
			}
			MustSucceed(f.upgradeWith(bkv.ConvertOptions{RolledBack: true}))
			MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
			f.expectContent(lab)
		}
	})
}

func TestCloneAcceptsAnOldBackupThatIsUpgradedAfterAMove(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), openFixture(t, "small-0.4")
	restoreBackups := f.takeBackups()
	f.completeUpgrade()
	oldURLs, newURLs := f.URLs, []string{t.TempDir(), t.TempDir()}
	f.URLs, f.Roots = append(oldURLs[:2:2], newURLs...), append(f.Roots[:2:2], newURLs...)
	MustSucceed(bkv.InitRemote(ctx, newURLs, f.Options.Remote))
	MustReturn(bkv.CopyRemote(ctx, oldURLs, newURLs, bkv.CopyOptions{RetireSource: true}, f.Options.Remote))
	lab := f.openClone("lab")
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, newURLs...))
	CommitKey(t, lab, "after the move", "1")
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	f.URLs, f.Roots = oldURLs, f.Roots[:2]
	restoreBackups()
	MustSucceed(f.upgradeWith(bkv.ConvertOptions{RolledBack: true}))
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, oldURLs...))
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	f.expectContent(lab)
}
