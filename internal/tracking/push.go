package tracking

import (
	"context"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/push"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/store"
)

// Push sets request.Tracked, pushes, and advances the tracking refs.
func (s *Session) Push(ctx context.Context, request push.Request) (push.Result, error) {
	state, err := s.Store.GetState()
	if err == nil {
		err = s.Store.EnsurePushHistory(ctx, s.Servers, request.Heads)
	}
	if err != nil {
		return push.Result{}, err
	}
	// A process that was killed before its fsync leaves a commit that is visible but not durable, and the
	// clone must keep what it pushes. A clone whose disk fails must still be able to push.
	if err := s.Store.Flush(); err != nil {
		s.Warn("cannot make the local commits durable: " + err.Error())
	}
	s.markTagsOfBranches(state)
	request.Tracked = listTrackingHeads(state, s.RemoteName)
	keepDroppedHeads := s.watchSavedHeads(request.Tracked)
	result, err := s.runPush(ctx, request)
	keepDroppedHeads()
	if result.Status != push.Refused && result.Status != push.Unknown {
		s.markPublished(state, request.Heads)
	}
	err = s.explainDiscardedHeads(ctx, request.Heads, err)
	if result.Status == push.Refused || result.Status == push.Unknown {
		return result, err
	}
	// The push stands whatever happens here, and the next fetch also sets the remote branches.
	if trackErr := s.trackPushed(ctx, request.Heads, result.Status); trackErr != nil {
		s.Warn("cannot update the remote branches: " + trackErr.Error())
	}
	return result, err
}

// trackPushed advances the tracking refs to the pushed heads. It leaves any other move to the next fetch.
func (s *Session) trackPushed(ctx context.Context, heads []remote.Head, status push.Status) error {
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
		if err == nil && status != push.Partial {
			err = changes.replaceIfContained(ctx, head, store.RefUpdate{Name: name + SplitSuffix})
		}
		if err != nil {
			return err
		}
	}
	return changes.commitUpdates(store.WithoutSync())
}

// replaceIfContained applies update to a tracking ref, unless the pushed head lacks that ref's commit.
func (c *trackingChanges) replaceIfContained(ctx context.Context, pushed remote.Head, update store.RefUpdate) error {
	previous, _ := c.state.GetRef(update.Name)
	isContained, err := c.isFastForward(ctx, fetch.Ref{Head: previous}, pushed.Commit)
	if isContained {
		c.releaseHead(remote.Head{Name: pushed.Name, Commit: previous})
		c.releaseHead(pushed)
		c.addUpdate(update)
	}
	return err
}
