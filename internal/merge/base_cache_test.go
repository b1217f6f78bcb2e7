package merge

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
)

var cacheSeedCount = flag.Int("cache-seeds", 40, "number of histories of TestCacheAndWindowsChangeNoMerge")

type memoryFiles map[string][]byte

func (f memoryFiles) ReadFile(name string) ([]byte, error) { return f[name], nil }

func (f memoryFiles) WriteFile(name string, data []byte, _ bool) error {
	f[name] = data
	return nil
}

func treatEveryDivergenceAsLong(t *testing.T) {
	count, factor := minLongCommitCount, minLongFactor
	t.Cleanup(func() { minLongCommitCount, minLongFactor = count, factor })
	minLongCommitCount, minLongFactor = 0, 0
}

// The first search ends at the fork of a recent lab, after the change of the rules that an older lab lacks.
func TestSearchForWritersOfTheRulesReachesAnOlderFork(t *testing.T) {
	treatEveryDivergenceAsLong(t)
	f := newFixture(t)
	head := f.addCommit(contents{"log": "start\n"})
	var labs []object.Hash
	for index := range 2 {
		labs = append(labs, f.addCommit(contents{"log": f.contents[head]["log"] + "lab\n"}, head))
		head = f.addCommit(contents{RulesKey: "rule = [{pattern = 'log', merge = 'set'}]" + strings.Repeat("\n", index)}, head)
		for step := range 10 {
			head = f.addCommit(contents{"log": f.contents[head]["log"] + fmt.Sprintln(index, step)}, head)
		}
	}
	for _, lab := range slices.Backward(labs) {
		if actual, expected := f.describeBase([]object.Hash{head, lab}, f.files), f.describeBase([]object.Hash{head, lab}, nil); actual != expected {
			t.Errorf("the base with the cache is %s, expected %s", actual, expected)
		}
	}
}

// Some labs never pull, values repeat, conflicts are resolved, the rules change, and the order of a log
// depends on the way in which it is merged.
func TestCacheAndWindowsChangeNoMerge(t *testing.T) {
	treatEveryDivergenceAsLong(t)
	const storedRules = "rule = [{pattern = 'fields', merge = 'json'}, {pattern = 'log', merge = 'set'}]"
	for seed := range uint64(*cacheSeedCount) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 39))
		root := f.addCommit(contents{RulesKey: storedRules, "log": "start\n", "fields": `{"L0":0,"L1":0,"L2":0,"L3":0,"L4":0,"L5":0,"date":0}`})
		heads, isolatedCount := slices.Repeat([]object.Hash{root}, 6), random.IntN(4)
		for step := range 70 {
			index := random.IntN(len(heads))
			if old := f.contents[heads[index]]; index < isolatedCount || random.IntN(3) == 0 {
				edits := contents{"fields": replaceNumber(old["fields"], fmt.Sprint("L", index), random.IntN(50))}
				if seed%2 == 0 && random.IntN(4) == 0 {
					edits["fields"] = replaceNumber(edits["fields"], "date", random.IntN(2))
				}
				if seed%3 == 0 {
					edits["log"] = old["log"] + fmt.Sprintf("%c%d\n", 'a'+random.IntN(26), step)
				}
				if random.IntN(12) == 0 {
					edits[RulesKey] = storedRules + strings.Repeat("\n", random.IntN(3))
				}
				heads[index] = f.addCommit(edits, heads[index])
				continue
			}
			others := sliceutil.Map(random.Perm(len(heads))[:1+random.IntN(3)], func(other int) object.Hash { return heads[other] })
			// A wrong base changes few merges, so any heads also serve as bases.
			bases := slices.Compact(slices.SortedFunc(slices.Values(append(others, heads[index])), object.Hash.Compare))
			if actual, expected := f.describeBase(bases, f.files), f.describeBase(bases, nil); actual != expected {
				t.Fatalf("seed %d, step %d: the base with the cache is %s, expected %s", seed, step, actual, expected)
			}
			options := Options{Resolutions: map[string]Resolution{}}
			for range 3 {
				expected, err := f.runMerge(options, heads[index], others...)
				f.check(err)
				cached := options
				cached.Files = f.files
				if actual, err := f.runMerge(cached, heads[index], others...); err != nil || actual.Commit != expected.Commit || fmt.Sprint(describeConflicts(actual)) != fmt.Sprint(describeConflicts(expected)) {
					t.Fatalf("seed %d, step %d: the merge with the cache is %+v, %v; expected %+v", seed, step, actual, err, expected)
				} else if expected.Status != StatusConflict {
					heads[index] = f.recordCommit(expected.Commit)
					break
				}
				for _, conflict := range expected.Conflicts {
					options.Resolutions[conflict.Key], options.DiscardCleanEdits = Resolution{Value: conflict.Ours}, true
				}
			}
		}
	}
}

// describeBase returns the values of the keys with a rule in the merge of bases.
func (f *fixture) describeBase(bases []object.Hash, files SideFiles) string {
	m := newMerger(f.objects, object.Hash{}, nil, Options{Files: files})
	m.graph, m.heads = f.graph, bases
	m.bases = m.newBaseCache()
	defer m.bases.saveEntries(f.Context(), m.cache.objects)
	f.check(m.cache.readCommits(f.Context(), bases))
	entries, err := m.mergeBaseKeys(f.Context(), bases, []string{"fields", "log"})
	f.check(err)
	return fmt.Sprint(entries)
}

func describeConflicts(result Result) []string {
	return sliceutil.Map(result.Conflicts, func(conflict Conflict) string { return conflict.Key + conflict.Reason + conflict.Base.Hash.String() })
}

func FuzzDecodeBaseCache(f *testing.F) {
	files, writers := memoryFiles{}, rulesWriters{commits: []object.Hash{{1}}}
	cache := baseCache{files: files}
	cache.setEntry(cacheEntry{source: sourceContent, content: writers.encode()})
	cache.saveEntries(f.Context(), nil)
	f.Add(files[baseCacheName])
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded := baseCache{files: memoryFiles{baseCacheName: data}}
		if entry := decoded.findEntry(cacheID{}); entry != nil {
			if writers := decodeRulesWriters(entry.content); len(writers.commits)*object.HashSize > len(data) {
				t.Errorf("%d bytes give %d commits", len(data), len(writers.commits))
			}
		}
	})
}

func TestCacheWithFreedCommitsChangesNoMerge(t *testing.T) {
	t.Parallel()
	dailyEdits{isolatedCount: 6, changesRules: true, editCache: func(files memoryFiles) {
		cache := baseCache{files: files}
		if entry := cache.findEntry(cacheID{}); entry != nil {
			writers := decodeRulesWriters(entry.content)
			writers.searched.Heads, writers.commits = []object.Hash{{1}}, []object.Hash{{2}}
			cache.setEntry(cacheEntry{source: sourceContent, content: writers.encode()})
			cache.saveEntries(t.Context(), nil)
		}
	}}.countReads(t, 18)
}
