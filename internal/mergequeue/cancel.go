package mergequeue

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// Cancellation is the result of Queue.Cancel.
type Cancellation int

// The results of Queue.Cancel.
const (
	// Unconfirmed means that a leader may still merge the commits.
	Unconfirmed Cancellation = iota
	// HeadMoved means that the branch has moved since the last fetch, perhaps to a merge of the commits.
	HeadMoved
	// Confirmed means that the branch has the fetched head, and that no leader can merge the commits any more.
	Confirmed
)

var errIneffectiveCancellation = errors.New("the cancellation of an offer has had no effect")

// Cancel follows a fetch. It tells the other syncs neither to wait for commits nor to merge them. A leader may already
// have read the offers, so Cancel then gives the branch a new token, which makes that leader's push fail.
func (q *Queue) Cancel(ctx context.Context, commits []object.Hash) Cancellation {
	s := q.session
	var isInTransit atomic.Bool
	s.RunAll(ctx, func(ctx context.Context, m *mirror.Member) error {
		err := q.cancelOffers(ctx, m, commits)
		if m.MayHaveOfferInTransit() { // it would follow the cancellation, and so be a new offer
			isInTransit.Store(true)
		}
		return err
	})
	hasMoved := func(m *mirror.Member) bool { return q.watches[m].ref.Head != m.State.Refs[q.name].Head }
	refs := q.listRefs(s.ListUsable())
	// A new token on a lagging server would hide which push that server has missed.
	if !slices.ContainsFunc(s.ListUsable(), hasMoved) && s.IsEveryServerUsable() && refs[0].Head == refs[len(refs)-1].Head {
		s.RunAll(ctx, q.replaceToken)
		if s.IsEveryServerUsable() && !slices.ContainsFunc(s.Members, hasMoved) && !isInTransit.Load() {
			return Confirmed
		}
	}
	if slices.ContainsFunc(s.ListUsable(), hasMoved) {
		return HeadMoved
	}
	return Unconfirmed
}

// observeDurably calls observeServer after a barrier.
func (q *Queue) observeDurably(ctx context.Context, m *mirror.Member) error {
	if err := m.AppendBarrier(ctx); err != nil {
		return err
	}
	return q.observeServer(ctx, m)
}

// cancelOffers appends a cancellation for each of commits until the durable prefix of m offers none of them.
func (q *Queue) cancelOffers(ctx context.Context, m *mirror.Member, commits []object.Hash) error {
	for backoff, isRepeated := m.Client.StartBackoff(), false; ; isRepeated = true {
		if err := q.observeDurably(ctx, m); err != nil {
			return err
		}
		offered := slices.DeleteFunc(slices.Clone(commits), func(commit object.Hash) bool { return !q.isOffered([]*mirror.Member{m}, commit) })
		if len(offered) == 0 {
			return nil
		}
		if isRepeated {
			if err := backoff.Wait(ctx, errIneffectiveCancellation); err != nil {
				return err
			}
		}
		for _, commit := range offered {
			if offer, found := q.watches[m].durable[commit]; found {
				offer.isCancelled = true
				if err := appendOffer(ctx, m.Server, q.name, offer, 0); err != nil {
					return err
				}
			}
		}
	}
}

// replaceToken follows cancelOffers. It updates the branch on m to its own head, until the token differs from that which
// cancelOffers has seen. A leader that has seen a later token has also seen the cancellations.
func (q *Queue) replaceToken(ctx context.Context, m *mirror.Member) error {
	ref := q.watches[m].ref
	for backoff, isRepeated := m.Client.StartBackoff(), false; !ref.Head.IsZero(); isRepeated = true {
		if isRepeated {
			if err := backoff.Wait(ctx, errIneffectiveCancellation); err != nil {
				return err
			}
		}
		if m.IsDurable(ref) { // I5
			err := m.SendCommitEntry(ctx, m.NewEntry(lengthlog.Entry{
				Push:    remote.Annotation{}.AnnotateID(m.GenerateID()),
				Updates: []lengthlog.Update{{Name: q.name, Expected: ref.Token, Head: ref.Head, Slice: ref.Slice}},
			}))
			if err != nil {
				return err
			}
		}
		if err := q.observeDurably(ctx, m); err != nil {
			return err
		}
		if q.watches[m].ref.Token != ref.Token {
			break
		}
	}
	return nil
}
