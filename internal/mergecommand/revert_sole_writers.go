package mergecommand

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/rev"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/value"
)

// The values alone cannot show that nobody else has changed a key whose values repeat on concurrent branches. The history can, and the
// revert of such a key is its value before the oldest selected change.

// soleWriterCheck reads the history of head for the keys of one revert.
type soleWriterCheck struct {
	*Merger
	head Hash
	// commits are the selected ones, children first.
	commits []repo.Commit
	// resolvedKeys memoizes readResolvedKeys.
	resolvedKeys map[Hash]merge.ResolvedKeys
}

// areSoleWriters reports whether only changes, and merges without a resolution of key, have written key since the parent of the oldest of
// them. changes has one for each commit, children first.
func (c *soleWriterCheck) areSoleWriters(ctx context.Context, key string, current value.Ref, hasRule bool, changes []valueChange) (bool, error) {
	oldest := changes[len(changes)-1]
	isSelected, isWritten := map[Hash]bool{}, map[Hash]bool{oldest.old.Hash: true}
	for _, change := range changes {
		isSelected[c.commits[change.oldest].Hash], isWritten[change.new.Hash] = true, true
	}
	// Without a rule, a further value already shows another writer. That spares most conflicts a walk.
	if !hasRule && !isWritten[current.Hash] {
		return false, nil
	}
	parent, revisions := cmp.Or(c.commits[oldest.oldest].Parents...), []string{c.head.String()}
	if !parent.IsZero() {
		revisions = append(revisions, "^"+parent.String())
	}
	for commit, err := range c.Log(ctx, rev.LogFilter{Key: &key}, revisions) {
		if err != nil || len(commit.Parents) < 2 && !isSelected[commit.Hash] {
			return false, err
		}
	}
	resolved, err := c.readResolvedKeys(ctx, parent)
	return err == nil && !resolved.MayContain(key), err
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
