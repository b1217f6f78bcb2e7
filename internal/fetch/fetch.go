package fetch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// Run makes the heads of the selected refs durable in the local store, with their closures unless
// that is lazy. It succeeds if one server can be read; see CheckReadComplete. tracked are earlier heads
// of the selected refs. If the corruption of some refs makes it fail, it returns a *CorruptRefsError.
func Run(ctx context.Context, session *mirror.Session, patterns Patterns, tracked []remote.Head) (Result, error) {
	defer session.SaveStates()
	refs, err := loadRefs(ctx, session, patterns)
	if err != nil {
		return Result{}, err
	}
	downloader := NewDownloader(session, session.Local.Store)
	runInFetchOrder(ctx, session, getFetchOrder(session, refs), func(ctx context.Context, m *mirror.Member) error {
		if err := settleUnsavedTags(ctx, session, m, patterns, refs); err != nil {
			return err
		}
		return fetchFrom(ctx, session, m, patterns, refs, downloader)
	})
	checkRestoredObjects(ctx, session, refs)
	if err := excludeCorruptHistories(ctx, session, refs, session.Local.Graph); err != nil {
		return Result{}, err
	}
	missing := findMissingHeads(ctx, session, patterns, refs, tracked)
	session.FlagLosses(ctx)
	usable := session.ListUsable()
	if len(usable) == 0 {
		return Result{}, diagnoseFetchFailure(ctx, session, refs)
	}
	for _, m := range session.Members {
		m.State.Fetched = nil
		maps.DeleteFunc(m.State.DeferredAncestors, func(head, _ object.Hash) bool { return session.Local.Graph.Contains(head) })
		maps.DeleteFunc(m.State.Deferred, func(head object.Hash, _ lengthlog.Slice) bool { return session.Local.Graph.Contains(head) })
	}
	isSelected, isMissing := patterns.NewMatcher(), NewHeadSet(missing)
	for _, m := range usable {
		m.State.LostHeads = slices.DeleteFunc(m.State.LostHeads, func(head remote.Head) bool { return isMissing[head] || slices.Contains(tracked, head) })
		for _, head := range missing {
			if head.WasDurable {
				m.State.LostHeads = append(m.State.LostHeads, head.Head)
			}
		}
		maps.DeleteFunc(m.State.Refs, func(name string, known remote.KnownRef) bool {
			_, found := refs[m][name]
			isKept := isMissing[remote.Head{Name: name, Commit: known.Head}] && m.State.MarkTagMissing(name)
			return !found && isSelected(name) && !isKept
		})
		for _, name := range slices.Sorted(maps.Keys(refs[m])) {
			// Without the history, nothing else shows that the server holds the previous head.
			if previous := m.State.Refs[name]; session.Local.IsLazy && previous.Epoch != 0 && previous.Head != refs[m][name].Head && !session.Local.Graph.Contains(refs[m][name].Head) {
				m.State.AddUnreferenced(previous)
			}
			m.RecordFetchedRef(name, refs[m][name], isReportedDurable(session, m, refs[m][name]), refs.getLastSeenHead(session.GetPeer(m), name))
		}
	}
	combined, err := combineRefs(ctx, session, refs, session.Local.Graph)
	return Result{
		Refs: combined, Missing: missing, IsComplete: session.IsEveryServerUsable(), IsCompared: session.IsEveryServerCompared(),
	}, err
}

// getLastSeenHead returns the head of the ref name on m, which may be nil, from r or else from its ServerState.
func (r serverRefs) getLastSeenHead(m *mirror.Member, name string) object.Hash {
	if refs, isLoaded := r[m]; isLoaded || m == nil {
		return refs[name].Head
	}
	return m.State.GetLastSeenHead(name)
}

// runInFetchOrder runs fetch on each server of order in turn. If the first is much slower than the
// second, it stops there and comes last instead.
func runInFetchOrder(
	ctx context.Context, session *mirror.Session, order []*mirror.Member, fetch func(context.Context, *mirror.Member) error,
) {
	if len(order) == 2 {
		order[0].Alternative = order[1].Server
	}
	for ; len(order) > 0; order = order[1:] {
		session.RunOn(ctx, order[:1], func(ctx context.Context, m *mirror.Member) error {
			err := fetch(ctx, m)
			m.Alternative = nil
			if errors.Is(err, download.ErrSlowerServer) {
				order = append(order, m)
				return nil
			}
			return err
		})
	}
}

// getFetchOrder puts first the server that supplies the objects that both have.
func getFetchOrder(session *mirror.Session, refs serverRefs) []*mirror.Member {
	order := session.ListUsable()
	if len(order) < 2 {
		return order
	}
	first, second := order[0], order[1]
	firstLatency, secondLatency := first.Client.GetTiming().FirstLatency, second.Client.GetTiming().FirstLatency
	var isReversed bool
	switch {
	case len(first.State.Fetched) != len(second.State.Fetched): // an interrupted fetch continues
		isReversed = len(second.State.Fetched) > len(first.State.Fetched)
	case !maps.EqualFunc(refs[first], refs[second], func(a, b lengthlog.Ref) bool { return a.Head == b.Head }):
		// The first server is usually the one that is ahead.
	case max(firstLatency, secondLatency) > 2*min(firstLatency, secondLatency)+10*time.Millisecond:
		isReversed = secondLatency < firstLatency
	default:
		isReversed = first.GenerateDuration(2) == 0
	}
	if isReversed {
		slices.Reverse(order)
	}
	return order
}

// fetchFrom stores the heads of m. If their objects are missing because a power loss has removed a
// provisional entry (I4), it replaces refs[m] and starts again.
func fetchFrom(
	ctx context.Context, session *mirror.Session, m *mirror.Member, patterns Patterns, refs serverRefs, downloader *Downloader,
) error {
	for {
		err := storeHeads(ctx, session, m, refs, downloader)
		if !errors.Is(err, failure.ErrCorrupt) {
			return err
		}
		// Only a change to a provisional ref can explain the failure, and each pass makes one.
		if refreshErr := m.Refresh(ctx); refreshErr != nil {
			return refreshErr
		}
		if !slices.ContainsFunc(slices.Collect(maps.Values(refs[m])), m.IsEntryLost) {
			return err
		}
		if refs[m], err = selectRefs(ctx, m, patterns); err != nil {
			return err
		}
	}
}

// listNewRefs returns, in name order, the refs whose heads the graph lacks.
func listNewRefs(session *mirror.Session, refs map[string]lengthlog.Ref) (newRefs []lengthlog.Ref) {
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		if !objectcache.HasClosure(session.Local.Graph, refs[name].Head) {
			newRefs = append(newRefs, refs[name])
		}
	}
	return newRefs
}

// GetLinks returns the link to the slice of each of refs.
func GetLinks(refs []lengthlog.Ref) (links []remote.Link) {
	for _, ref := range refs {
		links = append(links, remote.NewLink(ref.Slice, ref.Head))
	}
	return links
}

// GetHeads returns the head of each of refs.
func GetHeads(refs []lengthlog.Ref) (heads []object.Hash) {
	for _, ref := range refs {
		heads = append(heads, ref.Head)
	}
	return heads
}

func storeHeads(
	ctx context.Context, session *mirror.Session, m *mirror.Member, refs serverRefs, downloader *Downloader,
) error {
	if session.Local.IsLazy {
		return storeHeadsLazily(ctx, session, m, refs, downloader)
	}
	newRefs := listNewRefs(session, refs[m])
	if len(newRefs) == 0 {
		return nil
	}
	corruption := download.FetchSlices(ctx, m.Server, session.Local, GetLinks(newRefs))
	if corruption != nil && !errors.Is(corruption, failure.ErrCorrupt) {
		return corruption
	}
	if peer := session.GetPeer(m); peer != nil && peer.GetError() == nil && errors.Is(corruption, remote.ErrCorruptHeader) {
		fetchHiddenSlices(ctx, session, m, peer, refs)
	}
	downloader.preferred = m
	err := completeClosures(ctx, session, GetHeads(newRefs), downloader)
	downloader.preferred = nil
	if corruption != nil && (err != nil || !download.IsUnneededCorruption(corruption, session.Local)) {
		m.Warnf("%v; run `bkv repair`", corruption)
		// A corrupt object is a finding already. The rollback of a provisional entry is none.
		if errors.Is(corruption, remote.ErrCorruptHeader) && !(serverRefs{m: refs[m]}).hasLostEntry(ctx) {
			session.AddProblems(m, []remote.Problem{{Message: corruption.Error()}})
		}
	}
	if corruption != nil && errors.Is(err, object.ErrMissing) {
		return fmt.Errorf("%w: %w", corruption, err)
	}
	return err
}
