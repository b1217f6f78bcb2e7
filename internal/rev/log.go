package rev

import (
	"cmp"
	"context"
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
type commitRange struct{ heads, excluded []Hash }

func (r *Resolver) resolveRange(ctx context.Context, revisions []string) (commitRange, error) {
	included, excluded := SplitRanges(revisions)
	refs, err := r.ExpandRevisions(ctx, included)
	if err != nil {
		return commitRange{}, err
	}
	excludedRefs, err := r.ExpandRevisions(ctx, excluded)
	return commitRange{repo.CollectCommits(refs), repo.CollectCommits(excludedRefs)}, err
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

func (r *Resolver) logRange(ctx context.Context, filter LogFilter, span commitRange) iter.Seq2[repo.Commit, error] {
	return func(yield func(repo.Commit, error) bool) {
		var err error
		commits, localCount := r.applyFilter(ctx, filter, r.iterateRange(ctx, span, filter.ExpectedCount)), 0
		if term, _, _ := filter.splitTerm(); r.Objects.IsLazy() && (term != "" || len(span.excluded) > 0) {
			// The walk continues for as long as it needs no server.
			offline := lazy.WithoutDownloads(ctx)
			for commit, localErr := range r.applyFilter(offline, filter, r.iterateRange(offline, span, 0)) {
				if err = localErr; err != nil {
					break
				} else if localCount++; !yield(commit, nil) {
					return
				}
			}
			if err == nil {
				return
			} else if indexed := r.logByIndex(ctx, filter, span); indexed != nil {
				commits = indexed
			} else if listed := r.listShortRange(ctx, span, filter.ExpectedCount); listed != nil {
				commits = r.applyFilter(ctx, filter, listed)
			}
		}
		for commit, err := range commits {
			if localCount--; (localCount < 0 || err != nil) && !yield(commit, err) {
				return
			}
		}
	}
}

func (r *Resolver) iterateRange(ctx context.Context, span commitRange, expectedCount int) iter.Seq2[repo.Commit, error] {
	return func(yield func(repo.Commit, error) bool) {
		if err := r.walkHistory(ctx, span, expectedCount, func(commit repo.Commit) bool { return yield(commit, nil) }); err != nil {
			yield(repo.Commit{}, err)
		}
	}
}

func (f LogFilter) hasTimes() bool { return !f.Since.IsZero() || !f.Until.IsZero() }

// applyFilter returns those of commits that filter selects. With times, commits must be a whole log if one of them is a merge.
func (r *Resolver) applyFilter(ctx context.Context, filter LogFilter, commits iter.Seq2[repo.Commit, error]) iter.Seq2[repo.Commit, error] {
	if filter.hasTimes() {
		commits = r.filterByTime(ctx, commits, filter.Since, filter.Until)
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

// filterByTime applies LogFilter.Since and LogFilter.Until to commits, which are in the order of Log.
func (r *Resolver) filterByTime(
	ctx context.Context, commits iter.Seq2[repo.Commit, error], since, until time.Time,
) iter.Seq2[repo.Commit, error] {
	return func(yield func(repo.Commit, error) bool) {
		boundsByCommit, earliestTimes := map[Hash]descendantTimes{}, map[Hash]time.Time{}
		currentTime, hasWarned := r.GetTime(), false
		for commit, err := range commits {
			bounds, found := boundsByCommit[commit.Hash]
			if delete(boundsByCommit, commit.Hash); !found {
				bounds.first = currentTime
			}
			earliest := commit.Time
			if !commit.Time.IsZero() {
				bounds = bounds.combine(descendantTimes{first: commit.Time, lastEarly: commit.Time})
				if !commit.Time.Before(since) {
					bounds.lastEarly = time.Time{}
				}
			} else if err == nil && (!bounds.lastEarly.IsZero() || !until.IsZero()) {
				earliest, err = r.FindEarliestTime(ctx, commit, earliestTimes)
			}
			// A descendant that is dated before an ancestor shows a wrong clock, so neither of them excludes a merge.
			if bounds.lastEarly.Before(earliest) {
				bounds.lastEarly = time.Time{}
			}
			isLate := !until.IsZero() && earliest.After(until)
			if err == nil && isLate && commit.Time.IsZero() && bounds.first.Before(earliest) {
				if isLate, err = r.hasParentBetween(ctx, commit, until, bounds.first, earliestTimes); !isLate && !hasWarned {
					hasWarned = true
					r.Warn(fmt.Sprintf("merges such as %.12s are listed although they may be too late: it has an ancestor dated %s, and must precede %s, "+
						"so a clock was wrong", commit.Hash, earliest.Format(time.RFC3339), bounds.first.UTC().Format(time.RFC3339)))
				}
			}
			for _, parent := range commit.Parents {
				inherited := bounds
				if other, found := boundsByCommit[parent]; found {
					inherited = bounds.combine(other)
				}
				boundsByCommit[parent] = inherited
			}
			if (err != nil || bounds.lastEarly.IsZero() && !isLate) && (!yield(commit, err) || err != nil) {
				return
			}
		}
	}
}

// descendantTimes limits when a merge was made.
type descendantTimes struct {
	// first is the earliest time of a descendant, or the current time. lastEarly is the latest time before LogFilter.Since of a descendant, or zero.
	first, lastEarly time.Time
}

func (d descendantTimes) combine(other descendantTimes) descendantTimes {
	return descendantTimes{slices.MinFunc([]time.Time{d.first, other.first}, time.Time.Compare), getLaterTime(d.lastEarly, other.lastEarly)}
}

func getLaterTime(first, second time.Time) time.Time {
	return slices.MaxFunc([]time.Time{first, second}, time.Time.Compare)
}

// hasParentBetween reports whether FindEarliestTime of a parent of merge is after start, and not after end.
func (r *Resolver) hasParentBetween(ctx context.Context, merge repo.Commit, start, end time.Time, mergeTimes map[Hash]time.Time) (bool, error) {
	times, err := r.listParentTimes(ctx, merge, mergeTimes)
	return slices.ContainsFunc(times, func(parentTime time.Time) bool { return parentTime.After(start) && !parentTime.After(end) }), err
}

// FindEarliestTime returns the time of commit or, for a merge, the latest such time of its parents. It memoizes
// the latter in mergeTimes.
func (r *Resolver) FindEarliestTime(ctx context.Context, commit repo.Commit, mergeTimes map[Hash]time.Time) (time.Time, error) {
	if !commit.Time.IsZero() {
		return commit.Time, nil
	}
	latest, isKnown := mergeTimes[commit.Hash]
	if isKnown {
		return latest, nil
	}
	times, err := r.listParentTimes(ctx, commit, mergeTimes)
	for _, parentTime := range times {
		latest = getLaterTime(latest, parentTime)
	}
	mergeTimes[commit.Hash] = latest
	return latest, err
}

// listParentTimes returns FindEarliestTime of each parent of merge.
func (r *Resolver) listParentTimes(ctx context.Context, merge repo.Commit, mergeTimes map[Hash]time.Time) ([]time.Time, error) {
	parents, _ := r.Graph.GetLosses().SkipGaps(merge.Parents)
	// The search follows every path of merges, which one download for each commit would make far slower than the whole history.
	if err := r.Objects.EnsureHistoryIfAbsent(ctx, parents, []Hash{merge.Hash}); err != nil {
		return nil, err
	}
	times := make([]time.Time, len(parents))
	for index, hash := range parents {
		parent, err := r.LoadCommit(ctx, hash)
		if err != nil {
			return nil, err
		}
		if times[index], err = r.FindEarliestTime(ctx, parent, mergeTimes); err != nil {
			return nil, err
		}
	}
	return times, nil
}

func (r *Resolver) selectCommitsChanging(ctx context.Context, commits []repo.Commit, key []byte) (selected []repo.Commit, err error) {
	rootIndexes := make(map[Hash]int, len(commits)+1) // by commit
	var roots []Hash
	for _, commit := range commits {
		rootIndexes[commit.Hash], roots = len(roots), append(roots, commit.Tree)
	}
	for _, commit := range commits {
		for _, parent := range commit.Parents {
			if _, found := rootIndexes[parent]; !found {
				root, err := r.ReadTree(ctx, parent)
				if err != nil {
					return nil, err
				}
				rootIndexes[parent], roots = len(roots), append(roots, root)
			}
		}
	}
	values, err := tree.GetInTrees(ctx, r.Objects, roots, key)
	if err != nil {
		return nil, err
	}
	for index, commit := range commits {
		isUnchanged := len(commit.Parents) == 0 && values[index] == value.Ref{}
		for _, parent := range commit.Parents {
			isUnchanged = isUnchanged || values[rootIndexes[parent]] == values[index]
		}
		if !isUnchanged {
			selected = append(selected, commit)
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
