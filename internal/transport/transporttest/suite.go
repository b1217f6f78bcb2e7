// Package transporttest is the conformance suite that every transport must pass.
package transporttest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// OpenFunc returns a transport for a new directory that does not exist yet, and whose parent does.
// The transport must call onReceive as transport.Options.OnReceive.
type OpenFunc func(t *testing.T, onReceive func(byteCount int)) transport.Transport

// fixture is a transport on an empty directory.
type fixture struct {
	transport.Transport
	t             *testing.T
	ctx           context.Context
	receivedBytes atomic.Int64
	receiveCount  atomic.Int64
}

// RunSuite runs each conformance test on a transport from open.
func RunSuite(t *testing.T, open OpenFunc) {
	for name, check := range map[string]func(*fixture){
		"ReadRanges": checkReadRanges, "LargeFile": checkLargeFile, "ErrorClasses": checkErrorClasses,
		"InvalidPaths": checkInvalidPaths, "UnusualNames": checkUnusualNames, "Listing": checkListing,
		"ConcurrentAppends": checkConcurrentAppends, "ExclusiveMkdir": checkExclusiveMkdir,
		"AtomicReplace": checkAtomicReplace, "Cancellation": checkCancellation, "OnReceive": checkOnReceive,
		"RandomOperations": checkRandomOperations,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &fixture{t: t, ctx: t.Context()}
			f.Transport = open(t, func(byteCount int) {
				f.receivedBytes.Add(int64(byteCount))
				f.receiveCount.Add(1)
			})
			defer f.Close()
			_, err := f.List(f.ctx, ".")
			ExpectError(t, err, fs.ErrNotExist)
			ExpectError(t, f.Append(f.ctx, "file", []byte("x")), fs.ErrNotExist)
			MustSucceed(t, f.Mkdir(f.ctx, "."))
			check(f)
		})
	}
}

// MustSucceed ends the test if err is not nil.
func MustSucceed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// ExpectError fails the test unless err matches class, no other error class, and contains each of texts.
// A nil class means a transient error.
func ExpectError(t testing.TB, err, class error, texts ...string) {
	t.Helper()
	if err == nil || class != nil && !errors.Is(err, class) {
		t.Errorf("error = %v, expected class %v", err, class)
		return
	}
	for _, other := range []error{fs.ErrExist, fs.ErrNotExist, transport.ErrRejected, transport.ErrNoSpace, transport.ErrNoConnection} {
		if errors.Is(err, other) && !errors.Is(class, other) {
			t.Errorf("error %q has class %v, expected %v", err, other, class)
		}
	}
	for _, text := range texts {
		if !strings.Contains(err.Error(), text) {
			t.Errorf("error %q does not contain %q", err, text)
		}
	}
}

// GenerateBytes returns size pseudorandom bytes.
func GenerateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It never fails.
	return data
}

func (f *fixture) expectRange(name string, offset, length int64, expected []byte) {
	f.t.Helper()
	actual, err := f.Read(f.ctx, name, offset, length)
	if err != nil || !bytes.Equal(actual, expected) {
		f.t.Fatalf("Read(%q, %d, %d) = %d bytes %.20q, %v; expected %d bytes %.20q", name, offset, length, len(actual), actual, err, len(expected), expected)
	}
}

func (f *fixture) listNames(directory string) []string {
	f.t.Helper()
	entries, err := f.List(f.ctx, directory)
	MustSucceed(f.t, err)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name)
	}
	slices.Sort(names)
	return names
}

func runConcurrently(count int, action func(workerIndex int)) {
	var workers sync.WaitGroup
	for workerIndex := range count {
		workers.Go(func() { action(workerIndex) })
	}
	workers.Wait()
}

func checkReadRanges(f *fixture) {
	MustSucceed(f.t, f.Append(f.ctx, "file", nil))
	f.expectRange("file", 0, 10, nil)
	MustSucceed(f.t, f.Append(f.ctx, "file", []byte("0123")))
	MustSucceed(f.t, f.Append(f.ctx, "file", []byte("456789")))
	f.expectRange("file", 0, math.MaxInt64, []byte("0123456789"))
	f.expectRange("file", 3, 4, []byte("3456"))
	f.expectRange("file", 8, math.MaxInt64, []byte("89"))
	f.expectRange("file", 3, 0, nil)
	f.expectRange("file", 10, 5, nil)
	f.expectRange("file", math.MaxInt64-1, math.MaxInt64, nil)
}

func checkLargeFile(f *fixture) {
	const size = 64 << 20
	data := bytes.Repeat(GenerateBytes(1, 1<<20+1), 64)[:size]
	MustSucceed(f.t, f.Append(f.ctx, "file", data))
	f.expectRange("file", 1, math.MaxInt64, data[1:])
	f.expectRange("file", 12345, 3<<20, data[12345:][:3<<20])
}

func checkErrorClasses(f *fixture) {
	MustSucceed(f.t, f.Mkdir(f.ctx, "directory"))
	MustSucceed(f.t, f.Replace(f.ctx, "directory/file", []byte("x")))
	for _, name := range []string{"missing", "missing/file", "directory/file/below"} {
		_, err := f.Read(f.ctx, name, 0, 1)
		ExpectError(f.t, err, fs.ErrNotExist)
		_, err = f.Stat(f.ctx, name)
		ExpectError(f.t, err, fs.ErrNotExist)
		_, err = f.List(f.ctx, name)
		ExpectError(f.t, err, fs.ErrNotExist)
		ExpectError(f.t, f.Truncate(f.ctx, name, 0), fs.ErrNotExist)
		ExpectError(f.t, f.Delete(f.ctx, name), fs.ErrNotExist)
	}
	ExpectError(f.t, f.Append(f.ctx, "missing/file", make([]byte, 8<<20)), fs.ErrNotExist)
	ExpectError(f.t, f.Replace(f.ctx, "missing/file", []byte("x")), fs.ErrNotExist)
	ExpectError(f.t, f.Mkdir(f.ctx, "missing/directory"), fs.ErrNotExist)
	for _, name := range []string{".", "directory", "directory/file"} {
		ExpectError(f.t, f.Mkdir(f.ctx, name), fs.ErrExist)
	}
	ExpectError(f.t, f.Delete(f.ctx, "directory"), fs.ErrExist)
	_, err := f.Read(f.ctx, "directory", 0, 1)
	ExpectError(f.t, err, transport.ErrRejected)
	ExpectError(f.t, f.Append(f.ctx, "directory", []byte("x")), transport.ErrRejected)
	ExpectError(f.t, f.Replace(f.ctx, "directory", []byte("x")), transport.ErrRejected)
	ExpectError(f.t, f.Truncate(f.ctx, "directory/file", -1), transport.ErrRejected)
	_, err = f.Read(f.ctx, "directory/file", -1, 1)
	ExpectError(f.t, err, transport.ErrRejected)
	f.expectRange("directory/file", 0, 10, []byte("x"))
	MustSucceed(f.t, f.Delete(f.ctx, "directory/file"))
	MustSucceed(f.t, f.Delete(f.ctx, "directory"))
	if names := f.listNames("."); len(names) != 0 {
		f.t.Errorf("entries = %q, expected none", names)
	}
}

func checkInvalidPaths(f *fixture) {
	for _, name := range []string{"", "..", "../file", "a/../b", "a//b", "a/", `a\b`, "a\x00b", "\xff", strings.Repeat("a", 5000)} {
		ExpectError(f.t, f.Append(f.ctx, name, []byte("x")), transport.ErrRejected)
		_, err := f.Stat(f.ctx, name)
		ExpectError(f.t, err, transport.ErrRejected)
	}
}

func checkUnusualNames(f *fixture) {
	names := []string{" space ", "100%", "%2e%2e", "a?op=delete", "a#b", "a+b&c=d", "line\r\nbreak", "größe", "-flag", "~", "..."}
	for _, name := range names {
		MustSucceed(f.t, f.Append(f.ctx, name, []byte(name)))
		f.expectRange(name, 0, 100, []byte(name))
	}
	slices.Sort(names)
	if actual := f.listNames("."); !slices.Equal(actual, names) {
		f.t.Errorf("entries = %q, expected %q", actual, names)
	}
}

func checkListing(f *fixture) {
	const fileCount = 120
	MustSucceed(f.t, f.Mkdir(f.ctx, "directory"))
	runConcurrently(fileCount, func(fileIndex int) {
		if err := f.Append(f.ctx, fmt.Sprint("file-", fileIndex), make([]byte, fileIndex)); err != nil {
			f.t.Error(err)
		}
	})
	entries, err := f.List(f.ctx, ".")
	if err != nil || len(entries) != fileCount+1 {
		f.t.Fatalf("List = %d entries, %v; expected %d", len(entries), err, fileCount+1)
	}
	for _, entry := range entries {
		if entry.IsDir != (entry.Name == "directory") || !entry.IsDir && entry.Name != fmt.Sprint("file-", entry.Size) {
			f.t.Errorf("entry %+v has the wrong type or size", entry)
		}
		info, err := f.Stat(f.ctx, entry.Name)
		if err != nil || info.Name != entry.Name || info.Size != entry.Size || info.IsDir != entry.IsDir ||
			!info.ModTime.Equal(entry.ModTime) || time.Since(info.ModTime).Abs() > 24*time.Hour {
			f.t.Errorf("Stat = %+v, %v; expected %+v with a current time", info, err, entry)
		}
	}
}

func checkConcurrentAppends(f *fixture) {
	const writerCount, appendCount, recordSize = 16, 10, 200
	runConcurrently(writerCount, func(writerIndex int) {
		for appendIndex := range appendCount {
			if err := f.Append(f.ctx, "log", bytes.Repeat([]byte{byte(writerIndex*appendCount + appendIndex)}, recordSize)); err != nil {
				f.t.Error(err)
			}
		}
	})
	data, err := f.Read(f.ctx, "log", 0, math.MaxInt64)
	if err != nil || len(data) != writerCount*appendCount*recordSize {
		f.t.Fatalf("Read = %d bytes, %v", len(data), err)
	}
	var nextIndexes [writerCount]int
	for record := range slices.Chunk(data, recordSize) {
		writerIndex, appendIndex := int(record[0])/appendCount, int(record[0])%appendCount
		if bytes.Count(record, record[:1]) != recordSize || appendIndex != nextIndexes[writerIndex] {
			f.t.Fatalf("record %d of writer %d is torn, repeated or out of order", appendIndex, writerIndex)
		}
		nextIndexes[writerIndex]++
	}
}

func checkExclusiveMkdir(f *fixture) {
	var successCount atomic.Int64
	runConcurrently(32, func(int) {
		if err := f.Mkdir(f.ctx, "lock"); err == nil {
			successCount.Add(1)
		} else {
			ExpectError(f.t, err, fs.ErrExist)
		}
	})
	if successCount.Load() != 1 {
		f.t.Errorf("%d calls of Mkdir succeeded, expected 1", successCount.Load())
	}
}

func checkAtomicReplace(f *fixture) {
	const size = 1200 << 10
	MustSucceed(f.t, f.Replace(f.ctx, "file", make([]byte, size)))
	runConcurrently(4, func(workerIndex int) {
		for iteration := range 8 {
			if workerIndex < 2 {
				if err := f.Replace(f.ctx, "file", bytes.Repeat([]byte{byte(8*workerIndex + iteration)}, size)); err != nil {
					f.t.Error(err)
				}
				continue
			}
			data, err := f.Read(f.ctx, "file", 0, math.MaxInt64)
			if err != nil || len(data) != size || bytes.Count(data, data[:1]) != size {
				f.t.Errorf("Read = %d bytes, %v; expected one complete version", len(data), err)
			}
			if entries, err := f.List(f.ctx, "."); err != nil || len(entries) > 1 {
				f.t.Errorf("List = %+v, %v; expected no temporary file", entries, err)
			}
		}
	})
}

func checkCancellation(f *fixture) {
	ctx, cancel := context.WithCancel(f.ctx)
	cancel()
	ExpectError(f.t, f.Append(ctx, "file", []byte("x")), context.Canceled)
	_, err := f.Stat(f.ctx, "file")
	ExpectError(f.t, err, fs.ErrNotExist)
}

func checkOnReceive(f *fixture) {
	initialCount, initialBytes := f.receiveCount.Load(), f.receivedBytes.Load()
	data := GenerateBytes(2, 300_000)
	MustSucceed(f.t, f.Append(f.ctx, "file", data))
	if f.receiveCount.Load() == initialCount {
		f.t.Error("an acknowledged append did not call OnReceive")
	}
	f.expectRange("file", 1000, 1<<20, data[1000:])
	if actual := f.receivedBytes.Load() - initialBytes; actual != 299_000 {
		f.t.Errorf("OnReceive counted %d bytes, expected 299000", actual)
	}
}

// checkRandomOperations compares the transport with a map of file contents.
func checkRandomOperations(f *fixture) {
	random := rand.New(rand.NewPCG(1, 2))
	model := map[string][]byte{}
	for step := range 200 {
		name := fmt.Sprint("file-", random.IntN(3))
		content, exists := model[name]
		data := GenerateBytes(byte(step), random.IntN(1<<random.IntN(20)))
		var err error
		switch operation := random.IntN(5); {
		case operation < 2 || !exists:
			model[name], err = append(content, data...), f.Append(f.ctx, name, data)
		case operation == 2:
			model[name], err = data, f.Replace(f.ctx, name, data)
		case operation == 3:
			size := random.IntN(len(content) + 100)
			model[name], err = append(content, make([]byte, 100)...)[:size], f.Truncate(f.ctx, name, int64(size))
		default:
			delete(model, name)
			MustSucceed(f.t, f.Delete(f.ctx, name))
			continue
		}
		MustSucceed(f.t, err)
		content = model[name]
		offset, length := random.IntN(len(content)+1), random.IntN(2*len(content)+1)
		f.expectRange(name, int64(offset), int64(length), content[offset:min(len(content), offset+length)])
	}
}
