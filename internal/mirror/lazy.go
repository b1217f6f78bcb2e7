package mirror

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// storeHeadsLazily stores the commits of refs, and keeps their other objects available if m loses power.
func (s *Session) storeHeadsLazily(ctx context.Context, m *member, refs serverRefs, downloader *Downloader) error {
	peer := s.getPeer(m)
	var provisional []lengthlog.Ref
	for _, name := range slices.Sorted(maps.Keys(refs[m])) {
		ref, known := refs[m][name], m.Memory.Refs[name]
		wasFetched := known.Head == ref.Head && known.Token == ref.Token
		isDurableOnPeer := refs[peer][name].Head == ref.Head && s.isReportedDurable(peer, refs[peer][name])
		if !wasFetched && !isDurableOnPeer && !s.isReportedDurable(m, ref) {
			provisional = append(provisional, ref)
		}
	}
	required, err := m.KeepProvisional(ctx, s.local, provisional)
	if err != nil {
		return err
	}
	if err := downloader.Prefetch(ctx, required); err != nil {
		return err
	}
	return s.storeCommits(ctx, m, refs[m], downloader)
}

// isReportedDurable reports whether either server's record shows that the entry behind ref is durable on m.
func (s *Session) isReportedDurable(m *member, ref lengthlog.Ref) bool {
	var quoted lengthlog.Position
	if peer := s.getPeer(m); peer != nil && peer.getError() == nil {
		quoted = peer.GetSummary().Peer
	}
	return m.getError() == nil && m.IsReportedDurable(ref, quoted)
}

// storeCommits stores the head commits of refs, and their history unless that is deferred.
func (s *Session) storeCommits(ctx context.Context, m *member, refs map[string]lengthlog.Ref, downloader *Downloader) error {
	// The history of the previous head is complete in continued, and deferred in resumed.
	var continued, resumed, unfamiliar []lengthlog.Ref
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		ref := refs[name]
		previous, found := m.Memory.Refs[name]
		hasHead, err := s.local.Store.Has(ref.Head)
		switch peer := s.getPeer(m); {
		case err != nil:
			return err
		case s.local.Graph.Contains(ref.Head) || (hasHead && previous.Head == ref.Head):
		case found && s.local.Graph.Contains(previous.Head):
			continued = append(continued, ref)
		case hasHead && peer != nil && peer.Memory.Deferred[ref.Head] != (lengthlog.Slice{}):
			m.deferHistory(ref)
		case downloader.walkedHeads[ref.Head]:
		case found:
			resumed = append(resumed, ref)
		default:
			unfamiliar = append(unfamiliar, ref)
		}
	}
	// A walk that stops only at the graph leaves whole histories, which are indexed at once.
	if err := m.fetchCommits(ctx, s.local, continued, remote.CommitOptions{}); err != nil {
		return err
	}
	if err := s.completeClosures(ctx, getHeads(continued), downloader); err != nil {
		return err
	}
	isComplete, err := m.fetchOrDefer(ctx, s.local, unfamiliar, nil)
	if err == nil && isComplete {
		err = s.completeClosures(ctx, getHeads(unfamiliar), downloader)
	}
	if err == nil && len(resumed) > 0 {
		_, err = m.fetchOrDefer(ctx, s.local, resumed, m.ListReadableHeads(s.local))
	}
	if err == nil {
		err = downloader.downloadHeads(ctx, m, append(resumed, unfamiliar...))
	}
	if err != nil {
		return err
	}
	for _, ref := range resumed {
		downloader.walkedHeads[ref.Head] = true
	}
	return s.local.Store.Flush()
}

// fetchOrDefer stores the history of refs back to known and the graph, or else defers it.
func (m *member) fetchOrDefer(ctx context.Context, local remote.Local, refs []lengthlog.Ref, known []object.Hash) (isStored bool, err error) {
	err = m.fetchCommits(ctx, local, refs, remote.CommitOptions{Known: known, MaxBytes: m.GetEagerHistoryLimit(len(refs))})
	if !errors.Is(err, remote.ErrWalkLimit) {
		return err == nil, err
	}
	for _, ref := range refs {
		m.deferHistory(ref)
	}
	return false, nil
}

func (m *member) deferHistory(ref lengthlog.Ref) {
	if m.Memory.Deferred == nil {
		m.Memory.Deferred = map[object.Hash]lengthlog.Slice{}
	}
	m.Memory.Deferred[ref.Head] = ref.Slice
}

// fetchCommits only warns of damage, as the commits behind it can still be downloaded by hash.
func (m *member) fetchCommits(ctx context.Context, local remote.Local, refs []lengthlog.Ref, options remote.CommitOptions) error {
	err := m.FetchCommits(ctx, local, getLinks(refs), options)
	if errors.Is(err, failure.ErrCorrupt) {
		m.Warnf("%v; run `bkv repair`", err)
		return nil
	}
	return err
}

// FetchHistory stores all ancestors of commits, which a lazy clone has, and adds them to the graph.
func (s *Session) FetchHistory(ctx context.Context, commits []object.Hash) error {
	s.clearErrors()
	downloader := s.NewDownloader(s.local.Store)
	for _, m := range s.members {
		refs, err := s.listHistorySources(ctx, m, commits)
		if err != nil {
			return err
		}
		s.runOn(ctx, []*member{m}, func(ctx context.Context, m *member) error {
			if err := m.fetchCommits(ctx, s.local, refs, remote.CommitOptions{}); err != nil {
				return err
			}
			return s.completeClosures(ctx, getHeads(refs), downloader)
		})
	}
	if len(s.listUsable()) == 0 {
		return s.getFailure(ctx)
	}
	return s.completeClosures(ctx, commits, downloader)
}

// listHistorySources returns the heads on m whose history holds the absent ancestors of commits.
func (s *Session) listHistorySources(ctx context.Context, m *member, commits []object.Hash) (sources []lengthlog.Ref, err error) {
	slicesByHead := maps.Clone(m.Memory.Deferred)
	if slicesByHead == nil {
		slicesByHead = map[object.Hash]lengthlog.Slice{}
	}
	for _, name := range slices.Sorted(maps.Keys(m.Memory.Refs)) {
		if ref := m.Memory.Refs[name]; ref.Slice != (lengthlog.Slice{}) {
			slicesByHead[ref.Head] = ref.Slice
		}
	}
	var heads []object.Hash
	for stack, seen := slices.Clone(commits), map[object.Hash]bool{}; len(stack) > 0; {
		hash := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; seen[hash] || s.local.Graph.Contains(hash) {
			continue
		}
		seen[hash] = true
		if _, found := slicesByHead[hash]; found {
			heads = append(heads, hash)
		} else if commit, err := object.ReadCommit(ctx, s.local.Store, hash); err == nil {
			stack = append(stack, commit.Parents...)
		} else if errors.Is(err, object.ErrMissing) {
			// An older commit can be in the history of any head.
			heads, stack = slices.SortedFunc(maps.Keys(slicesByHead), object.Hash.Compare), nil
		} else {
			return nil, err
		}
	}
	for _, head := range slices.DeleteFunc(heads, s.local.Graph.Contains) {
		sources = append(sources, lengthlog.Ref{Head: head, Slice: slicesByHead[head]})
	}
	return sources, nil
}

// ListKnownHeads returns the commits that a lazy clone has and that a server was seen to hold.
func (s *Session) ListKnownHeads() (heads []object.Hash) {
	for _, m := range s.members {
		heads = append(heads, m.ListReadableHeads(s.local)...)
	}
	slices.SortFunc(heads, object.Hash.Compare)
	return slices.Compact(heads)
}
