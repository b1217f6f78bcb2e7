package push

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// ensureClosures returns nil once s has every slice that its entries will reach, and this command has sent or read back each unsaved
// upload of the heads. It restarts the push if a slice is neither there nor on the other server, so that a new plan does without it.
func (a *attempt) ensureClosures(ctx context.Context, s *server) error {
	if s.hasClosures {
		return nil
	}
	var roots []upload.Source
	for _, r := range a.refs {
		if current := s.refs[r.index]; current.relation == isBehind {
			roots = append(roots, a.sending.plan.GetSource(r.Name))
			// An offer's author checks only its own slices, and a leader may reach the head through an offer alone.
			if move := current.record.GetMove(); len(a.Offers) > 0 && move.Kind != commitlog.MoveRemoval && !move.Head.IsZero() && a.listEvidence(s)[move.Slice] {
				s.unchecked = append(s.unchecked, move.Slice)
			}
		} else {
			roots = append(roots, upload.Source{Head: r.Commit, Link: catchup.NewLink(current.record.Ref, current.record.GetMove())})
		}
	}
	uploads, unproven, err := a.completeOwnUploads(ctx, s, roots)
	if err == nil && len(unproven) > 0 {
		err = a.copyClosures(ctx, s, unproven)
	}
	if err == nil {
		err = a.readBackUnsaved(ctx, s)
	}
	if err == nil {
		err = a.checkLostNodes(ctx, s, uploads)
	}
	if errors.Is(err, upload.ErrIncomplete) {
		return cmp.Or(a.discardIncomplete(ctx, s), a.restart(err))
	}
	a.reduceUnchecked(s)
	s.hasClosures = err == nil
	return err
}

// adoptUploads follows the upload. If one of servers gets a head from that, and the other has it in a slice that this push has not read, the
// other gets a new move too.
func (a *attempt) adoptUploads(servers []*server) {
	for _, r := range a.refs {
		for index, s := range servers {
			current, peer := &s.refs[r.index], servers[len(servers)-1-index].refs[r.index]
			move := current.record.GetMove()
			if a.IsUploadOnly || current.relation != containsHead || move.Head != r.Commit || peer.relation != isBehind || backend.IsTag(r.Name) {
				continue
			} else if link := a.sending.plan.GetSource(r.Name).Link; link.Ref.IsZero() && link.Address != move.Slice {
				a.exclude(move.Slice, true)
				current.relation, current.isDone, s.hasClosures = isBehind, false, false
			}
		}
	}
}

// restart returns the error that makes the session run another attempt.
func (a *attempt) restart(cause error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.restartCause = cause
	return replica.ErrChanged
}

// completeOwnUploads follows roots through the uploads of this clone, and completes those on s. It returns them, and the other slices
// that it reaches, unless s is known to have their closure.
func (a *attempt) completeOwnUploads(ctx context.Context, s *server, roots []upload.Source) (uploads []*upload.Upload, unproven []slice.Link, _ error) {
	isProven, isVisited := a.listEvidence(s), map[slice.Address]bool{}
	for queue := roots; len(queue) > 0; queue = queue[1:] {
		link := queue[0].Link
		if isVisited[link.Address] {
			continue
		}
		isVisited[link.Address], s.unchecked = true, append(s.unchecked, link.Address)
		var own *upload.Upload
		a.uploader.UpdateState(func(state *upload.State) { own = state.FindUpload(link.Address) })
		switch {
		case isProven[link.Address]:
		case own != nil && (link.Ref.IsZero() || a.uploader.IsAcknowledged(s.index, own)):
			if err := a.uploader.Complete(ctx, s.index, own, true); err != nil {
				a.exclude(link.Address, errors.Is(err, upload.ErrIncomplete))
				return nil, nil, err
			}
			uploads = append(uploads, own)
			queue, s.unchecked = append(queue, own.Bases...), append(s.unchecked, a.uploader.ListAddresses(own)...)
		default:
			link.Commit = slice.Abbreviate(queue[0].Head)
			unproven = append(unproven, link)
		}
	}
	return uploads, unproven, nil
}

func (a *attempt) exclude(address slice.Address, isExcluded bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.excluded[address] = a.excluded[address] || isExcluded
}

func (a *attempt) isExcluded(address slice.Address) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.excluded[address]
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
	copier := catchup.New(a.session, source, s.Member)
	links, vanished, err := a.selectVanished(ctx, s, copier, links)
	if err == nil && len(vanished) > 0 {
		return a.excludeLinks(ctx, s, vanished, nil)
	} else if err == nil {
		err = a.runCopy(ctx, s, copier, func(ctx context.Context) error { return copier.CopyClosure(ctx, slices.Clone(links)) })
	}
	// A walk ignores a replaced slice, so that gives the upload none of its commits.
	if err == nil && slices.ContainsFunc(links, copier.Absent.IsReplaced) {
		links = slices.DeleteFunc(links, func(link slice.Link) bool { return !copier.Absent.IsReplaced(link) })
		return a.excludeLinks(ctx, s, links, catchup.ErrNoCopy)
	} else if errors.Is(err, catchup.ErrSourceFailed) {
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
	return a.excludeLinks(ctx, s, links, err)
}

// selectVanished returns those of links whose move the clone has seen before a collection, and no server has now. That collection may
// still delete any copy of their slices. remaining omits the links that it has proven on s.
func (a *attempt) selectVanished(ctx context.Context, s *server, copier *catchup.Copier, links []slice.Link) (remaining, vanished []slice.Link, err error) {
	isCurrent := map[slice.Address]bool{}
	for _, m := range a.session.Members {
		for _, seen := range m.ListSeenMoves() {
			isCurrent[seen.Slice] = isCurrent[seen.Slice] || seen.CollectionCount == a.session.GetSnapshot().CollectionCount
		}
	}
	for _, link := range links {
		if link.Ref.IsZero() || isCurrent[link.Address] {
			remaining = append(remaining, link)
		} else {
			vanished = append(vanished, link)
		}
	}
	if copier.Absent, err = catchup.ReadAbsent(ctx, s.Member); err != nil {
		return links, nil, err
	}
	replaced := slices.DeleteFunc(slices.Clone(vanished), func(link slice.Link) bool { return !copier.Absent.IsReplaced(link) })
	vanished, err = catchup.SelectUnproven(ctx, s.Member, copier.Absent, vanished)
	remaining = slices.Concat(remaining, replaced, vanished)
	if source := copier.GetSource(); source != nil && err == nil {
		vanished, err = catchup.SelectUnproven(ctx, source, &catchup.Absent{}, vanished)
		err = catchup.WrapSourceError(err)
	}
	return remaining, vanished, err
}

// excludeLinks restarts the push, so that the clone sends the commits of links again. The head that a link's ref has on s keeps
// that upload short.
func (a *attempt) excludeLinks(ctx context.Context, s *server, links []slice.Link, cause error) error {
	for _, link := range links {
		if a.exclude(link.Address, true); link.Ref.IsZero() {
			continue
		}
		record, err := s.ReadRecord(ctx, commitlog.RefID{Digest: link.Ref, IsTag: link.IsTag})
		last := record.GetMove()
		if err != nil {
			return err
		} else if last.Head.IsZero() {
			continue
		}
		heads := []object.Hash{last.Head}
		if !a.local.Graph.Contains(last.Head) {
			var ancestor object.Hash
			if ancestor, err = a.findStoredAncestor(ctx, s, link, record); !ancestor.IsZero() {
				heads = append(heads, ancestor)
			}
		}
		if err != nil && !errors.Is(err, catchup.ErrNoCopy) {
			return err
		}
		a.mutex.Lock()
		for _, head := range heads {
			a.found = append(a.found, upload.Source{Head: head, Link: catchup.NewLink(record.Ref, last)})
		}
		a.mutex.Unlock()
	}
	return a.restart(cause)
}

// maxSearchedMoveCount bounds the moves that findStoredAncestor reads. Without a result, the upload is only larger.
const maxSearchedMoveCount = 1024

// findStoredAncestor returns a commit of the clone that the head of record on s contains, or zero. That is the head of link, or else that
// of the newest move up to the sequence of link. A restore may have removed the move of link, so the clone's seen moves give its head.
func (a *attempt) findStoredAncestor(ctx context.Context, s *server, link slice.Link, record replica.Record) (none object.Hash, _ error) {
	var candidates []commitlog.Move
	for _, m := range a.session.Members {
		if seen := m.GetSeenMove(record.Name); seen.Slice == link.Address && len(candidates) == 0 {
			candidates = append(candidates, seen.Move)
		}
	}
	moveCount := 0
	for move, err := range s.IterateMoves(ctx, record.Ref, link.Sequence) {
		if err != nil {
			return none, err
		} else if isStored, _ := a.local.Store.Has(move.Head); isStored || move.Slice == link.Address {
			candidates = append(candidates, move)
			break
		} else if moveCount++; moveCount == maxSearchedMoveCount {
			break
		}
	}
	for _, move := range slices.CompactFunc(candidates, func(a, b commitlog.Move) bool { return a.Head == b.Head }) {
		if isIncluded, err := catchup.IsAncestor(ctx, a.session, s.Member, move.Head, move.Generation, record.GetMove()); err != nil {
			return none, err
		} else if isIncluded {
			return move.Head, nil
		}
	}
	return none, nil
}
