package sftpfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	windowedWriteCount = 6
	// testWindowSize holds two writes.
	testWindowSize = 2000
)

var writeData = bytes.Repeat([]byte("x"), 1000)

// windowFixture is a session without a server, which has started to send a windowed batch.
type windowFixture struct {
	*session
	t         *testing.T
	cancel    context.CancelFunc
	sentCount atomic.Int64
	// channelWriteCount counts the calls of Write.
	channelWriteCount atomic.Int64
}

func (f *windowFixture) Write(packets []byte) (int, error) {
	f.sentCount.Add(int64(bytes.Count(packets, writeData)))
	f.channelWriteCount.Add(1)
	return len(packets), nil
}

func (f *windowFixture) startWrites(ctx context.Context, writeCount int, windowSize int) {
	var requests batch
	requests.addWrites(1, 0, bytes.Repeat(writeData, writeCount), len(writeData))
	requests = requests.insertReopens("file", testWindowSize)
	go func() { _, _ = f.exchangePackets(ctx, requests, predictedHandles, windowSize) }()
}

func (f *windowFixture) requireSentCount(expected int64) {
	f.t.Helper()
	if synctest.Wait(); f.sentCount.Load() != expected {
		f.t.Fatalf("%d writes were sent; expected %d", f.sentCount.Load(), expected)
	}
}

func runWindowTest(t *testing.T, run func(f *windowFixture)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f := &windowFixture{session: newSession(transport.Options{}), t: t, cancel: cancel}
		defer f.closeWithError(net.ErrClosed)
		f.maxIdleLatency = time.Second
		go f.sendBatches(f)
		f.startWrites(ctx, windowedWriteCount, testWindowSize)
		f.requireSentCount(2)
		run(f)
	})
}

func TestWindowHoldsUntilAReplyShowsNoQueue(t *testing.T) {
	runWindowTest(t, func(f *windowFixture) {
		time.Sleep(f.maxIdleLatency)
		f.deliverReply(0, reply{})
		f.requireSentCount(3)
		f.deliverReply(1, reply{})
		f.requireSentCount(4)
		time.Sleep(f.maxIdleLatency - 1)
		f.deliverReply(4, reply{}) // The third write follows a close and an open.
		f.requireSentCount(windowedWriteCount)
	})
}

func TestOnlyBatchesWithoutAWindowOvertakeAWindowedBatch(t *testing.T) {
	runWindowTest(t, func(f *windowFixture) {
		f.startWrites(f.t.Context(), 1, testWindowSize)
		f.requireSentCount(2)
		f.startWrites(f.t.Context(), 1, 0)
		f.requireSentCount(3)

		time.Sleep(f.maxIdleLatency)
		f.deliverReply(0, reply{})
		f.requireSentCount(4)
		f.startWrites(f.t.Context(), 1, 0)
		f.requireSentCount(4) // The file is open.
	})
}

func TestConcurrentBatchesShareAWriteWithASmallUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &windowFixture{session: newSession(transport.Options{}), t: t}
		defer f.closeWithError(net.ErrClosed)
		for _, windowSize := range []int{0, testWindowSize, 0} {
			f.startWrites(t.Context(), 1, windowSize)
		}
		synctest.Wait()
		go f.sendBatches(f)
		if f.requireSentCount(3); f.channelWriteCount.Load() != 1 {
			t.Errorf("the batches took %d writes to the channel; expected 1", f.channelWriteCount.Load())
		}
	})
}

// The rest of the batch closes its handle.
func TestCancelledWindowedBatchIsSentCompletely(t *testing.T) {
	runWindowTest(t, func(f *windowFixture) {
		f.cancel()
		f.requireSentCount(windowedWriteCount)
	})
}

func TestConcurrentWindowedAppendsReachTheirOwnFiles(t *testing.T) {
	directory := t.TempDir()
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, directory, nil)
	var writers sync.WaitGroup
	for index := range 6 {
		writers.Go(func() {
			source := rand.NewChaCha8([32]byte{byte(index)})
			random, name := rand.New(source), fmt.Sprint(index)
			var expected []byte
			for range 20 {
				request := transport.Request{
					Operation: transport.OperationAppend, Path: name, Data: make([]byte, 1+random.IntN(60_000)), IsBulk: true,
					WindowSize: 5000 * random.IntN(3), MustExist: random.IntN(4) == 0,
				}
				_, _ = source.Read(request.Data) // It never fails.
				var expectedErr error
				if request.MustExist {
					request.Path, expectedErr = "missing", fs.ErrNotExist
				} else {
					expected = append(expected, request.Data...)
				}
				if _, err := client.RunPipeline(t.Context(), []transport.Request{request}); !errors.Is(err, expectedErr) {
					t.Errorf("append to %s returned %v; expected %v", request.Path, err, expectedErr)
				}
			}
			if content, err := os.ReadFile(filepath.Join(directory, name)); err != nil || !bytes.Equal(content, expected) {
				t.Errorf("file %s has %d bytes, which differ from the expected %d; error = %v", name, len(content), len(expected), err)
			}
		})
	}
	writers.Wait()
}

func TestReplyToALaterRequestRevealsALostOne(t *testing.T) {
	runWindowTest(t, func(f *windowFixture) {
		f.hasPredictableHandles = true
		answerPing := func() {
			f.startWrites(f.t.Context(), 1, 0)
			synctest.Wait()
			f.deliverReply(f.nextID-1, reply{})
			synctest.Wait()
		}
		if answerPing(); f.lifetime.Err() != nil {
			f.t.Fatal("a request that overtook a windowed batch closed the session")
		}
		f.deliverReply(0, reply{})
		f.requireSentCount(windowedWriteCount + 1)
		if answerPing(); f.lifetime.Err() == nil {
			f.t.Error("the session is open, although earlier requests have no reply")
		}
	})
}
