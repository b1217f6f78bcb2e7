package tracking

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/store"
)

// RestoreLostHeads follows an operation that has loaded the servers, and has used only some refs. If the servers may have
// lost another head that this clone has seen, it compares them all, and fetches the lost ones, which pushes them back.
func (s *Session) RestoreLostHeads(ctx context.Context) error {
	if err := s.queueIncompleteHeads(ctx); err != nil {
		return err
	}
	state, err := s.Store.Local.GetState()
	if err != nil {
		return err
	}
	pending := pendingHeads.listHeads(state, s.RemoteName)
	expected, err := ListHeads(s.Store.Local, s.RemoteName)
	if err != nil {
		return err
	}
	return s.Remote.RestoreLostHeads(ctx, expected, len(pending) > 0, func(lost []backend.Head) (err error) {
		var names backend.Patterns
		for _, head := range slices.Concat(lost, pending) { // a fetch also releases those that another clone has pushed back
			names = append(names, head.Name)
		}
		if len(names) > 0 {
			_, err = s.Fetch(ctx, names)
		}
		return err
	})
}

// queueIncompleteHeads moves those of incompleteHeads from keptHeads to pendingHeads whose objects the remote may have again: each tag,
// and each branch head for which isRetried holds. A failed attempt searches the remote, and an analyst has a lost head of every lab.
func (s *Session) queueIncompleteHeads(ctx context.Context) error {
	state, err := s.Store.Local.GetState()
	if err != nil || !s.Remote.IsEveryServerUsable() {
		return err
	}
	var updates []store.RefUpdate
	for _, head := range incompleteHeads.listHeads(state, s.RemoteName) {
		if !keptHeads.containsHead(state, s.RemoteName, head) || s.Store.Graph.GetLosses().IsDiscarded(head.Name, head.Commit) {
			continue
		}
		if backend.IsTag(head.Name) || s.isRetried(ctx, state, head) {
			updates = append(updates, keptHeads.deleteHead(s.RemoteName, head), pendingHeads.addHead(s.RemoteName, head))
		}
	}
	if len(updates) == 0 {
		return nil
	}
	return s.Store.Local.UpdateRefs(updates)
}

// isRetried reports whether the clone's commits show head.Commit in the local branch of that name, whose last commits may be this clone's
// own, or in the remote's branch of that name or of any local one.
func (s *Session) isRetried(ctx context.Context, state store.State, head backend.Head) bool {
	names := sliceutil.Map(append(state.ListRefs(backend.BranchPrefix), store.Ref{Name: head.Name}), func(ref store.Ref) string {
		trackingName, _ := s.getTrackingName(ref.Name)
		return trackingName
	})
	return slices.ContainsFunc(append(names, head.Name), func(name string) (isAncestor bool) {
		if commit, found := state.GetRef(name); found {
			isAncestor, _ = s.Store.Graph.IsAncestor(lazy.WithoutDownloads(ctx), head.Commit, commit) // Deferred history shows nothing.
		}
		return isAncestor
	})
}
