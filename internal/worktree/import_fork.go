package worktree

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// maxForkCommitCount is the number of commits of the current branch that are searched for a change of a key whose file
// was imported on another branch. With more, such a file is a conflict.
const maxForkCommitCount = 1000

// forkFinder handles the recorded versions whose imports the current branch does not contain. It is safe for concurrent use.
type forkFinder struct {
	worktree *Worktree
	// head is the current commit, or zero.
	head   Hash
	record baseline.Record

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

// correctBases handles each of allVersions whose recorded version was imported on another branch. Its base becomes the file's last
// version that the current branch contains, if the file or the key still has that version, and otherwise baseline.Unknown.
// Any other base would merge without the edits of the other branch.
func (f *forkFinder) correctBases(ctx context.Context, allVersions []*keyVersions, origins map[string]baseline.Origin) error {
	isCorrected := map[*keyVersions]bool{}
	for len(allVersions) > 0 { // an origin cannot be its own predecessor, because its address depends on them
		groups := map[baseline.Origin][]*keyVersions{}
		for _, versions := range allVersions {
			groups[origins[versions.key]] = append(groups[origins[versions.key]], versions)
		}
		allVersions = nil
		for origin, group := range groups {
			corrected, err := f.undoImport(ctx, origin, group, origins)
			if origin.IsLost || errors.Is(err, failure.ErrUnreachable) || errors.Is(err, failure.ErrCorrupt) {
				for _, versions := range group {
					versions.base, versions.isUnavailable = baseline.Unknown, f.worktree.needsDownload(ctx, err)
				}
			} else if err != nil {
				return err
			}
			for _, versions := range corrected {
				allVersions, isCorrected[versions] = append(allVersions, versions), true
			}
		}
	}
	for versions := range isCorrected {
		if versions.base != versions.current && versions.base != versions.file {
			versions.base = baseline.Unknown
		}
	}
	return nil
}

// undoImport handles the files of group, which origin imported, whose keys the current branch has not received. Each returned file gets
// the base and the entry in origins that it had before that import. The base of the other such files becomes baseline.Unknown.
func (f *forkFinder) undoImport(ctx context.Context, origin baseline.Origin, group []*keyVersions,
	origins map[string]baseline.Origin) (corrected []*keyVersions, _ error) {
	if origin.Commit.IsZero() {
		return nil, nil
	}
	fork, err := f.getFork(ctx, origin.Commit)
	if err != nil || fork == nil {
		return nil, err
	}
	forked, err := tree.GetMany(ctx, f.worktree.Objects, fork.recordedTree, listKeys(group))
	if err != nil {
		return nil, err
	}
	// The current branch has seen a key that the other one has not changed.
	seen, err := f.selectEqual(ctx, group, fork.baseTrees, func(versions *keyVersions) value.Ref { return forked[versions.key] })
	group = slices.DeleteFunc(slices.Clone(group), func(versions *keyVersions) bool { return seen[versions] })
	isRecreated := map[*keyVersions]bool{}
	for _, versions := range group {
		isRecreated[versions] = versions.base.IsZero() && !versions.file.IsZero()
		versions.base = baseline.Unknown
	}
	if err != nil || origin.PreviousFiles.IsZero() || fork.isTooLong {
		return nil, err
	}
	// A key that has changed since the fork may have received the import, as by a cherry-pick, and then its revert.
	unchanged, unchangedErr := f.selectEqual(ctx, group, slices.Concat(fork.baseTrees, fork.laterTrees),
		func(versions *keyVersions) value.Ref { return versions.current })
	previous, previousOrigins, err := f.record.GetPrevious(ctx, f.worktree.Store, origin, listKeys(group))
	if err := cmp.Or(unchangedErr, err); err != nil {
		return nil, err
	}
	for versions := range unchanged {
		if versions.base = previous[versions.key]; versions.base == baseline.Absent {
			versions.base = value.Ref{}
		}
		if isRecreated[versions] && !versions.base.IsZero() { // the file need not descend from a version before its deletion
			versions.base = baseline.Unknown
			continue
		}
		origins[versions.key] = previousOrigins[versions.key]
		corrected = append(corrected, versions)
	}
	return corrected, nil
}

// selectEqual returns those of group whose key has the value getExpected in each of trees.
func (f *forkFinder) selectEqual(ctx context.Context, group []*keyVersions, trees []Hash,
	getExpected func(*keyVersions) value.Ref) (map[*keyVersions]bool, error) {
	group = slices.Clone(group)
	for _, root := range trees {
		actual, err := tree.GetMany(ctx, f.worktree.Objects, root, listKeys(group))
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
		if bases, err = f.worktree.Graph.FindMergeBases(ctx, commit, f.head); err != nil || slices.Contains(bases, commit) {
			return nil, err
		}
		if laterCommits, _, err = f.worktree.Graph.ListNew(ctx, []Hash{f.head}, bases); err != nil {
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
		if trees[index], err = f.worktree.ReadTree(ctx, commit); err != nil {
			return nil, err
		}
	}
	fork.recordedTree, fork.baseTrees, fork.laterTrees = trees[0], trees[1:1+len(bases)], trees[1+len(bases):]
	return fork, nil
}
