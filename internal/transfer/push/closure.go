package push

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// ensureClosures returns nil once s has every slice that its entries will reach, and this command has sent or read back each unsaved
// upload of the heads. It restarts the push if a slice is neither there nor on the other server, so that a new plan does without it.
func (a *attempt) ensureClosures(ctx context.Context, s *server) error {
	if s.linkCheck != nil {
		return nil
	}
	var roots []upload.Source
	for _, r := range a.refs {
		if current := s.refs[r.index]; current.relation == isBehind {
			roots = append(roots, a.sending.plan.GetSource(r.Name))
		} else if !r.isFinal {
			roots = append(roots, upload.Source{Head: r.Commit, Link: catchup.NewLink(current.record.Ref, current.record.GetMove())})
		}
	}
	proven, unproven, err := a.completeOwnUploads(ctx, s, roots)
	if err == nil && len(unproven) > 0 {
		err = a.copyClosures(ctx, s, unproven)
	}
	if err == nil {
		err = a.readBackUnsaved(ctx, s)
	}
	if errors.Is(err, upload.ErrIncomplete) {
		return a.restart(err)
	} else if err != nil {
		return err
	}
	s.linkCheck = make(chan error, 1)
	a.linkChecks.Go(func() { s.linkCheck <- a.checkLinks(a.ctx, s, proven) })
	return nil
}

// restart returns the error that makes the session run another attempt.
func (a *attempt) restart(cause error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.restartCause = cause
	return replica.ErrChanged
}

// completeOwnUploads follows roots through the uploads of this clone, and completes those on s. It returns the other slices that it
// reaches, by whether s is known to have their closure.
func (a *attempt) completeOwnUploads(ctx context.Context, s *server, roots []upload.Source) (proven []slice.Address, unproven []slice.Link, _ error) {
	isProven, isVisited := a.listEvidence(s), map[slice.Address]bool{}
	for queue := roots; len(queue) > 0; queue = queue[1:] {
		link := queue[0].Link
		if isVisited[link.Address] || link.Address.IsZero() { // each server has its own legacy set
			continue
		}
		isVisited[link.Address] = true
		var own *upload.Upload
		a.uploader.UpdateState(func(state *upload.State) { own = state.FindUpload(link.Address) })
		switch {
		case isProven[link.Address]:
			proven = append(proven, link.Address)
		case own != nil && (link.Ref.IsZero() || a.uploader.IsAcknowledged(s.index, own)):
			if err := a.uploader.Complete(ctx, s.index, own, true); err != nil {
				a.exclude(link.Address, errors.Is(err, upload.ErrIncomplete))
				return nil, nil, err
			}
			queue = append(queue, own.Bases...)
		default:
			link.Commit = slice.Abbreviate(queue[0].Head)
			unproven = append(unproven, link)
		}
	}
	return proven, unproven, nil
}

func (a *attempt) exclude(address slice.Address, isExcluded bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.excluded[address] = a.excluded[address] || isExcluded
}

// listEvidence returns the addresses whose closure s is known to have.
func (a *attempt) listEvidence(s *server) map[slice.Address]bool {
	isProven := map[slice.Address]bool{}
	for _, seen := range s.ListSeenMoves() {
		if s.IsEvidence(seen) {
			isProven[seen.Slice] = true
		}
	}
	// An entry from before a repair may have lost its closure.
	for _, current := range s.refs {
		if current.record.Epoch == s.GetMembership().Epoch {
			isProven[current.record.GetMove().Slice] = true
		}
	}
	for _, offer := range a.Offers {
		if offer.Servers[s.index] {
			isProven[offer.Address] = true
		}
	}
	return isProven
}

// copyClosures finds the moves on s that name links, or else copies their closures from the other server.
func (a *attempt) copyClosures(ctx context.Context, s *server, links []slice.Link) error {
	source := s.GetPeer()
	if source != nil && source.GetError() != nil {
		source = nil
	}
	err := catchup.New(a.session, source, s.Member).CopyClosure(ctx, links)
	if errors.Is(err, catchup.ErrSourceFailed) {
		source.SetError(err)
	} else if !errors.Is(err, catchup.ErrNoCopy) {
		return err
	}
	absent, absentErr := catchup.ReadAbsent(ctx, s.Member)
	if absentErr == nil {
		links, absentErr = catchup.SelectUnproven(ctx, s.Member, absent, links)
	}
	if absentErr != nil {
		return absentErr
	}
	// The clone sends those commits again. The head that a link's ref has on s keeps that upload short.
	for _, link := range links {
		if a.exclude(link.Address, true); link.Ref.IsZero() {
			continue
		}
		record, err := s.ReadRecord(ctx, commitlog.RefID{Digest: link.Ref, IsTag: link.IsTag})
		if move := record.GetMove(); err != nil {
			return err
		} else if !move.Head.IsZero() {
			a.mutex.Lock()
			a.found = append(a.found, upload.Source{Head: move.Head, Link: catchup.NewLink(record.Ref, move)})
			a.mutex.Unlock()
		}
	}
	return a.restart(err)
}

// readBackUnsaved reads back from s what earlier commands have uploaded for the heads, and no push has saved. A push that cannot
// be saved either omits those that have had a verdict, or each push of an outage would read all earlier ones.
func (a *attempt) readBackUnsaved(ctx context.Context, s *server) error {
	maySave := a.session.IsEveryServerUsable()
	unsaved, err := a.listUnsaved(ctx, a.refs, func(u *upload.Upload) bool { return u.IsComplete && (maySave || !u.IsReported) })
	if err != nil {
		return err
	}
	const maxParallelCount = 8
	for batch := range slices.Chunk(unsaved, maxParallelCount) {
		if err := replica.RunParallel(ctx, batch, func(ctx context.Context, u *upload.Upload) error {
			return a.uploader.Complete(ctx, s.index, u, false)
		}); err != nil {
			return err
		}
	}
	return nil
}

// checkLinks reports a loss if s lacks the end of a slice at addresses, which its records say that it has. The next slice of a clone's
// own pack shows that for free.
func (a *attempt) checkLinks(ctx context.Context, s *server, addresses []slice.Address) error {
	addresses = slices.DeleteFunc(addresses, func(address slice.Address) bool { return a.uploader.IsPresent(s.index, address) })
	return replica.RunParallel(ctx, addresses, func(ctx context.Context, address slice.Address) error {
		// Half a trailer suffices, since one corrupt byte is no reason to take a server out of service.
		_, err := s.GetPacks().ReadRange(ctx, address, address.Length-slice.TrailerSize, slice.TrailerSize, func(data []byte) error {
			if trailer := slice.EncodeTrailer(address); codec.ID(data) != codec.ID(trailer) && !bytes.HasSuffix(data, trailer[codec.IDSize:]) {
				return packstore.ErrAbsent
			}
			return nil
		})
		if !errors.Is(err, packstore.ErrAbsent) {
			return err
		}
		if err := s.CheckDirectory(ctx); err != nil {
			return err
		}
		// A repair that has accepted a loss leaves such slices.
		if absent, err := catchup.ReadAbsent(ctx, s.Member); err != nil || absent.HasSlice(address) {
			return err
		}
		return s.ReportLoss(commitlog.StaleLoss, "%s is missing or incomplete", address)
	})
}

// waitForLinkCheck is the step that returns the result of checkLinks.
func (a *attempt) waitForLinkCheck(ctx context.Context, m *replica.Member) error {
	index := slices.IndexFunc(a.servers, func(s *server) bool { return s.Member == m })
	if index < 0 || a.servers[index].linkCheck == nil {
		return nil
	}
	select {
	case err := <-a.servers[index].linkCheck:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
