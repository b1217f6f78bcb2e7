package mergecommand

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/repo"
)

// checkLostCommits returns ErrInvalid if selection may include a commit of the current branch whose loss was accepted. Its author and
// time are unknown, except that it lies between its ancestors and its descendants.
func (m *Merger) checkLostCommits(ctx context.Context, selection CommitSelection) error {
	losses := m.Graph.GetLosses()
	if losses == nil || len(losses.ListGapDigests()) == 0 {
		return nil
	}
	// latestTimes has the earliest time among the descendants of each commit that the walk has yet to visit.
	latestTimes := map[Hash]time.Time{}
	var lost []Hash
	err := m.WalkHistory(ctx, []string{"HEAD"}, func(commit repo.Commit) bool {
		latest, isBounded := latestTimes[commit.Hash]
		if delete(latestTimes, commit.Hash); len(commit.Parents) < 2 && (!isBounded || commit.Time.Before(latest)) {
			latest, isBounded = commit.Time, true
		}
		parents, skipped := losses.SkipGaps(commit.Parents)
		lost = append(lost, skipped...)
		for _, parent := range append(parents, skipped...) {
			if known, found := latestTimes[parent]; isBounded && (!found || latest.Before(known)) {
				latestTimes[parent] = latest
			}
		}
		return true
	})
	for _, commit := range lost {
		latest, isBounded := latestTimes[commit]
		isOutside := isBounded && latest.Before(selection.Since)
		ancestors, _ := losses.SkipGaps([]Hash{commit})
		for index := 0; index < len(ancestors) && err == nil && !selection.Until.IsZero(); index++ {
			var ancestor repo.Commit
			ancestor, err = m.LoadCommit(ctx, ancestors[index])
			isOutside = isOutside || ancestor.Time.After(selection.Until)
		}
		if err == nil && !isOutside {
			return failure.Errorf(failure.ErrInvalid, "nothing was reverted, because commit %.12s is lost, and may be one of %q in that period; "+
				"give a period before its parent or after its child, or revert single commits", commit, selection.Author)
		}
	}
	return err
}
