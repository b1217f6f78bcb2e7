package sshconn

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/tcp"
)

// One reply takes 0.4 s. After idleTime, the kernel acknowledges everything of the next wait, and sshd answers nothing for 0.4 s.
func TestSlowReplySpacesOnlyTheProbesThatFollowItSoon(t *testing.T) {
	const replyTime = 400 * time.Millisecond
	for idleTime, expected := range map[time.Duration]int64{0: 1, time.Minute: 5} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*replyTime+idleTime)
			defer cancel()
			server := &muteConnection{closed: ctx.Done()}
			c := &Connection{Conn: server, onSignal: func(transport.Signal) {}}
			c.isLoggedIn.Store(true)
			c.SetWaiting(true)
			time.Sleep(replyTime)
			c.recordReceipt()
			c.SetWaiting(false)
			time.Sleep(idleTime)
			c.SetWaiting(true)
			c.watchSocket(ctx, func() tcp.SendState { return tcp.SendState{RoundTripBound: 80 * time.Millisecond} })
			if probeCount := server.requestCount.Load(); probeCount != expected {
				t.Errorf("%d probes after an idle time of %s, expected %d", probeCount, idleTime, expected)
			}
		})
	}
}

// Nothing is acknowledged, and TCP sends one more segment at sendTime.
func TestLaterSegmentOfALongStallGetsMoreTime(t *testing.T) {
	const transitStart = minCheckInterval
	for sendTime, expected := range map[time.Duration]time.Duration{
		transitStart + 100*time.Millisecond: 2 * minCheckInterval * 3 / 4,
		transitStart + 900*time.Millisecond: 300 * time.Millisecond,
		transitStart + 4*time.Second:        maxRepeatedLossTimeout,
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			lastSend, lossCount := time.Now().Add(sendTime), 0
			c := &Connection{onSignal: func(transport.Signal) {
				if lossCount++; lossCount == 2 {
					cancel()
				}
			}}
			c.hasReceived.Store(true)
			c.SetWaiting(true)
			c.watchSocket(ctx, func() (state tcp.SendState) {
				if state.ExpectsAcknowledgement = true; !time.Now().Before(lastSend) {
					state.LastSend = lastSend
				}
				return state
			})
			if time.Since(lastSend) != expected {
				t.Errorf("the segment of %s was reported as lost after %s, expected %s", sendTime, time.Since(lastSend), expected)
			}
		})
	}
}
