package fetch

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// storeHeadsLazily stores the commits of refs, and keeps their other objects available if m loses power.
func storeHeadsLazily(
	ctx context.Context, session *mirror.Session, m *mirror.Member, refs serverRefs, downloader *Downloader,
) error {
	peer := session.GetPeer(m)
	var provisional []lengthlog.Ref
	for _, name := range slices.Sorted(maps.Keys(refs[m])) {
		ref, known := refs[m][name], m.State.Refs[name]
		wasFetched := known.Head == ref.Head && known.Token == ref.Token
		isDurableOnPeer := refs[peer][name].Head == ref.Head && isReportedDurable(session, peer, refs[peer][name])
		if !wasFetched && !isDurableOnPeer && !isReportedDurable(session, m, ref) {
			provisional = append(provisional, ref)
		}
	}
	required, err := download.KeepProvisional(ctx, m.Server, session.Local, provisional)
	if err != nil {
		return err
	}
	if err := downloader.Prefetch(ctx, required); err != nil {
		return err
	}
	return storeCommits(ctx, session, m, refs[m], downloader)
}

// isReportedDurable reports whether either server's record shows that the entry behind ref is durable on m.
func isReportedDurable(session *mirror.Session, m *mirror.Member, ref lengthlog.Ref) bool {
	var quoted lengthlog.Position
	if peer := session.GetPeer(m); peer != nil && peer.GetError() == nil {
		quoted = peer.GetSummary().Peer
	}
	return m.GetError() == nil && m.IsReportedDurable(ref, quoted)
}

// storeCommits stores the head commits of refs, and their history unless that is deferred.
func storeCommits(
	ctx context.Context, session *mirror.Session, m *mirror.Member, refs map[string]lengthlog.Ref, downloader *Downloader,
) error {
	// continued are the refs whose previous head has its whole history in the graph, resumed those whose previous head
	// has a deferred history, and unfamiliar those that are new to this clone.
	var continued, resumed, unfamiliar []lengthlog.Ref
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		ref := refs[name]
		previous, found := m.State.Refs[name]
		hasHead, err := session.Local.Store.Has(ref.Head)
		switch peer := session.GetPeer(m); {
		case err != nil:
			return err
		case session.Local.Graph.Contains(ref.Head) || (hasHead && previous.Head == ref.Head):
		case found && session.Local.Graph.Contains(previous.Head):
			continued = append(continued, ref)
		case hasHead && peer != nil && peer.State.Deferred[ref.Head] != (lengthlog.Slice{}):
			deferHistory(m, ref)
		case downloader.walkedHeads[ref.Head]:
		case found:
			resumed = append(resumed, ref)
		default:
			unfamiliar = append(unfamiliar, ref)
		}
	}
	// A walk that stops only at the graph leaves whole histories, which are indexed at once.
	if err := fetchWholeHistory(ctx, session, m, continued, downloader, fetchProgressPrefix); err != nil {
		return err
	}
	isComplete, err := fetchOrDefer(ctx, m, session.Local, unfamiliar, nil)
	if err == nil && isComplete {
		err = completeClosures(ctx, session, GetHeads(unfamiliar), downloader)
	}
	if err == nil && len(resumed) > 0 {
		_, err = fetchOrDefer(ctx, m, session.Local, resumed, download.ListReadableHeads(m.Server, session.Local))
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
	return session.Local.Store.Flush()
}

// fetchOrDefer stores the history of refs back to known and the graph, or else defers it.
func fetchOrDefer(
	ctx context.Context, m *mirror.Member, local remote.Local, refs []lengthlog.Ref, known []object.Hash,
) (isStored bool, err error) {
	err = fetchCommits(ctx, m, local, refs, download.CommitOptions{Known: known, MaxBytes: download.GetEagerHistoryLimit(m.Server, len(refs))})
	if !errors.Is(err, download.ErrWalkLimit) {
		return err == nil, err
	}
	for _, ref := range refs {
		deferHistory(m, ref)
	}
	return false, nil
}

func deferHistory(m *mirror.Member, ref lengthlog.Ref) {
	if m.State.Deferred == nil {
		m.State.Deferred = map[object.Hash]lengthlog.Slice{}
	}
	m.State.Deferred[ref.Head] = ref.Slice
}

// fetchCommits only warns of corruption, as the commits behind it can still be downloaded by hash.
func fetchCommits(
	ctx context.Context, m *mirror.Member, local remote.Local, refs []lengthlog.Ref, options download.CommitOptions,
) error {
	err := download.FetchCommits(ctx, m.Server, local, GetLinks(refs), options)
	if errors.Is(err, failure.ErrCorrupt) && len(options.Progress.Pending) > 0 { // those links may precede a restore of the server
		options.Progress = download.CommitProgress{}
		err = download.FetchCommits(ctx, m.Server, local, GetLinks(refs), options)
	}
	if errors.Is(err, failure.ErrCorrupt) {
		m.Warnf("%v; run `bkv repair`", err)
		return nil
	}
	return err
}

// CompleteHistory stores all ancestors of commits, which a lazy clone has, and adds them to the graph.
func CompleteHistory(ctx context.Context, session *mirror.Session, commits []object.Hash) error {
	session.ClearErrors()
	downloader := NewDownloader(session, session.Local.Store)
	for _, m := range session.Members {
		refs, err := listHistorySources(ctx, session, m, commits)
		if err != nil {
			return err
		}
		session.RunOn(ctx, []*mirror.Member{m}, func(ctx context.Context, m *mirror.Member) error {
			return fetchWholeHistory(ctx, session, m, refs, downloader, deferredProgressPrefix)
		})
	}
	if len(session.ListUsable()) == 0 {
		return session.GetFailure(ctx)
	}
	return completeClosures(ctx, session, commits, downloader)
}

// listHistorySources returns the heads on m whose history holds the absent ancestors of commits.
func listHistorySources(
	ctx context.Context, session *mirror.Session, m *mirror.Member, commits []object.Hash,
) (sources []lengthlog.Ref, err error) {
	slicesByHead := maps.Clone(m.State.Deferred)
	if slicesByHead == nil {
		slicesByHead = map[object.Hash]lengthlog.Slice{}
	}
	for _, name := range slices.Sorted(maps.Keys(m.State.Refs)) {
		if ref := m.State.Refs[name]; ref.Slice != (lengthlog.Slice{}) {
			slicesByHead[ref.Head] = ref.Slice
		}
	}
	var heads []object.Hash
	for stack, seen := slices.Clone(commits), map[object.Hash]bool{}; len(stack) > 0; {
		hash := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; seen[hash] || session.Local.Graph.Contains(hash) {
			continue
		}
		seen[hash] = true
		if _, found := slicesByHead[hash]; found {
			heads = append(heads, hash)
		} else if commit, err := object.ReadCommit(ctx, session.Local.Store, hash); err == nil {
			stack = append(stack, commit.Parents...)
		} else if errors.Is(err, object.ErrMissing) {
			// An older commit can be in the history of any head.
			heads, stack = slices.SortedFunc(maps.Keys(slicesByHead), object.Hash.Compare), nil
		} else {
			return nil, err
		}
	}
	for _, head := range slices.DeleteFunc(heads, session.Local.Graph.Contains) {
		sources = append(sources, lengthlog.Ref{Head: head, Slice: slicesByHead[head]})
	}
	return sources, nil
}

// ListKnownHeads returns the commits that a lazy clone has and that a server was seen to hold.
func ListKnownHeads(session *mirror.Session) (heads []object.Hash) {
	for _, m := range session.Members {
		heads = append(heads, download.ListReadableHeads(m.Server, session.Local)...)
	}
	slices.SortFunc(heads, object.Hash.Compare)
	return slices.Compact(heads)
}

// IsSavedTag follows Run. It reports whether every server has shown tag, a single server durably.
func IsSavedTag(session *mirror.Session, tag remote.Head) bool {
	for _, m := range session.Members {
		known := m.State.Refs[tag.Name]
		if known.Head != tag.Commit || m.State.Format.Count != len(session.Members) {
			return false
		}
		if len(session.Members) == 1 {
			return isReportedDurable(session, m, known.Ref)
		}
	}
	return true
}
