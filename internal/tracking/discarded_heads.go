package tracking

import (
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/store"
)

// ListDiscardedHeads returns the heads that keepDiscardedHead has kept. The clone may have values of those that the clone
// which has accepted their loss lacked.
func (s *Session) ListDiscardedHeads() ([]backend.Head, error) {
	state, err := s.Store.Local.GetState()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(keptHeads.listHeads(state, s.RemoteName), func(head backend.Head) bool {
		return !s.Store.Graph.GetLosses().IsDiscarded(head.Name, head.Commit)
	}), nil
}

// ListDiscardedTags returns the local tags whose commits an accepted loss has discarded.
func (s *Session) ListDiscardedTags() (tags []backend.Head, err error) {
	state, err := s.Store.Local.GetState()
	if err != nil {
		return nil, err
	}
	seen := s.Remote.GetSeenState()
	for _, tag := range state.ListRefs(backend.TagPrefix) {
		// The clone's list of losses is that of all its remotes, so this remote must have emptied the tag too.
		isEmptied := func(heads map[string]object.Hash) bool {
			return backend.Head{Name: tag.Name, Commit: heads[tag.Name]}.IsEmptiedTag()
		}
		if s.Store.Graph.GetLosses().IsDiscarded(tag.Name, tag.Hash) && slices.ContainsFunc(seen.Servers, isEmptied) {
			tags = append(tags, backend.Head{Name: tag.Name, Commit: tag.Hash})
		}
	}
	return tags, nil
}

// explainDiscardedHeads adds advice to err, the failure of a push of heads, if one of them has built on a discarded commit.
func (s *Session) explainDiscardedHeads(ctx context.Context, heads []backend.Head, err error) error {
	if !isObjectLost(err) {
		return err
	}
	entries, _ := s.Store.Graph.GetLosses().ListEntries() // without them, err gets no advice
	for _, entry := range entries {
		for _, head := range heads {
			if entry.Ref != head.Name {
				continue
			}
			if isAncestor, _ := s.Store.Graph.IsAncestor(lazy.WithoutDownloads(ctx), entry.Commit, head.Commit); isAncestor {
				return fmt.Errorf("%s includes commit %.12s, which `bkv repair --accept-loss` has discarded; keep it under another name, "+
					"start it again from its remote branch, and cherry-pick the later commits: %w", head.Name, entry.Commit, err)
			}
		}
	}
	return err
}

// keepDiscardedHead moves head, whose loss has been accepted, to keptHeads. The servers may also lack ancestors that only this
// clone can restore, so each newest complete one becomes a pending recovered branch.
func (r *recovery) keepDiscardedHead(ctx context.Context, head backend.MissingHead, fetched backend.FetchResult) error {
	tips, err := r.listCompleteAncestors(ctx, head.Head, fetched)
	if err != nil {
		return err
	}
	kept := keptHeads.addHead(r.RemoteName, head.Head)
	updates := []store.RefUpdate{kept, pendingHeads.deleteHead(r.RemoteName, head.Head)}
	for _, tip := range tips {
		recovered := backend.Head{Name: backend.GetRecoveredName(backend.Head{Name: head.Name, Commit: tip}), Commit: tip}
		updates, r.recoveredNames = append(updates, pendingHeads.addHead(r.RemoteName, recovered)), append(r.recoveredNames, recovered.Name)
	}
	r.warnOfHead(head, "that loss has been accepted, and this clone keeps it as "+kept.Name+
		"; `bkv repair --accept-loss` in this clone restores what only it has")
	return r.Store.Local.UpdateRefs(updates)
}

// listCompleteAncestors returns the newest ancestors of head that the refs of fetched lack, and that can be pushed.
func (r *recovery) listCompleteAncestors(ctx context.Context, head backend.Head, fetched backend.FetchResult) (tips []object.Hash, err error) {
	commits, err := r.listUnsent(ctx, head, fetched)
	if isObjectLost(err) {
		return nil, nil // the clone has only the newest commits of head
	} else if err != nil {
		return nil, err
	}
	isIncomplete := map[object.Hash]bool{}
	for _, hash := range commits {
		commit, err := object.ReadCommit(ctx, r.Store, hash)
		if err == nil && (hash == head.Commit || slices.ContainsFunc(commit.Parents, func(parent object.Hash) bool { return isIncomplete[parent] })) {
			err = object.ErrMissing
		} else if err == nil {
			err = r.Store.RequireAddedObjects(ctx, []object.Hash{hash})
		}
		if isIncomplete[hash] = isObjectLost(err); err == nil {
			tips = append(slices.DeleteFunc(tips, func(tip object.Hash) bool { return slices.Contains(commit.Parents, tip) }), hash)
		} else if !isIncomplete[hash] {
			return nil, err
		}
	}
	return tips, nil
}
