package merge

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// After two equal changes and a revert of one, a key's value depends on the order of the merges. Such a value can differ from a
// computed base tree, and then looks like a change. The provenance check therefore keeps this invariant: a step replaces one side's
// value only with a value that a commit which that side lacks has written or resolved.
//
// By induction, a commit has either the value of any given ancestor, or one that was written since that ancestor. So a step with one
// base needs no check. In a step with several, a value without such a write is either that of one chosen base, the reference, or was
// written by a common commit that the reference lacks. This file finds the keys that get such a value.
//
// That search sees only the net change of each run, so every part of a merge must count writes in the same way: see isWrittenForAll.

// unwrittenBase is the sentinel that replaces a key's value in the base of a step that fails the check. Only a resolution settles such
// a key, so the check cannot change the hash of a clean merge.
var unwrittenBase = makeSentinel(math.MaxUint64)

// commonChanges describes the ancestors of a step's bases that reference lacks. A merge has seen a value within a run only if the
// history forks there, so those runs end at every fork among the ancestors of the heads.
type commonChanges struct {
	commitRuns
	reference object.Hash
}

// stepCheck is the provenance check of one step.
type stepCheck struct {
	index int
	// heads and roots describe the two sides: the earlier heads, and the step's head.
	heads [2][]object.Hash
	roots [2]object.Hash
	// base and result are the base tree, and the tree after the step.
	base, result object.Hash
	commonChanges
	// candidates has the keys that may get a value without a write.
	candidates map[string]*candidateKey
}

// candidateKey is a key that a step changes, and in which a common commit differs from the base tree.
type candidateKey struct {
	base  value.Ref
	sides [2]value.Ref
	// writes has the values before and after each of those commits.
	writes [][2]value.Ref
}

// checkProvenance makes the keys that fail the provenance check contended.
func (c *foldChecker) checkProvenance(ctx context.Context) error {
	var checks []*stepCheck
	for index, current := range c.folded.steps {
		if len(current.bases) > 1 {
			checks = append(checks, &stepCheck{
				index: index, heads: [2][]object.Hash{listHeads(c.folded.steps[:index]), {current.head}}, candidates: map[string]*candidateKey{}, commonChanges: c.merger.commonChanges[index],
				roots: [2]object.Hash{c.roots[index-1], c.merger.cache.getTree(current.head)}, base: c.folded.trees[index-1].Base, result: c.roots[index],
			})
		}
	}
	if len(checks) == 0 {
		return nil
	}
	set, _, err := c.merger.getRules(ctx, c.folded)
	if err == nil {
		err = c.merger.findCandidates(ctx, checks, set)
	}
	for _, check := range checks {
		unwrittenKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(check.candidates)), func(key string) bool {
			isUnwritten := false
			if err == nil {
				isUnwritten, err = c.merger.takesUnwrittenValue(ctx, c.folded, check, key, c.merger.newContentMerger(key, set))
			}
			return !isUnwritten
		})
		if err == nil {
			err = c.contendKeys(ctx, check.index, unwrittenBase, unwrittenKeys...)
		}
	}
	return err
}

// findCandidates sets the candidates of checks.
func (m *merger) findCandidates(ctx context.Context, checks []*stepCheck, set rules.Set) error {
	merges := slices.Concat(sliceutil.Map(checks, func(check *stepCheck) []object.Hash { return check.merges })...)
	if err := m.readWriteSets(ctx, sliceutil.RemoveDuplicates(merges)); err != nil {
		return err
	}
	var mutex sync.Mutex
	var searches []func(ctx context.Context) error
	for _, check := range checks {
		// changes has at least the keys to which the tree written gives a new value after the tree before.
		addSearch := func(changes iter.Seq2[tree.Change, error], before, written object.Hash) {
			searches = append(searches, func(ctx context.Context) error {
				return check.addCandidates(ctx, m.cache.objects, &mutex, set, changes, before, written)
			})
		}
		reference := m.cache.getTree(check.reference)
		addSearch(tree.DiffFromBoth(ctx, m.cache.objects, reference, check.result, check.base), check.base, reference)
		for _, run := range check.runs {
			addSearch(tree.DiffFromBoth(ctx, m.cache.objects, run.Base, check.base, run.Side), run.Base, run.Side)
		}
		for _, commit := range check.merges {
			for _, changes := range m.listChangesOfMerges(ctx, []object.Hash{commit}) {
				addSearch(changes, check.base, m.cache.getTree(commit))
			}
		}
	}
	if err := m.runReads(ctx, len(searches), func(ctx context.Context, index int) error { return searches[index](ctx) }); err != nil {
		return err
	}
	return m.runReads(ctx, len(checks), func(ctx context.Context, index int) error { return m.readCandidates(ctx, checks[index], set) })
}

// selectReference returns the common commits for the base with the most ancestors, among a sample of them. Any base would be correct, but
// one that has pulled a day earlier lacks a day of the fleet.
func (m *merger) selectReference(ctx context.Context, bases []object.Hash) (graph.Range, error) {
	const maxSampleCount = 64
	sample := slices.SortedFunc(slices.Values(bases), func(a, b object.Hash) int {
		return cmp.Or(len(m.cache.commits[b].Parents)-len(m.cache.commits[a].Parents), m.cache.compareCommits(b, a))
	})
	// Each round keeps the bases with more ancestors than the first. A comparison counts only up to the shorter side.
	for sample = sample[:min(len(sample), maxSampleCount)]; len(sample) > 1; {
		first, isFuller := sample[:1], make([]bool, len(sample))
		err := m.runReads(ctx, len(sample)-1, func(_ context.Context, index int) error {
			other := sample[index+1 : index+2]
			shorter, err := selectSmallestRange(ctx, m.indexedGraph, []graph.Range{{Heads: other, Others: first}, {Heads: first, Others: other}})
			isFuller[index+1] = shorter.Heads[0] == first[0]
			return err
		})
		if err != nil {
			return graph.Range{}, err
		}
		var fuller []object.Hash
		for index, base := range sample {
			if isFuller[index] {
				fuller = append(fuller, base)
			}
		}
		if sample = fuller; fuller == nil {
			sample = first
		}
	}
	return graph.Range{Heads: bases, Others: sample}, nil
}

// addCandidates adds the keys of changes in which both the tree written and the result differ from the base tree: equally, unless the key has
// a rule. A manifest decides its segments, so those are no candidates. mutex guards c.candidates.
func (c *stepCheck) addCandidates(
	ctx context.Context, objects object.Reader, mutex *sync.Mutex, set rules.Set, changes iter.Seq2[tree.Change, error], before, written object.Hash,
) error {
	for batch, err := range pipeline.Group(changes, lookupBatchSize, pipeline.CountOne) {
		keys := listChangedKeys(batch)
		readValues := func(root object.Hash) (values map[string]value.Ref) {
			if err == nil && len(keys) > 0 {
				values, err = tree.GetMany(ctx, objects, root, keys)
			}
			return values
		}
		bases, results := readValues(c.base), readValues(c.result)
		keys = slices.DeleteFunc(keys, func(key string) bool {
			_, isSegment := segment.CutKey(key)
			return isSegment || isSentinel(bases[key]) || results[key] == bases[key]
		})
		values := readValues(written)
		keys = slices.DeleteFunc(keys, func(key string) bool {
			return values[key] == bases[key] || values[key] != results[key] && set.Find(key) == nil
		})
		previous := readValues(before)
		if err != nil {
			return err
		}
		mutex.Lock()
		for _, key := range keys {
			if c.candidates[key] == nil {
				c.candidates[key] = &candidateKey{base: bases[key]}
			}
			c.candidates[key].writes = append(c.candidates[key].writes, [2]value.Ref{previous[key], values[key]})
		}
		mutex.Unlock()
	}
	return nil
}

// readCandidates sets the sides of the candidates of check, deletes those that need no further check, and downloads the values that
// the rules of the others read.
func (m *merger) readCandidates(ctx context.Context, check *stepCheck, set rules.Set) (err error) {
	if len(check.candidates) == 0 {
		return nil
	}
	// In version 2, the step usually takes the own side's whole value, to which the own runs lead from the other side's.
	objects, ownSide, replayed := newScratch(m.cache.objects), 0, tree.EmptyRoot
	own := m.nested.ownChanges[joinHashes(slices.Concat(check.heads[1], check.heads[0]))]
	if m.isVersion2 {
		if own.head == check.heads[1][0] {
			ownSide = 1
		}
		if replayed, _, err = m.applyRuns(ctx, objects, check.roots[1-ownSide], own.runs); err != nil {
			return err
		}
	}
	reader := commitCache{objects: objects}
	values, err := reader.readValues(ctx, append(check.roots[:], replayed), slices.Collect(maps.Keys(check.candidates)))
	if err != nil {
		return err
	}
	var refs []value.Ref
	for key, candidate := range check.candidates {
		candidate.sides = [2]value.Ref{values[0][key], values[1][key]}
		isReplayed := m.isVersion2 && candidate.sides[ownSide] == values[2][key] && candidate.sides[1-ownSide] == candidate.base
		if candidate.sides[0] == candidate.sides[1] || isReplayed {
			delete(check.candidates, key)
		} else if set.Find(key) != nil {
			refs = append(refs, candidate.base, candidate.sides[0], candidate.sides[1])
			for _, write := range candidate.writes {
				refs = append(refs, write[:]...)
			}
		}
	}
	if refs = slices.DeleteFunc(refs, func(ref value.Ref) bool { return ref.IsZero() || isSentinel(ref) || ref.Size > rules.MaxValueSize }); len(refs) == 0 {
		return nil
	}
	return m.cache.objects.Prefetch(ctx, sliceutil.Map(refs, func(ref value.Ref) object.Hash { return ref.Hash }))
}
