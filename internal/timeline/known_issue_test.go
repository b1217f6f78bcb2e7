package timeline_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// pushWithDelay moves main by an entry that reaches each server 14 s late. It returns the previous head with a date
// within that delay, and the new head with a later date. With omitsMarker the writer appends no delay marker, as if it
// were killed after its entry.
func (d *datedRemote) pushWithDelay(t *testing.T, omitsMarker bool) (during, after headSample) {
	const delay = 14 * time.Second
	during = d.pushVersion(d.openSkewedClone(0))
	var outage sync.Once
	delayed := d.Remote
	for index := range d.URLs {
		delayed = delayed.WithAppendHook(index, func(path string, data []byte) error {
			if path != remote.LengthsPath || !bytes.Contains(data, []byte("lab@machine")) {
				return nil
			}
			outage.Do(func() {
				during.time = time.Now().Add(delay / 2)
				time.Sleep(delay)
			})
			if omitsMarker && bytes.Contains(data, []byte("(delayed)")) {
				return transport.ErrRejected
			}
			return nil
		})
	}
	AdjustEnvironment(&delayed.Options.Remote, func(environment *remote.Environment) {
		environment.IsSerial = func(string) bool { return true } // no hedge overtakes the append
	})
	return during, d.addSample(SaveNewCommit(t, delayed.CloneFrom(), "delayed"))
}

// checkDateWithinDelay returns an error unless the date of during is ambiguous, or gives its head.
func checkDateWithinDelay(t *testing.T, reader *bkv.Repository, during, after headSample) error {
	head, err := reader.Resolve(t.Context(), during.formatAbsolute())
	switch {
	case errors.Is(err, bkv.ErrInvalid):
		return nil
	case err != nil || head == during.head:
		return err
	case head == after.head:
		return errors.New("the date gives a head that no server had yet")
	}
	return fmt.Errorf("the date gives the unrelated commit %s", head)
}

func TestDelayOfAKilledPushGivesNoWrongHead(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		during, after := d.pushWithDelay(t, true)
		if err := checkDateWithinDelay(t, d.CloneFrom(), during, after); err != nil {
			t.Error(err)
		}
	})
}

func TestHealedServerKeepsTheDelayOfAPush(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		restoreBackups := d.TakeBackups()
		during, after := d.pushWithDelay(t, false)
		operator, reader := d.CloneFrom(), d.CloneFrom()
		d.Servers[0].IsDown.Store(true)
		if err := checkDateWithinDelay(t, reader, during, after); err != nil {
			t.Fatalf("before the restore: %v", err)
		}
		d.Servers[0].IsDown.Store(false)
		restoreBackups(1)
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		d.Servers[0].IsDown.Store(true)
		if err := checkDateWithinDelay(t, reader, during, after); err != nil {
			t.Error(err)
		}
	})
}

func TestHealedServerKeepsTheUnknownDelayOfAKilledPush(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		restoreBackups := d.TakeBackups()
		during, after := d.pushWithDelay(t, true)
		restoreBackups(1)
		operator := d.CloneFrom()
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		later := d.addSample(after.head)
		d.Servers[0].IsDown.Store(true)
		if err := checkDateWithinDelay(t, operator, during, after); err != nil {
			t.Error(err)
		}
		ExpectRevision(t, operator, later.formatAbsolute(), after.head)
	})
}

func TestKnownIssueDelayOfAnEarlierReleaseGivesAWrongHead(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		during, after := d.pushWithDelay(t, true)
		// An earlier release sets the lowest bit of each nonce, and appends no receipt.
		d.EditFiles(0, remote.LengthsPath, func(data []byte) []byte {
			var replay lengthlog.Replay
			replay.Feed(data)
			delayed := replay.Records[slices.IndexFunc(replay.Records, func(record lengthlog.Record) bool {
				return len(record.Updates) > 0 && record.Updates[0].Head == after.head
			})]
			delayed.Nonce[len(delayed.Nonce)-1] |= 1
			return append(data[:delayed.Start], MustReturn(delayed.Encode())...)
		})
		d.EditFiles(0, "buckets/witness", func([]byte) []byte { return nil })
		knownissue.ExpectFailure(t, "H1", "no server had yet", checkDateWithinDelay(t, d.CloneFrom(), during, after))
	})
}
