package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

const (
	// labelName is the ref that label updates name. They are always refused, so no such tag arises.
	labelName = lengthlog.TagPrefix + "repair"
	// maxUpdateCount bounds the updates of one entry of MoveRefs.
	maxUpdateCount = 2048
)

// IsLabel reports whether update only says which slice holds a commit. Its Head is then a hash prefix.
func IsLabel(update lengthlog.Update) bool {
	return update.Name == labelName && lengthlog.ID(update.Head[len(lengthlog.ID{}):]).IsZero()
}

// IsPackLost reports whether err ended an upload that can be repeated in another pack.
func IsPackLost(err error) bool {
	return errors.Is(err, errPackSealed) || errors.Is(err, errSharedPack)
}

// PinCopyEpoch makes WriteCopies, WriteCommits and MoveRefs fail with IsPackLost once another client has started an
// epoch. Any read can move the view to the epoch of another disk, which lacks the slices that the caller has found
// (I5). It needs BeginRepair.
func (s *Server) PinCopyEpoch() { s.copyEpoch = s.GetSummary().Position.Epoch }

func (s *Server) getCopyEpoch() int64 { return cmp.Or(s.copyEpoch, s.GetSummary().Position.Epoch) }

// NewUncountedFinder returns a Finder whose downloads count as Counters.IndexBytes, and not as transferred objects.
func (s *Server) NewUncountedFinder() *Finder { return s.forkSession(&Memory{}).NewFinder() }

// A HeaderFunc returns the header of the next slice of a batch, given the earlier slices of the batch.
type HeaderFunc func(earlier []lengthlog.Slice) *Header

// SliceCopy is a slice for WriteCopies.
type SliceCopy struct {
	Records []ObjectRecord
	// GetHeader may be called more than once. WriteCopies sets CommitLength. Nil gives a slice without links.
	GetHeader HeaderFunc
	// Commit, if not zero, is a commit of which the slice is a holder.
	Commit lengthlog.ID
	// OnSplit, if not nil, permits moving records to new parts if the slice is too large for the link. It is
	// called, maybe repeatedly, before any GetHeader. The holder that needs the slice must link to the parts.
	OnSplit func(parts []Link)
}

// WriteCopies writes and commits a batch of slices, each of which may depend on those before it. The
// batch takes a few round trips however many slices it has. No ref moves.
func (s *Server) WriteCopies(ctx context.Context, copies []SliceCopy) (written []lengthlog.Slice, err error) {
	err = s.runCopyUpload(ctx, Local{}, func(u *upload) (labels []Link, err error) {
		batch := &copyBatch{upload: u, copies: slices.Clone(copies), written: make([]lengthlog.Slice, len(copies))}
		if err := batch.writeData(ctx); err != nil {
			return nil, err
		}
		if err := batch.writeIndexes(ctx); err != nil {
			return nil, err
		}
		written = batch.written
		u.uncommitted = append(u.uncommitted, written...)
		for index, next := range copies {
			if !next.Commit.IsZero() {
				labels = append(labels, Link{Slice: written[index], Commit: next.Commit})
			}
		}
		return labels, nil
	})
	return written, err
}

// WriteCommits writes and commits a holder of commits, which are in order with parents first, object by
// object. dependencies lead to the holders of their other parents. local.Reader must download what
// local.Store lacks. No ref moves.
func (s *Server) WriteCommits(ctx context.Context, local Local, commits []object.Hash, dependencies []lengthlog.Ref,
) error {
	head := commits[len(commits)-1]
	step := &planStep{Head: Head{Name: labelName, Commit: head}, commits: commits, result: &holder{}}
	for _, ref := range dependencies {
		step.dependencies = append(step.dependencies, planDependency{ref.Head, &holder{KnownRef: KnownRef{Ref: ref}}})
	}
	return s.runCopyUpload(ctx, local, func(u *upload) ([]Link, error) {
		err := (&sender{upload: u}).sendStep(ctx, step)
		return []Link{NewLink(step.result.Slice, head)}, err
	})
}

// runCopyUpload commits the slices that write uploads, with a label for each link that it returns.
func (s *Server) runCopyUpload(ctx context.Context, local Local, write func(*upload) ([]Link, error)) error {
	if err := s.probeStorage(ctx); err != nil {
		return err
	}
	local.SaveMemory = func(*Server) error { return nil }
	u := s.newUpload(ctx, local, s.drawID(), s.getCopyEpoch())
	u.permit(true)
	labels, err := write(u)
	if err == nil {
		entry := lengthlog.Entry{Mergeable: len(labels) > 0}
		for _, label := range labels {
			update := lengthlog.Update{Name: labelName, Expected: s.drawID(), Slice: label.Slice}
			copy(update.Head[:], label.Commit[:])
			entry.Updates = append(entry.Updates, update)
		}
		_, err = u.commit(ctx, entry)
	}
	if err != nil {
		s.Memory.Packs = nil // their locks stay, and a later writer rolls them back
	}
	for _, writer := range u.writers {
		if !u.isDirty(writer) {
			writer.lock.release()
			<-writer.lock.done
		}
		writer.lock.stop()
	}
	// The append that found a pack short may have given it its committed size again.
	return s.FlagLoss(ctx, err)
}

// MoveRefs appends updates, whose slices must be durably committed, in entries by author. It leaves out
// those whose refs have changed, and returns the number of the others. peer is a durable position of the
// other server, or zero.
func (s *Server) MoveRefs(ctx context.Context, updates []lengthlog.Update, author string, peer lengthlog.Position,
) (movedCount int, err error) {
	for batch := range slices.Chunk(updates, maxUpdateCount) {
		for len(batch) > 0 {
			entry := s.newEntry(lengthlog.Entry{Push: s.drawID(), Author: author, Updates: batch, Peer: peer})
			if entry.Epoch != s.getCopyEpoch() {
				return movedCount, errPackSealed
			}
			result, err := s.commitEntry(ctx, entry)
			if err != nil {
				return movedCount, err
			}
			if result.outcome == lengthlog.Voided {
				return movedCount, errPackSealed
			}
			if result.outcome == lengthlog.Accepted {
				movedCount += len(batch)
				break
			}
			batch = slices.DeleteFunc(slices.Clone(batch), func(update lengthlog.Update) bool {
				return result.state.Refs[update.Name].Token != update.Expected
			})
		}
	}
	return movedCount, nil
}
