package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// OptionalWriteTimeout bounds a write whose failure does not change the result, such as that of a stale flag.
const OptionalWriteTimeout = 5 * time.Second

// Create initializes an empty remote with the given format version.
func (s *Session) Create(ctx context.Context, version int) error {
	repository := s.Members[0].GenerateRepositoryID()
	for index, m := range s.Members {
		err := m.Claim(ctx, repository)
		if err == nil && index == 1 {
			// Two URLs of one directory would both be claimed, and hold a single copy.
			err = m.RequireDistinct(ctx, s.Members[0].Server)
		}
		if err != nil {
			if !errors.Is(err, failure.ErrUnreachable) {
				index++
			}
			for _, claimed := range s.Members[:index] {
				claimed.ReleaseClaim(ctx, repository)
			}
			m.SetError(err)
			return m.GetError()
		}
	}
	for index, m := range s.Members {
		if m.SetError(m.Create(ctx, remote.NewFormat(version, repository, index, len(s.Members)), 1)); m.GetError() != nil {
			for _, created := range s.Members {
				if !errors.Is(created.GetError(), failure.ErrUnreachable) {
					created.UndoCreate(ctx, repository)
				}
			}
			return m.GetError()
		}
	}
	return nil
}

// Load begins an operation: it reads the state of every server, and fails if none can be trusted.
func (s *Session) Load(ctx context.Context, selection lengthlog.Selection) error {
	s.ClearErrors()
	return s.LoadUsable(ctx, selection)
}

// LoadUsable is Load without the servers that have failed.
func (s *Session) LoadUsable(ctx context.Context, selection lengthlog.Selection) error {
	s.loadMembers(ctx, selection)
	return s.CompareServers(ctx, s.RunOn)
}

// A stepRunner is Session.RunOn, or a variant of it.
type stepRunner func(ctx context.Context, members []*Member, step func(context.Context, *Member) error)

// checkPeers checks freshly loaded servers against each other. It writes nothing.
func (s *Session) checkPeers(ctx context.Context, runOn stepRunner) error {
	if len(s.Members) < 2 {
		return nil
	}
	if err := checkPair(s.Members[0], s.Members[1]); err != nil {
		return err
	}
	peerSummaries := map[*Member]lengthlog.Summary{}
	var checked []*Member
	for _, m := range s.ListUsable() {
		if peer := s.GetPeer(m); peer.hasShownRecord() {
			peerSummaries[m] = peer.GetSummary()
			checked = append(checked, m)
		}
	}
	runOn(ctx, checked, func(ctx context.Context, m *Member) error {
		return m.CheckPeerSummary(ctx, s.GetPeer(m).Server, peerSummaries[m], download.IncludesCommits)
	})
	for _, m := range s.Members {
		s.checkAdmission(ctx, m, runOn)
	}
	return nil
}

// checkAdmission sets the error of m if it is retired although both servers are usable, or adds that as the cause of its loss.
// Each server has a step of its own, so that a failed request makes only that server unusable.
func (s *Session) checkAdmission(ctx context.Context, m *Member, runOn stepRunner) {
	var loss *remote.LossError
	if peer := s.GetPeer(m); errors.As(m.GetError(), &loss) && peer.GetError() == nil && !errors.Is(loss, remote.ErrRetired) {
		checkContext, cancel := context.WithTimeout(ctx, OptionalWriteTimeout)
		defer cancel()
		if isRetired, _ := m.IsRetired(checkContext, peer.Server); isRetired { // after an error, only the message is less specific
			loss.Cause = failure.Errorf(loss.Cause, "%w", remote.ErrRetired)
			m.SetError(loss)
		}
	}
	if len(s.ListUsable()) < 2 || !m.NeedsAdmissionCheck() {
		return
	}
	var admissions remote.Admissions
	runOn(ctx, []*Member{s.GetPeer(m)}, func(ctx context.Context, peer *Member) (err error) {
		admissions, err = peer.ReadPeerAdmissions(ctx)
		return err
	})
	if len(s.ListUsable()) == 2 {
		runOn(ctx, []*Member{m}, func(ctx context.Context, m *Member) error { return m.CheckAdmission(ctx, admissions) })
	}
}

// hasShownRecord reports whether the current operation has read the format and the length record of m. Even if m has
// lost data, the peer positions in its length record are valid for checking the other server.
func (m *Member) hasShownRecord() bool {
	err := m.GetError()
	if err == nil {
		return true
	}
	hasFormat := !m.GetFormat().IsZero() && !remote.IsFormatLost(err)
	return remote.IsLoss(err) && hasFormat && m.GetSummary().Position.Epoch > 0
}

// MayHideRefs reports whether the current operation has compared the other server without the length record of m.
func (m *Member) MayHideRefs() bool { return !m.hasShownRecord() }

// CompareServers checks freshly loaded servers against each other, and flags those that lost data.
func (s *Session) CompareServers(ctx context.Context, runOn stepRunner) error {
	if err := s.checkPeers(ctx, runOn); err != nil {
		return err
	}
	s.FlagLosses(ctx)
	usable := s.ListUsable()
	if len(usable) == 0 {
		return s.GetFailure(ctx)
	}
	for _, m := range usable {
		m.wasCompared = true
		m.State.IsFormatAssumed = false
	}
	// If the other server's latency has never been measured, assume that it is equal.
	if peer := s.GetPeer(usable[0]); peer != nil && peer.State.Latency == 0 {
		peer.State.Latency = usable[0].State.Latency
	}
	return context.Cause(ctx)
}

// FlagLosses appends a stale flag to every reachable record for each server found to have lost data (I9a).
func (s *Session) FlagLosses(ctx context.Context) {
	s.setLossFlags()
	for _, m := range s.Members {
		var loss *remote.LossError
		if !errors.As(m.GetError(), &loss) || loss.IsVisibleToAll {
			continue
		}
		loss.IsVisibleToAll = true
		if loss.Epoch != 0 && loss.Epoch < m.GetSummary().Position.Epoch {
			continue // a repair has already started a later epoch
		}
		// A client without write access cannot set the flag, and still does not trust the server.
		flagContext, cancel := context.WithTimeout(ctx, OptionalWriteTimeout)
		_ = m.RecordLostEpoch(flagContext, max(loss.Epoch, m.GetHighestEpoch()))
		_ = m.SetStaleFlag(flagContext)
		// A URL that this client has never used may be that of a copy, whose loss says nothing about the original.
		if peer := s.GetPeer(m); peer != nil && peer.GetError() == nil && !m.isNew && !m.State.IsFormatAssumed {
			// Nor does the loss of a retired directory concern its replacement, whose epoch may have the same number.
			if isRetired, _ := m.IsRetired(flagContext, peer.Server); !isRetired {
				_ = peer.SetPeerStaleFlag(flagContext, max(loss.Epoch, m.GetHighestEpoch()))
			}
		}
		cancel()
	}
}
