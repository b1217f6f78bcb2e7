package timeline_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestDelayedEntryGivesNoWrongHead(t *testing.T) {
	const delay = 14 * time.Second
	for name, hasOtherPush := range map[string]bool{"idle remote": false, "killed writer on a busy remote": true} {
		runDatedRemote(t, name, 1, func(t *testing.T, d *datedRemote) {
			other := d.openSkewedClone(0)
			old := d.pushVersion(other)
			MustSucceed(SwitchTo(t.Context(), other.Repository, "other"))
			var outage sync.Once
			var date time.Time
			delayed := d.WithAppendHook(0, func(path string, data []byte) error {
				if path != "lengths" || !bytes.Contains(data, []byte("lab@machine")) {
					return nil
				}
				outage.Do(func() {
					date = time.Now().Add(delay / 2)
					if time.Sleep(delay / 3); hasOtherPush {
						SaveNewCommit(t, other.Repository, "other")
					}
					time.Sleep(delay * 2 / 3)
				})
				if hasOtherPush && bytes.Contains(data, []byte("(delayed)")) {
					return transport.ErrRejected // as if the writer were killed after its entry
				}
				return nil
			})
			AdjustEnvironment(&delayed.Options.Remote, func(environment *remote.Environment) {
				environment.IsSerial = func(string) bool { return true } // no hedge overtakes the append
			})
			head := SaveNewCommit(t, delayed.CloneFrom(), "delayed")
			MustReturn(other.Fetch(t.Context(), bkv.FetchOptions{}))
			if hasOtherPush {
				SaveNewCommit(t, other.Repository, "later")
			}
			later := d.addSample(head)
			other.expectAmbiguity(t, headSample{date, old.head}.formatAbsolute(), formatShort(old), formatShort(later))
			other.expectAnswers(t, old, later)
		})
	}
}

func TestPushAfterARestoreOfEveryServerMarksTheGap(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		d.pushVersion(lab)
		operator, restoreBackups := d.openSkewedClone(0), d.TakeBackups()
		lost := d.pushVersion(lab)
		restoreBackups()
		MustReturn(operator.Repair(t.Context(), bkv.RepairOptions{}))
		newest := d.addSample(SaveNewCommit(t, lab.Repository, "newest"))
		lab.expectAmbiguity(t, lost.formatAbsolute(), "gap")
		lab.expectAnswers(t, newest)
	})
}

func TestReflogListsACatchUpAtItsOriginalPosition(t *testing.T) {
	for index, name := range []string{"first server down", "second server down"} {
		runDatedRemote(t, name, 2, func(t *testing.T, d *datedRemote) {
			d.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
			author, follower := d.openSkewedClone(0), d.openSkewedClone(0)
			d.pushVersion(author)
			d.Servers[index].IsDown.Store(true)
			d.pushVersion(author)
			d.Servers[index].IsDown.Store(false)
			MustReturn(follower.Pull(t.Context(), bkv.PullOptions{}))
			MustSucceed(SwitchTo(t.Context(), follower.Repository, "follower"))
			for _, lab := range []*skewedClone{follower, author} {
				ExpectPush(t, lab.Repository, bkv.PushSaved, nil)
				time.Sleep(time.Hour)
			}
			if entries := MustReturn(author.ReadReflog(t.Context(), "")); len(entries) != 3 || entries[0].Name != "follower" {
				t.Errorf("the reflog is %+v, expected the push of follower and then two of main", entries)
			}
		})
	}
}
