package mirror

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// When many clients sync one branch, all but one are refused and leave offers. The author of the
// oldest offer merges them all. The others wait for that, and take over one by one if it is late.
const (
	// takeoverDelay is how long the second author waits. The author at rank r waits log2(1+r) times that.
	takeoverDelay = 1500 * time.Millisecond
	// maxOfferWait ends a wait that other pushes keep extending.
	maxOfferWait = 20 * time.Second
	// maxOfferAge, in seconds, is the age beyond which an offer's author is not expected to act.
	maxOfferAge     = 30
	minPollInterval = 20 * time.Millisecond
)

// offerWatch follows one branch on one server.
type offerWatch struct {
	head     object.Hash
	movedAt  time.Time
	merged   map[object.Hash]bool
	rank     int
	isMerged bool
}

// WaitForMerge follows a refused mergeable Push. It returns true once another client has merged
// commit into the ref name on every server, and false once this client should merge. offered are
// all heads that the caller has offered.
func (s *Session) WaitForMerge(ctx context.Context, name string, commit object.Hash, offered []object.Hash) (bool, error) {
	start, watches := time.Now(), map[*member]*offerWatch{}
	for _, m := range s.members {
		watches[m] = &offerWatch{merged: map[object.Hash]bool{}}
	}
	for isFirst := true; ; isFirst = false {
		s.runAll(ctx, func(ctx context.Context, m *member) error {
			if !isFirst {
				if err := m.Refresh(ctx); err != nil {
					return err
				}
			}
			return s.updateWatch(ctx, m, watches[m], name, commit, offered)
		})
		usable := s.listUsable()
		if len(usable) == 0 {
			return false, s.getFailure(ctx)
		}
		if !slices.ContainsFunc(usable, func(m *member) bool { return !watches[m].isMerged }) {
			return true, nil
		}
		first := watches[usable[0]]
		if first.isMerged {
			first.rank = 1 // the second server's commit is on its way
		}
		delay := time.Duration(math.Log2(float64(1+first.rank)) * float64(takeoverDelay))
		if time.Since(first.movedAt) >= delay || time.Since(start) > maxOfferWait {
			return false, nil
		}
		// A poll reads every offer again, so the larger the crowd, the rarer the polls.
		interval := minPollInterval + time.Duration(first.rank)*2*time.Millisecond
		if err := reliable.Sleep(ctx, interval+usable[0].DrawDuration(interval)); err != nil {
			return false, err
		}
	}
}

func (s *Session) updateWatch(ctx context.Context, m *member, watch *offerWatch, name string, commit object.Hash, offered []object.Hash) error {
	state, err := m.Resolve(ctx, lengthlog.Selection{Refs: []string{name}})
	if err != nil {
		return err
	}
	offers, err := m.ListOffers(ctx, name)
	if err != nil {
		return err
	}
	ownIndex := slices.IndexFunc(offers, func(offer remote.Offer) bool { return slices.Contains(offered, offer.Head) })
	if ref := state.Refs[name]; ownIndex >= 0 && ref.Head != watch.head {
		merged, err := m.ListMerged(ctx, s.local, ref)
		if err != nil {
			return err
		}
		for head := range merged {
			watch.merged[head] = true
		}
		watch.head, watch.movedAt = ref.Head, time.Now()
	}
	watch.rank, watch.isMerged = 0, watch.merged[commit]
	for _, offer := range offers[:max(ownIndex, 0)] {
		if !watch.merged[offer.Head] && !s.local.Graph.Contains(offer.Head) && offers[ownIndex].Time-offer.Time < maxOfferAge {
			watch.rank++
		}
	}
	return nil
}

// FetchOffers follows WaitForMerge. It stores the heads that are offered for the ref name, as Fetch
// would, and returns them. Offers are an optimization, so one that cannot be fetched gives none.
func (s *Session) FetchOffers(ctx context.Context, name string) []object.Hash {
	usable, refs := s.listUsable(), serverRefs{}
	if len(usable) == 0 {
		return nil
	}
	for _, m := range usable {
		refs[m] = map[string]lengthlog.Ref{}
	}
	s.runAll(ctx, func(ctx context.Context, m *member) error {
		offers, err := m.ListOffers(ctx, name)
		for _, offer := range offers {
			refs[m][offer.Head.String()] = offer.Ref
		}
		return err
	})
	source := usable[0]
	s.runOn(ctx, usable[:1], func(ctx context.Context, m *member) error {
		return s.storeHeads(ctx, m, refs, s.NewDownloader(s.local.Store))
	})
	if source.getError() != nil {
		return nil
	}
	var heads []object.Hash
	for _, key := range slices.Sorted(maps.Keys(refs[source])) {
		heads = append(heads, refs[source][key].Head)
		for _, m := range s.listUsable() {
			if ref, found := refs[m][key]; found {
				m.RememberRef("", ref)
			}
		}
	}
	return heads
}
