package offers_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// pausableLab is a clone whose reads and appends wait from the first request that matches until resume is closed.
type pausableLab struct {
	*bkv.Repository
	paused, resume              chan struct{}
	result                      bkv.SyncResult
	err                         error
	running                     sync.WaitGroup
	matches                     func(transport.Request) bool
	isPaused, isFirstServerDown atomic.Bool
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
			if index == 0 && lab.isFirstServerDown.Load() {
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
		if request.Operation == transport.OperationAppend && strings.HasSuffix(request.Path, ".data") {
			if !hasRaced.Swap(true) {
				ExpectPush(t, winner, bkv.PushSaved, nil)
				close(raced)
			}
			<-raced
		}
		return len(getItem(request).Rejected) > 0 // it has led, and has found the conflict
	})

	leader = clonePausableLab(r)
	CommitKey(t, leader.Repository, "gain", "original")
	leader.syncUntilPaused(t, func(request transport.Request) bool {
		item := getItem(request)
		return item.Kind == commitlog.ItemClaim && len(item.Offers) == 2
	})
	return author, leader
}

func TestRepairDoesNotPublishACancelledOfferWhoseEntryIsLost(t *testing.T) {
	ctx, servers := t.Context(), StartOnHTTP(t, 1)
	winner := servers.CloneFrom()
	SaveNewCommit(t, winner, "base")
	recordPath := servers.GetRecordPath(0, mainRef)
	startOffset := len(MustReturn(os.ReadFile(recordPath)))
	saved := CommitKey(t, winner, "gain", "saved")
	pushWinner := sync.OnceFunc(func() { ExpectPush(t, winner, bkv.PushSaved, nil) })
	var hasCancelled atomic.Bool
	author := servers.WithAppendHook(0, func(path string, data []byte) error {
		if IsEntryAppend(path, data) {
			pushWinner()
		} else if getItem(transport.Request{Path: path, Data: data}).Kind == commitlog.ItemCancellation {
			hasCancelled.Store(true)
		}
		return nil
	}).CloneFrom()
	CommitKey(t, author, "gain", "offered")
	if _, err := author.Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrConflict) || !hasCancelled.Load() {
		t.Fatalf("sync = %v, expected a conflict after a cancellation", err)
	}
	// The winner's entry is lost, which leaves the author's void one as the last. So is the cancellation.
	EditFile(recordPath, func(data []byte) []byte {
		accepted := commitlog.Extent{Data: data}.Decode().Accepted
		clear(data[startOffset:accepted[len(accepted)-1].End])
		return data
	})
	servers.EditFiles(0, "store-*/offers/*", func(data []byte) []byte {
		for end, item := range commitlog.IterateItems(slices.Clone(data)) {
			if item.Kind == commitlog.ItemCancellation {
				clear(data[end-len(item.Encode()) : end])
			}
		}
		return data
	})

	ExpectRepair(t, winner, bkv.RepairOptions{}, nil)
	if heads := servers.ReadHeads(0); len(heads) != 1 || heads[mainRef] != saved {
		t.Errorf("refs = %v, expected only main at %s", heads, saved)
	}
}

func TestLeaderDoesNotPublishTheOfferOfASyncThatReportedAConflict(t *testing.T) {
	for _, laterPushCount := range []int{0, 220} {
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

// The first server has the offers file.
func TestConflictedSyncReportsAnOfferThatItCannotCancel(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		author, leader := pauseAuthorAndLeader(t, r)
		author.isFirstServerDown.Store(true)
		author.finishSync()
		leader.finishSync()
		if !errors.Is(author.err, bkv.ErrConflict) || author.result.Status != bkv.PushUnknown || !strings.Contains(author.err.Error(), "may still merge") {
			t.Errorf("the author's sync = %q, %v; expected a conflict with an unknown status", author.result.Status, author.err)
		}
	})
}

func TestConflictedSyncReportsAnOfferThatMayStillArrive(t *testing.T) {
	for hasArrived, expectedStatus := range map[bool]bkv.PushStatus{false: bkv.PushUnknown, true: bkv.PushRefused} {
		t.Run(fmt.Sprint("arrived ", hasArrived), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				winner := r.CloneThrough(NewFastLink())
				SaveNewCommit(t, winner, "base")
				CommitKey(t, winner, "gain", "conflicting")
				var hasRaced, hasLostReply atomic.Bool
				author := r.WithLinks(NewFastLink()).WithAppendHook(0, func(path string, data []byte) error {
					if strings.HasSuffix(path, ".data") && !hasRaced.Swap(true) {
						ExpectPush(t, winner, bkv.PushSaved, nil)
					}
					if getItem(transport.Request{Path: path, Data: data}).Kind != commitlog.ItemOffer || hasLostReply.Swap(true) {
						return nil
					}
					if filePath := filepath.Join(r.Roots[0], path); hasArrived {
						MustSucceed(os.MkdirAll(filepath.Dir(filePath), 0o777))
						MustSucceed(os.WriteFile(filePath, data, 0o666))
					}
					return io.ErrUnexpectedEOF
				}).OpenClone(false)
				CommitKey(t, author, "gain", "offered")
				result, err := author.Sync(t.Context(), bkv.SyncOptions{})
				if !errors.Is(err, bkv.ErrConflict) || result.Status != expectedStatus || !hasLostReply.Load() {
					t.Errorf("sync = %q, %v; expected a conflict with the status %q after a lost reply", result.Status, err, expectedStatus)
				}
			})
		})
	}
}

// The winner's last commit reverts the change with which the offer conflicts, so it could merge that offer.
func TestConflictCancelsTheOfferOfAKilledSyncOfTheSameClone(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		author, winner := f.newLab("gain", "offered"), f.newLab("gain", "conflicting")
		f.makeOffer(author)
		MustReturn(winner.Pull(t.Context(), bkv.PullOptions{}))
		ExpectPush(t, winner, bkv.PushSaved, nil)
		if result, err := author.Sync(t.Context(), bkv.SyncOptions{}); !errors.Is(err, bkv.ErrConflict) || result.Status == bkv.PushUnknown {
			t.Fatalf("Sync = %q, %v; expected a conflict that has changed nothing", result.Status, err)
		}
		CommitKey(t, winner, "gain", "1")
		f.sync(winner, bkv.PushSaved)
		if gain := f.readValues()["gain"]; gain != "1" {
			t.Errorf("gain is %q, expected the winner's value", gain)
		}
	})
}
