package reliable

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

func TestRespondingServerIsNotGivenUpWhileOthersUseIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &observableServer{
			dialStalls:  []stall{{}, {forever, transport.SignalConnected}},
			mkdirStalls: []stall{{25 * time.Second, transport.SignalAlive}},
		}
		monitor := server.newMonitor(t)
		monitor.IsUsedByOthers = func(ctx context.Context) (bool, error) { return true, Sleep(ctx, testLatency) }
		if elapsed, err := runMkdir(t, monitor); err != nil {
			t.Errorf("Mkdir returned %v after %s", err, elapsed)
		}
	})
}

func TestServerIsNotGivenUpWhileThePoolDelaysALogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delayedLogin := stall{2 * time.Second, 0}
		server := &observableServer{dialStalls: []stall{{}, delayedLogin}, mkdirStalls: []stall{packetLoss, {}}}
		if elapsed, err := runMkdir(t, server.newMonitor(t)); err != nil {
			t.Errorf("Mkdir returned %v after %s", err, elapsed)
		}
	})
}

// newLoadedMonitor returns a monitor of server whose peer has just taken 0.9 s for a reply.
func newLoadedMonitor(t *testing.T, server *observableServer) Monitor {
	monitor := server.newMonitor(t)
	monitor.Peer = (&observableServer{mkdirStalls: []stall{{860 * time.Millisecond, transport.SignalSyncing}}}).newMonitor(t).Server
	if err := monitor.Peer.Mkdir(t.Context(), "lock"); err != nil {
		t.Fatal(err)
	}
	return monitor
}

func TestLoadDelaysTheReplacementOfAConnection(t *testing.T) {
	for name, test := range map[string]struct {
		stall              stall
		expectedMkdirCount int64
	}{
		"starved sshd":    {stall{1500 * time.Millisecond, 0}, 1},
		"slow disk":       {stall{4 * time.Second, transport.SignalAlive}, 1},
		"black hole":      {packetLoss, 2},
		"stopped process": {stoppedProcess, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := &observableServer{mkdirStalls: []stall{test.stall, {}}}
				elapsed, err := runMkdir(t, newLoadedMonitor(t, server))
				if count := server.mkdirCount.Load(); err != nil || count != test.expectedMkdirCount {
					t.Errorf("Mkdir returned %v after %s and %d attempts, expected %d attempts", err, elapsed, count, test.expectedMkdirCount)
				}
			})
		})
	}
}

func TestHungServerTimesOutUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		elapsed, err := runMkdir(t, newLoadedMonitor(t, &observableServer{mkdirStalls: []stall{stoppedProcess}}))
		if !errors.Is(err, failure.ErrUnreachable) || elapsed > testRetryTimeout {
			t.Errorf("Mkdir returned %v after %s, expected a timeout within %s", err, elapsed, testRetryTimeout)
		}
	})
}

func TestStalledServerCausesFewPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := (&observableServer{dialStalls: []stall{{}, {forever, transport.SignalConnected}}, mkdirStalls: []stall{stoppedProcess}}).newMonitor(t)
		_, err := runMkdir(t, monitor)
		if count := monitor.Peer.GetCounters().Requests + monitor.Server.GetCounters().Requests; !errors.Is(err, ErrEarlyTimeout) || count > 10 {
			t.Errorf("Mkdir returned %v after %d requests to both servers, expected an early timeout after at most 10", err, count)
		}
	})
}

func TestDelayedLoginGetsTimeForItsSYN(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &observableServer{
			dialStalls: []stall{{}, {2 * signalInterval, transport.SignalHostLost}}, mkdirStalls: []stall{packetLoss, {}}, poolDelay: 1500 * time.Millisecond,
		}
		if elapsed, err := runMkdir(t, server.newMonitor(t)); err != nil {
			t.Errorf("Mkdir returned %v after %s", err, elapsed)
		}
	})
}

// keptConnection is a connection of a pool, which needs no login. If it has a stall, its first write reports one loss.
type keptConnection struct {
	transport.Transport
	onSignal      func(transport.Signal)
	stallDuration time.Duration
	// repeatTime is when the loss of a retransmission is reported, or 0.
	repeatTime time.Duration
}

func (c *keptConnection) SetObserver(onSignal func(transport.Signal)) { c.onSignal = onSignal }
func (c *keptConnection) Close() error                                { return nil }

func (c *keptConnection) Ping(ctx context.Context, _ int) error {
	c.onSignal(transport.SignalReady)
	return Sleep(ctx, testLatency)
}

func (c *keptConnection) Mkdir(ctx context.Context, _ string) error {
	if c.onSignal(transport.SignalReady); c.stallDuration > 0 {
		c.onSignal(transport.SignalUnacknowledged)
	}
	if c.repeatTime > 0 {
		defer time.AfterFunc(c.repeatTime, func() { c.onSignal(transport.SignalUnacknowledged) }).Stop()
	}
	return Sleep(ctx, c.stallDuration)
}

func TestStandbyWaitsForTheLossOfTheNextSegment(t *testing.T) {
	for name, test := range map[string]struct {
		suspect         keptConnection
		expectedElapsed time.Duration
		expectedRetries int64
	}{
		"retransmission arrives":  {keptConnection{stallDuration: 3 * time.Second}, 3 * time.Second, 0},
		"retransmission is lost":  {keptConnection{stallDuration: forever, repeatTime: time.Second}, time.Second, 1},
		"nothing is sent anymore": {keptConnection{stallDuration: forever}, testLatency + maxRetransmissionWait, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			next := &test.suspect
			client, err := New(Config{
				Dial: func(func(int)) (opened transport.Transport, _ error) {
					opened, next = next, &keptConnection{}
					return opened, nil
				},
				IsSerial: true, RetryTimeout: testRetryTimeout, Latency: testLatency, DrawDuration: rand.N[time.Duration],
			})
			start := time.Now()
			if err == nil {
				err = client.Mkdir(t.Context(), "lock")
			}
			if retries := client.GetCounters().Retries; err != nil || retries != test.expectedRetries || time.Since(start) != test.expectedElapsed {
				t.Errorf("%s: Mkdir returned %v after %s and %d retries, expected %s and %d", name, err, time.Since(start), retries, test.expectedElapsed, test.expectedRetries)
			}
		})
	}
}

// A stalled upload reports its loss at every check, also while a candidate that has answered slowly waits for a retransmission.
func TestRepeatedLossOfTheSuspectCausesNoTimeoutAfterACandidateHasAnswered(t *testing.T) {
	for _, pingDelay := range []time.Duration{600 * time.Millisecond, 800 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			server := &observableServer{mkdirStalls: []stall{packetLoss, {}}, pingDelay: pingDelay}
			if elapsed, err := runMkdir(t, server.newMonitor(t)); err != nil {
				t.Errorf("with pings of %s, Mkdir returned %v after %s", pingDelay, err, elapsed)
			}
		})
	}
}
