package sshconn

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/ssh"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/tcp"
)

// muteConnection counts keepalives, and answers none.
type muteConnection struct {
	ssh.Conn
	closed       <-chan struct{}
	requestCount atomic.Int64
}

func (c *muteConnection) SendRequest(string, bool, []byte) (bool, []byte, error) {
	c.requestCount.Add(1)
	<-c.closed
	return false, nil, nil
}

func TestKernelStateBecomesSignals(t *testing.T) {
	const queueLength = 1 << 20
	var hasSentRequest atomic.Bool
	unacknowledged := []transport.Signal{transport.SignalUnacknowledged}
	for name, test := range map[string]struct {
		getState func(elapsed time.Duration, keepaliveCount int64) tcp.SendState
		expected []transport.Signal
	}{
		"loss during an upload": {func(time.Duration, int64) tcp.SendState {
			return tcp.SendState{QueueLength: queueLength, ExpectsAcknowledgement: true}
		}, unacknowledged},
		"loss after the first keepalive": {func(_ time.Duration, keepaliveCount int64) tcp.SendState {
			return tcp.SendState{ExpectsAcknowledgement: keepaliveCount > 1}
		}, unacknowledged},
		"loss that ends": {func(elapsed time.Duration, _ int64) tcp.SendState {
			return tcp.SendState{ExpectsAcknowledgement: elapsed < time.Second}
		}, []transport.Signal{transport.SignalUnacknowledged, transport.SignalAlive}},
		"loss behind a queue": {func(time.Duration, int64) tcp.SendState {
			return tcp.SendState{ExpectsAcknowledgement: true, RoundTripBound: time.Second}
		}, unacknowledged},
		"queue that ends": {func(elapsed time.Duration, _ int64) tcp.SendState {
			return tcp.SendState{ExpectsAcknowledgement: elapsed < 900*time.Millisecond, RoundTripBound: time.Second}
		}, nil},
		"slow upload": {func(time.Duration, int64) tcp.SendState {
			return tcp.SendState{QueueLength: queueLength, ExpectsAcknowledgement: true, LastAcknowledgement: time.Now()}
		}, []transport.Signal{transport.SignalTransfer}},
		"acknowledged pings": {func(time.Duration, int64) tcp.SendState {
			return tcp.SendState{QueueLength: 200, ExpectsAcknowledgement: true, LastAcknowledgement: time.Now()}
		}, nil},
		"request after the last keepalive": {func(elapsed time.Duration, _ int64) tcp.SendState {
			return tcp.SendState{ExpectsAcknowledgement: elapsed > 2*time.Second && !hasSentRequest.Swap(true)}
		}, nil},
		"closed window": {func(time.Duration, int64) tcp.SendState { return tcp.SendState{QueueLength: queueLength} }, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			var signals []transport.Signal
			server, start := &muteConnection{closed: ctx.Done()}, time.Now()
			c := &Connection{Conn: server, onSignal: func(signal transport.Signal) { signals = append(signals, signal) }}
			c.isLoggedIn.Store(true)
			c.SetWaiting(true)
			c.watchSocket(ctx, func() tcp.SendState {
				state := test.getState(time.Since(start), server.requestCount.Load())
				state.RoundTripBound += 80 * time.Millisecond
				return state
			})
			if signals = slices.Compact(signals); !slices.Equal(signals, test.expected) {
				t.Errorf("%s: the signals are %v, expected %v", name, signals, test.expected)
			}
		})
	}
}

func TestOnlyAConnectionWithoutAnyAcknowledgementIsDialedAgain(t *testing.T) {
	for _, test := range []struct{ isAcknowledged, hasReceived, expected bool }{{false, false, true}, {true, false, false}, {false, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			c := &Connection{onSignal: func(transport.Signal) {}}
			c.hasReceived.Store(test.hasReceived)
			c.SetWaiting(true)
			c.watchSocket(ctx, func() tcp.SendState {
				return tcp.SendState{ExpectsAcknowledgement: !test.isAcknowledged, RoundTripBound: 120 * time.Millisecond}
			})
			if c.isIgnored.Load() != test.expected {
				t.Errorf("isIgnored = %t in the case %+v", c.isIgnored.Load(), test)
			}
		})
	}
}

func TestLossIsRepeatedOnlyForALaterSegment(t *testing.T) {
	const retransmissionTime = time.Second
	for duration, expectedCount := range map[time.Duration]int{retransmissionTime: 1, 3 * retransmissionTime: 2} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			signalCount, start := 0, time.Now()
			server := &muteConnection{closed: ctx.Done()}
			c := &Connection{Conn: server, onSignal: func(transport.Signal) { signalCount++ }}
			c.isLoggedIn.Store(true)
			c.SetWaiting(true)
			c.watchSocket(ctx, func() tcp.SendState {
				state := tcp.SendState{QueueLength: 100, ExpectsAcknowledgement: true, RoundTripBound: 80 * time.Millisecond, LastSend: start}
				if time.Since(start) > retransmissionTime {
					state.LastSend = start.Add(retransmissionTime)
				}
				return state
			})
			if keepaliveCount := server.requestCount.Load(); signalCount != expectedCount || keepaliveCount != 2 {
				t.Errorf("%d signals and %d keepalives in %s, expected %d and 2", signalCount, keepaliveCount, duration, expectedCount)
			}
		})
	}
}
