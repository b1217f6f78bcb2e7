package remote

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// An early commit sends its entry with the tokens in Memory, before it has read the record's tail. A server cannot
// tell it from a push that read the record during this clone's previous push, and was then paused (promise 4): the
// replay refuses an outdated token, and voids a sealed pack or an earlier epoch. The read-back gets the checks of Load.

// maxEarlyUploadTime is how long an early commit waits for its upload. After that a round trip matters little, and the
// other server's upload needs the comparison of the tails before it can commit its lengths.
const maxEarlyUploadTime = 4 * time.Second

// PermitsEarlyCommit reports whether head is a new head for a branch of which this clone has made the last move,
// durably and in the current epoch, and which seems to have no other writer.
func (m *Memory) PermitsEarlyCommit(head Head) bool {
	known := m.Refs[head.Name]
	isCurrent := known.Epoch == m.getLatestPosition().Epoch && known.Epoch == m.SavedPosition.Epoch
	isSoleWriter := known.IsOwn && !known.IsShared && !m.HasUnfinishedPush
	return strings.HasPrefix(head.Name, lengthlog.BranchPrefix) && known.Head != head.Commit &&
		known.IsDurable() && !known.MayBeRefused && isCurrent && isSoleWriter
}

// readSizeAndAnchor returns the size of the length record, and whether it has the anchor of position.
func (s *Server) readSizeAndAnchor(ctx context.Context, position lengthlog.Position) (size int64, hasAnchor bool, err error) {
	replies, err := s.Client.CompleteRequests(ctx, []transport.Request{
		transport.NewStatRequest(lengthsPath),
		transport.NewReadRequest(lengthsPath, position.Offset-lengthlog.AnchorSize, lengthlog.AnchorSize),
	}, nil)
	return replies[0].Info.Size, err == nil && position.MatchesAnchor(replies[1].Data), err
}

// MatchesMemory follows Begin with ExpectsEarlyCommit. It reports whether the checkpoint root and the anchor agree with
// Memory, and show no loss on this server or on the other one, whose Memory is peer.
func (p *Push) MatchesMemory(peer *Memory) bool {
	s := p.server
	base, summary := s.view.base, s.GetSummary()
	tailLength := p.startOffset - summary.Position.Offset
	if !s.view.pending.hasAnchor || tailLength < 0 || tailLength >= readWindow {
		return false
	}
	if base.Checkpoint == nil {
		return true
	}
	hasLoss := summary.IsStale() || summary.DamageOffset != 0 || summary.PeerStaleEpoch >= peer.SavedPosition.Epoch
	return base.Server == s.view.format.Server && summary.Position.Epoch == s.Memory.Durable.Epoch && !hasLoss
}

// CommitEarly replaces Check if Memory permits an early commit of every head, and both servers match their Memory. It
// returns Saved if the server accepts the entry, which quotes peer. If the upload is long, it does the same as Check.
func (p *Push) CommitEarly(ctx context.Context, peer lengthlog.Position) (Status, error) {
	s, t := p.server, p.current
	needsTail := func(relied *holder) bool { return relied.name == "" || !relied.IsDurable() }
	if t == nil || !p.hasClaimedPacks || slices.ContainsFunc(t.plan.relied, needsTail) || !t.waitForShortUpload(ctx) {
		return p.Check(ctx)
	}
	t.isConfirmed = true // startEarly has checked the epochs, and that each head descends from the one in Memory
	t.permit(true)
	for _, head := range p.heads {
		p.updates = append(p.updates, lengthlog.Update{Name: head.Name, Expected: s.Memory.Refs[head.Name].Token, Head: head.Commit})
	}
	result, err := p.commitTransfer(ctx, peer)
	switch {
	case errors.Is(err, errPackSealed):
		p.discardTransfer()
	case IsLoss(err) && s.view.pending != nil:
		_ = s.Refresh(ctx) // the stale flag needs the record's epoch
		return Pending, err
	case err != nil:
		return Pending, err
	case result.outcome == lengthlog.Accepted:
		p.status = Saved
	}
	return p.compareRefs(ctx)
}

// waitForShortUpload reports whether the upload soon proves all its slices without a permit.
func (t *transfer) waitForShortUpload(ctx context.Context) bool {
	timer := time.NewTimer(min(maxEarlyUploadTime, t.server.environment.LockTimeout/4))
	defer timer.Stop()
	select {
	case <-t.permitRequested:
	case <-t.done:
	case <-timer.C:
	case <-ctx.Done():
	}
	select {
	case <-t.sent:
		return true
	default:
		return false
	}
}

// rememberAccepted records ref, which the accepted update of this push has produced.
func (p *Push) rememberAccepted(update lengthlog.Update, ref lengthlog.Ref, header []byte) {
	s := p.server
	previous := s.Memory.Refs[update.Name]
	s.rememberRef(update.Name, ref, header)
	known := s.Memory.Refs[update.Name]
	known.IsOwn, known.IsShared = true, (previous.IsShared && !previous.IsOwn) || p.hasRivalEntry(update)
	s.Memory.setRef(update.Name, known)
}

// hasRivalEntry reports whether another push has named the ref of update since the entry that update replaces.
func (p *Push) hasRivalEntry(update lengthlog.Update) bool {
	hasName := newRefMatcher(update.Name)
	for _, record := range slices.Backward(p.server.view.replay.Records) {
		if record.Nonce == update.Expected {
			break
		}
		if slices.ContainsFunc(record.Updates, hasName) && !isSamePush(record.Push, p.id) {
			return true
		}
	}
	return false
}
