package merge

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
)

// newReaderWithout implements rules.Resolution.ReadWithout. The key is in conflict in any case, so the bases affect only its report.
// A version that would have several bases, or none, keeps that of its step.
func (c *cellMerger) newReaderWithout(ctx context.Context, rejectedIndexes []int) (rules.HeadReader, error) {
	hasOtherBase := func(version change) bool { return version.base != c.versions[0].base }
	if c.steps == nil || !slices.ContainsFunc(c.versions, hasOtherBase) {
		return c.newHeadReader(ctx), nil
	}
	var heads []object.Hash
	for index, version := range c.versions {
		if slices.Contains(rejectedIndexes, index) {
			continue
		} else if index > 0 {
			heads = append(heads, version.head)
		} else { // version 0 is the result of all the steps before version 1
			heads = listHeads(c.steps[:slices.IndexFunc(c.steps, func(s step) bool { return s.head == c.versions[1].head })])
		}
	}
	bases, err := c.merger.graph.FindBasesOfEach(ctx, heads, graph.EarlierHeads)
	return func(index int) (base, content []byte, _ error) {
		version := c.versions[index]
		if position := slices.Index(heads, version.head); position >= 0 && len(bases[position]) == 1 {
			commit, err := object.ReadCommit(ctx, c.merger.cache.objects, bases[position][0])
			if err != nil {
				return nil, nil, err
			}
			ref, _, err := tree.Get(ctx, c.merger.cache.objects, commit.Tree, []byte(c.key))
			if err != nil {
				return nil, nil, err
			} else if ref.Size <= rules.MaxValueSize {
				version.base = ref
			}
		}
		return c.readChange(ctx, version)
	}, err
}
