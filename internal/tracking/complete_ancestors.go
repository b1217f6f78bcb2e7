package tracking

import (
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// PushCompleteAncestors follows a sync of the branch name that has returned syncErr. After a restore of every server, lazy clones that
// have pulled each other's commits each lack some objects, so none can merge or push its head. It pushes the newest ancestors whose objects
// this clone has, which lets another clone push the next ones. It returns syncErr, with what it has pushed.
func (s *Session) PushCompleteAncestors(ctx context.Context, name string, syncErr error) error {
	if !isObjectLost(syncErr) || !s.Store.IsLazy() {
		return syncErr
	}
	var heads []backend.Head
	commit, found, err := s.Store.Local.GetRef(name)
	if found {
		heads, err = s.listCompleteAncestors(ctx, backend.Head{Name: name, Commit: commit})
	}
	if err != nil || len(heads) == 0 {
		return syncErr // The next sync tries again.
	}
	if _, err := s.Push(ctx, backend.PushRequest{Heads: heads, LimitsEachCommit: true}); err != nil {
		return fmt.Errorf("%w; the push of the commits up to %.12s, which this clone has, has failed too: %s", syncErr, heads[0].Commit, err.Error())
	}
	return fmt.Errorf("the commits up to %.12s have been pushed to %s, and a sync in the clones that have made the later ones may restore those: %w",
		heads[0].Commit, heads[0].Name, syncErr)
}

// listCompleteAncestors returns the newest commits of head's history that the remote lacks, and that this clone can send. Each has the name
// of its recovered branch, since it may never have been the head of head.Name.
func (s *Session) listCompleteAncestors(ctx context.Context, head backend.Head) ([]backend.Head, error) {
	state, err := s.Store.Local.GetState()
	if err != nil {
		return nil, err
	}
	var fetched backend.FetchResult
	for _, tracked := range ListTrackingHeads(state, s.RemoteName) {
		if !keptHeads.containsHead(state, s.RemoteName, tracked) { // That one was seen at an earlier URL.
			fetched.SetRef(backend.Ref{Name: tracked.Name, Head: tracked.Commit})
		}
	}
	commits, err := s.listUnsent(ctx, head, fetched)
	if err != nil {
		return nil, err
	}
	complete, err := objectwalk.ListNewestComplete(ctx, s.Store, commits, func(commit object.Hash) (bool, error) {
		err := s.Store.RequireAddedObjects(ctx, []object.Hash{commit})
		if isObjectLost(err) {
			return false, nil
		}
		return err == nil, err
	})
	if err != nil || slices.Contains(complete, head.Commit) { // Otherwise the sync has failed for another reason.
		return nil, err
	}
	return sliceutil.Map(complete, func(commit object.Hash) backend.Head {
		return backend.Head{Name: backend.GetRecoveredName(backend.Head{Name: head.Name, Commit: commit}), Commit: commit}
	}), nil
}
