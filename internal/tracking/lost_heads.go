package tracking

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/store"
)

// RestoreLostHeads follows an operation that has loaded the servers, and has used only some refs. If the servers may have
// lost another head that this clone has seen, it compares them all, and fetches the lost ones, which pushes them back.
func (s *Session) RestoreLostHeads(ctx context.Context) error {
	if err := s.queueIncompleteHeads(); err != nil {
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

// queueIncompleteHeads moves each of incompleteHeads from keptHeads to pendingHeads, as the remote may have its objects again.
func (s *Session) queueIncompleteHeads() error {
	state, err := s.Store.Local.GetState()
	if err != nil {
		return err
	}
	var updates []store.RefUpdate
	for _, head := range incompleteHeads.listHeads(state, s.RemoteName) {
		if s.Remote.IsEveryServerUsable() && keptHeads.containsHead(state, s.RemoteName, head) &&
			!s.Store.Graph.GetLosses().IsDiscarded(head.Name, head.Commit) {
			updates = append(updates, keptHeads.deleteHead(s.RemoteName, head), pendingHeads.addHead(s.RemoteName, head))
		}
	}
	if len(updates) == 0 {
		return nil
	}
	return s.Store.Local.UpdateRefs(updates)
}
