package sftpfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/remotepath"
)

// appendTestContent is what addAppendTest writes.
const appendTestContent = "AAAABCDE"

// FindStorageDefect tests the server's append, truncate, rename, mkdir and directory sync in one batch, and returns
// a description of the first defect, or "". The batch creates the three named paths and deletes them
// again. onStart is called before it is sent: after an error, the paths may remain only if it was.
func (t *Transport) FindStorageDefect(ctx context.Context, firstFile, secondFile, directory string, onStart func()) (defect string, err error) {
	err = t.runOperation(ctx, "probe", ".", func(s *session) error {
		// This comes first because some servers without the extensions never answer the batch.
		if err := s.checkWriteSafety(); err != nil {
			return err
		}
		firstPath, secondPath, directoryPath := t.getServerPath(firstFile), t.getServerPath(secondFile), t.getServerPath(directory)
		var requests batch
		addReadBack := func(serverPath string) int {
			requests.addOpen(1, serverPath, openRead)
			readIndex := requests.addRequest(request{packetType: typeRead, handleSlot: 1, fields: encodeRange(0, 64)})
			requests.addClose(1)
			return readIndex
		}

		requests.addAppendTest(firstPath)
		appendIndex := addReadBack(firstPath)

		// Truncate the file, and rename it over another.
		requests.addTruncate(firstPath, 5)
		requests.addClose(1)
		requests.addOpen(1, secondPath, appendFlags)
		requests.addClose(1)
		requests.addRename(firstPath, secondPath)
		truncateIndex := addReadBack(secondPath)

		requests.addPathRequest(typeMkdir, directoryPath)
		mkdirIndex := requests.addPathRequest(typeMkdir, directoryPath)
		requests.addPathRequest(typeRemove, firstPath) // It exists only if the rename failed.
		cleanupIndex := requests.addPathRequest(typeRemove, secondPath)
		requests.addPathRequest(typeRmdir, directoryPath)
		syncIndex := len(requests)
		requests.addDirectorySync(t.basePath)

		onStart()
		replies, err := s.runBatch(ctx, requests)
		if err != nil {
			return err
		}
		// checkContent checks the replies from startIndex through the read at readIndex.
		checkContent := func(startIndex, readIndex int, expected, operation string) error {
			content, readErr := replies[readIndex].decodeString(typeData)
			if errors.Is(readErr, io.EOF) {
				readErr = nil
			}
			err := cmp.Or(getFirstError(requests[startIndex:], replies[startIndex:readIndex]), readErr)
			if err == nil && string(content) != expected {
				defect = fmt.Sprintf("after %s, a test file contains %.64q, expected %q", operation, content, expected)
			}
			return err
		}
		if err = checkContent(0, appendIndex, appendTestContent, "appends through two handles"); err == nil && defect == "" {
			err = cmp.Or(checkContent(appendIndex+1, truncateIndex, "AAAAB", "a truncate and a rename"),
				replies[mkdirIndex-1].getError(typeStatus), getFirstError(requests[cleanupIndex:], replies[cleanupIndex:syncIndex]))
		}
		if err == nil && defect == "" && replies[mkdirIndex].getError(typeStatus) == nil {
			defect = "mkdir succeeded on an existing directory"
		}
		if err == nil && defect == "" && getDirectorySyncError(requests[syncIndex:], replies[syncIndex:]) != nil {
			defect = "the server fails to sync a directory"
		}
		if errors.Is(err, errGenericFailure) {
			return t.diagnoseFailure(ctx, s, "probe", firstFile, err)
		}
		return err
	})
	return defect, err
}

// checkAppends tests the appends of a server other than OpenSSH's, once for each session, before it appends to name. The program at
// a URL, or its settings, can change at any time. OpenSSH leaves the offset to the kernel, and the handshake shows whether it is OpenSSH.
func (t *Transport) checkAppends(ctx context.Context, s *session, name string) error {
	if s.hasPredictableHandles {
		return nil
	}
	select {
	case s.appendTestTurn <- struct{}{}:
		defer func() { <-s.appendTestTurn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if s.hasSafeAppends {
		return nil
	}
	// The root may be immutable, and the file's own directory may not exist yet.
	if directory, _, isNested := strings.Cut(name, "/"); isNested {
		name = path.Join(directory, path.Base(name))
	}
	var requests batch
	serverPath := t.getServerPath(remotepath.NewTemporary(name))
	requests.addAppendTest(serverPath)
	statIndex := requests.addPathRequest(typeStat, serverPath)
	requests.addPathRequest(typeRemove, serverPath) // A remaining temporary file is omitted from listings.
	replies, err := s.runBatch(ctx, requests)
	if err != nil {
		return err
	}
	info, err := replies[statIndex].decodeAttributes()
	if err = cmp.Or(getFirstError(requests, replies[:statIndex]), err); err == nil && info.Size != int64(len(appendTestContent)) {
		err = transport.NewUnsafeStorageError("after appends through two handles, a test file has %d bytes, expected %d", info.Size, len(appendTestContent))
	}
	s.hasSafeAppends = err == nil
	return err
}

// addAppendTest creates serverPath, and appends to it through two handles in turn. Correct offsets would hide a server that uses them.
func (b *batch) addAppendTest(serverPath string) {
	b.addOpen(1, serverPath, appendFlags)
	b.addWrites(1, 0, []byte("AAAA"), minPacketDataSize)
	b.addOpen(2, serverPath, appendFlags)
	for writeIndex, offset := range []int64{0, 0, 4096, 1} {
		b.addWrites(2-writeIndex%2, offset, []byte{'B' + byte(writeIndex)}, minPacketDataSize)
	}
	b.addClose(2)
	b.addClose(1)
}
