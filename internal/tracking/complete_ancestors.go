package tracking

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
)

// PushCompleteAncestors follows a push of the branch head that has failed with pushErr. After a restore of every server, lazy clones that
// have pulled each other's commits each lack some values, so none can push its head. It pushes the newest ancestors whose objects this
// clone has, which lets another clone push the next ones. It returns pushErr, with what it has pushed.
func (s *Session) PushCompleteAncestors(ctx context.Context, head backend.Head, pushErr error) error {
	if !isObjectLost(pushErr) || !s.Store.IsLazy() {
		return pushErr
	}
	heads, err := s.listCompleteAncestors(ctx, head)
	if err != nil || len(heads) == 0 {
		return pushErr // The next sync tries again.
	}
	if pushed, _ := s.Push(ctx, backend.PushRequest{Heads: heads, LimitsEachCommit: true}); pushed.Status == backend.Saved {
		return fmt.Errorf("the commits up to %.12s have been pushed to %s, and a sync in the clones that have made the later ones may restore those: %w",
			heads[0].Commit, heads[0].Name, pushErr)
	}
	return pushErr
}

// listCompleteAncestors returns the newest commits of head's history that the remote lacks, and that this clone can send. Each has the name
// of its recovered branch, unless it is a fast-forward of head.Name along first parents: another commit was never that branch's state.
func (s *Session) listCompleteAncestors(ctx context.Context, head backend.Head) (heads []backend.Head, _ error) {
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
	isIncomplete, isNewest, firstParents := map[object.Hash]bool{}, map[object.Hash]bool{}, map[object.Hash]object.Hash{}
	for _, hash := range commits {
		commit, err := object.ReadCommit(ctx, s.Store, hash)
		if err != nil {
			return nil, err
		} else if len(commit.Parents) > 0 {
			firstParents[hash] = commit.Parents[0]
		}
		if slices.ContainsFunc(commit.Parents, func(parent object.Hash) bool { return isIncomplete[parent] }) {
			isIncomplete[hash] = true
		} else if err := s.Store.RequireAddedObjects(ctx, []object.Hash{hash}); isObjectLost(err) {
			isIncomplete[hash] = true
		} else if err != nil {
			return nil, err
		} else {
			maps.DeleteFunc(isNewest, func(other object.Hash, _ bool) bool { return slices.Contains(commit.Parents, other) })
			isNewest[hash] = true
		}
	}
	mainline := head.Commit
	for isIncomplete[mainline] {
		mainline = firstParents[mainline]
	}
	if mainline == head.Commit {
		return nil, nil // The push has failed for another reason.
	}
	for _, hash := range slices.DeleteFunc(commits, func(hash object.Hash) bool { return !isNewest[hash] }) {
		ancestor := backend.Head{Name: head.Name, Commit: hash}
		canMove, err := s.isFastForward(ctx, fetched.GetRef(head.Name), hash)
		if err != nil {
			return nil, err
		} else if !canMove || hash != mainline {
			ancestor.Name = backend.GetRecoveredName(ancestor)
		}
		heads = append(heads, ancestor)
	}
	return heads, nil
}
