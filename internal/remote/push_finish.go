package remote

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// Withdraw ends a push without moving a ref. What a short upload has sent is committed, so that the
// next push does not send it again. A mergeable push uploads everything and offers its heads.
func (p *Push) Withdraw(ctx context.Context, peer lengthlog.Position) error {
	p.isWithdrawn = true
	err := p.withdraw(ctx, peer)
	if errors.Is(err, errPackSealed) || errors.Is(err, errSharedPack) {
		p.discardTransfer()
		return nil
	}
	return err
}

func (p *Push) withdraw(ctx context.Context, peer lengthlog.Position) error {
	if p.needsOfferEntry() {
		if err := p.Proceed(ctx); err != nil {
			return err
		}
		_, err := p.commitTransfer(ctx, peer)
		return err
	}
	t := p.current
	if t == nil {
		return nil
	}
	t.permit(false)
	if !t.isStopped {
		// A permitted upload may be long. It gets the time of a short one.
		defer time.AfterFunc(4*p.server.Client.GetHedgeDelay(true), t.cancel).Stop()
	}
	_ = t.wait(ctx) // whatever was proved before a failure is still worth committing
	if len(t.uncommitted) == 0 {
		return context.Cause(ctx)
	}
	if !t.isConfirmed {
		if err := p.confirmTransfer(ctx); err != nil || p.current == nil {
			return err
		}
	}
	_, err := p.commitSlices(ctx, lengthlog.Entry{Peer: peer})
	return err
}

// Abort stops all requests of the push, and leaves its locks for the next writer.
func (p *Push) Abort() {
	p.earlySizeCheck.stop()
	p.activityPrefetch.stop()
	for _, t := range p.listTransfers() {
		t.stop()
		for _, writer := range t.writers {
			writer.lock.stop()
		}
	}
	p.server.Memory.UploadRate = p.server.uploadRate.Load()
}

func (p *Push) listTransfers() []*transfer {
	if p.current == nil {
		return p.discarded
	}
	return append(slices.Clone(p.discarded), p.current)
}

// deleteLocks stops the uploads, and deletes their locks without a rollback.
func (p *Push) deleteLocks(ctx context.Context) {
	for _, t := range p.listTransfers() {
		t.stop()
		for _, writer := range t.writers {
			if !writer.lock.awaitsIdentity {
				writer.lock.release()
				_ = waitUntilClosed(ctx, writer.lock.done) // a remaining lock holds no data, and expires
			}
		}
	}
}

// activityPrefetch gets the replies to listActivityRequests.
type activityPrefetch struct {
	task
	includesPacks bool
	replies       []transport.Reply
	endTime       time.Time
}

// newListingFollowUp returns the followUp that starts p.activityPrefetch.
func (p *Push) newListingFollowUp() followUp {
	prefetch := &p.activityPrefetch
	prefetch.includesPacks = p.server.isSweepCheap()
	requests := listActivityRequests(prefetch.includesPacks)
	return prefetch.newFollowUp(p.background, requests, func(ctx context.Context, pipelined []transport.Reply) (err error) {
		prefetch.replies, err = p.server.Client.CompleteRequests(ctx, requests, pipelined)
		prefetch.endTime = time.Now()
		return err
	})
}

// Verify follows a push whose heads the server has. It returns a *LossError if the pack of a head that did not move
// is short. After a push without contention it lists the unfinished pushes, and checks all packs if they are few.
func (p *Push) Verify(ctx context.Context) error {
	s := p.server
	if err := s.finishSizeCheck(ctx, &p.earlySizeCheck, p.getUnmovedLengths()); err != nil {
		return err
	}
	if p.status != Saved || p.ForeignCommitCount > 0 {
		return nil
	}
	prefetch := &p.activityPrefetch
	if err := prefetch.wait(ctx); err != nil {
		return err
	}
	listing, err := s.listCheckedActivity(ctx, prefetch.includesPacks, prefetch.replies)
	if err == nil {
		listing.activities, listing.clientTime = p.omitOwnActivity(listing.activities), prefetch.endTime
		p.listing = &listing
	}
	return err
}

// omitOwnActivity removes from activities the locks and the packs that p cleans up itself.
func (p *Push) omitOwnActivity(activities []*Activity) []*Activity {
	isOwnLock, isDirty := map[string]bool{}, map[lengthlog.ID]bool{}
	for _, t := range p.listTransfers() {
		for _, writer := range t.writers {
			isOwnLock[writer.lock.name], isDirty[writer.id] = true, t.isDirty(writer)
		}
	}
	for _, activity := range activities {
		activity.Locks = slices.DeleteFunc(activity.Locks, func(lock transport.FileInfo) bool { return isOwnLock[lock.Name] })
	}
	return slices.DeleteFunc(activities, func(activity *Activity) bool { return isDirty[activity.Pack] })
}

// CleanUp waits until the push's locks are released. It rolls back whatever the push left uncommitted, and the
// abandoned pushes that Verify has found.
func (p *Push) CleanUp(ctx context.Context) error {
	defer p.Abort()
	var abandoned []abandonedPack
	for _, t := range p.listTransfers() {
		t.stop()
		for _, writer := range t.writers {
			if t.isDirty(writer) {
				writer.lock.stop()
				p.server.deleteOwnPacks(writer.id)
				abandoned = append(abandoned, abandonedPack{id: writer.id, lockNames: []string{writer.lock.name}})
				continue
			}
			writer.lock.release()
			if err := waitUntilClosed(ctx, writer.lock.done); err != nil {
				return err
			}
		}
	}
	p.releasePacks()
	if err := p.server.rollBack(ctx, abandoned); err != nil || p.listing == nil {
		return err
	}
	return p.server.rollBackExpired(ctx, *p.listing)
}

// ReclaimSpace rolls back this push and abandoned ones, after the push has failed on a full disk.
func (p *Push) ReclaimSpace(ctx context.Context) error {
	p.discardTransfer()
	p.Abort()
	s := p.server
	s.isDiskFull.Store(true)
	if err := s.Load(ctx, lengthlog.Selection{}); err != nil {
		return err
	}
	if err := p.CleanUp(ctx); err != nil {
		return err
	}
	if err := s.useReserve(ctx, func() error { return s.appendBarrier(ctx) }); err != nil {
		return err
	}
	return s.RollBackAbandoned(ctx, true)
}
