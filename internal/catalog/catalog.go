package catalog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// Path is that of the catalog in the store directory.
const Path = replica.BucketDirectory + "/catalog"

// readSize holds most batches.
const readSize = 2 << 10

// ErrCorrupt means that the catalog lacks a batch that the index has relied on. Both must then be built again.
var ErrCorrupt = failure.Errorf(failure.ErrCorrupt, "the catalog of the object index is corrupt")

// IndexClient reads a bad sector as a corrupt file, which the index then does without.
type IndexClient struct{ *reliable.Client }

func (c IndexClient) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	return c.ReadReplaceable(ctx, path, offset, length)
}

// Replace writes a run in pieces if no connection outlasts it. No manifest names the run until it has been read back.
func (c IndexClient) Replace(ctx context.Context, path string, data []byte) error {
	const maxAttemptCount = 3
	if objectindex.IsManifest(path) {
		return c.Client.Replace(ctx, path, data)
	}
	for range maxAttemptCount {
		if isExtended, err := c.ReplaceOrExtend(ctx, path, data); err != nil || !isExtended {
			return err
		}
		stored, err := c.ReadImmutable(ctx, path, 0, int64(len(data))+1)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil || bytes.Equal(stored, data) {
			return err
		} else if err := c.Delete(ctx, path); err != nil {
			return err
		}
	}
	return failure.Errorf(failure.ErrUnreachable, "no connection outlasts %q, and other bytes landed between its pieces", path)
}

// OpenIndex returns the object index of m. Only a writer checks that its cursors are in the catalog: the entries of any run are
// valid for a reader, which verifies each object.
func OpenIndex(ctx context.Context, m *replica.Member, isWriter bool) (*objectindex.Index, error) {
	return objectindex.Open(ctx, IndexClient{m.Client}, m.Files.GetPath(objectindex.Directory), func(ctx context.Context, cursor objectindex.Cursor) (bool, error) {
		if !isWriter {
			return true, nil
		}
		extent, err := m.Files.ReadExtent(ctx, m.Files.GetPath(Path), max(cursor.Offset-8, 0), 8)
		return bytes.Equal(extent.Data, binary.BigEndian.AppendUint64(nil, cursor.Token)), err
	})
}

// GetLastFrameSize returns the size of the encoded batch that ends with data, according to its trailer, or 0 if data has no trailer.
func GetLastFrameSize(data []byte) int64 {
	if len(data) < frameTrailerSize {
		return 0
	}
	return int64(frameHeaderSize+frameTrailerSize) + int64(min(binary.BigEndian.Uint32(data[len(data)-frameTrailerSize:]), maxBodySize))
}

// ReadProgress returns the progress of the batch that ends at cursor, or ErrCorrupt.
func ReadProgress(ctx context.Context, m *replica.Member, cursor objectindex.Cursor) (Progress, error) {
	if cursor.Offset == 0 {
		return Progress{}, nil
	}
	// The second read has the length that the first has found.
	for size, readCount := min(readSize, cursor.Offset), 0; size >= frameTrailerSize && size <= cursor.Offset && readCount < 2; readCount++ {
		extent, err := m.Files.ReadExtent(ctx, m.Files.GetPath(Path), cursor.Offset-size, size)
		if err != nil {
			return Progress{}, err
		} else if extent.GetEnd() != cursor.Offset {
			break
		}
		size = GetLastFrameSize(extent.Data)
		if batch, isValid := DecodeBatch(extent.Data[max(int64(len(extent.Data))-size, 0):], cursor.Offset); isValid && batch.End == cursor {
			return batch.Progress, nil
		}
	}
	return Progress{}, ErrCorrupt
}

// ReadNext returns the batch that follows base. It skips torn appends, and batches that have lost a race.
// A reply with zeroed bytes looks torn too, and would let a second batch on base count. So a scan that has skipped a zero
// byte is repeated, until two in a row end with the same batch or with none.
func ReadNext(ctx context.Context, m *replica.Member, base objectindex.Cursor) (next Batch, found bool, err error) {
	const maxScanCount = 4
	for scanCount := 1; ; scanCount++ {
		previousEnd, hasSkippedZero := next.End, false
		if next, hasSkippedZero, err = scanNext(ctx, m, base); err != nil {
			return Batch{}, false, err
		} else if !hasSkippedZero || scanCount > 1 && next.End == previousEnd || scanCount == maxScanCount {
			return next, next.End.Offset > 0, nil
		}
	}
}

// scanNext returns the first intact batch on base, or the zero value.
func scanNext(ctx context.Context, m *replica.Member, base objectindex.Cursor) (next Batch, hasSkippedZero bool, err error) {
	offset, data, isAtEnd := base.Offset, []byte(nil), false
	for {
		size := getFrameSize(data)
		if neededSize := max(size, int64(frameHeaderSize)); int64(len(data)) < neededSize && !isAtEnd {
			length := neededSize - int64(len(data)) + max(readSize, min(offset-base.Offset, 1<<20))
			extent, err := m.Files.ReadExtent(ctx, m.Files.GetPath(Path), offset+int64(len(data)), length)
			if err != nil {
				return Batch{}, false, err
			}
			data, isAtEnd = append(data, extent.Data...), int64(len(extent.Data)) < length
			continue
		} else if len(data) < frameHeaderSize {
			return Batch{}, hasSkippedZero || slices.Contains(data, 0), nil
		}
		batch, isValid := DecodeBatch(data[:min(size, int64(len(data)))], offset+size)
		if !isValid {
			size, hasSkippedZero = 1, hasSkippedZero || data[0] == 0
		} else if batch.Base == base {
			return batch, hasSkippedZero, nil
		}
		offset, data = offset+size, data[size:]
	}
}
