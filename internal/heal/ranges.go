package heal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/push"
	"github.com/cuvela/bkv/internal/transport"
)

// getDirectoryBatchSize returns the number of pack directories that are compared at once.
func (t *task) getDirectoryBatchSize() int {
	return cmp.Or(t.session.GetSizes().DirectoryBatchCount, replica.MaxParallelCount)
}

// comparison is what the listings of some pack directories show on a target and on its source.
type comparison struct {
	// missing are the whole slices of the source that the target lacks, in order. No move may reach them.
	missing []slice.Address
	// listings are the target's, by directory. fileCount is the size of both listings.
	listings  map[string]packstore.Directory
	fileCount int
}

// packFilter selects packs by their listings.
type packFilter func(source, target packstore.Pack) bool

// compareDirectories lists the pack directories names on target and on the other member. selectPack may be nil.
func (t *task) compareDirectories(ctx context.Context, target *replica.Member, names []string, selectPack packFilter) (comparison, error) {
	var mutex sync.Mutex
	var packs []packListings
	result := comparison{listings: map[string]packstore.Directory{}}
	err := replica.RunShortRequests(ctx, target, names, func(ctx context.Context, name string) error {
		// A push writes to both servers at once, so the later listing is the target's.
		sourcePacks, err := target.GetPeer().Files.GetPacks().ListDirectory(ctx, name)
		if err != nil {
			return catchup.WrapSourceError(err)
		}
		targetPacks, err := target.Files.GetPacks().ListDirectory(ctx, name)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		result.listings[name] = targetPacks
		for packID, other := range sourcePacks {
			result.fileCount += len(targetPacks[packID].Paths) + len(other.Paths)
			packs = append(packs, packListings{packID, other, targetPacks[packID]})
		}
		return nil
	})
	if err != nil {
		return result, err
	}
	slices.SortFunc(packs, func(a, b packListings) int { return bytes.Compare(a.id[:], b.id[:]) })
	var uncovered []slice.Address
	err = replica.RunShortRequests(ctx, target, packs, func(ctx context.Context, listed packListings) error {
		if selectPack != nil && !selectPack(listed.source, listed.target) {
			return nil
		}
		addresses, err := comparePack(ctx, target, listed, selectPack == nil)
		mutex.Lock()
		defer mutex.Unlock()
		for _, address := range addresses {
			// No push writes to a stale member, so only a listed file can have the slice.
			if isStale(target) && !listed.target.Overlaps(address) {
				uncovered = append(uncovered, address)
			} else {
				result.missing = append(result.missing, address)
			}
		}
		return err
	})
	slices.SortFunc(result.missing, catchup.CompareLocations)
	if err != nil {
		return result, err
	}
	c, err := t.getCopier(ctx, target)
	if err != nil {
		return result, err
	}
	result.missing = slices.DeleteFunc(slices.Compact(result.missing), c.Absent.HasSlice)
	headers, err := catchup.FindWholeSlices(ctx, t.session, target, result.missing, func(slice.Address) bool { return true })
	candidates := result.missing
	result.missing = slices.DeleteFunc(uncovered, c.Absent.HasSlice)
	for index, header := range headers {
		if header == nil {
			result.missing = append(result.missing, candidates[index])
		}
	}
	slices.SortFunc(result.missing, catchup.CompareLocations)
	result.missing = slices.Compact(result.missing)
	return result, err
}

// packListings is one pack on a target and on its source.
type packListings struct {
	id             codec.ID
	source, target packstore.Pack
}

// comparePack returns the slices of the source that target may lack. comparesBytes adds those of listDifferingRanges.
func comparePack(ctx context.Context, target *replica.Member, listed packListings, comparesBytes bool) (missing []slice.Address, err error) {
	own, other := listed.target, listed.source
	if own.IsSealed || own.DataSize != other.DataSize {
		if own, err = target.Files.GetPacks().ExcludeDisplaced(ctx, listed.id, own); err != nil {
			return nil, err
		}
	}
	ranges := append(other.ListRangesBeyond(own), listRivalRanges(other)...)
	if comparesBytes {
		differing, err := listDifferingRanges(ctx, target, other, own)
		if err != nil {
			return nil, err
		}
		ranges = append(ranges, differing...)
	}
	for _, lacking := range ranges {
		addresses, err := target.GetPeer().Files.GetPacks().ListSlices(ctx, listed.id, other, lacking)
		if errors.Is(err, fs.ErrNotExist) { // A power loss or `remote gc` has removed an unsaved file since the listing.
			err = target.GetPeer().Files.CheckDirectory(ctx)
		}
		if err != nil {
			return nil, catchup.WrapSourceError(err)
		}
		missing = append(missing, addresses...)
	}
	return missing, nil
}

// listDirectories is compareDirectories for a target without a source.
func listDirectories(ctx context.Context, target *replica.Member, names []string) (comparison, error) {
	var mutex sync.Mutex
	result := comparison{listings: map[string]packstore.Directory{}}
	err := replica.RunShortRequests(ctx, target, names, func(ctx context.Context, name string) error {
		directory, err := target.Files.GetPacks().ListDirectory(ctx, name)
		mutex.Lock()
		defer mutex.Unlock()
		result.listings[name] = directory
		for _, listed := range directory {
			result.fileCount += len(listed.Paths)
		}
		return err
	})
	return result, err
}

// listRivalRanges returns the ranges that source has twice. A copied clone can put two slices at one offset, and the target may have
// only one of them.
func listRivalRanges(source packstore.Pack) (ranges []packstore.Range) {
	for _, file := range source.Files {
		covers := func(other packstore.File) bool {
			return other != file && other.From <= file.From && file.To <= other.To
		}
		if !file.IsData() && slices.ContainsFunc(source.Files, covers) {
			ranges = append(ranges, file.Range)
		}
	}
	return ranges
}

// listDifferingRanges returns the overlaps of a file of source and one of own, the listings of one pack on the other member and on
// m, that end in different bytes. Those bytes are a trailer, so m has another slice there. Outside a data file, equal names suffice.
func listDifferingRanges(ctx context.Context, m *replica.Member, source, own packstore.Pack) ([]packstore.Range, error) {
	var overlaps []packstore.Range
	var reads [2][]transport.Request
	for _, file := range source.Files {
		isEqual := func(other packstore.File) bool {
			return path.Base(other.Path) == path.Base(file.Path) && other.Range == file.Range
		}
		if !file.IsData() && slices.ContainsFunc(own.Files, isEqual) {
			continue
		}
		for _, other := range own.Files {
			overlap := packstore.Range{From: max(file.From, other.From), To: min(file.To, other.To)}
			if length := min(overlap.To-overlap.From, slice.TrailerSize); length > 0 {
				overlaps = append(overlaps, overlap)
				for index, f := range []packstore.File{file, other} {
					reads[index] = append(reads[index], transport.Request{
						Operation: transport.OperationRead, Path: f.Path, Offset: overlap.To - length - f.From, Length: length, IsOptional: true, ZeroesBadSectors: true,
					})
				}
			}
		}
	}
	expected, err := m.GetPeer().Client.RunBatch(ctx, 0, reads[0]...)
	if err != nil {
		return nil, catchup.WrapSourceError(err)
	}
	actual, err := m.Client.RunBatch(ctx, 0, reads[1]...)
	var differing []packstore.Range
	for index, reply := range actual {
		if !bytes.Equal(reply.Data, expected[index].Data) {
			differing = append(differing, overlaps[index])
		}
	}
	return differing, err
}

// copyRanges copies to m what compareDirectories finds. hasUnreadable is set if one of those
// slices is corrupt on the source. Only a walk can tell whether a move reaches it.
func (t *task) copyRanges(ctx context.Context, m *replica.Member, names []string, selectPack packFilter) (result comparison, hasUnreadable bool, _ error) {
	c, err := t.getCopier(ctx, m)
	if err != nil {
		return result, false, err
	}
	result, err = t.compareDirectories(ctx, m, names, selectPack)
	if err != nil {
		return result, false, err
	}
	headers := make([]*slice.Header, len(result.missing))
	err = t.rewriteSlices(ctx, m, c, result.missing, headers)
	return result, slices.Contains(headers, nil), err
}

// newDamageFilter returns the filter for m, which is in service. It omits a pack that a push may be writing. A pack of which m has no
// slice has vanished, or is an abandoned upload, so it must fit within the setting push.MinFreeSetting. The hash pass has no such limit.
func newDamageFilter(ctx context.Context, session *replica.Session, m *replica.Member) (packFilter, error) {
	sourceTime, err := readServerTime(ctx, session, m.GetPeer())
	if err != nil {
		return nil, catchup.WrapSourceError(err)
	}
	var available atomic.Int64
	byteCount, err := push.ReadAvailableBytes(ctx, session, m)
	available.Store(byteCount)
	return func(source, target packstore.Pack) bool {
		if sourceTime.Sub(source.ModTime) < session.Config.Environment.LockTimeout {
			return false
		}
		return len(target.Files) > 0 || source.ByteCount <= available.Load() && available.Add(-source.ByteCount) >= 0
	}, err
}

// CountUncopiedBytes returns the size of the whole slices in the pack directories names that the other member has and m lacks, other
// than those of packs that a push may be writing. It writes nothing.
func CountUncopiedBytes(ctx context.Context, session *replica.Session, m *replica.Member, names []string) (byteCount int64, _ error) {
	environment := session.Config.Environment
	result, err := New(session).newTask().compareDirectories(ctx, m, names, func(source, _ packstore.Pack) bool {
		return environment.Now().Sub(source.ModTime).Abs() >= environment.LockTimeout
	})
	var unreached []slice.Address
	if err == nil && len(result.missing) > 0 {
		unreached, err = readDerivedFile[[]slice.Address](ctx, m, unreachedFileName)
	}
	for _, address := range result.missing {
		if !slices.Contains(unreached, address) { // Nobody can copy such a slice, or needs it.
			byteCount += address.Length
		}
	}
	return byteCount, err
}

// checkLastSlices is the quick check of a server without a peer to compare with. It adds a problem for each head whose slice lacks
// its header or its trailer.
func (t *task) checkLastSlices(ctx context.Context, m *replica.Member) error {
	records, err := listRecords(ctx, m)
	absent, absentErr := catchup.ReadAbsent(ctx, m)
	if err != nil || absentErr != nil {
		return cmp.Or(err, absentErr)
	}
	addresses := sliceutil.Map(records, func(record replica.Record) slice.Address { return record.GetMove().Slice })
	addresses = slices.DeleteFunc(addresses, absent.HasSlice)
	addresses = slices.Compact(slices.SortedFunc(slices.Values(addresses), catchup.CompareLocations))
	headers, err := catchup.FindWholeSlices(ctx, t.session, m, addresses, func(slice.Address) bool { return true })
	for index, header := range headers {
		if header == nil && err == nil {
			t.addProblem(m, getDataPath(m, addresses[index]), object.Hash{}, "%s is missing; run `bkv repair`", addresses[index])
		}
	}
	return err
}
