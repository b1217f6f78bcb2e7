package legacy

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// ReadSavedState implements backend.Protocol.
func (Protocol) ReadSavedState(ctx context.Context, config backend.Config) (backend.SavedState, error) {
	states, err := mirror.ReadCurrentStates(config.Files, config.Name, config.URLs)
	if err != nil {
		return backend.SavedState{}, err
	}
	saved := backend.SavedState{Heads: map[string]object.Hash{}, DeferredAncestors: map[object.Hash]object.Hash{}, SavedAt: states[0].SavedAt}
	for _, state := range states {
		maps.Copy(saved.DeferredAncestors, state.DeferredAncestors)
	}
	ctx = lazy.WithoutDownloads(ctx)
	clone := remote.Local{Store: config.Local.Store, Graph: config.Local.Graph, IsLazy: config.Local.IsLazy}
	for _, name := range slices.Sorted(maps.Keys(states[0].Refs)) {
		if branch, isBranch := strings.CutPrefix(name, lengthlog.BranchPrefix); isBranch {
			if head := findSavedHead(ctx, clone, states, name, false); !head.IsZero() {
				saved.Heads[branch] = head
			}
		}
		if head := findSavedHead(ctx, clone, states, name, true); !head.IsZero() {
			saved.SeenHeads = append(saved.SeenHeads, head)
		}
	}
	saved.LostServers = mirror.ListLostServers(config.Files, config.Name, config.URLs)
	return saved, context.Cause(ctx)
}

// findSavedHead returns a best common ancestor of the confirmed heads of the ref name in states, or zero. With
// trustsSecond, an entry of the second server counts as durable.
func findSavedHead(
	ctx context.Context, clone remote.Local, states []*remote.ServerState, name string, trustsSecond bool,
) (saved object.Hash) {
	for index, state := range states {
		known := state.Refs[name]
		known.IsReportedDurable = known.IsReportedDurable || (trustsSecond && state.Format.Index == 1 && known.Epoch != 0)
		head := findConfirmedHead(ctx, clone, state, known)
		if head.IsZero() || state.Format.Count != len(states) {
			return object.Hash{}
		}
		if index > 0 && head != saved {
			bases, err := clone.Graph.FindMergeBases(ctx, saved, head)
			if err != nil || len(bases) == 0 {
				return object.Hash{} // a head that is absent here proves nothing
			}
			head = bases[0]
		}
		saved = head
	}
	return saved
}

// findConfirmedHead returns the newest head of known that has the evidence of a saved push, or zero: its
// entry is durable in the latest known epoch, and it depends on no upload that a push has yet to check.
func findConfirmedHead(ctx context.Context, clone remote.Local, state *remote.ServerState, known remote.KnownRef) object.Hash {
	isChecked := func(head object.Hash) bool {
		uploads, err := state.ListUploadsOf(ctx, clone, []object.Hash{head})
		ranges, rangeErr := state.ListWholeUnsavedRangesOf(ctx, clone, []object.Hash{head})
		return err == nil && rangeErr == nil && len(uploads) == 0 && len(ranges) == 0
	}
	if known.IsConfirmed() && isChecked(known.Head) {
		return known.Head
	}
	if known.IsUnconfirmed || known.ConfirmedHead.IsZero() || !isChecked(known.ConfirmedHead) {
		return object.Hash{}
	}
	// An accepted loss moves a ref back within an epoch. Then the search would not reach a deferred history.
	isAncestor, err := clone.Graph.IsAncestor(ctx, known.ConfirmedHead, known.Head)
	if !isAncestor && (!clone.IsLazy || !errors.Is(err, object.ErrMissing)) {
		return object.Hash{}
	}
	return known.ConfirmedHead
}
