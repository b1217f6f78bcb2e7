package sftpfile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// maxCachedEntries bounds entryCache. An evicted entry costs one more directory sync.
const maxCachedEntries = 1 << 16

// entryCache records which directory entries this transport has made durable.
type entryCache struct {
	mutex       sync.Mutex
	isDirectory map[string]bool
}

func (c *entryCache) getEntry(name string) (isDurable, isDirectory bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isDirectory, isDurable = c.isDirectory[name]
	return isDurable, isDirectory
}

// addEntry records name and its ancestors.
func (c *entryCache) addEntry(name string, isDirectory bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDirectory == nil || len(c.isDirectory) >= maxCachedEntries {
		c.isDirectory = map[string]bool{}
	}
	for ; name != "."; name, isDirectory = path.Dir(name), true {
		c.isDirectory[name] = isDirectory
	}
}

func (c *entryCache) removeEntry(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.isDirectory, name)
}

// directorySyncLength is the number of requests that addDirectorySync adds.
const directorySyncLength = 3

// addDirectorySync opens the directory as a file, because a handle from OPENDIR cannot be synced.
func (b *batch) addDirectorySync(serverPath string) {
	b.addOpen(1, serverPath, openRead)
	b.addSyncAndClose()
}

// addEntrySyncs syncs the directory of name, and those of its ancestors that are not known to be
// durable: another client may have created one and died before its sync.
func (t *Transport) addEntrySyncs(requests *batch, name string) {
	if name == "." {
		requests.addDirectorySync(t.getServerPath(".."))
	}
	for isDurable := false; name != "." && !isDurable; isDurable, _ = t.entries.getEntry(name) {
		name = path.Dir(name)
		requests.addDirectorySync(t.getServerPath(name))
	}
}

// getDirectorySyncError checks the replies to consecutive directory syncs. Some servers, such as
// ProFTPD, do not let a client open a directory; there the sync of the file has to suffice.
func getDirectorySyncError(requests batch, replies []reply) error {
	for start := 0; start < len(replies); start += directorySyncLength {
		if errors.Is(replies[start].getError(typeHandle), fs.ErrPermission) {
			continue
		}
		if err := getFirstError(requests[start:], replies[start:start+directorySyncLength]); err != nil {
			return err
		}
	}
	return nil
}

// runWrite is runOperation for an operation that modifies the server.
func (t *Transport) runWrite(ctx context.Context, operation, name string, action func(*session) error) error {
	return t.runOperation(ctx, operation, name, func(s *session) error {
		if name == "." && operation != "mkdir" {
			return failure.Errorf(transport.ErrRejected, "not permitted on the root directory")
		}
		if err := s.checkWriteSafety(); err != nil {
			return err
		}
		err := action(s)
		if errors.Is(err, errGenericFailure) {
			return t.diagnoseFailure(ctx, s, operation, name, err)
		}
		return err
	})
}

func (s *session) checkWriteSafety() error {
	if s.mayHaveHardQuota { // no probe can detect that setting
		return failure.Errorf(transport.ErrRejected, "this server could lose data: it is ProFTPD, which deletes the whole file "+
			"whose append exceeds a hard quota; if it has no such quota, set BKV_PROFTPD_NO_HARD_QUOTA=1")
	}
	// In read-only mode, OpenSSH offers only the extensions that change nothing.
	if s.extensions[fstatvfsExtension] && !s.extensions[fsyncExtension] && !s.extensions[renameExtension] {
		return failure.Errorf(transport.ErrRejected,
			"the server gives this SSH key read-only access (internal-sftp -R); use a key that may write")
	}
	for _, extension := range []string{fsyncExtension, renameExtension} {
		if !s.extensions[extension] {
			return failure.Errorf(transport.ErrRejected, "this server could lose data: it lacks the SFTP extension %s; "+
				"use OpenSSH or bkv-fileserver", extension)
		}
	}
	return nil
}

// diagnoseFailure looks for the cause of errGenericFailure. Without one, the failure is transient.
func (t *Transport) diagnoseFailure(ctx context.Context, s *session, operation, name string, genericErr error) error {
	var requests batch
	requests.addPathRequest(typeStat, t.getServerPath(name))
	if s.extensions[statvfsExtension] {
		requests.addStatvfs(t.basePath)
	}
	replies, err := s.runBatch(ctx, requests)
	if err != nil {
		return err
	}
	if info, _ := replies[0].decodeAttributes(); info.IsDir && operation != "mkdir" && operation != "delete" {
		return failure.Errorf(transport.ErrRejected, "%w", errNotRegularFile)
	}
	if operation != "delete" && operation != "truncate" {
		genericErr = failure.Errorf(transport.ErrWriteFailed, "%w", genericErr) // statvfs does not show a user's quota.
	}
	if len(replies) < 2 {
		return genericErr
	}
	const fullThreshold, readOnlyFlag = 1 << 20, 1
	switch fields, isValid := replies[1].decodeStatvfs(); {
	case !isValid:
	case fields[9]&readOnlyFlag != 0:
		return failure.Errorf(transport.ErrRejected, "the server's file system is read-only")
	case fields[1]*fields[4] < fullThreshold, fields[5] > 0 && fields[7] == 0:
		return fmt.Errorf("%w; free space there, or raise the quota", transport.ErrNoSpace)
	}
	return genericErr
}
