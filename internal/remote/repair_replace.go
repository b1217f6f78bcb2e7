package remote

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// A replacement is a slice with the objects of a damaged one, its original. Links keep leading to the
// original, so nothing that depends on it is written again. A client finds the replacement's objects
// by hash like any others, or all at once through a pointer file, which is derived data.

const maxPointerSize = 128

// getOriginal returns the slice that h's slice replaces, or nil. No other header has a skip link at depth 0.
func (h *Header) getOriginal() *lengthlog.Slice {
	if h.Depth == 0 && len(h.Skips) == 1 && len(h.Dependencies) == 0 {
		return &h.Skips[0].Slice
	}
	return nil
}

// getPointerPath returns the pointer file of the slice whose data extent ends where extent does.
func getPointerPath(extent fileRange) string {
	return fmt.Sprintf("%s/replacement-%s", bucketsDirectory, lengthlog.ComputeDigest(fmt.Appendf(nil, "%s %d", extent.path, extent.getEnd())))
}

// readReplacements stores the records of the replacements of damaged extents, and returns the extents
// that have no intact one.
func (s *Server) readReplacements(ctx context.Context, damaged []fileRange, store recordFunc) ([]fileRange, error) {
	remaining, indexes := slices.Clone(damaged), make([]int, len(damaged))
	for index := range indexes {
		indexes[index] = index
	}
	err := forEach(ctx, indexes, func(ctx context.Context, index int) error {
		pointer, err := s.Client.Read(ctx, getPointerPath(damaged[index]), 0, maxPointerSize)
		decoder := codec.NewDecoder(pointer)
		replacement := lengthlog.ReadSlice(decoder)
		if err != nil || decoder.Finish("replacement pointer") != nil {
			return ignoreAbsence(err)
		}
		data, err := s.Client.ReadImmutable(ctx, getDataPath(replacement.Pack), replacement.DataOffset, replacement.DataLength)
		if err != nil {
			return ignoreAbsence(err)
		}
		recordCount, isIntact, err := storeRecords(data, store)
		if isIntact && int64(len(data)) == replacement.DataLength {
			s.noteReceived(recordCount, replacement.DataLength)
			remaining[index] = fileRange{}
		}
		return err
	})
	return slices.DeleteFunc(remaining, func(extent fileRange) bool { return extent.path == "" }), err
}

// ReplaceDamaged commits a replacement for each slice in which Scan found damage, if local.Reader has
// the damaged objects, and returns the number of replacements.
func (a *Audit) ReplaceDamaged(ctx context.Context, local Local) (int, error) {
	var damaged []lengthlog.Slice
	referenced, unreferenced := a.listLive()
	for _, node := range append(referenced, unreferenced...) {
		if node.isReadable() && !node.isIntact() {
			damaged = append(damaged, node.Slice)
		}
	}
	var replacedCount atomic.Int64
	if len(damaged) > 0 {
		err := a.runUpload(ctx, local, func(u *repairUpload) error {
			for batch := range slices.Chunk(damaged, maxUpdateCount) {
				err := a.readSlices(ctx, batch, nil, func(checked *checkedSlice) error {
					err := u.writeReplacement(ctx, checked)
					if err == nil {
						replacedCount.Add(1)
					} else if IsUnavailable(err) {
						return nil // the slice stays among the problems
					}
					return err
				})
				if err := cmp.Or(err, u.commitLabels(ctx)); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	replaced := slices.DeleteFunc(slices.Clone(a.graph.committed), func(node *sliceNode) bool { return node.replacement == nil })
	return int(replacedCount.Load()), forEach(ctx, replaced, func(ctx context.Context, node *sliceNode) error {
		if err := a.makeDirectory(ctx, bucketsDirectory); err != nil {
			return err
		}
		return a.Client.Replace(ctx, getPointerPath(getDataRange(node.Slice, 0, 0)), node.replacement.Append(nil))
	})
}

func (u *repairUpload) writeReplacement(ctx context.Context, checked *checkedSlice) error {
	if err := u.upload.server.confirmRecords(ctx, checked); err != nil {
		return err
	}
	if err := checked.completeRecords(ctx, u.upload.local); err != nil {
		return err
	}
	content := &sliceContent{data: make([]byte, markerSize)}
	for _, next := range checked.records {
		if err := content.add(next.hash, pack.GetRecordKind(next.record), next.appendTo); err != nil {
			return err
		}
	}
	lane, err := u.upload.acquireLane(ctx)
	if err != nil {
		return err
	}
	header := Header{CommitLength: int64(len(content.commits)), Skips: []Link{{Slice: checked.Slice}}}
	u.upload.announce(content)
	_, err = u.upload.writeSlice(ctx, lane, content, header.encode())
	return err
}

// confirmRecords fails if the table of checked is damaged, and no longer shows that the records are all
// intact: by its entries, or by their checksums. A copy that lacked one would pass for a closure (I5).
func (s *Server) confirmRecords(ctx context.Context, checked *checkedSlice) error {
	if checked.hasTable {
		return nil
	}
	stored, err := s.Client.ReadImmutable(ctx, getIndexPath(checked.Pack), checked.GetTableOffset(), checked.TableLength)
	if err := ignoreAbsence(err); err != nil {
		return err
	}
	entries, offset := make([]pack.Entry, len(checked.records)), int64(0)
	for index, next := range checked.records {
		entries[index] = pack.Entry{Hash: next.hash, Offset: offset, Length: len(next.record)}
		offset += int64(len(next.record))
	}
	table, split := pack.EncodeTable(entries), len(entries)*(object.HashSize+pack.RangeSize)
	if offset == checked.DataLength && len(table) == len(stored) &&
		(bytes.Equal(table[:split], stored[:split]) || bytes.Equal(table[split:], stored[split:])) {
		return nil
	}
	return failure.Errorf(failure.ErrCorrupt, "%s", checked.listProblems()[0].Message)
}

// completeRecords adds intact copies of the damaged records.
func (c *checkedSlice) completeRecords(ctx context.Context, local Local) error {
	hashes := make([]object.Hash, len(c.damaged))
	for index, entry := range c.damaged {
		hashes[index] = entry.Hash
	}
	records, unavailable, err := local.readRecords(ctx, hashes)
	if c.records = append(c.records, records...); len(unavailable) > 0 {
		return object.NewMissingError(unavailable[0])
	}
	return err
}

func (r hashedRecord) appendTo(buffer []byte) ([]byte, error) {
	return append(buffer, r.record...), nil
}

func (w *chainWriter) addRecords(records []hashedRecord) error {
	for _, next := range records {
		if err := w.add(next.hash, pack.GetRecordKind(next.record), next.appendTo); err != nil {
			return err
		}
	}
	return nil
}
