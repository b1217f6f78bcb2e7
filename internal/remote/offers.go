package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// Offer is a head that its author permits any client to merge.
type Offer struct {
	lengthlog.Ref
	// Time is on the author's clock, in Unix seconds.
	Time int64
}

// ListOffers returns the heads for the ref name that mergeable pushes had refused since the
// checkpoint, oldest first. The server holds the closure of each.
func (s *Server) ListOffers(ctx context.Context, name string) ([]Offer, error) {
	state, err := s.Resolve(ctx, lengthlog.Selection{Refs: []string{name}})
	if err != nil {
		return nil, err
	}
	var offers []Offer
	isListed := map[object.Hash]bool{}
	for index := range s.view.replay.Records {
		record := &s.view.replay.Records[index]
		if !record.Mergeable || len(record.Updates) != 1 || record.Updates[0].Name != name ||
			state.outcomes[index] != lengthlog.Refused || record.Epoch != s.GetSummary().Position.Epoch {
			continue
		}
		if ref := record.GetRef(record.Updates[0]); !isListed[ref.Head] {
			isListed[ref.Head], offers = true, append(offers, Offer{Ref: ref, Time: record.Time})
		}
	}
	return offers, nil
}
