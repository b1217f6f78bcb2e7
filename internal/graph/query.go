package graph

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/object"
)

// IsAncestor reports whether ancestor is descendant or one of its ancestors. The object ancestor
// itself may be absent. It may miss an ancestor of a gap.
func (g *Graph) IsAncestor(ctx context.Context, ancestor, descendant object.Hash) (bool, error) {
	if ancestor == descendant {
		return true, nil
	}
	return runCheapest(ctx, g, func(ctx context.Context) (bool, error) {
		return runAcrossGaps(ctx, g, []object.Hash{descendant}, func(g *Graph) (bool, error) { return g.searchAncestor(ctx, ancestor, descendant) })
	}, func(pair ancestry.Pair) (bool, error) {
		areAncestors, err := pair.AreAncestors(ctx, [][2]object.Hash{{ancestor, descendant}})
		return slices.Contains(areAncestors, true), err
	})
}

func (g *Graph) searchAncestor(ctx context.Context, ancestor, descendant object.Hash) (bool, error) {
	return runQuery(g, func(index *snapshot) (bool, error) {
		_, isAncestorIndexed := index.findPosition(ancestor)
		if _, isIndexed := index.findPosition(descendant); isIndexed && !isAncestorIndexed {
			return false, nil
		}
		w := &walker{graph: g, index: index}
		ids, err := w.getIDs(ctx, nil, []object.Hash{descendant, ancestor})
		if errors.Is(err, object.ErrMissing) {
			history, err := g.readHistory(ctx, index, []object.Hash{descendant}, map[object.Hash]bool{ancestor: true})
			return err == nil && slices.Contains(history.frontier, ancestor), err
		} else if err != nil {
			return false, err
		}
		target, targetKey, targetGeneration := ids[1], w.getKey(ids[1]), w.getGeneration(ids[1])
		w.prefetcher.minGeneration = targetGeneration
		for w.push(entry{key: w.getKey(ids[0])}); len(w.queue) > 0 && w.queue[0].key > targetKey; {
			next := w.pop()
			if w.getGeneration(next.getID()) <= targetGeneration || !isAncestorIndexed && w.getUnindexed(next.getID()) == nil {
				continue
			}
			if err := w.pushParents(ctx, next); err != nil {
				return false, err
			}
			if slices.Contains(w.parentIDs, target) {
				return true, nil
			}
		}
		return false, nil
	})
}

// FindMergeBases returns, in hash order, the best common ancestors of left and right: those that are
// not an ancestor of another common ancestor. A commit counts as its own ancestor. It fails with
// failure.ErrCorrupt if a gap leaves them uncertain.
func (g *Graph) FindMergeBases(ctx context.Context, left, right object.Hash) ([]object.Hash, error) {
	return g.FindMergeBasesOfSets(ctx, []object.Hash{left}, []object.Hash{right})
}

// FindMergeBasesOfSets is FindMergeBases for a merge of all of lefts and a merge of all of rights.
func (g *Graph) FindMergeBasesOfSets(ctx context.Context, lefts, rights []object.Hash) ([]object.Hash, error) {
	found, err := g.findMergeBases(ctx, lefts, rights)
	if err == nil {
		err = g.checkMergeBases(ctx, lefts, rights, found)
	}
	if err != nil {
		return nil, err
	}
	return found.commits, nil
}

// IsAncestorOfAny is IsAncestor for several descendants. The object ancestor must be readable.
func (g *Graph) IsAncestorOfAny(ctx context.Context, ancestor object.Hash, descendants []object.Hash) (bool, error) {
	found, err := g.findMergeBases(ctx, []object.Hash{ancestor}, descendants)
	return slices.Contains(found.commits, ancestor), err
}

// mergeBases are the merge bases that follow from the known ancestry.
type mergeBases struct {
	commits []object.Hash
	// minGeneration is the lowest generation among them, and among the visited commits that only one side has.
	minGeneration uint32
}

func (g *Graph) findMergeBases(ctx context.Context, lefts, rights []object.Hash) (mergeBases, error) {
	return runCheapest(ctx, g, func(ctx context.Context) (mergeBases, error) {
		return runAcrossGaps(ctx, g, slices.Concat(lefts, rights), func(g *Graph) (mergeBases, error) { return g.searchMergeBases(ctx, lefts, rights) })
	}, func(pair ancestry.Pair) (mergeBases, error) {
		commits, err := pair.FindMergeBases(ctx, lefts, rights)
		return mergeBases{commits: commits}, err
	})
}

func (g *Graph) searchMergeBases(ctx context.Context, lefts, rights []object.Hash) (mergeBases, error) {
	return runQuery(g, func(index *snapshot) (mergeBases, error) {
		w := &walker{graph: g, index: index}
		ids, err := w.getIDs(ctx, nil, slices.Concat(lefts, rights))
		if err != nil {
			return mergeBases{}, err
		}
		for _, id := range ids[:len(lefts)] {
			w.push(entry{key: w.getKey(id), marks: markLeft})
		}
		for _, id := range ids[len(lefts):] {
			w.push(entry{key: w.getKey(id), marks: markRight})
		}
		// Another base needs a path from each side that passes through no base.
		bases := mergeBases{minGeneration: math.MaxUint32}
		for w.hasLiveEntry(markLeft) && w.hasLiveEntry(markRight) {
			next := w.pop()
			if next.marks&markStale == 0 {
				bases.minGeneration = min(bases.minGeneration, w.getGeneration(next.getID()))
			}
			if next.marks == markLeft|markRight {
				bases.commits = append(bases.commits, w.getHash(next.getID()))
				next.marks |= markStale
			}
			if next.marks&markStale != 0 && (!w.hasLiveEntry(markLeft) || !w.hasLiveEntry(markRight)) {
				break
			}
			if err := w.pushParents(ctx, next); err != nil {
				return mergeBases{}, err
			}
		}
		slices.SortFunc(bases.commits, object.Hash.Compare)
		return bases, nil
	})
}

// Boundary is a commit that ListNew excluded, although it is a head or the parent of a new commit.
type Boundary struct {
	Commit object.Hash
	// Known is a known commit from which Commit is reachable: Commit itself, if that is known.
	Known object.Hash
}

// ListNew returns the ancestors of heads, inclusive, that are not reachable from known, parents
// first, and their boundary. A member of known that is not indexed is excluded and ends the search
// along that path, but is never read, so it may be absent.
func (g *Graph) ListNew(ctx context.Context, heads, known []object.Hash) (commits []object.Hash, boundary []Boundary, err error) {
	result, err := runCheapest(ctx, g, func(ctx context.Context) (newCommits, error) { return g.searchNew(ctx, heads, known, math.MaxInt) },
		func(pair ancestry.Pair) (newCommits, error) { return g.queryNew(ctx, pair, heads, known) })
	return result.commits, result.boundary, err
}

// newCommits is the result of ListNew.
type newCommits struct {
	commits  []object.Hash
	boundary []Boundary
}

// searchNew may end once it has more than limit commits.
func (g *Graph) searchNew(ctx context.Context, heads, known []object.Hash, limit int) (newCommits, error) {
	var boundary []Boundary
	isKnown := make(map[object.Hash]bool, len(known))
	for _, hash := range known {
		isKnown[hash] = true
	}
	if slices.ContainsFunc(known, func(hash object.Hash) bool { return !g.Contains(hash) }) {
		g.Refresh() // another process may have indexed it, and only then are its ancestors excluded
	}
	commits, err := runQuery(g, func(index *snapshot) ([]object.Hash, error) {
		boundary = nil
		// No indexed commit reaches an unindexed one, so everything in history is new.
		history, err := g.readHistory(ctx, index, heads, isKnown)
		if err != nil {
			return nil, err
		}
		w := &walker{graph: g, index: index}
		for _, hash := range history.frontier {
			if position, isIndexed := index.findPosition(hash); isIndexed {
				w.push(entry{key: uint64(position), marks: markLeft})
			} else {
				boundary = append(boundary, Boundary{hash, hash})
			}
		}
		for origin, hash := range known {
			if position, isIndexed := index.findPosition(hash); isIndexed {
				w.push(entry{uint64(position), markRight, uint32(origin)})
			}
		}
		var commits []object.Hash
		for w.hasLiveEntry(markLeft) && len(commits) <= limit {
			next := w.pop()
			switch next.marks {
			case markLeft:
				commits = append(commits, w.getHash(next.getID()))
			case markLeft | markRight:
				excluded := Boundary{w.getHash(next.getID()), known[next.origin]}
				if isKnown[excluded.Commit] {
					excluded.Known = excluded.Commit
				}
				boundary = append(boundary, excluded)
				next.marks = markRight
			}
			if err := w.pushParents(ctx, next); err != nil {
				return nil, err
			}
		}
		slices.Reverse(commits)
		return history.appendHashes(commits), nil
	})
	return newCommits{commits, boundary}, err
}

// ListUnindexed returns the ancestors of heads, inclusive, that Add would index, parents first.
func (g *Graph) ListUnindexed(ctx context.Context, heads []object.Hash) ([]object.Hash, error) {
	return runQuery(g, func(index *snapshot) ([]object.Hash, error) {
		history, err := g.readHistory(ctx, index, heads, nil)
		if err != nil {
			return nil, err
		}
		return history.appendHashes(nil), nil
	})
}
