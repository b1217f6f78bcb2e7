package rev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/glob"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// WalkHistory calls visit in the order of Log until it returns false. It holds only the frontier of the walk.
func (r *Resolver) WalkHistory(ctx context.Context, revisions []string, visit func(repo.Commit) bool) error {
	span, err := r.resolveRange(ctx, revisions)
	if err != nil {
		return err
	}
	return r.walkHistory(ctx, span, 0, visit)
}

// commitRange is the ancestors of heads that are none of excluded. A commit is its own ancestor.
type commitRange struct {
	heads, excluded []Hash
	// subset, unless nil, has the only commits that logRange yields.
	subset map[Hash]bool
}

func (c commitRange) isInSubset(commit Hash) bool { return c.subset == nil || c.subset[commit] }

func (r *Resolver) resolveRange(ctx context.Context, revisions []string) (commitRange, error) {
	included, excluded := SplitRanges(revisions)
	refs, err := r.ExpandRevisions(ctx, included)
	if err != nil {
		return commitRange{}, err
	}
	excludedRefs, err := r.ExpandRevisions(ctx, excluded)
	return commitRange{heads: repo.CollectCommits(refs), excluded: repo.CollectCommits(excludedRefs)}, err
}

// walkHistory is WalkHistory with LogFilter.ExpectedCount.
func (r *Resolver) walkHistory(ctx context.Context, span commitRange, expectedCount int, visit func(repo.Commit) bool) error {
	hashes, isExcluded := slices.Concat(span.heads, span.excluded), map[Hash]bool{}
	for _, hash := range span.excluded {
		isExcluded[hash] = true
	}
	var frontier []repo.Commit // oldest first
	areParents, areExcluded, isReported := false, false, map[Hash]bool{}
	for prefetcher := (logPrefetcher{objects: r.Objects, heads: slices.Clone(hashes), expectedCount: expectedCount}); ; {
		if err := prefetcher.prefetch(ctx, hashes, frontier); err != nil {
			return err
		}
		readable, skipped := hashes, []Hash(nil)
		if areParents { // a lazy clone may have a head that is lost on the remote
			readable, skipped = r.Graph.GetLosses().SkipGaps(hashes)
		}
		for _, hash := range skipped {
			if !isReported[hash] {
				isReported[hash] = true
				r.Warn(fmt.Sprintf("commit %.12s is lost, so the log continues with its known ancestors", hash))
			}
		}
		for _, hash := range readable {
			if areExcluded {
				isExcluded[hash] = true
			}
			commit, err := r.LoadCommit(ctx, hash)
			if err != nil {
				return err
			}
			// All children of a commit are visited before it, so a duplicate can only be in the frontier.
			if index, found := slices.BinarySearchFunc(frontier, commit, compareAge); !found {
				frontier = slices.Insert(frontier, index, commit)
			}
		}
		if len(frontier) == len(isExcluded) || ctx.Err() != nil {
			return ctx.Err()
		}
		newest := frontier[len(frontier)-1]
		frontier, hashes = frontier[:len(frontier)-1], slices.Clone(newest.Parents)
		if gap, isGap := r.Graph.GetLosses().FindGap(newest.Hash); isGap {
			hashes = gap.Ancestors
		}
		areParents, prefetcher.generation = true, newest.Generation
		if areExcluded = isExcluded[newest.Hash]; areExcluded {
			delete(isExcluded, newest.Hash)
		} else if !visit(newest) {
			return nil
		}
	}
}

// SplitRanges separates the revisions that a log includes from those that it excludes. An empty
// end of "A..B" is HEAD.
func SplitRanges(revisions []string) (included, excluded []string) {
	for _, revision := range revisions {
		if from, to, isRange := strings.Cut(revision, ".."); isRange {
			included, excluded = append(included, cmp.Or(to, "HEAD")), append(excluded, cmp.Or(from, "HEAD"))
		} else if name, isNegated := strings.CutPrefix(revision, "^"); isNegated {
			excluded = append(excluded, name)
		} else {
			included = append(included, revision)
		}
	}
	return included, excluded
}

func compareAge(left, right repo.Commit) int {
	return cmp.Or(cmp.Compare(left.Generation, right.Generation), left.Time.Compare(right.Time), left.Hash.Compare(right.Hash))
}

// CommitsPerTask is the number of commits in which one goroutine of Log looks up the key.
const CommitsPerTask = 128

// LogFilter has the fields of bkv.LogFilter, which documents them.
type LogFilter struct {
	Key           *string
	Author        string
	Prefixes      []string
	Since, Until  time.Time
	ExpectedCount int
}

// Log yields the commits of revisions and their ancestors that filter selects, in the order of bkv.Repository.Log.
func (r *Resolver) Log(ctx context.Context, filter LogFilter, revisions []string) iter.Seq2[repo.Commit, error] {
	if filter.Key != nil {
		if err := tree.ValidateKey([]byte(*filter.Key)); err != nil {
			return pipeline.Fail[repo.Commit](err)
		}
	}
	return func(yield func(repo.Commit, error) bool) {
		if span, err := r.resolveRange(ctx, revisions); err != nil {
			yield(repo.Commit{}, err)
		} else {
			r.logRange(ctx, filter, span)(yield)
		}
	}
}

// errNeedsNextSource ends a source of a log that cannot list the remaining commits, or only at a higher cost than the next one.
var errNeedsNextSource = errors.New("the log needs another source of commits")

// logRange tries the sources of a lazy clone from the cheapest to the walk that may download the whole history. Each continues after the last
// commit of the earlier ones. Their counts can differ, since the key index may know what a lost tree node hides from a walk.
func (r *Resolver) logRange(ctx context.Context, filter LogFilter, span commitRange) iter.Seq2[repo.Commit, error] {
	return func(yield func(repo.Commit, error) bool) {
		var last *repo.Commit
		// continueLog reports whether the log has ended. An error that isSkipped accepts ends only commits.
		continueLog := func(commits iter.Seq2[repo.Commit, error], isSkipped func(error) bool) bool {
			isNew := last == nil
			for commit, err := range pipeline.Filter(commits, func(commit repo.Commit) bool { return span.isInSubset(commit.Hash) }) {
				if err != nil {
					if isSkipped(err) {
						return false
					}
					yield(commit, err)
					break
				} else if isNew = isNew || compareAge(commit, *last) < 0; isNew {
					if last = &commit; !yield(commit, nil) {
						return true
					}
				}
			}
			return true
		}
		walkRange := func(ctx context.Context) iter.Seq2[repo.Commit, error] {
			commits := r.listShortRange(ctx, span, filter.ExpectedCount)
			if commits == nil {
				commits = r.iterateRange(ctx, span, filter.ExpectedCount)
			}
			return r.applyFilter(ctx, filter, commits)
		}
		trySource := func(commits iter.Seq2[repo.Commit, error]) bool {
			return continueLog(commits, func(err error) bool { return errors.Is(err, errNeedsNextSource) })
		}
		if terms, _, _ := filter.splitTerms(); r.Objects.IsLazy() && (len(terms) > 0 || len(span.excluded) > 0 || filter.hasTimes()) {
			offline := lazy.WithoutDownloads(ctx)
			if continueLog(r.applyFilter(offline, filter, r.iterateRange(offline, span, 0)), func(error) bool { return true }) ||
				len(terms) > 0 && trySource(r.logByIndex(ctx, filter, span)) {
				return
			}
			if filter.hasTimes() && (trySource(walkRange(forbidWholeHistory(ctx))) ||
				filter.ExpectedCount > 0 && trySource(r.logByScan(ctx, filter, span, filter.ExpectedCount)) || trySource(r.logByScan(ctx, filter, span, 0))) {
				return
			}
		}
		continueLog(walkRange(ctx), func(error) bool { return false })
	}
}

func (r *Resolver) iterateRange(ctx context.Context, span commitRange, expectedCount int) iter.Seq2[repo.Commit, error] {
	return func(yield func(repo.Commit, error) bool) {
		if err := r.walkHistory(ctx, span, expectedCount, func(commit repo.Commit) bool { return yield(commit, nil) }); err != nil {
			yield(repo.Commit{}, err)
		}
	}
}

// applyFilter returns those of commits that filter selects. With times, commits must be a whole log if one of them is a merge.
func (r *Resolver) applyFilter(ctx context.Context, filter LogFilter, commits iter.Seq2[repo.Commit, error]) iter.Seq2[repo.Commit, error] {
	if filter.hasTimes() {
		commits = r.filterByTime(ctx, commits, filter)
	}
	if filter.Author != "" {
		matchesAuthor := glob.Compile(filter.Author)
		commits = pipeline.Filter(commits, func(commit repo.Commit) bool { return len(commit.Parents) < 2 && matchesAuthor(commit.Author) })
	}
	if len(filter.Prefixes) > 0 {
		commits = r.filterByPrefixes(ctx, commits, tree.ReducePrefixes(filter.Prefixes))
	}
	if filter.Key == nil {
		return commits
	}
	tasks := pipeline.Group(commits, CommitsPerTask, pipeline.CountOne)
	return pipeline.Flatten(pipeline.Map(ctx, tasks, func(ctx context.Context, commits []repo.Commit) ([]repo.Commit, error) {
		return r.selectCommitsChanging(ctx, commits, []byte(*filter.Key))
	}))
}

func (r *Resolver) selectCommitsChanging(ctx context.Context, commits []repo.Commit, key []byte) (selected []repo.Commit, err error) {
	rootIndexes := make(map[Hash]int, len(commits)+1) // by commit
	var roots []Hash
	for _, commit := range commits {
		rootIndexes[commit.Hash], roots = len(roots), append(roots, commit.Tree)
	}
	parents := make([][]Hash, len(commits))
	for index, commit := range commits {
		parents[index], _ = r.Graph.GetLosses().SkipGaps(commit.Parents)
		for _, parent := range parents[index] {
			if _, found := rootIndexes[parent]; !found {
				root, err := r.ReadTree(ctx, parent)
				if err != nil {
					return nil, err
				}
				rootIndexes[parent], roots = len(roots), append(roots, root)
			}
		}
	}
	values, err := tree.GetInIncompleteTrees(ctx, r.Objects, roots, key, isAcceptedLoss)
	if err != nil {
		return nil, err
	}
	for index, commit := range commits {
		isUnchanged := len(parents[index]) == 0 && values[index] == value.Ref{}
		hasUnknownValue := isUnknown(values[index])
		for _, parent := range parents[index] {
			isUnchanged = isUnchanged || values[rootIndexes[parent]] == values[index]
			hasUnknownValue = hasUnknownValue || isUnknown(values[rootIndexes[parent]])
		}
		if !isUnchanged {
			if selected = append(selected, commit); hasUnknownValue {
				r.warnOfUnknownChange(commit.Hash)
			}
		}
	}
	return selected, nil
}

// FindMergeBases returns the best common ancestors of left and right.
func (r *Resolver) FindMergeBases(ctx context.Context, left, right Hash) ([]Hash, error) {
	if err := r.Objects.EnsureMergeHistory(ctx, left, right); err != nil {
		return nil, err
	}
	return r.Graph.FindMergeBases(ctx, left, right)
}
