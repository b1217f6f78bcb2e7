package sftpfile

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func newExistingAppend(path, data string) transport.Request {
	return transport.Request{Operation: transport.OperationAppend, Path: path, Data: []byte(data), MustExist: true, HasDurableEntry: true}
}

// Each pipeline has random reads, stats and appends of files, a directory and an absent path. Another directory gets the same requests
// one at a time. The sizes of the files often end at the boundary of a sector.
func TestPipelinedRequestsEqualSeparateOnes(t *testing.T) {
	const unit = transport.SectorSize / 4
	endpoint, directories := sshtest.MustStart(t, sshtest.Config{}).Endpoint, []string{t.TempDir(), t.TempDir()}
	client, reference := mustOpen(t, endpoint, directories[0], nil), mustOpen(t, endpoint, directories[1], nil)
	random, paths := rand.New(rand.NewPCG(1, 2)), []string{"a", "a", "a", "a", "b", "b", "b", "b", "absent", "directory"}
	for seed := range 600 {
		for _, directory := range directories {
			MustSucceed(t, errors.Join(os.WriteFile(filepath.Join(directory, "a"), GenerateBytes(1, 3*unit), 0o600),
				os.WriteFile(filepath.Join(directory, "b"), GenerateBytes(2, 4*unit), 0o600), os.MkdirAll(filepath.Join(directory, "directory"), 0o700)))
			for index, name := range []string{"a", "b", "directory"} {
				MustSucceed(t, os.Chtimes(filepath.Join(directory, name), time.Time{}, time.Unix(int64(1e9+3*seed+index), 0)))
			}
		}
		requests := make([]transport.Request, 1+random.IntN(7))
		for index := range requests {
			path := paths[random.IntN(len(paths))]
			requests[index] = transport.NewReadRequest(path, random.Int64N(6*unit), max(0, random.Int64N(7*unit)-unit/2))
			if requests[index].IsOptional = random.IntN(8) > 0; random.IntN(4) == 0 {
				requests[index].Operation = transport.OperationStat
			} else if random.IntN(4) == 0 && path != "directory" {
				requests[index] = newExistingAppend(path, string(GenerateBytes(byte(seed), unit)))
				requests[index].IsUnsynced, requests[index].MayPrecedeSync = random.IntN(2) > 0, random.IntN(2) > 0
			}
		}
		startTime := time.Now().Add(-time.Second).Truncate(time.Second) // The clock of file times is coarse.
		replies, err := client.RunPipeline(t.Context(), requests)
		for index, next := range requests[:min(len(replies)+1, len(requests))] {
			expected, expectedErr := transport.Reply{}, fs.ErrNotExist
			if next.Operation != transport.OperationAppend || next.Path != "absent" {
				expected, expectedErr = transport.SendRequest(t.Context(), reference, next)
			}
			// The two appends may fall into different seconds. Their time is between the start of the pipeline and the file's last write.
			if index < len(replies) && !expected.Info.ModTime.Before(startTime) {
				info, statErr := os.Stat(filepath.Join(directories[0], next.Path))
				MustSucceed(t, statErr)
				if modTime := replies[index].Info.ModTime; !modTime.Before(startTime) && !modTime.After(info.ModTime()) {
					expected.Info.ModTime = modTime
				}
			}
			if index == len(replies) && (expectedErr == nil || errors.Is(err, fs.ErrNotExist) != errors.Is(expectedErr, fs.ErrNotExist)) ||
				index < len(replies) && (expectedErr != nil || fmt.Sprint(replies[index]) != fmt.Sprint(expected)) {
				t.Fatalf("request %d of %+v: the pipeline returned %+v, %v; expected %+v, %v", index, requests, replies, err, expected, expectedErr)
			}
		}
	}
	MustSucceed(t, client.session.lifetime.Err())
}

func TestPipelineTakesTheLeastNumberOfRequests(t *testing.T) {
	directory := t.TempDir()
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, directory, nil)
	for name, size := range map[string]int{"file": 100, "other": 100, "sector": transport.SectorSize} {
		MustSucceed(t, client.Append(t.Context(), name, GenerateBytes(1, size)))
	}
	read, stat := transport.NewReadRequest, transport.NewStatRequest
	smallSlice := newExistingAppend("file", string(GenerateBytes(1, maxSinglePieceSize)))
	smallSlice.IsBulk = true
	for _, test := range []struct {
		name          string
		requests      []transport.Request
		expectedCount uint32
	}{
		{"a read to the end", []transport.Request{read("file", 0, 1000)}, 3},
		{"a read inside another", []transport.Request{read("file", 0, 1000), read("file", 10, 8)}, 3},
		{"a read to the end of a sector, which is repeated", []transport.Request{read("sector", 0, 1000)}, 3 + 4},
		{"a read to the end of a sector, with a stat", []transport.Request{read("sector", 0, 1000), stat("sector")}, 4},
		{"an append and its read", []transport.Request{newExistingAppend("file", "data"), read("file", 0, 1000)}, 5},
		{"another append between them", []transport.Request{newExistingAppend("file", "data"), newExistingAppend("other", "data"), read("file", 0, 1000)}, 5 + 4},
		{"a small bulk append", []transport.Request{smallSlice}, 4},
	} {
		firstID := client.session.nextID
		_, err := client.RunPipeline(t.Context(), test.requests)
		if requestCount := client.session.nextID - firstID; err != nil || requestCount != test.expectedCount {
			t.Errorf("%s took %d requests with the error %v, expected %d", test.name, requestCount, err, test.expectedCount)
		}
	}
}

func TestShortReadEndsTheFileUnlessItEndsAtASectorBoundary(t *testing.T) {
	reads := fileReads{statIndex: -1}
	for end, expected := range map[int]bool{transport.SectorSize - 1: true, transport.SectorSize: false, 8 * transport.SectorSize: false} {
		if isConclusive := reads.isConclusive(byteRange{offset: 10, length: 1 << 20}, make([]byte, end-10), nil, nil); isConclusive != expected {
			t.Errorf("a short read that ends at %d is conclusive: %t, expected %t", end, isConclusive, expected)
		}
	}
}

// The second file then gets the handle that was predicted for the first.
func TestFailedOpenOfARetainedFileWritesNothingElsewhere(t *testing.T) {
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, t.TempDir(), nil)
	MustSucceed(t, client.Append(t.Context(), "other", nil))
	requests := []transport.Request{
		newExistingAppend("absent", "first"), newExistingAppend("other", "second"), newExistingAppend("absent", "third"), transport.NewReadRequest("absent", 0, 100),
	}
	requests[1].MayPrecedeSync = true
	replies, err := client.RunPipeline(t.Context(), requests)
	ExpectError(t, err, fs.ErrNotExist)
	if data, err := client.Read(t.Context(), "other", 0, 100); len(replies) > 0 || len(data) > 0 || err != nil || client.session.lifetime.Err() != nil {
		t.Errorf("RunPipeline returned %d replies, and the other file has %q with the error %v; expected neither", len(replies), data, err)
	}
}

// The fsync of the second file fails for its unknown handle, and the connection ends before the other replies.
func TestFsyncAfterAFailedOpenOfARetainedFileIsNoFailedSync(t *testing.T) {
	var requests batch
	requests.addOpen(retainedSlot, "absent", appendFlags)
	requests.addDirectorySync(".")
	requests.assignSlots()
	newStatus := func(code byte) reply { return reply{packetType: typeStatus, payload: []byte{0, 0, 0, code}} }
	replies := []reply{newStatus(statusNoSuchFile), {packetType: typeHandle, payload: appendString(nil, predictedHandles[1])}, newStatus(statusFailure)}
	if hasFailedSync(requests, replies) || !hasPredictedHandles(requests, replies) {
		t.Error("the replies count as a failed fsync or an unexpected handle, expected neither")
	}
}
