package merging

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/bench"
)

// mainBranch holds the base keys. It is branch 0 of every history.
const mainBranch = "main"

// operation extends one branch: by one commit for each of edits or, if it has merged heads, by one
// merge commit, which brings in edits.
type operation struct {
	branch string
	edits  []bench.Record
	// merged holds the indexes of the operations whose last commits are merged.
	merged []int
	// editCounts holds, for each branch, how many of its own edits the result contains.
	editCounts []int
}

// history is a sequence of operations that can be replayed in bkv and in git. No key is edited twice,
// so every merge is clean, and its result is known.
type history struct {
	Options
	branches []string
	// operations starts with the base commit, which is implicit in each branch.
	operations               []operation
	heads                    []int            // for each branch, its last operation
	ownEdits                 [][]bench.Record // for each branch
	editCount, addedKeyCount int

	// The timed merge takes the branches theirs into the branch ours. expectedBases holds the
	// operations that are the merge bases of ours and theirs[0].
	ours          int
	theirs        []int
	expectedBases []int
}

func newHistory(options Options, branches ...string) *history {
	h := &history{Options: options, branches: append([]string{mainBranch}, branches...)}
	h.operations = []operation{{branch: mainBranch, editCounts: make([]int, len(h.branches))}}
	h.heads, h.ownEdits = make([]int, len(h.branches)), make([][]bench.Record, len(h.branches))
	return h
}

// getKey returns 16 hexadecimal digits that are distinct for each index, and uniformly distributed.
func (h *history) getKey(index int) string {
	mixed := (uint64(index) + h.Seed) * 0x9e3779b97f4a7c15
	return fmt.Sprintf("%016x", (mixed^mixed>>32)*0xbf58476d1ce4e5b9)
}

func (h *history) getBaseValue(key string) string {
	return strings.Repeat(key, h.ValueSize/len(key)+1)[:h.ValueSize]
}

func (h *history) generateBase() iter.Seq[bench.Record] {
	return func(yield func(bench.Record) bool) {
		for index := range h.KeyCount {
			if key := h.getKey(index); !yield(bench.Record{Key: key, Value: h.getBaseValue(key)}) {
				return
			}
		}
	}
}

// addCommits adds count one-key commits to branch, and returns the operation's index. Each changes a
// base key or, with a prefix, adds a key.
func (h *history) addCommits(branch, count int, prefix string) int {
	added := operation{branch: h.branches[branch], editCounts: slices.Clone(h.operations[h.heads[branch]].editCounts)}
	for range count {
		key := h.getKey(h.editCount)
		added.edits = append(added.edits, bench.Record{Key: prefix + key, Value: h.getBaseValue("edit " + key)})
		if prefix != "" || h.editCount >= h.KeyCount {
			h.addedKeyCount++
		}
		h.editCount++
	}
	h.ownEdits[branch] = append(h.ownEdits[branch], added.edits...)
	added.editCounts[branch] += count
	return h.appendOperation(branch, added)
}

func (h *history) addMerge(branch int, merged ...int) {
	added := operation{branch: h.branches[branch], merged: merged, editCounts: slices.Clone(h.operations[h.heads[branch]].editCounts)}
	for _, index := range merged {
		for owner, count := range h.operations[index].editCounts {
			if count > added.editCounts[owner] {
				added.edits = append(added.edits, h.ownEdits[owner][added.editCounts[owner]:count]...)
				added.editCounts[owner] = count
			}
		}
	}
	h.appendOperation(branch, added)
}

func (h *history) appendOperation(branch int, added operation) int {
	h.heads[branch], h.operations = len(h.operations), append(h.operations, added)
	return h.heads[branch]
}

// generateLines returns two straight lines of commits, each under its own prefix if hasPrefixes is set.
func generateLines(options Options, hasPrefixes bool) *history {
	h := newHistory(options, "left", "right")
	for branch := 1; branch <= 2; branch++ {
		prefix := ""
		if hasPrefixes {
			prefix = h.branches[branch] + "/"
		}
		h.addCommits(branch, options.CommitCount, prefix)
	}
	h.ours, h.theirs, h.expectedBases = 1, []int{2}, []int{0}
	return h
}

// generateCrissCross returns two branches that merge each other's older commit in every round, so
// that each pair of bases has two bases in turn.
func generateCrissCross(options Options) *history {
	h := newHistory(options, "left", "right")
	count := max(1, options.CommitCount/options.RoundCount/2)
	for range options.RoundCount {
		left, right := h.addCommits(1, count, ""), h.addCommits(2, count, "")
		h.addCommits(1, count, "")
		h.addMerge(1, right)
		h.addCommits(2, count, "")
		h.addMerge(2, left)
		h.expectedBases = []int{left, right}
	}
	h.ours, h.theirs = 1, []int{2}
	return h
}

// commitsPerDay is the number of commits that a lab makes between two merges into main.
const commitsPerDay = 24

// generateLabs returns labs that add keys under their own prefixes, and are merged into main at the
// end of each day but the last.
func generateLabs(options Options) *history {
	var names []string
	for lab := range options.LabCount {
		names = append(names, fmt.Sprintf("lab/%03d", lab))
	}
	h := newHistory(options, names...)
	for day := range options.DayCount {
		h.expectedBases, h.theirs = []int{h.heads[1]}, nil
		for index, name := range names {
			h.addCommits(1+index, commitsPerDay, name+"/")
			h.theirs = append(h.theirs, 1+index)
		}
		if day < options.DayCount-1 {
			h.addMerge(0, slices.Clone(h.heads[1:])...)
		}
	}
	return h
}
