package objectindex

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/bucket"
)

const (
	// compareRequestCost favours few bytes over few requests.
	compareRequestCost = 256
	// maxCachedBuckets bounds the memory of one side of a comparison at about 32 MB.
	maxCachedBuckets = 32 << 10
	// digestsPerBucket is the number of cached digests that take as much memory as a bucket.
	digestsPerBucket = 32
)

type indexSet struct {
	index  *Index
	cursor Cursor
	extra  []Entry

	encodedExtra []byte
	view         *view
	parts        []*runPart
}

// runPart reads a run in the regions where it is not superseded.
type runPart struct {
	*run
	reader  *bucket.RangeReader
	cache   bucketCache
	digests map[bucket.Region]uint64 // cache of stored digests
	regions []bucket.Region
}

// NewSet, which requires an index from Open, returns the set of the objects indexed up to cursor, which is an earlier result of
// GetCursor, and of extra, the entries committed after it. It may include later objects.
func (x *Index) NewSet(cursor Cursor, extra []Entry) Set {
	set := &indexSet{index: x, cursor: cursor, extra: extra}
	set.setView(x.view.Load())
	return set
}

func (s *indexSet) setView(current *view) {
	s.view, s.parts = current, nil
	for _, r := range current.runs {
		part := &runPart{r, s.index.newReader(r, compareRequestCost), bucketCache{}, map[bucket.Region]uint64{}, []bucket.Region{r.region}}
		if current.superseders[r] != nil {
			part.regions = nil
			for _, p := range current.selectPartitions(r.region) {
				if slices.Contains(p.runs, r) {
					part.regions = appendRegion(part.regions, p.region)
				}
			}
		}
		s.parts = append(s.parts, part)
	}
}

// appendRegion appends region, and replaces two halves with their parent.
func appendRegion(regions []bucket.Region, region bucket.Region) []bucket.Region {
	if last := len(regions) - 1; last >= 0 && regions[last].Depth == region.Depth {
		if parent := bucket.NewRegion(region.Start, region.Depth-1); parent.Start == regions[last].Start {
			return appendRegion(regions[:last], parent)
		}
	}
	return append(regions, region)
}

func (s *indexSet) listBucketDepths() (depths []int) {
	for _, part := range s.parts {
		depths = append(depths, part.getBucketDepth())
	}
	slices.Sort(depths)
	return slices.Compact(depths)
}

func (p *runPart) getBucketDepth() int { return p.reader.GetBucketDepth(p.entryCount) }

func (s *indexSet) prepare(ctx context.Context, _ int) (setDigest, multisetDigest uint64, err error) {
	if s.encodedExtra, err = packFormat.encodeEntries(s.extra); err != nil {
		return 0, 0, err
	}
	digests, err := s.readDigests(ctx, []bucket.Region{{}})
	if err != nil {
		return 0, 0, err
	}
	// A key that is in two runs counts twice until they are merged. Counting every location instead
	// gives a digest that is equal on two servers with the same pushes, whatever their merges.
	_, duplicateDigest := packFormat.getLayout().ComputeDigests(s.encodedExtra)
	for _, r := range s.view.runs {
		duplicateDigest += r.duplicateDigest
	}
	return digests[0], digests[0] + duplicateDigest, nil
}

// readParts calls read for every part, and starts again with a new view if a run is unusable.
func readParts[R any](ctx context.Context, s *indexSet, read func(context.Context, *runPart) (R, error)) ([]R, error) {
	cachedCount := 0
	for _, part := range s.parts {
		cachedCount += len(part.cache) + len(part.digests)/digestsPerBucket
	}
	if cachedCount > maxCachedBuckets {
		s.setView(s.view)
	}
	for attempt := 0; ; attempt++ {
		gap := joinGaps(s.view.findGaps(bucket.Region{}, s.cursor.Offset))
		if gap.isEmpty() {
			results, err := mapConcurrently(ctx, maxConcurrentParts, s.parts, func(ctx context.Context, part *runPart) (R, error) {
				result, err := read(ctx, part)
				return result, s.index.classifyError(part.run, err)
			})
			if !errors.Is(err, errUnusableRun) {
				return results, err
			}
			gap.EndOffset = s.cursor.Offset
		}
		if attempt == maxAttempts {
			return nil, &IncompleteError{gap}
		}
		next, err := s.index.refresh(ctx, s.view, attempt)
		if err != nil {
			return nil, err
		}
		s.setView(next)
	}
}

// intersect returns the intersections of the part with regions, in ascending order.
func (p *runPart) intersect(regions []bucket.Region) (intersections []bucket.Region) {
	for _, own := range p.regions {
		for _, region := range selectRegions(regions, own) {
			if region.Depth < own.Depth {
				region = own
			}
			intersections = append(intersections, region)
		}
	}
	return intersections
}

func selectRegions(regions []bucket.Region, region bucket.Region) []bucket.Region {
	return selectIntersecting(regions, func(r bucket.Region) bucket.Region { return r }, region)
}

// readDigests returns the part's digests of regions that have one depth and lie in it.
func (p *runPart) readDigests(ctx context.Context, regions []bucket.Region) ([]uint64, error) {
	if regions[0] == p.region {
		return []uint64{p.setDigest}, nil
	}
	if regions[0].Depth <= p.getBucketDepth() {
		return p.readStoredDigests(ctx, regions)
	}
	lists, err := readRegions(ctx, p.reader, p.cache, regions)
	digests := make([]uint64, len(lists))
	for i, entries := range lists {
		digests[i], _ = p.reader.ComputeDigests(entries)
	}
	return digests, err
}

func (p *runPart) readStoredDigests(ctx context.Context, regions []bucket.Region) ([]uint64, error) {
	depth := p.reader.GetStoredDepth(regions[0].Depth)
	var missing []bucket.Region
	for _, region := range regions {
		for _, stored := range region.Split(depth) {
			if _, found := p.digests[stored]; !found {
				missing = append(missing, stored)
			}
		}
	}
	fetched, err := p.reader.ReadDigests(ctx, missing)
	if err != nil {
		return nil, err
	}
	for i, stored := range missing {
		p.digests[stored] = fetched[i]
	}
	digests := make([]uint64, len(regions))
	for i, region := range regions {
		for _, stored := range region.Split(depth) {
			digests[i] += p.digests[stored]
		}
	}
	return digests, nil
}

func (s *indexSet) readDigests(ctx context.Context, regions []bucket.Region) ([]uint64, error) {
	depth := regions[0].Depth
	results, err := readParts(ctx, s, func(ctx context.Context, part *runPart) (map[bucket.Region]uint64, error) {
		byDepth := make([][]bucket.Region, maxCompareDepth+1)
		for _, region := range part.intersect(regions) {
			byDepth[region.Depth] = append(byDepth[region.Depth], region)
		}
		sums := map[bucket.Region]uint64{}
		for _, group := range slices.DeleteFunc(byDepth, func(group []bucket.Region) bool { return group == nil }) {
			digests, err := part.readDigests(ctx, group)
			if err != nil {
				return nil, err
			}
			for i, region := range group {
				sums[bucket.NewRegion(region.Start, depth)] += digests[i]
			}
		}
		return sums, nil
	})
	if err != nil {
		return nil, err
	}
	totals := make(map[bucket.Region]uint64, len(regions))
	for _, sums := range results {
		for region, sum := range sums {
			totals[region] += sum
		}
	}
	layout, digests := packFormat.getLayout(), make([]uint64, len(regions))
	for i, region := range regions {
		digests[i], _ = layout.ComputeDigests(layout.SelectRegion(s.encodedExtra, region))
		digests[i] += totals[region]
	}
	return digests, nil
}

func (s *indexSet) readEntries(ctx context.Context, regions []bucket.Region) ([]byte, error) {
	lists, err := readParts(ctx, s, func(ctx context.Context, part *runPart) ([]byte, error) {
		lists, err := readRegions(ctx, part.reader, part.cache, part.intersect(regions))
		return slices.Concat(lists...), err
	})
	if err != nil {
		return nil, err
	}
	var extra []byte
	for _, region := range regions {
		extra = append(extra, packFormat.getLayout().SelectRegion(s.encodedExtra, region)...)
	}
	return packFormat.mergeEntries(append(lists, extra)...), nil
}

func (s *indexSet) close() {}
