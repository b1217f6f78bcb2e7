package remote

import (
	"context"
	"errors"
	"slices"
	"time"
)

// transfer is a plan with its running upload.
type transfer struct {
	*upload
	plan        *plan
	isConfirmed bool
	// isRemembered is set once Memory has the heads that the upload holds.
	isRemembered bool
	cancel       context.CancelFunc
	done         chan struct{}
	err          error
	// sent is closed once every slice of the plan is proved.
	sent chan struct{}
	// markAwaited ends commitWhileWaiting.
	markAwaited context.CancelFunc
}

// startEarly starts the upload from Memory alone.
func (p *Push) startEarly(ctx context.Context) error {
	memory := p.server.Memory
	if memory.Format.IsZero() || memory.IsFormatAssumed {
		return nil // the URL may hold another repository
	}
	for _, head := range p.heads {
		if known, found := memory.Refs[head.Name]; found && known.Head != head.Commit {
			if !p.local.HasHistory(known.Head) {
				return nil
			}
			if isAncestor, err := p.local.Graph.IsAncestor(ctx, known.Head, head.Commit); err != nil || !isAncestor {
				return err
			}
		}
	}
	early, err := p.server.newPlan(ctx, p.local, p.heads)
	if err != nil {
		return err
	}
	durable := memory.Durable
	durable.Epoch = max(durable.Epoch, 1) // nothing is durable yet on a remote without a checkpoint
	if slices.ContainsFunc(early.relied, func(h *holder) bool { return h.Epoch != durable.Epoch }) {
		return nil
	}
	p.startTransfer(early, durable.Epoch)
	p.needsBarrier = early.needsBarrier(durable)
	return nil
}

func (p *Push) startTransfer(plan *plan, epoch int64) {
	p.claimPacks(plan)
	t := &transfer{upload: p.server.newUpload(p.background, p.local, p.id, epoch), plan: plan, done: make(chan struct{})}
	t.identified, t.sent = p.identified, make(chan struct{})
	var ctx context.Context
	ctx, t.cancel = context.WithCancel(p.background)
	idleContext, markAwaited := context.WithCancel(ctx)
	t.markAwaited = markAwaited
	parts := slices.Clone(p.server.Memory.Parts)
	go func() {
		defer close(t.done)
		if t.err = t.sendPlan(ctx, plan, parts); t.err == nil {
			close(t.sent)
			t.err = t.commitWhileWaiting(ctx, idleContext)
		}
	}()
	p.current = t
}

// commitWhileWaiting commits the slices of a finished upload unless idleContext ends soon. The other server's
// upload may take longer than the lock timeout, after which uncommitted slices would be rolled back.
func (t *transfer) commitWhileWaiting(ctx, idleContext context.Context) error {
	if t.waitForPermit(idleContext) != nil {
		return nil
	}
	select {
	case <-idleContext.Done():
		return nil
	case <-time.After(t.server.environment.LockTimeout / 2):
		return t.commitIfDue(ctx)
	}
}

func (t *transfer) wait(ctx context.Context) error {
	t.markAwaited()
	select {
	case <-t.done:
		return t.err
	case <-ctx.Done():
		t.stop()
		return context.Cause(ctx)
	}
}

func (t *transfer) stop() {
	t.cancel()
	<-t.done
}

// discardTransfer stops the current transfer. CleanUp rolls its packs back.
func (p *Push) discardTransfer() {
	if t := p.current; t != nil {
		t.stop()
		p.current, p.discarded = nil, append(p.discarded, t)
		p.server.Memory.Packs = slices.DeleteFunc(p.server.Memory.Packs, func(pack OwnPack) bool {
			return slices.ContainsFunc(t.writers, func(writer *packWriter) bool { return writer.id == pack.ID && t.isDirty(writer) })
		})
	}
}

// Proceed lets the upload run to its end, in the background. The status must be Pending.
func (p *Push) Proceed(ctx context.Context) error {
	s := p.server
	for backoff := s.Client.StartBackoff(); ; {
		if t := p.current; t != nil && t.isConfirmed {
			return nil
		} else if t != nil {
			if err := p.confirmTransfer(ctx); err != nil {
				return err
			}
			if p.current != nil {
				p.current.permit(true)
			}
			continue
		}
		heads := make([]Head, len(p.updates))
		for index, update := range p.updates {
			heads[index] = Head{Name: update.Name, Commit: update.Head}
		}
		next, err := s.newPlan(ctx, p.local, heads)
		if err != nil {
			return err
		}
		epoch := s.GetSummary().Position.Epoch
		isConfirmed, err := s.confirmPlan(ctx, p.local, next)
		if err == nil && isConfirmed {
			p.startTransfer(next, epoch)
			p.current.isConfirmed = true
			p.current.permit(true)
		} else if err == nil {
			err = backoff.Wait(ctx, errUnconfirmedPlan)
		}
		if err != nil {
			return err
		}
	}
}

// WaitForUpload returns once an upload that Proceed has permitted has ended, or once ctx has.
func (p *Push) WaitForUpload(ctx context.Context) {
	if t := p.current; t != nil && t.isConfirmed {
		select {
		case <-t.sent:
		case <-t.done:
		case <-ctx.Done():
		}
	}
}

var errUnconfirmedPlan = errors.New("the server's refs keep changing")

// confirmTransfer discards a transfer that started early if it relies on what the server lacks.
func (p *Push) confirmTransfer(ctx context.Context) (err error) {
	t := p.current
	if t.epoch == p.server.GetSummary().Position.Epoch {
		t.isConfirmed, err = p.server.confirmPlan(ctx, p.local, t.plan)
	}
	if !t.isConfirmed {
		p.discardTransfer()
	}
	return err
}
