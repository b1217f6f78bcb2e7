package remote

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// PushMode says what a push does if a ref has moved.
type PushMode int

// The modes of a push. All but PlainPush may be refused although an old ancestor of the server's head
// is the pushed commit, because they do not read the history of that head.
const (
	// PlainPush is refused, and nobody may merge its heads.
	PlainPush PushMode = iota
	// MergeablePush is refused, and leaves its heads as offers.
	MergeablePush
	// OfferOnlyPush leaves its heads as offers even if it could move the refs.
	OfferOnlyPush
	// CombinedPush is a PlainPush of a merge that its caller will compute again after a refusal.
	CombinedPush
)

func (m PushMode) isMergeable() bool { return m == MergeablePush || m == OfferOnlyPush }

// getOfferPrefix returns the start of the names under which heads are offered for the ref name with explicit rules.
func getOfferPrefix(name string) string {
	return lengthlog.TagPrefix + "offers/" + lengthlog.ComputeDigest([]byte(name)).String() + "/"
}

// newRefMatcher returns a function that reports whether an update is of the ref name, or an offer for it.
func newRefMatcher(name string) func(lengthlog.Update) bool {
	prefix := getOfferPrefix(name)
	return func(update lengthlog.Update) bool {
		return update.Name == name || strings.HasPrefix(update.Name, prefix)
	}
}

// getOfferName returns the ref whose refused updates are this session's offers for the ref name. A client with other
// rules, or of an earlier release, does not read them.
func (s *Server) getOfferName(name string) string {
	if s.OfferRules.IsZero() {
		return name
	}
	return getOfferPrefix(name) + s.OfferRules.String()
}

// needsOfferEntry reports whether Withdraw must offer the heads. A refused attempt to move a ref is an offer itself,
// but only under the stored rules.
func (p *Push) needsOfferEntry() bool {
	return p.mode.isMergeable() && len(p.updates) > 0 && (!p.hasCommitted || !p.server.OfferRules.IsZero())
}

// markOffer makes entry an offer if it is refused, as far as the mode of p and the session's rules permit.
func (p *Push) markOffer(entry *lengthlog.Entry) {
	entry.Mergeable = p.mode.isMergeable() && (p.isWithdrawn || p.server.OfferRules.IsZero())
	for index := 0; p.isWithdrawn && index < len(entry.Updates); index++ {
		update := &entry.Updates[index]
		update.Name = p.server.getOfferName(update.Name)
		update.Expected = p.server.drawID() // no ref has this token, so the entry is refused
	}
}

// compareRecent is compareHead for a head that is absent locally, from its most recent slices alone.
func (p *Push) compareRecent(ctx context.Context, ref lengthlog.Ref, commit object.Hash) (headOrder, error) {
	if p.mode == CombinedPush {
		return headsDiverge, nil
	}
	merged, err := p.server.ListMerged(ctx, p.local, ref)
	if merged[commit] {
		return serverHasCommit, nil
	}
	return headsDiverge, err
}

// Offer is a head that its author permits any client to merge. The server holds its closure if the
// entry behind it is durable, which a plan confirms.
type Offer struct {
	KnownRef
	// Time is on the author's clock, in Unix seconds.
	Time int64
	// IsRetracted is set if the entry instead ends an earlier offer of the same head.
	IsRetracted bool
}

// ListOffers returns, oldest first, the offers and retractions for the ref name since the checkpoint.
func (s *Server) ListOffers(ctx context.Context, name string) (offers []Offer, err error) {
	name = s.getOfferName(name)
	state, err := s.Resolve(ctx, lengthlog.Selection{Refs: []string{name}})
	if err != nil {
		return nil, err
	}
	for index := range s.view.replay.Records {
		record := &s.view.replay.Records[index]
		if len(record.Updates) == 1 && record.Updates[0].Name == name &&
			state.outcomes[index] == lengthlog.Refused && record.Epoch == s.GetSummary().Position.Epoch {
			known := KnownRef{Ref: record.GetRef(record.Updates[0]), Epoch: record.Epoch}
			offers = append(offers, Offer{KnownRef: known, Time: record.Time, IsRetracted: !record.Mergeable})
		}
	}
	return offers, nil
}

// IsCheckpointed reports whether offer precedes the loaded checkpoint, so that other clients miss it.
func (s *Server) IsCheckpointed(offer Offer) bool {
	return offer.End <= s.view.replay.Base.Position.Offset
}

// RestateOffer appends offer again, or its retraction if offer.IsRetracted. It must be an offer that
// this client has seen in the durable prefix (I5).
func (s *Server) RestateOffer(ctx context.Context, name string, offer Offer, flags PushFlags) error {
	entry := s.newEntry(lengthlog.Entry{
		Push: annotation{flags: flags}.annotateID(s.drawID()), Mergeable: !offer.IsRetracted,
		// No ref has this token, so the entry is refused.
		Updates: []lengthlog.Update{{Name: s.getOfferName(name), Expected: s.drawID(), Head: offer.Head, Slice: offer.Slice}},
	})
	if entry.Epoch != offer.Epoch {
		return nil
	}
	_, err := s.appendAttempts(ctx, s.stampEntry(entry))
	return err
}

// IsLeaderWaiting follows Check. It reports whether a sync has renewed an unmerged offer for a ref of p since that
// ref's second most recent update. A leader does so when it keeps losing races.
func (p *Push) IsLeaderWaiting() bool {
	if p.status != Pending {
		return false
	}
	records := p.server.view.replay.Records
	for _, update := range p.updates[:min(len(p.updates), maxPreviousRefCount)] {
		token, moveCount := update.Expected, 0
		for index := len(records) - 1; index >= 0 && moveCount < 2 && !token.IsZero(); index-- {
			switch record := &records[index]; {
			case len(record.Updates) != 1:
			case record.Nonce == token:
				token, moveCount = record.Updates[0].Expected, moveCount+1
			case p.isCompetingRenewal(record, update.Name):
				return true
			}
		}
	}
	return false
}

// isCompetingRenewal reports whether record renews an offer for the ref name that p's sync will not merge.
func (p *Push) isCompetingRenewal(record *lengthlog.Record, name string) bool {
	offer := record.Updates[0]
	isRenewal := record.Mergeable && len(record.Slices) == 0
	if !isRenewal || !newRefMatcher(name)(offer) {
		return false
	}
	stamp, _ := decodeAnnotation(record.Push)
	isOnFewerServers := stamp.flags&FlagSingleCopy > p.Flags&FlagSingleCopy
	isInSameQueue := p.mode != PlainPush && offer.Name == p.server.getOfferName(name) && !isOnFewerServers
	return !isInSameQueue && !p.local.HasHistory(offer.Head)
}

// GetOfferAge returns the age of offer. It is wrong by the difference between two machines' clocks.
func (s *Server) GetOfferAge(offer Offer) time.Duration {
	return s.environment.Now().Sub(time.Unix(offer.Time, 0))
}

// PollOffers reads the records after the last one in the view, and reports whether one concerns the ref name or its
// offers. Unlike Refresh it does not read the provisional records again, so what it shows is only a hint (I4).
func (s *Server) PollOffers(ctx context.Context, name string) (mayHaveChanged bool, err error) {
	previousCount := len(s.view.replay.Records)
	err = s.readRecords(ctx, &s.view.replay, keepEntries)
	if errors.Is(err, errAnchorMismatch) || (err == nil && s.checkSummary() != nil) {
		return true, s.Refresh(ctx) // a power loss may have removed provisional records
	}
	offerName := s.getOfferName(name)
	isSelected := func(update lengthlog.Update) bool { return update.Name == name || update.Name == offerName }
	return slices.ContainsFunc(s.view.replay.Records[previousCount:], func(record lengthlog.Record) bool {
		return slices.ContainsFunc(record.Updates, isSelected)
	}), err
}
