package legacy

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/tracking"
)

// ListRefs implements backend.Fetcher.
func (s *Session) ListRefs(ctx context.Context, patterns backend.Patterns) ([]backend.Ref, error) {
	return fetch.ListRefs(ctx, s.Servers, patterns)
}

// Fetch implements backend.Fetcher.
func (s *Session) Fetch(ctx context.Context, patterns backend.Patterns, expected []backend.Head) (backend.FetchResult, error) {
	s.markTagsOfBranches()
	result, err := fetch.Run(ctx, s.Servers, patterns, expected)
	for index, ref := range result.Refs {
		result.Refs[index].IsSavedTag = backend.IsTag(ref.Name) && fetch.IsSavedTag(s.Servers, backend.Head{Name: ref.Name, Commit: ref.Head})
	}
	return result, err
}

// ForgetMissingHeads implements backend.Fetcher.
func (s *Session) ForgetMissingHeads(missing []backend.Head) {
	isMissing := map[backend.Head]bool{}
	for _, head := range missing {
		isMissing[head] = true
	}
	for _, server := range s.Servers.ListServers() {
		maps.DeleteFunc(server.State.Refs, func(name string, known remote.KnownRef) bool {
			return known.IsMissing && isMissing[backend.Head{Name: name, Commit: known.Head}]
		})
	}
	s.Servers.SaveStates()
}

// RestoreLostHeads implements backend.Fetcher.
func (s *Session) RestoreLostHeads(ctx context.Context, expected []backend.Head, isForced bool, restore func([]backend.Head) error) error {
	s.markTagsOfBranches()
	mayLackHead := func(m *mirror.Member) bool { return m.MayLackKnownHead(expected) }
	if !s.IsEveryServerUsable() || (!isForced && !slices.ContainsFunc(s.Servers.Members, mayLackHead)) {
		return nil
	}
	defer s.Servers.SaveStates()
	missing, err := fetch.ListLostHeads(ctx, s.Servers, expected)
	if err != nil {
		return err
	}
	var epochs []int64
	for _, m := range s.Servers.Members {
		m.MarkSupersededRefs()
		epochs = append(epochs, m.GetSummary().Position.Epoch)
	}
	var lost []backend.Head
	for _, head := range missing {
		lost = append(lost, head.Head)
	}
	if err := restore(lost); err != nil || !s.IsEveryServerUsable() {
		return err
	}
	for index, m := range s.Servers.Members {
		m.State.CheckedEpoch = epochs[index]
	}
	return nil
}

// recordReplacedHeads calls fetch.RecordReplacedHeads if the transfer has read every server.
func (s *Session) recordReplacedHeads(ctx context.Context) {
	isUnread := func(m *mirror.Member) bool { return !m.WasCompared() || m.IsLoadPending() }
	if !s.IsEveryServerUsable() || slices.ContainsFunc(s.Servers.Members, isUnread) || ctx.Err() != nil {
		return
	}
	if state, err := s.store.GetState(); err == nil { // otherwise the next transfer tries again
		fetch.RecordReplacedHeads(ctx, s.Servers, tracking.ListEarlierTags(state, s.config.Name))
	}
}

// markTagsOfBranches sets KnownRef.IsPushedWithBranch, so that a lost partial push is pushed back with its tags. It precedes
// each operation that can replace the known refs, whose tokens show the refs of one entry.
func (s *Session) markTagsOfBranches() {
	if s.store == nil {
		return
	}
	state, err := s.store.GetState()
	if err != nil {
		return // the caller has read the same state
	}
	for _, m := range s.Servers.Members {
		listTokens := sync.OnceValues(func() (map[lengthlog.ID]bool, bool) {
			isTracked, hasUnknownGroup := map[lengthlog.ID]bool{}, false
			for _, head := range tracking.ListTrackingHeads(state, s.config.Name) {
				if token := m.State.Refs[head.Name].Token; m.State.HasSeenHead(head) {
					isTracked[token] = true
					hasUnknownGroup = hasUnknownGroup || remote.GetGroupSize(token) == remote.UnknownGroupSize
				}
			}
			return isTracked, hasUnknownGroup
		})
		for name, known := range m.State.Refs {
			tag, peer := remote.Head{Name: name, Commit: known.Head}, s.Servers.GetPeer(m)
			if !lengthlog.IsTag(name) || known.IsPushedWithBranch || peer == nil || peer.State.HasLastSeenHead(tag) {
				continue
			}
			isTracked, hasUnknownGroup := listTokens()
			known.IsPushedWithBranch = isTracked[known.Token] || (hasUnknownGroup && remote.GetGroupSize(known.Token) > 1)
			m.State.SetRef(name, known)
		}
	}
}
