package sshconn

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/tcp"
)

// newSlowEstimate returns the state of a path of 40 ms, for which TCP still estimates the queue of a slow phase.
func newSlowEstimate(isUnacknowledged bool) tcp.SendState {
	return tcp.SendState{ExpectsAcknowledgement: isUnacknowledged, RoundTripBound: 2 * time.Second, MinRoundTripTime: 40 * time.Millisecond}
}

// One request is acknowledged after 0.5 s, and after idleTime the next one never is.
func TestLossTimeoutUsesOnlyARecentQueue(t *testing.T) {
	const idleDetectionTime = 3 * minCheckInterval
	for name, test := range map[string]struct {
		idleTime, expected time.Duration
		hasStandby         bool
	}{
		"long after the queue":              {15 * time.Second, idleDetectionTime, false},
		"soon after the queue":              {time.Second, minCheckInterval + 2*time.Second, false},
		"soon after it, with a standby":     {time.Second, idleDetectionTime, true},
		"directly after it, with a standby": {0, minCheckInterval + 10*minCheckInterval*3/2, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			lossTimes := make(chan time.Time, 100)
			c := &Connection{Conn: &muteConnection{closed: ctx.Done()}, waitStarted: make(chan struct{}, 1), onSignal: func(signal transport.Signal) {
				if signal == transport.SignalUnacknowledged {
					lossTimes <- time.Now()
				}
			}}
			c.SetStandbyCheck(func() bool { return test.hasStandby })
			c.SetWaiting(true) // Without a login it sends no keepalive, whose reply would be outstanding.
			c.hasReceived.Store(true)
			go c.watchSocket(ctx, func() tcp.SendState { return newSlowEstimate(true) })
			time.Sleep(500 * time.Millisecond)
			c.silenceStart.Store(new(time.Now()))
			c.sendSignal(transport.SignalAlive)
			c.SetWaiting(false)
			time.Sleep(test.idleTime)
			for len(lossTimes) > 0 {
				<-lossTimes
			}
			c.SetWaiting(true)
			if start := time.Now(); (<-lossTimes).Sub(start) != test.expected {
				t.Errorf("%s: the loss was reported after %s, expected %s", name, time.Since(start), test.expected)
			}
		})
	}
}

// The kernel acknowledges for 3 s, while sshd is too busy to answer a keepalive.
func TestBlackHoleIsReportedWhileSSHDIsStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const faultTime, maxProbeCount = 3 * time.Second, 20
		ctx, cancel := context.WithTimeout(t.Context(), faultTime+2*time.Second)
		defer cancel()
		server, start, hasReportedLoss := &muteConnection{closed: ctx.Done()}, time.Now(), false
		c := &Connection{Conn: server, onSignal: func(signal transport.Signal) { hasReportedLoss = signal == transport.SignalUnacknowledged }}
		c.isLoggedIn.Store(true)
		c.SetWaiting(true)
		var acknowledgedCount int64
		c.watchSocket(ctx, func() tcp.SendState {
			if time.Since(start) >= faultTime {
				acknowledgedCount = cmp.Or(acknowledgedCount, server.requestCount.Load())
			}
			isLost := acknowledgedCount > 0 && server.requestCount.Load() > acknowledgedCount
			return tcp.SendState{ExpectsAcknowledgement: isLost, RoundTripBound: 80 * time.Millisecond}
		})
		if !hasReportedLoss || acknowledgedCount > maxProbeCount {
			t.Errorf("hasReportedLoss = %t after %d probes, expected true after at most %d", hasReportedLoss, acknowledgedCount, maxProbeCount)
		}
	})
}

func TestLostRequestIsTimedFromItsSegmentOnlyWithAStandby(t *testing.T) {
	for hasStandby, expected := range map[bool]time.Duration{true: 2 * minCheckInterval, false: 3 * minCheckInterval} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			start := time.Now()
			c := &Connection{onSignal: func(transport.Signal) { cancel() }}
			c.SetStandbyCheck(func() bool { return hasStandby })
			c.SetWaiting(true)
			c.watchSocket(ctx, func() tcp.SendState { return tcp.SendState{ExpectsAcknowledgement: true, LastSend: start} })
			if time.Since(start) != expected {
				t.Errorf("with hasStandby = %t, the loss was reported after %s, expected %s", hasStandby, time.Since(start), expected)
			}
		})
	}
}
