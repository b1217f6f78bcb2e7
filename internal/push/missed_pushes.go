package push

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// A push to a server that lags on a ref also brings that server the moves that it has missed. If one of those belongs to a
// push of several refs, the server would show only a part of that push (promise 2). Replication copies it whole.

// maxMoveScanLength bounds the search for the missed moves of one ref. Any move beyond it counts as one of several refs.
const maxMoveScanLength = 8 << 20

// maxReplicationDuration bounds the total time of a push's replication steps, which delay its commit on the lagging server.
// A step alone can overrun its duration by the transfer of a large value.
const maxReplicationDuration = time.Minute

var errMissedPush = errors.New(
	"it has not yet received an earlier push of several refs, which must arrive whole; maintenance copies that, or run `bkv maintain`")

// waitForReplication delays the push while its commit on some server would split an earlier push, and runs replication
// meanwhile. Before the first step it commits on the other server. After the retry timeout it runs steps without the
// lease. It excludes the lagging server once one of those leaves no work, or the steps have taken maxReplicationDuration.
func (p *pairPush) waitForReplication(ctx context.Context) {
	backoff := p.Members[0].Client.StartBackoff()
	var timeoutErr error
	remainingDuration := maxReplicationDuration
	for attemptCount := 0; len(p.ListUsable()) == 2 && !p.isRefused(); attemptCount++ {
		for _, m := range p.Members {
			p.recordPreviousRefs(m)
		}
		lagging := slices.DeleteFunc(p.listPending(), func(m *mirror.Member) bool { return !p.splitsEarlierPush(ctx, m) })
		if len(lagging) == 0 {
			return
		}
		p.AddMaintenanceNeed(mirror.MaintenanceNeed{IsDue: true})
		if timeoutErr != nil {
			for _, m := range lagging {
				m.SetError(timeoutErr)
			}
			return
		}
		if attemptCount == 1 {
			p.commitInOrder(ctx, lagging)
			p.withheldTag = "" // the next call decides that again
		}
		timeoutErr = backoff.Wait(ctx, errMissedPush)
		// The first wait suffices for a push that is still on its way to the second server.
		if reliable.Sleep(ctx, GetTakeoverDelay(lagging[0], yieldFactor)) != nil {
			return // the commit reports the cancellation
		}
		if attemptCount > 0 && p.Replicate != nil {
			startTime := time.Now()
			stepContext, cancel := context.WithTimeout(ctx, remainingDuration)
			hasMore, err := p.Replicate(stepContext, timeoutErr != nil)
			cancel()
			if remainingDuration -= time.Since(startTime); remainingDuration <= 0 {
				timeoutErr = failure.Errorf(failure.ErrUnreachable, "%w", errMissedPush)
			} else if err != nil && ctx.Err() == nil {
				lagging[0].Warnf("cannot copy the pushes that it has missed: %v", err)
			} else if hasMore {
				timeoutErr = nil // the next wait of backoff times out again
			}
		}
		p.RunOn(ctx, p.listPending(), p.refreshOn)
	}
}

// listPending returns the usable servers on which some ref must still move.
func (p *pairPush) listPending() []*mirror.Member {
	return slices.DeleteFunc(p.ListUsable(), func(m *mirror.Member) bool { return p.attempts[m].status != serverPending })
}

// refreshOn reads the new entries of m, and compares its refs with the heads again.
func (p *pairPush) refreshOn(ctx context.Context, m *mirror.Member) (err error) {
	if err = m.Refresh(ctx); err == nil {
		p.attempts[m].status, err = p.attempts[m].compareRefs(ctx)
	}
	return err
}

// splitsEarlierPush reports whether the commit on m would give it some, but not all, moves of an entry of the other
// server. A failed request makes its server unusable.
func (p *pairPush) splitsEarlierPush(ctx context.Context, m *mirror.Member) bool {
	peer := p.GetPeer(m)
	var others, unsearched []remote.Head
	for headIndex, head := range p.heads {
		isMoved := slices.ContainsFunc(p.attempts[m].updates, func(update lengthlog.Update) bool { return update.Name == head.Name })
		if !isMoved || !p.lacksPeerHead(ctx, m, headIndex) {
			continue
		}
		p.RunOn(ctx, []*mirror.Member{peer}, func(ctx context.Context, _ *mirror.Member) error {
			found, err := p.listAccompanyingMoves(ctx, peer, head, p.attempts[m].previousRefs[headIndex])
			if others = append(others, found...); errors.Is(err, download.ErrScanLimit) {
				unsearched, err = append(unsearched, head), nil
			}
			return err
		})
		if peer.GetError() != nil {
			return false
		}
	}
	if len(others)+len(unsearched) == 0 {
		return false
	}
	var names []string
	for _, head := range slices.Concat(others, unsearched) {
		names = append(names, head.Name)
	}
	peerRefs := p.resolveRefs(ctx, peer, names)
	// Replication cannot move a ref that has diverged. It gives m a recovered branch with the other server's head instead.
	getRecoveredName := func(name string) string {
		return remote.GetRecoveredName(remote.Head{Name: name, Commit: peerRefs[name].Head})
	}
	for _, name := range names {
		names = append(names, getRecoveredName(name))
	}
	refs := p.resolveRefs(ctx, m, names)
	lacksRecoveredBranch := func(head remote.Head) bool { return refs[getRecoveredName(head.Name)].Head.IsZero() }
	nextHeads := map[string]object.Hash{}
	for _, update := range p.attempts[m].updates {
		nextHeads[update.Name] = update.Head
	}
	lacksMove := func(other remote.Head) bool {
		next := cmp.Or(nextHeads[other.Name], refs[other.Name].Head)
		return next != peerRefs[other.Name].Head && lacksRecoveredBranch(other) && !p.isKnownAncestor(ctx, other.Commit, next)
	}
	return len(p.ListUsable()) == 2 && (slices.ContainsFunc(unsearched, lacksRecoveredBranch) || slices.ContainsFunc(others, lacksMove))
}

// resolveRefs returns the refs of m with names. A failed request makes m unusable.
func (p *pairPush) resolveRefs(ctx context.Context, m *mirror.Member, names []string) (refs map[string]lengthlog.Ref) {
	p.RunOn(ctx, []*mirror.Member{m}, func(ctx context.Context, _ *mirror.Member) error {
		state, err := m.Resolve(ctx, lengthlog.Selection{Refs: names})
		refs = state.Refs
		return err
	})
	return refs
}

// listAccompanyingMoves returns the moves of other refs in those entries of peer that have moved the ref of pushed to a
// commit that pushed contains, and previous lacks.
func (p *pairPush) listAccompanyingMoves(
	ctx context.Context, peer *mirror.Member, pushed remote.Head, previous remote.KnownRef,
) (others []remote.Head, err error) {
	state, err := peer.Resolve(ctx, lengthlog.Selection{Refs: []string{pushed.Name}})
	ref, found := state.Refs[pushed.Name]
	if !found {
		return nil, err
	}
	// A clone's own branch needs no search, however long the outage was. The base of its range is that of an upload, so only
	// the token shows that no push of several refs has led to that base.
	if known := peer.State.Refs[pushed.Name]; known.IsOwn && known.Token == ref.Token && remote.GetGroupSize(ref.Token) == 1 &&
		peer.State.HasPushedAlone(pushed.Name, previous.Head, ref.Head) {
		return nil, nil
	}
	isMissed := func(commit object.Hash) bool {
		return previous.Epoch == 0 || !p.isKnownAncestor(ctx, commit, previous.Head)
	}
	for record, err := range download.IterateMoves(ctx, peer.Server, pushed.Name, ref, maxMoveScanLength) {
		if err != nil {
			return nil, err
		}
		var commit object.Hash
		var moves []remote.Head
		for _, update := range record.Updates {
			if update.Name == pushed.Name {
				commit = update.Head
			} else {
				moves = append(moves, remote.Head{Name: update.Name, Commit: update.Head})
			}
		}
		if !isMissed(commit) {
			break
		}
		if !p.isKnownAncestor(ctx, commit, pushed.Commit) {
			continue
		}
		others = append(others, moves...)
		if decoded, err := object.ReadCommit(ctx, p.Local.Store, commit); err == nil && !slices.ContainsFunc(decoded.Parents, isMissed) {
			break // the previous move, which may be far back, was not missed
		}
	}
	return others, nil
}

// isKnownAncestor reports whether the local history shows that head contains commit.
func (p *pairPush) isKnownAncestor(ctx context.Context, commit, head object.Hash) bool {
	return commit == head || (p.Local.HasHistory(commit) && !p.mayLackCommit(ctx, head, commit))
}
