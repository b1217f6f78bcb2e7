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

// This file is a model of version 2. It follows docs/format/merge.md on whole maps and the whole history. It reads no
// merge record, tree or commit graph, and merges the three fields of a document without a rule.

func (f *fixture) readCommit(hash object.Hash) *object.Commit {
	commit, err := object.ReadCommit(f.Context(), f.objects, hash)
	f.check(err)
	return commit
}

// listAllWrites returns the writes of key in the history of members, by generation and hash.
func (f *fixture) listAllWrites(members []object.Hash, key string) []object.Hash {
	writes := slices.DeleteFunc(slices.SortedFunc(maps.Keys(f.getAncestors(members)), object.Hash.Compare), func(commit object.Hash) bool {
		parents := f.readCommit(commit).Parents
		if len(parents) == 0 {
			parents = []object.Hash{{}}
		}
		return slices.ContainsFunc(parents, func(parent object.Hash) bool { return f.contents[parent][key] == f.contents[commit][key] })
	})
	slices.SortStableFunc(writes, func(a, b object.Hash) int { return int(f.readCommit(a).Generation) - int(f.readCommit(b).Generation) })
	return writes
}

func (f *fixture) isLackedByAny(members []object.Hash, commit object.Hash) bool {
	return slices.ContainsFunc(members, func(member object.Hash) bool { return !f.ancestors[member][commit] })
}

func (f *fixture) haveOtherValues(members []object.Hash, key string) bool {
	return slices.ContainsFunc(members, func(member object.Hash) bool { return f.contents[member][key] != f.contents[members[0]][key] })
}

func (f *fixture) findCurrentText(members []object.Hash, key string) string {
	isValue := map[string]bool{}
	for _, member := range members {
		isValue[f.contents[member][key]] = true
	}
	if len(isValue) > 1 {
		clear(isValue)
		writes := f.listAllWrites(members, key)
		for _, write := range writes {
			text := f.contents[write][key]
			if !slices.ContainsFunc(members, func(member object.Hash) bool { return f.ancestors[member][write] && f.contents[member][key] != text }) &&
				!slices.ContainsFunc(writes, func(other object.Hash) bool { return other != write && f.ancestors[other][write] }) {
				isValue[text] = true
			}
		}
		for _, member := range members {
			if text := f.contents[member][key]; !isValue[text] && !slices.ContainsFunc(writes, func(write object.Hash) bool {
				hasText := func(commit object.Hash) bool { return f.contents[commit][key] == text }
				return !f.ancestors[member][write] && slices.ContainsFunc(f.readCommit(write).Parents, hasText)
			}) {
				clear(isValue)
			}
		}
	}
	if len(isValue) != 1 {
		f.conflictCount++
		return fmt.Sprint("!", f.conflictCount)
	}
	return slices.Collect(maps.Keys(isValue))[0]
}

// fieldOffsets locates the values in a document of addRandomCommit.
var fieldOffsets = []int{5, 11, 17}

func mergeFields(base, left, right string) string {
	switch {
	case right == base || right == left:
		return left
	case left == base:
		return right
	case base == "" || left == "" || right == "" || isConflict(base) || isConflict(left):
		return "!fields"
	}
	merged := []byte(left)
	for _, offset := range fieldOffsets {
		if left[offset] == base[offset] {
			merged[offset] = right[offset]
		} else if right[offset] != base[offset] && right[offset] != left[offset] {
			return "!fields"
		}
	}
	return string(merged)
}

// replayByBruteForce returns the document with every edit. That is a conflict unless the edits of the whole document, or
// of each field, form a chain, and each member has that part in its final version, or as before the first edit that it lacks.
func (f *fixture) replayByBruteForce(members []object.Hash, key string) string {
	edits := slices.DeleteFunc(f.listAllWrites(members, key), func(write object.Hash) bool {
		return len(f.readCommit(write).Parents) > 1 || !f.isLackedByAny(members, write)
	})
	readBefore := func(edit object.Hash) string { return f.contents[f.readCommit(edit).Parents[0]][key] }
	countLacking := func(member object.Hash) int {
		return len(slices.DeleteFunc(slices.Clone(edits), func(edit object.Hash) bool { return f.ancestors[member][edit] }))
	}
	start := slices.MinFunc(members, func(a, b object.Hash) int { return countLacking(a) - countLacking(b) })
	merged := f.contents[start][key]
	for _, edit := range edits {
		if !f.ancestors[start][edit] && !isConflict(merged) {
			merged = mergeFields(readBefore(edit), merged, f.contents[edit][key])
		}
	}
	followsChain := func(start, end int) bool {
		getPart := func(document string) string { return document[start:end] }
		chain := slices.DeleteFunc(slices.Clone(edits), func(edit object.Hash) bool { return getPart(readBefore(edit)) == getPart(f.contents[edit][key]) })
		for index := 1; index < len(chain); index++ {
			if !f.ancestors[chain[index]][chain[index-1]] {
				return false
			}
		}
		return !slices.ContainsFunc(members, func(member object.Hash) bool {
			part, next := getPart(f.contents[member][key]), slices.IndexFunc(chain, func(edit object.Hash) bool { return !f.ancestors[member][edit] })
			return part != getPart(merged) && (next < 0 || part != getPart(readBefore(chain[next])))
		})
	}
	if isConflict(merged) || !followsChain(0, len(merged)) && slices.ContainsFunc(fieldOffsets, func(offset int) bool { return !followsChain(offset, offset+1) }) {
		return "!not replayed"
	}
	return merged
}

func (f *fixture) mergeBaseKeyByBruteForce(members []object.Hash, key string, hasRule bool) string {
	if len(members) == 0 {
		return ""
	}
	if !hasRule || !f.haveOtherValues(members, key) {
		return f.findCurrentText(members, key)
	}
	merged := f.replayByBruteForce(members, key)
	if !isConflict(merged) {
		return merged
	}
	ordered := f.orderHeads(members)
	merged = f.contents[ordered[0]][key]
	for index := 1; index < len(ordered) && !isConflict(merged); index++ {
		base := f.mergeBaseKeyByBruteForce(f.findBases(ordered[index], ordered[:index]), key, hasRule)
		merged = mergeFields(base, merged, f.contents[ordered[index]][key])
	}
	return merged
}

// listStepBases returns the base tree of each step.
func (f *fixture) listStepBases(ordered []object.Hash, set rules.Set) (bases []contents) {
	left := contents{} // a contended key has a conflict here, whether or not a rule merges it
	for index, head := range ordered {
		var base contents
		if commits := f.findBases(head, ordered[:index]); f.isVersion2 && len(commits) > 0 {
			base = f.findNestedBase(head, ordered[:index], left, set)
		} else {
			base = f.mergeByBruteForce(commits, set)
		}
		keys := maps.Clone(base)
		maps.Copy(keys, f.contents[head])
		for key := range keys {
			if side := f.contents[head][key]; side != base[key] {
				left[key] = f.mergeKey(nil, base[key], left[key], side)
			}
		}
		bases = append(bases, base)
	}
	return bases
}

func (f *fixture) findPairBase(head, other object.Hash, set rules.Set) contents {
	bases := f.findBases(head, []object.Hash{other})
	if len(bases) > 0 && f.isVersion2 || len(f.listMultipleBases(bases)) > 0 {
		return f.findNestedBase(head, []object.Hash{other}, f.contents[other], set)
	}
	return f.mergeByBruteForce(bases, set)
}

// listOwn returns the ancestors of heads that others lack, by generation and hash.
func (f *fixture) listOwn(heads, others []object.Hash) []object.Hash {
	isCommon := f.getAncestors(others)
	own := slices.DeleteFunc(slices.SortedFunc(maps.Keys(f.getAncestors(heads)), object.Hash.Compare), func(commit object.Hash) bool { return isCommon[commit] })
	slices.SortStableFunc(own, func(a, b object.Hash) int { return int(f.readCommit(a).Generation) - int(f.readCommit(b).Generation) })
	return own
}

// listRuns returns the contents before and after each run of own.
func (f *fixture) listRuns(own []object.Hash) (runs [][2]contents) {
	isOrdinary := func(commit object.Hash) bool {
		return slices.Contains(own, commit) && len(f.readCommit(commit).Parents) < 2
	}
	isContinued := func(commit object.Hash) bool {
		children := slices.DeleteFunc(slices.Clone(own), func(child object.Hash) bool { return !slices.Contains(f.readCommit(child).Parents, commit) })
		return isOrdinary(commit) && len(children) == 1 && isOrdinary(children[0])
	}
	for _, last := range own {
		if isOrdinary(last) && !isContinued(last) {
			start := append(f.readCommit(last).Parents, object.Hash{})[0]
			for isContinued(start) {
				start = append(f.readCommit(start).Parents, object.Hash{})[0]
			}
			runs = append(runs, [2]contents{f.contents[start], f.contents[last]})
		}
	}
	return runs
}

// listParts returns a function for each element of a value, which returns its content.
func listParts(hasRule bool) (parts []func(string) string) {
	if !hasRule {
		return append(parts, func(text string) string { return text })
	}
	for _, offset := range fieldOffsets {
		parts = append(parts, func(document string) string {
			if document == "" || isConflict(document) {
				return document
			}
			return document[offset:][:1]
		})
	}
	return parts
}

// hasRunWrite is hasWrite for the runs of own only.
func (f *fixture) hasRunWrite(own []object.Hash, key string, getPart func(string) string, content string) bool {
	return slices.ContainsFunc(f.listRuns(own), func(run [2]contents) bool { return getPart(run[0][key]) != content && getPart(run[1][key]) == content })
}

// hasWrite reports whether a run or a merge among own has given content to the element of key that getPart returns.
func (f *fixture) hasWrite(own []object.Hash, set rules.Set, key string, getPart func(string) string, content string) bool {
	hasContent := func(commit object.Hash) bool { return getPart(f.contents[commit][key]) == content }
	return f.hasRunWrite(own, key, getPart, content) || slices.ContainsFunc(own, func(commit object.Hash) bool {
		parents := f.readCommit(commit).Parents
		if len(parents) < 2 || !hasContent(commit) || !slices.ContainsFunc(parents, hasContent) {
			return len(parents) > 1 && hasContent(commit)
		}
		return slices.Contains(f.resolvedKeys[commit], key) && slices.ContainsFunc(parents, func(parent object.Hash) bool {
			return !hasContent(parent) && (set.Find(key) == nil || !slices.ContainsFunc(parents, func(source object.Hash) bool {
				defer func(isVersion2 bool) { f.isVersion2 = isVersion2 }(f.isVersion2)
				f.isVersion2 = f.readCommit(commit).MergeRecord[0] == nestedVersion
				return hasContent(source) && getPart(f.findPairBase(parent, source, set)[key]) == getPart(f.contents[parent][key]) &&
					f.hasWrite(f.listOwn([]object.Hash{source}, []object.Hash{parent}), set, key, getPart, content)
			}))
		})
	})
}

// failsProvenanceCheck reports whether a step keeps one side's content of an element of key, which none of that side's own commits has written.
func (f *fixture) failsProvenanceCheck(ordered []object.Hash, bases []contents, key string, set rules.Set) bool {
	for _, getPart := range listParts(set.Find(key) != nil) {
		left := getPart(f.contents[ordered[0]][key])
		for index := 1; index < len(ordered); index++ {
			base, right := getPart(bases[index][key]), getPart(f.contents[ordered[index]][key])
			winners, losers := ordered[:index], ordered[index:index+1]
			if f.hasBaseConflict(ordered[:index], bases, key) {
				break
			} else if left == right {
				continue
			} else if left == base {
				left, winners, losers = right, losers, winners
			} else if right != base {
				break
			}
			if len(f.findBases(ordered[index], ordered[:index])) > 1 && !f.hasWrite(f.listOwn(winners, losers), set, key, getPart, left) {
				return true
			}
		}
	}
	return false
}

// settleByBruteForce is step 5 for a key whose base is a conflict.
func (f *fixture) settleByBruteForce(heads []object.Hash, key string, hasRule bool) string {
	if !hasRule {
		current := f.findCurrentText(heads, key)
		winners := slices.DeleteFunc(slices.Clone(heads), func(head object.Hash) bool { return f.contents[head][key] != current })
		for _, head := range heads {
			isEdited := slices.ContainsFunc(f.listAllWrites(heads, key), func(write object.Hash) bool {
				parents := append(f.readCommit(write).Parents, object.Hash{})
				return !f.ancestors[head][write] && len(parents) <= 2 && f.contents[parents[0]][key] == f.contents[head][key]
			})
			if !isEdited && slices.ContainsFunc(f.listOwn([]object.Hash{head}, winners), func(commit object.Hash) bool {
				resolvedKeys, hasRecord := f.resolvedKeys[commit]
				return len(f.readCommit(commit).Parents) > 1 && (!hasRecord || slices.Contains(resolvedKeys, key))
			}) {
				return "!resolved otherwise"
			}
			own := f.listOwn(heads, []object.Hash{head})
			if !slices.Contains(winners, head) && !f.hasRunWrite(own, key, listParts(false)[0], current) &&
				!slices.ContainsFunc(f.listAllWrites(heads, key), func(write object.Hash) bool {
					return slices.Contains(own, write) && len(f.readCommit(write).Parents) > 1 && f.contents[write][key] == current
				}) {
				return "!not written"
			}
		}
		return current
	}
	merged := f.replayByBruteForce(heads, key)
	for _, getPart := range listParts(hasRule) {
		for _, head := range heads {
			if getPart(f.contents[head][key]) != getPart(merged) && !f.hasRunWrite(f.listOwn(heads, []object.Hash{head}), key, getPart, getPart(merged)) {
				return "!not written"
			}
		}
	}
	return merged
}

// findNestedBase returns the base tree of version 2 for merging head into left, which is the merge of earlier.
func (f *fixture) findNestedBase(head object.Hash, earlier []object.Hash, left contents, set rules.Set) contents {
	bases, own, side, other := f.findBases(head, earlier), f.listOwn([]object.Hash{head}, earlier), f.contents[head], left
	if earlierOwn := f.listOwn(earlier, []object.Hash{head}); len(earlier) == 1 && len(earlierOwn) < len(own) {
		own, side, other = earlierOwn, left, f.contents[head]
	}
	runs := f.listRuns(own)
	merged := contents{}
	for commit := range f.getAncestors(append(slices.Clone(earlier), head)) {
		maps.Copy(merged, f.contents[commit])
	}
	for key := range merged {
		current, isWritten := other[key], false
		isRegular := !slices.ContainsFunc(own, func(commit object.Hash) bool { return f.mayDecideKey(commit, key) })
		for _, run := range runs {
			if run[0][key] != run[1][key] {
				current, isWritten, isRegular = run[1][key], true, isRegular && current == run[0][key]
			}
		}
		if isRegular && !isWritten {
			merged[key] = side[key]
		} else if isRegular && current == side[key] {
			merged[key] = other[key]
		} else if merged[key] = f.mergeBaseKeyByBruteForce(bases, key, set.Find(key) != nil); isWritten && current == side[key] && current == merged[key] && current != other[key] ||
			set.Find(key) == nil && f.haveOtherValues(bases, key) && f.mayBeResolved(key) {
			f.conflictCount++
			merged[key] = fmt.Sprint("!", f.conflictCount)
		}
	}
	return merged
}

// mayDecideKey reports whether commit is a merge that writes or resolves key, or that has no record and differs there from a parent.
func (f *fixture) mayDecideKey(commit object.Hash, key string) bool {
	parents := f.readCommit(commit).Parents
	resolvedKeys, hasRecord := f.resolvedKeys[commit]
	isWrite := !slices.ContainsFunc(parents, func(parent object.Hash) bool { return f.contents[parent][key] == f.contents[commit][key] })
	return len(parents) > 1 && (isWrite || slices.Contains(resolvedKeys, key) || !hasRecord && f.haveOtherValues(append(parents, commit), key))
}

func (f *fixture) mayBeResolved(key string) bool {
	for commit := range f.getAncestors(f.heads) {
		resolvedKeys, hasRecord := f.resolvedKeys[commit]
		if len(f.readCommit(commit).Parents) > 1 && f.isLackedByAny(f.heads, commit) && (!hasRecord || slices.Contains(resolvedKeys, key)) {
			return true
		}
	}
	return false
}

// hasBaseConflict reports whether a step that changes key has a conflict as its base.
func (f *fixture) hasBaseConflict(ordered []object.Hash, bases []contents, key string) bool {
	current, isContended := f.contents[ordered[0]][key], false
	for index := 1; index < len(ordered); index++ {
		switch base, side := bases[index][key], f.contents[ordered[index]][key]; {
		case side == base || !isContended && side == current:
		case isConflict(base):
			return true
		default:
			current, isContended = side, isContended || base != current
		}
	}
	return false
}

// listMultipleBases returns the bases of each step of a merge of heads that has several.
func (f *fixture) listMultipleBases(heads []object.Hash) (baseSets [][]object.Hash) {
	ordered := f.orderHeads(heads)
	for index, head := range ordered {
		if bases := f.findBases(head, ordered[:index]); len(bases) > 1 {
			baseSets = append(baseSets, bases)
		}
	}
	return baseSets
}

func (f *fixture) hasNestedBases(heads []object.Hash) bool {
	return slices.ContainsFunc(f.listMultipleBases(heads), func(bases []object.Hash) bool { return len(f.listMultipleBases(bases)) > 0 })
}

// Labs commit and merge each other, and settle each conflict with the value of any head, or with a new one. Few values
// recur in few keys. The history has real merge records.
func TestVersion2MatchesItsModel(t *testing.T) {
	defer func(count int) { maxIndexedWriteCount = count }(maxIndexedWriteCount)
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*historyCount/2; seed++ {
		random, f := rand.New(rand.NewPCG(seed, 3)), newFixture(t)
		maxIndexedWriteCount = []int{100, 100, 0}[seed%3] // with 0, no commit's writes are indexed
		set := rules.Set{{Pattern: "json*", Strategy: rules.JSON}}
		labs := slices.Repeat([]object.Hash{f.addRandomCommit(random, nil)}, 3+random.IntN(2))
		for range 6 {
			for index := range labs {
				for range 1 + random.IntN(2) {
					labs[index] = f.addRandomCommit(random, nil, labs[index])
				}
			}
			previous := slices.Clone(labs)
			for index := range labs {
				heads := []object.Hash{previous[index], previous[random.IntN(len(labs))], previous[random.IntN(len(labs))]}
				result, kind := f.checkVersion2(seed, heads, Options{Rules: set})
				counts[kind]++
				options := Options{Rules: set, Resolutions: map[string]Resolution{}, DiscardCleanEdits: true}
				for _, conflict := range result.Conflicts {
					source := append(heads, f.hashes[0])[random.IntN(len(heads)+1)]
					options.Resolutions[conflict.Key] = Resolution{Value: f.writeValue(f.contents[source][conflict.Key])}
				}
				labs[index] = f.mustMerge(options, heads[0], heads[1:]...)
				f.checkProvenanceInvariant(seed, labs[index], set)
			}
			f.checkVersion2(seed, []object.Hash{labs[0], labs[1], labs[2]}, Options{Rules: set}) // heads that are merges
		}
	}
	if t.Log(counts); counts["not nested"] < 500 || counts["same tree"] < 200 || counts["conflict"] < 200 || counts["no longer a conflict"] < 20 ||
		counts["not modelled"] > counts["same tree"]/1000 {
		t.Errorf("the histories cover too little: %v", counts)
	}
}

// checkProvenanceInvariant requires of commit what the provenance check of each later merge assumes.
func (f *fixture) checkProvenanceInvariant(seed uint64, commit object.Hash, set rules.Set) {
	keys := maps.Clone(f.contents[commit])
	for _, parent := range f.readCommit(commit).Parents {
		maps.Copy(keys, f.contents[parent])
	}
	for key := range keys {
		if f.takesUnwrittenValue(commit, key, set) {
			f.Fatalf("seed %d: the last merge gives %s a value without a write:\n%s", seed, key, f.describeKey(key, commit))
		}
	}
}

func TestBaseValueOfOneKeyEqualsThatOfTheBaseTree(t *testing.T) {
	comparedCount := 0
	for seed := range uint64(40) {
		random, f := rand.New(rand.NewPCG(seed, 4)), newFixture(t)
		options := Options{Rules: rules.Set{{Pattern: "json*", Strategy: rules.JSON}}, DiscardCleanEdits: true}
		labs := slices.Repeat([]object.Hash{f.addRandomCommit(random, nil)}, 4)
		for range 24 {
			index := random.IntN(len(labs))
			head, other := f.addRandomCommit(random, nil, labs[index]), f.addRandomCommit(random, nil, labs[random.IntN(len(labs))])
			m := newMerger(f.objects, head, nil, options)
			m.graph, m.heads, m.isVersion2 = f.graph, []object.Hash{head, other}, true
			pair, err := m.findPairBase(t.Context(), head, other)
			f.check(err)
			root, err := m.findBaseTree(t.Context(), head, other)
			f.check(err)
			for key := range f.contents[head] {
				expected, _, err := tree.Get(t.Context(), m.cache.objects, root, []byte(key))
				f.check(err)
				if actual, isComputed, err := m.computeNestedBaseValue(t.Context(), pair.step, other, []byte(key)); actual != expected || !isComputed || err != nil {
					t.Fatalf("seed %d: the base value of %s is %v, %v, %v; expected %v", seed, key, actual, isComputed, err, expected)
				}
				comparedCount++
			}
			result, err := f.runMerge(options, head, other)
			f.check(err)
			resolved := options
			resolved.Resolutions = map[string]Resolution{}
			for _, conflict := range result.Conflicts {
				resolved.Resolutions[conflict.Key] = Resolution{Value: f.writeValue(f.contents[[]object.Hash{head, other}[random.IntN(2)]][conflict.Key])}
			}
			labs[index] = f.mustMerge(resolved, head, other)
		}
	}
	if comparedCount < 1000 {
		t.Errorf("the histories have %d keys to compare, expected at least 1,000", comparedCount)
	}
}

// checkVersion2 compares a merge with the model, and says how it differs from the recursion of version 1.
func (f *fixture) checkVersion2(seed uint64, heads []object.Hash, options Options) (_ Result, kind string) {
	result, err := f.runMerge(options, heads[0], heads[1:]...)
	if f.check(err); !f.hasNestedBases(heads) {
		if result.Status == StatusMerged && f.readCommit(result.Commit).MergeRecord[0] != algorithmVersion {
			f.Fatalf("seed %d: a merge without nested bases does not record version 1", seed)
		}
		return result, "not nested"
	}
	released, expected := f.mergeByBruteForce(heads, options.Rules), f.mergeHeadsByBruteForce(heads, options.Rules)
	// The model of the check of replaced fields also refuses some right merges, under one in 1,000. The check is no part of version 2.
	if isConflict(expected["json0"]) && !slices.Contains(listKeys(result.Conflicts), "json0") {
		f.isVersion2 = true
		if ordered := f.orderHeads(heads); !f.failsProvenanceCheck(ordered, f.listStepBases(ordered, options.Rules), "json0", options.Rules) {
			expected["json0"] = f.mergeByBruteForce(heads, options.Rules)["json0"]
		}
		f.isVersion2 = false
	}
	// In the other direction, it misses a conflict of that check in about one of 30,000 merges.
	if index := slices.Index(listKeys(result.Conflicts), "json0"); index >= 0 && !isConflict(expected["json0"]) &&
		strings.HasPrefix(result.Conflicts[index].Reason, replacedChangeReason+";") {
		expected["json0"] = "!not modelled"
		defer func() { kind = "not modelled" }()
	}
	expectedConflicts := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool { return !isConflict(expected[key]) })
	if conflicts := listKeys(result.Conflicts); !slices.Equal(conflicts, expectedConflicts) {
		key := slices.DeleteFunc(slices.Concat(conflicts, expectedConflicts), func(key string) bool {
			return slices.Contains(conflicts, key) == slices.Contains(expectedConflicts, key)
		})[0]
		f.Fatalf("seed %d: conflicts %+v, expected %v:\n%s", seed, result.Conflicts, expected, f.describeKey(key, heads...))
	}

	f.checkOrderAndRulesDigest(seed, heads, options, result)

	// Neither the direction, nor the index of the commit graph, nor the prefetches of a lazy clone, nor the cache of earlier merges may change the outcome.
	f.check(f.graph.Add(f.Context(), heads...))
	options.IsLazy, options.Files = true, f.files
	reversed, err := Merge(f.Context(), f.objects, graph.New(f.objects), heads[2], []Head{{Commit: heads[1]}, {Commit: heads[0]}}, options)
	switch isReleasedConflict := slices.ContainsFunc(slices.Collect(maps.Values(released)), isConflict); {
	case err != nil || reversed.Commit != result.Commit:
		f.Fatalf("seed %d: another order gives %s, %v; expected %s", seed, reversed.Commit, err, result.Commit)
	case result.Status == StatusConflict && isReleasedConflict:
		return result, "conflict"
	case result.Status == StatusConflict:
		return result, "new conflict"
	case result.Tree != f.writeTree(expected) || f.readCommit(result.Commit).MergeRecord[0] != nestedVersion:
		f.Fatalf("seed %d: merged to %v, expected %v and version 2", seed, f.readTree(result.Tree), expected)
	case isReleasedConflict:
		return result, "no longer a conflict"
	case f.writeTree(released) != result.Tree:
		return result, "other tree"
	}
	return result, "same tree"
}

// checkOrderAndRulesDigest checks two parts of a merge of version 2 that rarely or never change its tree.
func (f *fixture) checkOrderAndRulesDigest(seed uint64, heads []object.Hash, options Options, result Result) {
	f.isVersion2 = true
	defer func() { f.isVersion2 = false }()
	ordered, m := f.orderHeads(f.heads), newMerger(f.objects, object.Hash{}, nil, options)
	m.graph = f.graph
	steps, err := m.findIndependentHeads(f.Context(), heads)
	if f.check(err); len(steps) > 2 {
		if steps, err = m.planNestedSteps(f.Context(), steps); err != nil || !slices.Equal(listHeads(steps), ordered) {
			f.Fatalf("seed %d: the order is %.8s, %v; expected %.8s", seed, listHeads(steps), err, ordered)
		}
	}
	if result.Status == StatusMerged && f.hasBaseConflict(ordered, f.listStepBases(ordered, options.Rules), "json0") {
		if _, hasAppliedRule, _ := decodeRecord(f.readCommit(result.Commit).MergeRecord); !hasAppliedRule {
			f.Fatalf("seed %d: the record of a merge with a replay has no rules digest", seed)
		}
	}
}

// Two analysts settle one conflict in opposite ways, and one of them then edits another field.
func TestOppositeResolutionsConflictInVersion2(t *testing.T) {
	for _, set := range []rules.Set{nil, {{Pattern: "k", Strategy: rules.JSON}}} {
		f, options := newFixture(t), Options{Rules: set}
		root := f.addCommit(contents{"k": `{"a":0,"b":0}`})
		left, right := f.addCommit(nil, root), f.addCommit(nil, root)
		for _, texts := range [][2]string{{`{"a":0,"b":0}`, `{"a":0,"b":0}`}, {`{"a":1,"b":0}`, `{"a":2,"b":0}`}} {
			left, right = f.addCommit(contents{"k": texts[0]}, f.addCommit(nil, left, right)), f.addCommit(contents{"k": texts[1]}, f.addCommit(nil, right, left))
		}
		left, right = f.addCommit(nil, left, right), f.addCommit(nil, right, left)
		if !f.hasNestedBases([]object.Hash{left, right}) {
			t.Fatal("the bases are not nested")
		}
		f.expectConflict(options, "k", "common ancestors conflict", left, right)
		edited := f.addCommit(contents{"k": `{"a":1,"b":5}`}, left)
		f.expectConflict(options, "k", "common ancestors conflict", edited, right)
	}
}

// addCrissCross returns two heads that descend from root, and whose descendants' merges of each other have nested bases.
func (f *fixture) addCrissCross(root object.Hash) (left, right object.Hash) {
	left, right = root, root
	for range 2 {
		left, right = f.addCommit(nil, left), f.addCommit(nil, right)
		left, right = f.mustMerge(Options{}, f.addCommit(nil, left), right), f.mustMerge(Options{}, f.addCommit(nil, right), left)
	}
	return left, right
}

// One analyst resolves a conflict with a side's value, and another with a new one.
func TestResolutionWithANewValueConflictsWithAConcurrentOne(t *testing.T) {
	for _, editCount := range []int{0, 1} {
		f := newFixture(t)
		left, right := f.addCrissCross(f.addCommit(contents{"k": "0"}))
		left, right = f.addCommit(contents{"k": "1"}, left), f.addCommit(contents{"k": "2"}, right)
		taken := f.mustMerge(Options{Resolutions: map[string]Resolution{"k": {Take: TakeOurs}}}, left, right)
		written := f.mustMerge(Options{Resolutions: map[string]Resolution{"k": {Value: f.writeValue("3")}}}, left, right)
		for range editCount {
			written = f.addCommit(contents{"k": "4"}, written)
		}
		f.expectConflict(Options{}, "k", "common ancestors conflict", taken, written)
		if _, kind := f.checkVersion2(0, []object.Hash{taken, written, left}, Options{}); kind != "conflict" {
			t.Errorf("the comparison with the model gives %q, expected a conflict in both versions", kind)
		}
	}
}

// No run of the own side changes the keys, so only the writes of its merge show that it disagrees with the other side.
func TestWritesOfAnOwnMergeCountIfTheyAreNotIndexed(t *testing.T) {
	defer func(count int) { maxIndexedWriteCount = count }(maxIndexedWriteCount)
	for _, maxIndexedWriteCount = range []int{100, 0} {
		f := newFixture(t)
		left, right := f.addCrissCross(f.addCommit(contents{"json": `{"a":0,"b":0}`, "k": "0"}))
		left, right = f.addCommit(contents{"json": `{"a":1,"b":0}`, "k": "1"}, left), f.addCommit(contents{"json": `{"a":0,"b":1}`, "k": "2"}, right)
		own := f.mustMerge(Options{Rules: rules.Set{{Pattern: "json", Strategy: rules.JSON}}, Resolutions: map[string]Resolution{"k": {Take: TakeOurs}}}, left, right)
		other := f.addEmptyCommits(f.mustMerge(Options{Resolutions: map[string]Resolution{"json": {Take: TakeOurs}, "k": {Take: TakeOurs}}}, right, left), 2)
		f.expectConflict(Options{}, "k", "", own, other)
		f.expectConflict(Options{}, "json", "", own, other)
	}
}

// A resolution that restores the value of a replaced write is no write, and does not make that one current again.
func TestReplacedWriteIsNotCurrentAfterAResolutionRestoresItsValue(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{"k": "0"})
	write := f.addCommit(contents{"k": "1"}, root)
	restored := f.addCommit(contents{"k": "1"}, f.addCommit(nil, write), f.addCommit(contents{"k": "2"}, write))
	members, m := []object.Hash{restored, f.addCommit(nil, root)}, newMerger(f.objects, object.Hash{}, nil, Options{})
	m.graph = f.graph
	f.check(m.cache.readCommits(t.Context(), members))
	d := m.getDivergence(members)
	current, err := m.findCurrentValue(t.Context(), d, "k", []value.Ref{f.writeValue("1"), f.writeValue("0")})
	if err != nil || current != m.nested.conflict || !isConflict(f.findCurrentText(members, "k")) {
		t.Errorf("the current value is %v, %v; expected a conflict", current, err)
	}
}
