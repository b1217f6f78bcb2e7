package tracking

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/mirror"
)

// RestoreLostHeads follows an operation that has loaded the servers, and has used only some refs. If the servers may have
// lost another head that this clone has seen, it compares them all, and fetches the lost ones, which pushes them back.
func (s *Session) RestoreLostHeads(ctx context.Context) error {
	state, err := s.Store.GetState()
	if err != nil {
		return err
	}
	pending := pendingHeads.listHeads(state, s.RemoteName)
	expected, err := ListHeads(s.Store.Store, s.RemoteName)
	mayLackHead := func(m *mirror.Member) bool { return m.MayLackKnownHead(expected) }
	if err != nil || !s.Servers.IsEveryServerUsable() || (len(pending) == 0 && !slices.ContainsFunc(s.Servers.Members, mayLackHead)) {
		return err
	}
	defer s.Servers.SaveStates()
	lost, err := fetch.ListLostHeads(ctx, s.Servers, expected)
	if err != nil {
		return err
	}
	var epochs []int64
	for _, m := range s.Servers.Members {
		m.MarkSupersededRefs()
		epochs = append(epochs, m.GetSummary().Position.Epoch)
	}
	var names fetch.Patterns
	for _, head := range lost {
		names = append(names, head.Name)
	}
	for _, head := range pending { // a fetch also releases those that another clone has pushed back
		names = append(names, head.Name)
	}
	if len(names) > 0 {
		if _, err := s.Fetch(ctx, names); err != nil || !s.Servers.IsEveryServerUsable() {
			return err
		}
	}
	for index, m := range s.Servers.Members {
		m.State.CheckedEpoch = epochs[index]
	}
	return nil
}
