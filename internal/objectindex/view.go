package objectindex

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/failure"
)

// maxViewSize bounds the sum of the run counts of all partitions. 400 million entries need about 60,000.
const maxViewSize = 1 << 22

// partition is a region in which every hash is served by the same runs.
type partition struct {
	region bucket.Region
	// runs are in record order. No interval contains another, but neighbours may overlap.
	runs []*run
}

// view is the immutable arrangement of a set of runs.
type view struct {
	// runs are those that serve at least one partition.
	runs []*run
	// partitions are in ascending order and cover all hashes.
	partitions []partition
	// superseders maps each run that is superseded in part of its region to the longest run that does so.
	superseders map[*run]*run
	cursor      Cursor
	// getTotals is lazy, since only upkeep needs it.
	getTotals func() entryTotals
	// garbage holds the other files that a scan found: superseded, rejected or corrupt.
	garbage []*run
}

func newView(runs []*run) (*view, error) {
	runs = slices.Clone(runs)
	slices.SortFunc(runs, func(a, b *run) int {
		if a.region == b.region {
			return compareRuns(a, b)
		}
		return cmp.Or(cmp.Compare(a.region.Start, b.region.Start), cmp.Compare(a.region.Depth, b.region.Depth))
	})
	runs = slices.CompactFunc(runs, func(a, b *run) bool { return *a == *b })

	v := &view{superseders: map[*run]*run{}}
	v.getTotals = sync.OnceValue(func() entryTotals { return computeEntryTotals(v) })
	if budget := maxViewSize; !v.addPartitions(bucket.Region{}, nil, runs, &budget) {
		return nil, failure.Errorf(failure.ErrCorrupt, "the object index has too many runs (%d): delete %s and run bkv maintain",
			len(runs), Directory)
	}
	isUsed := make(map[*run]bool, len(runs))
	for _, p := range v.partitions {
		for _, r := range p.runs {
			isUsed[r] = true
		}
	}
	for _, r := range runs {
		if isUsed[r] {
			v.runs = append(v.runs, r)
			if r.to.Offset > v.cursor.Offset {
				v.cursor = r.to
			}
		}
	}
	if len(v.runs) < len(runs) {
		return newView(v.runs)
	}
	return v, nil
}

// compareRuns puts a run before those that it supersedes: runs whose interval lies within its own.
// Between equal intervals the narrower region wins, then the name. Every client uses this one order,
// so no two runs are ever deleted in favour of each other.
func compareRuns(a, b *run) int {
	order := cmp.Or(cmp.Compare(a.fromOffset, b.fromOffset), cmp.Compare(b.to.Offset, a.to.Offset), cmp.Compare(b.region.Depth, a.region.Depth))
	if order != 0 {
		return order
	}
	return strings.Compare(a.getName(), b.getName())
}

func (r *run) getIntervalLength() int64 { return r.to.Offset - r.fromOffset }

// addPartitions adds the partitions of region. inherited serve all of region, and inner lie within
// it, sorted by region. It returns false if budget runs out.
func (v *view) addPartitions(region bucket.Region, inherited, inner []*run, budget *int) bool {
	ownCount := sort.Search(len(inner), func(i int) bool { return inner[i].region != region })
	if ownCount > 0 {
		candidates := slices.Concat(inherited, inner[:ownCount])
		slices.SortFunc(candidates, compareRuns)
		inherited, inner = nil, inner[ownCount:]
		var last *run
		for _, r := range candidates {
			if last == nil || r.to.Offset > last.to.Offset {
				inherited, last = append(inherited, r), r
			} else if known := v.superseders[r]; known == nil || last.getIntervalLength() > known.getIntervalLength() {
				v.superseders[r] = last
			}
		}
	}
	if len(inner) == 0 {
		v.partitions = append(v.partitions, partition{region, inherited})
		*budget -= len(inherited) + 1
		return *budget >= 0
	}
	halves := region.Split(region.Depth + 1)
	middle := sort.Search(len(inner), func(i int) bool { return inner[i].region.Start >= halves[1].Start })
	return v.addPartitions(halves[0], inherited, inner[:middle], budget) && v.addPartitions(halves[1], inherited, inner[middle:], budget)
}

// selectPartitions returns the partitions that intersect region.
func (v *view) selectPartitions(region bucket.Region) []partition {
	return selectIntersecting(v.partitions, func(p partition) bucket.Region { return p.region }, region)
}

// selectIntersecting returns the items that intersect region. Their regions are ascending and disjoint.
func selectIntersecting[T any](items []T, getRegion func(T) bucket.Region, region bucket.Region) []T {
	start := sort.Search(len(items), func(i int) bool { return getRegion(items[i]).GetLast() >= region.Start })
	end := sort.Search(len(items), func(i int) bool { return getRegion(items[i]).Start > region.GetLast() })
	return items[start:end]
}

func (g Gap) isEmpty() bool { return g.EndOffset == 0 }

// join returns the smallest gap that contains g and other.
func (g Gap) join(other Gap) Gap {
	if g.isEmpty() || (!other.isEmpty() && other.From.Offset < g.From.Offset) {
		g.From = other.From
	}
	g.EndOffset = max(g.EndOffset, other.EndOffset)
	return g
}

// findGaps returns the intervals below endOffset that runs, which are in record order, do not cover.
func findGaps(runs []*run, endOffset int64) (gaps []Gap) {
	var covered Cursor
	for _, r := range runs {
		if end := min(r.fromOffset, endOffset); end > covered.Offset {
			gaps = append(gaps, Gap{covered, end})
		}
		covered = r.to
	}
	if endOffset > covered.Offset {
		gaps = append(gaps, Gap{covered, endOffset})
	}
	return gaps
}

// findGaps returns the gaps below endOffset of all partitions that intersect region.
func (v *view) findGaps(region bucket.Region, endOffset int64) (gaps []Gap) {
	for _, p := range v.selectPartitions(region) {
		gaps = append(gaps, findGaps(p.runs, endOffset)...)
	}
	return gaps
}

func (v *view) hasGap() bool { return len(v.findGaps(bucket.Region{}, v.cursor.Offset)) > 0 }

func joinGaps(gaps []Gap) (joined Gap) {
	for _, gap := range gaps {
		joined = joined.join(gap)
	}
	return joined
}
