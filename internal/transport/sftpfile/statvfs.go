package sftpfile

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/cuvela/bkv/internal/transport"
)

func (b *batch) addStatvfs(serverPath string) {
	b.addRequest(request{packetType: typeExtended, extension: statvfsExtension, fields: appendString(nil, serverPath)})
}

// decodeStatvfs returns the fields of struct statvfs: bsize, frsize, blocks, bfree, bavail, files, ffree, favail, fsid, flag.
func (r reply) decodeStatvfs() (fields [10]uint64, isValid bool) {
	d := decoder{rest: r.payload}
	for fieldIndex := range fields {
		fields[fieldIndex] = d.readUint64()
	}
	return fields, r.getError(typeExtendedReply) == nil && d.err == nil
}

// readStatvfs returns the fields of decodeStatvfs, which are zero if the server does not report them.
func (s *session) readStatvfs(ctx context.Context, serverPath string) (none [10]uint64, _ error) {
	if !s.extensions[statvfsExtension] {
		return none, nil
	}
	var requests batch
	requests.addStatvfs(serverPath)
	replies, err := s.runBatch(ctx, requests)
	if err != nil {
		return none, err
	}
	if fields, isValid := replies[0].decodeStatvfs(); isValid {
		return fields, nil
	}
	return none, nil
}

// ReadSpace implements transport.SpaceReader.
func (t *Transport) ReadSpace(ctx context.Context) (space transport.Space, _ error) {
	err := t.runOperation(ctx, "statvfs", ".", func(s *session) error {
		fields, err := s.readStatvfs(ctx, t.basePath)
		space = transport.Space{FreeBytes: int64(fields[1] * fields[4]), TotalBytes: int64(fields[1] * fields[2])}
		return err
	})
	return space, err
}

// IdentifyStorage implements transport.StorageIdentifier. It knows only OpenSSH's SFTP server, as others have settings that change
// their appends, and only file systems with an ID, which FUSE and NFS lack.
func (t *Transport) IdentifyStorage(ctx context.Context, directory string) (identity string, _ error) {
	err := t.runOperation(ctx, "statvfs", directory, func(s *session) error {
		if !s.hasPredictableHandles {
			return nil
		}
		fields, err := s.readStatvfs(ctx, t.getServerPath(directory))
		if fileSystemID := fields[8]; fileSystemID != 0 {
			// fmt sorts the keys of a map.
			identity = fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendln(nil, fileSystemID, fields[0], fields[1], s.extensions)))
		}
		return err
	})
	return identity, err
}
