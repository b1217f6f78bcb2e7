package sftpfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/remotepath"
	"github.com/cuvela/bkv/internal/transport/sshconn"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func mustOpen(t testing.TB, endpoint sshtest.Endpoint, directory string, onReceive func(int)) *Transport {
	t.Helper()
	location, err := url.Parse(endpoint.GetURL(directory))
	MustSucceed(t, err)
	options := endpoint.GetOptions()
	options.OnReceive = onReceive
	client, err := New(location, options)
	MustSucceed(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func mustStartProxy(t testing.TB, config sshtest.ProxyConfig) *sshtest.Proxy {
	t.Helper()
	proxy, err := sshtest.MustStart(t, sshtest.Config{}).StartProxy(config)
	MustSucceed(t, err)
	t.Cleanup(func() { proxy.Close() })
	return proxy
}

func statRoot(ctx context.Context, client *Transport) error {
	_, err := client.Stat(ctx, ".")
	return err
}

func TestStepwiseConformance(t *testing.T) {
	server := sshtest.MustStart(t, sshtest.Config{Directives: []string{"MaxStartups 100"}})
	RunSuite(t, func(t *testing.T, onReceive func(int)) transport.Transport {
		client := mustOpen(t, server.Endpoint, filepath.Join(t.TempDir(), "remote"), onReceive)
		ExpectError(t, statRoot(t.Context(), client), fs.ErrNotExist)
		client.session.hasPredictableHandles, client.session.packetDataSize = false, minPacketDataSize
		return client
	})
}

// batchRecorder counts the batches and the fsync requests that are written to a channel.
type batchRecorder struct {
	batchCount, syncCount atomic.Int64
}

func TestRoundTripsAndSyncsOfEachOperation(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, directory, nil)
	recorder := &batchRecorder{}
	client.SetConnector(func(ctx context.Context, target sshconn.Target, onSignal func(transport.Signal)) (Channel, error) {
		channel, err := newDirectConnector(client.options)(ctx, target, onSignal)
		return Channel{recordingChannel{channel, recorder}, channel.Features}, err
	})

	expectCounts := func(err error, expectedBatches, expectedSyncs int64) {
		t.Helper()
		MustSucceed(t, err)
		if batches, syncs := recorder.batchCount.Swap(0), recorder.syncCount.Swap(0); batches != expectedBatches || syncs != expectedSyncs {
			t.Errorf("%d batches with %d syncs, expected %d with %d", batches, syncs, expectedBatches, expectedSyncs)
		}
	}
	defect, err := client.FindStorageDefect(ctx, "x", "y", "z", func() {})
	if expectCounts(err, 1, 1); defect != "" {
		t.Errorf("OpenSSH has the defect %q", defect)
	}
	data := make([]byte, 700_000)
	expectCounts(client.Mkdir(ctx, "a"), 1, 1)
	expectCounts(client.Append(ctx, "a/file", data), 1, 2)
	expectCounts(client.Append(ctx, "a/file", data), 1, 1)
	expectCounts(client.Truncate(ctx, "a/file", 1), 1, 1)
	expectCounts(client.Replace(ctx, "a/file", data), 2, 2)
	_, err = client.Read(ctx, "a/file", 0, math.MaxInt64)
	expectCounts(err, 1, 0)
	_, err = client.List(ctx, "a")
	expectCounts(err, 1, 0)
	// Another client deleted the file, so this append creates a new directory entry.
	MustSucceed(t, os.Remove(filepath.Join(directory, "a/file")))
	expectCounts(client.Append(ctx, "a/file", data), 2, 2)
	expectCounts(client.Delete(ctx, "a/file"), 1, 1)
	expectCounts(client.Delete(ctx, "a"), 1, 1)
	// Another client created the directory, and may not have synced it.
	MustSucceed(t, os.Mkdir(filepath.Join(directory, "b"), 0o777))
	expectCounts(client.Append(ctx, "b/file", data), 1, 3)
}

type recordingChannel struct {
	Channel
	recorder *batchRecorder
}

func (c recordingChannel) Write(encoded []byte) (int, error) {
	c.recorder.batchCount.Add(1)
	c.recorder.syncCount.Add(int64(bytes.Count(encoded, []byte(fsyncExtension))))
	return c.Channel.Write(encoded)
}

func TestFailedOpenNeverWritesToAnotherFile(t *testing.T) {
	ctx, client := t.Context(), mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, t.TempDir(), nil)
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			for range 20 {
				if err := client.Append(ctx, "file", []byte("a")); err != nil {
					t.Error(err)
				}
				ExpectError(t, client.Append(ctx, "missing/file", []byte("b")), fs.ErrNotExist)
				ExpectError(t, client.Truncate(ctx, "missing", 0), fs.ErrNotExist)
				_, err := client.FindStorageDefect(ctx, "missing/a", "missing/b", "missing/c", func() {})
				ExpectError(t, err, fs.ErrNotExist)
			}
		})
	}
	workers.Wait()
	if data, err := client.Read(ctx, "file", 0, 1000); err != nil || !bytes.Equal(data, bytes.Repeat([]byte("a"), 160)) {
		t.Errorf("Read = %q, %v; expected 160 times a", data, err)
	}
}

func TestFailedWriteOrSyncIsReported(t *testing.T) {
	for _, deniedRequest := range []string{"write", "fsync"} {
		ctx, directory := t.Context(), t.TempDir()
		MustSucceed(t, os.WriteFile(filepath.Join(directory, "file"), []byte("old"), 0o666))
		client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{Subsystem: "internal-sftp -P " + deniedRequest}).Endpoint, directory, nil)
		ExpectError(t, client.Append(ctx, "other", []byte("new")), transport.ErrRejected)
		ExpectError(t, client.Replace(ctx, "file", []byte("new")), transport.ErrRejected)
		if data, err := client.Read(ctx, "file", 0, 10); err != nil || string(data) != "old" {
			t.Errorf("without %s: Read = %q, %v; expected old", deniedRequest, data, err)
		}
	}
}

func TestLargeListingAndTemporaryFiles(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	const fileCount = 100*initialReaddirCount + 1
	for fileIndex := range fileCount {
		MustSucceed(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(fileIndex)), nil, 0o666))
	}
	MustSucceed(t, os.Mkdir(filepath.Join(directory, "lock"), 0o777))
	MustSucceed(t, os.WriteFile(filepath.Join(directory, remotepath.NewTemporary("lock/file")), nil, 0o666))
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, directory, nil)
	MustSucceed(t, client.Delete(ctx, "lock"))
	if entries, err := client.List(ctx, "."); err != nil || len(entries) != fileCount {
		t.Errorf("List = %d entries, %v; expected %d", len(entries), err, fileCount)
	}
}

func TestPathRelativeToLoginDirectory(t *testing.T) {
	directory := t.TempDir()
	server := sshtest.MustStart(t, sshtest.Config{Subsystem: "internal-sftp -d " + directory})
	MustSucceed(t, mustOpen(t, server.Endpoint, "/~/remote", nil).Mkdir(t.Context(), "."))
	_, err := os.Stat(filepath.Join(directory, "remote"))
	MustSucceed(t, err)
}

func TestKilledConnectionReturnsPrefixThenReconnects(t *testing.T) {
	ctx, directory, data := t.Context(), t.TempDir(), GenerateBytes(1, 16<<20)
	MustSucceed(t, os.WriteFile(filepath.Join(directory, "file"), data, 0o666))
	proxy := mustStartProxy(t, sshtest.ProxyConfig{})
	var receivedBytes atomic.Int64
	var killOnce sync.Once
	client := mustOpen(t, proxy.Endpoint, directory, func(byteCount int) {
		if receivedBytes.Add(int64(byteCount)) > 1<<20 {
			killOnce.Do(proxy.KillConnections)
		}
	})
	prefix, err := client.Read(ctx, "file", 0, int64(len(data)))
	if ExpectError(t, err, nil); len(prefix) == 0 || !bytes.HasPrefix(data, prefix) {
		t.Errorf("Read returned %d bytes, expected a prefix", len(prefix))
	}
	if actual, err := client.Read(ctx, "file", 0, int64(len(data))); err != nil || !bytes.Equal(actual, data) || proxy.GetConnectionCount() != 2 {
		t.Errorf("Read = %d bytes, %v after %d connections; expected the file after 2", len(actual), err, proxy.GetConnectionCount())
	}
}

func TestShedConnectionIsTransient(t *testing.T) {
	server := sshtest.MustStart(t, sshtest.Config{Directives: []string{"MaxStartups 1"}})
	occupant, err := net.Dial("tcp", server.Address)
	MustSucceed(t, err)
	_, err = occupant.Read(make([]byte, 1))
	MustSucceed(t, err)
	client := mustOpen(t, server.Endpoint, t.TempDir(), nil)
	ExpectError(t, statRoot(t.Context(), client), nil)
	occupant.Close()
	for err = statRoot(t.Context(), client); err != nil && !t.Failed(); err = statRoot(t.Context(), client) {
		ExpectError(t, err, nil)
		time.Sleep(10 * time.Millisecond)
	}
}

func TestServerWithoutWorkingSubsystemIsRejected(t *testing.T) {
	t.Parallel()
	for subsystem, expectedText := range map[string]string{"none": "no SFTP subsystem", "echo Welcome to the server; cat": "shell prints"} {
		server := sshtest.MustStart(t, sshtest.Config{Subsystem: subsystem})
		ExpectError(t, statRoot(t.Context(), mustOpen(t, server.Endpoint, t.TempDir(), nil)), transport.ErrRejected, expectedText)
	}
}

func FuzzDecodeReply(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x16\x68\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x01a\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Add([]byte("\x00\x00\x00\x0d\x69\x00\x00\x00\x01\x80\x00\x00\x00\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		packet, _, err := readPacket(bytes.NewReader(data))
		if err != nil {
			return
		}
		info, attributesErr := packet.decodeAttributes()
		names, namesErr := packet.decodeNames()
		value, _ := packet.decodeString(typeData)
		hasNegativeSize := slices.ContainsFunc(append(names, info), func(entry transport.FileInfo) bool { return entry.Size < 0 })
		if hasNegativeSize || len(names)+len(value) > len(data) || errors.Join(attributesErr, namesErr) == nil {
			t.Errorf("packet %q decodes to %v, %v and %q", data, info, names, value)
		}
	})
}

func TestAppendOfSeveralSegmentsHasOneSync(t *testing.T) {
	client, recorder := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, t.TempDir(), nil), &batchRecorder{}
	client.SetConnector(func(ctx context.Context, target sshconn.Target, onSignal func(transport.Signal)) (Channel, error) {
		channel, err := newDirectConnector(client.options)(ctx, target, onSignal)
		return Channel{recordingChannel{channel, recorder}, channel.Features}, err
	})
	MustSucceed(t, client.Append(t.Context(), "file", []byte("first")))
	recorder.batchCount.Store(0)
	recorder.syncCount.Store(0)

	write := transport.Request{Operation: transport.OperationAppend, Path: "file", Data: make([]byte, 2*maxUnsplitSize), IsBulk: true}
	_, err := client.runAppend(t.Context(), client.session, write, nil)
	MustSucceed(t, err)
	if batchCount, syncCount := recorder.batchCount.Load(), recorder.syncCount.Load(); batchCount < 2 || syncCount != 1 {
		t.Errorf("%d batches with %d syncs, expected several with 1", batchCount, syncCount)
	}
}
