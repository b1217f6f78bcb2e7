package rev

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/repo"
)

func (f LogFilter) hasTimes() bool { return !f.Since.IsZero() || !f.Until.IsZero() }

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

// timeMatch is the result of LogFilter.matchTimes.
type timeMatch int

const (
	isOutside timeMatch = iota
	isInside
	// isContradictory means that a commit without a time is too late, but has a descendant that is dated before an ancestor.
	isContradictory
)

// matchTimes judges a commit with the result earliest of FindEarliestTime, and returns the bounds for its parents.
func (f LogFilter) matchTimes(bounds descendantTimes, earliest time.Time, isDated bool) (descendantTimes, timeMatch) {
	if isDated {
		bounds = bounds.combine(descendantTimes{first: earliest, lastEarly: earliest})
	}
	// A descendant that is dated before an ancestor shows a wrong clock, so neither of them excludes a merge.
	if isDated && !earliest.Before(f.Since) || bounds.lastEarly.Before(earliest) {
		bounds.lastEarly = time.Time{}
	}
	switch {
	case !bounds.lastEarly.IsZero():
	case f.Until.IsZero() || !earliest.After(f.Until):
		return bounds, isInside
	case !isDated && bounds.first.Before(earliest):
		return bounds, isContradictory
	}
	return bounds, isOutside
}

// explainContradiction returns the warning with which a log lists a contradictory merge. It is empty if one of parentTimes shows that
// the merge is too late although the descendant's clock was right.
func (f LogFilter) explainContradiction(merge Hash, bounds descendantTimes, parentTimes []time.Time) string {
	if slices.ContainsFunc(parentTimes, func(parentTime time.Time) bool { return parentTime.After(f.Until) && !parentTime.After(bounds.first) }) {
		return ""
	}
	return fmt.Sprintf("merges such as %.12s are listed although they may be too late: it has an ancestor dated %s, and must precede %s, so a clock was wrong",
		merge, slices.MaxFunc(append(parentTimes, time.Time{}), time.Time.Compare).Format(time.RFC3339), bounds.first.UTC().Format(time.RFC3339))
}

func hasOwnTime(commit repo.Commit) bool { return len(commit.Parents) < 2 && !commit.Time.IsZero() }

// filterByTime applies filter.Since and filter.Until to commits, which are in the order of Log.
func (r *Resolver) filterByTime(ctx context.Context, commits iter.Seq2[repo.Commit, error], filter LogFilter) iter.Seq2[repo.Commit, error] {
	return func(yield func(repo.Commit, error) bool) {
		boundsByCommit, earliestTimes := map[Hash]descendantTimes{}, map[Hash]time.Time{}
		currentTime, hasWarned := r.GetTime(), false
		for commit, err := range commits {
			bounds, found := boundsByCommit[commit.Hash]
			if delete(boundsByCommit, commit.Hash); !found {
				bounds.first = currentTime
			}
			earliest := commit.Time
			if err == nil && (!bounds.lastEarly.IsZero() || !filter.Until.IsZero()) {
				earliest, err = r.FindEarliestTime(ctx, commit, earliestTimes)
			}
			bounds, match := filter.matchTimes(bounds, earliest, hasOwnTime(commit))
			if err == nil && match == isContradictory {
				var parentTimes []time.Time
				parentTimes, err = r.listParentTimes(ctx, commit, earliestTimes)
				if warning := filter.explainContradiction(commit.Hash, bounds, parentTimes); warning == "" {
					match = isOutside
				} else if err == nil && !hasWarned {
					hasWarned = true
					r.Warn(warning)
				}
			}
			for _, parent := range commit.Parents {
				inherited := bounds
				if other, found := boundsByCommit[parent]; found {
					inherited = bounds.combine(other)
				}
				boundsByCommit[parent] = inherited
			}
			if (err != nil || match != isOutside) && (!yield(commit, err) || err != nil) {
				return
			}
		}
	}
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
	if err := ensureHistory(ctx, r.Objects, parents, []Hash{merge.Hash}); err != nil {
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
