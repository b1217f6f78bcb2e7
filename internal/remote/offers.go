package remote

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// ListOffers returns the heads for the ref name that mergeable pushes had refused since the
// checkpoint, oldest first. The server holds the closure of each.
func (s *Server) ListOffers(ctx context.Context, name string) ([]lengthlog.Ref, error) {
	state, err := s.Resolve(ctx, lengthlog.Selection{Refs: []string{name}})
	if err != nil {
		return nil, err
	}
	var offers []lengthlog.Ref
	for index := range s.view.replay.Records {
		record := &s.view.replay.Records[index]
		if !record.Mergeable || len(record.Updates) != 1 || record.Updates[0].Name != name ||
			state.outcomes[index] != lengthlog.Refused || record.Epoch != s.GetSummary().Position.Epoch {
			continue
		}
		if offer := record.GetRef(record.Updates[0]); !slices.ContainsFunc(offers, func(other lengthlog.Ref) bool { return other.Head == offer.Head }) {
			offers = append(offers, offer)
		}
	}
	return offers, nil
}
