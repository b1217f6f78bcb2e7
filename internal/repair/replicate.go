package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/closure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// maxPushWait is how long maintenance waits for the pushes in progress to reach their second server.
	maxPushWait      = 5 * time.Second
	lockPollInterval = 250 * time.Millisecond
)

// replicateHeads gives target the heads of the other server. It copies in the order of that server's
// record, which is the order of their dependencies, and then compares the refs that still differ.
func (s *step) replicateHeads(ctx context.Context, target *replica) error {
	source := target.peer
	if source == nil {
		return nil
	}
	names, err := s.listDifferingRefs(ctx, target)
	if err != nil {
		return err
	}
	end := newReplicationCursor(source.summary, source.tables.Refs)
	var heads []candidate
	for _, name := range names {
		heads = append(heads, newCandidate(source, name, source.tables.Refs[name]))
	}
	if len(heads) > 0 || target.server.IsStale() { // a stale target may lack loss markers
		cursor, err := chooseCursor(ctx, target, heads, end)
		if err != nil {
			return err
		}
		err = s.replicateFrom(ctx, target, cursor, end, heads)
		// If the commits descend from one of which no copy is left, another pass would fail too. The scrub that shows
		// that comes later, so bounded steps must end a restarted replay before they begin another.
		mayRestart := !cursor.IsRestarted || s.budget.deadline.IsZero()
		if errors.Is(err, errPlanTooLarge) && mayRestart && (source.scrub.countNeeded() == 0 || s.isLossAccepted()) {
			err = s.replicateFromStart(ctx, target, end, heads)
		}
		if errors.Is(err, errPlanTooLarge) && !s.isLossAccepted() {
			for _, head := range heads {
				target.lostHeads[head.getHead()] = fmt.Errorf("%s lacks a part of its history", source.server.URL)
			}
		} else if err != nil {
			return err
		}
	}
	return writeReplicationCursor(ctx, target, end, !target.wasStale)
}

// listDifferingRefs returns, in order, the names of the other server's refs that have another head on target.
func (s *step) listDifferingRefs(ctx context.Context, target *replica) ([]string, error) {
	listNames := func() []string {
		refs := target.peer.tables.Refs
		isEqual := func(name string) bool { return refs[name].Head == target.tables.Refs[name].Head }
		return slices.DeleteFunc(slices.Sorted(maps.Keys(refs)), isEqual)
	}
	names := listNames()
	if len(names) == 0 || s.mode != maintenanceMode || target.wasStale {
		return names, nil
	}
	// Most differences are pushes in progress, so wait for those and compare again.
	before, sourceBefore := target.tables.Refs, target.peer.tables.Refs
	for _, r := range s.replicas {
		if err := waitForPushes(ctx, r.server); err != nil {
			return nil, err
		}
	}
	for _, r := range []*replica{target.peer, target} {
		if err := r.refresh(ctx); err != nil {
			return nil, err
		}
	}
	isLagging := func(name string) bool {
		ref := target.tables.Refs[name]
		return ref.Token == before[name].Token && ref.Head != target.peer.tables.Refs[name].Head
	}
	if !slices.ContainsFunc(names, isLagging) {
		return nil, nil
	}
	// Any two of names may belong to one push, so all are selected. A newer push is left to its author, unless it may
	// have moved one of them.
	hasNewerPush := func(name string) bool { return target.peer.tables.Refs[name].Token != sourceBefore[name].Token }
	selectsAll := slices.ContainsFunc(names, hasNewerPush)
	return slices.DeleteFunc(listNames(), func(name string) bool {
		_, differedBefore := slices.BinarySearch(names, name)
		return !selectsAll && !differedBefore
	}), nil
}

// waitForPushes waits, for at most maxPushWait, until the present locks of server are gone.
func waitForPushes(ctx context.Context, server *remote.Server) error {
	awaited, err := server.ListLockNames(ctx)
	for deadline := time.Now().Add(maxPushWait); err == nil && len(awaited) > 0 && time.Now().Before(deadline); {
		if err := reliable.Sleep(ctx, lockPollInterval); err != nil {
			return err
		}
		var current []string
		current, err = server.ListLockNames(ctx)
		awaited = slices.DeleteFunc(awaited, func(name string) bool { return !slices.Contains(current, name) })
	}
	return err
}

// chooseCursor returns the position in the other server's record from which target is brought up to heads.
func chooseCursor(ctx context.Context, target *replica, heads []candidate, end *replicationCursor,
) (*replicationCursor, error) {
	cursor, err := readReplicationCursor(ctx, target)
	if cursor != nil || err != nil {
		return cursor, err
	}
	commits := sliceutil.RemoveDuplicates(listCommitIDs(listCandidateReferences(heads)))
	closureSlices, err := target.findSlices(ctx, commits)
	isLacked := func(commit lengthlog.ID) bool { return len(closureSlices[commit]) == 0 }
	isRecordLong := end.Source.Position.Offset >= getCursorInterval(target.server)
	if isRecordLong && !slices.ContainsFunc(commits, isLacked) && !target.wasStale {
		return end, err
	}
	return newReplicationCursor(lengthlog.Summary{}, nil), err
}

// replicateFromStart replicates from offset 0, for a target that lacks many commits from before its cursor. It deletes
// the stored cursors, so that later steps continue this copy.
func (s *step) replicateFromStart(ctx context.Context, target *replica, end *replicationCursor, heads []candidate,
) error {
	offsets, err := listCursorOffsets(ctx, target.server)
	if err != nil {
		return err
	}
	for _, offset := range offsets {
		if err := target.server.DeleteCursor(ctx, getCursorName(offset)); err != nil {
			return err
		}
	}
	cursor := newReplicationCursor(lengthlog.Summary{}, nil)
	cursor.IsRestarted = true
	return s.replicateFrom(ctx, target, cursor, end, heads)
}

// replicateFrom replays the other record from cursor to end, and then gives target those of heads that it still lacks.
func (s *step) replicateFrom(ctx context.Context, target *replica, cursor, end *replicationCursor, heads []candidate,
) error {
	isSelected := make(map[string]bool, len(heads))
	for _, head := range heads {
		isSelected[head.name] = true
	}
	endOffset := end.Source.Position.Offset
	for cursor.Source.Position.Offset < endOffset {
		records, err := target.peer.server.ReadRecordWindow(ctx, cursor.Source, endOffset, closure.GetWindowSize(s.budget.maxBatchSize))
		if err != nil {
			return err
		}
		if len(records) == 0 {
			break
		}
		// The source's tables decide the outcomes of records, so both must be of one disk.
		if isSame, err := target.peer.server.HasPosition(ctx, end.Source.Position); err != nil || !isSame {
			return cmp.Or[error](err, remote.NewLossError("%s has changed during the replay", target.peer.server.URL))
		}
		if err := s.replicateRecords(ctx, target, cursor, records, isSelected); err != nil {
			return err
		}
		if cursor.Source.Position.Offset >= endOffset {
			break
		}
		if err := cmp.Or(writeReplicationCursor(ctx, target, cursor, false), s.budget.checkTime()); err != nil {
			return err
		}
	}
	return s.restoreHeads(ctx, target, heads)
}
