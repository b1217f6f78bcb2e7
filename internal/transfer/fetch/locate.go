package fetch

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// locator implements backend.CommitLocator. A server has a commit, and thus its closure, if one of its accepted moves reaches it.
type locator struct {
	parent *replica.Session
	// session is a fork of parent. It is nil until the servers have been read.
	session     *replica.Session
	loadErr     error
	downloaders map[*replica.Member]*download.Downloader
	// singleCopies has the slices of the only usable server of a pair that may not be on the other, by their markers' locations.
	singleCopies map[objectindex.Location]backend.CommitLocation
	// provisionalSlices are those of the moves of a single server that a power loss can still remove.
	provisionalSlices []objectindex.Location
}

// NewCommitLocator implements backend.ObjectSource.
func (c Client) NewCommitLocator() backend.CommitLocator { return &locator{parent: c.session} }

func (l *locator) load(ctx context.Context) error {
	if l.session != nil {
		return l.loadErr
	}
	s := l.parent.Fork()
	// The seen heads of a ref differ if a fetch has overlapped a push, which has probably reached both servers since.
	var differing backend.Patterns
	if seen := s.GetSeenState().Servers; len(seen) == 2 {
		for index, heads := range seen {
			for name, head := range heads {
				if seen[1-index][name] != head && len(s.ListUsable()) == 2 && len(seen[1-index]) > 0 {
					differing = append(differing, name)
				}
			}
		}
	}
	provisionalHeads := s.GetSeenState().ProvisionalHeads
	for _, head := range provisionalHeads {
		differing = append(differing, head.Name)
	}
	slices.Sort(differing)
	var refs replica.Refs
	l.session, l.downloaders = s, map[*replica.Member]*download.Downloader{}
	l.loadErr = s.ContinueOperation(ctx, func(ctx context.Context) (err error) {
		refs, err = s.ReadRefs(ctx, slices.Compact(slices.Clone(differing)))
		return err
	})
	for m := range refs {
		for _, head := range provisionalHeads { // A record with another move may have lost that entry.
			if record, seen := refs[m][head.Name], m.GetSeenMove(head.Name); record.GetMove().Slice != seen.Slice || m.MayVanish(record, replica.Record{}) {
				l.loadErr = cmp.Or(l.loadErr, l.addProvisionalSlices(ctx, m, seen.Slice))
			}
		}
		current := (&reading{refs: refs}).listHeads([]*replica.Member{m}, refs.ListNames())
		l.downloaders[m] = download.NewDownloader(s, objectcache.NewOverlay(nil), download.Options{
			Members: []*replica.Member{m}, Heads: append(current, download.ListEvidence(m)...), IsOperation: true, IsStrict: true, FindsOnlyCommits: true,
			// Most commits that get here are missing on one server. A wrong guess of that only costs the download of a recent push.
			SkipsOtherRefs: len(refs) == 2,
		})
	}
	return l.loadErr
}

// addProvisionalSlices adds root to l.provisionalSlices, with the slices of commits that it reaches and that no other move names.
func (l *locator) addProvisionalSlices(ctx context.Context, m *replica.Member, root slice.Address) error {
	for level := []slice.Address{root}; len(level) > 0; {
		l.provisionalSlices = append(l.provisionalSlices, sliceutil.Map(level, catalog.GetMarkerLocation)...)
		tables, err := download.NewReader(l.session, m).ReadHeaders(ctx, level)
		if level = nil; err != nil {
			return err
		}
		for _, table := range tables {
			for _, link := range cmp.Or(table.Header, &slice.Header{}).Links {
				if link.Ref.IsZero() && link.Address.CommitLength > 0 && !slices.Contains(l.provisionalSlices, catalog.GetMarkerLocation(link.Address)) {
					level = append(level, link.Address)
				}
			}
		}
	}
	return nil
}

// LocateCommits implements backend.CommitLocator.
func (l *locator) LocateCommits(ctx context.Context, commits []object.Hash) ([]backend.CommitLocation, error) {
	if err := l.load(ctx); err != nil {
		return nil, err
	}
	s := l.session
	found := make([]map[object.Hash]objectindex.Location, len(s.Members))
	if err := s.RunAll(ctx, func(ctx context.Context, m *replica.Member) (err error) {
		found[slices.Index(s.Members, m)], err = l.downloaders[m].Locate(ctx, commits)
		return err
	}); err != nil {
		return nil, err
	}
	if !s.IsEveryServerUsable() && l.singleCopies == nil {
		if err := s.RunAll(ctx, l.findSingleCopies); err != nil {
			return nil, err
		}
	}
	usable, results := s.ListUsable(), make([]backend.CommitLocation, len(commits))
	for index, commit := range commits {
		var locations []objectindex.Location
		for _, m := range usable {
			if location, isFound := found[slices.Index(s.Members, m)][commit]; isFound {
				locations = append(locations, location)
			}
		}
		if len(locations) == len(usable) && len(usable) > 0 {
			results[index].Redundancy = backend.RedundancySaved
			marker := catalog.GetMarkerLocation(catalog.GetPartialAddress(locations[0]))
			if single, isSingle := l.singleCopies[marker]; isSingle {
				results[index] = single
			} else if slices.Contains(l.provisionalSlices, marker) {
				results[index].Redundancy = backend.RedundancyUnsaved
			}
		} else if len(locations) > 0 {
			results[index].Redundancy = backend.RedundancyUnsaved
		}
	}
	return results, nil
}

// findSingleCopies walks from the seen heads of m back to the pushes whose slices both servers have acknowledged. The newest of those may
// still lack its entry on the other server.
func (l *locator) findSingleCopies(ctx context.Context, m *replica.Member) error {
	l.singleCopies = map[objectindex.Location]backend.CommitLocation{}
	reader := download.NewReader(l.session, m)
	addSlice := func(address slice.Address, redundancy backend.Redundancy) {
		l.singleCopies[catalog.GetMarkerLocation(address)] = backend.CommitLocation{Redundancy: redundancy, Upload: upload{reader, address}}
	}
	walk := download.Walk{IsNeeded: func(target download.Target) bool { return !target.IsMirrored }}
	seen := m.ListSeenMoves()
	for _, name := range slices.Sorted(maps.Keys(seen)) {
		if move, peer := seen[name].Move, m.GetPeer(); peer != nil && peer.GetSeenMove(name).Head == move.Head {
			continue
		} else if move.IsMirrored {
			addSlice(move.Slice, backend.RedundancyUnconfirmed)
		} else {
			walk.Add(download.NewTarget(commitlog.GetRefID(name), move))
		}
	}
	for !walk.IsDone() {
		round := walk.TakeRound(math.MaxInt)
		isMirrored := make([]bool, len(round))
		if err := replica.RunParallel(ctx, sliceutil.ListIndexes(round), func(ctx context.Context, index int) error {
			target := round[index]
			if target.Ref.IsZero() || !target.Head.IsZero() {
				return nil
			}
			move, err := m.FindMove(ctx, target.GetRef(), target.Sequence)
			isMirrored[index] = move.IsMirrored && move.Slice == target.Address
			return err
		}); err != nil {
			return err
		}
		var single []download.Target
		for index, target := range round {
			if isMirrored[index] {
				addSlice(target.Address, backend.RedundancyUnconfirmed)
			} else {
				addSlice(target.Address, backend.RedundancyUnsaved)
				single = append(single, target)
			}
		}
		tables, err := reader.ReadHeaders(ctx, sliceutil.Map(single, func(target download.Target) slice.Address { return target.Address }))
		if err != nil {
			return err
		}
		for index, table := range tables {
			if table.Header != nil {
				links := sliceutil.Map(table.Header.Links, single[index].Follow)
				walk.Add(slices.DeleteFunc(links, func(link download.Target) bool { return link.IsPart() && link.Address.CommitLength == 0 })...)
			}
		}
		if err := walk.AddEarlierMoves(ctx, reader, single, 4*len(l.singleCopies)); err != nil {
			return err
		}
	}
	return nil
}

// upload implements backend.Upload.
type upload struct {
	reader  *download.Reader
	address slice.Address
}

// ReadSize ignores parts that only other parts link to. An upload that has them exceeds any size of interest.
func (u upload) ReadSize(ctx context.Context) (size int64, found bool, _ error) {
	tables, err := u.reader.ReadHeaders(ctx, []slice.Address{u.address})
	if err != nil || tables[0].Header == nil {
		return 0, false, err
	}
	for _, link := range tables[0].Header.Links {
		if link.IsPart() {
			size += link.Address.Length
		}
	}
	return size + tables[0].Header.GetRecordsLength(), true, nil
}
