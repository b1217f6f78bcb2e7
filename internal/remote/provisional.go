package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/transport"
)

// maxProvisionalDownloadSize is the number of bytes above which a barrier is cheaper than a download.
const maxProvisionalDownloadSize = 64 << 10

// IsReportedDurable reports whether this client or another one has seen the entry behind ref durable. peer
// is the position that the other server's record quotes, or zero.
func (s *Server) IsReportedDurable(ref lengthlog.Ref, peer lengthlog.Position) bool {
	covers := func(position lengthlog.Position) bool {
		return position.Epoch == s.GetSummary().Position.Epoch && ref.End <= position.Offset &&
			s.view.replay.CheckPosition(position) == lengthlog.Matched
	}
	isCovered := s.IsDurable(ref) || covers(s.GetSummary().Quoted) || covers(s.view.witness) || covers(peer)
	return isCovered && !s.HasVanished(ref)
}

// KeepProvisional protects a lazy clone from a power loss that removes the entries behind refs, after which
// their slices would be rolled back (I4). It downloads those slices; their dependencies are durable (I5).
// If they are large and the server accepts a write, it makes the entries durable instead. The error matches
// failure.ErrCorrupt if a power loss came first.
//
// It returns the hashes in the object tables of the downloaded slices. The caller must download those that
// local still lacks, since a corrupt record can decode to another object.
func (s *Server) KeepProvisional(ctx context.Context, local Local, refs []lengthlog.Ref) ([]object.Hash, error) {
	provisional := s.listEntrySlices(refs)
	var extents []fileRange
	var size int64
	for _, slice := range provisional {
		extents = append(extents, getDataRange(slice, slice.DataLength, 0))
		size += slice.DataLength
	}
	if size > maxProvisionalDownloadSize {
		if err := s.makeDurable(ctx, refs); !isWriteRefused(err) {
			return nil, err
		}
	}
	var group errgroup.Group
	group.Go(func() error { return s.readExtents(ctx, extents, local.Store.WriteRecord, nil) })
	entries, err := s.ReadTables(ctx, provisional)
	hashes := make([]object.Hash, len(entries))
	for index, entry := range entries {
		hashes[index] = entry.Hash
	}
	return hashes, cmp.Or(group.Wait(), err)
}

// listEntrySlices returns the slices that the entries behind refs commit.
func (s *Server) listEntrySlices(refs []lengthlog.Ref) (committed []lengthlog.Slice) {
	isPending := map[lengthlog.ID]bool{}
	for _, ref := range refs {
		isPending[ref.Token] = true
	}
	for _, record := range s.view.replay.Records[s.view.durableCount:] {
		if isPending[record.Nonce] {
			committed = append(committed, record.Slices...)
			delete(isPending, record.Nonce)
		}
	}
	return committed
}

func (s *Server) makeDurable(ctx context.Context, refs []lengthlog.Ref) error {
	if err := s.probeStorage(ctx); err != nil {
		return err
	}
	if err := s.appendBarrier(ctx); err != nil {
		return err
	}
	if slices.ContainsFunc(refs, s.HasVanished) {
		return failure.Errorf(failure.ErrCorrupt, "%w", errVanishedEntry)
	}
	return nil
}

// isWriteRefused reports whether err is that of a write to a server that is read-only for this client, is
// full, or has storage that the probe rejects.
func isWriteRefused(err error) bool {
	return errors.Is(err, transport.ErrRejected) || errors.Is(err, transport.ErrNoSpace) ||
		errors.Is(err, failure.ErrInvalid)
}
