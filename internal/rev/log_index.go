package rev

import (
	"cmp"
	"context"
	"errors"
	"iter"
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
)

// The ancestry index lists a range of up to maxRangeCount commits, and up to rangeFactor times the expected ones.
const maxRangeCount, rangeFactor = 100_000, 100

// splitTerm divides f into a filter that selects the commits with term, and the rest. term is empty if the key index has none for f.
func (f LogFilter) splitTerm() (term keyindex.Term, indexed, rest LogFilter) {
	switch rest = f; {
	case f.Key != nil:
		term, indexed.Key, rest.Key = keyindex.Key+keyindex.Term(*f.Key), f.Key, nil
	// A merge, which has no author, can differ from each parent in another key, and then has no term for the prefix.
	case f.Author != "" && len(f.Prefixes) == 1 && strings.HasSuffix(f.Prefixes[0], "/"):
		term, indexed.Prefixes, rest.Prefixes = keyindex.Prefix+keyindex.Term(f.Prefixes[0]), f.Prefixes, nil
	case f.Author != "" && glob.GetLiteralPrefix(f.Author) == f.Author:
		term, indexed.Author, rest.Author = keyindex.Author+keyindex.Term(f.Author), f.Author, ""
	}
	return term, indexed, rest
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
	if len(span.excluded) == 0 || r.hasGap() {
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

// findIndexed returns, by position, the commits of span that the indexed part of filter selects, and the ancestors of span.heads.
func (r *Resolver) findIndexed(ctx context.Context, index *keyindex.Index, filter LogFilter, span commitRange) ([]keyindex.Candidate, *ancestry.Ancestors, error) {
	term, indexed, _ := filter.splitTerm()
	candidates, ancestors, err := index.Find(ctx, span.heads, term)
	if err != nil {
		return nil, nil, err
	}
	excluded, err := index.FindAncestors(ctx, span.excluded)
	if err != nil {
		return nil, nil, err
	}
	candidates = slices.DeleteFunc(candidates, func(c keyindex.Candidate) bool { return excluded.Contains(c.Ref) })
	unlisted := slices.DeleteFunc(slices.Clone(candidates), func(c keyindex.Candidate) bool { return c.IsListed })
	isSelected := map[Hash]bool{}
	for commit, err := range r.filterSubset(ctx, indexed, span, listHashes(unlisted), true) {
		if err != nil {
			return nil, nil, err
		}
		isSelected[commit.Hash] = true
	}
	return slices.DeleteFunc(candidates, func(c keyindex.Candidate) bool { return !c.IsListed && !isSelected[c.Hash] }), ancestors, nil
}

func listHashes(candidates []keyindex.Candidate) []Hash {
	return sliceutil.Map(candidates, func(c keyindex.Candidate) Hash { return c.Hash })
}

// logByIndex is Log without a walk, or nil if no index of a server answers.
func (r *Resolver) logByIndex(ctx context.Context, filter LogFilter, span commitRange) iter.Seq2[repo.Commit, error] {
	term, _, rest := filter.splitTerm()
	var first, later []keyindex.Candidate
	if term == "" || r.hasGap() || !r.Objects.QueryKeys(ctx, func(ctx context.Context, index *keyindex.Index) (err error) {
		if first, _, err = r.findIndexed(ctx, index, filter, span); err != nil {
			return err
		}
		slices.SortFunc(first, func(a, b keyindex.Candidate) int { return cmp.Compare(b.Generation, a.Generation) })
		count := len(first)
		if filter.ExpectedCount > 0 && !rest.hasTimes() && rest.Author == "" && len(rest.Prefixes) == 0 {
			for count = min(filter.ExpectedCount, count); count < len(first) && first[count].Generation == first[count-1].Generation; {
				count++
			}
		}
		first, later = first[:count], first[count:]
		return index.Prefetch(ctx, first)
	}) {
		return nil
	}
	return pipeline.Concat(r.filterSubset(ctx, rest, span, listHashes(first), true), r.filterSubset(ctx, rest, span, listHashes(later), true))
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
		if !isInRange || filter.hasTimes() && slices.ContainsFunc(commits, func(c repo.Commit) bool { return c.Time.IsZero() }) {
			rest.Since, rest.Until = time.Time{}, time.Time{}
			subset = pipeline.Filter(r.logRange(ctx, LogFilter{Since: filter.Since, Until: filter.Until}, span), func(c repo.Commit) bool {
				_, found := slices.BinarySearchFunc(commits, c, func(a, b repo.Commit) int { return compareAge(b, a) })
				return found
			})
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
		writers, ancestors, err := r.findIndexed(ctx, index, LogFilter{Key: &key}, commitRange{heads: heads})
		var starts []ancestry.RunStart
		if err == nil && len(writers) > 0 {
			var group errgroup.Group
			group.Go(func() error { return index.Prefetch(ctx, writers) })
			starts, err = index.ReadRunStarts(ctx, ancestors, writers[0].Position)
			err = errors.Join(err, group.Wait())
		}
		if err != nil {
			return err
		}
		finder := newEventFinder()
		for len(starts)+len(writers) > 0 {
			if len(writers) > 0 && (len(starts) == 0 || writers[0].Position < starts[0].Position) {
				ref := writers[0].Ref
				finder.addCommit(ancestry.RunStart{Ref: ref, Parents: []ancestry.Ref{ref}}, true)
				writers = writers[1:]
				continue
			}
			isWriter := len(writers) > 0 && writers[0].Position == starts[0].Position
			if finder.addCommit(starts[0], isWriter); isWriter {
				writers = writers[1:]
			}
			starts = starts[1:]
		}
		if versions, err = finder.readVersions(ctx, r, key, ancestors.Heads, index.ReadCommits); errors.Is(err, errUnexpectedValue) {
			return nil // The other index would give the same.
		}
		return err
	})
	return versions
}
