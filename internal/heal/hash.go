package heal

import (
	"bytes"
	"context"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
	"github.com/cuvela/bkv/internal/transport"
)

// hashSlices returns the header of each of addresses of which m has an intact copy, and nil for the others. consume, if not nil,
// is called concurrently with each intact slice.
func (t *task) hashSlices(ctx context.Context, m *replica.Member, addresses []slice.Address, consume func(slice.Address, []byte) error,
) ([]*slice.Header, error) {
	headers, _, err := t.hashCopies(ctx, m, addresses, consume)
	return headers, err
}

// hashCopies is hashSlices, and also returns the addresses whose intact copy is a side file or a range file.
func (t *task) hashCopies(ctx context.Context, m *replica.Member, addresses []slice.Address, consume func(slice.Address, []byte) error,
) (_ []*slice.Header, copied []slice.Address, _ error) {
	headers, extents := make([]*slice.Header, len(addresses)), make([]*download.Extent, len(addresses))
	var byteCount int64
	for index, address := range addresses {
		byteCount += address.Length
		extents[index] = &download.Extent{Address: address, Length: address.Length, Consume: func(data []byte) (err error) {
			t.session.RecordHashed(address.Length)
			if headers[index], err = catchup.VerifySlice(address, data); err == nil && consume != nil {
				err = consume(address, data)
			}
			return err
		}}
	}
	err := download.NewReader(t.session, m).Read(ctx, extents)
	if err == nil && slices.Contains(headers, nil) {
		err = m.Files.CheckDirectory(ctx)
	}
	for index, address := range addresses {
		if extents[index].IsFromCopy {
			copied = append(copied, address)
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.totals[m].CheckedBytes += byteCount
	return headers, copied, err
}

// newRewritingVisitor returns a visitor that hashes the slices on m, and writes each damaged one again.
func (t *task) newRewritingVisitor(m *replica.Member, c *catchup.Copier) visitor {
	return func(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
		startTime, _ := t.session.GetTimeBounds()
		headers, copied, err := t.hashCopies(ctx, m, addresses, nil)
		if err == nil {
			err = syncRecentCopies(ctx, m, copied, time.Unix(startTime, 0).Add(-replica.WritebackDelay))
		}
		if err != nil {
			return nil, err
		}
		return headers, t.rewriteSlices(ctx, m, c, addresses, headers)
	}
}

// syncRecentCopies syncs those of the pack directories of addresses that have changed since oldestTime. The writer of a copy may have
// died between its rename and that fsync.
func syncRecentCopies(ctx context.Context, m *replica.Member, addresses []slice.Address, oldestTime time.Time) error {
	names := sliceutil.RemoveDuplicates(sliceutil.Map(addresses, func(address slice.Address) string { return packstore.GetDirectoryName(address.Pack) }))
	return replica.RunParallel(ctx, names, func(ctx context.Context, name string) error {
		info, err := m.Client.Stat(ctx, m.Files.GetPath(path.Join(packstore.PackDirectory, name)))
		if err == nil && !info.ModTime.Before(oldestTime) {
			err = m.Files.GetPacks().SyncDirectory(ctx, name)
		}
		// A full disk must not stop the scrub, and the comparison of the listings reports a missing directory.
		return failure.Ignore(failure.Ignore(err, transport.ErrNoSpace), fs.ErrNotExist)
	})
}

// rewriteSlices writes to m each of addresses whose header is nil, and sets the header unless the slice is lost.
func (t *task) rewriteSlices(ctx context.Context, m *replica.Member, c *catchup.Copier, addresses []slice.Address, headers []*slice.Header) error {
	return t.rewritePacedSlices(ctx, m, c, &catchup.Pacer{}, addresses, headers)
}

// rewritePacedSlices is rewriteSlices with the pacer of earlier calls, which has measured the link.
func (t *task) rewritePacedSlices(ctx context.Context, m *replica.Member, c *catchup.Copier, pacer *catchup.Pacer, addresses []slice.Address,
	headers []*slice.Header,
) error {
	pacer.RoundTripTime = m.Client.GetTiming().MinLatency
	return pacer.ForEachRun(ctx, catchup.SplitRuns(addresses, func(index int) bool { return headers[index] != nil }), func(run catchup.Run) error {
		written, err := c.RewriteRun(ctx, run.Addresses)
		copy(headers[run.Index:], written)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.totals[m].ReplacedCount += len(slices.DeleteFunc(written, func(header *slice.Header) bool { return header == nil }))
		return err
	})
}

// rebuildSlice is catchup.Copier.Rebuild.
func (t *task) rebuildSlice(ctx context.Context, address slice.Address) ([]byte, error) {
	if source := t.healer.source; source != nil {
		if data, err := source.readSlice(ctx, address); data != nil || err != nil {
			return data, err
		}
	}
	data, lost, err := t.reassemble(ctx, t.listMembers(), address, true)
	if err != nil || len(lost) > 0 {
		return nil, err
	}
	return data, nil
}

// reassemble returns the slice at address from the intact pieces of all its copies on members, of the packs' index files and, with
// usesClone, of the clone's objects. lost are the records that none has. data is nil if the header or the table is lost.
func (t *task) reassemble(ctx context.Context, members []*replica.Member, address slice.Address, usesClone bool) (data []byte, lost []pack.Entry, err error) {
	data = make([]byte, address.Length)
	copy(data, slice.EncodeMarker(address))
	copy(data[address.Length-slice.TrailerSize:], slice.EncodeTrailer(address))
	reader := download.NewReader(t.session, members...)
	newExtent := func(offset, length int64, verify func([]byte) error) *download.Extent {
		return &download.Extent{Address: address, Offset: offset, Length: length, Consume: func(read []byte) error {
			copy(data[offset:], read)
			return verify(data[offset:][:length])
		}}
	}
	// readPiece also tries the index files, where the piece is at indexOffset from the marker.
	readPiece := func(offset, indexOffset, length int64, verify func([]byte) error) (bool, error) {
		extent := newExtent(offset, length, verify)
		err := reader.Read(ctx, []*download.Extent{extent})
		for _, m := range members {
			if err != nil || extent.IsRead {
				break
			}
			var index []byte
			index, err = m.Files.GetPacks().ReadIndex(ctx, address.Pack)
			if start := int64(bytes.Index(index, data[:slice.MarkerSize])); start >= 0 && start+indexOffset+length <= int64(len(index)) {
				extent.IsRead = extent.Consume(index[start+indexOffset:][:length]) == nil
			}
		}
		return extent.IsRead && err == nil, err
	}
	var header *slice.Header
	var entries []pack.Entry
	start := address.GetRecordsOffset()
	found, err := readPiece(slice.MarkerSize, slice.MarkerSize, address.HeaderLength, func([]byte) (err error) {
		header, err = slice.DecodeHeader(address, data)
		return err
	})
	if found {
		found, err = readPiece(start+header.GetRecordsLength(), start, header.TableLength, func(table []byte) (err error) {
			entries, err = header.DecodeTable(table)
			return err
		})
	}
	if !found {
		return nil, nil, err
	}
	extents := make([]*download.Extent, len(entries))
	for index, entry := range entries {
		extents[index] = newExtent(start+entry.Offset, int64(entry.Length), func(record []byte) error {
			if !header.MatchesEntry(entry, record) {
				return failure.ErrCorrupt
			}
			return nil
		})
	}
	if err := reader.Read(ctx, selectStoredExtents(ctx, members, extents)); err != nil {
		return nil, nil, err
	}
	for index, entry := range entries {
		if !extents[index].IsRead && (!usesClone || !restoreRecord(ctx, t.session, entry, extents[index])) {
			lost = append(lost, entry)
		}
	}
	return data, lost, reader.GetFailure()
}

// maxUnlistedExtentCount is the number of extents that reassemble requests without listing their pack. Each absent one takes three requests.
const maxUnlistedExtentCount = 64

// selectStoredExtents returns those of extents, which are in one pack, of which a file of members has a byte. It returns all if a listing fails.
func selectStoredExtents(ctx context.Context, members []*replica.Member, extents []*download.Extent) []*download.Extent {
	if len(extents) <= maxUnlistedExtentCount {
		return extents
	}
	packID := extents[0].Address.Pack
	var stored packstore.Pack
	for _, m := range members {
		if m.HasFailed() || m.Files.GetDirectory() == "" || m.RunMonitored(ctx, func(ctx context.Context, m *replica.Member) error {
			directory, err := m.Files.GetPacks().ListDirectory(ctx, packstore.GetDirectoryName(packID))
			stored.Files = append(stored.Files, directory[packID].Files...)
			return err
		}) != nil {
			return extents
		}
	}
	return slices.DeleteFunc(slices.Clone(extents), func(extent *download.Extent) bool {
		return !stored.Overlaps(slice.Address{Offset: extent.Address.Offset + extent.Offset, Length: extent.Length})
	})
}

// restoreRecord passes the clone's record of entry to extent, and reports whether that has accepted one. The table fixes its length.
func restoreRecord(ctx context.Context, session *replica.Session, entry pack.Entry, extent *download.Extent) bool {
	store := session.Config.Local.Store
	if store == nil {
		return false
	}
	stored, _ := store.AppendRecord(nil, entry.Hash) // The clone need not have the object.
	candidates := [][]byte{stored, store.ReadDelta(entry.Hash)}
	if kind, body, err := store.Read(ctx, entry.Hash); err == nil {
		candidates = append(candidates, pack.AppendRecord(nil, kind, body), pack.AppendPlainRecord(nil, kind, body))
		if _, base, err := store.Read(ctx, entry.Base); err == nil {
			target := pack.Blob{Hash: entry.Hash, Body: body}
			candidates = append(candidates, pack.EncodeDelta(target, pack.Blob{Hash: entry.Base, Body: base}, store.ReadDelta(entry.Base), len(stored)))
		}
	}
	return slices.ContainsFunc(candidates, func(record []byte) bool { return len(record) == entry.Length && extent.Consume(record) == nil })
}
