package merge

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
)

var (
	twoValueCount = flag.Uint64("two-value-histories", 90, "number of histories in TestLastWriteOfKeysWithTwoValuesIsNeverLost, to which the other tests of last writes scale")
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first of those histories")
)

// Equal writes and reverts make a merge's value depend on the order of earlier merges. In every order, a write or resolution
// that descends from all other writes and resolutions of its key must give the result.
func TestLastWriteOfKeysWithTwoValuesIsNeverLost(t *testing.T) {
	t.Parallel()
	recurringWrites{values: []string{"0", "1"}, sharedDayCount: 7, dayCount: 7}.check(t, *twoValueCount)
}

// From the third day on, only one lab writes each key, so its later writes form a chain.
func TestLastWriteOfAChainOfRecurringValuesIsNeverLost(t *testing.T) {
	t.Parallel()
	recurringWrites{values: []string{"0", "1"}, sharedDayCount: 3, dayCount: 13}.check(t, *twoValueCount/9)
}

// Labs make several commits a day, and merge older commits of each other, so a run of commits can hide a write and its revert.
func TestLastWriteIsNeverLostInIrregularHistories(t *testing.T) {
	t.Parallel()
	for name, workload := range map[string]recurringWrites{
		"two values":   {values: []string{"0", "1"}},
		"three values": {values: []string{"0", "1", "2"}},
		"deletions":    {values: []string{"0", "", "1"}},
		"fields":       {values: []string{"0", "1"}, rule: &rules.Rule{Pattern: "*", Strategy: rules.JSON}},
		"cells":        {values: []string{"0", "1", "2"}, rule: &rules.Rule{Pattern: "*", Strategy: rules.CSV, KeyColumns: []string{"id"}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			workload.isIrregular, workload.sharedDayCount, workload.dayCount = true, 3, 9
			workload.check(t, *twoValueCount/18)
		})
	}
}

// recurringWrites generates histories in which labs write few values to elements: keys or, under a rule, the fields or cells of keys.
type recurringWrites struct {
	values []string
	// Any lab writes any element on the first sharedDayCount days, and only its own ones later.
	sharedDayCount, dayCount int
	rule                     *rules.Rule
	isIrregular              bool
}

const elementCount = 200

func (w recurringWrites) getElementsPerKey() int {
	if w.rule == nil {
		return 1
	}
	return 2
}

func (w recurringWrites) getKey(element int) string {
	return fmt.Sprint(element / w.getElementsPerKey())
}

// encodeElements returns the keys that have elements.
func (w recurringWrites) encodeElements(elements []string) contents {
	keys := contents{}
	for index := 0; index < len(elements); index += w.getElementsPerKey() {
		switch key := w.getKey(index); {
		case w.rule == nil:
			keys[key] = elements[index]
		case w.rule.Strategy == rules.JSON:
			keys[key] = fmt.Sprintf(`{"a":%s,"b":%s}`, elements[index], elements[index+1])
		default:
			keys[key] = fmt.Sprintf("id,v\na,%s\nb,%s\n", elements[index], elements[index+1])
		}
	}
	return keys
}

func (w recurringWrites) decodeElements(keys contents) (elements []string) {
	for index := range elementCount {
		text := keys[w.getKey(index)]
		if w.rule != nil {
			text = strings.Map(func(r rune) rune { return map[bool]rune{true: r, false: -1}[r >= '0' && r <= '9'] }, text)[index%2:][:1]
		}
		elements = append(elements, text)
	}
	return elements
}

// decisionHistory has, for each commit and element, its value, and the latest commits in its history that write or resolve it.
type decisionHistory struct {
	*fixture
	recurringWrites
	elements  map[object.Hash][]string
	decisions map[object.Hash][][]object.Hash
}

// addDecisions records commit, which has resolved the elements for which isResolved holds.
func (h *decisionHistory) addDecisions(commit object.Hash, isResolved func(element int) bool) object.Hash {
	if h.elements[commit] != nil {
		return commit
	}
	parents := h.readCommit(commit).Parents
	h.elements[commit], h.decisions[commit] = h.decodeElements(h.contents[commit]), make([][]object.Hash, elementCount)
	for element, text := range h.elements[commit] {
		var last []object.Hash
		for _, parent := range parents {
			last = append(last, h.decisions[parent][element]...)
		}
		isChanged := slices.ContainsFunc(parents, func(parent object.Hash) bool { return h.elements[parent][element] != text })
		if len(parents) == 0 || isChanged && (len(parents) == 1 || isResolved(element)) {
			last = []object.Hash{commit}
		}
		h.decisions[commit][element] = h.dropAncestors(last)
	}
	return commit
}

// addEdits commits the writes of lab, of labCount, on one day.
func (h *decisionHistory) addEdits(random *rand.Rand, head object.Hash, writeCount, day, lab, labCount int) object.Hash {
	elements := slices.Clone(h.elements[head])
	for range writeCount {
		elements[random.IntN(elementCount)] = h.values[random.IntN(len(h.values))]
	}
	if day >= h.sharedDayCount {
		copy(elements, h.elements[head])
		for element := lab; element < elementCount; element += labCount {
			if !h.isIrregular {
				elements[element] = h.values[(day+random.IntN(8)/7)%len(h.values)]
			} else if random.IntN(4) == 0 {
				elements[element] = h.values[random.IntN(len(h.values))]
			}
		}
	}
	return h.addDecisions(h.addCommit(h.encodeElements(elements), head), nil)
}

// addMerge resolves each conflict with the value of ours, or only its conflicting cells if it has such. It returns their number.
func (h *decisionHistory) addMerge(ours object.Hash, others ...object.Hash) (_ object.Hash, conflictCount int) {
	options := Options{Resolutions: map[string]Resolution{}, DiscardCleanEdits: true}
	if h.rule != nil {
		options.Rules = rules.Set{*h.rule}
	}
	result, err := h.runMerge(options, ours, others...)
	h.fixture.check(err)
	cells := map[string][]CellConflict{}
	for _, conflict := range result.Conflicts {
		options.Resolutions[conflict.Key] = Resolution{Value: conflict.Ours}
		if len(conflict.Cells) > 0 && len(others) == 1 {
			options.Resolutions[conflict.Key], cells[conflict.Key] = Resolution{Partial: &PartialResolution{Prefer: []string{TakeOurs}}}, conflict.Cells
		}
	}
	return h.addDecisions(h.mustMerge(options, ours, others...), func(element int) bool {
		_, isResolved := options.Resolutions[h.getKey(element)]
		return isResolved && (cells[h.getKey(element)] == nil || slices.ContainsFunc(cells[h.getKey(element)], func(cell CellConflict) bool {
			name := "ab"[element%2:][:1]
			return slices.Contains(cell.Row, name) || cell.Field != nil && *cell.Field == "/"+name
		}))
	}), len(result.Conflicts)
}

func (w recurringWrites) check(t *testing.T, historyCount uint64) {
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+historyCount; seed++ {
		w.checkHistory(t, seed, counts)
	}
	maxConflictCount := counts["version 2"] / 100
	if w.isIrregular {
		maxConflictCount = counts["version 2"] / 5
	}
	if t.Log(counts); counts["version 2"] < 5000 || counts["conflicts"] > maxConflictCount {
		t.Errorf("the histories cover too little, or have too many conflicts: %v", counts)
	}
}

// checkHistory adds to counts the conflicts, and the merged elements of each version.
func (w recurringWrites) checkHistory(t *testing.T, seed uint64, counts map[string]int) {
	random := rand.New(rand.NewPCG(seed, 3))
	h := &decisionHistory{newFixture(t), w, map[object.Hash][]string{}, map[object.Hash][][]object.Hash{}}
	heads := slices.Repeat([]object.Hash{h.addDecisions(h.addCommit(w.encodeElements(slices.Repeat([]string{"0"}, elementCount))), nil)}, 3+random.IntN(3))
	for day := range w.dayCount {
		for index := range heads {
			for isDone := false; !isDone; isDone = !w.isIrregular || random.IntN(2) == 0 {
				heads[index] = h.addEdits(random, heads[index], elementCount/(3+3*int(seed%3)), day, index, len(heads))
			}
		}
		previous := slices.Clone(heads)
		h.fixture.check(h.graph.Add(t.Context(), previous...))
		for index := 0; index < len(heads); index++ {
			var others []object.Hash
			for range 1 + random.IntN(2) {
				other := previous[(index+1+random.IntN(len(heads)-1))%len(heads)]
				if w.isIrregular && random.IntN(2) == 0 {
					other = h.pickCommits(random, 1, 5*len(heads))[0]
				}
				others = append(others, other)
			}
			merged, conflictCount := h.addMerge(heads[index], others...)
			heads[index], counts["conflicts"] = merged, counts["conflicts"]+conflictCount
			if record := h.readCommit(merged).MergeRecord; len(record) > 0 {
				counts[fmt.Sprint("version ", record[0])] += elementCount
			}
			for element, last := range h.decisions[merged] {
				if len(last) == 1 && h.elements[merged][element] != h.elements[last[0]][element] {
					t.Errorf("seed %d, day %d: element %d lacks the value of its last write:\n%s", seed, day, element, h.describeKey(w.getKey(element), merged))
					return
				}
			}
			if w.isIrregular && random.IntN(3) == 0 {
				index-- // the lab merges again
			}
		}
	}
}

// describeKey lists the history of head, with each commit's parents and value of key.
func (f *fixture) describeKey(key string, heads ...object.Hash) (text string) {
	for index, commit := range f.hashes {
		if f.getAncestors(heads)[commit] && slices.Index(f.hashes, commit) == index {
			var parents []int
			for _, parent := range f.readCommit(commit).Parents {
				parents = append(parents, slices.Index(f.hashes, parent))
			}
			text += fmt.Sprintf("%d%v=%s%s ", index, parents, strings.NewReplacer("\n", " ", `"`, "").Replace(f.contents[commit][key]), map[bool]string{true: "(resolved)"}[slices.Contains(f.resolvedKeys[commit], key)])
		}
	}
	return text
}
