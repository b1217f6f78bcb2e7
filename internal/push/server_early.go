package push

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// commitEarly replaces check if ServerState permits an early commit of every head, and both servers match their
// ServerState. It returns serverSaved if the server accepts the entry, which records peer. If the upload is long, it
// does the same as check.
func (p *serverPush) commitEarly(ctx context.Context, peer lengthlog.Position) (serverStatus, error) {
	s, t := p.server, p.current
	if t == nil || !p.hasClaimedPacks || t.Plan.NeedsTail() || !t.WaitForShortUpload(ctx) {
		return p.check(ctx)
	}
	t.Proceed() // startEarly has checked the epochs, and that each head descends from the one in ServerState
	for _, head := range p.heads {
		p.updates = append(p.updates, lengthlog.Update{Name: head.Name, Expected: s.State.Refs[head.Name].Token, Head: head.Commit})
	}
	result, err := p.commitTransfer(ctx, peer)
	switch {
	case errors.Is(err, remote.ErrPackSealed):
		p.discardTransfer()
	case remote.IsLoss(err) && s.IsLoadPending():
		_ = s.Refresh(ctx) // the stale flag needs the record's epoch
		return serverPending, err
	case err != nil:
		return serverPending, err
	case result.Outcome == lengthlog.Accepted:
		p.status = serverSaved
	}
	return p.compareRefs(ctx)
}

// recordAccepted records ref, which the accepted update of this push has produced.
func (p *serverPush) recordAccepted(update lengthlog.Update, ref lengthlog.Ref, header []byte) {
	s := p.server
	previous := s.State.Refs[update.Name]
	s.RecordUploadedRef(update.Name, ref, header)
	known := s.State.Refs[update.Name]
	known.IsOwn, known.IsShared = true, (previous.IsShared && !previous.IsOwn) || p.hasRivalEntry(update)
	s.State.SetRef(update.Name, known)
}

// hasRivalEntry reports whether another push has named the ref of update since the entry that update replaces.
func (p *serverPush) hasRivalEntry(update lengthlog.Update) bool {
	hasName := newRefMatcher(update.Name)
	for _, record := range slices.Backward(p.server.GetRecords()) {
		if record.Nonce == update.Expected {
			break
		}
		if slices.ContainsFunc(record.Updates, hasName) && !remote.IsSamePush(record.Push, p.id) {
			return true
		}
	}
	return false
}
