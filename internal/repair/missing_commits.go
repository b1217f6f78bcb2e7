package repair

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// reachability says whether a ref of the server needs a missing commit.
type reachability int

const (
	reachabilityUnknown reachability = iota
	// reachableCommit is an ancestor of a head, or may be one because another ancestor is unreadable.
	reachableCommit
	// unreachableCommit is not among the ancestors of the heads, all of which have been read or accepted as lost.
	unreachableCommit
)

// classifyMissing sets the Reachability of the missing commits of r. If the scrub could not list all of them, it also
// restores the others that a ref needs, and lists those that it cannot restore.
func (s *step) classifyMissing(ctx context.Context, r *replica) error {
	if !s.needsClassification(r) {
		return nil
	}
	inventory, err := s.readInventory(ctx)
	if err != nil {
		return err
	}
	// The clone now has the commits of which only a header has a copy.
	if err := s.retryMissing(ctx, r); err != nil {
		return err
	}
	if err := s.readAcceptedLosses(ctx); err != nil {
		return err
	}
	ancestors, err := inventory.listNeededAncestors(ctx, inventory.listHeads(r))
	if err != nil {
		return err
	}
	ancestors = slices.DeleteFunc(ancestors, func(commit *inventoryCommit) bool {
		return commit.isLost() && s.lossList.IsLost(commit.hash)
	})
	cursor := &r.scrub
	if cursor.HasMoreMissing {
		unrestored, err := s.restoreHistory(ctx, r, ancestors)
		if err != nil {
			return err
		}
		cursor.Missing, cursor.HasMoreMissing = unrestored[:min(len(unrestored), maxMissingCount)], len(unrestored) > maxMissingCount
	}
	isAncestor := map[lengthlog.ID]bool{}
	for _, commit := range ancestors {
		isAncestor[remote.GetCommitID(commit.hash)] = true
	}
	hasLostAncestor := slices.ContainsFunc(ancestors, (*inventoryCommit).isLost)
	for index := range cursor.Missing {
		cursor.Missing[index].Reachability = unreachableCommit
		if hasLostAncestor || isAncestor[cursor.Missing[index].Link.Commit] {
			cursor.Missing[index].Reachability = reachableCommit
		}
	}
	return r.writeScrubCursor(ctx)
}

// needsClassification reports whether classifyMissing must run. Maintenance reads the history only for a commit that it
// has not classified, or to return a server to service.
func (s *step) needsClassification(r *replica) bool {
	hasMissing := func(expected reachability) bool {
		return slices.ContainsFunc(r.scrub.Missing, func(missing missingCommit) bool { return missing.Reachability == expected })
	}
	switch {
	case !r.scrub.hasMissingCommits() || s.mode.isCommand():
		return r.scrub.hasMissingCommits()
	case hasMissing(reachableCommit):
		return false
	case r.server.IsStale():
		return len(r.lostHeads) == 0
	}
	return r.scrub.HasMoreMissing || hasMissing(reachabilityUnknown)
}

// restoreHistory gives r a closure slice of each of commits, which have parents first. It returns those that get none.
func (s *step) restoreHistory(ctx context.Context, r *replica, commits []*inventoryCommit) (unrestored []missingCommit, err error) {
	commits = slices.DeleteFunc(slices.Clone(commits), func(commit *inventoryCommit) bool { return slices.Contains(commit.holders, r) })
	// The links of an upload can lead to commits of later batches, so a batch leaves room in the plan.
	for batch := range slices.Chunk(commits, max(min(maxBatchCount, r.server.GetSizes().CopyPlan/2), 1)) {
		var roots []reference
		// Descendants come first, so that one rebuild writes a whole chain.
		for _, commit := range slices.Backward(batch) {
			roots = append(roots, newReference(nil, lengthlog.Slice{}, commit.hash))
			if index := slices.IndexFunc(commit.uploads, func(upload *inventoryUpload) bool { return upload.source == r }); index >= 0 {
				roots[len(roots)-1] = newReference(r, commit.uploads[index].slice, commit.hash)
			}
		}
		copied, err := s.copyClosures(ctx, r, roots)
		r.report.ReplacedCount += copied.sliceCount
		if err != nil {
			return nil, err
		}
		for _, root := range slices.Backward(roots) {
			if copied.closureSlices[root.Commit] == nil {
				unrestored = append(unrestored, missingCommit{Link: root.Link, Hash: root.hash, Cause: copied.causes[root.Commit].Error()})
			}
		}
	}
	return unrestored, nil
}
