package download

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// maxGapCount is the number of gaps between cached commits that FetchHistory fills one after another. It then reads those commits again.
const maxGapCount = 3

// PrefetchHistory implements backend.Downloader.
func (d *Downloader) PrefetchHistory(ctx context.Context, commits []object.Hash, minGeneration int64) {
	_ = d.fetchAncestors(ctx, commits, CommitLimits{MinGeneration: minGeneration})
}

// fetchAncestors is FetchCommits for the slices of those of commits that are absent.
func (d *Downloader) fetchAncestors(ctx context.Context, commits []object.Hash, limits CommitLimits) error {
	absent, err := objectwalk.ListAbsent(d.Cache, commits)
	if err != nil || len(absent) == 0 {
		return err
	}
	r, f, err := d.start(ctx)
	if err != nil {
		return err
	}
	roots := f.getCommitLinks(absent)
	isLinked := map[object.Hash]bool{}
	for _, root := range roots {
		isLinked[root.Head] = true
	}
	locations, err := d.Locate(ctx, slices.DeleteFunc(absent, func(hash object.Hash) bool { return isLinked[hash] }))
	if err != nil && len(locations) == 0 {
		return err
	}
	located, err := r.readMarkers(ctx, locations)
	if err != nil {
		return err
	}
	f.replaceParts(located)
	_, err = d.FetchCommits(ctx, append(roots, located...), limits)
	return err
}

// readMarkers returns the slice of each commit in locations whose marker is intact, in the order of the hashes.
func (r *Reader) readMarkers(ctx context.Context, locations map[object.Hash]objectindex.Location) ([]Target, error) {
	targets, extents := make([]Target, len(locations)), make([]*Extent, len(locations))
	for index, hash := range slices.SortedFunc(maps.Keys(locations), object.Hash.Compare) {
		partial := catalog.GetPartialAddress(locations[hash])
		extents[index] = &Extent{Address: partial, Length: slice.MarkerSize, Consume: func(marker []byte) error {
			address, isValid := slice.DecodeMarker(marker)
			if !isValid || getPartialAddress(address) != partial {
				return failure.Errorf(failure.ErrCorrupt, "the marker of a slice is invalid")
			}
			targets[index] = Target{Link: slice.Link{Address: address, Commit: slice.Abbreviate(hash)}, Head: hash}
			return nil
		}}
	}
	err := r.Read(ctx, extents)
	return slices.DeleteFunc(targets, func(t Target) bool { return t.Address.IsZero() }), err
}

// Locate returns a location of those of hashes that an index or a table lists. It reads no record. With an error, a server that has
// not answered may have others.
func (d *Downloader) Locate(ctx context.Context, hashes []object.Hash) (map[object.Hash]objectindex.Location, error) {
	locations := map[object.Hash]objectindex.Location{}
	if len(hashes) == 0 {
		return locations, nil
	}
	l, err := d.runLookup(ctx, hashes, func() *lookup { return &lookup{located: locations} })
	if err == nil && len(l.missing) > 0 {
		err = l.reader.GetFailure()
	}
	return locations, err
}

// FetchHistory downloads in bulk the ancestors of commits that the cache lacks. It skips those without an intact copy. It needs no
// stored progress to resume, since it starts at the absent parents of the cached commits.
func (d *Downloader) FetchHistory(ctx context.Context, commits []object.Hash) error {
	isVisited, isRequested := map[object.Hash]bool{}, map[object.Hash]bool{}
	for gapCount, next := 0, commits; ; gapCount++ {
		absent, err := d.listAbsentAncestors(ctx, next, isVisited, false)
		if absent = slices.DeleteFunc(absent, func(p parent) bool { return isRequested[p.hash] }); err != nil || len(absent) == 0 {
			return err
		}
		next = sliceutil.Map(absent, func(p parent) object.Hash { return p.hash })
		for _, hash := range next {
			isRequested[hash], isVisited[hash] = true, false
		}
		if gapCount == 0 && len(absent) == 1 {
			err = d.findPush(ctx, commits, absent[0])
		}
		if err == nil {
			err = d.fetchAncestors(ctx, next, CommitLimits{PassesCached: gapCount >= maxGapCount})
		}
		if err != nil {
			return err
		}
	}
}

// findPush adds the link to absent if that was the head of a ref whose seen head is one of descendants. An interrupted download of a
// branch ends at such a commit, and generations ascend in the ref's record, so a search of that needs neither the index nor a table.
func (d *Downloader) findPush(ctx context.Context, descendants []object.Hash, absent parent) error {
	heads := slices.DeleteFunc(ListSeenHeads(d.session.Members...), func(t Target) bool { return !slices.Contains(descendants, t.Head) })
	r, f, err := d.start(ctx)
	if err != nil || len(heads) == 0 {
		return err
	}
	s, ref := r.servers[0], heads[0].GetRef()
	return r.run(ctx, s, func(ctx context.Context) error {
		getGeneration := func(entry replica.Entry) int64 { return entry.Moves[0].Generation }
		entry, _, err := s.member.Files.SearchEntries(ctx, ref, s.member.GetCachedRecord(ref).Entry, getGeneration, absent.maxGeneration)
		if errors.Is(err, failure.ErrCorrupt) {
			return nil
		}
		f.addCommitLinks(sliceutil.Map(entry.Moves, func(move commitlog.Move) Target { return NewTarget(ref, move) }))
		return err
	})
}

// HasHistory reports whether the cache has all ancestors of commits.
func (d *Downloader) HasHistory(ctx context.Context, commits []object.Hash) (bool, error) {
	absent, err := d.listAbsentAncestors(ctx, commits, map[object.Hash]bool{}, true)
	return len(absent) == 0, err
}

// listAbsentAncestors walks the cached commits that the graph lacks, and returns their absent parents, except for accepted losses.
func (d *Downloader) listAbsentAncestors(ctx context.Context, commits []object.Hash, isVisited map[object.Hash]bool, isOneEnough bool) (absent []parent, _ error) {
	var stack []parent
	pushCommits := func(hashes []object.Hash, maxGeneration int64) {
		for _, hash := range hashes {
			stack = append(stack, parent{hash, maxGeneration})
		}
	}
	for pushCommits(commits, 0); len(stack) > 0 && (len(absent) == 0 || !isOneEnough); {
		next := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; isVisited[next.hash] || objectcache.HasClosure(d.session.Config.Local.Graph, next.hash) {
			continue
		}
		isVisited[next.hash] = true
		if gap, isGap := d.Losses.FindGap(next.hash); isGap {
			pushCommits(gap.Ancestors, gap.MaxGeneration)
		} else if commit, err := object.ReadCommit(ctx, d.Cache, next.hash); errors.Is(err, object.ErrMissing) {
			absent = append(absent, next)
		} else if err != nil {
			return nil, err
		} else {
			pushCommits(commit.Parents, commit.Generation-1)
		}
	}
	return absent, context.Cause(ctx)
}

// readBackCount is the number of objects that usually fit in the memory of an overlay, with the bases of their deltas.
const readBackCount = 512

// With small buffers, ListUnreadable starts with minReadBackCount objects at a time, and then takes as many as fit in smallReadBackSize.
const minReadBackCount, smallReadBackSize = 16, 4 << 20

// ListUnreadable returns those of hashes that m alone cannot return and decode, from slices that its accepted moves reach. heads are
// moves that the current operation has read on m. The seen ones are added. It belongs into a step on m.
func ListUnreadable(ctx context.Context, session *replica.Session, m *replica.Member, heads []Target, hashes []object.Hash) ([]object.Hash, error) {
	var overlaySize int64
	return listUnreadable(ctx, session, m, heads, splitReadBack(hashes, pipeline.SelectBufferSize(readBackCount, minReadBackCount), &overlaySize), &overlaySize)
}

// splitReadBack yields hashes in batches of minCount to readBackCount. *overlaySize is the memory that the previous batch has needed.
func splitReadBack(hashes []object.Hash, minCount int, overlaySize *int64) iter.Seq[[]object.Hash] {
	return func(yield func([]object.Hash) bool) {
		for count, rest := minCount, hashes; len(rest) > 0; {
			count = min(count, readBackCount, len(rest))
			if !yield(rest[:count]) {
				return
			}
			rest, count = rest[count:], max(int(int64(count)*smallReadBackSize/max(*overlaySize, 1<<10)), minCount)
		}
	}
}

// ListUnreadableInBatches is ListUnreadable, and holds the objects of one of batches at a time.
func ListUnreadableInBatches(ctx context.Context, session *replica.Session, m *replica.Member, heads []Target,
	batches iter.Seq[[]object.Hash]) ([]object.Hash, error) {
	return listUnreadable(ctx, session, m, heads, batches, new(int64))
}

// listUnreadable sets *overlaySize after each batch.
func listUnreadable(ctx context.Context, session *replica.Session, m *replica.Member, heads []Target, batches iter.Seq[[]object.Hash],
	overlaySize *int64) (unreadable []object.Hash, _ error) {
	d := NewDownloader(session, nil, Options{
		Members: []*replica.Member{m}, Heads: append(slices.Clone(heads), ListEvidence(m)...), IsOperation: true, IsStrict: true,
	})
	for batch := range batches {
		overlay := objectcache.NewOverlay(nil)
		d.Cache = overlay
		err := d.Prefetch(ctx, batch)
		if err == nil || failure.IsUnavailable(err) {
			batch, err = objectwalk.ListAbsent(overlay, batch)
		}
		*overlaySize = overlay.GetMemorySize()
		if overlay.Close(); err != nil {
			return nil, err
		}
		unreadable = append(unreadable, batch...)
	}
	return unreadable, nil
}

// ListEvidence returns those of the seen heads of m that it has shown in its current epoch, and since the last collection.
func ListEvidence(m *replica.Member) []Target {
	isEvidence := map[slice.Address]bool{}
	for _, seen := range m.ListSeenMoves() {
		isEvidence[seen.Slice] = isEvidence[seen.Slice] || m.IsEvidence(seen)
	}
	return slices.DeleteFunc(ListSeenHeads(m), func(head Target) bool { return !isEvidence[head.Address] })
}
