package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// HasOriginalRecords reports whether part, whose header is corrupt, still has the records that it was written
// with. After a restore, its ranges can hold the valid table and records of another slice.
func (s *Server) HasOriginalRecords(ctx context.Context, part lengthlog.Slice) (isOriginal bool, err error) {
	err = s.CheckSlices(ctx, []lengthlog.Slice{part}, func(_ int, checked *CheckedSlice) error {
		isOriginal = checked.matchesPartHeader()
		return nil
	})
	return isOriginal, err
}

// matchesPartHeader reports whether a part with Records would have the slice's HeaderDigest.
func (c *CheckedSlice) matchesPartHeader() bool {
	entries := make([]pack.Entry, len(c.Records))
	var offset, commitLength int64
	for index, next := range c.Records {
		entries[index] = pack.Entry{Hash: next.Hash, Offset: offset, Length: len(next.Record)}
		offset += int64(len(next.Record))
		if next.Record != nil && pack.GetRecordKind(next.Record) == object.KindCommit {
			commitLength += int64(len(next.Record))
		}
	}
	matchesDepth := func(depth int64) bool {
		header := Header{CommitLength: commitLength, Depth: depth}
		return lengthlog.ComputeDigest(header.encode()) == c.HeaderDigest
	}
	// The parts of c79c3ca have depth 0 instead of the digest of their table.
	return matchesDepth(0) || (len(entries) > 0 && len(c.ListCorrupt()) == 0 && matchesDepth(computeTableDigest(pack.EncodeTable(entries))))
}
