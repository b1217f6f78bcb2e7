package fetch

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

const (
	// A writer of an earlier release that is killed between the two servers leaves no trace on the first. So while only one
	// server is usable, the nearest unconfirmed pushes count as unsaved too, up to these limits.
	maxUnconfirmedSliceCount = 8
	maxUnconfirmedSize       = 256 << 10
	// maxReadAheadCount bounds the ancestors whose state is read before the search has reached them.
	maxReadAheadCount = 256
	// maxDeferredCount is the number of commits after which the search fetches deferred history in bulk.
	maxDeferredCount = 32
)

// UnsavedSearch finds the commits whose objects a lazy clone must hold before a local ref depends on them,
// because the loss of one disk, or a power loss on a single server, could remove them from the remotes.
type UnsavedSearch struct {
	// Sessions has one member for each remote. The search records server failures in them, so they must serve
	// nothing else. A commit is saved if one of the remotes has saved it.
	Sessions []*mirror.Session
	Local    remote.Local
	// IsKnownSafe reports, without a request, whether every object of a commit's closure is saved or local.
	IsKnownSafe func(commit object.Hash) bool
	// FetchHistory stores all ancestors of commits in bulk.
	FetchHistory func(ctx context.Context, commits ...object.Hash) error

	readers []*redundancyReader
	states  map[object.Hash]commitState
	visited map[object.Hash]bool
	found   []object.Hash
}

// ListUnsaved returns the unsaved ancestors of heads, inclusive, of which the local store lacks objects. It
// sends no request if local data show that there are none. It may be called once.
func (u *UnsavedSearch) ListUnsaved(ctx context.Context, heads []object.Hash) ([]object.Hash, error) {
	u.states, u.visited = map[object.Hash]commitState{}, map[object.Hash]bool{}
	for _, session := range u.Sessions {
		u.readers = append(u.readers, &redundancyReader{session: session})
	}
	isUnsaved := func(state commitState) (bool, error) { return state.redundancy <= unsaved, nil }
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

// newUnconfirmedFilter returns a filter that accepts the commits of the first slices that fit in the limits.
// Those apply to an unconfirmed commit's unsaved ancestors as well, which its push has sent to both servers.
func newUnconfirmedFilter(ctx context.Context) func(commitState) (bool, error) {
	isAccepted := map[lengthlog.Slice]bool{}
	var totalSize int64
	return func(state commitState) (bool, error) {
		_, isDecided := isAccepted[state.slice]
		if state.server != nil && !isDecided && len(isAccepted) < maxUnconfirmedSliceCount {
			size, err := download.ReadUploadSize(ctx, state.server.Server, state.slice)
			if err != nil && !errors.Is(err, remote.ErrCorruptHeader) {
				return false, err
			}
			isAccepted[state.slice] = err == nil && totalSize+size <= maxUnconfirmedSize
			if isAccepted[state.slice] {
				totalSize += size
			}
		}
		return isAccepted[state.slice], nil
	}
}

// walkAncestors adds to u.found the commits that isNeeded accepts, breadth first from level, and returns
// those that it rejects, at which the walk stops.
func (u *UnsavedSearch) walkAncestors(
	ctx context.Context, level []object.Hash, isNeeded func(commitState) (bool, error),
) (boundary []object.Hash, err error) {
	for len(level) > 0 {
		followed, incomplete, err := u.partitionCommits(ctx, level)
		if err == nil {
			err = u.readStates(ctx, incomplete)
		}
		if err != nil {
			return nil, err
		}
		for _, commit := range incomplete {
			if isAccepted, err := isNeeded(u.states[commit]); err != nil {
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
func (u *UnsavedSearch) partitionCommits(
	ctx context.Context, commits []object.Hash,
) (complete, incomplete []object.Hash, err error) {
	requireLocal := func(hash object.Hash, _ object.Kind) error {
		found, err := u.Local.Store.Has(hash)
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
		if u.IsKnownSafe(commit) {
			continue
		}
		switch err := remote.WalkCommit(ctx, u.Local.Store, commit, requireLocal); {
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

// readStates adds commits to u.states. So that a long chain takes few round trips, it also adds as many of
// their ancestors as the search has found commits.
func (u *UnsavedSearch) readStates(ctx context.Context, commits []object.Hash) error {
	var batch []object.Hash
	addUnread := func(hashes []object.Hash) {
		for _, hash := range hashes {
			if _, isRead := u.states[hash]; !isRead {
				u.states[hash] = commitState{}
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
		if commit, err := object.ReadCommit(ctx, u.Local.Store, batch[index]); err == nil {
			addUnread(commit.Parents)
		}
	}
	return u.queryRemotes(ctx, batch)
}

// queryRemotes sets the state of each of commits to the best one that a remote shows.
func (u *UnsavedSearch) queryRemotes(ctx context.Context, commits []object.Hash) error {
	var readErr error
	for _, reader := range u.readers {
		states, err := reader.readStates(ctx, commits)
		if !errors.Is(err, failure.ErrInvalid) { // A URL that holds no remote has no commit.
			readErr = errors.Join(readErr, err)
		}
		for index, state := range states {
			if state.redundancy > u.states[commits[index]].redundancy {
				u.states[commits[index]] = state
			}
		}
		commits = slices.DeleteFunc(commits, func(hash object.Hash) bool { return u.states[hash].redundancy == saved })
		if len(commits) == 0 {
			return nil
		}
	}
	if slices.ContainsFunc(commits, func(hash object.Hash) bool { return u.states[hash].redundancy == absent }) {
		return readErr // the remote that failed may have the commit
	}
	return nil
}

// readParents returns the parents of commits. It fetches deferred history once the search has become long.
func (u *UnsavedSearch) readParents(ctx context.Context, commits []object.Hash) (parents []object.Hash, err error) {
	deferred, err := ListAbsent(u.Local.Store, commits)
	if err == nil && len(deferred) > 0 && len(u.found) > maxDeferredCount {
		err = u.FetchHistory(ctx, deferred...)
	}
	if err == nil {
		err = u.Local.Reader.Prefetch(ctx, deferred)
	}
	if err != nil && !remote.IsUnavailable(err) { // the reads report an unavailable commit
		return nil, err
	}
	for _, hash := range commits {
		commit, err := object.ReadCommit(ctx, u.Local.Reader, hash)
		if _, isGap := u.Local.Graph.GetLosses().FindGap(hash); isGap {
			u.found = slices.DeleteFunc(u.found, func(found object.Hash) bool { return found == hash })
			parents = append(parents, hash)
			continue
		} else if err != nil {
			return nil, err
		}
		parents = append(parents, commit.Parents...)
	}
	parents, _ = u.Local.Graph.GetLosses().SkipGaps(parents)
	return parents, nil
}
