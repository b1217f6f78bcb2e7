package fetch

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// confirmHeadsAcrossGaps takes the heads for which containsHead has failed on an unavailable commit in the history of
// their ref on m. It returns the error in walkErrors of the first head that neither a length record nor a recovered
// branch shows to be retained, since that head may be lost.
func confirmHeadsAcrossGaps(
	ctx context.Context, session *mirror.Session, m *mirror.Member, refs map[string]lengthlog.Ref, walkErrors map[remote.Head]error,
) error {
	undecided, err := selectUnrecordedHeads(ctx, session, m, slices.SortedFunc(maps.Keys(walkErrors), remote.Head.Compare))
	if err != nil {
		return err
	}
	// The record of a server that has lagged, or was replaced, omits some of the heads in that of its peer.
	if peer := session.GetPeer(m); peer != nil && peer.GetError() == nil {
		if undecided, err = selectUnrecordedHeads(ctx, session, peer, undecided); err != nil {
			// err is not wrapped, because the caller would attribute a *remote.LossError to m.
			return failure.Errorf(failure.ErrUnreachable, "cannot read the length record of %s: %v", peer.URL, err)
		}
	}
	for _, head := range undecided {
		if isRecovered, err := isOnRecoveredBranch(ctx, session, m, refs, head); err != nil {
			return err
		} else if !isRecovered {
			return walkErrors[head]
		}
	}
	return nil
}

// selectUnrecordedHeads returns those of heads that the length record of m does not show their ref to retain. Unlike the
// commits, the record leads past a lost commit.
func selectUnrecordedHeads(ctx context.Context, session *mirror.Session, m *mirror.Member, heads []remote.Head,
) (unrecorded []remote.Head, err error) {
	moves, err := m.ReadForcedMoves(ctx, heads, m.GetSummary().Position.Offset)
	if err != nil {
		return nil, err
	}
	for _, head := range heads {
		forced, isRetained := moves[head]
		if isRetained {
			if isRetained, err = isRetainedByMoves(ctx, session, m, head, forced); err != nil {
				return nil, err
			}
		}
		if !isRetained {
			unrecorded = append(unrecorded, head)
		}
	}
	return unrecorded, nil
}

// isRetainedByMoves reports whether each of moves, which m has made after head, has accepted only a loss above head.
// A lost commit in the history of a move's target leaves that unknown.
func isRetainedByMoves(
	ctx context.Context, session *mirror.Session, m *mirror.Member, head remote.Head, moves []remote.ForcedMove,
) (bool, error) {
	for _, move := range moves {
		if move.Author != remote.LossAuthor {
			return false, nil
		}
		if isContained, err := containsHead(ctx, session, m, move.Target, head); remote.IsUnavailable(err) {
			return false, nil
		} else if !isContained {
			return false, err
		}
	}
	return true, nil
}

// isOnRecoveredBranch reports whether refs, which are those of m, has a recovered branch of head.Name that contains head.
func isOnRecoveredBranch(
	ctx context.Context, session *mirror.Session, m *mirror.Member, refs map[string]lengthlog.Ref, head remote.Head,
) (bool, error) {
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		if name != remote.GetRecoveredName(remote.Head{Name: head.Name, Commit: refs[name].Head}) {
			continue
		}
		isContained, err := containsHead(ctx, session, m, refs[name], remote.Head{Name: name, Commit: head.Commit})
		if isContained || (err != nil && !remote.IsUnavailable(err)) {
			return isContained, err
		}
	}
	return false, nil
}
