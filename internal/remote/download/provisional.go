package download

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// maxProvisionalDownloadSize is the number of bytes above which a barrier is cheaper than a download.
const maxProvisionalDownloadSize = 64 << 10

// KeepProvisional keeps the objects of refs, whose entries are provisional, available to a lazy clone. A power loss
// could remove those entries, and a rollback then their slices (I4). So it downloads the slices; their dependencies are
// already durable (I5). If they exceed maxProvisionalDownloadSize and the server accepts a write, it appends a barrier
// instead. The error matches failure.ErrCorrupt if an entry has already been lost.
//
// It returns the hashes in the object tables of the downloaded slices. The caller must download those that
// local still lacks, since a corrupt record can decode to another object.
func KeepProvisional(
	ctx context.Context, server *remote.Server, local remote.Local, refs []lengthlog.Ref,
) ([]object.Hash, error) {
	provisional := listEntrySlices(server, refs)
	var extents []remote.FileRange
	var size int64
	for _, slice := range provisional {
		extents = append(extents, remote.GetDataRange(slice, slice.DataLength, 0))
		size += slice.DataLength
	}
	if size > maxProvisionalDownloadSize {
		if err := makeDurable(ctx, server, refs); !remote.IsWriteRefused(err) {
			return nil, err
		}
	}
	var group errgroup.Group
	group.Go(func() error { return readExtents(ctx, server, extents, local.Store.WriteRecord, nil) })
	entries, err := ReadTables(ctx, server, provisional)
	hashes := make([]object.Hash, len(entries))
	for index, entry := range entries {
		hashes[index] = entry.Hash
	}
	return hashes, cmp.Or(group.Wait(), err)
}

// listEntrySlices returns the slices that the entries behind refs commit.
func listEntrySlices(server *remote.Server, refs []lengthlog.Ref) (committed []lengthlog.Slice) {
	isPending := map[lengthlog.ID]bool{}
	for _, ref := range refs {
		isPending[ref.Token] = true
	}
	for _, record := range server.GetProvisionalRecords() {
		if isPending[record.Nonce] {
			committed = append(committed, record.Slices...)
			delete(isPending, record.Nonce)
		}
	}
	return committed
}

func makeDurable(ctx context.Context, server *remote.Server, refs []lengthlog.Ref) error {
	if err := server.ProbeStorage(ctx); err != nil {
		return err
	}
	if err := server.AppendBarrier(ctx); err != nil {
		return err
	}
	if slices.ContainsFunc(refs, server.IsEntryLost) {
		return failure.Errorf(failure.ErrCorrupt, "%w", ErrLostEntry)
	}
	return nil
}
