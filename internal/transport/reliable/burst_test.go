package reliable

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// The suspect reports the loss of a later segment after 70 and 1,100 ms.
func TestStandbyGetsNoEarlyPingWhileThePairIsLoaded(t *testing.T) {
	const queueTime, usualTime = 700 * millisecond, 50 * millisecond
	for name, test := range map[string]struct {
		// The other server's request precedes that of the suspect by peerLead, and is answered after peerTime.
		peerLead, peerTime, stallDuration time.Duration
		expectedElapsed                   time.Duration
		expectedRetries                   int64
	}{
		"black hole beside a quick server":     {2 * usualTime, usualTime, forever, 70 * millisecond, 1},
		"queue in front of both servers":       {0, queueTime, queueTime, queueTime, 0},
		"queue after a late reply":             {queueTime + usualTime, queueTime, queueTime, queueTime, 0},
		"black hole during a queue":            {0, queueTime, forever, 1100 * millisecond, 1},
		"black hole long after the late reply": {time.Minute, queueTime, forever, 70 * millisecond, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			peerConnection := &slowConnection{replyTime: test.peerTime}
			peer, err := New(Config{Dial: peerConnection.dial, IsSerial: true, RetryTimeout: testRetryTimeout, Latency: testLatency, DrawDuration: rand.N[time.Duration]})
			if err != nil {
				t.Fatal(err)
			}
			suspect := &scriptedSuspect{keptConnection: keptConnection{stallDuration: test.stallDuration}, lossTimes: []time.Duration{70 * millisecond, 1100 * millisecond}}
			client, _ := newRaceClient(t, testLatency, suspect, &scriptedStandby{pingTimes: []time.Duration{testLatency}})
			client.recordPeerWait(peer)
			peerErr := make(chan error)
			go func() { peerErr <- peer.Mkdir(t.Context(), "lock") }()
			time.Sleep(test.peerLead + millisecond)
			start := time.Now()
			err = client.Mkdir(t.Context(), "lock")
			elapsed, retries := time.Since(start), client.GetCounters().Retries
			if err = errors.Join(err, <-peerErr); err != nil || retries != test.expectedRetries || elapsed != test.expectedElapsed {
				t.Errorf("%s: Mkdir returned %v after %s and %d retries, expected %s and %d", name, err, elapsed, retries, test.expectedElapsed, test.expectedRetries)
			}
		})
	}
}

// slowConnection answers each write after replyTime.
type slowConnection struct {
	keptConnection
	replyTime time.Duration
	onReceive func(int)
}

func (c *slowConnection) dial(onReceive func(int)) (transport.Transport, error) {
	c.onReceive = onReceive
	return c, nil
}

func (c *slowConnection) Mkdir(ctx context.Context, _ string) error {
	err := Sleep(ctx, c.replyTime)
	c.onReceive(0)
	return err
}
