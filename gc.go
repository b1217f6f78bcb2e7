package bkv

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/gc"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tracking"
	"github.com/cuvela/bkv/internal/upgrade"
)

// GCOptions configures CollectGarbage.
type GCOptions struct {
	// MaxSize, unless it is 0, is the size to which the files of the repository are reduced by freeing saved values.
	MaxSize int64
	// DryRun estimates the result, and changes nothing. It checks that the servers are in service, but reads no value from them.
	DryRun bool
}

// GCResult is the outcome of CollectGarbage, which is also meaningful with an error of a server.
type GCResult struct {
	FreedBytes int64 `json:"freed_bytes"`
	// Size is that of the repository's files afterwards. It exceeds MaxSize if nothing else can be freed.
	Size int64 `json:"size"`
	// UnreachableCount objects were freed because nothing refers to them, and EvictedCount because every server has them.
	UnreachableCount int64 `json:"unreachable_count"`
	EvictedCount     int64 `json:"evicted_count"`
}

// CollectGarbage frees the objects to which nothing refers, such as those of a commit that Reset has dropped. Above
// options.MaxSize it then frees the oldest saved values, each after reading it from every server of every remote, which makes
// the repository a lazy clone. It never frees unsaved or staged data. While a server is not in service, it frees no value, and returns
// that error. While one is known to have lost data, it frees nothing, and returns ErrCorrupt.
//
// It waits for the writes in progress, so it must not be called from Update.
func (r *Repository) CollectGarbage(ctx context.Context, options GCOptions) (GCResult, error) {
	result, err := gc.Collector{
		Repository: r.core, ReadRoots: r.readGCRoots, LockRemotes: r.remotes.lockEveryRemote, ListUnreadable: r.remotes.listUnreadable, ConvertToLazy: r.remotes.storeLazyFlag,
	}.Run(ctx, gc.Options(options))
	return GCResult(result), err
}

// MeasureSize returns the total size of the repository's files, which GCOptions.MaxSize limits.
func (r *Repository) MeasureSize() int64 { return r.store.Files.MeasureSize() }

func (r *remoteAccess) storeLazyFlag(ctx context.Context) error {
	return r.updateConfig(ctx, func(config *remoteConfig) ([]store.RefUpdate, error) {
		config.IsLazy = true
		return nil, nil
	})
}

func (r *Repository) readGCRoots(ctx context.Context) (roots gc.Roots, err error) {
	r.refreshGraph()
	remotes, remotesErr := r.ListRemotes()
	var baselineErr error
	roots.Baseline, baselineErr = r.worktree.ReadBaselineRoot()
	if _, roots.Commits, err = r.remotes.listOwnAndPublishedHeads(); cmp.Or(remotesErr, baselineErr, err) != nil {
		return roots, cmp.Or(remotesErr, baselineErr, err)
	}
	roots.Dropped, _ = r.remotes.readDroppedCommits() // without them, more is kept
	roots.DeferredAncestors = map[Hash]Hash{}
	for _, target := range remotes {
		config := r.remotes.getBackendConfig(target)
		saved, savedErr := upgrade.ReadSavedState(ctx, config)
		incomplete, err := tracking.ListIncompleteHeads(r.store, target.Name)
		if err = errors.Join(savedErr, err); err != nil {
			return roots, err
		} else if len(saved.LostServers) > 0 && !saved.HasOnlyCorruption {
			return roots, failure.Errorf(ErrCorrupt, "nothing was freed, because %s has lost data, of which this clone may have the last copy; "+
				"run `bkv repair` and then `bkv sync`", saved.LostServers[0])
		}
		maps.Copy(roots.DeferredAncestors, saved.DeferredAncestors)
		roots.HasCorruption = roots.HasCorruption || len(saved.LostServers) > 0
		for _, head := range incomplete {
			roots.Commits = append(roots.Commits, head.Commit)
		}
		roots.SavedHeads, roots.URLs = append(roots.SavedHeads, saved.SeenHeads), append(roots.URLs, target.URLs...)
	}
	return roots, nil
}

// lockEveryRemote also excludes the transfers of a remote that is added meanwhile.
func (r *remoteAccess) lockEveryRemote(ctx context.Context) (unlock func(), _ error) {
	var unlocks []func()
	unlock = func() {
		for _, release := range slices.Backward(unlocks) {
			release()
		}
	}
	release, err := r.core.AcquireLock(ctx, remoteListLock)
	if err != nil {
		return nil, err
	}
	unlocks = append(unlocks, release)
	remotes, err := r.listRemotes()
	for index := 0; err == nil && index < len(remotes); index++ {
		if release, err = r.lockRemote(ctx, remotes[index].Name); err == nil {
			unlocks = append(unlocks, release)
		}
	}
	if err != nil {
		unlock()
		return nil, err
	}
	return unlock, nil
}

func (r *remoteAccess) listUnreadable(ctx context.Context, batches [][]Hash) (unreadable []Hash, _ error) {
	remotes, err := r.listRemotes()
	for index := 0; err == nil && index < len(remotes); index++ {
		err = r.runSession(ctx, remotes[index].Name, agent.Background, func(ctx context.Context, remote backend.Session) error {
			expected, err := tracking.ListHeads(r.store, remotes[index].Name)
			if err != nil {
				return err
			}
			hashes, err := remote.ListUnreadable(ctx, expected, batches)
			unreadable = append(unreadable, hashes...)
			return err
		})
	}
	return unreadable, err
}

// refreshGraph loads the commits that other processes have indexed, and forgets those that they have removed.
func (r *Repository) refreshGraph() {
	if state, err := r.store.GetState(); err == nil && r.remotes.removalCount.Swap(state.GetRemovalCount()) != state.GetRemovalCount() {
		r.graph.Reload()
	}
	r.graph.Refresh()
}
