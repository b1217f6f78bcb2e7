package tracking

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/store"
)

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
	r.warnOfHead(head, "that loss has been accepted, and this clone keeps it as "+kept.Name)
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
