package heal

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// restoreCompleteAncestors follows each restoreHead of heads, which lacked some objects. Lazy clones that have pulled each other's commits
// each lack some, so it gives m the newest ancestors that it can, under recovered/. The step of another clone can then restore the next
// ones. A step holds the lease, so it downloads the deferred history at most once, and only for a head that may have commits of this clone.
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
	history, known, err := t.loadHistory(ctx, m, d, records, heads)
	if err != nil {
		return err
	}
	for _, head := range heads {
		commits, _, err := history.ListNew(ctx, []object.Hash{head.Commit}, known)
		// Only the clone's own commits can add anything.
		if failure.IsUnavailable(err) || err == nil && !slices.ContainsFunc(commits, func(commit object.Hash) bool { return hasRootNode(ctx, local.Store, commit) }) {
			continue
		} else if err == nil {
			commits, err = objectwalk.ListNewestComplete(ctx, d, commits, hasObjects)
		}
		for index := 0; err == nil && index < len(commits); index++ {
			next := backend.Head{Name: head.Name, Commit: commits[index]}
			if known = append(known, next.Commit); next != head {
				next.Name = backend.GetRecoveredName(next)
			}
			_, err = t.sendHead(ctx, m, next)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadHistory returns a graph that downloads nothing, and commits that m has. If the clone may have made a commit of one of heads, and that
// leads into deferred history other than through a head of records, the graph has that history.
func (t *task) loadHistory(ctx context.Context, m *replica.Member, d *download.Downloader, records []replica.Record, heads []backend.Head,
) (_ *graph.Graph, known []object.Hash, _ error) {
	local := t.session.Config.Local
	stored, downloaded, hasDownloaded := local.Graph.Fork(local.Store), d.NewGraph(), false
	known = sliceutil.Map(records, func(record replica.Record) object.Hash { return record.GetMove().Head })
	for _, head := range heads {
		if _, _, err := stored.ListNew(ctx, []object.Hash{head.Commit}, known); !failure.IsUnavailable(err) || !reachesRootNode(ctx, local.Store, head.Commit, known) {
			continue
		} else if err := downloaded.Add(ctx, head.Commit); err == nil {
			hasDownloaded = true
		} else if !failure.IsUnavailable(err) || ctx.Err() != nil {
			return nil, nil, err
		}
	}
	if !hasDownloaded {
		return stored, known, nil
	}
	c, err := t.getCopier(ctx, m)
	if err != nil {
		return nil, nil, err
	}
	local.Graph = downloaded.Fork(d.Cache)
	sources, err := t.listKnownSources(ctx, m, c, local, records, "", object.Hash{})
	return local.Graph, append(known, upload.PlanRequest{Known: sources}.ListKnownHeads()...), err
}

// hasRootNode reports whether store has commit and its root node. A lazy clone has that of each commit that it has made, but not after a
// mere fetch. It may lack a value of its own commit that an earlier one had.
func hasRootNode(ctx context.Context, store backend.Cache, commit object.Hash) bool {
	decoded, err := object.ReadCommit(ctx, store, commit)
	if err != nil {
		return false
	}
	isStored, _ := store.Has(decoded.Tree) // The upload reports an error of the store.
	return isStored
}

// reachesRootNode reports whether the commits in store lead from head to one with hasRootNode, other than through known.
func reachesRootNode(ctx context.Context, store backend.Cache, head object.Hash, known []object.Hash) bool {
	isVisited := map[object.Hash]bool{}
	for _, commit := range known {
		isVisited[commit] = true
	}
	for queue := []object.Hash{head}; len(queue) > 0; queue = queue[1:] {
		if isVisited[queue[0]] {
			continue
		} else if isVisited[queue[0]] = true; hasRootNode(ctx, store, queue[0]) {
			return true
		} else if commit, err := object.ReadCommit(ctx, store, queue[0]); err == nil {
			queue = append(queue, commit.Parents...)
		}
	}
	return false
}
