package mirror

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// maxCatchUpRoundCount bounds the rounds that other clients interfere with, by moving a ref first or by
// sealing an idle pack.
const maxCatchUpRoundCount = 8

// catchUp fast-forwards the server's refs to the newest heads that anything knows of, and moves refs
// off incomplete slices.
func (t *repairTarget) catchUp(ctx context.Context) error {
	for range maxCatchUpRoundCount {
		updates, err := t.prepareUpdates(ctx)
		var applied []lengthlog.Update
		if err == nil && len(updates) > 0 {
			applied, err = t.MoveRefs(ctx, updates)
			t.report.MovedRefCount += len(applied)
			err = cmp.Or(err, t.Update(ctx))
		}
		if (err != nil && !remote.IsPackLost(err)) || (err == nil && len(applied) == len(updates)) {
			return err
		}
	}
	if t.IsMarked() {
		return failure.Errorf(failure.ErrUnreachable, "other repairs interfered %d times", maxCatchUpRoundCount)
	}
	return nil // whoever pushes to a ref also sends what the server lacks of it
}

// prepareUpdates reads both servers again, copies what the server lacks, and returns the ref updates.
func (t *repairTarget) prepareUpdates(ctx context.Context) ([]lengthlog.Update, error) {
	candidates, err := t.listCandidates(ctx)
	if t.unrestored = nil; err != nil || len(candidates) == 0 {
		return nil, err
	}
	history := graph.New(t.commits)
	if err := t.copyClosures(ctx, history, candidates); err != nil {
		return nil, err
	}
	heads := map[string]object.Hash{}
	getHead := func(name string) object.Hash { return cmp.Or(heads[name], t.Tables.Refs[name].Head) }
	var passedOver []remote.Candidate
	for _, candidate := range candidates {
		_, isHeld := t.FindHolder(candidate.Commit)
		isNewer, err := includesHead(ctx, history, candidate.Head, getHead(candidate.Name))
		if err != nil {
			return nil, err
		}
		if isHeld && isNewer {
			heads[candidate.Name] = candidate.Commit
		} else {
			passedOver = append(passedOver, candidate)
		}
	}
	isReported := map[remote.Head]bool{}
	for _, candidate := range passedOver {
		isIncluded, err := includesHead(ctx, history, remote.Head{Name: candidate.Name, Commit: getHead(candidate.Name)}, candidate.Commit)
		if err != nil {
			return nil, err
		}
		if !isIncluded && !isReported[candidate.Head] {
			isReported[candidate.Head] = true
			t.reportPassedOver(candidate.Head, heads)
		}
	}
	var updates []lengthlog.Update
	for _, name := range slices.Sorted(maps.Keys(heads)) {
		current := t.Tables.Refs[name]
		if slice, _ := t.FindHolder(heads[name]); heads[name] != current.Head || !t.IsComplete(current.Slice) {
			updates = append(updates, lengthlog.Update{Name: name, Expected: current.Token, Head: heads[name], Slice: slice})
		}
	}
	return updates, nil
}

// listCandidates returns the heads that differ from the server's, or that it has in incomplete slices.
// The other server's come before earlier ones, so that they win if the two have diverged.
func (t *repairTarget) listCandidates(ctx context.Context) ([]remote.Candidate, error) {
	if err := t.Update(ctx); err != nil {
		return nil, err
	}
	var candidates []remote.Candidate
	if t.peer != nil {
		if err := t.peer.Update(ctx); err != nil {
			return nil, fmt.Errorf("read %s: %w", t.peer.URL, err)
		}
		candidates = t.peer.ListRefs()
	}
	candidates = append(candidates, t.earlier...)
	if t.checksSlices {
		if err := t.LoadGraph(ctx); err != nil {
			return nil, err
		}
		candidates = append(candidates, t.ListRefs()...)
	}
	return slices.DeleteFunc(candidates, func(candidate remote.Candidate) bool {
		current := t.Tables.Refs[candidate.Name]
		return current.Head == candidate.Commit && (!t.checksSlices || t.IsComplete(current.Slice))
	}), nil
}

// copyClosures gives the server the closures of candidates: slice by slice from the server that had
// them, or else object by object from wherever each is intact. It tries each head once.
func (t *repairTarget) copyClosures(ctx context.Context, history *graph.Graph, candidates []remote.Candidate) error {
	if err := t.LoadGraph(ctx); err != nil {
		return err
	}
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(candidate remote.Candidate) bool { return t.failures[candidate.Commit] != nil })
	for _, source := range []*remote.Audit{t.getPeerAudit(), t.Audit} {
		var roots []remote.Link
		for _, candidate := range candidates {
			if _, isHeld := t.FindHolder(candidate.Commit); !isHeld && source != nil && candidate.Source == source {
				roots = append(roots, remote.NewLink(candidate.Slice, candidate.Commit))
			}
		}
		if len(roots) == 0 {
			continue
		}
		if err := t.relayFrom(ctx, source, roots); err != nil {
			return fmt.Errorf("copy from %s: %w", source.URL, err)
		}
	}
	var missing []remote.Head
	for _, candidate := range candidates {
		if _, isHeld := t.FindHolder(candidate.Commit); isHeld || slices.Contains(missing, candidate.Head) {
			continue
		}
		current := t.Tables.Refs[candidate.Name].Head
		isIncluded, err := includesHead(ctx, history, remote.Head{Name: candidate.Name, Commit: current}, candidate.Commit)
		if err != nil {
			return err
		}
		if !isIncluded || current == candidate.Commit {
			missing = append(missing, candidate.Head)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return t.SendCommits(ctx, t.objects, t.commits, missing, t.failures)
}

// relayFrom copies the closures that roots name on source. Only the pushes that are too damaged
// there are sent object by object, which takes several round trips for each commit.
func (t *repairTarget) relayFrom(ctx context.Context, source *remote.Audit, roots []remote.Link) error {
	// The source's own list of slices lets it read their headers in bulk.
	if err := source.LoadGraph(ctx); err != nil {
		return err
	}
	isSettled := func(bridge remote.Bridge) bool {
		_, isHeld := t.FindHolder(bridge.Commit)
		return isHeld || t.failures[bridge.Commit] != nil
	}
	// Each pass settles a bridge, and its relay may reveal the next.
	for {
		if err := t.Relay(ctx, t.objects, source, roots); err != nil || !slices.ContainsFunc(roots, t.Lacks) {
			return err
		}
		bridges := slices.DeleteFunc(source.ListBridges(), isSettled)
		if len(bridges) == 0 {
			return nil
		}
		if err := t.Relay(ctx, t.objects, source, bridges[0].Previous); err != nil {
			return err
		}
		if err := t.SendCommits(ctx, t.objects, t.commits, []remote.Head{bridges[0].Head}, t.failures); err != nil {
			return err
		}
		if !isSettled(bridges[0]) {
			return nil // the server has lost the new slice, which the next round notices
		}
	}
}

// includesHead reports whether a ref may move from commit to head. Either may be zero, for an absent
// ref. History that no copy has counts as a no.
func includesHead(ctx context.Context, history *graph.Graph, head remote.Head, commit object.Hash) (bool, error) {
	if commit.IsZero() || head.Commit == commit || head.Commit.IsZero() || strings.HasPrefix(head.Name, lengthlog.TagPrefix) {
		return commit.IsZero() || head.Commit == commit, nil
	}
	isAncestor, err := history.IsAncestor(ctx, commit, head.Commit)
	if remote.IsUnavailable(err) {
		return false, nil
	}
	return isAncestor, err
}

// reportPassedOver deals with a head that its ref will not include: because its closure is unavailable,
// or else because the two have diverged. It may add a branch to heads.
func (t *repairTarget) reportPassedOver(head remote.Head, heads map[string]object.Hash) {
	_, isHeld := t.FindHolder(head.Commit)
	isOnPeer := t.peer != nil && t.peer.Tables.Refs[head.Name].Head == head.Commit
	wasSaved := t.peer != nil && t.Memory.HasDurableHead(head) && t.peer.Memory.HasDurableHead(head)
	switch {
	case isOnPeer && isHeld:
		t.result.Splits = append(t.result.Splits, head.Name)
	case !isOnPeer && t.hasTrusted && t.GetFormat().Count == 2 && !wasSaved:
		// The intact server has every saved head, so this one was of a partial push.
	case isHeld:
		name := remote.GetRecoveredName(head)
		if t.result.Superseded = append(t.result.Superseded, head.Name); t.Tables.Refs[name].Head.IsZero() {
			heads[name] = head.Commit
			t.Warnf("%s has diverged from its earlier head %s, which is kept as %s; merge that", head.Name, head.Commit, name)
		}
	default:
		message := fmt.Sprintf("%s cannot be restored to commit %s: %v", head.Name, head.Commit, t.failures[head.Commit])
		if t.unrestored = append(t.unrestored, remote.Problem{Object: head.Commit, Message: message}); t.request.AcceptsLoss {
			t.result.Superseded = append(t.result.Superseded, head.Name)
		}
	}
}
