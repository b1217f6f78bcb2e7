package objectindex

import (
	"cmp"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/object"
)

var growthCommitCount = flag.Int64("growth-commits", defaultGrowthCommitCount, "number of commits of TestGrowthWithFrequentHashes")

const (
	commitsPerDay    = 600 * 24
	commitsPerUpdate = 4096

	defaultGrowthCommitCount = 2_500_000
)

// frequentHash is in the given share of all commits.
type frequentHash struct {
	prefix uint64
	share  float64
}

// growthModel runs the merge policy on entry counts alone. An offset is a number of commits, as in the key index.
type growthModel struct {
	random *rand.Rand
	policy mergePolicy
	// uniformCount is the number of each commit's entries with uniform hashes.
	uniformCount float64
	frequent     []frequentHash // by prefix
	current      *view
	// writtenCounts has the entries that were written on each day.
	writtenCounts         []float64
	fileCount, maxRunSize int
}

// newGrowthModel has sharedCount hashes in every commit, and two for each of labCount labs: its directory and its author.
func newGrowthModel(seed uint64, uniformCount float64, sharedCount, labCount int) *growthModel {
	m := &growthModel{random: rand.New(rand.NewPCG(seed, 1)), policy: getDefaultPolicy(), uniformCount: uniformCount}
	for index := range sharedCount + 2*labCount {
		m.frequent = append(m.frequent, frequentHash{m.random.Uint64(), 1})
		if index >= sharedCount {
			m.frequent[index].share /= float64(labCount)
		}
	}
	slices.SortFunc(m.frequent, func(a, b frequentHash) int { return cmp.Compare(a.prefix, b.prefix) })
	m.current, _ = newView(nil)
	return m
}

func (m *growthModel) writeRun(from, to int64, region bucket.Region) *run {
	mean := math.Ldexp(m.uniformCount*float64(to-from), -region.Depth)
	count := max(mean+math.Sqrt(mean)*m.random.NormFloat64(), 0)
	index := sort.Search(len(m.frequent), func(index int) bool { return m.frequent[index].prefix >= region.Start })
	for ; index < len(m.frequent) && m.frequent[index].prefix <= region.GetLast(); index++ {
		count += m.frequent[index].share * float64(to-from)
	}
	day := int(m.current.cursor.Offset / commitsPerDay)
	m.writtenCounts = append(m.writtenCounts, make([]float64, day+1-len(m.writtenCounts))...)
	m.writtenCounts[day] += count
	m.fileCount, m.maxRunSize = m.fileCount+1, max(m.maxRunSize, int(count))
	return &run{fromOffset: from, to: Cursor{Offset: to}, region: region, entryCount: int(count)}
}

func (m *growthModel) addRuns(t *testing.T, runs ...*run) {
	next, err := newView(slices.Concat(m.current.runs, runs))
	mustSucceed(t, err)
	m.current = next
}

// mergeAllDue executes steps until none is due. It adds those of one merge together, since a view for each would take hours.
func (m *growthModel) mergeAllDue(t *testing.T) {
	policy := m.policy
	for {
		best, isDue := policy.findDueStep(m.current)
		if !isDue {
			return
		}
		from, to := best.inputs[0].fromOffset, best.inputs[len(best.inputs)-1].to.Offset
		written := []*run{m.writeRun(from, to, best.region)}
		for _, p := range m.current.partitions {
			if best.region.Depth < 4 || p.region.Start <= written[len(written)-1].region.GetLast() {
				continue
			}
			for _, step := range policy.listDueSteps(m.current, p) {
				if step.inputs[0].fromOffset == from && step.inputs[len(step.inputs)-1].to.Offset == to && step.region.Start > written[len(written)-1].region.GetLast() {
					written = append(written, m.writeRun(from, to, step.region))
				}
			}
		}
		if m.addRuns(t, written...); m.fileCount > 1000+int(m.current.cursor.Offset/50) {
			t.Fatalf("%d files were written for %d commits; the last has depth %d", m.fileCount, m.current.cursor.Offset, best.region.Depth)
		}
	}
}

func (m *growthModel) addCommits(t *testing.T, commitCount int64) {
	for end := m.current.cursor.Offset + commitCount; m.current.cursor.Offset < end; m.mergeAllDue(t) {
		m.addRuns(t, m.writeRun(m.current.cursor.Offset, m.current.cursor.Offset+commitsPerUpdate, bucket.Region{}))
	}
}

// getDailyMean returns the entries that were written on a mean day of the second half of the time up to day.
func (m *growthModel) getDailyMean(day int) (mean float64) {
	for _, count := range m.writtenCounts[day/2 : day] {
		mean += count / float64(day-day/2)
	}
	return mean
}

// The figures of journal/index-growth.md are those of -growth-commits 25000000.
func TestGrowthWithFrequentHashes(t *testing.T) {
	t.Parallel()
	// An entry is written once for each level of merges. The levels increase with the size of the index, until maxFileCount ends that.
	maxWritesPerEntry := 7.5
	if *growthCommitCount > defaultGrowthCommitCount {
		maxWritesPerEntry = 10
	}
	for name, m := range map[string]*growthModel{
		"uniform hashes":   newGrowthModel(1, 38, 0, 0),
		"one directory":    newGrowthModel(2, 37, 1, 0),
		"600 labs":         newGrowthModel(3, 35, 1, 600),
		"20 labs":          newGrowthModel(4, 35, 3, 20),
		"one key a commit": newGrowthModel(5, 1, 1, 50),
		"a single key":     newGrowthModel(6, 0, 3, 0),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.addCommits(t, *growthCommitCount)
			var entryCount, writtenCount, meanRunCount float64
			maxRunCount, maxMergeCount := 0, 0.0
			for _, r := range m.current.runs {
				entryCount, maxMergeCount = entryCount+float64(r.entryCount), max(maxMergeCount, m.current.getTotals().countEntries(r, r))
			}
			for _, count := range m.writtenCounts {
				writtenCount += count
			}
			for _, p := range m.current.partitions {
				meanRunCount, maxRunCount = meanRunCount+math.Ldexp(float64(len(p.runs)), -p.region.Depth), max(maxRunCount, len(p.runs))
			}
			lastDay := min(400, len(m.writtenCounts)-1)
			t.Logf("%d files, the largest with %d entries; the largest merge had %.0f million; each entry was written %.1f times; a lookup reads %.1f runs, and at most %d; day %d writes %.1f times as much as day 10",
				len(m.current.runs), m.maxRunSize, maxMergeCount/1e6, writtenCount/entryCount, meanRunCount, maxRunCount, lastDay, m.getDailyMean(lastDay)/m.getDailyMean(10))
			if m.maxRunSize > 450_000 || float64(len(m.current.runs)) > 100+entryCount/40_000 || writtenCount > maxWritesPerEntry*entryCount || maxMergeCount > 50e6 ||
				maxRunCount > 20+int(*growthCommitCount/100_000) {
				t.Error("one of those figures exceeds its limit")
			}
		})
	}
}

// The default policy writes 2.3 and 2.5 times as much in these cases.
func TestKeyIndexWritesAtMostTwiceAsMuchOnDay400AsOnDay10(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]*growthModel{"20 labs": newGrowthModel(4, 35, 3, 20), "one key a commit": newGrowthModel(5, 1, 1, 50)} {
		m.policy.sizeRatio = lowWriteSizeRatio
		if m.addCommits(t, 400*commitsPerDay); m.getDailyMean(400) > 2*m.getDailyMean(10) {
			t.Errorf("%s: day 400 writes %.0f entries, and day 10 %.0f", name, m.getDailyMean(400), m.getDailyMean(10))
		}
	}
}

// Release 0.5 split the region of a frequent hash down to maxDepth, and then began to write every other region at that depth.
func TestUnfinishedDeepMergeIsCompletedWithFewFiles(t *testing.T) {
	t.Parallel()
	m := newGrowthModel(1, 2, 1, 0)
	for from := int64(0); from < 4*commitsPerUpdate; from += commitsPerUpdate {
		m.addRuns(t, m.writeRun(from, from+commitsPerUpdate, bucket.Region{}))
	}
	m.addRuns(t, m.writeRun(0, 4*commitsPerUpdate, bucket.NewRegion(m.frequent[0].prefix, maxDepth)))
	m.addCommits(t, 200_000)
	if m.current.hasGap() || len(m.current.superseders) > 0 || len(m.current.runs) > maxDepth+20 {
		t.Errorf("the index has %d runs, of which %d are partly superseded; hasGap = %v", len(m.current.runs), len(m.current.superseders), m.current.hasGap())
	}
}

// Every third entry has the same hash, as those of a file that each push contains.
func TestFrequentHashKeepsEveryLocationInBoundedRuns(t *testing.T) {
	t.Parallel()
	const entryCount, batchSize = 60 * testRunSize, testRunSize / 10
	record, server := testRecord{}, newMemoryServer()
	x, entries := mustOpen(t, server, record), record.getEntries(0, entryCount)
	for index := 0; index < len(entries); index += 3 {
		entries[index].Hash = entries[0].Hash
	}
	for from := int64(0); from < entryCount; from += batchSize {
		mustSucceed(t, x.Add(t.Context(), record.getCursor(from), record.getCursor(from+batchSize), entries[from:from+batchSize]))
		for x.IsMergeDue() {
			mustSucceed(t, x.MergeStep(t.Context()))
		}
		if largest := slices.MaxFunc(x.view.Load().runs, func(a, b *run) int { return a.entryCount - b.entryCount }); largest.entryCount > 3*testRunSize || x.GetStats().FileCount > 200 {
			t.Fatalf("at offset %d the largest run has %d entries; %+v", from, largest.entryCount, x.GetStats())
		}
	}
	lists, err := x.Lookup(t.Context(), x.GetCursor(), []object.Hash{entries[0].Hash})
	if mustSucceed(t, err); len(lists[0]) != entryCount/3 {
		t.Errorf("the frequent hash has %d locations, expected %d", len(lists[0]), entryCount/3)
	}
	if isComplete, err := checkLookup(t.Context(), x, x.GetCursor(), slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return e.Hash == entries[0].Hash })); !isComplete {
		t.Errorf("the lookup of the other hashes is incomplete, error %v", err)
	}
}
