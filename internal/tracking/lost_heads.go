package tracking

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/store"
)

// RestoreLostHeads follows an operation that has loaded the servers, and has used only some refs. If the servers may have
// lost another head that this clone has seen, it compares them all, and fetches the lost ones, which pushes them back.
func (s *Session) RestoreLostHeads(ctx context.Context) error {
	if err := s.queueIncompleteTags(); err != nil {
		return err
	}
	state, err := s.Store.GetState()
	if err != nil {
		return err
	}
	s.markTagsOfBranches(state)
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

// queueIncompleteTags moves each tag of incompleteHeads from keptHeads to pendingHeads, as the remote may have its commit again.
func (s *Session) queueIncompleteTags() error {
	state, err := s.Store.GetState()
	if err != nil {
		return err
	}
	var updates []store.RefUpdate
	for _, tag := range incompleteHeads.listHeads(state, s.RemoteName) {
		if lengthlog.IsTag(tag.Name) && s.Servers.IsEveryServerUsable() && keptHeads.containsHead(state, s.RemoteName, tag) &&
			!s.Store.Graph.GetLosses().IsDiscarded(tag.Name, tag.Commit) {
			updates = append(updates, keptHeads.deleteHead(s.RemoteName, tag), pendingHeads.addHead(s.RemoteName, tag))
		}
	}
	if len(updates) == 0 {
		return nil
	}
	return s.Store.UpdateRefs(updates)
}

// RecordReplacedHeads ends a transfer. It calls fetch.RecordReplacedHeads if that transfer has read every server.
func (s *Session) RecordReplacedHeads(ctx context.Context) {
	isUnread := func(m *mirror.Member) bool { return !m.WasCompared() || m.IsLoadPending() }
	if !s.Servers.IsEveryServerUsable() || slices.ContainsFunc(s.Servers.Members, isUnread) || ctx.Err() != nil {
		return
	}
	if state, err := s.Store.GetState(); err == nil { // otherwise the next transfer tries again
		fetch.RecordReplacedHeads(ctx, s.Servers, earlierTags.listHeads(state, s.RemoteName))
	}
}

// watchSavedHeads precedes a push, which deletes or replaces the known refs that a later epoch does not confirm. The
// result adds those of tracked that were saved to ServerState.LostHeads, so that their loss is still reported.
func (s *Session) watchSavedHeads(tracked []remote.Head) (keepDroppedHeads func()) {
	first := s.Servers.Members[0]
	var saved []remote.Head
	knownRefs := map[*mirror.Member]map[string]remote.KnownRef{}
	for _, m := range s.Servers.Members {
		knownRefs[m] = maps.Clone(m.State.Refs)
	}
	for _, head := range tracked {
		known := first.State.Refs[head.Name]
		lacksHead := func(m *mirror.Member) bool { return !m.State.HasLastSeenHead(head) }
		isDurable := len(s.Servers.Members) == 2 || known.IsDurable() || known.IsReportedDurable
		if isDurable && first.State.Format.Count == len(s.Servers.Members) && !slices.ContainsFunc(s.Servers.Members, lacksHead) {
			saved = append(saved, head)
		}
	}
	return func() {
		previousCount := len(first.State.LostHeads)
		for _, head := range saved {
			isDropped := func(m *mirror.Member) bool {
				return !m.State.HasSeenHead(head) && m.State.Refs[head.Name].Epoch != knownRefs[m][head.Name].Epoch
			}
			if slices.ContainsFunc(s.Servers.Members, isDropped) && !slices.Contains(first.State.LostHeads, head) {
				first.State.LostHeads = append(first.State.LostHeads, head)
			}
		}
		if len(first.State.LostHeads) > previousCount {
			s.Servers.SaveStates()
		}
	}
}
