package reliable

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

const testLatency = 40 * time.Millisecond

// scriptedServer answers the requests of one test. The tests run on synctest's simulated clock.
type scriptedServer struct {
	transport.Transport
	read   func(ctx context.Context, offset, length int64) ([]byte, error)
	append func(ctx context.Context) error
	size   atomic.Int64
	// statErr, if not nil, is the result of every Stat.
	statErr error
}

func (s *scriptedServer) Read(ctx context.Context, _ string, offset, length int64) ([]byte, error) {
	return s.read(ctx, offset, length)
}

func (s *scriptedServer) Append(ctx context.Context, _ string, _ []byte) error { return s.append(ctx) }

func (s *scriptedServer) Stat(ctx context.Context, _ string) (transport.FileInfo, error) {
	return transport.FileInfo{Size: s.size.Load()}, errors.Join(s.statErr, Sleep(ctx, testLatency))
}

func newTestClient(t *testing.T, server *scriptedServer) *Client {
	client, err := New(Config{
		Dial:         func(func(int)) (transport.Transport, error) { return server, nil },
		RetryTimeout: 30 * time.Second, Latency: testLatency,
		DrawDuration: func(limit time.Duration) time.Duration { return limit / 2 },
	})
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func TestReadOutcomes(t *testing.T) {
	hang := func(ctx context.Context) error { return Sleep(ctx, time.Hour) }
	for name, test := range map[string]struct {
		fail          func(context.Context) error
		failureCount  int64
		expected      error
		expectedCount int64 // 0 is any
	}{
		"aborts are retried":          {func(context.Context) error { return io.ErrUnexpectedEOF }, 6, nil, 7},
		"a stall is hedged":           {hang, 1, nil, 2},
		"an answer is not retried":    {func(context.Context) error { return fs.ErrNotExist }, 1, fs.ErrNotExist, 1},
		"lasting refusals time out":   {func(context.Context) error { return transport.ErrNoConnection }, 1000, failure.ErrUnreachable, 0},
		"a lasting silence times out": {hang, 1000, failure.ErrUnreachable, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var count atomic.Int64
			client := newTestClient(t, &scriptedServer{read: func(ctx context.Context, _, _ int64) ([]byte, error) {
				if count.Add(1) <= test.failureCount {
					return nil, test.fail(ctx)
				}
				return nil, nil
			}})
			_, err := client.Read(t.Context(), "file", 0, 1)
			if !errors.Is(err, test.expected) || (test.expectedCount > 0 && count.Load() != test.expectedCount) || count.Load() > 100 {
				t.Errorf("%s: %v after %d requests", name, err, count.Load())
			}
		})
	}
}

func TestInterruptedReadIsContinued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const content = "0123456789"
		client := newTestClient(t, &scriptedServer{read: func(_ context.Context, offset, length int64) ([]byte, error) {
			if length > 3 {
				return []byte(content[offset:][:3]), io.ErrUnexpectedEOF
			}
			return []byte(content[offset:][:length]), nil
		}})
		if data, err := client.ReadImmutable(t.Context(), "file", 1, 9); err != nil || string(data) != content[1:] {
			t.Errorf("ReadImmutable = %q, %v", data, err)
		}
	})
}

func TestAppendIsAbandonedOnlyIfTheFileStopsGrowing(t *testing.T) {
	for _, stalledAt := range []int64{0, 500, 1000, 1001} {
		synctest.Test(t, func(t *testing.T) {
			server := &scriptedServer{}
			server.append = func(ctx context.Context) error {
				for size := range int64(1001) { // 100 s in all, far beyond the retry timeout
					if server.size.Store(size); size == stalledAt {
						return Sleep(ctx, time.Hour)
					}
					time.Sleep(100 * time.Millisecond)
				}
				return nil
			}
			_, err := newTestClient(t, server).AppendMonitored(t.Context(), newAppendPipeline(1000), &atomic.Int64{}, 0)
			if isStalled := stalledAt <= 1000; isStalled != errors.Is(err, errStalled) || (!isStalled && err != nil) {
				t.Errorf("stall at %d of 1000 bytes: %v", stalledAt, err)
			}
		})
	}
}

func newAppendPipeline(byteCount int) []transport.Request {
	return []transport.Request{{Operation: transport.OperationAppend, Path: "file", Data: make([]byte, byteCount)}}
}
