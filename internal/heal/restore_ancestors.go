package heal

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// restoreCompleteAncestors follows each restoreHead of heads, which lacked some objects. Lazy clones that have pulled each other's commits
// each lack some, so it gives m the newest ancestors that it can, under recovered/. The step of another clone can then restore the next
// ones. A step holds the lease, so it skips a head whose commits lead into deferred history other than through a head of m.
func (t *task) restoreCompleteAncestors(ctx context.Context, m *replica.Member, heads []backend.Head) error {
	local := t.session.Config.Local
	if !local.IsLazy || len(heads) == 0 {
		return nil
	}
	records, err := listRecords(ctx, m)
	if err != nil {
		return err
	}
	cache := objectcache.NewOverlay(local.Store)
	defer cache.Close()
	d := download.NewDownloader(t.session, cache, download.Options{Members: t.listMembers(), Heads: listTargets(records), IsQuiet: true})
	isComplete := map[object.Hash]bool{}
	hasObjects := func(commit object.Hash) (_ bool, err error) {
		if _, isKnown := isComplete[commit]; !isKnown {
			err = objectwalk.DownloadWalked(ctx, d, func(ctx context.Context, visit objectwalk.Visitor) error {
				return objectwalk.WalkCommit(ctx, d, commit, visit)
			})
			if isComplete[commit] = err == nil; failure.IsUnavailable(err) {
				err = context.Cause(ctx)
			}
		}
		return isComplete[commit], err
	}
	stored := local.Graph.Fork(local.Store)
	known := sliceutil.Map(records, func(record replica.Record) object.Hash { return record.GetMove().Head })
	for _, head := range heads {
		commits, _, err := stored.ListNew(ctx, []object.Hash{head.Commit}, known)
		// Only the clone's own commits can add anything.
		if failure.IsUnavailable(err) || err == nil && !slices.ContainsFunc(commits, func(commit object.Hash) bool {
			isStored, _ := objectwalk.HasAddedObjects(ctx, local.Store, commit)
			return isStored
		}) {
			continue
		} else if err == nil {
			commits, err = objectwalk.ListNewestComplete(ctx, d, commits, hasObjects)
		}
		for index := 0; err == nil && index < len(commits); index++ {
			ancestor := backend.Head{Name: head.Name, Commit: commits[index]}
			ancestor.Name, known = backend.GetRecoveredName(ancestor), append(known, ancestor.Commit)
			_, err = t.restoreHead(ctx, m, ancestor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
