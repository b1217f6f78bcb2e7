package tracking

import (
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/store"
)

// ListDiscardedHeads returns the heads that keepDiscardedHead has kept. The clone may have values of those that the clone
// which has accepted their loss lacked.
func (s *Session) ListDiscardedHeads() ([]remote.Head, error) {
	state, err := s.Store.GetState()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(keptHeads.listHeads(state, s.RemoteName), func(head remote.Head) bool {
		return !s.Store.Graph.GetLosses().IsDiscarded(head.Name, head.Commit)
	}), nil
}

// ListDiscardedTags returns the local tags whose commits an accepted loss has discarded.
func (s *Session) ListDiscardedTags() (tags []remote.Head, err error) {
	state, err := s.Store.GetState()
	if err != nil {
		return nil, err
	}
	for _, tag := range state.ListRefs(lengthlog.TagPrefix) {
		if s.Store.Graph.GetLosses().IsDiscarded(tag.Name, tag.Hash) && s.isTagEmptied(tag.Name) {
			tags = append(tags, remote.Head{Name: tag.Name, Commit: tag.Hash})
		}
	}
	return tags, nil
}

// isTagEmptied reports whether the tag with the full name was last seen without keys on a server of s. The clone's list of
// losses is that of all its remotes.
func (s *Session) isTagEmptied(name string) bool {
	return slices.ContainsFunc(s.Servers.ListServers(), func(server *remote.Server) bool {
		return remote.Head{Name: name, Commit: server.State.Refs[name].Head}.IsEmptiedTag()
	})
}

// explainDiscardedHeads adds advice to err, the failure of a push of heads, if one of them has built on a discarded commit.
func (s *Session) explainDiscardedHeads(ctx context.Context, heads []remote.Head, err error) error {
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
func (r *recovery) keepDiscardedHead(ctx context.Context, head fetch.MissingHead, fetched fetch.Result) error {
	tips, err := r.listCompleteAncestors(ctx, head.Head, fetched)
	if err != nil {
		return err
	}
	kept := keptHeads.addHead(r.RemoteName, head.Head)
	updates := []store.RefUpdate{kept, pendingHeads.deleteHead(r.RemoteName, head.Head)}
	for _, tip := range tips {
		recovered := remote.Head{Name: remote.GetRecoveredName(remote.Head{Name: head.Name, Commit: tip}), Commit: tip}
		updates, r.recoveredNames = append(updates, pendingHeads.addHead(r.RemoteName, recovered)), append(r.recoveredNames, recovered.Name)
	}
	r.warnOfHead(head, "that loss has been accepted, and this clone keeps it as "+kept.Name+
		"; `bkv repair --accept-loss` in this clone restores what only it has")
	return r.Store.UpdateRefs(updates)
}

// listCompleteAncestors returns the newest ancestors of head that the refs of fetched lack, and that can be pushed.
func (r *recovery) listCompleteAncestors(ctx context.Context, head remote.Head, fetched fetch.Result) (tips []object.Hash, err error) {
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
