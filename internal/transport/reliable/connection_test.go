package reliable

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

const testRetryTimeout = 30 * time.Second

// serialServer models an SFTP server with one file, on synctest's simulated clock.
type serialServer struct {
	syncTime time.Duration
	// isDown suppresses the handshake, which otherwise precedes a connection's first request.
	isDown bool
	// killsConnection reports whether the numbered request, counted from 0, makes its connection unresponsive.
	killsConnection func(requestNumber int64) bool

	requestCount, fileSize, dialCount, openCount atomic.Int64
}

type serialConnection struct {
	transport.Transport
	server    *serialServer
	onReceive func(int)

	mutex     sync.Mutex
	busyUntil time.Time
}

func (c *serialConnection) sendRequest(ctx context.Context, duration time.Duration, appendedSize int) error {
	const never = 24 * time.Hour
	c.mutex.Lock()
	if c.busyUntil.IsZero() && !c.server.isDown {
		c.onReceive(0)
	}
	queueTime := max(time.Until(c.busyUntil), 0)
	canFail := queueTime < never/2 && c.server.killsConnection != nil
	if canFail && c.server.killsConnection(c.server.requestCount.Add(1)-1) {
		queueTime = never
	}
	c.busyUntil = time.Now().Add(queueTime + duration)
	c.mutex.Unlock()
	if err := Sleep(ctx, queueTime); err != nil {
		return err
	}
	c.server.fileSize.Add(int64(appendedSize))
	if err := Sleep(ctx, duration+testLatency); err != nil {
		return err
	}
	c.onReceive(0)
	return nil
}

func (c *serialConnection) Stat(ctx context.Context, _ string) (transport.FileInfo, error) {
	err := c.sendRequest(ctx, 0, 0)
	return transport.FileInfo{Size: c.server.fileSize.Load()}, err
}

func (c *serialConnection) Append(ctx context.Context, _ string, data []byte) error {
	return c.sendRequest(ctx, c.server.syncTime, len(data))
}

func (c *serialConnection) Mkdir(ctx context.Context, _ string) error {
	return c.sendRequest(ctx, c.server.syncTime, 0)
}

func (c *serialConnection) Close() error {
	c.server.openCount.Add(-1)
	return nil
}

func newSerialClient(t *testing.T, server *serialServer) *Client {
	client, err := New(Config{
		Dial: func(onReceive func(int)) (transport.Transport, error) {
			server.dialCount.Add(1)
			server.openCount.Add(1)
			return &serialConnection{server: server, onReceive: onReceive}, nil
		},
		RetryTimeout: testRetryTimeout, Latency: testLatency, IsSerial: true,
		DrawDuration: func(limit time.Duration) time.Duration { return limit / 2 },
	})
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func appendUntilAcknowledged(ctx context.Context, client *Client, server *serialServer) error {
	backoff := client.StartBackoff()
	for attemptCount := 0; ; attemptCount++ {
		var startSize atomic.Int64
		startSize.Store(server.fileSize.Load())
		_, err := client.AppendMonitored(ctx, newAppendPipeline(100), &startSize, attemptCount)
		if err == nil {
			return nil
		}
		if err := backoff.Wait(ctx, err); err != nil {
			return err
		}
	}
}

func newTestMonitor(t *testing.T, client *Client) Monitor {
	peer := newSerialClient(t, &serialServer{})
	return Monitor{Server: client, Peer: peer, HasPeerFailed: func() bool { return false }}
}

// runMonitoredWorkload sends the kinds of request of a push to server, whose peer works.
func runMonitoredWorkload(t *testing.T, server *serialServer) error {
	client := newSerialClient(t, server)
	monitor := newTestMonitor(t, client)
	err := monitor.Run(t.Context(), func(ctx context.Context) (err error) {
		for round := 0; round < 5 && err == nil; round++ {
			if _, err = client.Stat(ctx, "file"); err == nil {
				err = appendUntilAcknowledged(ctx, client, server)
			}
			if err == nil {
				err = client.Mkdir(ctx, "lock")
			}
		}
		return err
	})
	if openCount := server.openCount.Load(); openCount != 1 {
		t.Errorf("%d connections are open, expected 1", openCount)
	}
	return err
}

func TestDeadConnectionsAreNotADeadServer(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			isFatal := map[int64]bool{random.Int64N(15): true, random.Int64N(15): true}
			if seed%2 == 0 {
				isFatal = map[int64]bool{int64(seed / 2 % 15): true, int64(seed/2%15) + 1: true}
			}
			server := &serialServer{killsConnection: func(number int64) bool { return isFatal[number] }}
			if err := runMonitoredWorkload(t, server); err != nil || server.dialCount.Load() != int64(1+len(isFatal)) {
				t.Errorf("failures at %v: %v after %d connections", isFatal, err, server.dialCount.Load())
			}
		})
	}
}

func TestSlowSyncIsNotAFailure(t *testing.T) {
	for _, syncTime := range []time.Duration{3 * time.Second, 7 * time.Second, 14 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			server := &serialServer{syncTime: syncTime}
			if err := runMonitoredWorkload(t, server); err != nil || server.dialCount.Load() > 5 {
				t.Errorf("fsync of %s: %v after %d connections", syncTime, err, server.dialCount.Load())
			}
		})
	}
}

func TestFailedSerialServerIsDetected(t *testing.T) {
	killsAll := func(int64) bool { return true }
	for name, test := range map[string]struct {
		server  *serialServer
		maxTime time.Duration
	}{
		"no connection responds": {&serialServer{isDown: true, killsConnection: killsAll}, 6 * time.Second},
		"fsync never returns":    {&serialServer{syncTime: time.Hour}, 2 * testRetryTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			err := runMonitoredWorkload(t, test.server)
			dialCount := test.server.dialCount.Load()
			if !errors.Is(err, failure.ErrUnreachable) || time.Since(start) > test.maxTime || dialCount > 6 {
				t.Errorf("%s: %v after %s and %d connections", name, err, time.Since(start), dialCount)
			}
		})
	}
}

func TestFailureNamesTheLastTransientError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handshakeErr := errors.New("closed before the handshake")
		server := &scriptedServer{statErr: handshakeErr, read: func(context.Context, int64, int64) ([]byte, error) {
			return nil, handshakeErr
		}}
		client := newTestClient(t, server)
		monitor := newTestMonitor(t, client)
		err := monitor.Run(t.Context(), func(ctx context.Context) error {
			_, err := client.Read(ctx, "file", 0, 1)
			return err
		})
		if !strings.HasSuffix(fmt.Sprint(err), "answers; the last error was: closed before the handshake") {
			t.Errorf("error is %v", err)
		}
	})
}

func TestOnlyLastingWriteFailuresAreAFullQuota(t *testing.T) {
	for failureCount, expected := range map[int]error{6: nil, 1000: transport.ErrNoSpace} {
		synctest.Test(t, func(t *testing.T) {
			attemptCount := 0
			_, err := Run(t.Context(), newTestClient(t, &scriptedServer{}), Request{IsWrite: true},
				func(context.Context) (bool, error) {
					attemptCount++
					if attemptCount <= failureCount {
						return false, transport.ErrWriteFailed
					}
					return true, nil
				})
			if !errors.Is(err, expected) || attemptCount > 12 {
				t.Errorf("%d failures: %v after %d attempts, expected %v", failureCount, err, attemptCount, expected)
			}
		})
	}
}

func TestStalledReadsAreHedgedWhenEverySlotIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount = 3
		var isStalled sync.Map
		var activeCount atomic.Int64
		client := newTestClient(t, &scriptedServer{read: func(ctx context.Context, offset, _ int64) ([]byte, error) {
			defer activeCount.Add(-1)
			if count := activeCount.Add(1); count > 2*slotCount {
				t.Errorf("%d requests are in progress, expected at most %d", count, 2*slotCount)
			}
			if _, isHedge := isStalled.LoadOrStore(offset, true); isHedge {
				return nil, nil
			}
			return nil, Sleep(ctx, time.Hour)
		}})
		client.readSlots = make(chan struct{}, slotCount)
		var readers sync.WaitGroup
		for offset := range int64(10) {
			readers.Go(func() {
				if _, err := client.ReadImmutable(t.Context(), "file", offset, 1); err != nil {
					t.Error(err)
				}
			})
		}
		readers.Wait()
	})
}
