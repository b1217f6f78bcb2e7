package rev

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/glob"
	"github.com/cuvela/bkv/internal/keyindex"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
)

// The ancestry index lists a range of up to maxRangeCount commits, and up to rangeFactor times the expected ones.
const maxRangeCount, rangeFactor = 100_000, 100

// The terms of the directories of some prefixes replace a walk if they leave up to maxWiderCandidateCount commits, or one in minWiderGain
// of the history. A walk compares every commit, but downloads them in bulk.
const maxWiderCandidateCount, minWiderGain = 10_000, 4

// splitTerms divides f into a filter that selects the commits with one of terms, and the rest. terms is empty if the key index has none for f.
func (f LogFilter) splitTerms() (terms []keyindex.Term, indexed, rest LogFilter) {
	directories := tree.ReducePrefixes(sliceutil.Map(f.Prefixes, func(prefix string) string { return prefix[:strings.LastIndexByte(prefix, '/')+1] }))
	areDirectories := slices.Equal(directories, tree.ReducePrefixes(f.Prefixes))
	hasLiteralAuthor := f.Author != "" && glob.GetLiteralPrefix(f.Author) == f.Author
	switch rest = f; {
	case f.Key != nil:
		terms, indexed.Key, rest.Key = []keyindex.Term{keyindex.Key + keyindex.Term(*f.Key)}, f.Key, nil
	case len(directories) > 0 && directories[0] != "" && (areDirectories || !hasLiteralAuthor):
		terms = sliceutil.Map(directories, func(directory string) keyindex.Term { return keyindex.Prefix + keyindex.Term(directory) })
		if indexed.Prefixes = directories; areDirectories {
			rest.Prefixes = nil
		}
	case hasLiteralAuthor:
		terms, indexed.Author, rest.Author = []keyindex.Term{keyindex.Author + keyindex.Term(f.Author)}, f.Author, ""
	}
	return terms, indexed, rest
}

func isWiderSearchCheaper(candidateCount, commitCount int) bool {
	return candidateCount <= max(maxWiderCandidateCount, commitCount/minWiderGain)
}

// hasGap reports whether a commit is lost. Only a walk has rules for that.
func (r *Resolver) hasGap() bool {
	losses, _ := r.Graph.GetLosses().ListEntries()
	return slices.ContainsFunc(losses, loss.Entry.IsGap)
}

// listShortRange returns the log of span from the ancestry index, or nil if a walk is cheaper, or if no index answers.
func (r *Resolver) listShortRange(ctx context.Context, span commitRange, expectedCount int) (commits iter.Seq2[repo.Commit, error]) {
	limit := maxRangeCount
	if expectedCount > 0 {
		limit = min(limit, rangeFactor*expectedCount)
	}
	if len(span.excluded) == 0 || !r.Objects.IsLazy() || r.hasGap() {
		return nil
	}
	r.Objects.QueryAncestry(ctx, func(pair ancestry.Pair) error {
		if count, err := pair.CountOwnCommits(ctx, span.heads, span.excluded, limit); err != nil || count > limit {
			return err
		}
		hashes, err := pair.ListOwnCommits(ctx, span.heads, span.excluded)
		if err == nil {
			commits = r.filterSubset(ctx, LogFilter{}, span, hashes, true)
		}
		return err
	})
	return commits
}

// removeUnselected removes each of candidates that is not listed, and that filter does not select.
func (r *Resolver) removeUnselected(ctx context.Context, filter LogFilter, candidates []keyindex.Candidate) ([]keyindex.Candidate, error) {
	unlisted := slices.DeleteFunc(slices.Clone(candidates), func(c keyindex.Candidate) bool { return c.IsListed })
	isSelected := map[Hash]bool{}
	for commit, err := range r.filterSubset(ctx, filter, commitRange{}, listHashes(unlisted), true) {
		if err != nil {
			return nil, err
		}
		isSelected[commit.Hash] = true
	}
	return slices.DeleteFunc(candidates, func(c keyindex.Candidate) bool { return !c.IsListed && !isSelected[c.Hash] }), nil
}

// selectEvents returns those of candidates that write key, or that are foreign merges.
func (r *Resolver) selectEvents(ctx context.Context, key string, candidates []keyindex.Candidate) ([]keyindex.Candidate, error) {
	unlisted := slices.DeleteFunc(slices.Clone(candidates), func(c keyindex.Candidate) bool { return c.IsListed })
	err := r.Objects.Prefetch(ctx, listHashes(unlisted))
	for index := 0; index < len(candidates) && err == nil; index++ {
		if !candidates[index].IsListed {
			candidates[index].IsListed, err = r.isForeignMerge(ctx, candidates[index].Hash)
		}
	}
	if err != nil {
		return nil, err
	}
	return r.removeUnselected(ctx, LogFilter{Key: &key}, candidates)
}

// splitBatches sorts candidates by descending generation, and divides them between generations. The first batch has about firstCount, or
// all if that is not positive, and each further one four times as many.
func splitBatches(candidates []keyindex.Candidate, firstCount int) (batches [][]keyindex.Candidate) {
	slices.SortFunc(candidates, func(a, b keyindex.Candidate) int { return cmp.Compare(b.Generation, a.Generation) })
	for count := firstCount; len(candidates) > 0; count *= 4 {
		if count <= 0 || count > len(candidates) {
			count = len(candidates)
		}
		for count < len(candidates) && candidates[count].Generation == candidates[count-1].Generation {
			count++
		}
		batches, candidates = append(batches, candidates[:count]), candidates[count:]
	}
	return batches
}

func listHashes(candidates []keyindex.Candidate) []Hash {
	return sliceutil.Map(candidates, func(c keyindex.Candidate) Hash { return c.Hash })
}

// logByIndex is logRange for a filter with terms, from the key index of a server.
func (r *Resolver) logByIndex(ctx context.Context, filter LogFilter, span commitRange) iter.Seq2[repo.Commit, error] {
	terms, indexed, rest := filter.splitTerms()
	if rest.hasTimes() { // Each batch with a merge would need a scan.
		rest.ExpectedCount = 0
	}
	var batches [][]keyindex.Candidate
	var expectations prefixExpectations
	if r.hasGap() || !r.Objects.QueryKeys(ctx, func(ctx context.Context, index *keyindex.Index) error {
		candidates, ancestors, err := index.Find(ctx, span.heads, terms...)
		if err == nil && len(indexed.Prefixes) > 0 && filter.Author == "" {
			candidates, expectations, err = addMerges(ctx, index, ancestors, candidates)
		}
		if err != nil || len(rest.Prefixes) > 0 && len(indexed.Prefixes) > 0 && !isWiderSearchCheaper(len(candidates), int(ancestors.LastPosition)) {
			return err
		}
		excluded, err := index.FindAncestors(ctx, span.excluded)
		if err != nil {
			return err
		}
		batches = splitBatches(slices.DeleteFunc(candidates, func(c keyindex.Candidate) bool { return excluded.Contains(c.Ref) }), rest.ExpectedCount)
		if len(batches) == 0 {
			batches = append(batches, nil)
		}
		return index.Prefetch(ctx, batches[0])
	}) || batches == nil {
		return pipeline.Fail[repo.Commit](errNeedsNextSource)
	}
	return func(yield func(repo.Commit, error) bool) {
		for number, batch := range batches {
			if number > 0 {
				r.Objects.QueryKeys(ctx, func(ctx context.Context, index *keyindex.Index) error { return index.Prefetch(ctx, batch) })
			}
			err := r.checkExpectations(ctx, expectations, listHashes(batch), indexed.Prefixes)
			if err == nil && (len(indexed.Prefixes) == 0 || len(rest.Prefixes) == 0) { // Narrower prefixes imply the wider ones.
				batch, err = r.removeUnselected(ctx, indexed, batch)
			}
			if err != nil {
				yield(repo.Commit{}, err)
				return
			}
			for commit, err := range r.filterSubset(ctx, rest, span, listHashes(batch), true) {
				if !yield(commit, err) || err != nil {
					return
				}
			}
		}
	}
}

// filterSubset yields those of hashes that Log does. Unless isInRange is set, span may lack some of them.
func (r *Resolver) filterSubset(ctx context.Context, filter LogFilter, span commitRange, hashes []Hash, isInRange bool) iter.Seq2[repo.Commit, error] {
	return func(yield func(repo.Commit, error) bool) {
		commits, err := r.loadCommits(ctx, hashes)
		if err != nil {
			yield(repo.Commit{}, err)
			return
		}
		slices.SortFunc(commits, func(a, b repo.Commit) int { return compareAge(b, a) })
		if filter.Author != "" {
			commits = slices.DeleteFunc(commits, func(c repo.Commit) bool { return len(c.Parents) > 1 })
		}
		subset, rest := pipeline.IterateSlice(commits), filter
		// The times select a merge by its descendants.
		if !isInRange || filter.hasTimes() && slices.ContainsFunc(commits, func(c repo.Commit) bool { return !hasOwnTime(c) }) {
			rest.Since, rest.Until, span.subset = time.Time{}, time.Time{}, map[Hash]bool{}
			for _, commit := range commits {
				span.subset[commit.Hash] = true
			}
			subset = r.logRange(ctx, LogFilter{Since: filter.Since, Until: filter.Until}, span)
		}
		r.applyFilter(ctx, rest, subset)(yield)
	}
}

// readIndexedVersions is walkVersions without a walk, or nil if no index of a server answers.
func (r *Resolver) readIndexedVersions(ctx context.Context, key string, heads []Hash) (versions []version) {
	if r.hasGap() {
		return nil
	}
	r.Objects.QueryKeys(ctx, func(ctx context.Context, index *keyindex.Index) error {
		writers, ancestors, err := index.Find(ctx, heads, keyindex.Key+keyindex.Term(key))
		if err == nil {
			writers, err = r.selectEvents(ctx, key, writers)
		}
		var starts []ancestry.RunStart
		if err == nil && len(writers) > 0 {
			var group errgroup.Group
			absent := slices.DeleteFunc(slices.Clone(writers), func(c keyindex.Candidate) bool { return !r.Objects.NeedsDownload(c.Hash) })
			group.Go(func() error { return index.PrefetchNodes(ctx, absent) })
			starts, err = index.ReadRunStarts(ctx, ancestors, writers[0].Position)
			err = errors.Join(err, group.Wait())
		}
		if err != nil {
			return err
		}
		finder := findEvents(starts, writers, math.MaxInt)
		if versions, err = finder.readVersions(ctx, r, key, ancestors.Heads, index.ReadCommits); errors.Is(err, errUnexpectedValue) {
			return nil // The other index would give the same.
		}
		return err
	})
	return versions
}
