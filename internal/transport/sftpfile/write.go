package sftpfile

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/remotepath"
)

const appendFlags = openWrite | openAppend | openCreate

// runWithEntrySyncs runs requests, followed in the same batch by the directory syncs for name. The
// caller checks the replies to its requests before syncErr.
func (t *Transport) runWithEntrySyncs(ctx context.Context, s *session, requests batch, name string) (replies []reply, syncErr, err error) {
	syncIndex := len(requests)
	t.addEntrySyncs(&requests, name)
	if replies, err = s.runBatch(ctx, requests); err != nil {
		return nil, nil, getBatchError(requests, replies, err)
	}
	return replies[:syncIndex], getDirectorySyncError(requests[syncIndex:], replies[syncIndex:]), nil
}

// writeDurably runs requests, which must all succeed, and makes the directory entry of the file name durable.
func (t *Transport) writeDurably(ctx context.Context, s *session, requests batch, name string) error {
	replies, syncErr, err := t.runWithEntrySyncs(ctx, s, requests, name)
	if err = cmp.Or(err, getFirstError(requests, replies), syncErr); err == nil {
		t.entries.addEntry(name, false)
	}
	return err
}

// Append implements transport.Transport.
func (t *Transport) Append(ctx context.Context, name string, data []byte) error {
	_, err := t.RunPipeline(ctx, []transport.Request{{Operation: transport.OperationAppend, Path: name, Data: data}})
	return err
}

// Replace implements transport.Transport. The rename is a second batch, because the server would
// execute it even after a failed write.
func (t *Transport) Replace(ctx context.Context, name string, data []byte) error {
	return t.runWrite(ctx, "replace", name, func(s *session) error {
		temporaryPath := t.getServerPath(remotepath.NewTemporary(name))
		var rename, cleanup batch
		err := s.writeNewFile(ctx, temporaryPath, data)
		if err == nil {
			rename.addRename(temporaryPath, t.getServerPath(name))
			err = t.writeDurably(ctx, s, rename, name)
		}
		hasFailed := errors.Is(err, errGenericFailure)
		if hasFailed {
			// The temporary file may be what fills the disk, so the diagnosis precedes its removal.
			err = t.diagnoseFailure(ctx, s, "replace", name, err)
		}
		if hasFailed || errors.Is(err, transport.ErrSyncFailed) {
			cleanup.addPathRequest(typeRemove, temporaryPath)
			_, _ = s.runBatch(ctx, cleanup) // A remaining temporary file is omitted from listings.
		}
		return err
	})
}

// writeNewFile creates and syncs the file serverPath, which must not exist.
func (s *session) writeNewFile(ctx context.Context, serverPath string, data []byte) error {
	return s.sendSegments(data, 0, func(next segment) error {
		var requests batch
		if next.offset == 0 {
			requests.addOpen(1, serverPath, openWrite|openCreate|openExclusive)
		} else {
			requests.addOpen(1, serverPath, openWrite)
		}
		requests.addPieces(1, next, s.packetDataSize)
		if next.isLast {
			requests.addSyncAndClose()
		} else {
			requests.addClose(1)
		}
		replies, err := s.runBatch(ctx, requests)
		return cmp.Or(err, getFirstError(requests, replies))
	})
}

// Mkdir implements transport.Transport.
func (t *Transport) Mkdir(ctx context.Context, name string) error {
	return t.runWrite(ctx, "mkdir", name, func(s *session) error {
		var requests batch
		requests.addPathRequest(typeMkdir, t.getServerPath(name))
		requests.addPathRequest(typeStat, t.getServerPath(name))
		replies, syncErr, err := t.runWithEntrySyncs(ctx, s, requests, name)
		if err != nil {
			return err
		}
		err = replies[0].getError(typeStatus)
		if err != nil && replies[1].getError(typeAttributes) == nil {
			return fs.ErrExist
		}
		if err = cmp.Or(err, syncErr); err == nil {
			t.entries.addEntry(name, true)
		}
		return err
	})
}

// Truncate implements transport.Transport.
func (t *Transport) Truncate(ctx context.Context, name string, size int64) error {
	if err := remotepath.ValidateRange(0, size); err != nil {
		return err
	}
	return t.runWrite(ctx, "truncate", name, func(s *session) error {
		var requests batch
		requests.addTruncate(t.getServerPath(name), size)
		requests.addSyncAndClose()
		replies, err := s.runBatch(ctx, requests)
		return cmp.Or(err, getFirstError(requests, replies))
	})
}

// Delete implements transport.Transport. It takes a second round trip for a directory that another
// client created.
func (t *Transport) Delete(ctx context.Context, name string) error {
	return t.runWrite(ctx, "delete", name, func(s *session) error {
		_, isDirectory := t.entries.getEntry(name)
		t.entries.removeEntry(name)
		remaining, err := t.removePath(ctx, s, name, isDirectory)
		if remaining != nil && remaining.IsDir != isDirectory {
			remaining, err = t.removePath(ctx, s, name, remaining.IsDir)
		}
		if remaining == nil || !remaining.IsDir || !errors.Is(err, errGenericFailure) {
			return err
		}
		if err := s.removeTemporaryFiles(ctx, t.getServerPath(name)); err != nil {
			return err
		}
		_, err = t.removePath(ctx, s, name, true)
		return err
	})
}

// removePath sends REMOVE or RMDIR. If that fails, it also returns what is at name, if anything.
func (t *Transport) removePath(ctx context.Context, s *session, name string, isDirectory bool) (*transport.FileInfo, error) {
	packetType := byte(typeRemove)
	if isDirectory {
		packetType = typeRmdir
	}
	var requests batch
	requests.addPathRequest(packetType, t.getServerPath(name))
	requests.addPathRequest(typeStat, t.getServerPath(name))
	replies, syncErr, err := t.runWithEntrySyncs(ctx, s, requests, name)
	if err != nil {
		return nil, err
	}
	if err = replies[0].getError(typeStatus); err == nil {
		if errors.Is(syncErr, fs.ErrNotExist) {
			// The parent has been deleted too.
			_, syncErr, err = t.runWithEntrySyncs(ctx, s, nil, path.Dir(name))
		}
		return nil, cmp.Or(err, syncErr)
	}
	if info, statErr := replies[1].decodeAttributes(); statErr == nil {
		return &info, err
	}
	return nil, err
}

// removeTemporaryFiles empties a directory, or fails with fs.ErrExist if it has other entries.
func (s *session) removeTemporaryFiles(ctx context.Context, serverPath string) error {
	entries, _, err := s.listDirectory(ctx, serverPath, 2)
	entries = slices.DeleteFunc(entries, isDotEntry)
	if err != nil || len(entries) == 0 {
		return err
	}
	var requests batch
	for _, entry := range entries {
		if !remotepath.IsTemporary(entry.Name) {
			return failure.Errorf(fs.ErrExist, "directory not empty")
		}
		requests.addPathRequest(typeRemove, path.Join(serverPath, entry.Name))
	}
	_, err = s.runBatch(ctx, requests)
	return err
}
