package rev

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/sliceutil"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

var scanSeedCount = flag.Int("scan-seeds", 100, "number of seeds of TestTimeScanAgreesWithTheModel")

type memorySource struct{ object.Memory }

func (*memorySource) NeedsDownload(Hash) bool                        { return false }
func (*memorySource) PrefetchHistory(context.Context, []Hash, int64) {}

// modelCommit has indexes of earlier commits as its parents. earliest is its time, or else the latest earliest of its parents.
type modelCommit struct {
	hash                       Hash
	parents                    []int
	generation, time, earliest int64
}

// timeModel is a random history with an ancestry index of several segments, which lacks the last commits.
type timeModel struct {
	memorySource
	commits  []modelCommit
	heads    []int
	manifest []byte
	files    map[string][]byte
}

func (m *timeModel) openIndex() *ancestry.Index {
	return ancestry.Open(m.manifest, func(_ context.Context, name string, offset, length int64) ([]byte, error) {
		return m.files[name][offset:][:length], nil
	}, m)
}

func (m *timeModel) listHashes(indexes []int) []Hash {
	return sliceutil.Map(indexes, func(index int) Hash { return m.commits[index].hash })
}

// generateTimeModel dates commit number n at about 1,000 + n/2. Some branches are rarely used, and some clocks are wrong.
func generateTimeModel(t *testing.T, random *rand.Rand) *timeModel {
	m, wrongPercent := &timeModel{heads: make([]int, 6), files: map[string][]byte{}}, []int{0, 1, 10}[random.IntN(3)]
	chooseBranch := func() int { return min(random.IntN(6), random.IntN(6), random.IntN(6)) }
	for number := range 400 {
		next, branch := modelCommit{time: int64(1000 + number/2)}, chooseBranch()
		for count := 1 + max(random.IntN(8)-5, 0); number > 0 && count > 0; count-- {
			if next.parents = sliceutil.RemoveDuplicates(append(next.parents, m.heads[branch])); count > 1 {
				branch = chooseBranch()
			}
		}
		if isWrong := random.IntN(100) < wrongPercent; len(next.parents) > 1 || isWrong && random.IntN(20) == 0 {
			next.time = 0
		} else if isWrong {
			next.time += random.Int64N(201) - 100
		}
		for _, parent := range next.parents {
			next.generation, next.earliest = max(next.generation, m.commits[parent].generation), max(next.earliest, m.commits[parent].earliest)
		}
		next.generation, next.earliest = next.generation+1, cmp.Or(next.time, next.earliest)
		commit := object.Commit{Parents: m.listHashes(next.parents), Generation: next.generation, Time: next.time, Message: string(rune(number))}
		next.hash, _ = m.Write(object.KindCommit, commit.Encode())
		m.commits, m.heads[branch] = append(m.commits, next), number
		if slices.Contains([]int{250, 345, 380, 392}, number) {
			builder, err := ancestry.NewBuilder(t.Context(), m.openIndex())
			MustSucceed(t, err)
			MustSucceed(t, builder.Add(t.Context(), m.listHashes(m.heads[:4+random.IntN(3)])))
			name, file, manifest, err := builder.Finish(t.Context())
			MustSucceed(t, err)
			m.files[name], m.manifest = file, manifest
		}
	}
	return m
}

func (m *timeModel) markAncestors(heads []int) []bool {
	isMarked := make([]bool, len(m.commits))
	for index, commit := range slices.Backward(m.commits) {
		isMarked[index] = isMarked[index] || slices.Contains(heads, index)
		for _, parent := range commit.parents {
			isMarked[parent] = isMarked[parent] || isMarked[index]
		}
	}
	return isMarked
}

// selectCommits returns the generations of the selected commits. A bound of 0 is none.
func (m *timeModel) selectCommits(heads, excluded []int, since, until, now int64) map[Hash]int64 {
	selected, isIncluded, isExcluded := map[Hash]int64{}, m.markAncestors(heads), m.markAncestors(excluded)
	firsts, lastEarlies := slices.Repeat([]int64{now}, len(m.commits)), make([]int64, len(m.commits))
	for index, commit := range slices.Backward(m.commits) {
		if !isIncluded[index] || isExcluded[index] {
			continue
		}
		first, lastEarly, isLate := firsts[index], lastEarlies[index], until > 0 && commit.earliest > until
		if commit.time >= max(since, 1) {
			first, lastEarly = min(first, commit.time), 0
		} else if commit.time > 0 {
			first, lastEarly = min(first, commit.time), max(lastEarly, commit.time)
		} else if lastEarly < commit.earliest {
			lastEarly = 0
		}
		if isLate && commit.time == 0 && first < commit.earliest {
			isLate = slices.ContainsFunc(commit.parents, func(parent int) bool {
				return m.commits[parent].earliest > until && m.commits[parent].earliest <= first
			})
		}
		if lastEarly == 0 && !isLate {
			selected[commit.hash] = commit.generation
		}
		for _, parent := range commit.parents {
			firsts[parent], lastEarlies[parent] = min(firsts[parent], first), max(lastEarlies[parent], lastEarly)
		}
	}
	return selected
}

func TestTimeScanAgreesWithTheModel(t *testing.T) {
	t.Parallel()
	const now, queryCount = 1210, 30
	comparedCount := 0
	for seed := range uint64(*scanSeedCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		m := generateTimeModel(t, random)
		for range queryCount {
			heads, excluded := m.heads[random.IntN(3):][:1+random.IntN(4)], []int{random.IntN(400)}[:random.IntN(4)/3]
			since, until := (1205-min(random.Int64N(200), random.Int64N(200)))*random.Int64N(2), (1000+random.Int64N(200))*random.Int64N(2)
			scan := &timeScan{
				filter: LogFilter{Since: repo.ConvertTime(since), Until: repo.ConvertTime(until)}, warnings: map[Hash]string{},
				span: commitRange{heads: m.listHashes(heads), excluded: m.listHashes(excluded)},
			}
			minCount := 3 * random.IntN(2)
			isComplete, err := scan.run(t.Context(), m.openIndex(), time.Unix(now, 0), minCount)
			if errors.Is(err, errNeedsNextSource) || slices.ContainsFunc(m.commits, func(c modelCommit) bool { return c.time == 0 && slices.Contains(scan.assumedDated, c.hash) }) {
				continue
			}
			MustSucceed(t, err)
			actual, expected, minGeneration := map[Hash]int64{}, m.selectCommits(heads, excluded, since, until, now), int64(len(m.commits))
			for _, commit := range scan.selected {
				actual[commit.Hash], minGeneration = int64(commit.Generation), min(minGeneration, int64(commit.Generation))
			}
			maps.DeleteFunc(expected, func(_ Hash, generation int64) bool { return !isComplete && generation < minGeneration })
			if comparedCount++; !maps.Equal(actual, expected) || len(actual) != len(scan.selected) || !isComplete && len(actual) < max(minCount, 1) {
				t.Fatalf("seed %d: the scan of %v without %v from %d to %d selects %d commits, expected %d", seed, heads, excluded, since, until, len(actual), len(expected))
			}
		}
	}
	if comparedCount < *scanSeedCount*queryCount*3/4 {
		t.Errorf("only %d queries were compared", comparedCount)
	}
}

// Some nodes of the first segment are corrupt, so only a scan that ends early can succeed.
func TestTimeScanReadsNoOldSegment(t *testing.T) {
	t.Parallel()
	for _, filter := range []LogFilter{{Since: time.Unix(1190, 0)}, {Until: time.Unix(1190, 0), ExpectedCount: 3}} {
		m := generateTimeModel(t, rand.New(rand.NewPCG(3, 1)))
		clear(m.files[ancestry.ListSegments(m.manifest)[0]][:128*(250/8+20)][128*(250/8+10):])
		scan := &timeScan{filter: filter, span: commitRange{heads: m.listHashes(m.heads[:1])}, warnings: map[Hash]string{}}
		if _, err := scan.run(t.Context(), m.openIndex(), time.Unix(1210, 0), filter.ExpectedCount); err != nil || len(scan.selected) < 3 {
			t.Errorf("%+v selects %d commits, with the error %v", filter, len(scan.selected), err)
		}
	}
}
