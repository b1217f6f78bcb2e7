package fetch

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/transfer/download"
)

const (
	// defaultEagerHistory is the default of backend.Sizes.EagerHistory.
	defaultEagerHistory = 96 << 10
	// indexedEagerShare divides that limit for a history that stays deferred, if the ancestry indexes can replace it.
	indexedEagerShare = 6
	// maxEagerHeadCount is the number of new heads up to which a clone does not ask for those indexes.
	maxEagerHeadCount = 8
	// minCommitSize is the length of the shortest record of a commit with a parent.
	minCommitSize = 80
)

// storeCommits stores the commits of heads, and their history unless that is deferred.
func (r *reading) storeCommits(ctx context.Context, d *download.Downloader, heads []download.Target) error {
	local, seenHeads := r.Config.Local, map[commitlog.RefID][]object.Hash{}
	knownSequences, knownGenerations, knownGeneration := map[commitlog.RefID]int64{}, map[commitlog.RefID]int64{}, int64(0)
	for _, seen := range download.ListSeenHeads(r.Members...) {
		seenHeads[seen.GetRef()], knownGeneration = append(seenHeads[seen.GetRef()], seen.Head), max(knownGeneration, seen.Generation)
		knownSequences[seen.GetRef()] = max(knownSequences[seen.GetRef()], seen.Sequence)
		knownGenerations[seen.GetRef()] = max(knownGenerations[seen.GetRef()], seen.Generation)
	}
	// continued are the heads whose predecessor has its whole history in the graph. The history of the others may be deferred.
	var continued, others []download.Target
	// mayAddFleet is set if a seen head has advanced by more than a commit, or the heads are many.
	mayAddFleet := len(heads) > maxEagerHeadCount
	for _, head := range heads {
		if generation, isSeen := knownGenerations[head.GetRef()]; isSeen && head.Generation > generation+1 {
			mayAddFleet = true
		}
		switch previous := seenHeads[head.GetRef()]; {
		case slices.Contains(previous, head.Head) && !d.NeedsDownload(head.Head):
		case slices.ContainsFunc(previous, local.Graph.Contains):
			continued = append(continued, head)
		default:
			others = append(others, head)
		}
	}
	if len(continued)+len(others) == 0 {
		return nil
	}
	limit := cmp.Or(r.Config.Environment.Sizes.EagerHistory, defaultEagerHistory)
	// With the indexes no merge needs the history, which for one merged branch may be that of a whole fleet.
	if backend.DefersHistory(ctx) {
		continued, others, limit = nil, append(continued, others...), -1
	} else if !mayAddFleet || !d.QueryAncestry(ctx, func(ancestry.Pair) error { return nil }) {
		limit += limit / 12 * int64(len(others))
	} else if len(continued) == 0 {
		limit /= indexedEagerShare
	} else {
		continued, others = nil, append(continued, others...)
	}
	if _, err := d.FetchCommits(ctx, continued, download.CommitLimits{}); err != nil {
		return err
	}
	if err := completeHistory(ctx, d, local, getHashes(continued)); err != nil {
		return err
	}
	// A head has a new push for each sequence, and at least one new ancestor for each generation that exceeds those of the seen heads.
	estimateSize := func(head download.Target) int64 {
		return max(min(head.Sequence-knownSequences[head.GetRef()], limit)*download.TypicalPushSize, min(head.Generation-knownGeneration, limit)*minCommitSize)
	}
	slices.SortStableFunc(others, func(a, b download.Target) int { return cmp.Compare(estimateSize(a), estimateSize(b)) })
	remaining := limit
	short := slices.DeleteFunc(slices.Clone(others), func(head download.Target) bool {
		remaining -= max(estimateSize(head), 0)
		return remaining < 0
	})
	if _, err := d.FetchCommits(ctx, short, download.CommitLimits{Size: limit}); err != nil {
		return err
	}
	hashes := getHashes(others)
	if err := d.Prefetch(ctx, hashes); err != nil {
		return err
	}
	for _, hash := range hashes {
		if _, err := object.ReadCommit(ctx, local.Store, hash); err != nil {
			return err
		}
	}
	if hasHistory, err := d.HasHistory(ctx, hashes); err != nil {
		return err
	} else if hasHistory {
		return d.CompleteClosures(ctx, local, hashes)
	}
	return local.Store.Flush()
}

func completeHistory(ctx context.Context, d *download.Downloader, local backend.Local, commits []object.Hash) error {
	if len(commits) == 0 {
		return nil
	} else if err := d.FetchHistory(ctx, commits); err != nil {
		_ = local.Store.Flush() // This only saves work for the next call.
		return err
	}
	return d.CompleteClosures(ctx, local, commits)
}

// CompleteHistory implements backend.ObjectSource.
func (c Client) CompleteHistory(ctx context.Context, commits []object.Hash) error {
	local := c.session.Config.Local
	return completeHistory(ctx, download.NewDownloader(c.session, local.Store, download.Options{}), local, commits)
}

// NewDownloader implements backend.ObjectSource.
func (c Client) NewDownloader(cache backend.Cache) backend.Downloader {
	return download.NewDownloader(c.session, cache, download.Options{})
}
