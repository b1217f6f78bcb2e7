package reliable

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

const millisecond = time.Millisecond

// scriptedStandby is a kept connection whose path has a round trip of testLatency without a queue.
type scriptedStandby struct {
	keptConnection
	onReceive func(int)
	// pingTimes are the durations of its pings. The last applies to all later ones.
	pingTimes []time.Duration
	// reportsLoss makes its first ping unacknowledged.
	reportsLoss bool
	isClosed    atomic.Bool
}

func (c *scriptedStandby) GetRoundTripTime() time.Duration { return testLatency }

func (c *scriptedStandby) Close() error {
	c.isClosed.Store(true)
	return nil
}

func (c *scriptedStandby) Ping(ctx context.Context, _ int) error {
	if c.onSignal(transport.SignalReady); c.reportsLoss {
		c.reportsLoss = false
		c.onSignal(transport.SignalUnacknowledged)
	}
	pingTime := c.pingTimes[0]
	c.pingTimes = c.pingTimes[min(len(c.pingTimes)-1, 1):]
	err := Sleep(ctx, pingTime)
	if err == nil {
		c.onReceive(0)
	}
	return err
}

// scriptedSuspect is a kept connection whose write is unacknowledged from its start, and returns err after stallDuration.
type scriptedSuspect struct {
	keptConnection
	// lossTimes are those at which it reports the loss of a later segment.
	lossTimes []time.Duration
	err       error
	// reconnect is the write that follows err.
	reconnect  func(context.Context) error
	hasStalled bool
}

func (c *scriptedSuspect) Mkdir(ctx context.Context, path string) error {
	if c.hasStalled {
		return c.reconnect(ctx)
	}
	c.hasStalled = true
	for _, lossTime := range c.lossTimes {
		defer time.AfterFunc(lossTime, func() { c.onSignal(transport.SignalUnacknowledged) }).Stop()
	}
	return errors.Join(c.keptConnection.Mkdir(ctx, path), c.err)
}

// newRaceClient returns a client whose connections are suspect, standby, and then logins that never end.
func newRaceClient(t *testing.T, storedLatency time.Duration, suspect transport.Transport, standby *scriptedStandby) (_ *Client, dialCount *atomic.Int64) {
	dialCount = new(atomic.Int64)
	client, err := New(Config{
		Dial: func(onReceive func(int)) (transport.Transport, error) {
			switch dialCount.Add(1) {
			case 1:
				return suspect, nil
			case 2:
				standby.onReceive = onReceive
				return standby, nil
			}
			return &scriptedStandby{pingTimes: []time.Duration{forever}}, nil
		},
		IsSerial: true, RetryTimeout: testRetryTimeout, Latency: storedLatency, DrawDuration: rand.N[time.Duration],
	})
	if err != nil {
		t.Fatal(err)
	}
	return client, dialCount
}

func TestLatestPingDecidesWhetherALossShowsADeadConnection(t *testing.T) {
	durations := func(values ...time.Duration) []time.Duration {
		for index := range values {
			values[index] *= millisecond
		}
		return values
	}
	for name, test := range map[string]struct {
		pingTimes, lossTimes         []time.Duration
		stallDuration, storedLatency time.Duration
		isStandbyUnacknowledged      bool
		expectedElapsed              time.Duration
		expectedRetries              int64
	}{
		"black hole on an idle path": {
			pingTimes: durations(40), lossTimes: durations(70), stallDuration: forever,
			expectedElapsed: 70 * millisecond, expectedRetries: 1,
		},
		"black hole after the queue has drained": {
			pingTimes: durations(800, 40), lossTimes: durations(70, 900), stallDuration: forever,
			expectedElapsed: 900 * millisecond, expectedRetries: 1,
		},
		"black hole in a long backoff": {
			pingTimes: durations(340, 40), lossTimes: durations(70), stallDuration: forever,
			expectedElapsed: 780 * millisecond, expectedRetries: 1,
		},
		"black hole behind a lasting queue": {
			pingTimes: durations(300), lossTimes: durations(70), stallDuration: forever,
			expectedElapsed: 950 * millisecond, expectedRetries: 1,
		},
		"standby that loses its ping in the same queue": {
			pingTimes: durations(400, 40), lossTimes: durations(70, 500), stallDuration: forever, isStandbyUnacknowledged: true,
			expectedElapsed: 500 * millisecond, expectedRetries: 1,
		},
		"retransmission after a freeze": {
			pingTimes: durations(1000, 40), lossTimes: durations(70, 300, 780), stallDuration: 1720 * millisecond,
			expectedElapsed: 1720 * millisecond,
		},
		"freeze that follows a queue": {
			pingTimes: durations(200, 1000, 40), lossTimes: durations(70, 300, 780), stallDuration: 1720 * millisecond,
			expectedElapsed: 1720 * millisecond,
		},
		"acknowledgement just before the reply to the ping": {
			pingTimes: durations(100), lossTimes: durations(70), stallDuration: 140 * millisecond,
			expectedElapsed: 140 * millisecond,
		},
		"latency that was stored during a storm": {
			pingTimes: durations(300), lossTimes: durations(70, 370), stallDuration: 600 * millisecond, storedLatency: 700 * millisecond,
			expectedElapsed: 600 * millisecond,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			suspect := &scriptedSuspect{keptConnection: keptConnection{stallDuration: test.stallDuration}, lossTimes: test.lossTimes}
			standby := &scriptedStandby{pingTimes: test.pingTimes, reportsLoss: test.isStandbyUnacknowledged}
			client, _ := newRaceClient(t, max(test.storedLatency, testLatency), suspect, standby)
			start := time.Now()
			err := client.Mkdir(t.Context(), "lock")
			if retries := client.GetCounters().Retries; err != nil || retries != test.expectedRetries || time.Since(start) != test.expectedElapsed {
				t.Errorf("%s: Mkdir returned %v after %s and %d retries, expected %s and %d",
					name, err, time.Since(start), retries, test.expectedElapsed, test.expectedRetries)
			}
		})
	}
}

// The first connection recovers after 3 s. A third one means that the standby was closed although it had answered.
func TestStandbyThatHasAnsweredSlowlyIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		standby := &scriptedStandby{pingTimes: []time.Duration{500 * millisecond}}
		client, dialCount := newRaceClient(t, testLatency, &keptConnection{stallDuration: 3 * time.Second}, standby)
		if err := client.Mkdir(t.Context(), "lock"); err != nil || dialCount.Load() != 2 {
			t.Errorf("Mkdir returned %v after dialing %d standbys, expected 1", err, dialCount.Load()-1)
		}
	})
}

// A second request keeps the connection in use, as the reads beside an upload do.
func TestResetDuringARaceReleasesTheStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		standby := &scriptedStandby{pingTimes: []time.Duration{testLatency}}
		suspect := &scriptedSuspect{keptConnection: keptConnection{stallDuration: 200 * millisecond}, err: errors.New("connection reset")}
		suspect.reconnect = func(context.Context) error {
			if !standby.isClosed.Load() {
				t.Error("the candidate still has the standby, so the repeated request needs a login")
			}
			return nil
		}
		client, _ := newRaceClient(t, testLatency, suspect, standby)
		defer client.releaseConnection(client.acquireConnection())
		if err := client.Mkdir(t.Context(), "lock"); err != nil {
			t.Error(err)
		}
	})
}

func TestSlowRaceDoesNotDelayTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &observableServer{mkdirStalls: []stall{{}, packetLoss, {}, packetLoss, {}}}
		monitor := server.newMonitor(t)
		var elapsed time.Duration
		for _, server.pingDelay = range []time.Duration{0, 400 * millisecond, 0} {
			var err error
			if elapsed, err = runMkdir(t, monitor); err != nil {
				t.Fatal(err)
			}
		}
		if elapsed > 800*millisecond {
			t.Errorf("the second black hole took %s, expected a login and a ping", elapsed)
		}
	})
}
