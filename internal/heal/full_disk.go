package heal

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

// fullDisks has the members on which the work of a step has run out of space, with that error. They stay usable for the rollbacks and
// the collection that may free them.
type fullDisks map[*replica.Member]error

// deferErrors follows work that has returned err. It takes over each member's failure that is a full disk, and returns what remains of err.
func (full fullDisks) deferErrors(session *replica.Session, err error) error {
	for _, m := range session.Members {
		if failure := m.GetError(); m.HasFailed() && errors.Is(failure, transport.ErrNoSpace) {
			full[m] = errors.Unwrap(failure)
			m.ClearError()
		}
	}
	if len(full) > 0 && errors.Is(err, transport.ErrNoSpace) && !errors.Is(err, replica.ErrChanged) {
		return nil
	}
	return err
}

// freeFullDisks ends the work of a step, whose remaining error is err. If a disk is full, it collects. It returns replica.ErrChanged if
// that has freed space for work that has failed, and otherwise gives the members their failures back.
func (t *task) freeFullDisks(ctx context.Context, full fullDisks, err error) error {
	var freedBytes atomic.Int64
	if err = full.deferErrors(t.session, err); err == nil && (len(full) > 0 || t.hasFullDisk.Load()) {
		err = t.collectOnFullDisk(ctx, &freedBytes)
	}
	if err == nil && len(full) > 0 && freedBytes.Load() > 0 && !t.hasFreedSpace {
		t.hasFreedSpace = true
		return replica.ErrChanged
	}
	for _, m := range t.session.Members {
		if full[m] != nil && !errors.Is(err, replica.ErrChanged) {
			m.SetError(full[m])
			err = cmp.Or(err, m.GetError())
		}
	}
	return err
}
