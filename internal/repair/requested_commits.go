package repair

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// requestedCommitsName is the cursor file with the commits that rebuilds could not write. The clone that has the objects
// of such a commit may have no remote branch that reaches it: a leader has none for its merge. The file is only a hint.
// It keeps no server out of service, and a failing repair adds its commits again.
const requestedCommitsName = "requested-commits"

// maxRequestedCount bounds the commits in that file. Those of the latest repair come first, parents before children.
const maxRequestedCount = 1024

// restoreRequestedCommits gives r the closures of the requested commits that this clone has. It moves no ref.
func (s *step) restoreRequestedCommits(ctx context.Context, r *replica) error {
	if _, err := r.server.ReadCursor(ctx, requestedCommitsName, &r.requestedCommits); err != nil || s.isLossAccepted() {
		return err
	}
	lacked, err := r.selectLackedCommits(ctx, r.requestedCommits)
	if err != nil {
		return err
	}
	commits, isLacked := map[object.Hash]*object.Commit{}, map[object.Hash]bool{}
	for _, hash := range lacked {
		isLacked[hash] = true
		if commit, err := object.ReadCommit(ctx, s.local.Store, hash); err == nil {
			commits[hash] = commit
		}
	}
	lacked = slices.DeleteFunc(lacked, func(hash object.Hash) bool { return commits[hash] == nil })
	slices.SortStableFunc(lacked, func(a, b object.Hash) int { return cmp.Compare(commits[a].Generation, commits[b].Generation) })
	for _, hash := range lacked {
		if slices.ContainsFunc(commits[hash].Parents, func(parent object.Hash) bool { return isLacked[parent] }) {
			continue
		}
		root := newReference(nil, lengthlog.Slice{}, hash)
		copied, err := s.copyClosures(ctx, r, []reference{root})
		r.report.ReplacedCount += copied.sliceCount
		if err != nil {
			return err
		}
		isLacked[hash] = copied.closureSlices[root.Commit] == nil
	}
	return nil
}

// storeRequestedCommits adds r.unavailableCommits to the requested commits, and removes those that r holds. An accepted
// loss removes them all.
func (s *step) storeRequestedCommits(ctx context.Context, r *replica) (err error) {
	if len(r.requestedCommits) == 0 && len(r.listProblems()) == 0 {
		return nil
	}
	var commits []object.Hash
	if !s.isLossAccepted() {
		commits, err = r.selectLackedCommits(ctx, sliceutil.RemoveDuplicates(slices.Concat(r.unavailableCommits, r.requestedCommits)))
	}
	commits = commits[:min(len(commits), maxRequestedCount)]
	if err != nil || slices.Equal(commits, r.requestedCommits) {
		return err
	}
	return ignoreFullDisk(r.server.WriteCursor(ctx, requestedCommitsName, commits))
}

// selectLackedCommits returns those of commits of which r has no closure slice.
func (r *replica) selectLackedCommits(ctx context.Context, commits []object.Hash) (lacked []object.Hash, err error) {
	for batch := range slices.Chunk(commits, rebuildBatchSize) {
		ids := make([]lengthlog.ID, len(batch))
		for index, commit := range batch {
			ids[index] = remote.GetCommitID(commit)
		}
		held, err := r.findClosureSlices(ctx, ids)
		if err != nil {
			return nil, err
		}
		for index, commit := range batch {
			if held[ids[index]] == nil {
				lacked = append(lacked, commit)
			}
		}
	}
	return lacked, nil
}
