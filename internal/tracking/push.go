package tracking

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/store"
)

// Push sets request.Tracked, pushes, and advances the tracking refs.
func (s *Session) Push(ctx context.Context, request backend.PushRequest) (backend.PushResult, error) {
	return s.PushThrough(ctx, s.Remote, request)
}

// PushThrough is Push with a pusher that belongs to s.Remote.
func (s *Session) PushThrough(ctx context.Context, pusher backend.Pusher, request backend.PushRequest) (backend.PushResult, error) {
	state, err := s.Store.Local.GetState()
	if err != nil {
		return backend.PushResult{}, err
	}
	// A process that was killed before its fsync leaves a commit that is visible but not durable, and the
	// clone must keep what it pushes. A clone whose disk fails must still be able to push.
	if err := s.Store.Flush(); err != nil {
		s.Warn("cannot make the local commits durable: " + err.Error())
	}
	request.Tracked = ListTrackingHeads(state, s.RemoteName)
	result, err := pusher.Push(ctx, request)
	// A lazy clone sends a commit again if only a deferred history has it, which fails if that needs a lost object.
	if isObjectLost(err) && s.Store.IsLazy() && !s.Store.Graph.GetLosses().IsEmpty() {
		deferred := sliceutil.Map(request.Tracked, func(head backend.Head) object.Hash { return head.Commit })
		if deferred = slices.DeleteFunc(deferred, s.Store.Graph.Contains); len(deferred) > 0 && s.Store.EnsureHistory(ctx, deferred...) == nil {
			result, err = pusher.Push(ctx, request)
		}
	}
	statuses := map[backend.Head]backend.PushStatus{}
	accepted := slices.Clone(request.Heads)
	for index, head := range accepted {
		statuses[head] = result.GetStatus(index)
	}
	accepted = slices.DeleteFunc(accepted, func(head backend.Head) bool { return !statuses[head].IsAccepted() })
	s.markPublished(state, accepted)
	err = s.explainDiscardedHeads(ctx, request.Heads, err)
	// The push stands whatever happens here, and the next fetch also sets the remote branches.
	if trackErr := s.trackPushed(ctx, accepted, statuses); trackErr != nil {
		s.Warn("cannot update the remote branches: " + trackErr.Error())
	}
	return result, err
}

// trackPushed advances the tracking refs to the pushed heads. It leaves any other move to the next fetch.
func (s *Session) trackPushed(ctx context.Context, heads []backend.Head, statuses map[backend.Head]backend.PushStatus) error {
	if len(heads) == 0 {
		return nil
	}
	changes, err := s.newTrackingChanges()
	if err != nil {
		return err
	}
	for _, head := range heads {
		name, isBranch := s.getTrackingName(head.Name)
		if !isBranch {
			continue
		}
		err := changes.replaceIfContained(ctx, head, store.RefUpdate{Name: name, New: head.Commit})
		if err == nil && statuses[head] != backend.Partial {
			err = changes.replaceIfContained(ctx, head, store.RefUpdate{Name: name + SplitSuffix})
		}
		if err != nil {
			return err
		}
	}
	return changes.commitUpdates(store.WithoutSync())
}

// replaceIfContained applies update to a tracking ref, unless the pushed head lacks that ref's commit.
func (c *trackingChanges) replaceIfContained(ctx context.Context, pushed backend.Head, update store.RefUpdate) error {
	previous, _ := c.state.GetRef(update.Name)
	isContained, err := c.isFastForward(ctx, backend.Ref{Head: previous}, pushed.Commit)
	if isContained {
		c.releaseHead(backend.Head{Name: pushed.Name, Commit: previous})
		c.releaseHead(pushed)
		c.addUpdate(update)
	}
	return err
}
