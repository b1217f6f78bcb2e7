package sftpfile

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func newBulkAppend(data []byte) transport.Request {
	return transport.Request{Operation: transport.OperationAppend, Path: "file", Data: data, IsBulk: true}
}

func TestPipelineRepliesEndAtTheFirstFailure(t *testing.T) {
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, t.TempDir(), nil)
	MustSucceed(t, client.Append(t.Context(), "file", []byte("old")))
	data := GenerateBytes(1, maxUnsplitSize+1) // several segments
	mkdir := transport.Request{Operation: transport.OperationMkdir, Path: "lock"}
	replies, err := client.RunPipeline(t.Context(), []transport.Request{
		newBulkAppend(data), transport.NewStatRequest("file"), transport.NewReadRequest("file", 3, 2*maxUnsplitSize),
		mkdir, transport.NewListRequest("."), {Operation: transport.OperationDeleteDirectory, Path: "lock"},
		mkdir, mkdir, transport.NewStatRequest("file"),
	})
	ExpectError(t, err, fs.ErrExist)
	if len(replies) != 7 {
		t.Fatalf("RunPipeline returned %d replies, expected 7", len(replies))
	}
	if size := replies[1].Info.Size; size != 3+int64(len(data)) {
		t.Errorf("the size after an append of %d bytes is %d, expected 3 more", len(data), size)
	}
	if !bytes.Equal(replies[2].Data, data) || len(replies[4].Entries) != 2 {
		t.Errorf("the read has %d bytes and the listing is %v, expected the data and two entries", len(replies[2].Data), replies[4].Entries)
	}
}

// The server's file size limit fails the write, and the fsync and the requests after it succeed.
func TestPipelineHasNoReplyAfterAFailedWriteAndASuccessfulSync(t *testing.T) {
	const serverPath = "/usr/lib/openssh/sftp-server"
	if _, err := os.Stat(serverPath); err != nil {
		t.Skip(err)
	}
	scriptPath := filepath.Join(t.TempDir(), "limited-sftp-server")
	MustSucceed(t, os.WriteFile(scriptPath, []byte("#!/bin/sh\ntrap '' XFSZ\nulimit -f 1\nexec "+serverPath+"\n"), 0o700))
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{Subsystem: scriptPath}).Endpoint, t.TempDir(), nil)
	replies, err := client.RunPipeline(t.Context(), []transport.Request{newBulkAppend(GenerateBytes(1, 4096)), transport.NewStatRequest("file")})
	ExpectError(t, err, transport.ErrWriteFailed)
	if len(replies) > 0 {
		t.Errorf("RunPipeline returned %d replies, expected none", len(replies))
	}
}

func TestAppendWithMustExistCreatesNoFile(t *testing.T) {
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, t.TempDir(), nil)
	write := newBulkAppend([]byte("data"))
	write.MustExist = true
	_, err := client.RunPipeline(t.Context(), []transport.Request{write})
	ExpectError(t, err, fs.ErrNotExist)
	_, err = client.Stat(t.Context(), "file")
	ExpectError(t, err, fs.ErrNotExist)
}

func TestAssumedEntryIsSyncedOnlyIfTheFileIsEmpty(t *testing.T) {
	endpoint, directory := sshtest.MustStart(t, sshtest.Config{}).Endpoint, t.TempDir()
	const appendRequestCount = 5 // open, fstat, write, fsync and close
	write := newBulkAppend([]byte("data"))
	write.HasDurableEntry = true
	for _, expectedCount := range []uint32{appendRequestCount + directorySyncLength, appendRequestCount} {
		client := mustOpen(t, endpoint, directory, nil)
		_, err := client.RunPipeline(t.Context(), []transport.Request{write})
		MustSucceed(t, err)
		if requestCount := client.session.nextID; requestCount != expectedCount {
			t.Errorf("the append took %d requests, expected %d", requestCount, expectedCount)
		}
	}
}

func TestPipelineContinuesAfterAnAbsentOptionalPathAndAppendsAgain(t *testing.T) {
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, t.TempDir(), nil)
	replies, err := client.RunPipeline(t.Context(), []transport.Request{
		{Operation: transport.OperationAppend, Path: "a/file", Data: []byte("one"), CreatesParent: true},
		{Operation: transport.OperationRead, Path: "absent", Length: 1, IsOptional: true},
		{Operation: transport.OperationAppend, Path: "a/file", Data: []byte("two"), CreatesParent: true},
		{Operation: transport.OperationAppend, Path: "a/file", Data: []byte("three"), IsUnsynced: true},
		transport.NewReadRequest("a/file", 0, 100),
		{Operation: transport.OperationAppend, Path: "absent", Data: []byte("four"), MustExist: true},
	})
	ExpectError(t, err, fs.ErrNotExist)
	if len(replies) != 5 || !replies[1].IsAbsent || string(replies[4].Data) != "onetwothree" {
		t.Errorf("RunPipeline returned %+v, expected an absent path and three appends", replies)
	}
}

// A dangling link makes the mkdir fail as a full disk does, without a status that names the cause.
func TestAppendReportsTheFailedCreationOfItsDirectory(t *testing.T) {
	directory := t.TempDir()
	MustSucceed(t, os.Symlink("absent", filepath.Join(directory, "a")))
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, directory, nil)
	_, err := client.RunPipeline(t.Context(), []transport.Request{
		{Operation: transport.OperationAppend, Path: "a/file", Data: []byte("one"), CreatesParent: true},
	})
	ExpectError(t, err, transport.ErrWriteFailed)
}
