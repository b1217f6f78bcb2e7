package heal

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/replica"
)

// A step logs in to both servers, and after a loss every client asks for one. So a client first reads the lease on the connection of
// its transfers, and the holder keeps it from one step to the next.

const stepLease = "step"

// getLeaseMember returns the server that has the lease of the steps, or nil.
func (h *Healer) getLeaseMember() *replica.Member {
	if usable := h.session.ListUsable(); len(usable) > 0 {
		return usable[0]
	} else if h.canReturnBoth() {
		return slices.MinFunc(h.session.Members, func(a, b *replica.Member) int { return a.GetIndex() - b.GetIndex() })
	}
	return nil
}

// testLease returns true unless isAvailable returns false for the lease of the steps. A step meets any error again, and reports it.
func (h *Healer) testLease(ctx context.Context, isAvailable func(context.Context, *replica.Session, *replica.Member, string) bool) bool {
	result := true
	if m := h.getLeaseMember(); m != nil {
		_ = m.RunMonitored(ctx, func(ctx context.Context, m *replica.Member) error {
			result = isAvailable(ctx, h.session, m, stepLease)
			return nil
		})
	}
	return result
}

// GetNeed is backend.Maintainer.FinishTransfer for a session that has pushed or synced. It sends no request unless a step is due, and
// asks for none while another is running.
func (h *Healer) GetNeed(ctx context.Context) backend.MaintenanceNeed {
	if need := h.computeNeed(ctx); !need.IsDue || h.testLease(ctx, catchup.IsLeaseFree) {
		return need
	}
	return backend.MaintenanceNeed{}
}

// ReserveStep implements backend.Maintainer.
func (h *Healer) ReserveStep(ctx context.Context) bool {
	_ = h.session.RunOperation(ctx, func(ctx context.Context) error { return h.session.Refresh(ctx, nil) }) // The step reports a failure.
	return h.testLease(ctx, catchup.ReserveLease)
}

// acquireStepLease returns nil if t must leave the work to another client. Otherwise the result ends the use of the lease on m. With
// isKept, the next step of the series gets it.
func (t *task) acquireStepLease(ctx context.Context, m *replica.Member, step backend.Step) (finish func(isKept bool)) {
	lease := cmp.Or(step.KeptLease, &backend.KeptLease{})
	if lease.URL != m.URL {
		lease.Release()
		if release := catchup.AcquireLease(cmp.Or(step.LeaseContext, ctx), t.session, m, stepLease, t.duration > 0); release != nil {
			lease.Keep(m.URL, release)
		} else if t.respectsLease {
			return nil
		}
	}
	return func(isKept bool) {
		if !isKept || step.KeptLease == nil {
			lease.Release()
		}
	}
}
