package reflog_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// uncancelableTransport applies an append although its sender has given up, as a network does with bytes in transit.
type uncancelableTransport struct{ transport.Transport }

func (u uncancelableTransport) Append(ctx context.Context, path string, data []byte) error {
	return u.Transport.Append(context.WithoutCancel(ctx), path, data)
}

// pushWithDelay moves main by an entry that reaches the first server 14 s late. It returns the previous head with a date within that
// delay, and the new head. With isKilled the writer appends nothing after that entry. duringDelay may be nil.
func (d *datedRemote) pushWithDelay(t *testing.T, isKilled bool, duringDelay func()) (during headSample, head bkv.Hash) {
	const delay = 14 * time.Second
	during = d.pushVersion(d.openSkewedClone(0))
	var hasSentEntry atomic.Bool
	delayed, hasArrived := d.Remote, make(chan struct{})
	for index := range d.URLs {
		delayed = delayed.WithTransport(index, func(server transport.Transport) transport.Transport { return uncancelableTransport{server} })
		delayed = delayed.WithAppendHook(index, func(path string, data []byte) error {
			if IsEntryAppend(path, data) && !hasSentEntry.Swap(true) {
				during.time = time.Now().Add(delay / 2)
				if time.Sleep(delay / 3); duringDelay != nil {
					duringDelay()
				}
				time.Sleep(delay * 2 / 3)
				close(hasArrived)
			} else if hasSentEntry.Load() {
				<-hasArrived
				if time.Sleep(time.Millisecond); isKilled {
					return transport.ErrRejected
				}
			}
			return nil
		})
	}
	AdjustEnvironment(&delayed.Options.Remote, func(environment *backend.Environment) {
		environment.IsSerial = func(string) bool { return true } // no hedge overtakes the append
	})
	lab := delayed.CloneFrom()
	head = CommitKey(t, lab, "delayed", "1")
	if _, err := lab.Push(t.Context(), bkv.PushOptions{}); (err != nil) != isKilled || !hasSentEntry.Load() || d.ReadHeads(0)[mainRef] != head {
		t.Fatalf("push = %v with isKilled %t, expected a delayed entry on the first server", err, isKilled)
	}
	return during, head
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
		during, head := d.pushWithDelay(t, true, nil)
		after := d.addSample(head)
		if err := checkDateWithinDelay(t, d.CloneFrom(), during, after); err != nil {
			t.Error(err)
		}
	})
}

// Only the receipt of maintenance bounds the entry, so every earlier date stays ambiguous.
func TestDateAfterAKilledPushIsAnsweredFromTheNextMaintenance(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runDatedRemote(t, fmt.Sprint(serverCount), serverCount, func(t *testing.T, d *datedRemote) {
			d.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
			during, head := d.pushWithDelay(t, true, nil)
			unbounded, reader := d.addSample(head), d.openSkewedClone(0)
			MustReturn(reader.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
			after := d.addSample(head)
			d.Servers[0].WriteError.Store(&transport.ErrRejected)
			reader.expectAmbiguity(t, during.formatAbsolute(), formatShort(during), formatShort(after))
			reader.expectAmbiguity(t, unbounded.formatAbsolute(), formatShort(during), formatShort(after))
			reader.expectAnswers(t, after)
		})
	}
}

// The server's clock is right only while the author reads it, so the time of the record precedes the entry.
func TestFileTimeOfAWrongClockDoesNotDateAKilledPush(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		during, head := d.pushWithDelay(t, true, func() { d.Servers[0].ClockOffset.Store(int64(-12 * time.Second)) })
		after, reader := d.addSample(head), d.openSkewedClone(0)
		MustReturn(reader.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		reader.expectAmbiguity(t, during.formatAbsolute(), formatShort(during), formatShort(after))
	})
}

func TestHealedServerKeepsTheDelayOfAPush(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		restoreBackups := d.TakeBackups()
		during, head := d.pushWithDelay(t, false, nil)
		after := d.addSample(head)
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
		during, head := d.pushWithDelay(t, true, nil)
		after := d.addSample(head)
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

func TestDelayedEntryGivesNoWrongHead(t *testing.T) {
	for name, hasOtherPush := range map[string]bool{"idle remote": false, "killed writer on a busy remote": true} {
		runDatedRemote(t, name, 1, func(t *testing.T, d *datedRemote) {
			other := d.openSkewedClone(0)
			old := d.pushVersion(other)
			MustSucceed(SwitchTo(t.Context(), other.Repository, "other"))
			pushOther := func() {
				if hasOtherPush {
					SaveNewCommit(t, other.Repository, time.Now().Format(time.TimeOnly))
				}
			}
			during, head := d.pushWithDelay(t, hasOtherPush, pushOther)
			MustReturn(other.Fetch(t.Context(), bkv.FetchOptions{}))
			pushOther()
			MustReturn(other.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})) // it bounds the time of a killed push
			later := d.addSample(head)
			other.expectAmbiguity(t, during.formatAbsolute(), formatShort(during), formatShort(later))
			other.expectAnswers(t, old, later)
		})
	}
}
