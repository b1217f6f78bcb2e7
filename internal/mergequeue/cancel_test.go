package mergequeue_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// pausableLab is a clone whose reads and appends wait from the first request that matches until resume is closed.
type pausableLab struct {
	*bkv.Repository
	paused, resume               chan struct{}
	result                       bkv.SyncResult
	err                          error
	running                      sync.WaitGroup
	matches                      func(transport.Request) bool
	isPaused, isSecondServerDown atomic.Bool
}

func clonePausableLab(r *Remote) *pausableLab {
	lab := &pausableLab{paused: make(chan struct{}), resume: make(chan struct{})}
	machine := r.WithLinks(NewFastLink())
	for index := range r.URLs {
		machine = machine.WithRequestErrors(index, func(request transport.Request) error {
			if lab.matches != nil && lab.matches(request) && !lab.isPaused.Swap(true) {
				close(lab.paused)
			}
			if lab.isPaused.Load() {
				<-lab.resume
			}
			if index == 1 && lab.isSecondServerDown.Load() {
				return transport.ErrNoConnection
			}
			return nil
		})
	}
	lab.Repository = machine.OpenClone(false)
	return lab
}

func (l *pausableLab) syncUntilPaused(t *testing.T, matches func(transport.Request) bool) {
	l.matches = matches
	l.running.Go(func() { l.result, l.err = l.Sync(t.Context(), bkv.SyncOptions{}) })
	<-l.paused
}

func (l *pausableLab) finishSync() {
	close(l.resume)
	l.running.Wait()
}

// getBranchEntry returns the entry with a ref update that request appends, or nil.
func getBranchEntry(request transport.Request) *lengthlog.Entry {
	var replay lengthlog.Replay
	if replay.Feed(request.Data); request.Path != "lengths" || len(replay.Records) == 0 || len(replay.Records[0].Updates) == 0 {
		return nil
	}
	return replay.Records[0].Entry
}

// pauseAuthorAndLeader returns a sync that is about to cancel its conflicting offer, and a leader that is about to publish
// it. The leader's own commit reverts the change with which the offer conflicts, so its merge is clean.
func pauseAuthorAndLeader(t *testing.T, r *Remote) (author, leader *pausableLab) {
	winner := r.CloneThrough(NewFastLink())
	CommitKey(t, winner, "gain", "original")
	ExpectPush(t, winner, bkv.PushSaved, nil)
	author = clonePausableLab(r)
	CommitKey(t, winner, "other", "1") // so that the author pulls before it pushes
	ExpectPush(t, winner, bkv.PushSaved, nil)
	MustReturn(author.Pull(t.Context(), bkv.PullOptions{}))
	CommitKey(t, author.Repository, "gain", "offered")
	CommitKey(t, winner, "gain", "conflicting")

	var hasRaced atomic.Bool
	raced := make(chan struct{})
	author.syncUntilPaused(t, func(request transport.Request) bool {
		if request.Operation == transport.OperationAppend && strings.HasPrefix(request.Path, "packs/") {
			if !hasRaced.Swap(true) {
				ExpectPush(t, winner, bkv.PushSaved, nil)
				close(raced)
			}
			<-raced
		}
		entry := getBranchEntry(request)
		return entry != nil && !entry.Mergeable && len(entry.Slices) == 0 // the cancellation
	})

	leader = clonePausableLab(r)
	CommitKey(t, leader.Repository, "gain", "original")
	var hasOffered atomic.Bool
	leader.syncUntilPaused(t, func(request transport.Request) bool {
		if entry := getBranchEntry(request); entry != nil && entry.Mergeable {
			hasOffered.Store(true)
		}
		return hasOffered.Load() && request.Operation == transport.OperationAppend && strings.HasPrefix(request.Path, "packs/")
	})
	return author, leader
}

func TestRepairDoesNotPublishACancelledOfferWhoseEntryIsLost(t *testing.T) {
	ctx, servers := t.Context(), StartOnHTTP(t, 1)
	winner := servers.CloneFrom()
	SaveNewCommit(t, winner, "base")
	_, before := servers.ReplayRecord(0)
	saved := CommitKey(t, winner, "gain", "saved")
	pushWinner := sync.OnceFunc(func() { ExpectPush(t, winner, bkv.PushSaved, nil) })
	getCancellationOffset := sync.OnceValue(func() int64 {
		_, summary := servers.ReplayRecord(0)
		return summary.Position.Offset
	})
	author := servers.WithAppendHook(0, func(path string, data []byte) error {
		if entry := getBranchEntry(transport.Request{Path: path, Data: data}); entry != nil && entry.Mergeable {
			pushWinner()
		} else if entry != nil {
			getCancellationOffset()
		}
		return nil
	}).CloneFrom()
	CommitKey(t, author, "gain", "offered")
	if _, err := author.Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrConflict) {
		t.Fatalf("sync = %v, expected a conflict", err)
	}
	endOffset := getCancellationOffset()
	servers.EditFiles(0, "lengths", func(data []byte) []byte {
		clear(data[before.Position.Offset:endOffset])
		return data
	})

	ExpectRepair(t, winner, bkv.RepairOptions{}, nil)
	if tables, _ := servers.ReplayRecord(0); len(tables.Refs) != 1 || tables.Refs["heads/main"].Head != saved {
		t.Errorf("refs = %v, expected only main at %s", tables.Refs, saved)
	}
}

func TestLeaderDoesNotPublishTheOfferOfASyncThatReportedAConflict(t *testing.T) {
	for _, laterPushCount := range []int{0, 220} { // whose checkpoint hides the cancellation from the leader
		t.Run(fmt.Sprint(laterPushCount, " later pushes"), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				r.Options.Remote.RetryTimeout = time.Hour // a pause stops the requests, but not the timers
				other := r.CloneThrough(&Link{BytesPerSecond: 1 << 30, RoundTripTime: time.Millisecond})
				author, leader := pauseAuthorAndLeader(t, r)
				author.finishSync()
				if laterPushCount > 0 {
					CommitKey(t, other, "first", "1")
					MustSucceed(SwitchTo(t.Context(), other, "other"))
					PushCommits(t, other, "later", laterPushCount, 1)
					MustReturn(other.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				}
				leader.finishSync()
				if !errors.Is(author.err, bkv.ErrConflict) || author.result.Status != bkv.PushRefused || leader.err != nil {
					t.Fatalf("the author's sync = %q, %v, and the leader's %v; expected only a conflict of the author",
						author.result.Status, author.err, leader.err)
				}
				ExpectValue(t, r.CloneThrough(NewFastLink()), "main", "gain", "original")
				r.ExpectSaved(leader.Repository)
			})
		})
	}
}

func TestSyncReportsNoConflictIfALeaderHasPublishedItsOffer(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		author, leader := pauseAuthorAndLeader(t, r)
		leader.finishSync()
		author.finishSync()
		if author.result.Status != bkv.PushSaved || author.err != nil || leader.err != nil {
			t.Fatalf("the author's sync = %q, %v, and the leader's %v; expected both to be saved", author.result.Status, author.err, leader.err)
		}
		ExpectValue(t, r.CloneThrough(NewFastLink()), "main", "gain", "offered")
	})
}

func TestConflictedSyncReportsAnOfferThatItCannotCancel(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		author, leader := pauseAuthorAndLeader(t, r)
		author.isSecondServerDown.Store(true)
		author.finishSync()
		leader.finishSync()
		if !errors.Is(author.err, bkv.ErrConflict) || author.result.Status != bkv.PushUnknown || !strings.Contains(author.err.Error(), "may still merge") {
			t.Errorf("the author's sync = %q, %v; expected a conflict with an unknown status", author.result.Status, author.err)
		}
	})
}
