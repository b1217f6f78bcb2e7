package bkv

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// maxForkCommitCount is the number of commits of the current branch that are searched for a change of a key whose file
// was imported on another branch. With more, such a file is a conflict.
const maxForkCommitCount = 1000

// forkFinder handles the recorded versions whose imports the current branch does not contain. It is safe for concurrent use.
type forkFinder struct {
	repository *Repository
	// head is the current commit, or zero.
	head Hash

	mutex sync.Mutex
	forks map[Hash]*branchFork
}

// branchFork describes a commit that the current branch does not contain.
type branchFork struct {
	// recordedTree is the tree of that commit, and baseTrees are those of its merge bases with the current branch.
	recordedTree Hash
	baseTrees    []Hash
	// laterTrees are the trees of the current branch after the merge bases, unless isTooLong is set.
	laterTrees []Hash
	isTooLong  bool
}

// correctBases replaces the base, which is the recorded version, of each of allVersions that the current branch has not seen.
func (f *forkFinder) correctBases(ctx context.Context, allVersions []*keyVersions, origins map[string]baseline.Origin) error {
	groups := map[baseline.Origin][]*keyVersions{}
	for _, versions := range allVersions {
		if origin := origins[versions.key]; !origin.Commit.IsZero() {
			groups[origin] = append(groups[origin], versions)
		}
	}
	for origin, group := range groups {
		if err := f.correctGroup(ctx, origin, group); errors.Is(err, ErrUnreachable) {
			for _, versions := range group {
				versions.base = baseline.Unknown
			}
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (f *forkFinder) correctGroup(ctx context.Context, origin baseline.Origin, group []*keyVersions) error {
	fork, err := f.getFork(ctx, origin.Commit)
	if err != nil || fork == nil {
		return err
	}
	forked, err := tree.GetMany(ctx, f.repository.objects, fork.recordedTree, listKeys(group))
	if err != nil {
		return err
	}
	// The current branch has seen a key that the other one has not changed.
	seen, err := f.selectEqual(ctx, group, fork.baseTrees, func(versions *keyVersions) value.Ref { return forked[versions.key] })
	if err != nil {
		return err
	}
	var descendants []*keyVersions
	for _, versions := range group {
		if seen[versions] {
			continue
		}
		if origin.IsCertain && !fork.isTooLong && versions.base == forked[versions.key] {
			descendants = append(descendants, versions)
		}
		versions.base = baseline.Unknown
	}
	// A file that the other branch took whole descends from the merge bases. Staging it undoes nothing if its key has had
	// their value ever since.
	unchanged, err := f.selectEqual(ctx, descendants, slices.Concat(fork.baseTrees, fork.laterTrees),
		func(versions *keyVersions) value.Ref { return versions.current })
	for versions := range unchanged {
		versions.base = versions.current
	}
	return err
}

// selectEqual returns those of group whose key has the value getExpected in each of trees.
func (f *forkFinder) selectEqual(ctx context.Context, group []*keyVersions, trees []Hash,
	getExpected func(*keyVersions) value.Ref) (map[*keyVersions]bool, error) {
	group = slices.Clone(group)
	for _, root := range trees {
		actual, err := tree.GetMany(ctx, f.repository.objects, root, listKeys(group))
		if err != nil {
			return nil, err
		}
		group = slices.DeleteFunc(group, func(versions *keyVersions) bool { return actual[versions.key] != getExpected(versions) })
	}
	selected := map[*keyVersions]bool{}
	for _, versions := range group {
		selected[versions] = true
	}
	return selected, nil
}

// getFork returns nil if the current branch contains commit.
func (f *forkFinder) getFork(ctx context.Context, commit Hash) (fork *branchFork, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if fork, found := f.forks[commit]; found {
		return fork, nil
	}
	if fork, err = f.findFork(ctx, commit); err == nil {
		f.forks[commit] = fork
	}
	return fork, err
}

func (f *forkFinder) findFork(ctx context.Context, commit Hash) (_ *branchFork, err error) {
	var bases, laterCommits []Hash
	if !f.head.IsZero() {
		if bases, err = f.repository.graph.FindMergeBases(ctx, commit, f.head); err != nil || slices.Contains(bases, commit) {
			return nil, err
		}
		if laterCommits, _, err = f.repository.graph.ListNew(ctx, []Hash{f.head}, bases); err != nil {
			return nil, err
		}
	}
	if len(bases) == 0 {
		bases = []Hash{{}} // its tree is empty
	}
	fork := &branchFork{isTooLong: len(laterCommits) > maxForkCommitCount}
	if fork.isTooLong {
		laterCommits = nil
	}
	commits := slices.Concat([]Hash{commit}, bases, laterCommits)
	trees := make([]Hash, len(commits))
	for index, commit := range commits {
		if trees[index], err = f.repository.readTree(ctx, commit); err != nil {
			return nil, err
		}
	}
	fork.recordedTree, fork.baseTrees, fork.laterTrees = trees[0], trees[1:1+len(bases)], trees[1+len(bases):]
	return fork, nil
}
