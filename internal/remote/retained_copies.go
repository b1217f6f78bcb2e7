package remote

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// Releases before 0.4 truncate a retained pack. So its uncommitted bytes also get a copy inside its marker, in the files
// data-OFFSET and index-OFFSET, from which a repair appends them again.

const (
	retainedChunkSize = 1 << 20
	// maxRetainedCopySize bounds the bytes that one call copies. After the loss of a whole length record, a copy of every
	// pack could fill the disk.
	maxRetainedCopySize = 1 << 30
)

// ProtectRetainedPacks appends to each retained pack the bytes that only its copy has, and then completes that copy.
func (s *Server) ProtectRetainedPacks(ctx context.Context) error {
	packInfos, _, err := s.ListPackFiles(ctx, true)
	if packInfos = slices.DeleteFunc(packInfos, func(packInfo *PackFileInfo) bool { return !packInfo.isRetained }); len(packInfos) == 0 {
		return err
	}
	state, err := s.Resolve(ctx, lengthlog.Selection{AllPacks: true})
	if err != nil {
		return err
	}
	remainingSize := int64(maxRetainedCopySize)
	for _, packInfo := range packInfos {
		id, committed := packInfo.Pack, state.Packs[packInfo.Pack].Lengths
		for _, file := range []retainedFile{
			{GetDataPath(id), getRetainedMarker(id), "data-", committed.Data, packInfo.Sizes.Data},
			{GetIndexPath(id), getRetainedMarker(id), "index-", committed.Index, packInfo.Sizes.Index},
		} {
			err := s.protectRetainedFile(ctx, file, &remainingSize)
			if IsWriteRefused(err) {
				s.Warnf("%s has no copy that is safe from releases before 0.4: %v", file.path, err)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// retainedFile is one of the two files of a retained pack.
type retainedFile struct {
	path   string
	marker LossMarker
	// chunkPrefix precedes the offset in the name of each file of the copy.
	chunkPrefix           string
	committedLength, size int64
}

func (f retainedFile) getChunkPath(offset int64) string {
	return fmt.Sprintf("%s/%s%d", f.marker, f.chunkPrefix, offset)
}

// protectRetainedFile is ProtectRetainedPacks for one file. It subtracts the bytes that it copies from remainingSize.
func (s *Server) protectRetainedFile(ctx context.Context, file retainedFile, remainingSize *int64) error {
	entries, err := s.Client.List(ctx, string(file.marker))
	if err != nil {
		return IgnoreAbsence(err)
	}
	chunkSizes := map[int64]int64{}
	for _, entry := range entries {
		if text, isChunk := strings.CutPrefix(entry.Name, file.chunkPrefix); isChunk {
			if offset, err := strconv.ParseInt(text, 10, 64); err == nil {
				chunkSizes[offset] = min(entry.Size, retainedChunkSize)
			}
		}
	}
	offset := file.committedLength
	for ; chunkSizes[offset] > 0; offset += chunkSizes[offset] {
		end := offset + chunkSizes[offset]
		if file.size < offset || file.size >= end {
			continue
		}
		data, err := s.Client.Read(ctx, file.getChunkPath(offset), 0, chunkSizes[offset])
		if err == nil {
			err = s.runWithRetainedLock(ctx, file.marker, func() error { return s.appendMissingBytes(ctx, file.path, offset, data) })
		}
		if err != nil {
			return err
		}
		file.size = end
	}
	if file.size-offset > *remainingSize {
		s.Warnf("%s is too large for a copy that is safe from releases before 0.4; upgrade every machine", file.path)
		return nil
	}
	for offset < file.size {
		data, err := s.Client.Read(ctx, file.path, offset, min(retainedChunkSize, file.size-offset))
		if err != nil || len(data) == 0 {
			return IgnoreAbsence(err)
		}
		if err := s.Client.Replace(ctx, file.getChunkPath(offset), data); err != nil {
			return err
		}
		offset, *remainingSize = offset+int64(len(data)), *remainingSize-int64(len(data))
	}
	return nil
}

// appendMissingBytes appends those bytes of data, which belongs at offset, that lie beyond the end of the file at path.
func (s *Server) appendMissingBytes(ctx context.Context, path string, offset int64, data []byte) error {
	_, err := reliable.Run(ctx, s.Client, reliable.Request{IsWrite: true}, func(ctx context.Context) (struct{}, error) {
		info, err := s.Client.Stat(ctx, path)
		if err := IgnoreAbsence(err); err != nil || info.Size < offset || info.Size >= offset+int64(len(data)) {
			return struct{}{}, err
		}
		return struct{}{}, s.Client.Append(ctx, path, data[info.Size-offset:])
	})
	return err
}
