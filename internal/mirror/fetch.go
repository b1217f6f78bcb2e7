package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// closureBatchSize is the number of objects whose presence is checked, and repaired, at once.
const closureBatchSize = 4096

// maxParallelBatchCount bounds the batches of one commit that are checked at once.
const maxParallelBatchCount = 8

// graphBatchSize is the number of commits that are added to the graph at once.
const graphBatchSize = 1 << 17

// FetchResult is the result of Fetch.
type FetchResult struct {
	// Refs are in name order.
	Refs []Ref
	// Missing are the selected heads, tracked or remembered as saved, that no server that was read contains.
	Missing []MissingHead
	// IsComplete is set if every server of the remote was read.
	IsComplete bool
	// IsCompared is set if IsComplete is, or if the other server has lost data and its record was compared.
	IsCompared bool
}

func (r FetchResult) findRef(name string) (index int, found bool) {
	return slices.BinarySearchFunc(r.Refs, name, func(ref Ref, name string) int { return cmp.Compare(ref.Name, name) })
}

// GetRef returns the named ref. Its Head is zero if no server that was read has it.
func (r FetchResult) GetRef(name string) Ref {
	if index, found := r.findRef(name); found {
		return r.Refs[index]
	}
	return Ref{Name: name}
}

// SetRef adds ref to r.Refs, or replaces the ref of the same name.
func (r *FetchResult) SetRef(ref Ref) {
	if index, found := r.findRef(ref.Name); found {
		r.Refs[index] = ref
	} else {
		r.Refs = slices.Insert(r.Refs, index, ref)
	}
}

// Fetch makes the heads of the selected refs durable in the local store, with their closures unless
// that is lazy. It succeeds if one server can be read; see CheckReadComplete. tracked are earlier heads
// of the selected refs. If the corruption of some refs makes it fail, it returns a *CorruptRefsError.
func (s *Session) Fetch(ctx context.Context, patterns Patterns, tracked []remote.Head) (FetchResult, error) {
	defer s.saveMemories()
	refs, err := s.loadRefs(ctx, patterns)
	if err != nil {
		return FetchResult{}, err
	}
	downloader := s.NewDownloader(s.local.Store)
	s.runInFetchOrder(ctx, s.getFetchOrder(refs), func(ctx context.Context, m *member) error {
		return s.fetchFrom(ctx, m, patterns, refs, downloader)
	})
	if err := s.excludeCorruptHistories(ctx, refs, s.local.Graph); err != nil {
		return FetchResult{}, err
	}
	missing := s.findMissingHeads(ctx, patterns, refs, tracked)
	s.markLosses(ctx)
	usable := s.listUsable()
	if len(usable) == 0 {
		return FetchResult{}, s.diagnoseFetchFailure(ctx, refs)
	}
	for _, m := range s.members {
		m.Memory.Fetched = nil
		maps.DeleteFunc(m.Memory.Deferred, func(head object.Hash, _ lengthlog.Slice) bool { return s.local.Graph.Contains(head) })
	}
	isSelected := patterns.NewMatcher()
	for _, m := range usable {
		maps.DeleteFunc(m.Memory.Refs, func(name string, _ remote.KnownRef) bool {
			_, found := refs[m][name]
			return !found && isSelected(name)
		})
		for _, name := range slices.Sorted(maps.Keys(refs[m])) {
			// Without the history, nothing else shows that the server holds the previous head.
			if previous := m.Memory.Refs[name]; s.local.IsLazy && previous.Epoch != 0 && previous.Head != refs[m][name].Head && !s.local.Graph.Contains(refs[m][name].Head) {
				m.Memory.AddUnreferenced(previous)
			}
			m.RememberRef(name, refs[m][name])
		}
	}
	combined, err := s.combineRefs(ctx, refs, s.local.Graph)
	return FetchResult{
		Refs: combined, Missing: missing, IsComplete: s.isEveryServerUsable(), IsCompared: s.isEveryServerCompared(),
	}, err
}

// runInFetchOrder runs fetch on each server of order in turn. If the first proves much slower than the
// second, it stops there and comes last instead.
func (s *Session) runInFetchOrder(ctx context.Context, order []*member, fetch func(context.Context, *member) error) {
	if len(order) == 2 {
		order[0].Alternative = order[1].Server
	}
	for ; len(order) > 0; order = order[1:] {
		s.runOn(ctx, order[:1], func(ctx context.Context, m *member) error {
			err := fetch(ctx, m)
			m.Alternative = nil
			if errors.Is(err, remote.ErrSlowerServer) {
				order = append(order, m)
				return nil
			}
			return err
		})
	}
}

// getFetchOrder puts first the server that supplies the objects that both have.
func (s *Session) getFetchOrder(refs serverRefs) []*member {
	order := s.listUsable()
	if len(order) < 2 {
		return order
	}
	first, second := order[0], order[1]
	firstLatency, secondLatency := first.Client.GetTiming().FirstLatency, second.Client.GetTiming().FirstLatency
	var isReversed bool
	switch {
	case len(first.Memory.Fetched) != len(second.Memory.Fetched): // an interrupted fetch continues
		isReversed = len(second.Memory.Fetched) > len(first.Memory.Fetched)
	case !maps.EqualFunc(refs[first], refs[second], func(a, b lengthlog.Ref) bool { return a.Head == b.Head }):
		// The first server is usually the one that is ahead.
	case max(firstLatency, secondLatency) > 2*min(firstLatency, secondLatency)+10*time.Millisecond:
		isReversed = secondLatency < firstLatency
	default:
		isReversed = first.DrawDuration(2) == 0
	}
	if isReversed {
		slices.Reverse(order)
	}
	return order
}

// fetchFrom stores the heads of m. If their objects are missing because a power loss has removed a
// provisional entry (I4), it replaces refs[m] and starts again.
func (s *Session) fetchFrom(ctx context.Context, m *member, patterns Patterns, refs serverRefs, downloader *Downloader) error {
	for {
		err := s.storeHeads(ctx, m, refs, downloader)
		if !errors.Is(err, failure.ErrCorrupt) {
			return err
		}
		// Only a change to a provisional ref can explain the failure, and each pass makes one.
		if refreshErr := m.Refresh(ctx); refreshErr != nil {
			return refreshErr
		}
		if !slices.ContainsFunc(slices.Collect(maps.Values(refs[m])), m.HasVanished) {
			return err
		}
		if refs[m], err = m.selectRefs(ctx, patterns); err != nil {
			return err
		}
	}
}

// listNewRefs returns, in name order, the refs whose heads the graph lacks.
func (s *Session) listNewRefs(refs map[string]lengthlog.Ref) (newRefs []lengthlog.Ref) {
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		if !s.local.Graph.Contains(refs[name].Head) {
			newRefs = append(newRefs, refs[name])
		}
	}
	return newRefs
}

func getLinks(refs []lengthlog.Ref) (links []remote.Link) {
	for _, ref := range refs {
		links = append(links, remote.NewLink(ref.Slice, ref.Head))
	}
	return links
}

func getHeads(refs []lengthlog.Ref) (heads []object.Hash) {
	for _, ref := range refs {
		heads = append(heads, ref.Head)
	}
	return heads
}

func (s *Session) storeHeads(ctx context.Context, m *member, refs serverRefs, downloader *Downloader) error {
	if s.local.IsLazy {
		return s.storeHeadsLazily(ctx, m, refs, downloader)
	}
	newRefs := s.listNewRefs(refs[m])
	if len(newRefs) == 0 {
		return nil
	}
	damage := m.FetchSlices(ctx, s.local, getLinks(newRefs))
	if damage != nil && !errors.Is(damage, failure.ErrCorrupt) {
		return damage
	}
	if damage != nil {
		m.Warnf("%v; run `bkv repair`", damage)
		// A damaged header hides whole slices, which the other server supplies faster in bulk.
		if peer := s.getPeer(m); peer != nil && peer.getError() == nil && errors.Is(damage, remote.ErrDamagedHeader) {
			_ = s.runMonitored(ctx, peer, func(ctx context.Context, _ *member) error {
				return peer.FetchSlices(ctx, s.local, getLinks(s.listNewRefs(refs[peer])))
			})
		}
	}
	err := s.completeClosures(ctx, getHeads(newRefs), downloader)
	if damage != nil && errors.Is(err, object.ErrMissing) {
		return fmt.Errorf("%w: %w", damage, err)
	}
	return err
}

// completeClosures checks that the store holds the closure of heads, downloads whatever it lacks,
// and only then makes the commits durable and adds them to the graph (I6).
func (s *Session) completeClosures(ctx context.Context, heads []object.Hash, downloader *Downloader) error {
	commits, err := s.listUnindexed(ctx, heads, downloader)
	if err != nil {
		return err
	}
	if !s.local.IsLazy {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(runtime.GOMAXPROCS(0))
		for _, commit := range commits {
			if ctx.Err() == nil {
				group.Go(func() error { return completeTree(ctx, commit.hash, downloader) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	if err := cmp.Or(context.Cause(ctx), s.local.Store.Flush()); err != nil {
		return err
	}
	// Oldest first, so that each call adds about one batch, and needs memory for no more.
	slices.SortFunc(commits, func(a, b datedCommit) int { return cmp.Compare(a.time, b.time) })
	for len(commits) > graphBatchSize {
		var batch []object.Hash
		for _, commit := range commits[:graphBatchSize] {
			if commit.time != 0 { // a merge has no time
				batch = append(batch, commit.hash)
			}
		}
		if err := s.local.Graph.Add(ctx, batch...); err != nil {
			return err
		}
		commits = commits[graphBatchSize:]
	}
	return s.local.Graph.Add(ctx, heads...)
}

type datedCommit struct {
	hash object.Hash
	time int64
}

// listUnindexed returns the ancestors of heads that the graph lacks, and downloads those that are absent.
func (s *Session) listUnindexed(ctx context.Context, heads []object.Hash, downloader *Downloader) (commits []datedCommit, err error) {
	seen := map[object.Hash]struct{}{}
	for stack := slices.Clone(heads); len(stack) > 0; {
		hash := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if _, isSeen := seen[hash]; isSeen || s.local.Graph.Contains(hash) {
			continue
		}
		commit, err := object.ReadCommit(ctx, downloader, hash)
		if err != nil {
			return nil, err
		}
		seen[hash], commits, stack = struct{}{}, append(commits, datedCommit{hash, commit.Time}), append(stack, commit.Parents...)
	}
	return commits, nil
}

func completeTree(ctx context.Context, commit object.Hash, downloader *Downloader) error {
	var batch []object.Hash
	fullBatches, batchContext := errgroup.WithContext(ctx)
	fullBatches.SetLimit(maxParallelBatchCount)
	err := remote.WalkCommit(batchContext, downloader, commit, func(hash object.Hash, _ object.Kind) error {
		if batch = append(batch, hash); len(batch) == closureBatchSize {
			full := batch
			batch = nil
			fullBatches.Go(func() error { return downloader.Prefetch(batchContext, full) })
		}
		return nil
	})
	if err == nil {
		err = downloader.Prefetch(batchContext, batch)
	}
	return cmp.Or(fullBatches.Wait(), err)
}
