package push

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// startEarly starts the upload from ServerState alone.
func (p *serverPush) startEarly(ctx context.Context) error {
	if p.defersUpload {
		return nil
	}
	state := p.server.State
	if state.Format.IsZero() || state.IsFormatAssumed {
		return nil // the URL may hold another repository
	}
	for _, head := range p.heads {
		if known, found := state.Refs[head.Name]; found && known.Head != head.Commit {
			if !p.local.HasHistory(known.Head) {
				return nil
			}
			if isAncestor, err := p.local.Graph.IsAncestor(ctx, known.Head, head.Commit); err != nil || !isAncestor {
				return err
			}
		}
	}
	early, err := upload.NewEarlyPlan(ctx, p.server, p.local, p.heads)
	if early == nil {
		return err
	}
	durable := state.Durable
	durable.Epoch = max(durable.Epoch, 1) // nothing is durable yet on a remote without a checkpoint
	if !early.IsValidInEpoch(durable.Epoch) {
		return nil
	}
	p.needsBarrier = early.NeedsBarrier(durable)
	return p.startTransfer(early, durable.Epoch)
}

func (p *serverPush) startTransfer(plan *upload.Plan, epoch int64) (err error) {
	if plan.HasCommits() {
		p.claimPacks()
	}
	p.current, err = upload.StartTransfer(p.background, p.readBack, plan, p.id, epoch, p.identified)
	return err
}

// discardTransfer stops the current transfer. cleanUp rolls its packs back.
func (p *serverPush) discardTransfer() {
	if t := p.current; t != nil {
		t.Stop()
		p.current, p.discarded = nil, append(p.discarded, t)
		p.server.DeleteOwnPacks(t.ListDirtyPacks()...)
	}
}

// proceed lets the upload run to its end, in the background. The status must be serverPending.
func (p *serverPush) proceed(ctx context.Context) error {
	s := p.server
	for backoff := s.Client.StartBackoff(); ; {
		if t := p.current; t != nil && t.IsConfirmed() {
			return nil
		} else if t != nil {
			if err := p.confirmTransfer(ctx); err != nil {
				return err
			}
			if p.current != nil {
				p.current.Proceed()
			}
			continue
		}
		heads := make([]remote.Head, len(p.updates))
		for index, update := range p.updates {
			heads[index] = remote.Head{Name: update.Name, Commit: update.Head}
		}
		next, err := upload.NewPlan(ctx, s, p.local, heads)
		if err != nil {
			return err
		}
		epoch := s.GetSummary().Position.Epoch
		isConfirmed, err := upload.ConfirmPlan(ctx, s, p.local, next)
		if err == nil && isConfirmed {
			if err = p.startTransfer(next, epoch); err == nil {
				p.current.Proceed()
			}
		} else if err == nil {
			err = backoff.Wait(ctx, errUnconfirmedPlan)
		}
		if err != nil {
			return err
		}
	}
}

// waitForUpload returns once an upload that proceed has permitted has ended, or once ctx has.
func (p *serverPush) waitForUpload(ctx context.Context) {
	if t := p.current; t != nil && t.IsConfirmed() {
		t.WaitUntilSent(ctx)
	}
}

var errUnconfirmedPlan = errors.New("the server's refs keep changing")

// confirmTransfer discards a transfer that started early if it relies on what the server lacks.
func (p *serverPush) confirmTransfer(ctx context.Context) error {
	err := p.current.Confirm(ctx)
	if !p.current.IsConfirmed() {
		p.discardTransfer()
	}
	return err
}
