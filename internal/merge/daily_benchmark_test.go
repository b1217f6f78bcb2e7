package merge

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
)

var (
	growthDayCount = flag.Int("daily-days", 30, "length of the histories of BenchmarkDailyMerge in days")
	growthKeyCount = flag.Int("daily-keys", 1000, "number of keys that a commit adds in BenchmarkDailyMerge, except in the case \"table\"")
	growthLabCount = flag.Int("daily-labs", 40, "number of labs in BenchmarkDailyMerge")
)

var growthRules = rules.Set{{Pattern: "*.csv", Strategy: rules.CSV, KeyColumns: []string{"lab"}}}

// growthHistory writes merge commits from vector clocks, so that building a year does not run a year of merges. Each
// commit of a lab adds keyCount keys and, if hasTable, edits the lab's row of one shared table.
type growthHistory struct {
	*fixture
	labCount, dayCount, keyCount int
	hasTable                     bool
	clocks                       map[object.Hash][]int
}

func (h *growthHistory) writeCommit(clock []int, parents ...object.Hash) object.Hash {
	commit := object.Commit{Tree: tree.EmptyRoot, Generation: 1, Parents: parents, Message: "run"}
	previous, previousSum := make([]int, len(clock)), 0
	for _, parent := range parents {
		stored, sum := h.readCommit(parent), 0
		for _, count := range h.clocks[parent] {
			sum += count
		}
		if commit.Generation = max(commit.Generation, stored.Generation+1); sum >= previousSum {
			commit.Tree, previous, previousSum = stored.Tree, h.clocks[parent], sum
		}
	}
	var entries []tree.Entry
	if h.hasTable {
		table := "lab,gain\n"
		for lab, count := range clock {
			table += fmt.Sprintf("L%04d,%d.%04d\n", lab, lab, count)
		}
		entries = append(entries, tree.Entry{Key: []byte("gains.csv"), Value: h.writeValue(table)})
	}
	result := h.writeValue("result")
	for lab, count := range clock {
		for index := previous[lab] * h.keyCount; index < count*h.keyCount; index++ {
			entries = append(entries, tree.Entry{Key: fmt.Appendf(nil, "lab/%04d/%08d", lab, index), Value: result})
		}
		if count > previous[lab] {
			entries = append(entries, tree.Entry{Key: fmt.Appendf(nil, "lab/%04d/latest", lab), Value: h.writeValue(strconv.Itoa(count))})
		}
	}
	var err error
	commit.Tree, err = applyEntries(h.Context(), h.objects, commit.Tree, entries)
	h.check(err)
	if len(parents) > 1 {
		commit.Message, commit.MergeRecord = fmt.Sprintf("Merge %d heads", len(parents)), (&merger{}).encodeRecord(nil, resolutionList{})
		if h.hasTable {
			commit.MergeRecord = (&merger{}).encodeRecord(growthRules, resolutionList{})
		}
	}
	hash, err := h.objects.Write(object.KindCommit, commit.Encode())
	h.check(err)
	h.check(h.graph.Add(h.Context(), hash))
	h.clocks[hash] = clock
	return hash
}

func (h *growthHistory) commitLab(head object.Hash, lab int) object.Hash {
	clock := slices.Clone(h.clocks[head])
	clock[lab]++
	return h.writeCommit(clock, head)
}

func (h *growthHistory) writeMerge(heads ...object.Hash) object.Hash {
	heads = slices.Compact(slices.SortedFunc(slices.Values(heads), object.Hash.Compare))
	var parents []object.Hash
	clock := make([]int, h.labCount)
	for index, head := range heads {
		isAncestor, err := h.graph.IsAncestorOfAny(h.Context(), head, slices.Concat(heads[:index], heads[index+1:]))
		if h.check(err); !isAncestor {
			parents = append(parents, head)
		}
		for lab, count := range h.clocks[head] {
			clock[lab] = max(clock[lab], count)
		}
	}
	if len(parents) == 1 {
		return parents[0]
	}
	return h.writeCommit(clock, parents...)
}

// writeDays returns the first merge of the last day. With isMesh, each lab merges three others daily. Otherwise three
// analysts each merge 60% of the labs into their own branch, and each lab commits again and pulls one of those.
func (h *growthHistory) writeDays(isMesh bool) object.Hash {
	random, root := rand.New(rand.NewPCG(1, 2)), h.writeCommit(make([]int, h.labCount))
	labs, analysts := slices.Repeat([]object.Hash{root}, h.labCount), []object.Hash{root, root, root}
	mergeLabs := func(ours object.Hash, count int) object.Hash {
		heads := []object.Hash{ours}
		for _, lab := range random.Perm(h.labCount)[:count] {
			heads = append(heads, labs[lab])
		}
		return h.writeMerge(heads...)
	}
	for day := 1; ; day++ {
		for lab := range labs {
			labs[lab] = h.commitLab(labs[lab], lab)
		}
		merged, count := analysts, h.labCount*3/5
		if isMesh {
			merged, count = slices.Clone(labs), 3
		}
		for index := range merged {
			if merged[index] = mergeLabs(merged[index], count); day == h.dayCount {
				return merged[index]
			}
		}
		for lab := range labs {
			if isMesh {
				labs[lab] = merged[lab]
			} else {
				labs[lab] = h.writeMerge(h.commitLab(labs[lab], lab), analysts[lab%3])
			}
		}
	}
}

func BenchmarkDailyMerge(b *testing.B) {
	for _, topology := range []string{"analysts", "mesh"} {
		for _, data := range []string{"table", "keys", "both"} {
			b.Run(topology+"/"+data, func(b *testing.B) {
				h := &growthHistory{newFixture(b), *growthLabCount, *growthDayCount, *growthKeyCount, data != "keys", map[object.Hash][]int{}}
				if data == "table" {
					h.keyCount = 5
				}
				expected := h.readCommit(h.writeDays(topology == "mesh"))
				options := Options{Rules: growthRules, DryRun: true}
				for b.Loop() {
					options.Files = memoryFiles{}
					if result, err := h.runMerge(options, expected.Parents[0], expected.Parents[1:]...); err != nil || result.Tree != expected.Tree {
						b.Fatalf("merge = %+v, %v; expected the tree %s", result, err, expected.Tree)
					}
				}
			})
		}
	}
}

// Three analysts each merge the others and 60% of the labs daily. "warm" is the last day's merge with the cache of the three days before.
func BenchmarkMergeBesideLabsThatNeverPull(b *testing.B) {
	for _, isolatedCount := range []int{*growthLabCount, *growthLabCount / 4} {
		h := &growthHistory{newFixture(b), *growthLabCount, *growthDayCount, 5, true, map[object.Hash][]int{}}
		random, root := rand.New(rand.NewPCG(1, 2)), h.writeCommit(make([]int, h.labCount))
		labs, analysts, warm := slices.Repeat([]object.Hash{root}, h.labCount), []object.Hash{root, root, root}, memoryFiles{}
		repeatMerge := func(files SideFiles) {
			expected := h.readCommit(analysts[0])
			if result, err := h.runMerge(Options{Rules: growthRules, DryRun: true, Files: files}, expected.Parents[0], expected.Parents[1:]...); err != nil || result.Tree != expected.Tree {
				b.Fatalf("merge = %+v, %v; expected the tree %s", result, err, expected.Tree)
			}
		}
		for day := 1; day <= h.dayCount; day++ {
			if day > max(h.dayCount-3, 1) {
				repeatMerge(warm)
			}
			for lab := range labs {
				if lab >= isolatedCount {
					labs[lab] = h.writeMerge(labs[lab], analysts[lab%3])
				}
				labs[lab] = h.commitLab(labs[lab], lab)
			}
			previous := slices.Clone(analysts)
			for analyst := range analysts {
				heads := slices.Clone(previous)
				for _, lab := range random.Perm(h.labCount)[:h.labCount*3/5] {
					heads = append(heads, labs[lab])
				}
				analysts[analyst] = h.writeMerge(heads...)
			}
		}
		for _, cache := range []string{"none", "empty", "warm"} {
			b.Run(fmt.Sprint(isolatedCount, "/", cache), func(b *testing.B) {
				for b.Loop() {
					repeatMerge(map[string]SideFiles{"empty": memoryFiles{}, "warm": maps.Clone(warm)}[cache])
				}
			})
		}
	}
}
