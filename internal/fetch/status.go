package fetch

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// A ProgressFunc reads the RepairProgress of server. peer is the other server, or nil.
type ProgressFunc func(ctx context.Context, server, peer *remote.Server) (RepairProgress, error)

// GetStatus describes every server. A server that cannot be used is a status, not an error. expected are the heads
// that the clone has seen on the remote. With one URL of a pair, the statuses come with
// failure.ErrPartial.
func GetStatus(ctx context.Context, session *mirror.Session, readProgress ProgressFunc, expected []remote.Head) ([]ServerStatus, error) {
	statuses := make([]ServerStatus, len(session.Members))
	refs, err := loadRefs(ctx, session, Patterns{"*"})
	var combined []Ref
	if err == nil {
		combined, err = orderReadableRefs(ctx, session, refs)
	}
	isNew := func(m *mirror.Member) bool { return remote.IsUninitialized(m.GetError()) && m.State.Format.IsZero() }
	if err != nil && (len(session.ListUsable()) > 0 || ctx.Err() != nil || !slices.ContainsFunc(session.Members, func(m *mirror.Member) bool { return !isNew(m) })) {
		return nil, err
	}
	session.RunAll(ctx, func(ctx context.Context, m *mirror.Member) (err error) {
		statuses[slices.Index(session.Members, m)].Usage, err = readUsage(ctx, m.Server)
		return err
	})
	session.FlagLosses(ctx)
	for index, m := range session.Members {
		status := &statuses[index]
		status.URL, status.Epoch, status.RefCount = m.URL, m.GetSummary().Position.Epoch, len(refs[m])
		status.Format = m.GetFormat().Version
		for _, ref := range combined {
			if !ref.SplitHead.IsZero() {
				status.SplitRefs = append(status.SplitRefs, ref.Name)
			} else if refs[m] != nil && refs[m][ref.Name].Head != ref.Head {
				status.BehindRefs = append(status.BehindRefs, ref.Name)
			}
		}
		setHealth(status, m.GetError())
		addRepairProgress(ctx, session, m, status, readProgress)
	}
	addLostHeads(ctx, session, statuses, expected) // last, because an unreadable history makes its server unusable
	if len(session.Members) == 1 && ctx.Err() == nil {
		return statuses, session.CheckReadComplete()
	}
	return statuses, context.Cause(ctx)
}

// addLostHeads makes every server of statuses Lost if ListLostSavedHeads finds a head, or cannot read the history of one.
func addLostHeads(ctx context.Context, session *mirror.Session, statuses []ServerStatus, expected []remote.Head) {
	lost, err := ListLostSavedHeads(ctx, session, expected)
	for index, m := range session.Members {
		switch status := &statuses[index]; {
		case len(lost) > 0:
			status.Health, status.Reason = Lost, DescribeLoss(lost[0]).Error()
		case err != nil && remote.IsUnavailable(m.GetError()):
			status.Health, status.Reason = Lost, errors.Unwrap(m.GetError()).Error()
		case err != nil && m.GetError() != nil:
			setHealth(status, m.GetError())
		}
	}
}

// orderReadableRefs is orderRefs, except that a ref whose history is corrupt counts as split.
func orderReadableRefs(ctx context.Context, session *mirror.Session, refs serverRefs) ([]Ref, error) {
	combined, err := orderRefs(ctx, session, refs)
	if !errors.Is(err, failure.ErrCorrupt) {
		return combined, err
	}
	combined = pairRefs(session, refs)
	for index, ref := range combined {
		if ref.SplitHead.IsZero() {
			continue
		}
		selected := serverRefs{}
		for m := range refs {
			selected[m] = map[string]lengthlog.Ref{ref.Name: refs[m][ref.Name]}
		}
		switch ordered, err := orderRefs(ctx, session, selected); {
		case err == nil:
			combined[index] = ordered[0]
		case !errors.Is(err, failure.ErrCorrupt):
			return nil, err
		}
	}
	return combined, nil
}

func setHealth(s *ServerStatus, err error) {
	var loss *remote.LossError
	switch {
	case errors.As(err, &loss):
		s.Health, s.Reason = Lost, loss.Cause.Error()
	case err != nil:
		s.Health, s.Reason = Unreachable, errors.Unwrap(err).Error()
	case len(s.SplitRefs) > 0:
		s.Health = Split
	case len(s.BehindRefs) > 0:
		s.Health = Behind
	default:
		s.Health = Healthy
	}
}

func addRepairProgress(
	ctx context.Context, session *mirror.Session, m *mirror.Member, status *ServerStatus, readProgress ProgressFunc,
) {
	if status.Health == Unreachable || m.GetFormat().IsZero() {
		return
	}
	var peer *remote.Server
	if other := session.GetPeer(m); other != nil {
		peer = other.Server
	}
	var err error
	if status.RepairProgress, err = readProgress(ctx, m.Server, peer); err != nil {
		m.Warnf("cannot read the progress of maintenance: %v", err)
		if status.Health != Lost { // MissingCommitCount is unknown
			status.Health, status.Reason = Unreachable, err.Error()
		}
	}
	if status.MissingCommitCount > 0 && status.Health != Lost {
		session.AddProblems(m, nil)
	}
	if status.Health == Lost {
		if err := m.RequireNoSyncFailure(ctx); errors.Is(err, remote.ErrSyncFailureRecorded) {
			status.Reason = err.Error()
		}
	}
	if status.Health != Lost && len(status.BehindRefs) == 0 && len(session.Members) == m.GetFormat().Count {
		status.ReplicatedPercent = 100
	}
}
