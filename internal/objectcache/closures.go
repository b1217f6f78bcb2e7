package objectcache

import (
	"cmp"
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
)

// graphBatchSize is the number of commits that are added to the graph at once.
const graphBatchSize = 1 << 17

// CompleteClosures checks that local.Store, which is r.Cache, holds the closure of heads, downloads whatever it lacks,
// and only then makes the commits durable and adds them to the graph.
func (r Reader) CompleteClosures(ctx context.Context, local backend.Local, heads []object.Hash) error {
	commits, err := r.downloadClosures(ctx, local, heads)
	if err != nil {
		return err
	}
	if !local.IsLazy {
		if err := storeHeadsLast(local, heads); err != nil {
			return err
		}
	}
	if err := cmp.Or(context.Cause(ctx), local.Store.Flush()); err != nil {
		return err
	}
	// Oldest first, so that each call adds about one batch, and needs memory for no more.
	slices.SortFunc(commits, func(a, b datedCommit) int { return cmp.Compare(a.time, b.time) })
	for len(commits) > graphBatchSize {
		var batch []object.Hash
		for _, commit := range commits[:graphBatchSize] {
			if commit.time != 0 { // a merge has no time
				batch = append(batch, commit.hash)
			}
		}
		if err := local.Graph.Add(ctx, batch...); err != nil {
			return err
		}
		commits = commits[graphBatchSize:]
	}
	return local.Graph.Add(ctx, heads...)
}

// DownloadClosures is the check and the downloads of CompleteClosures. It changes no graph.
func (r Reader) DownloadClosures(ctx context.Context, local backend.Local, heads []object.Hash) error {
	_, err := r.downloadClosures(ctx, local, heads)
	return err
}

// downloadClosures returns the result of listUnindexed. A full clone also downloads the objects that those commits add.
func (r Reader) downloadClosures(ctx context.Context, local backend.Local, heads []object.Hash) ([]datedCommit, error) {
	commits, err := r.listUnindexed(ctx, local, heads)
	if err != nil || local.IsLazy {
		return commits, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, commit := range slices.Backward(commits) { // mostly oldest first, so that the base of a delta is stored
		if ctx.Err() == nil {
			group.Go(func() error { return objectwalk.DownloadRemaining(ctx, r, r.Losses, commit.hash) })
		}
	}
	return commits, group.Wait()
}

// storeHeadsLast stores each new one of heads again, after its closure. By that order a push recognizes the values
// that a child of the head has copied.
func storeHeadsLast(local backend.Local, heads []object.Hash) error {
	store, isOrdered := local.Store.(interface{ MoveRecordToEnd(object.Hash) error })
	for _, head := range heads {
		if isOrdered && !local.Graph.Contains(head) {
			if err := store.MoveRecordToEnd(head); err != nil {
				return err
			}
		}
	}
	return nil
}

type datedCommit struct {
	hash object.Hash
	time int64
}

// HasClosure reports whether a fetch can skip commit. A ref that names a gap has been pushed since, with that commit.
func HasClosure(history *graph.Graph, commit object.Hash) bool {
	return history.Contains(commit) && !history.GetLosses().IsGap(commit)
}

// listUnindexed returns the ancestors of heads that the graph lacks, except for gaps, and downloads those that are absent.
func (r Reader) listUnindexed(ctx context.Context, local backend.Local, heads []object.Hash) (commits []datedCommit, err error) {
	seen := map[object.Hash]struct{}{}
	for stack := slices.Clone(heads); len(stack) > 0; {
		hash := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if _, isSeen := seen[hash]; isSeen || HasClosure(local.Graph, hash) {
			continue
		}
		var commit *object.Commit
		isSkipped := func() bool { return r.Losses.IsGap(hash) && !slices.Contains(heads, hash) }
		if !isSkipped() {
			commit, err = object.ReadCommit(ctx, r, hash) // a failure adds to the losses
		}
		if isSkipped() {
			gap, _ := r.Losses.FindGap(hash)
			seen[hash], stack, err = struct{}{}, append(stack, gap.Ancestors...), nil
			continue
		} else if err != nil {
			return nil, err
		}
		seen[hash], commits, stack = struct{}{}, append(commits, datedCommit{hash, commit.Time}), append(stack, commit.Parents...)
	}
	return commits, nil
}
