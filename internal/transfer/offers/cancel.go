package offers

import (
	"context"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// maxStoredOfferCount bounds the offers of earlier syncs that a clone remembers.
const maxStoredOfferCount = 16

// storedOffer is stored before its append, which lands at or after Offset of the file at Path.
type storedOffer struct {
	Path   string
	Offset int64
	ID     codec.ID
}

// CancelOffers implements backend.BranchSync. It withdraws every offer of this sync, and those that the clone's
// earlier syncs have left pending.
func (s *Sync) CancelOffers(ctx context.Context) backend.Cancellation {
	idsByQueue, queues := map[*queue][]codec.ID{}, []*queue{}
	for _, sent := range s.sent {
		if idsByQueue[sent.queue] = append(idsByQueue[sent.queue], sent.id); !slices.Contains(queues, sent.queue) {
			queues = append(queues, sent.queue)
		}
	}
	result := s.cancelEarlierOffers(ctx)
	for _, q := range queues {
		result = min(result, s.cancelIn(ctx, q, idsByQueue[q], false))
	}
	return result
}

// cancelEarlierOffers cancels s.previous.Offers, and forgets them unless the outcome is unknown because their server has failed.
func (s *Sync) cancelEarlierOffers(ctx context.Context) backend.Cancellation {
	result := backend.CancellationConfirmed
	for _, m := range s.session.Members {
		q := &queue{member: m, path: m.Files.GetPath(s.fileName)}
		earlier := slices.DeleteFunc(slices.Clone(s.previous.Offers), func(o storedOffer) bool { return o.Path != q.path })
		if len(earlier) == 0 {
			continue
		}
		if q.reset(earlier[0].Offset); m.HasFailed() || s.sendItem(ctx, q, nil) != nil {
			result = backend.CancellationUnconfirmed
			continue
		}
		var ids []codec.ID
		for _, stored := range earlier {
			if o := q.byID[stored.ID]; o != nil && o.receipt != nil {
				result = min(result, backend.CancellationOvertaken) // the merge may have followed the fetch
			} else if o != nil {
				ids = append(ids, o.ID)
			}
		}
		if len(ids) > 0 {
			result = min(result, s.cancelIn(ctx, q, ids, true))
		}
		if !m.HasFailed() {
			s.forgetOffers(func(o storedOffer) bool { return slices.Contains(earlier, o) })
		}
	}
	return result
}

func (s *Sync) forgetOffers(isResolved func(storedOffer) bool) {
	s.previous.Offers = slices.DeleteFunc(slices.Clone(s.previous.Offers), isResolved)
	s.stored.Offers = slices.DeleteFunc(slices.Clone(s.stored.Offers), isResolved)
}

// cancelIn cancels the offers ids, which are those of an earlier sync if areEarlier.
func (s *Sync) cancelIn(ctx context.Context, q *queue, ids []codec.ID, areEarlier bool) backend.Cancellation {
	// A leader reads nothing before an offer, so only a cancellation after the offer counts.
	isOpen := func(id codec.ID) bool { return q.byID[id] == nil || !q.byID[id].isCancelled }
	for attemptCount := 0; attemptCount == 0 || slices.ContainsFunc(ids, isOpen); attemptCount++ {
		if attemptCount == 3 || q.member.HasFailed() {
			return backend.CancellationUnconfirmed
		}
		if s.sendItem(ctx, q, &commitlog.Item{Kind: commitlog.ItemCancellation, ID: q.member.Random.GenerateID(), Offers: ids}) != nil {
			q.reset(q.extent.Offset) // it may not be durable
		}
	}
	for deadline := time.Now().Add(2 * getTakeoverDelay(q.member)); ; {
		var isClaimed, isMerged bool
		for _, id := range ids {
			o := q.byID[id]
			isClaimed = isClaimed || o == nil || o.isDoubtful || slices.ContainsFunc(o.claims, func(claim codec.ID) bool { return q.claims[claim] })
			isMerged = isMerged || (o != nil && o.receipt != nil && (o.Head == s.upload.Head || areEarlier))
		}
		switch {
		case isMerged:
			return backend.CancellationOvertaken
		case !isClaimed:
			return backend.CancellationConfirmed
		case time.Now().After(deadline) || reliable.Sleep(ctx, minPollInterval) != nil || s.sendItem(ctx, q, nil) != nil:
			return backend.CancellationUnconfirmed
		}
	}
}
