package lazy

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
)

const (
	// A writer that is killed between the two servers may leave no trace on the first. So while only one
	// server is usable, the nearest unconfirmed pushes count as unsaved too, up to these limits.
	maxUnconfirmedUploadCount = 8
	maxUnconfirmedSize        = 256 << 10
	// maxReadAheadCount bounds the ancestors whose location is read before the search has reached them.
	maxReadAheadCount = 256
	// maxDeferredCount is the number of commits after which the search fetches deferred history in bulk.
	maxDeferredCount = 32
)

// unsavedSearch finds the commits whose objects a lazy clone must hold before a local ref depends on them,
// because the loss of one disk, or a power loss on a single server, could remove them from the remotes.
type unsavedSearch struct {
	store *Store
	safe  *safeHeads
	// locators has one element for each remote. A commit is saved if one of the remotes has saved it.
	locators  []backend.CommitLocator
	locations map[object.Hash]backend.CommitLocation
	visited   map[object.Hash]bool
	found     []object.Hash
}

// listUnsaved returns the unsaved ancestors of heads, inclusive, of which the local store lacks objects. It
// sends no request if local data show that there are none. It may be called once.
func (u *unsavedSearch) listUnsaved(ctx context.Context, heads []object.Hash) ([]object.Hash, error) {
	isUnsaved := func(location backend.CommitLocation) (bool, error) {
		return location.Redundancy <= backend.RedundancyUnsaved, nil
	}
	boundary, err := u.walkAncestors(ctx, heads, isUnsaved)
	if err != nil {
		return nil, err
	}
	for _, commit := range boundary {
		delete(u.visited, commit)
	}
	if _, err = u.walkAncestors(ctx, boundary, newUnconfirmedFilter(ctx)); err != nil {
		return nil, err
	}
	return u.found, nil
}

// newUnconfirmedFilter returns a filter that accepts the commits of the first uploads that fit in the limits.
// Those apply to an unconfirmed commit's unsaved ancestors as well, which its push has sent to both servers.
func newUnconfirmedFilter(ctx context.Context) func(backend.CommitLocation) (bool, error) {
	isAccepted := map[backend.Upload]bool{}
	var totalSize int64
	return func(location backend.CommitLocation) (bool, error) {
		upload := location.Upload
		if _, isDecided := isAccepted[upload]; upload != nil && !isDecided && len(isAccepted) < maxUnconfirmedUploadCount {
			size, found, err := upload.ReadSize(ctx)
			if err != nil {
				return false, err
			}
			if isAccepted[upload] = found && totalSize+size <= maxUnconfirmedSize; isAccepted[upload] {
				totalSize += size
			}
		}
		return isAccepted[upload], nil
	}
}

// walkAncestors adds to u.found the commits that isNeeded accepts, breadth first from level, and returns
// those that it rejects, at which the walk stops.
func (u *unsavedSearch) walkAncestors(
	ctx context.Context, level []object.Hash, isNeeded func(backend.CommitLocation) (bool, error),
) (boundary []object.Hash, err error) {
	for len(level) > 0 {
		followed, incomplete, err := u.partitionCommits(ctx, level)
		if err == nil {
			err = u.readLocations(ctx, incomplete)
		}
		if err != nil {
			return nil, err
		}
		for _, commit := range incomplete {
			if isAccepted, err := isNeeded(u.locations[commit]); err != nil {
				return nil, err
			} else if isAccepted {
				followed = append(followed, commit)
				u.found = append(u.found, commit)
			} else {
				boundary = append(boundary, commit)
			}
		}
		if level, err = u.readParents(ctx, followed); err != nil {
			return nil, err
		}
	}
	return boundary, nil
}

// partitionCommits returns the unvisited ones of commits that are not known to be safe, by whether the local
// store has the objects that they add to their parents.
func (u *unsavedSearch) partitionCommits(
	ctx context.Context, commits []object.Hash,
) (complete, incomplete []object.Hash, err error) {
	requireLocal := func(hash object.Hash, _ object.Kind) error {
		found, err := u.store.Has(hash)
		if err == nil && !found {
			return object.ErrMissing
		}
		return err
	}
	for _, commit := range commits {
		if u.visited[commit] {
			continue
		}
		u.visited[commit] = true
		if u.safe.containsCommit(ctx, commit) {
			continue
		}
		switch err := objectwalk.WalkCommit(ctx, u.store.Local, commit, requireLocal); {
		case err == nil:
			complete = append(complete, commit)
		case errors.Is(err, object.ErrMissing):
			incomplete = append(incomplete, commit)
		default:
			return nil, nil, err
		}
	}
	return complete, incomplete, nil
}

// readLocations adds commits to u.locations. So that a long chain takes few round trips, it also adds as many of
// their ancestors as the search has found commits. It omits safe ones: the lookup of an old commit can read every unindexed slice.
func (u *unsavedSearch) readLocations(ctx context.Context, commits []object.Hash) error {
	var batch []object.Hash
	addUnread := func(hashes []object.Hash) {
		for _, hash := range hashes {
			if _, isRead := u.locations[hash]; !isRead {
				u.locations[hash] = backend.CommitLocation{}
				batch = append(batch, hash)
			}
		}
	}
	addUnread(commits)
	if len(batch) == 0 {
		return nil
	}
	maxBatchLength := len(batch) + min(len(u.found), maxReadAheadCount)
	for index := 0; index < len(batch) && len(batch) < maxBatchLength; index++ {
		if commit, err := object.ReadCommit(ctx, u.store.Local, batch[index]); err == nil {
			addUnread(slices.DeleteFunc(slices.Clone(commit.Parents), func(parent object.Hash) bool { return u.safe.containsCommit(ctx, parent) }))
		}
	}
	return u.queryRemotes(ctx, batch)
}

// queryRemotes sets the location of each of commits to the best one that a remote shows.
func (u *unsavedSearch) queryRemotes(ctx context.Context, commits []object.Hash) error {
	var readErr error
	for _, locator := range u.locators {
		locations, err := locator.LocateCommits(ctx, commits)
		if !errors.Is(err, failure.ErrInvalid) { // A URL that holds no remote has no commit.
			readErr = errors.Join(readErr, err)
		}
		for index, location := range locations {
			if location.Redundancy > u.locations[commits[index]].Redundancy {
				u.locations[commits[index]] = location
			}
		}
		commits = slices.DeleteFunc(commits, func(hash object.Hash) bool { return u.locations[hash].Redundancy == backend.RedundancySaved })
		if len(commits) == 0 {
			return nil
		}
	}
	if slices.ContainsFunc(commits, func(hash object.Hash) bool { return u.locations[hash].Redundancy == backend.RedundancyAbsent }) {
		return readErr // the remote that failed may have the commit
	}
	return nil
}

// readParents returns the parents of commits. It fetches deferred history once the search has become long.
func (u *unsavedSearch) readParents(ctx context.Context, commits []object.Hash) (parents []object.Hash, err error) {
	deferred, err := objectwalk.ListAbsent(u.store.Local, commits)
	if err == nil && len(deferred) > 0 && len(u.found) > maxDeferredCount {
		err = u.store.EnsureHistory(ctx, deferred...)
	}
	if err == nil {
		err = u.store.Prefetch(ctx, deferred)
	}
	if err != nil && !failure.IsUnavailable(err) { // the reads report an unavailable commit
		return nil, err
	}
	for _, hash := range commits {
		commit, err := object.ReadCommit(ctx, u.store, hash)
		if _, isGap := u.store.Graph.GetLosses().FindGap(hash); isGap {
			u.found = slices.DeleteFunc(u.found, func(found object.Hash) bool { return found == hash })
			parents = append(parents, hash)
			continue
		} else if err != nil {
			return nil, err
		}
		parents = append(parents, commit.Parents...)
	}
	parents, _ = u.store.Graph.GetLosses().SkipGaps(parents)
	return parents, nil
}
