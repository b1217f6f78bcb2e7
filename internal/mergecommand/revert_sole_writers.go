package mergecommand

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/rev"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// The values alone cannot show that nobody else has changed a key whose values repeat on concurrent branches. The history can, and the
// revert of such a key is its value before the oldest selected change. Under a rule, the same holds for its elements.

// soleWriterCheck reads the history of head for the keys of one revert.
type soleWriterCheck struct {
	*Merger
	inverter *merge.Inverter
	head     Hash
	// commits are the selected ones, children first.
	commits []repo.Commit
	// resolvedKeys memoizes readResolvedKeys.
	resolvedKeys map[Hash]merge.ResolvedKeys
	// changes has those of commits, by key.
	changes map[string][]valueChange
	// logCount is the number of keys whose own log was read.
	logCount int
	// writers is nil until readWriters has listed, by key of changes, the commits that are no merge and have written it, children first.
	writers map[string][]repo.Commit
}

// maxKeyLogCount is the number of keys after which a full clone reads the writers of all keys in one walk.
const maxKeyLogCount = 8

func newSoleWriterCheck(m *Merger, inverter *merge.Inverter, head Hash, commits []repo.Commit, changes map[string][]valueChange) *soleWriterCheck {
	return &soleWriterCheck{Merger: m, inverter: inverter, head: head, commits: commits, changes: changes, resolvedKeys: map[Hash]merge.ResolvedKeys{}}
}

// findTarget returns the reverted value of key, or nil. Since the parent of the oldest of changes, no merge may have resolved key, and no
// other commit may have edited what they have. changes has one for each commit, children first.
func (c *soleWriterCheck) findTarget(ctx context.Context, key string, current value.Ref, changes []valueChange) (*storedValue, error) {
	oldest := changes[len(changes)-1]
	isWritten := map[Hash]bool{oldest.old.Hash: true}
	for _, change := range changes {
		isWritten[change.new.Hash] = true
	}
	// Without a rule, a further value already shows another writer. That spares most conflicts a walk.
	if !c.inverter.HasRule(key) && !isWritten[current.Hash] {
		return nil, nil
	}
	parent, otherChanges := c.listOtherChanges(ctx, key, changes)
	target := oldest.old
	if _, hasOther, err := pipeline.FindFirst(otherChanges); err != nil {
		return nil, err
	} else if hasOther {
		if target.Ref, err = c.inverter.RestoreElements(ctx, key, listTreeChanges(changes), otherChanges); err != nil || target.IsZero() {
			return nil, err
		}
	}
	if resolved, err := c.readResolvedKeys(ctx, parent); err != nil || resolved.MayContain(key) {
		return nil, err
	}
	return &target, nil
}

// isWrongInverse reports whether inverse would leave an edit of changes in an element that nobody else has edited or resolved.
// Without mayRepeatEdit, it checks only the rows of a positional table, since one edit of those can have two indexes.
func (c *soleWriterCheck) isWrongInverse(ctx context.Context, key string, changes []valueChange, inverse tree.Change, mayRepeatEdit bool) (bool, error) {
	parent, otherChanges := c.listOtherChanges(ctx, key, changes)
	isWrong, err := c.inverter.HasWrongRows(ctx, key, inverse, listTreeChanges(changes), otherChanges)
	if mayRepeatEdit && !isWrong && err == nil {
		isWrong, err = c.inverter.KeepsEdit(ctx, key, inverse, listTreeChanges(changes), otherChanges)
	}
	if !isWrong || err != nil {
		return false, err
	}
	resolved, err := c.readResolvedKeys(ctx, parent)
	return !resolved.MayContain(key), err
}

// listOtherChanges returns the parent of the oldest of changes, or zero, and the changes of key by the unselected commits that it lacks.
func (c *soleWriterCheck) listOtherChanges(ctx context.Context, key string, changes []valueChange) (Hash, iter.Seq2[tree.Change, error]) {
	isSelected := map[Hash]bool{}
	for _, change := range changes {
		isSelected[c.commits[change.oldest].Hash] = true
	}
	parent := cmp.Or(c.commits[changes[len(changes)-1].oldest].Parents...)
	return parent, func(yield func(tree.Change, error) bool) {
		for commit, err := range c.logKey(ctx, key, parent) {
			if err != nil {
				yield(tree.Change{}, err)
				return
			} else if len(commit.Parents) < 2 && !isSelected[commit.Hash] && !yield(c.readChange(ctx, commit, key)) {
				return
			}
		}
	}
}

// logKey yields, children first, the writers of key that parent, which may be zero, lacks. It may omit merges. A lazy clone has a key index.
func (c *soleWriterCheck) logKey(ctx context.Context, key string, parent Hash) iter.Seq2[repo.Commit, error] {
	if c.logCount++; c.logCount <= maxKeyLogCount || c.Objects.IsLazy() || !c.Graph.GetLosses().IsEmpty() {
		return c.Log(ctx, rev.LogFilter{Key: &key}, c.formatRange(parent))
	} else if c.writers == nil {
		if err := c.readWriters(ctx); err != nil {
			return pipeline.Fail[repo.Commit](err)
		}
	}
	return func(yield func(repo.Commit, error) bool) {
		for _, commit := range c.writers[key] {
			var isEarlier bool
			var err error
			if !parent.IsZero() {
				isEarlier, err = c.Graph.IsAncestor(ctx, commit.Hash, parent)
			}
			if (err != nil || !isEarlier) && !yield(commit, err) {
				return
			}
		}
	}
}

// formatRange returns the revisions of the ancestors of c.head that excluded, which may be zero, lacks.
func (c *soleWriterCheck) formatRange(excluded Hash) []string {
	if excluded.IsZero() {
		return []string{c.head.String()}
	}
	return []string{c.head.String(), "^" + excluded.String()}
}

// readWriters sets c.writers. It omits the history of a common ancestor of the parents of the selected commits.
func (c *soleWriterCheck) readWriters(ctx context.Context) error {
	common := cmp.Or(c.commits[len(c.commits)-1].Parents...)
	for _, commit := range c.commits {
		if parent := cmp.Or(commit.Parents...); parent.IsZero() || common.IsZero() {
			common = Hash{}
		} else if isAncestor, err := c.Graph.IsAncestor(ctx, common, parent); err != nil {
			return err
		} else if !isAncestor {
			bases, err := c.Graph.FindMergeBases(ctx, common, parent)
			if common = cmp.Or(bases...); err != nil {
				return err
			}
		}
	}
	writers := map[string][]repo.Commit{}
	for commit, err := range c.Log(ctx, rev.LogFilter{}, c.formatRange(common)) {
		if err != nil {
			return err
		} else if len(commit.Parents) > 1 {
			continue
		}
		parentTree, err := c.ReadTree(ctx, cmp.Or(commit.Parents...))
		if err != nil {
			return err
		}
		for change, err := range tree.Diff(ctx, c.Objects, parentTree, commit.Tree, nil) {
			if err != nil {
				return err
			} else if key := string(change.Key); len(c.changes[key]) > 1 {
				writers[key] = append(writers[key], commit)
			}
		}
	}
	c.writers = writers
	return nil
}

// readChange returns the change of key by commit, which is no merge.
func (c *soleWriterCheck) readChange(ctx context.Context, commit repo.Commit, key string) (tree.Change, error) {
	parentTree, err := c.ReadTree(ctx, cmp.Or(commit.Parents...))
	if err != nil {
		return tree.Change{}, err
	}
	refs, err := tree.GetInTrees(ctx, c.Objects, []Hash{parentTree, commit.Tree}, []byte(key))
	if err != nil {
		return tree.Change{}, err
	}
	return tree.Change{Old: refs[0], New: refs[1]}, nil
}

// readResolvedKeys returns those of the merges that parent, which may be zero, lacks.
func (c *soleWriterCheck) readResolvedKeys(ctx context.Context, parent Hash) (merge.ResolvedKeys, error) {
	resolved, isCached := c.resolvedKeys[parent]
	if isCached {
		return resolved, nil
	}
	lists, err := c.Graph.ListRuns(ctx, []graph.Range{{Heads: []Hash{c.head}, Others: slices.DeleteFunc([]Hash{parent}, Hash.IsZero)}}, nil)
	if err != nil {
		return resolved, err
	}
	merges := sliceutil.Map(slices.DeleteFunc(lists[0], func(run ancestry.Run) bool { return !run.IsMerge }), func(run ancestry.Run) Hash { return run.Last })
	if err := c.Objects.Prefetch(ctx, merges); err != nil {
		return resolved, err
	}
	for _, hash := range merges {
		commit, err := object.ReadCommit(ctx, c.Objects, hash)
		if err != nil {
			return resolved, err
		}
		resolved.AddMerge(commit)
	}
	c.resolvedKeys[parent] = resolved
	return resolved, nil
}
