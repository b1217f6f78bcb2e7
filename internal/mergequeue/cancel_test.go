package mergequeue_test

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// pausableLab is a clone whose reads and appends wait from the first request that matches until resume is closed.
type pausableLab struct {
	*bkv.Repository
	paused, resume chan struct{}
	result         bkv.SyncResult
	err            error
	running        sync.WaitGroup
	matches        func(transport.Request) bool
	isPaused       atomic.Bool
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

// The leader's own commit reverts the change with which the offer conflicts, so the leader merges that offer cleanly.
func TestLeaderDoesNotPublishTheOfferOfASyncThatReportedAConflict(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		winner := r.CloneThrough(NewFastLink())
		CommitKey(t, winner, "gain", "original")
		ExpectPush(t, winner, bkv.PushSaved, nil)
		author := clonePausableLab(r)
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

		leader := clonePausableLab(r)
		CommitKey(t, leader.Repository, "gain", "original")
		leader.syncUntilPaused(t, func(request transport.Request) bool {
			entry := getBranchEntry(request)
			return entry != nil && !entry.Mergeable
		})
		author.finishSync()
		leader.finishSync()
		if !errors.Is(author.err, bkv.ErrConflict) || author.result.Status != bkv.PushRefused || leader.err != nil {
			t.Fatalf("the author's sync = %q, %v, and the leader's %v; expected only a conflict of the author", author.result.Status, author.err, leader.err)
		}
		ExpectValue(t, r.CloneThrough(NewFastLink()), "main", "gain", "original")
		r.ExpectSaved(leader.Repository)
	})
}
