package push

import (
	"context"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/upload"
	"github.com/cuvela/bkv/internal/transport"
)

// withdraw ends a push without moving a ref. It commits the slices of a short upload, so that the next push does not
// send them again. A mergeable push instead completes its upload, and leaves its heads as offers.
func (p *serverPush) withdraw(ctx context.Context, peer lengthlog.Position) error {
	p.isWithdrawn = true
	err := p.commitUploaded(ctx, peer)
	if upload.IsPackLost(err) {
		p.discardTransfer()
		return nil
	}
	return err
}

func (p *serverPush) commitUploaded(ctx context.Context, peer lengthlog.Position) error {
	if p.needsOfferEntry() {
		if err := p.proceed(ctx); err != nil {
			return err
		}
		_, err := p.commitTransfer(ctx, peer)
		return err
	}
	t := p.current
	if t == nil {
		return nil
	}
	if !t.Drain(ctx) {
		return context.Cause(ctx)
	}
	if !t.IsConfirmed() {
		if err := p.confirmTransfer(ctx); err != nil || p.current == nil {
			return err
		}
	}
	_, err := p.commitSlices(ctx, lengthlog.Entry{Peer: peer})
	return err
}

// abort stops all requests of the push, and leaves its locks for the next writer.
func (p *serverPush) abort() {
	p.headReads.Stop()
	p.listingPrefetch.Stop()
	for _, t := range p.listTransfers() {
		t.Abort()
	}
	p.server.State.UploadRate = p.server.GetUploadRate()
}

func (p *serverPush) listTransfers() []*upload.Transfer {
	if p.current == nil {
		return p.discarded
	}
	return append(slices.Clone(p.discarded), p.current)
}

// deleteLocks stops the uploads, and deletes their locks without a rollback.
func (p *serverPush) deleteLocks(ctx context.Context) {
	for _, t := range p.listTransfers() {
		t.DeleteLocks(ctx)
	}
}

// listingPrefetch gets the replies to remote.GetListingRequests.
type listingPrefetch struct {
	remote.Task
	includesPacks bool
	replies       []transport.Reply
	endTime       time.Time
}

// newListingFollowUp returns the remote.FollowUp that starts p.listingPrefetch.
func (p *serverPush) newListingFollowUp() remote.FollowUp {
	prefetch := &p.listingPrefetch
	prefetch.includesPacks = p.server.IsSweepCheap()
	requests := remote.GetListingRequests(prefetch.includesPacks)
	return prefetch.NewFollowUp(p.background, requests, func(ctx context.Context, pipelined []transport.Reply) (err error) {
		prefetch.replies, err = p.server.Client.CompleteRequests(ctx, requests, pipelined)
		prefetch.endTime = time.Now()
		return err
	})
}

// finish follows confirm. It withdraws a push that has moved no ref. After an uncontended push it lists the unfinished
// pushes and, if there are few packs, returns a *remote.LossError if any of them is short.
func (p *serverPush) finish(ctx context.Context, peer lengthlog.Position) error {
	s := p.server
	if p.status == serverSaved || p.status == serverUpToDate { // the latter may complete an interrupted push
		defer s.StartWitness(ctx)()
	}
	if p.status != serverSaved {
		return p.withdraw(ctx, peer)
	}
	if p.concurrentCommitCount > 0 {
		return nil
	}
	prefetch := &p.listingPrefetch
	if err := prefetch.Wait(ctx); err != nil {
		return err
	}
	listing, err := s.ListCheckedPacks(ctx, prefetch.includesPacks, prefetch.replies)
	if err == nil {
		for _, t := range p.listTransfers() {
			listing.PackInfos = t.OmitOwnFiles(listing.PackInfos)
		}
		listing.ClientTime = prefetch.endTime
		p.listing = &listing
	}
	return err
}

// cleanUp waits until the push's locks are released. It rolls back whatever the push left uncommitted, and the
// abandoned pushes that finish has found.
func (p *serverPush) cleanUp(ctx context.Context) error {
	defer p.abort()
	var abandoned []remote.AbandonedPack
	for _, t := range p.listTransfers() {
		dirty, err := t.Release(ctx)
		if err != nil {
			return err
		}
		abandoned = append(abandoned, dirty...)
	}
	p.releasePacks()
	if err := p.server.RollBack(ctx, abandoned); err != nil || p.listing == nil {
		return err
	}
	return p.server.RollBackExpired(ctx, *p.listing)
}

// reclaimSpace rolls back this push and abandoned ones, after the push has failed on a full disk.
func (p *serverPush) reclaimSpace(ctx context.Context) error {
	p.discardTransfer()
	p.abort()
	s := p.server
	s.RecordFullDisk()
	if err := s.Load(ctx, lengthlog.Selection{}); err != nil {
		return err
	}
	if err := p.cleanUp(ctx); err != nil {
		return err
	}
	if err := s.ForceBarrier(ctx); err != nil {
		return err
	}
	return s.RollBackAbandoned(ctx, true)
}
