package merge

import (
	"context"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
)

// A lab that never pulls also has older rules than the other bases. The cache lists the commits that have written those, so that only the first
// merge searches a long divergence for them.

// rulesWriters is the content of the cache entry with the zero ID. commits has at least the writers of RulesKey in searched.
type rulesWriters struct {
	searched graph.Range
	commits  []object.Hash
}

func (w *rulesWriters) listFields() []*[]object.Hash {
	return []*[]object.Hash{&w.searched.Heads, &w.searched.Others, &w.commits}
}

func (w *rulesWriters) encode() (data []byte) {
	for _, hashes := range w.listFields() {
		data = append(codec.AppendInt(data, len(*hashes)), joinHashes(*hashes)...)
	}
	return data
}

// decodeRulesWriters returns the zero value for invalid data.
func decodeRulesWriters(data []byte) (w rulesWriters) {
	decoder := codec.NewDecoder(data)
	for _, hashes := range w.listFields() {
		for hash := range slices.Chunk(decoder.ReadRaw(decoder.ReadCount(object.HashSize)*object.HashSize), object.HashSize) {
			*hashes = append(*hashes, object.Hash(hash))
		}
	}
	if decoder.Finish("writers of the rules") != nil {
		return rulesWriters{}
	}
	return w
}

// reduceToRulesWriters returns a divergence that has the same writes of RulesKey as d. That is d itself, unless d is long.
func (m *merger) reduceToRulesWriters(ctx context.Context, d *divergence) (*divergence, error) {
	recent, err := m.findWindow(ctx, d, 0)
	if recent == nil || err != nil {
		return d, err
	}
	var writers rulesWriters
	if entry := m.bases.findEntry(cacheID{}); entry != nil {
		writers = decodeRulesWriters(entry.content)
	}
	reduced, err := m.searchRulesWriters(ctx, d, recent.floor, &writers)
	if err != nil && ctx.Err() == nil { // `gc` may have freed a cached commit.
		writers = rulesWriters{}
		reduced, err = m.searchRulesWriters(ctx, d, recent.floor, &writers)
	}
	if err == nil {
		m.bases.setEntry(cacheEntry{source: sourceContent, content: writers.encode(), generation: math.MaxInt64})
	}
	return reduced, err
}

// searchRulesWriters extends writers to the commits of d, and returns the divergence of those writers. floor is an ancestor of a member.
func (m *merger) searchRulesWriters(ctx context.Context, d *divergence, floor object.Hash, writers *rulesWriters) (*divergence, error) {
	divergent, err := m.findDivergentRange(ctx, d)
	if err != nil {
		return nil, err
	}
	// The search must cover each commit that is no ancestor of every member.
	bottom := divergent.Others
	if len(writers.searched.Heads) > 0 && len(bottom) > 0 && len(writers.searched.Others) > 0 {
		if bottom, err = m.graph.FindMergeBasesOfSets(ctx, writers.searched.Others, bottom); err != nil {
			return nil, err
		}
	} else if len(writers.searched.Heads) > 0 {
		bottom = nil
	}
	if !slices.Equal(bottom, writers.searched.Others) {
		*writers = rulesWriters{searched: graph.Range{Others: bottom}}
	}
	commits, err := m.indexedGraph.ListCommits(ctx, graph.Range{Heads: d.members, Others: slices.Concat(writers.searched.Heads, bottom)})
	if err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(commits, lookupBatchSize) {
		found, err := m.selectRulesWriters(ctx, batch)
		if err != nil {
			return nil, err
		}
		writers.commits = append(writers.commits, found...)
	}
	if heads := writers.searched.Heads; len(heads) == 0 || slices.Contains(commits, floor) {
		writers.searched.Heads = []object.Hash{floor}
	}
	writers.commits = slices.Compact(slices.SortedFunc(slices.Values(writers.commits), object.Hash.Compare))
	reduced := &divergence{members: d.members, isLacking: map[object.Hash][]bool{}}
	for _, commit := range writers.commits {
		isLacking := make([]bool, len(d.members))
		for index, member := range d.members {
			isContained, err := m.indexedGraph.IsAncestor(ctx, commit, member)
			if isLacking[index] = !isContained; err != nil {
				return nil, err
			}
		}
		if slices.Contains(isLacking, true) && slices.Contains(isLacking, false) {
			reduced.isLacking[commit], reduced.unindexed = isLacking, append(reduced.unindexed, commit)
		}
	}
	return reduced, m.cache.readCommitsAndParents(ctx, reduced.unindexed)
}

func (m *merger) selectRulesWriters(ctx context.Context, commits []object.Hash) (writers []object.Hash, _ error) {
	if err := m.cache.readCommitsAndParents(ctx, commits); err != nil {
		return nil, err
	}
	var roots []object.Hash
	for _, commit := range commits {
		roots = append(append(roots, m.cache.getTree(commit)), m.cache.listParentTrees(commit)...)
	}
	refs, err := tree.GetInTrees(ctx, m.cache.objects, roots, []byte(RulesKey))
	for index := 0; index < len(commits) && err == nil; index++ {
		end := 1 + max(len(m.cache.commits[commits[index]].Parents), 1)
		if !slices.Contains(refs[1:end], refs[0]) {
			writers = append(writers, commits[index])
		}
		refs = refs[end:]
	}
	return writers, err
}

func (m *commitCache) readCommitsAndParents(ctx context.Context, commits []object.Hash) error {
	if err := m.readCommits(ctx, commits); err != nil {
		return err
	}
	var parents []object.Hash
	for _, commit := range commits {
		parents = append(parents, m.commits[commit].Parents...)
	}
	return m.readCommits(ctx, parents)
}
