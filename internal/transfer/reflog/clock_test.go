package reflog_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transfer/reflog"
	"github.com/cuvela/bkv/internal/transport"
)

func formatShort(sample headSample) string { return fmt.Sprintf("%.12s", sample.head) }

func TestBackdatedCommitDoesNotChangeDates(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		d.pushVersion(d.openSkewedClone(0))
		d.Options.GetTime = func() time.Time { return time.Now().Add(-1000 * day) }
		importer := &skewedClone{Repository: d.OpenClone(false)} // with the default clock for its sessions
		d.pushVersion(importer)
		importer.expectAnswers(t, d.samples...)
		for _, sample := range d.samples {
			MustSucceed(importer.checkRevision(t, sample.formatRelative(), sample.head))
		}
	})
}

func TestNeighboringEntriesCorrectAWrongClock(t *testing.T) {
	for _, offset := range []time.Duration{-1000 * day, -2 * time.Hour, 2 * time.Hour, 1000 * day} {
		for serverCount := 1; serverCount <= 2; serverCount++ {
			runDatedRemote(t, fmt.Sprint(offset, " on ", serverCount), serverCount, func(t *testing.T, d *datedRemote) {
				right, wrong := d.openSkewedClone(0), d.openSkewedClone(offset)
				for _, clone := range []*skewedClone{right, wrong, right} {
					d.pushVersion(clone)
				}
				right.expectAnswers(t, d.samples...)
			})
		}
	}
}

func TestMoveWithoutAnUploadRecordsTheServersClock(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		lab, merger := d.openSkewedClone(0), d.openSkewedClone(-45*time.Minute)
		before := d.pushVersion(lab)
		MustReturn(lab.SwitchToNewBranch(t.Context(), "topic", "HEAD"))
		topic := PushCommits(t, lab.Repository, "topic", 1, 1)[0]
		d.addSample(before.head)
		MustReturn(merger.Pull(t.Context(), bkv.PullOptions{Branch: "*"}))
		MustReturn(merger.Push(t.Context(), bkv.PushOptions{}))
		after := d.addSample(topic)
		PushCommits(t, lab.Repository, "later", 1, 1)
		lab.expectAnswers(t, before, after)
		lab.expectAmbiguity(t, d.samples[2].formatAbsolute(), "clocks", formatShort(before), formatShort(after))
	})
}

func TestWrongServerClocksLeaveDatesUsable(t *testing.T) {
	for name, breakClocks := range map[string]func(first, second *Server){
		"one ahead":  func(first, _ *Server) { first.ClockOffset.Store(int64(day)) },
		"one behind": func(_, second *Server) { second.ClockOffset.Store(int64(-day)) },
		"both stopped": func(first, second *Server) {
			first.IsClockStopped.Store(true)
			second.IsClockStopped.Store(true)
		},
	} {
		runDatedRemote(t, name, 2, func(t *testing.T, d *datedRemote) {
			breakClocks(d.Servers[0], d.Servers[1])
			for range 5 {
				d.pushVersion(d.openSkewedClone(0))
			}
			d.openSkewedClone(0).expectAnswers(t, d.samples...)
		})
	}
}

// A record cannot show whether all clients or all servers have the wrong time.
func TestNoMajorityOfClientsOverrulesTheServers(t *testing.T) {
	for name, offsets := range map[string]struct{ client, firstServer, secondServer time.Duration }{
		"wrong clients":        {client: day},
		"wrong servers":        {firstServer: day, secondServer: -day},
		"equally fast servers": {firstServer: day, secondServer: day},
		"equally slow servers": {firstServer: -day, secondServer: -day},
	} {
		runDatedRemote(t, name, 2, func(t *testing.T, d *datedRemote) {
			d.Servers[0].ClockOffset.Store(int64(offsets.firstServer))
			d.Servers[1].ClockOffset.Store(int64(offsets.secondServer))
			for range 6 {
				d.pushVersion(d.openSkewedClone(offsets.client))
			}
			reader := d.openSkewedClone(0)
			for _, sample := range d.samples[1:6] {
				reader.expectAmbiguity(t, sample.formatAbsolute(), "clocks", formatShort(sample))
			}
		})
	}
}

func TestRelativeDateNeedsAConfirmedClock(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		older, newer := d.pushVersion(lab), d.pushVersion(lab)
		MustSucceed(lab.checkRevision(t, older.formatRelative(), older.head))
		for _, lab.clockOffset = range []time.Duration{-40 * time.Minute, day} {
			lab.expectAmbiguity(t, older.formatRelative(), "this machine's", formatShort(older))
			lab.expectAnswers(t, d.samples...)
			MustSucceed(lab.checkRevision(t, "main@{now}", newer.head))
		}
		d.Servers[0].WriteError.Store(&transport.ErrRejected)
		lab.expectAmbiguity(t, older.formatRelative(), "this machine's", formatShort(older))
	})
}

// All files of the refilled server have the same time, as they would if its clock had stopped.
func TestServerThatIsRefilledWithinASecondStillContradictsAWrongClock(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(-3 * time.Hour)
		older := d.pushVersion(lab)
		d.Servers[0].IsDown.Store(true)
		d.pushVersion(lab)
		d.Servers[0].IsDown.Store(false)
		d.ReplaceDisk(1, "")
		d.runRepair(lab)
		lab.expectAmbiguity(t, older.formatAbsolute(), formatShort(older))
	})
}

const replyDelay = 14 * time.Second

// slowReplyTransport delays by replyDelay the reply to each append to a pack file with suffix.
type slowReplyTransport struct {
	transport.Transport
	suffix     string
	delayCount *atomic.Int64
}

func (s slowReplyTransport) Append(ctx context.Context, path string, data []byte) error {
	err := s.Transport.Append(ctx, path, data)
	if strings.Contains(path, "/packs/") && strings.HasSuffix(path, s.suffix) {
		s.delayCount.Add(1)
		time.Sleep(replyDelay)
	}
	return err
}

func TestSlowReplyDoesNotDateThePushOfAWrongClockTooEarly(t *testing.T) {
	for _, suffix := range []string{".data", ""} {
		for _, clockOffset := range []time.Duration{-day, day} {
			runDatedRemote(t, fmt.Sprint("packs/*", suffix, ", offset ", clockOffset), 1, func(t *testing.T, d *datedRemote) {
				reader := d.openSkewedClone(0)
				during := d.pushVersion(reader)
				lab := d.openSkewedClone(clockOffset)
				var delayCount atomic.Int64
				WrapTransport(&GetOptions(lab.Repository).Remote, d.URLs[0], func(server transport.Transport) transport.Transport {
					return slowReplyTransport{server, suffix, &delayCount}
				})
				head := SaveNewCommit(t, lab.Repository, "slow")
				if during.time = time.Now().Add(-replyDelay / 2); delayCount.Load() == 0 {
					t.Fatal("no reply was delayed")
				}
				after := d.addSample(head)
				d.pushVersion(reader)
				if err := checkDateWithinDelay(t, reader.Repository, during, after); err != nil {
					t.Error(err)
				}
				ExpectRevision(t, reader.Repository, after.formatAbsolute(), head)
			})
		}
	}
}

func TestPushesOfOtherLabsCorrectAWrongClockOnItsOwnBranch(t *testing.T) {
	for _, offset := range []time.Duration{-1000 * day, -2 * time.Hour, 2 * time.Hour, 1000 * day} {
		runDatedRemote(t, fmt.Sprint(offset), 2, func(t *testing.T, d *datedRemote) {
			other, lab := d.openSkewedClone(0), d.openSkewedClone(offset)
			MustSucceed(SwitchTo(t.Context(), other.Repository, "other"))
			for index := range 4 {
				SaveNewCommit(t, other.Repository, fmt.Sprint("before", index))
				head := SaveNewCommit(t, lab.Repository, fmt.Sprint(index))
				time.Sleep(10 * time.Minute)
				SaveNewCommit(t, other.Repository, fmt.Sprint("after", index))
				MustReturn(other.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				d.samples = append(d.samples, headSample{time.Now().Add(-5 * time.Minute), head})
				d.addSample(head)
			}
			lab.expectAnswers(t, d.samples...)
		})
	}
}

func TestReaderRefutesAFastClockWithoutMaintenance(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runDatedRemote(t, fmt.Sprint(serverCount), serverCount, func(t *testing.T, d *datedRemote) {
			d.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
			d.pushVersion(d.openSkewedClone(day))
			d.openSkewedClone(0).expectAnswers(t, d.samples...)
		})
	}
}

// The author's clock is slow, and the server's steps back before the author repeats its killed push.
func TestRepeatWithoutARightClockBoundsNoTime(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		d.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
		head := SaveNewCommit(t, d.openSkewedClone(-3*time.Hour).Repository, "killed")
		d.HideAcknowledgement(mainRef)
		repeater := d.openSkewedClone(-3 * time.Hour)
		d.Servers[0].ClockOffset.Store(int64(-45 * time.Minute))
		size := len(MustReturn(os.ReadFile(d.GetRecordPath(0, mainRef))))
		MustReturn(repeater.Push(t.Context(), bkv.PushOptions{}))
		if !IsEntryAppend("/heads/", MustReturn(os.ReadFile(d.GetRecordPath(0, mainRef)))[size:]) {
			t.Fatal("the push has not repeated the move")
		}
		repeater.expectAmbiguity(t, d.samples[0].formatAbsolute(), "absent", formatShort(headSample{head: head}))
	})
}

// The servers' clocks are slow. The second push has the same head, so the time of the first one does not refute its clock.
func TestEarlierMoveToTheSameHeadRefutesNoClock(t *testing.T) {
	runDatedRemote(t, "pair", 2, func(t *testing.T, d *datedRemote) {
		d.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
		for _, server := range d.Servers {
			server.ClockOffset.Store(int64(-45 * time.Minute))
		}
		lab := d.openSkewedClone(0)
		before, head := headSample{time: time.Now().Add(-5 * time.Minute)}, CommitKey(t, lab.Repository, "key", "1")
		for _, server := range d.Servers {
			server.IsDown.Store(true)
			if _, err := lab.Push(t.Context(), bkv.PushOptions{}); !errors.Is(err, bkv.ErrPartial) {
				t.Fatalf("push = %v, expected ErrPartial", err)
			}
			server.IsDown.Store(false)
			time.Sleep(10 * time.Minute)
		}
		lab.expectAmbiguity(t, before.formatAbsolute(), "absent", formatShort(headSample{head: head}))
	})
}

// The pushes are those of the previous test, on one server: a repair or a push sends a head again after a loss of its upload.
func TestEarlierMoveToTheSameHeadInOneRecordRefutesNoClock(t *testing.T) {
	t.Parallel()
	const name, lead = "heads/main", 2700
	w := newHistoryWriter(t)
	date := time.Unix(w.now-300, 0)
	for range 2 {
		w.editMove = func(move *commitlog.Move) {
			move.Head, move.EarliestTime, move.ClockLead = object.Hash{1}, w.now-lead, lead
		}
		w.addPush(name, false, 0, 1)
		w.now += 600
	}
	w.writeFiles()
	head, err := reflog.NewReader(w.remote.NewClone().Open()).FindHeadAtDate(t.Context(), name, backend.Date{Resolve: func(time.Time) time.Time { return date }})
	if !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("the head before the first push is %.12s (%v), expected ErrInvalid", head, err)
	}
}

func TestPushWithoutARightClockRefutesNoClockOfAnotherBranch(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		d.Servers[0].ClockOffset.Store(int64(45 * time.Minute))
		other := d.openSkewedClone(day)
		MustSucceed(SwitchTo(t.Context(), other.Repository, "other"))
		SaveNewCommit(t, other.Repository, "other")
		lab := d.openSkewedClone(0)
		pushed := d.pushVersion(lab)
		lab.expectAmbiguity(t, pushed.formatAbsolute(), formatShort(pushed))
	})
}

func TestMaintenanceWithSlowClocksKeepsTheTimeOfAPush(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		lab := d.openSkewedClone(0)
		SaveNewCommit(t, lab.Repository, "first")
		d.Servers[0].ClockOffset.Store(int64(-45 * time.Minute))
		path := d.GetRecordPath(0, mainRef)
		size := len(MustReturn(os.ReadFile(path)))
		MustReturn(d.openSkewedClone(-45*time.Minute).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		if grownSize := len(MustReturn(os.ReadFile(path))); grownSize != size {
			t.Errorf("the record has %d bytes, expected %d without a new receipt", grownSize, size)
		}
		lab.expectAnswers(t, d.samples...)
	})
}

// The first push refutes the slow client, whose own push then has only the time of the fast server.
func TestTimeThatOnlyAServerHasGivenRefutesNoClockOfAnotherBranch(t *testing.T) {
	runDatedRemote(t, "single", 1, func(t *testing.T, d *datedRemote) {
		lab, slow := d.openSkewedClone(0), d.openSkewedClone(-day)
		d.pushVersion(lab)
		d.Servers[0].ClockOffset.Store(int64(45 * time.Minute))
		MustSucceed(SwitchTo(t.Context(), slow.Repository, "other"))
		SaveNewCommit(t, slow.Repository, "other")
		pushed := d.pushVersion(lab)
		lab.expectAmbiguity(t, pushed.formatAbsolute(), formatShort(pushed))
	})
}
