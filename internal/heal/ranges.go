package heal

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// directoryBatchSize is the number of pack directories that are compared at once.
const directoryBatchSize = replica.MaxParallelCount

// comparison is what the listings of some pack directories show on a target and on its source.
type comparison struct {
	// missing are the whole slices of the source that the target lacks, in order. No move may reach them.
	missing []slice.Address
	// digests are the target's bucket digests, by directory. fileCount is the size of both listings.
	digests   map[string]codec.ID
	fileCount int
}

// packFilter selects packs by their listings.
type packFilter func(source, target packstore.Pack) bool

// compareDirectories lists the pack directories names on target and on the other member. selectPack may be nil.
func (t *task) compareDirectories(ctx context.Context, target *replica.Member, names []string, selectPack packFilter) (comparison, error) {
	var mutex sync.Mutex
	result, source := comparison{digests: map[string]codec.ID{}}, target.GetPeer().GetPacks()
	err := replica.RunParallel(ctx, names, func(ctx context.Context, name string) error {
		// A push writes to both servers at once, so the later listing is the target's.
		sourcePacks, err := source.ListDirectory(ctx, name)
		if err != nil {
			return catchup.WrapSourceError(err)
		}
		targetPacks, err := target.GetPacks().ListDirectory(ctx, name)
		if err != nil {
			return err
		}
		var missing []slice.Address
		fileCount := 0
		for _, packID := range sourcePacks.ListIDs() {
			own, other := targetPacks[packID], sourcePacks[packID]
			if fileCount += len(own.Paths) + len(other.Paths); selectPack != nil && !selectPack(other, own) {
				continue
			}
			if own.IsSealed || own.DataSize != other.DataSize {
				if own, err = target.GetPacks().ExcludeDisplaced(ctx, packID, own); err != nil {
					return err
				}
			}
			for _, lacking := range append(other.ListRangesBeyond(own), listRivalRanges(other, own, selectPack == nil)...) {
				addresses, err := source.ListSlices(ctx, packID, other, lacking)
				if err != nil {
					return catchup.WrapSourceError(err)
				}
				missing = append(missing, addresses...)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		result.missing, result.digests[name], result.fileCount = append(result.missing, missing...), targetPacks.ComputeDigest(), result.fileCount+fileCount
		return nil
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
	headers, err := catchup.FindWholeSlices(ctx, t.Session, target, result.missing, func(slice.Address) bool { return true })
	candidates := result.missing
	result.missing = nil
	for index, header := range headers {
		if header == nil {
			result.missing = append(result.missing, candidates[index])
		}
	}
	return result, err
}

// listRivalRanges returns the ranges of the source's side files and range files where the target may have other bytes, since a copied
// clone can put two slices at one offset. Those are the ranges that the source has twice, and with isThorough the ranges that the target
// has only in its data file. That costs some requests for each append that has ever failed on the source.
func listRivalRanges(source, target packstore.Pack, isThorough bool) (ranges []packstore.Range) {
	for _, file := range source.Files {
		covers := func(other packstore.File) bool {
			return other != file && other.From <= file.From && file.To <= other.To
		}
		coversOutsideData := func(other packstore.File) bool { return covers(other) && !other.IsData() }
		isOnlyInData := file.From < target.DataSize && !slices.ContainsFunc(target.Files, coversOutsideData)
		if file.IsSide() && isThorough && isOnlyInData || !file.IsData() && slices.ContainsFunc(source.Files, covers) {
			ranges = append(ranges, file.Range)
		}
	}
	return ranges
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

// selectDamaged returns the filter for a target in service. It omits a pack that a push may be writing, which sourceTime shows, and one
// that was never sent to the target: an abandoned upload must not fill the second disk. The scrub finds a saved pack that has vanished.
func selectDamaged(sourceTime time.Time, lockTimeout time.Duration) packFilter {
	return func(source, target packstore.Pack) bool {
		return len(target.Paths) > 0 && sourceTime.Sub(source.ModTime) >= lockTimeout
	}
}
