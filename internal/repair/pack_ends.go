package repair

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/remote"
)

// scrubAfterCorruptPackEnd runs a whole pass over r, which stays in service, if remote.Server.CheckPackEnds reports a loss.
func (s *step) scrubAfterCorruptPackEnd(ctx context.Context, r *replica) error {
	if err := r.server.CheckPackEnds(ctx); !remote.IsLoss(err) {
		return err
	}
	s.budget.deadline = time.Time{} // an upgrade that has restarted has one already
	for _, indexed := range s.replicas {
		if err := s.extendIndex(ctx, indexed); err != nil {
			return err
		}
	}
	return s.ensureWholePass(ctx, r)
}
