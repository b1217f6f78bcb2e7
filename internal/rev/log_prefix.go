package rev

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/keyindex"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
)

// filterByPrefixes applies LogFilter.Prefixes to commits. The commits of a task are compared concurrently, so that the
// downloads of a lazy clone overlap.
func (r *Resolver) filterByPrefixes(ctx context.Context, commits iter.Seq2[repo.Commit, error], prefixes []string) iter.Seq2[repo.Commit, error] {
	return r.selectByPrefixes(ctx, commits, prefixes, r.warnOfUnknownChange)
}

// selectByPrefixes is filterByPrefixes. reportUnknown receives each commit that only a lost tree node has selected.
func (r *Resolver) selectByPrefixes(ctx context.Context, commits iter.Seq2[repo.Commit, error], prefixes []string, reportUnknown func(Hash)) iter.Seq2[repo.Commit, error] {
	tasks := pipeline.Group(commits, CommitsPerTask, pipeline.CountOne)
	return pipeline.Flatten(pipeline.Map(ctx, tasks, func(ctx context.Context, commits []repo.Commit) (selected []repo.Commit, err error) {
		var allRoots, allParents []Hash
		for _, commit := range commits {
			allParents = append(allParents, commit.Parents...)
		}
		allParents, _ = r.Graph.GetLosses().SkipGaps(allParents)
		if err := r.Objects.Prefetch(ctx, allParents); err != nil {
			return nil, err
		}
		parentRoots := make([][]Hash, len(commits))
		for index, commit := range commits {
			parents, _ := r.Graph.GetLosses().SkipGaps(commit.Parents)
			if len(parents) == 0 {
				parents = []Hash{{}}
			}
			parentRoots[index] = make([]Hash, len(parents))
			for position, parent := range parents {
				if parentRoots[index][position], err = r.ReadTree(ctx, parent); err != nil {
					return nil, err
				}
			}
			allRoots = append(append(allRoots, commit.Tree), parentRoots[index]...)
		}
		// Most comparisons end on the paths to the first and the last key of a prefix, which are read in batches.
		for index := 0; r.Objects.IsLazy() && index < 2*len(prefixes); index++ {
			key := []byte(prefixes[index/2] + []string{"\x01", "\U0010ffff"}[index%2])
			if _, err := tree.GetInIncompleteTrees(ctx, r.Objects, allRoots, key, isAcceptedLoss); err != nil {
				return nil, err
			}
		}
		var group errgroup.Group
		isChanged, hasLostNode := make([]bool, len(commits)), make([]bool, len(commits))
		for index, commit := range commits {
			group.Go(func() (err error) {
				for _, root := range parentRoots[index] {
					if isChanged[index], err = r.hasChange(ctx, root, commit.Tree, prefixes); isAcceptedLoss(err) {
						isChanged[index], hasLostNode[index], err = true, true, nil
					} else if err != nil || !isChanged[index] {
						break
					}
				}
				return err
			})
		}
		err = group.Wait()
		for index, commit := range commits {
			if isChanged[index] {
				if selected = append(selected, commit); hasLostNode[index] {
					reportUnknown(commit.Hash)
				}
			}
		}
		return selected, err
	}))
}

// hasChange reports whether two trees differ in a key that starts with one of prefixes.
func (r *Resolver) hasChange(ctx context.Context, oldRoot, newRoot Hash, prefixes []string) (bool, error) {
	for _, prefix := range prefixes {
		if differs, err := tree.HasChange(ctx, r.Objects, oldRoot, newRoot, []byte(prefix)); differs || err != nil {
			return differs, err
		}
	}
	return false, nil
}

// maxEventWordCount bounds the memory of the events of some prefixes to 8 MiB. Beyond it, every merge is a candidate.
const maxEventWordCount = 1 << 20

// expectation says that a commit has the keys of its latest event, or none if that is zero.
type expectation struct {
	// parentIndex selects the commit among the parents of an event. With -1, it is head.
	parentIndex  int
	head, latest Hash
}

// prefixExpectations has those for the parents of each event, and under the zero hash those for the heads.
type prefixExpectations map[Hash][]expectation

// addMerges adds, to the candidates for the terms of some prefixes, the merges that can differ from each parent in another key. Those are
// the events, for which all keys with the prefixes count as one.
func addMerges(
	ctx context.Context, index *keyindex.Index, ancestors *ancestry.Ancestors, writers []keyindex.Candidate,
) ([]keyindex.Candidate, prefixExpectations, error) {
	if len(writers) == 0 {
		return nil, nil, nil
	}
	starts, err := index.ReadRunStarts(ctx, ancestors, writers[0].Position)
	if err != nil {
		return nil, nil, err
	}
	finder, hashes := findEvents(starts, writers, maxEventWordCount), map[uint32]Hash{}
	var positions []uint32
	if finder != nil {
		positions = sliceutil.Map(finder.events, func(e *event) uint32 { return e.position })
	} else {
		starts = slices.DeleteFunc(starts, func(start ancestry.RunStart) bool { return len(start.Parents) < 2 })
		positions = sliceutil.Map(starts, func(start ancestry.RunStart) uint32 { return start.Position })
	}
	for _, writer := range writers {
		hashes[writer.Position] = writer.Hash
	}
	for _, head := range ancestors.Heads {
		positions = append(positions, head.Position)
	}
	commits, err := index.ReadCommits(ctx, positions)
	for number, commit := range commits {
		if hashes[commit.Position].IsZero() && number < len(commits)-len(ancestors.Heads) {
			writers = append(writers, keyindex.Candidate{Commit: commit})
		}
		hashes[commit.Position] = commit.Hash
	}
	if err != nil || finder == nil {
		return writers, nil, err
	}
	getHash := func(e *event) Hash {
		if e == nil {
			return Hash{}
		}
		return hashes[e.position]
	}
	expectations := prefixExpectations{}
	for _, head := range ancestors.Heads {
		expectations[Hash{}] = append(expectations[Hash{}], expectation{-1, hashes[head.Position], getHash(finder.findLatest(head))})
	}
	for _, e := range finder.events {
		for number, latest := range e.latest {
			expectations[getHash(e)] = append(expectations[getHash(e)], expectation{parentIndex: e.parentIndexes[number], latest: getHash(latest)})
		}
	}
	return writers, expectations, nil
}

// checkExpectations removes the expectations for the heads and for the parents of events, and fails with errNeedsNextSource if one is wrong,
// or needs a lost tree node.
func (r *Resolver) checkExpectations(ctx context.Context, expectations prefixExpectations, events []Hash, prefixes []string) error {
	if len(expectations) == 0 {
		return nil
	}
	commits, err := r.loadCommits(ctx, events)
	if err != nil {
		return err
	}
	var pairs []Hash
	for _, commit := range append(commits, repo.Commit{}) {
		for _, e := range expectations[commit.Hash] {
			if e.parentIndex >= 0 && e.parentIndex < len(commit.Parents) {
				e.head = commit.Parents[e.parentIndex]
			}
			if e.head != e.latest {
				pairs = append(pairs, e.head, cmp.Or(e.latest, e.head))
			}
		}
		delete(expectations, commit.Hash)
	}
	if commits, err = r.loadCommits(ctx, pairs); err != nil {
		return err
	}
	var comparisons []repo.Commit
	for pair := range slices.Chunk(commits, 2) {
		comparisons = append(comparisons, repo.Commit{Tree: pair[0].Tree, Parents: []Hash{pair[1].Hash}})
		if pair[0].Hash == pair[1].Hash {
			comparisons[len(comparisons)-1].Parents = nil
		}
	}
	_, differs, err := pipeline.FindFirst(r.selectByPrefixes(ctx, pipeline.IterateSlice(comparisons), prefixes, func(Hash) {}))
	if err == nil && differs {
		return errNeedsNextSource
	}
	return err
}
