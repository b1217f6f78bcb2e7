package heal_test

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestDateInASplitIsRefusedAfterAServerIsReplaced(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		rival := f.newLab("main")
		backup, author := f.BackUp(0), f.newLab("main")
		author.save(1)
		saved := MustReturn(author.Resolve(t.Context(), "HEAD"))
		f.ReplaceDisk(0, backup)
		f.removeFiles("/feeds/witness-") // It has no fsync.
		secondBackup := f.BackUp(1)
		f.ReplaceDisk(1, "")
		rival.commit(1, 10)
		rival.push(bkv.ErrPartial)
		f.ReplaceDisk(1, secondBackup)
		time.Sleep(time.Hour)
		MustSucceed(RunMaintenanceStep(t.Context(), rival.Repository)) // It gives both heads a recovered/ branch.
		date := time.Now()
		time.Sleep(time.Hour)
		MustReturn(f.newLab("main").Sync(t.Context(), bkv.SyncOptions{}))
		f.ReplaceDisk(1, "")
		f.admit(newOperator(f.Remote), nil)

		if head, err := f.resolveDate("main", date); err == nil && head != saved {
			t.Errorf("the date gives the unsaved head %.12s, expected %.12s or a refusal", head, saved)
		}
	})
}
