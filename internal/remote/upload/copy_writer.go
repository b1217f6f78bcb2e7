package upload

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// IsPackLost reports whether err ended an upload that can be repeated in another pack.
func IsPackLost(err error) bool {
	return errors.Is(err, remote.ErrPackSealed) || errors.Is(err, errSharedPack) || errors.Is(err, errCorruptEarlierUpload)
}

// A HeaderFunc returns the header of the next slice of a batch, given the earlier slices of the batch.
type HeaderFunc func(earlier []lengthlog.Slice) *remote.Header

// SliceCopy is a slice for WriteCopies.
type SliceCopy struct {
	Records []download.ObjectRecord
	// GetHeader may be called more than once. WriteCopies sets CommitLength. Nil gives a slice without links.
	GetHeader HeaderFunc
	// Commit, if not zero, is a commit whose closure the slice has, with its dependencies.
	Commit lengthlog.ID
	// OnSplit, if not nil, permits moving records to new parts if the slice is too large for the link. It is
	// called, maybe repeatedly, before any GetHeader. The closure slice that needs the slice must link to the parts.
	OnSplit func(parts []remote.Link)
}

// WriteCopies writes and commits a batch of slices, each of which may depend on those before it. The
// batch takes a few round trips however many slices it has. No ref moves.
func WriteCopies(
	ctx context.Context, server *remote.Server, copies []SliceCopy,
) (written []lengthlog.Slice, err error) {
	err = runCopyUpload(ctx, server, remote.Local{}, func(u *upload) (labels []remote.Link, err error) {
		batch := &copyBatch{upload: u, copies: slices.Clone(copies), written: make([]lengthlog.Slice, len(copies))}
		if err := batch.convertRecords(); err != nil {
			return nil, err
		}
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
				labels = append(labels, remote.Link{Slice: written[index], Commit: next.Commit})
			}
		}
		return labels, nil
	})
	return written, err
}

// WriteCommits writes and commits a closure slice of commits, which are in order with parents first, object by
// object. dependencies lead to the closure slices of their other parents. local.Reader must download what
// local.Store lacks. No ref moves.
func WriteCommits(
	ctx context.Context, server *remote.Server, local remote.Local, commits []object.Hash, dependencies []lengthlog.Ref,
) error {
	head := commits[len(commits)-1]
	step := &planStep{Head: remote.Head{Name: remote.LabelName, Commit: head}, commits: commits, result: &closureSlice{}}
	for _, ref := range dependencies {
		step.dependencies = append(step.dependencies, planDependency{ref.Head, &closureSlice{KnownRef: remote.KnownRef{Ref: ref}}})
	}
	return runCopyUpload(ctx, server, local, func(u *upload) ([]remote.Link, error) {
		err := (&sender{upload: u}).sendStep(ctx, step)
		return []remote.Link{remote.NewLink(step.result.Slice, head)}, err
	})
}

// runCopyUpload commits the slices that write uploads, with a label for each link that it returns.
func runCopyUpload(
	ctx context.Context, server *remote.Server, local remote.Local, write func(*upload) ([]remote.Link, error),
) error {
	if err := server.ProbeStorage(ctx); err != nil {
		return err
	}
	local.SaveState = func(*remote.Server) error { return nil }
	u := newUpload(ctx, server, local, server.GenerateID(), server.GetCopyEpoch())
	u.permit(true)
	labels, err := write(u)
	if err == nil {
		entry := lengthlog.Entry{Mergeable: len(labels) > 0}
		for _, label := range labels {
			update := lengthlog.Update{Name: remote.LabelName, Expected: server.GenerateID(), Slice: label.Slice}
			copy(update.Head[:], label.Commit[:])
			entry.Updates = append(entry.Updates, update)
		}
		_, err = u.commit(ctx, entry, PackContents{})
	}
	if err != nil {
		server.State.Packs = nil // their locks stay, and a later writer rolls them back
	}
	for _, writer := range u.writers {
		if !u.isDirty(writer) {
			writer.lock.release()
			<-writer.lock.done
		}
		writer.lock.stop()
	}
	// The append that found a pack short may have given it its committed size again.
	return server.FlagLoss(ctx, err)
}
