package reliable

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// stallingServer answers size checks, without a call of onReceive, unless isStalled is set.
type stallingServer struct {
	transport.Transport
	isStalled atomic.Bool
}

func (s *stallingServer) Stat(ctx context.Context, _ string) (transport.FileInfo, error) {
	if s.isStalled.Load() {
		<-ctx.Done()
	}
	return transport.FileInfo{}, Sleep(ctx, testLatency)
}

func TestMonitorsNeverGiveUpBothServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var servers [2]stallingServer
		var clients [2]*Client
		for index := range clients {
			clients[index] = newTestClient(t, nil)
			clients[index].current.transport = &servers[index]
		}
		var results [2]error
		var monitors sync.WaitGroup
		for index := range clients {
			monitor := Monitor{Server: clients[index], Peer: clients[1-index], HasPeerFailed: func() bool { return false }}
			monitors.Go(func() {
				results[index] = monitor.Run(t.Context(), func(ctx context.Context) error {
					// A system call that cannot be cancelled. Server 1's ends last, as HasPeerFailed applies after it.
					time.Sleep(time.Minute + time.Duration(index)*time.Second)
					return ctx.Err()
				})
			})
		}
		time.Sleep(20 * time.Second)
		servers[1].isStalled.Store(true)
		time.Sleep(20 * time.Second)
		servers[1].isStalled.Store(false)
		servers[0].isStalled.Store(true)
		monitors.Wait()
		if results[0] != nil || !errors.Is(results[1], failure.ErrUnreachable) {
			t.Errorf("results = %v, expected only the server that stalled first to fail", results)
		}
	})
}

func TestRequestWaitsWhileOthersProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 100
		var isFirstComplete atomic.Bool
		// Each connection lasts a second, and delivers one byte of the first read.
		client := newTestClient(t, &scriptedServer{read: func(_ context.Context, offset, _ int64) ([]byte, error) {
			time.Sleep(time.Second)
			if offset < size || isFirstComplete.Load() {
				return []byte{0}, errors.New("reset")
			}
			return nil, errors.New("reset")
		}})
		go func() {
			_, err := client.ReadImmutable(t.Context(), "file", 0, size)
			isFirstComplete.Store(err == nil)
		}()
		if _, err := client.ReadImmutable(t.Context(), "file", size, 1); err != nil {
			t.Error(err)
		}
	})
}
