package push

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// findEarlyTimeout returns the server that was given up because the other one answered, if that one has since turned out to
// be unusable for another cause than a timeout. Otherwise it returns nil.
func (p *pairPush) findEarlyTimeout() *mirror.Member {
	for _, m := range p.Members {
		if peer := p.GetPeer(m); peer != nil && errors.Is(m.GetError(), reliable.ErrEarlyTimeout) &&
			peer.GetError() != nil && (!errors.Is(peer.GetError(), failure.ErrUnreachable) || errors.Is(peer.GetError(), errSplitGroup)) {
			return m
		}
	}
	return nil
}

// repeatOn repeats the push on m, the result of findEarlyTimeout, which now gets the whole retry timeout.
func (p *pairPush) repeatOn(ctx context.Context, m *mirror.Member, request Request) (Result, error) {
	p.abortFailed()
	peer := p.GetPeer(m)
	peerErr := peer.GetError()
	p.ClearErrors()
	peer.SetError(errors.Unwrap(peerErr))
	result, err := RunOnUsable(ctx, p.Session, request)
	if result.Status == Refused && (p.attempts[m].hasWritten() || p.attempts[peer].hasWritten()) {
		result.Status, err = Unknown, failure.Errorf(failure.ErrUnreachable, "%s", newUncertainPushError(err).Error())
	}
	return result, err
}
