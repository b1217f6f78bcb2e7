package heal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueReplacedServerTakesTheEvidenceOfASplitFromTheDates(t *testing.T) {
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
		date := time.Now()
		time.Sleep(time.Hour)
		MustReturn(f.newLab("main").Sync(t.Context(), bkv.SyncOptions{}))
		f.ReplaceDisk(1, "")
		f.admit(newOperator(f.Remote), nil)

		var failure error
		if head, err := f.resolveDate("main", date); err == nil && head != saved {
			failure = fmt.Errorf("the date gives the unsaved head %.12s, expected %.12s or a refusal", head, saved)
		}
		knownissue.ExpectFailure(t, "of a forgotten split", "gives the unsaved head", failure)
	})
}
