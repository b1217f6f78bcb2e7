package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// markTimeout bounds the marking of a stale server, which the next client can also do.
const markTimeout = 5 * time.Second

// Create initializes an empty remote.
func (s *Session) Create(ctx context.Context) error {
	repository := s.members[0].DrawRepositoryID()
	for index, m := range s.members {
		err := m.Claim(ctx, repository)
		if err == nil && index == 1 {
			// Two URLs of one directory would both be claimed, and hold a single copy.
			err = m.RequireDistinct(ctx, s.members[0].Server)
		}
		if err != nil {
			if !errors.Is(err, failure.ErrUnreachable) {
				index++
			}
			for _, claimed := range s.members[:index] {
				claimed.ReleaseClaim(ctx, repository)
			}
			m.setError(err)
			return m.getError()
		}
	}
	for index, m := range s.members {
		if m.setError(m.Create(ctx, remote.NewFormat(repository, index, len(s.members)), 1)); m.getError() != nil {
			return m.getError()
		}
	}
	return nil
}

// load begins an operation: it reads the state of every server, and fails if none can be trusted.
func (s *Session) load(ctx context.Context, selection lengthlog.Selection) error {
	s.clearErrors()
	s.runAll(ctx, func(ctx context.Context, m *member) error { return m.Load(ctx, selection) })
	return s.compareServers(ctx, s.runOn)
}

// A stepRunner is Session.runOn, or a variant of it.
type stepRunner func(ctx context.Context, members []*member, step func(context.Context, *member) error)

// checkPeers checks freshly loaded servers against each other. It writes nothing.
func (s *Session) checkPeers(ctx context.Context, runOn stepRunner) error {
	if len(s.members) < 2 {
		return nil
	}
	if err := checkPair(s.members[0], s.members[1]); err != nil {
		return err
	}
	peerSummaries := map[*member]lengthlog.Summary{}
	var checked []*member
	for _, m := range s.listUsable() {
		if peer := s.getPeer(m); peer.hasShownRecord() {
			peerSummaries[m] = peer.GetSummary()
			checked = append(checked, m)
		}
	}
	runOn(ctx, checked, func(ctx context.Context, m *member) error {
		return m.CheckPeerSummary(ctx, peerSummaries[m])
	})
	return nil
}

// hasShownRecord reports whether the current operation has read the format and the length record of m.
// The record of a server that has lost data is still evidence about the other server.
func (m *member) hasShownRecord() bool {
	err := m.getError()
	if err == nil {
		return true
	}
	hasFormat := !m.GetFormat().IsZero() && !remote.IsFormatLost(err)
	return remote.IsLoss(err) && hasFormat && m.GetSummary().Position.Epoch > 0
}

// compareServers checks freshly loaded servers against each other, and marks those that lost data.
func (s *Session) compareServers(ctx context.Context, runOn stepRunner) error {
	if err := s.checkPeers(ctx, runOn); err != nil {
		return err
	}
	s.markLosses(ctx)
	usable := s.listUsable()
	if len(usable) == 0 {
		return s.getFailure(ctx)
	}
	for _, m := range usable {
		m.wasCompared = true
		m.Memory.IsFormatAssumed = false
	}
	// A server that never answered is expected to be as quick as the other from now on.
	if peer := s.getPeer(usable[0]); peer != nil && peer.Memory.Latency == 0 {
		peer.Memory.Latency = usable[0].Memory.Latency
	}
	return context.Cause(ctx)
}

// markLosses appends a mark to every reachable record for each server found to have lost data (I9).
func (s *Session) markLosses(ctx context.Context) {
	for _, m := range s.members {
		var loss *remote.LossError
		if !errors.As(m.getError(), &loss) || loss.IsEvident {
			continue
		}
		loss.IsEvident = true
		if loss.Epoch != 0 && loss.Epoch < m.GetSummary().Position.Epoch {
			continue // a repair has dealt with it since
		}
		// A client without write access cannot mark, and still does not trust the server.
		markContext, cancel := context.WithTimeout(ctx, markTimeout)
		_ = m.MarkStale(markContext)
		if peer := s.getPeer(m); peer != nil && peer.getError() == nil {
			_ = peer.MarkPeerStale(markContext, max(loss.Epoch, m.GetHighestEpoch()))
		}
		cancel()
	}
}
