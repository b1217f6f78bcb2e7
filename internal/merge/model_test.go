package merge

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// contents maps keys to values. An absent key reads as "".
type contents map[string]string

// fixture is a history, with the contents and the ancestors of each commit for a brute-force merge.
type fixture struct {
	testing.TB
	objects       *object.Memory
	graph         *graph.Graph
	hashes        []object.Hash
	contents      map[object.Hash]contents
	ancestors     map[object.Hash]map[object.Hash]bool
	conflictCount int
	// isVersion2 selects the model of version 2 for the bases of a merge.
	isVersion2           bool
	skipsProvenanceCheck bool
	// heads are those of the modelled merge.
	heads []object.Hash
	// resolvedKeys has an entry for each merge that has a record, as those of mustMerge do.
	resolvedKeys map[object.Hash][]string
	files        memoryFiles
}

func newFixture(t testing.TB) *fixture {
	objects := &object.Memory{}
	return &fixture{
		TB: t, objects: objects, graph: graph.New(objects), contents: map[object.Hash]contents{},
		ancestors: map[object.Hash]map[object.Hash]bool{}, resolvedKeys: map[object.Hash][]string{}, files: memoryFiles{},
	}
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) writeValue(text string) value.Ref {
	if text == "" {
		return value.Ref{}
	}
	ref, err := value.WriteBytes(f.objects, []byte(text))
	f.check(err)
	return ref
}

func (f *fixture) writeTree(keys contents) object.Hash {
	root, err := tree.Apply(f.Context(), f.objects, tree.EmptyRoot, func(yield func(tree.Entry, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(keys)) {
			if !yield(tree.Entry{Key: []byte(key), Value: f.writeValue(keys[key])}, nil) {
				return
			}
		}
	})
	f.check(err)
	return root
}

// readTree reads every node and value from the store.
func (f *fixture) readTree(root object.Hash) contents {
	keys := contents{}
	for entry, err := range tree.Scan(f.Context(), f.objects, root, nil) {
		f.check(err)
		data, err := value.ReadAll(f.Context(), f.objects, entry.Value, 1<<30)
		f.check(err)
		keys[string(entry.Key)] = string(data)
	}
	return keys
}

// addCommit applies edits to the contents of the first parent.
func (f *fixture) addCommit(edits contents, parents ...object.Hash) object.Hash {
	keys, commit := contents{}, object.Commit{Parents: parents, Generation: 1, Message: fmt.Sprint(len(f.hashes))}
	if len(parents) > 0 {
		maps.Copy(keys, f.contents[parents[0]])
	}
	maps.Copy(keys, edits)
	maps.DeleteFunc(keys, func(_, text string) bool { return text == "" })
	for _, parent := range parents {
		stored, err := object.ReadCommit(f.Context(), f.objects, parent)
		f.check(err)
		commit.Generation = max(commit.Generation, stored.Generation+1)
	}
	commit.Tree = f.writeTree(keys)
	hash, err := f.objects.Write(object.KindCommit, commit.Encode())
	f.check(err)
	return f.recordCommit(hash)
}

func (f *fixture) recordCommit(hash object.Hash) object.Hash {
	commit, err := object.ReadCommit(f.Context(), f.objects, hash)
	f.check(err)
	f.ancestors[hash] = f.getAncestors(commit.Parents)
	f.ancestors[hash][hash] = true
	f.hashes, f.contents[hash] = append(f.hashes, hash), f.readTree(commit.Tree)
	return hash
}

// runMerge names the other heads "head-0", "head-1" and so on.
func (f *fixture) runMerge(options Options, ours object.Hash, others ...object.Hash) (Result, error) {
	var heads []Head
	for index, other := range others {
		heads = append(heads, Head{fmt.Sprint("head-", index), other})
	}
	return Merge(f.Context(), f.objects, f.graph, ours, heads, options)
}

func (f *fixture) mustMerge(options Options, ours object.Hash, others ...object.Hash) object.Hash {
	f.Helper()
	result, err := f.runMerge(options, ours, others...)
	if err != nil || result.Status == StatusConflict {
		f.Fatalf("merge: %+v, %v", result.Conflicts, err)
	}
	if result.Status == StatusMerged {
		isUnused := func(key string) bool { return slices.Contains(result.UnusedResolutions, key) }
		f.resolvedKeys[result.Commit] = slices.DeleteFunc(slices.Collect(maps.Keys(options.Resolutions)), isUnused)
	}
	return f.recordCommit(result.Commit)
}

func (f *fixture) getAncestors(heads []object.Hash) map[object.Hash]bool {
	ancestors := map[object.Hash]bool{}
	for _, head := range heads {
		maps.Copy(ancestors, f.ancestors[head])
	}
	return ancestors
}

// dropAncestors returns, in hash order, the commits that are no ancestor of another.
func (f *fixture) dropAncestors(commits []object.Hash) []object.Hash {
	sorted := slices.Compact(slices.SortedFunc(slices.Values(commits), object.Hash.Compare))
	return slices.DeleteFunc(sorted, func(hash object.Hash) bool {
		return slices.ContainsFunc(commits, func(other object.Hash) bool { return other != hash && f.ancestors[other][hash] })
	})
}

func (f *fixture) findBases(head object.Hash, others []object.Hash) []object.Hash {
	common := f.getAncestors(slices.DeleteFunc(slices.Clone(others), func(other object.Hash) bool { return other == head }))
	maps.DeleteFunc(common, func(hash object.Hash, _ bool) bool { return !f.ancestors[head][hash] })
	return f.dropAncestors(slices.Collect(maps.Keys(common)))
}

// mergeByBruteForce follows the specification on whole maps. A conflict is a unique value that
// starts with "!".
func (f *fixture) mergeByBruteForce(heads []object.Hash, set rules.Set) contents {
	result, ordered := contents{}, f.orderHeads(heads)
	for index, base := range f.listStepBases(ordered, set) {
		side := f.contents[ordered[index]]
		for _, key := range slices.Concat(slices.Collect(maps.Keys(base)), slices.Collect(maps.Keys(side))) {
			if side[key] != base[key] {
				result[key] = f.mergeKey(set.Find(key), base[key], result[key], side[key])
				base[key] = side[key] // visit each key once
			}
		}
	}
	maps.DeleteFunc(result, func(_, text string) bool { return text == "" })
	return result
}

// orderHeads returns the heads that are no ancestor of another, in step order.
func (f *fixture) orderHeads(heads []object.Hash) (ordered []object.Hash) {
	heads = f.dropAncestors(heads)
	pending := slices.Clone(heads)
	slices.SortStableFunc(pending, func(a, b object.Hash) int { return len(f.findBases(b, heads)) - len(f.findBases(a, heads)) })
	if f.isVersion2 && len(heads) > 2 && slices.Equal(heads, f.heads) {
		getRank := func(head object.Hash) []int64 {
			rank := []int64{0, int64(len(f.readCommit(head).Parents))}
			for _, base := range f.findBases(head, heads) {
				rank[0] = max(rank[0], f.readCommit(base).Generation)
			}
			return rank
		}
		index := slices.Index(pending, slices.MaxFunc(pending, func(a, b object.Hash) int { return slices.Compare(getRank(a), getRank(b)) }))
		pending = slices.Concat(pending[index:index+1], pending[:index], pending[index+1:])
	}
	for len(pending) > 0 {
		index := max(0, slices.IndexFunc(pending, func(head object.Hash) bool { return len(f.findBases(head, ordered)) > 0 }))
		ordered, pending = append(ordered, pending[index]), slices.Delete(pending, index, index+1)
	}
	return ordered
}

// mergeHeadsByBruteForce is mergeByBruteForce, with a conflict for each key of which a step replaces an equal
// change that its head does not share with every head that made it.
func (f *fixture) mergeHeadsByBruteForce(heads []object.Hash, set rules.Set) contents {
	f.isVersion2, f.heads = f.hasNestedBases(heads), f.dropAncestors(heads)
	defer func() { f.isVersion2 = false }()
	result, ordered := f.mergeByBruteForce(heads, set), f.orderHeads(heads)
	keys, bases := contents{}, f.listStepBases(ordered, set)
	for _, head := range ordered {
		maps.Copy(keys, f.contents[head])
	}
	for key := range keys {
		current, changeCount, isReplaced, isContended := "", 0, false, false
		for index, head := range ordered {
			base, side := bases[index][key], f.contents[head][key]
			if index > 0 && side == base {
				continue
			}
			if index > 0 && side == current {
				changeCount++
				continue
			}
			if isContended = base != current; isContended {
				break
			}
			if changeCount > 1 && slices.ContainsFunc(ordered[:index], func(earlier object.Hash) bool {
				return f.contents[earlier][key] == current && f.findPairBase(head, earlier, set)[key] != current
			}) {
				isReplaced = true
			}
			isReplaced = isReplaced || result[key] != current && f.isCoincidental(ordered[:index+1], bases, set, key, func(text string) string { return text })
			current, changeCount = side, 1
		}
		if set.Find(key) != nil && (isReplaced || isContended) {
			isReplaced = f.hasReplacedField(ordered, bases, set, key)
		}
		isUnwritten := !f.skipsProvenanceCheck && f.failsProvenanceCheck(ordered, bases, key, set)
		if isReplaced || isUnwritten {
			result[key] = "!replaced"
		}
		if f.isVersion2 && !isUnwritten && (isReplaced && (set.Find(key) == nil || !isContended) || f.hasBaseConflict(ordered, bases, key)) {
			result[key] = f.settleByBruteForce(ordered, key, set.Find(key) != nil)
			if result[key] == "" {
				delete(result, key)
			}
		}
	}
	return result
}

// hasReplacedField reports whether a step replaces the value that an earlier step gave a field of key's document,
// although an earlier head has that value from a commit which the step's head lacks.
func (f *fixture) hasReplacedField(ordered []object.Hash, bases []contents, set rules.Set, key string) bool {
	for field := range 3 {
		getField := func(document string) string {
			if len(document) < 18 {
				return document
			}
			return document[5+6*field:][:1]
		}
		wasSet := map[string]bool{}
		for index := 1; index < len(ordered); index++ {
			base, side := getField(bases[index][key]), getField(f.contents[ordered[index]][key])
			if base != side && wasSet[base] && slices.ContainsFunc(ordered[:index], func(earlier object.Hash) bool {
				shared := f.findPairBase(ordered[index], earlier, set)[key]
				return isConflict(shared) || getField(f.contents[earlier][key]) == base && getField(shared) != base
			}) {
				return true
			}
			if base != side && f.isCoincidental(ordered[:index+1], bases, set, key, getField) {
				return true
			}
			wasSet[side] = wasSet[side] || base != side
		}
	}
	return false
}

// isCoincidental reports whether an earlier step has set the part of key that getPart returns to its value in the last
// step's base, although neither the base tree of their two heads nor one of their bases has that value.
func (f *fixture) isCoincidental(ordered []object.Hash, bases []contents, set rules.Set, key string, getPart func(string) string) bool {
	last := len(ordered) - 1
	replaced := getPart(bases[last][key])
	for index, earlier := range ordered[:last] {
		shared := f.findBases(ordered[last], []object.Hash{earlier})
		hasValue := func(commit object.Hash) bool { return getPart(f.contents[commit][key]) == replaced }
		if len(shared) == 0 {
			shared = []object.Hash{{}}
		}
		isSet := index == 0 || getPart(bases[index][key]) != replaced
		if isSet && hasValue(earlier) && !slices.ContainsFunc(shared, hasValue) && !slices.Equal(shared, f.findBases(ordered[last], ordered[:last])) &&
			f.findPairBase(ordered[last], earlier, set)[key] != bases[last][key] {
			return true
		}
	}
	return false
}

func isConflict(text string) bool { return strings.HasPrefix(text, "!") }

func (f *fixture) mergeKey(rule *rules.Rule, base, left, right string) string {
	if left == base || left == right {
		return right
	}
	if rule != nil && left != "" && right != "" && !isConflict(base) && !isConflict(left) {
		if merged, err := rule.Merge([]byte(base), []byte(left), []byte(right)); err == nil {
			return string(merged)
		}
	}
	f.conflictCount++
	return fmt.Sprint("!", f.conflictCount)
}

func (f *fixture) pickCommits(random *rand.Rand, count, window int) (commits []object.Hash) {
	for range count {
		commits = append(commits, f.hashes[max(0, len(f.hashes)-1-random.IntN(window))])
	}
	return commits
}

// addRandomCommit merges parents, taking any side of a conflict, or edits a key of the only parent.
// There are few keys and few values, so that changes often coincide or collide.
func (f *fixture) addRandomCommit(random *rand.Rand, set rules.Set, parents ...object.Hash) object.Hash {
	edits := contents{}
	switch {
	case len(parents) > 1:
		for key := range f.contents[parents[0]] {
			edits[key] = ""
		}
		source := f.contents[parents[random.IntN(len(parents))]]
		for key, text := range f.mergeByBruteForce(parents, set) {
			if edits[key] = text; isConflict(text) {
				edits[key] = source[key]
			}
		}
	case len(parents) == 0:
		edits = contents{"k0": "0", "json0": `{"a":0,"b":0,"c":0}`}
	case random.IntN(3) > 0:
		edits[fmt.Sprint("k", random.IntN(1+random.IntN(12)))] = []string{"", "0", "1", "2"}[random.IntN(4)]
	default:
		document := []byte(f.contents[parents[0]]["json0"])
		document[5+6*random.IntN(3)] = byte('0' + random.IntN(3))
		edits["json0"] = string(document)
	}
	return f.addCommit(edits, parents...)
}

func (f *fixture) generateHistory(random *rand.Rand, set rules.Set, commitCount, window int) {
	for f.addRandomCommit(random, set); len(f.hashes) < commitCount; {
		parents := f.dropAncestors(f.pickCommits(random, []int{1, 1, 1, 2, 2, 3}[random.IntN(6)], window))
		if random.IntN(40) == 0 {
			parents = nil
		}
		f.addRandomCommit(random, set, parents...)
	}
}

// generateCrissCross makes every branch merge all branches in each round, so that bases nest deeply.
func (f *fixture) generateCrissCross(random *rand.Rand, set rules.Set, roundCount, branchCount int) {
	heads := slices.Repeat([]object.Hash{f.addRandomCommit(random, set)}, branchCount)
	for round := range roundCount {
		previous := slices.Clone(heads)
		for index := 0; round > 0 && index < len(heads); index++ {
			heads[index] = f.addRandomCommit(random, set, previous...)
		}
		for index := range heads {
			heads[index] = f.addRandomCommit(random, set, heads[index])
		}
	}
}

func TestMergeMatchesBruteForce(t *testing.T) {
	defer func(count int) { maxIndexedWriteCount = count }(maxIndexedWriteCount)
	defer func(limit int) { batchSizeLimit = limit }(batchSizeLimit)
	counts, batchSizeLimits := map[Status]int{}, []int{batchSizeLimit, 0, 1000, batchSizeLimit}
	for seed := range uint64(5000) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t)
		options := Options{AllowUnrelated: true}
		if seed%2 == 0 {
			options.Rules = rules.Set{{Pattern: "json*", Strategy: rules.JSON}}
		}
		window := 3 + random.IntN(6)
		if maxIndexedWriteCount = []int{0, 1, 100, 100, 100}[seed%5]; seed%3 == 0 {
			f.generateCrissCross(random, options.Rules, window/2+1, 2+random.IntN(2))
		} else {
			f.generateHistory(random, options.Rules, 5+random.IntN(22), window)
		}
		f.check(f.graph.Add(t.Context(), f.pickCommits(random, random.IntN(3), window)...))
		heads := f.pickCommits(random, 2+random.IntN(4), window)
		expected := f.mergeHeadsByBruteForce(heads, options.Rules)
		f.skipsProvenanceCheck = true
		unchecked := f.mergeHeadsByBruteForce(heads, options.Rules)

		if seed%7 == 0 {
			heads = append([]object.Hash{{}}, heads...) // a branch without commits
		}
		batchSizeLimit = batchSizeLimits[seed/2%4]
		result, err := f.runMerge(options, heads[0], heads[1:]...)
		f.check(err)
		counts[result.Status]++
		// The check relies on its invariant, which the merges of these histories can violate. Only then may it miss a value.
		for key, text := range expected {
			if isConflict(text) && !slices.Contains(listKeys(result.Conflicts), key) && f.hasUnwrittenValue(heads, key, options.Rules) {
				if expected[key] = unchecked[key]; expected[key] == "" {
					delete(expected, key)
				}
			}
		}
		expectedConflicts := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool { return !isConflict(expected[key]) })
		if conflicts := listKeys(result.Conflicts); !slices.Equal(conflicts, expectedConflicts) {
			t.Fatalf("seed %d: conflicts in %v, expected %v", seed, conflicts, expectedConflicts)
		}
		if result.Status == StatusConflict {
			f.checkConflicts(seed, result, heads[0])
		} else if actual := f.readTree(result.Tree); !maps.Equal(actual, expected) || result.Tree != f.writeTree(expected) {
			t.Fatalf("seed %d: merged to %v, expected %v", seed, actual, expected)
		}

		// Neither the order, nor the direction, nor an additional ancestor, nor the batch size may change the outcome.
		batchSizeLimit = batchSizeLimits[(seed/2+1)%4]
		heads = append(heads, slices.MinFunc(slices.Collect(maps.Keys(f.ancestors[heads[1]])), object.Hash.Compare))
		random.Shuffle(len(heads), func(i, j int) { heads[i], heads[j] = heads[j], heads[i] })
		options.DryRun, f.graph = true, graph.New(f.objects)
		shuffled, err := f.runMerge(options, heads[0], heads[1:]...)
		if err != nil || shuffled.Commit != result.Commit || !slices.Equal(listKeys(shuffled.Conflicts), expectedConflicts) {
			t.Fatalf("seed %d: another order gives %s, %v; expected %s", seed, shuffled.Commit, err, result.Commit)
		}
	}
	if counts[StatusMerged] < 1000 || counts[StatusConflict] < 500 {
		t.Errorf("the histories cover too little: %v", counts)
	}
}

// hasUnwrittenValue reports whether takesUnwrittenValue holds for a commit in the history of heads.
func (f *fixture) hasUnwrittenValue(heads []object.Hash, key string, set rules.Set) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(f.getAncestors(heads))), func(commit object.Hash) bool { return f.takesUnwrittenValue(commit, key, set) })
}

// takesUnwrittenValue reports whether commit replaces a parent's content of an element of key with one that no commit which that parent
// lacks has written.
func (f *fixture) takesUnwrittenValue(commit object.Hash, key string, set rules.Set) bool {
	for _, parent := range f.readCommit(commit).Parents {
		for _, getPart := range listParts(set.Find(key) != nil) {
			content := getPart(f.contents[commit][key])
			if content != getPart(f.contents[parent][key]) && !f.hasWrite(f.listOwn([]object.Hash{commit}, []object.Hash{parent}), set, key, getPart, content) {
				return true
			}
		}
	}
	return false
}

func listKeys(conflicts []Conflict) (keys []string) {
	for _, conflict := range conflicts {
		keys = append(keys, conflict.Key)
	}
	return keys
}

func (f *fixture) checkConflicts(seed uint64, result Result, ours object.Hash) {
	for _, conflict := range result.Conflicts {
		if conflict.Reason == "" || conflict.Ours != f.writeValue(f.contents[ours][conflict.Key]) ||
			!slices.ContainsFunc(conflict.Theirs, func(side Side) bool { return side.IsConflicting }) {
			f.Fatalf("seed %d: wrong or incomplete conflict %+v", seed, conflict)
		}
		for _, side := range conflict.Theirs {
			if side.Commit == ours || side.Value != f.writeValue(f.contents[side.Commit][conflict.Key]) {
				f.Fatalf("seed %d: wrong side %+v", seed, side)
			}
		}
	}
}
