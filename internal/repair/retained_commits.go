package repair

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// copyRetainedCommits gives target those of its lost heads, and of their ancestors, that the retained packs of either server
// have. It reports whether it has written a slice.
func (s *step) copyRetainedCommits(ctx context.Context, target *replica) (hasCopied bool, err error) {
	if !s.mode.isCommand() || len(target.lostHeads) == 0 {
		return false, nil
	}
	retained, err := s.readRetainedCommits(ctx)
	if err != nil || len(retained) == 0 {
		return false, err
	}
	var queue []object.Hash
	for _, head := range target.listLostHeads() {
		queue = append(queue, head.Commit)
	}
	var roots []reference
	for isVisited := map[object.Hash]bool{}; len(queue) > 0; queue = queue[1:] {
		hash := queue[0]
		if isVisited[hash] {
			continue
		}
		isVisited[hash] = true
		if commit := retained[hash]; commit != nil {
			roots, queue = append(roots, commit.references...), append(queue, commit.parents...)
		} else if commit, err := object.ReadCommit(ctx, s.local.Store, hash); err == nil {
			queue = append(queue, commit.Parents...)
		} else if !remote.IsUnavailable(err) {
			return false, err
		}
	}
	slices.Reverse(roots) // ancestors first, so that each plan stays small
	for batch := range slices.Chunk(roots, max(min(maxBatchCount, target.server.GetSizes().CopyPlan/2), 1)) {
		copied, err := s.copyClosures(ctx, target, batch)
		if err != nil {
			return false, err
		}
		hasCopied = hasCopied || copied.sliceCount > 0
	}
	return hasCopied, nil
}

// retainedCommit is a commit with the uploads in retained packs that contain it.
type retainedCommit struct {
	references []reference
	parents    []object.Hash
}

func (s *step) readRetainedCommits(ctx context.Context) (map[object.Hash]*retainedCommit, error) {
	retained := map[object.Hash]*retainedCommit{}
	for _, r := range s.replicas {
		found, err := r.server.ListRetainedSlices(ctx, r.tables.Packs)
		if err != nil {
			return nil, err
		}
		for batch := range slices.Chunk(found, maxBatchCount) {
			infos, err := download.ReadSliceInfos(ctx, r.server, batch)
			if err != nil {
				return nil, err
			}
			for _, info := range infos {
				if info.Header == nil || (len(info.Header.Dependencies) == 0 && len(info.ListOuterParents()) > 0) {
					continue // a part
				}
				for _, hash := range info.ListCommits() {
					if retained[hash] == nil {
						retained[hash] = &retainedCommit{parents: info.DescribeCommit(remote.GetCommitID(hash)).Parents}
					}
					retained[hash].references = append(retained[hash].references, newReference(r, info.Slice, hash))
				}
			}
		}
	}
	return retained, nil
}
