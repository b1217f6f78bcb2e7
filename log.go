package bkv

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Log yields the commits of revisions and all their ancestors, newest first: by descending
// generation, so that every commit precedes its parents, and then by descending time. A revision may
// be a pattern such as "origin/*". "^A" leaves out A and its ancestors, and "A..B" is "^A" with "B".
// An error ends the sequence.
func (r *Repository) Log(ctx context.Context, revisions ...string) iter.Seq2[Commit, error] {
	return listAtRevision(ctx, func(ctx context.Context) iter.Seq2[Commit, error] {
		return func(yield func(Commit, error) bool) {
			if err := r.walkHistory(ctx, revisions, func(commit Commit) bool { return yield(commit, nil) }); err != nil {
				yield(Commit{}, err)
			}
		}
	})
}

// walkHistory calls visit in the order of Log until it returns false. It holds only the frontier of the walk.
func (r *Repository) walkHistory(ctx context.Context, revisions []string, visit func(Commit) bool) error {
	included, excluded := splitRanges(revisions)
	refs, err := r.expandRevisions(ctx, included)
	if err != nil {
		return err
	}
	excludedRefs, err := r.expandRevisions(ctx, excluded)
	if err != nil {
		return err
	}
	hashes, isExcluded := collectCommits(append(refs, excludedRefs...)), map[Hash]bool{}
	for _, ref := range excludedRefs {
		isExcluded[ref.Commit] = true
	}
	var frontier []Commit // oldest first
	areParents, areExcluded, isReported := false, false, map[Hash]bool{}
	for heads := slices.Clone(hashes); ; {
		if err := r.objects.EnsureHistoryIfAbsent(ctx, hashes, heads); err != nil {
			return err
		}
		readable, skipped := hashes, []Hash(nil)
		if areParents { // a lazy clone may have a head that is lost on the remote
			readable, skipped = r.graph.GetLosses().SkipGaps(hashes)
		}
		for _, hash := range skipped {
			if !isReported[hash] {
				isReported[hash] = true
				r.options.Remote.warn(fmt.Sprintf("commit %.12s is lost, so the log continues with its known ancestors", hash))
			}
		}
		for _, hash := range readable {
			if areExcluded {
				isExcluded[hash] = true
			}
			commit, err := r.loadCommit(ctx, hash)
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
		if gap, isGap := r.graph.GetLosses().FindGap(newest.Hash); isGap {
			hashes = gap.Ancestors
		}
		areParents = true
		if areExcluded = isExcluded[newest.Hash]; areExcluded {
			delete(isExcluded, newest.Hash)
		} else if !visit(newest) {
			return nil
		}
	}
}

// splitRanges separates the revisions that a log includes from those that it excludes. An empty
// end of "A..B" is HEAD.
func splitRanges(revisions []string) (included, excluded []string) {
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

func compareAge(left, right Commit) int {
	return cmp.Or(cmp.Compare(left.Generation, right.Generation), left.Time.Compare(right.Time), left.Hash.Compare(right.Hash))
}

func collectCommits(refs []Ref) []Hash {
	commits := make([]Hash, len(refs))
	for index, ref := range refs {
		commits[index] = ref.Commit
	}
	return commits
}

// commitsPerTask is the number of commits in which one goroutine of LogKey looks up the key.
const commitsPerTask = 128

// LogKey is Log limited to the commits that added, changed or deleted key. A merge is included only
// if its value differs from that of each parent.
func (r *Repository) LogKey(ctx context.Context, key string, revisions ...string) iter.Seq2[Commit, error] {
	return r.LogFiltered(ctx, LogFilter{Key: &key}, revisions...)
}

// LogFilter selects commits. The zero value selects all.
type LogFilter struct {
	// Key, unless nil, selects the commits that LogKey does.
	Key *string
	// Since and Until, unless zero, are inclusive bounds on a commit's time. A merge has no time, and is selected
	// if it can have been made within them: after its ancestors, and before its descendants in the log.
	Since, Until time.Time
}

// LogFiltered is Log limited to the commits that filter selects.
func (r *Repository) LogFiltered(ctx context.Context, filter LogFilter, revisions ...string) iter.Seq2[Commit, error] {
	return listAtRevision(ctx, func(ctx context.Context) iter.Seq2[Commit, error] {
		return r.filterLog(ctx, filter, r.Log(ctx, revisions...))
	})
}

func (r *Repository) filterLog(ctx context.Context, filter LogFilter, commits iter.Seq2[Commit, error]) iter.Seq2[Commit, error] {
	if !filter.Since.IsZero() || !filter.Until.IsZero() {
		commits = r.filterByTime(ctx, commits, filter.Since, filter.Until)
	}
	if filter.Key == nil {
		return commits
	}
	key := []byte(*filter.Key)
	if err := tree.ValidateKey(key); err != nil {
		return pipeline.Fail[Commit](err)
	}
	tasks := pipeline.Group(commits, commitsPerTask, func(Commit) int64 { return 1 })
	return pipeline.Flatten(pipeline.Map(ctx, tasks, func(ctx context.Context, commits []Commit) ([]Commit, error) {
		return r.selectCommitsChanging(ctx, commits, key)
	}))
}

// filterByTime applies LogFilter.Since and LogFilter.Until to commits, which are in the order of Log.
func (r *Repository) filterByTime(
	ctx context.Context, commits iter.Seq2[Commit, error], since, until time.Time,
) iter.Seq2[Commit, error] {
	return func(yield func(Commit, error) bool) {
		boundsByCommit, earliestTimes := map[Hash]descendantTimes{}, map[Hash]time.Time{}
		currentTime := r.options.GetTime()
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
				earliest, err = r.findEarliestTime(ctx, commit, earliestTimes)
			}
			// A descendant that is dated before an ancestor shows a wrong clock, so neither of them excludes a merge.
			if bounds.lastEarly.Before(earliest) {
				bounds.lastEarly = time.Time{}
			}
			isLate := !until.IsZero() && earliest.After(until)
			if err == nil && isLate && commit.Time.IsZero() && bounds.first.Before(earliest) {
				isLate, err = r.hasParentBetween(ctx, commit, until, bounds.first, earliestTimes)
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

// hasParentBetween reports whether findEarliestTime of a parent of merge is after start, and not after end.
func (r *Repository) hasParentBetween(ctx context.Context, merge Commit, start, end time.Time, mergeTimes map[Hash]time.Time) (bool, error) {
	times, err := r.listParentTimes(ctx, merge, mergeTimes)
	return slices.ContainsFunc(times, func(parentTime time.Time) bool { return parentTime.After(start) && !parentTime.After(end) }), err
}

// findEarliestTime returns the time of commit or, for a merge, the latest such time of its parents. It memoizes
// the latter in mergeTimes.
func (r *Repository) findEarliestTime(ctx context.Context, commit Commit, mergeTimes map[Hash]time.Time) (time.Time, error) {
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

// listParentTimes returns findEarliestTime of each parent of merge.
func (r *Repository) listParentTimes(ctx context.Context, merge Commit, mergeTimes map[Hash]time.Time) ([]time.Time, error) {
	parents, _ := r.graph.GetLosses().SkipGaps(merge.Parents)
	times := make([]time.Time, len(parents))
	for index, hash := range parents {
		parent, err := r.loadCommit(ctx, hash)
		if err != nil {
			return nil, err
		}
		if times[index], err = r.findEarliestTime(ctx, parent, mergeTimes); err != nil {
			return nil, err
		}
	}
	return times, nil
}

func (r *Repository) selectCommitsChanging(ctx context.Context, commits []Commit, key []byte) (selected []Commit, err error) {
	rootIndexes := make(map[Hash]int, len(commits)+1) // by commit
	var roots []Hash
	for _, commit := range commits {
		rootIndexes[commit.Hash], roots = len(roots), append(roots, commit.Tree)
	}
	for _, commit := range commits {
		for _, parent := range commit.Parents {
			if _, found := rootIndexes[parent]; !found {
				root, err := r.readTree(ctx, parent)
				if err != nil {
					return nil, err
				}
				rootIndexes[parent], roots = len(roots), append(roots, root)
			}
		}
	}
	values, err := tree.GetInTrees(ctx, r.objects, roots, key)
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

// FindMergeBases returns the best common ancestors of two revisions: those that are not ancestors of
// another common ancestor. Unrelated histories have none.
func (r *Repository) FindMergeBases(ctx context.Context, leftRevision, rightRevision string) ([]Hash, error) {
	return readAtRevision(ctx, func(ctx context.Context) ([]Hash, error) {
		left, err := r.Resolve(ctx, leftRevision)
		if err != nil {
			return nil, err
		}
		right, err := r.Resolve(ctx, rightRevision)
		if err != nil {
			return nil, err
		}
		if err := r.objects.EnsureMergeHistory(ctx, left, right); err != nil {
			return nil, err
		}
		return r.graph.FindMergeBases(ctx, left, right)
	})
}
