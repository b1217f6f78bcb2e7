package tracking

import (
	"context"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/store"
)

// RestoreLostHeads follows an operation that has loaded the servers, and has used only some refs. If the servers may have
// lost another head that this clone has seen, it compares them all, and fetches the lost ones, which pushes them back.
func (s *Session) RestoreLostHeads(ctx context.Context) error {
	if err := s.queueIncompleteHeads(ctx); err != nil {
		return err
	}
	state, err := s.Store.Local.GetState()
	if err != nil {
		return err
	}
	return s.restoreHeadsExcept(ctx, nil, pendingHeads.listHeads(state, s.RemoteName))
}

// RestoreUnfetchedHeads is RestoreLostHeads after a Fetch of fetched, which has handled the heads that it selects. It does not try a
// pending or incomplete head again. The caller's work is done, so a failure is a warning.
func (s *Session) RestoreUnfetchedHeads(ctx context.Context, fetched backend.Patterns) {
	if slices.Contains(fetched, "*") {
		return
	} else if err := s.restoreHeadsExcept(ctx, fetched, nil); err != nil && ctx.Err() == nil {
		s.Warn(err.Error())
	}
}

func (s *Session) restoreHeadsExcept(ctx context.Context, fetched backend.Patterns, pending []backend.Head) error {
	isFetched := fetched.NewMatcher()
	expected, err := ListHeads(s.Store.Local, s.RemoteName)
	if err != nil {
		return err
	}
	return s.Remote.RestoreLostHeads(ctx, expected, len(pending) > 0, func(lost []backend.Head) (err error) {
		var names backend.Patterns
		for _, head := range slices.Concat(lost, pending) { // a fetch also releases those that another clone has pushed back
			if !isFetched(head.Name) {
				names = append(names, head.Name)
			}
		}
		if len(names) > 0 {
			_, err = s.Fetch(ctx, names)
		}
		return err
	})
}

// queueIncompleteHeads moves those of incompleteHeads from keptHeads to pendingHeads that this clone may now be able to push: each tag,
// each head that a fetched branch contains, and each head of a local branch, whose last commits may be this clone's own. A failed attempt
// searches the remote, and an analyst has a lost head of every lab.
func (s *Session) queueIncompleteHeads(ctx context.Context) error {
	state, err := s.Store.Local.GetState()
	if err != nil || !s.Remote.IsEveryServerUsable() {
		return err
	}
	heads := slices.DeleteFunc(incompleteHeads.listHeads(state, s.RemoteName), func(head backend.Head) bool {
		return !keptHeads.containsHead(state, s.RemoteName, head) || s.Store.Graph.GetLosses().IsDiscarded(head.Name, head.Commit)
	})
	if len(heads) == 0 {
		return nil
	}
	isFetched := s.findStoredAncestors(ctx, ListTrackingHeads(state, s.RemoteName), heads)
	var updates []store.RefUpdate
	for _, head := range heads {
		isQueued := backend.IsTag(head.Name) || isFetched[head.Commit]
		if commit, found := state.GetRef(head.Name); found && !isQueued {
			isQueued = s.findStoredAncestors(ctx, []backend.Head{{Commit: commit}}, []backend.Head{head})[head.Commit]
		}
		if isQueued {
			updates = append(updates, keptHeads.deleteHead(s.RemoteName, head), pendingHeads.addHead(s.RemoteName, head))
		}
	}
	if len(updates) == 0 {
		return nil
	}
	return s.Store.Local.UpdateRefs(updates)
}

// findStoredAncestors returns the commits that descendants reach through the clone's own commits, down to the oldest of targets.
func (s *Session) findStoredAncestors(ctx context.Context, descendants, targets []backend.Head) map[object.Hash]bool {
	minGeneration, isReached := int64(math.MaxInt64), map[object.Hash]bool{}
	for _, target := range targets {
		if commit, err := object.ReadCommit(ctx, s.Store.Local, target.Commit); err == nil {
			minGeneration = min(minGeneration, commit.Generation)
		}
	}
	for queue := sliceutil.Map(descendants, func(head backend.Head) object.Hash { return head.Commit }); len(queue) > 0; queue = queue[1:] {
		if !isReached[queue[0]] {
			isReached[queue[0]] = true
			// Deferred history shows nothing.
			if commit, err := object.ReadCommit(ctx, s.Store.Local, queue[0]); err == nil && commit.Generation > minGeneration {
				queue = append(queue, commit.Parents...)
			}
		}
	}
	return isReached
}
