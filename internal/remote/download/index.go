package download

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// ErrIndexBehind means that too many objects are missing from the object index to compare digests.
var ErrIndexBehind = errors.New("the object index is far behind the length record")

// newCursor returns the index cursor for a durable position. Its token is the position's anchor.
func newCursor(position lengthlog.Position) objectindex.Cursor {
	return objectindex.Cursor{Epoch: uint64(position.Epoch), Offset: position.Offset, Token: uint64(binary.BigEndian.Uint32(position.Anchor[:]))}
}

// GetCursorPosition returns the position in the length record up to which an index with cursor is complete.
func GetCursorPosition(cursor objectindex.Cursor) lengthlog.Position {
	position := lengthlog.Position{Epoch: int64(cursor.Epoch), Offset: cursor.Offset}
	binary.BigEndian.PutUint32(position.Anchor[:], uint32(cursor.Token))
	return position
}

// OpenIndex opens the server's object index. It is safe for concurrent use.
func OpenIndex(ctx context.Context, server *remote.Server) (*objectindex.Index, error) {
	return objectindex.Open(ctx, immutableReader{server.Client}, objectindex.Directory, newCursorCheck(server))
}

// newCursorCheck returns a function that reports whether the length record has the position of a cursor.
func newCursorCheck(server *remote.Server) func(context.Context, objectindex.Cursor) (bool, error) {
	return func(ctx context.Context, cursor objectindex.Cursor) (bool, error) {
		if cursor.Offset < lengthlog.AnchorSize {
			return cursor.Offset == 0, nil
		}
		return server.HasPosition(ctx, GetCursorPosition(cursor))
	}
}

// immutableReader continues an interrupted read or write of a run, whose name determines its content.
type immutableReader struct{ *reliable.Client }

func (r immutableReader) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if objectindex.IsManifest(path) {
		return r.ReadReplaceable(ctx, path, offset, length)
	}
	return r.ReadImmutable(ctx, path, offset, length)
}

// maxExtensionCount bounds the attempts to write one run in pieces.
const maxExtensionCount = 3

// Replace writes a run in pieces if no connection outlasts it. No manifest names the run until it has been read back.
func (r immutableReader) Replace(ctx context.Context, path string, data []byte) error {
	if objectindex.IsManifest(path) {
		return r.Client.Replace(ctx, path, data)
	}
	for range maxExtensionCount {
		if isExtended, err := r.ReplaceOrExtend(ctx, path, data); err != nil || !isExtended {
			return err
		}
		stored, err := r.ReadImmutable(ctx, path, 0, int64(len(data))+1)
		if err = remote.IgnoreAbsence(err); err != nil || bytes.Equal(stored, data) {
			return err
		}
		if err := r.Delete(ctx, path); err != nil {
			return err
		}
	}
	return failure.Errorf(failure.ErrUnreachable, "no connection outlasts %q, and other bytes landed between its pieces", path)
}

// listNamedSlices returns, newest first, the slices that the entries after from name, committed or not.
func listNamedSlices(
	ctx context.Context, server *remote.Server, from objectindex.Cursor, endOffset int64,
) ([]lengthlog.Slice, error) {
	var named []lengthlog.Slice
	collect := func(record *lengthlog.Record) error {
		named = append(named, record.Slices...)
		return nil
	}
	err := server.ScanRecords(ctx, GetCursorPosition(from), endOffset, collect)
	if errors.Is(err, remote.ErrAnchorMismatch) {
		err = server.ScanRecords(ctx, lengthlog.Position{}, endOffset, collect)
	}
	slices.Reverse(named)
	return slices.Compact(named), err
}
