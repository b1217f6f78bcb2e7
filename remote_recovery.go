package bkv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/store"
)

// maxRecoveryRoundCount bounds the attempts of one fetch to push missing heads back, each of which can be
// refused because of another client's push.
const maxRecoveryRoundCount = 3

// recovery pushes back the heads that the remote has lost.
type recovery struct {
	*transfer
	// hasFailed is set once a push has failed in a way that another round would repeat.
	hasFailed bool
	// lossErr, if not nil, reports a saved commit that this clone cannot push back.
	lossErr error
}

// fetchAndRecover is fetchAndTrack, and pushes back the heads that no server has. A reader cannot tell a
// restore from a power loss, or know that a partial push was never completed, so it treats every head that
// it has seen on a server as saved. A push that fails is a warning: a fetch needs no write access.
func (r *recovery) fetchAndRecover(ctx context.Context, patterns mirror.Patterns) (mirror.FetchResult, error) {
	for roundCount := 0; ; roundCount++ {
		fetched, err := r.fetchAndTrack(ctx, patterns)
		if err != nil || !fetched.IsCompared || len(fetched.Missing) == 0 {
			return fetched, err
		}
		if r.hasFailed || roundCount == maxRecoveryRoundCount {
			return r.reportPending(fetched)
		}
		// A lazy clone may lack the objects of any head, and a push is all or nothing.
		batchSize := len(fetched.Missing)
		if r.repository.isLazy() {
			batchSize = 1
		}
		for batch := range slices.Chunk(fetched.Missing, batchSize) {
			if err := r.pushBack(ctx, fetched, batch); err != nil {
				return fetched, err
			}
			if r.hasFailed {
				break
			}
		}
	}
}

// pushBack pushes each of missing to its own ref if that is a fast-forward, and otherwise to a new branch.
func (r *recovery) pushBack(ctx context.Context, fetched mirror.FetchResult, missing []mirror.MissingHead) error {
	heads, err := r.chooseTargets(ctx, fetched, missing)
	if err != nil {
		return err
	}
	pushed, err := r.runPush(ctx, mirror.PushRequest{Heads: heads, Flags: remote.FlagCatchUp})
	switch {
	case err == nil || pushed.Status == PushPartial:
		var updates []store.RefUpdate
		for index, head := range missing {
			r.warnOfHead(head, "this clone has pushed it back, to "+heads[index].Name)
			updates = append(updates, pendingHeads.deleteHead(r.remote.Name, head.Head))
		}
		return r.repository.store.UpdateRefs(updates)
	case errors.Is(err, object.ErrMissing) && r.repository.isLazy():
		return r.keepIncomplete(missing[0])
	case !pushed.WasRefused:
		r.hasFailed = true
		r.repository.options.Remote.warn("cannot push lost commits back: " + err.Error())
	}
	return context.Cause(ctx)
}

// chooseTargets returns, for each of missing, its commit with the ref to push it to.
func (r *recovery) chooseTargets(
	ctx context.Context, fetched mirror.FetchResult, missing []mirror.MissingHead,
) (heads []remote.Head, err error) {
	isTaken := map[string]bool{}
	for _, head := range missing {
		ref := fetched.GetRef(head.Name)
		canMove := ref.Head.IsZero()
		if strings.HasPrefix(head.Name, branchNamespace) {
			if canMove, err = r.repository.isFastForward(ctx, ref, head.Commit); err != nil {
				return nil, err
			}
		}
		if !canMove || isTaken[head.Name] {
			head.Name = remote.GetRecoveredName(head.Head)
		}
		isTaken[head.Name] = true
		heads = append(heads, head.Head)
	}
	return heads, nil
}

// keepIncomplete moves head, some of whose objects are neither here nor on a server, to keptHeads.
func (r *recovery) keepIncomplete(head mirror.MissingHead) error {
	kept := keptHeads.addHead(r.remote.Name, head.Head)
	advice := "this lazy clone lacks its objects and keeps it as " + kept.Name +
		"; run `bkv fetch` in a clone that has them"
	if head.WasSaved && r.lossErr == nil {
		r.lossErr = failure.Errorf(ErrCorrupt, "%s", r.describeHead(head, advice))
	} else {
		r.warnOfHead(head, advice)
	}
	return r.repository.store.UpdateRefs([]store.RefUpdate{kept, pendingHeads.deleteHead(r.remote.Name, head.Head)})
}

// reportPending warns of the heads that are still missing. It returns fetched with each tracking ref that
// has stayed ahead of the servers in place of their ref, so that a pull merges the saved commit.
func (r *recovery) reportPending(fetched mirror.FetchResult) (mirror.FetchResult, error) {
	for _, head := range fetched.Missing {
		r.warnOfHead(head, "this clone keeps it as "+pendingHeads.getRefName(r.remote.Name, head.Head)+
			", and each fetch tries to push it back")
		name, isBranch := r.getTrackingName(head.Name)
		tracked, _, err := r.repository.store.GetRef(name)
		if err != nil {
			return fetched, err
		}
		if isBranch && tracked == head.Commit {
			fetched.SetRef(mirror.Ref{Name: head.Name, Head: head.Commit})
		}
	}
	return fetched, nil
}

func (r *recovery) describeHead(head mirror.MissingHead, outcome string) string {
	return fmt.Sprintf("remote %s has lost commit %.12s of %s; %s", r.remote.Name, head.Commit, head.Name, outcome)
}

func (r *recovery) warnOfHead(head mirror.MissingHead, outcome string) {
	r.repository.options.Remote.warn(r.describeHead(head, outcome))
}

// listHeadsToRestore is listTracked for a repair. An empty directory is a replacement and not a copy, so if
// every server is empty, the heads that were seen at earlier URLs first become heads of the current ones.
func (t *transfer) listHeadsToRestore(ctx context.Context) ([]remote.Head, error) {
	changes, err := t.newTrackingChanges()
	if err != nil {
		return nil, err
	}
	for _, head := range listTrackingHeads(changes.state, t.remote.Name) {
		changes.addUpdate(keptHeads.deleteHead(t.remote.Name, head))
	}
	if len(changes.updates) > 0 && t.IsUninitialized(ctx) {
		if err := changes.commitUpdates(); err != nil {
			return nil, err
		}
	}
	return t.listTracked()
}
