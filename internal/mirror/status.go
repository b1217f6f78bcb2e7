package mirror

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// Health is the condition of a server.
type Health string

// The conditions of a server.
const (
	Healthy Health = "ok"
	// Behind means that the other server has a newer head, and Split that a ref has diverged.
	Behind Health = "behind"
	Split  Health = "split"
	// Lost means that the server has lost data, or that its repair has not finished.
	Lost Health = "lost"
	// Unreachable means that the server did not answer, or that it refused the requests.
	Unreachable Health = "unreachable"
)

// ServerStatus describes one server.
type ServerStatus struct {
	URL    string `json:"url"`
	Health Health `json:"health"`
	// Reason is set if the server is lost or unreachable. The fields after it may then be zero.
	Reason string `json:"reason,omitempty"`
	// Epoch is 1, plus the number of times that the server has been restored.
	Epoch    int64 `json:"epoch"`
	RefCount int   `json:"ref_count"`
	// BehindRefs and SplitRefs are full names, such as heads/main.
	BehindRefs []string `json:"behind_refs,omitempty"`
	SplitRefs  []string `json:"split_refs,omitempty"`
	remote.Usage
	RepairProgress
}

// RepairProgress says how far the maintenance that keeps two verified copies has come on one server.
type RepairProgress struct {
	// ReplicatedPercent is the part of the other server's length record that has been copied. It is 100
	// if the server lacks no head.
	ReplicatedPercent int `json:"replicated_percent"`
	// ScrubbedPercent is the part of the server's own record whose objects the current pass has hashed.
	ScrubbedPercent int `json:"scrubbed_percent"`
	// LastScrubTime is when a pass last ended, on the clock of the client that ended it.
	LastScrubTime time.Time `json:"last_scrub_time,omitzero"`
	// MissingCommitCount is the number of commits of which the pass has found no intact copy, and of lost
	// heads that keep the server out of service.
	MissingCommitCount int `json:"missing_commit_count"`
}

// A ProgressFunc reads the RepairProgress of server. peer is the other server, or nil.
type ProgressFunc func(ctx context.Context, server, peer *remote.Server) (RepairProgress, error)

// GetStatus describes every server. A server that cannot be used is a status, not an error.
func (s *Session) GetStatus(ctx context.Context, readProgress ProgressFunc) ([]ServerStatus, error) {
	statuses := make([]ServerStatus, len(s.members))
	refs, err := s.loadRefs(ctx, Patterns{"*"})
	var combined []Ref
	if err == nil {
		combined, err = s.orderReadableRefs(ctx, refs)
	}
	isNew := func(m *member) bool { return remote.IsUninitialized(m.getError()) && m.Memory.Format.IsZero() }
	if err != nil && (len(s.listUsable()) > 0 || ctx.Err() != nil || !slices.ContainsFunc(s.members, func(m *member) bool { return !isNew(m) })) {
		return nil, err
	}
	s.runAll(ctx, func(ctx context.Context, m *member) (err error) {
		statuses[slices.Index(s.members, m)].Usage, err = m.ReadUsage(ctx)
		return err
	})
	s.markLosses(ctx)
	for index, m := range s.members {
		status := &statuses[index]
		status.URL, status.Epoch, status.RefCount = m.URL, m.GetSummary().Position.Epoch, len(refs[m])
		for _, ref := range combined {
			if !ref.SplitHead.IsZero() {
				status.SplitRefs = append(status.SplitRefs, ref.Name)
			} else if refs[m] != nil && refs[m][ref.Name].Head != ref.Head {
				status.BehindRefs = append(status.BehindRefs, ref.Name)
			}
		}
		status.setHealth(m.getError())
		s.addRepairProgress(ctx, m, status, readProgress)
	}
	return statuses, context.Cause(ctx)
}

// orderReadableRefs is orderRefs, except that a ref whose history is corrupt counts as split.
func (s *Session) orderReadableRefs(ctx context.Context, refs serverRefs) ([]Ref, error) {
	combined, err := s.orderRefs(ctx, refs)
	if !errors.Is(err, failure.ErrCorrupt) {
		return combined, err
	}
	combined = s.pairRefs(refs)
	for index, ref := range combined {
		if ref.SplitHead.IsZero() {
			continue
		}
		selected := serverRefs{}
		for m := range refs {
			selected[m] = map[string]lengthlog.Ref{ref.Name: refs[m][ref.Name]}
		}
		switch ordered, err := s.orderRefs(ctx, selected); {
		case err == nil:
			combined[index] = ordered[0]
		case !errors.Is(err, failure.ErrCorrupt):
			return nil, err
		}
	}
	return combined, nil
}

func (s *ServerStatus) setHealth(err error) {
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

func (s *Session) addRepairProgress(ctx context.Context, m *member, status *ServerStatus, readProgress ProgressFunc) {
	if status.Health == Unreachable || m.GetFormat().IsZero() {
		return
	}
	var peer *remote.Server
	if other := s.getPeer(m); other != nil {
		peer = other.Server
	}
	var err error
	if status.RepairProgress, err = readProgress(ctx, m.Server, peer); err != nil {
		m.Warnf("cannot read the progress of maintenance: %v", err)
	}
	if status.Health != Lost && len(status.BehindRefs) == 0 {
		status.ReplicatedPercent = 100
	}
}
