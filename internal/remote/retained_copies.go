package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// Releases before 0.4 truncate a retained pack. So its uncommitted bytes also get a copy inside its marker, in the files
// data-OFFSET and index-OFFSET, which a repair reads instead. Nothing is appended to the pack again: an append has no
// offset, so one that arrived twice would displace the later bytes.

const (
	retainedChunkSize = 1 << 20
	// maxRetainedCopySize bounds the bytes that one call copies. After the loss of a whole length record, a copy of every
	// pack could fill the disk.
	maxRetainedCopySize = 1 << 30
)

// ProtectRetainedPacks completes the copy of each retained pack, and makes ReadPackFile use the copies that existed before.
func (s *Server) ProtectRetainedPacks(ctx context.Context) error {
	packInfos, _, err := s.ListPackFiles(ctx, true)
	if packInfos = slices.DeleteFunc(packInfos, func(packInfo *PackFileInfo) bool { return !packInfo.isRetained }); len(packInfos) == 0 {
		return err
	}
	state, err := s.Resolve(ctx, lengthlog.Selection{AllPacks: true})
	if err != nil {
		return err
	}
	run := retainedCopyRun{remainingSize: maxRetainedCopySize}
	for _, packInfo := range packInfos {
		id, committed := packInfo.Pack, state.Packs[packInfo.Pack].Lengths
		for _, file := range []retainedFile{
			{GetDataPath(id), getRetainedMarker(id), "data-", committed.Data, packInfo.Sizes.Data},
			{GetIndexPath(id), getRetainedMarker(id), "index-", committed.Index, packInfo.Sizes.Index},
		} {
			err := s.protectRetainedFile(ctx, file, &run)
			if errors.Is(err, transport.ErrNoSpace) {
				s.Warnf("the disk has no room for a copy of the retained packs, which releases before 0.4 truncate; upgrade every machine")
				err = s.undoRetainedCopies(ctx, &run)
			}
			if IsWriteRefused(err) {
				s.Warnf("%s has no copy that is safe from releases before 0.4: %v", file.path, err)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// retainedCopyRun is the state of one call of ProtectRetainedPacks.
type retainedCopyRun struct {
	// remainingSize is the number of bytes that may still be copied.
	remainingSize int64
	writtenPaths  []string
	isUndone      bool
}

// undoRetainedCopies deletes the files that run has written, so that pushes have as much space as before it.
func (s *Server) undoRetainedCopies(ctx context.Context, run *retainedCopyRun) error {
	run.isUndone = true
	return ForEach(ctx, run.writtenPaths, func(ctx context.Context, path string) error {
		return IgnoreAbsence(s.Client.Delete(ctx, path))
	})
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

// retainedChunk is a file of a copy. It has the bytes from offset to end of the retained file.
type retainedChunk struct {
	path        string
	offset, end int64
}

// protectRetainedFile is ProtectRetainedPacks for one file.
func (s *Server) protectRetainedFile(ctx context.Context, file retainedFile, run *retainedCopyRun) error {
	entries, err := s.Client.List(ctx, string(file.marker))
	if err != nil {
		return IgnoreAbsence(err)
	}
	var chunks []retainedChunk
	for _, entry := range entries {
		if text, isChunk := strings.CutPrefix(entry.Name, file.chunkPrefix); isChunk {
			if offset, err := strconv.ParseInt(text, 10, 64); err == nil && offset >= 0 {
				chunks = append(chunks, retainedChunk{file.getChunkPath(offset), offset, offset + min(entry.Size, retainedChunkSize)})
			}
		}
	}
	slices.SortFunc(chunks, func(a, b retainedChunk) int { return cmp.Compare(a.offset, b.offset) })
	s.retainedCopies.Store(file.path, retainedCopy{chunks, file.committedLength})
	offset := file.committedLength
	for _, chunk := range chunks {
		if chunk.offset <= offset {
			offset = max(offset, chunk.end)
		}
	}
	if run.isUndone {
		return nil
	}
	if file.size-offset > run.remainingSize {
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
		run.writtenPaths = append(run.writtenPaths, file.getChunkPath(offset))
		offset, run.remainingSize = offset+int64(len(data)), run.remainingSize-int64(len(data))
	}
	return nil
}

// retainedCopy is the copy of a retainedFile.
type retainedCopy struct {
	// chunks are sorted by offset, and may overlap.
	chunks          []retainedChunk
	committedLength int64
}

// ReadPackFile is reliable.Client.ReadUntilBadSector for a file of a pack. After ProtectRetainedPacks, a read that reaches
// the end of a retained file continues in its copy. Committed bytes never come from a copy, as other clients do not read it.
func (s *Server) ReadPackFile(ctx context.Context, path string, offset, length int64) (data []byte, isUnreadable bool, err error) {
	data, isUnreadable, err = s.Client.ReadUntilBadSector(ctx, path, offset, length)
	stored, isRetained := s.retainedCopies.Load(path)
	if !isRetained || isUnreadable || IgnoreAbsence(err) != nil {
		return data, isUnreadable, err
	}
	copied := stored.(retainedCopy)
	for _, chunk := range copied.chunks {
		start, end := offset+int64(len(data)), min(offset+length, chunk.end)
		if start < max(chunk.offset, copied.committedLength) || start >= end {
			continue
		}
		rest, err := s.Client.ReadImmutable(ctx, chunk.path, start-chunk.offset, end-start)
		if data = append(data, rest...); IgnoreAbsence(err) != nil {
			return data, false, err
		}
	}
	return data, false, nil
}
