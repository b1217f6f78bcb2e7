package tracking

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/store"
)

// Fetch fetches and returns the selected refs, moves their tracking refs, stores their tags, and pushes back the heads
// that the remote has lost. If some refs are corrupt, it updates and returns the others, with failure.ErrCorrupt.
func (s *Session) Fetch(ctx context.Context, patterns backend.Patterns) ([]backend.Ref, error) {
	if !s.Store.IsLazy() {
		s.Store.IndexRefs(ctx)
	}
	recovery := &recovery{Session: s, wasDurable: map[backend.Head]bool{}}
	fetched, err := recovery.fetchAndRecover(ctx, patterns)
	var corruptionErr error
	if corrupt, isCorrupt := errors.AsType[*backend.CorruptRefsError](err); isCorrupt {
		corruptionErr, patterns = err, corrupt.SelectIntact(patterns)
		fetched, err = recovery.fetchAndRecover(ctx, patterns)
	}
	var tagErr error
	if err == nil {
		tagErr, err = s.storeTags(ctx, fetched, patterns)
	}
	if err != nil {
		return nil, errors.Join(corruptionErr, err, recovery.lossErr)
	}
	refs := slices.DeleteFunc(fetched.Refs, func(ref backend.Ref) bool {
		name, isBranch := s.getTrackingName(ref.Name)
		return isBranch && IsMergedRecoveredBranch(ctx, s.Store, name, ref.Head) && !slices.Contains(patterns, ref.Name)
	})
	for _, ref := range refs {
		if branch, isBranch := strings.CutPrefix(ref.Name, backend.BranchPrefix); isBranch && !ref.SplitHead.IsZero() {
			s.Warn("the two servers have diverged on branch " + branch + "; `bkv sync` on that branch merges them")
		}
	}
	return refs, errors.Join(corruptionErr, recovery.lossErr, tagErr)
}

// fetchAndTrack fetches the selected refs and moves their tracking refs. The result's Missing lists only
// the heads that are now in pendingHeads.
func (s *Session) fetchAndTrack(ctx context.Context, patterns backend.Patterns) (backend.FetchResult, error) {
	changes, err := s.newTrackingChanges()
	if err != nil {
		return backend.FetchResult{}, err
	}
	isSelected := patterns.NewMatcher()
	expected := slices.DeleteFunc(listExpectedHeads(changes.state, s.RemoteName), func(head backend.Head) bool {
		return !isSelected(head.Name)
	})
	fetched, err := s.Remote.Fetch(ctx, patterns, expected)
	if err != nil {
		return fetched, err
	}
	isMissing := map[backend.Head]bool{}
	for _, head := range fetched.Missing {
		isMissing[head.Head] = true
	}
	refs := slices.Clone(fetched.Refs)
	for _, head := range expected {
		if !isMissing[head] {
			changes.releaseHead(head)
		} else if ref := fetched.GetRef(head.Name); ref.Head.IsZero() {
			refs = append(refs, ref)
		}
	}
	for _, ref := range slices.Compact(refs) {
		if err := changes.trackFetched(ctx, ref, isMissing, fetched.IsCompared); err != nil {
			return fetched, err
		}
	}
	if fetched.Missing, err = changes.addPendingHeads(ctx, fetched.Missing, expected); err != nil {
		return fetched, err
	}
	if err := changes.commitUpdates(); err != nil {
		return fetched, err
	}
	if len(isMissing) > 0 {
		s.Remote.ForgetMissingHeads(slices.SortedFunc(maps.Keys(isMissing), backend.Head.Compare))
	}
	return fetched, nil
}

// addPendingHeads adds to pendingHeads, and returns, those of missing that this clone may push back. expected is sorted.
func (c *trackingChanges) addPendingHeads(
	ctx context.Context, missing []backend.MissingHead, expected []backend.Head,
) (pending []backend.MissingHead, err error) {
	for _, head := range missing {
		if keptHeads.containsHead(c.state, c.RemoteName, head.Head) {
			c.warnOfKeptHead(ctx, head.Head)
			continue
		}
		if isLocal, err := c.Store.Has(head.Commit); err != nil {
			return nil, err
		} else if !isLocal {
			continue
		}
		switch mayPushBack, err := c.mayPushBack(ctx, head.Head, expected); {
		case err != nil:
			return nil, err
		case mayPushBack:
			c.addUpdate(pendingHeads.addHead(c.RemoteName, head.Head))
			pending = append(pending, head)
		default:
			kept := keptHeads.addHead(c.RemoteName, head.Head)
			c.addUpdate(kept)
			c.Warn(fmt.Sprintf("commit %.12s of %s is missing from %s, and is not pushed back because this clone has never "+
				"fetched it; it is kept as %s", head.Commit, head.Name, c.RemoteName, kept.Name))
		}
	}
	return pending, nil
}

// mayPushBack reports whether head is a tag, or is contained in one of expected with the same name.
//
// A branch head that only the session's state has does not qualify. A push adds and replaces those one at a time, so they may
// be a subset of the refs that one entry moved. Tracking refs move in one transaction.
func (s *Session) mayPushBack(ctx context.Context, head backend.Head, expected []backend.Head) (bool, error) {
	if strings.HasPrefix(head.Name, backend.TagPrefix) {
		return true, nil
	}
	index, _ := slices.BinarySearchFunc(expected, backend.Head{Name: head.Name}, backend.Head.Compare)
	for ; index < len(expected) && expected[index].Name == head.Name; index++ {
		if expected[index] == head {
			return true, nil
		}
		if isContained, err := s.isFastForward(ctx, backend.Ref{Head: head.Commit}, expected[index].Commit); isContained || err != nil {
			return isContained, err
		}
	}
	return false, nil
}

func (c *trackingChanges) warnOfKeptHead(ctx context.Context, head backend.Head) {
	keptName := keptHeads.getRefName(c.RemoteName, head)
	advice := fmt.Sprintf("to save it, merge the revision %s and push", keptName)
	if localHead, found := c.state.GetRef(head.Name); found && !backend.IsTag(head.Name) {
		if isAncestor, err := c.Store.Graph.IsAncestor(lazy.WithoutDownloads(ctx), head.Commit, localHead); isAncestor && err == nil {
			advice = "it is kept as " + keptName + ", and the local branch contains it, so a push or sync of that branch saves it"
		}
	}
	c.Warn(fmt.Sprintf("commit %.12s of %s is missing from %s, and is not pushed back because this clone has not fetched "+
		"all of it from the current URLs; %s", head.Commit, head.Name, c.RemoteName, advice))
}

// trackFetched moves the tracking refs of ref, whose Head is zero if the servers that were read lack it.
func (c *trackingChanges) trackFetched(
	ctx context.Context, ref backend.Ref, isMissing map[backend.Head]bool, isCompared bool,
) error {
	name, isBranch := c.getTrackingName(ref.Name)
	if !isBranch {
		return nil
	}
	previous := backend.Head{Name: ref.Name}
	previous.Commit, _ = c.state.GetRef(name)

	// A tracking ref stays ahead of the servers if the unread one, or this clone, has its objects.
	mayStay := !isCompared || (isMissing[previous] && !c.Store.IsLazy())
	if mayStay && !previous.Commit.IsZero() && !keptHeads.containsHead(c.state, c.RemoteName, previous) {
		if isAhead, err := c.isFastForward(ctx, ref, previous.Commit); isAhead || err != nil {
			return err
		}
	}
	c.releaseHead(backend.Head{Name: ref.Name, Commit: ref.Head})
	c.releaseHead(backend.Head{Name: ref.Name, Commit: ref.SplitHead})
	c.addUpdate(store.RefUpdate{Name: name, New: ref.Head})
	c.addUpdate(store.RefUpdate{Name: name + SplitSuffix, New: ref.SplitHead})
	return nil
}
