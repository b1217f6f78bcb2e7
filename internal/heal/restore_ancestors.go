package heal

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// restoreCompleteAncestors follows a restoreHead that lacked some objects. Lazy clones that have pulled each other's commits each lack
// some, so it gives m the newest ancestors that it can, under recovered/. The step of another clone can then restore the next ones.
func (t *task) restoreCompleteAncestors(ctx context.Context, m *replica.Member, head backend.Head) error {
	local := t.session.Config.Local
	if !local.IsLazy || t.readGeneration(ctx, head.Commit) == 0 {
		return nil
	}
	records, err := listRecords(ctx, m)
	if err != nil {
		return err
	}
	cache := objectcache.NewOverlay(local.Store)
	defer cache.Close()
	d := download.NewDownloader(t.session, cache, download.Options{Members: t.listMembers(), Heads: listTargets(records), IsQuiet: true})
	commits, err := listUnreachedCommits(ctx, local, d, records, head.Commit)
	if err == nil {
		commits, err = objectwalk.ListNewestComplete(ctx, d, commits, func(commit object.Hash) (bool, error) {
			err := objectwalk.DownloadWalked(ctx, d, func(ctx context.Context, visit objectwalk.Visitor) error {
				return objectwalk.WalkCommit(ctx, d, commit, visit)
			})
			if failure.IsUnavailable(err) {
				return false, context.Cause(ctx)
			}
			return err == nil, err
		})
	}
	if failure.IsUnavailable(err) {
		return context.Cause(ctx)
	}
	for index := 0; err == nil && index < len(commits); index++ {
		ancestor := backend.Head{Name: head.Name, Commit: commits[index]}
		ancestor.Name = backend.GetRecoveredName(ancestor)
		_, err = t.restoreHead(ctx, m, ancestor)
	}
	return err
}

// listUnreachedCommits returns the ancestors of head, inclusive, that the heads of records lack, parents first. It reads deferred history
// through d only if the clone's commits do not lead to those heads.
func listUnreachedCommits(ctx context.Context, local backend.Local, d *download.Downloader, records []replica.Record, head object.Hash) ([]object.Hash, error) {
	known := sliceutil.Map(records, func(record replica.Record) object.Hash { return record.GetMove().Head })
	commits, _, err := local.Graph.Fork(local.Store).ListNew(ctx, []object.Hash{head}, known)
	if !errors.Is(err, object.ErrMissing) {
		return commits, err
	}
	history := d.NewGraph()
	if err = history.Add(ctx, head); err == nil {
		commits, _, err = history.ListNew(ctx, []object.Hash{head}, known)
	}
	return commits, err
}
