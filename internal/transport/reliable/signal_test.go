package reliable

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	forever        = 24 * time.Hour
	signalInterval = 150 * time.Millisecond
)

// stall is a time without replies, during which a connection repeats signal unless that is 0.
type stall struct {
	duration time.Duration
	signal   transport.Signal
}

var (
	packetLoss     = stall{forever, transport.SignalUnacknowledged}
	proxyBlackHole = stall{forever, 0}
	stoppedProcess = stall{forever, transport.SignalAlive}
)

// observableServer models the signals of SSH connections, on synctest's simulated clock. The last element of
// dialStalls applies to all later connections, and that of mkdirStalls to all later requests.
type observableServer struct {
	dialStalls, mkdirStalls []stall
	dialCount, mkdirCount   atomic.Int64
	pingDelay               time.Duration
	// poolDelay precedes each dial but the first.
	poolDelay time.Duration
}

func takeStall(stalls []stall, count *atomic.Int64) stall {
	index := min(int(count.Add(1)), len(stalls)) - 1
	if index < 0 {
		return stall{}
	}
	return stalls[index]
}

type observableConnection struct {
	transport.Transport
	server    *observableServer
	onReceive func(int)
	onSignal  func(transport.Signal)
	lifetime  context.Context
	cancel    context.CancelFunc
	login     sync.Once
	// turn has an element while the connection is ready and executes no request.
	turn chan struct{}
}

func (c *observableConnection) SetObserver(onSignal func(transport.Signal)) { c.onSignal = onSignal }

func (c *observableConnection) Close() error {
	c.cancel()
	return nil
}

func (c *observableConnection) runStall(ctx context.Context, s stall) error {
	for remaining := s.duration; remaining > 0; remaining -= signalInterval {
		if err := Sleep(ctx, min(remaining, signalInterval)); err != nil {
			return err
		}
		if s.signal != 0 {
			c.onSignal(s.signal)
		}
	}
	return nil
}

func (c *observableConnection) logIn() {
	if c.server.dialCount.Load() > 0 {
		_ = Sleep(c.lifetime, c.server.poolDelay)
	}
	_ = c.runStall(c.lifetime, takeStall(c.server.dialStalls, &c.server.dialCount))
	if c.runStall(c.lifetime, stall{10 * testLatency, transport.SignalLoginStep}) == nil {
		c.onSignal(transport.SignalReady)
		c.turn <- struct{}{}
	}
}

func (c *observableConnection) sendRequest(ctx context.Context, s stall) error {
	c.login.Do(func() { go c.logIn() })
	select {
	case <-c.turn:
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := errors.Join(c.runStall(ctx, s), Sleep(c.lifetime, testLatency)); err != nil {
		return err
	}
	c.onReceive(0)
	c.turn <- struct{}{}
	return nil
}

func (c *observableConnection) Ping(ctx context.Context, _ int) error {
	return c.sendRequest(ctx, stall{c.server.pingDelay, 0})
}

func (c *observableConnection) Stat(ctx context.Context, _ string) (transport.FileInfo, error) {
	return transport.FileInfo{}, c.sendRequest(ctx, stall{})
}

func (c *observableConnection) Mkdir(ctx context.Context, _ string) error {
	return c.sendRequest(ctx, takeStall(c.server.mkdirStalls, &c.server.mkdirCount))
}

func (s *observableServer) newMonitor(t *testing.T) Monitor {
	client, err := New(Config{
		Dial: func(onReceive func(int)) (transport.Transport, error) {
			c := &observableConnection{server: s, onReceive: onReceive, turn: make(chan struct{}, 1)}
			c.lifetime, c.cancel = context.WithCancel(t.Context())
			return c, nil
		},
		IsSerial: true, RetryTimeout: testRetryTimeout, Latency: testLatency, DrawDuration: rand.N[time.Duration],
	})
	if err != nil {
		t.Fatal(err)
	}
	return newTestMonitor(t, client)
}

// runMkdir returns the simulated time and the result of one write under monitor.
func runMkdir(t *testing.T, monitor Monitor) (time.Duration, error) {
	start := time.Now()
	err := monitor.Run(t.Context(), func(ctx context.Context) error { return monitor.Server.Mkdir(ctx, "lock") })
	return time.Since(start), err
}

func TestEvidenceDecidesTheOutcome(t *testing.T) {
	unanswered, lost := stall{forever, transport.SignalDialing}, stall{forever, transport.SignalHostLost}
	for name, test := range map[string]struct {
		dialStalls, mkdirStalls []stall
		isUsedByOthers          bool
		expected                error
		maxSeconds              float64
		maxMkdirCount           int64
	}{
		"packet loss":        {nil, []stall{packetLoss, {}}, false, nil, 1.1, 2},
		"proxy's black hole": {nil, []stall{proxyBlackHole, {}}, false, nil, 1.7, 2},
		"stopped process":    {nil, []stall{stoppedProcess, {}}, false, nil, 3.2, 2},
		"brief packet loss":  {nil, []stall{{400 * time.Millisecond, transport.SignalUnacknowledged}}, false, nil, 0.9, 1},
		"slow fsync":         {nil, []stall{{14 * time.Second, transport.SignalSyncing}}, false, nil, 14.5, 1},
		"very slow fsync":    {nil, []stall{{25 * time.Second, transport.SignalSyncing}}, false, nil, 42, 2},
		"slow upload":        {nil, []stall{{time.Minute, transport.SignalTransfer}}, false, nil, 60.5, 1},
		"full accept queue":  {[]stall{{12 * time.Second, transport.SignalDialing}}, nil, true, nil, 12.5, 1},
		"busy accept queue":  {[]stall{{70 * time.Second, transport.SignalQueueFull}}, nil, false, nil, 70.5, 1},
		"loss, then a full queue": {[]stall{{}, {1200 * time.Millisecond, transport.SignalDialing}},
			[]stall{packetLoss, {}}, false, nil, 2.3, 2},

		"silent host":            {[]stall{unanswered}, nil, false, failure.ErrUnreachable, 2, 1},
		"lost host":              {[]stall{{}, lost}, []stall{packetLoss}, false, failure.ErrUnreachable, 1.5, 1},
		"partition from one lab": {[]stall{unanswered}, nil, true, failure.ErrUnreachable, 17, 1},
		"ignored connections":    {[]stall{{forever, transport.SignalQueueFull}}, nil, false, failure.ErrUnreachable, 151, 1},
		"hung disk":              {nil, []stall{stoppedProcess}, false, failure.ErrUnreachable, 8.5, 2},
		"hung fsync":             {nil, []stall{{forever, transport.SignalSyncing}}, false, failure.ErrUnreachable, 47, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := &observableServer{dialStalls: test.dialStalls, mkdirStalls: test.mkdirStalls}
				monitor := server.newMonitor(t)
				monitor.IsUsedByOthers = func(ctx context.Context) (bool, error) { return test.isUsedByOthers, Sleep(ctx, testLatency) }
				elapsed, err := runMkdir(t, monitor)
				if !errors.Is(err, test.expected) || elapsed.Seconds() > test.maxSeconds || server.mkdirCount.Load() > test.maxMkdirCount {
					t.Errorf("Mkdir returned %v after %s and %d attempts, expected %v", err, elapsed, server.mkdirCount.Load(), test.expected)
				}
			})
		})
	}
}

func TestConnectionFaultsNeverCauseAVerdict(t *testing.T) {
	faults := []stall{packetLoss, proxyBlackHole}
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			server := &observableServer{mkdirStalls: make([]stall, 7)}
			for range 3 {
				server.mkdirStalls[random.IntN(6)] = faults[random.IntN(len(faults))]
			}
			monitor := server.newMonitor(t)
			for range 4 {
				if _, err := runMkdir(t, monitor); err != nil {
					t.Errorf("stalls %v: %v", server.mkdirStalls, err)
				}
			}
		})
	}
}

func TestTimeoutsRecoverAfterASlowPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowSync := stall{10 * time.Second, transport.SignalSyncing}
		monitor := (&observableServer{mkdirStalls: []stall{stoppedProcess, slowSync, proxyBlackHole, {}}}).newMonitor(t)
		_, firstErr := runMkdir(t, monitor)
		time.Sleep(5 * time.Minute)
		if elapsed, err := runMkdir(t, monitor); errors.Join(firstErr, err) != nil || elapsed > 1500*time.Millisecond {
			t.Errorf("the second Mkdir took %s; the errors are %v and %v", elapsed, firstErr, err)
		}
	})
}

func TestLatencyExcludesTheLogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := new(observableServer).newMonitor(t).Server
		if _, err := client.Stat(t.Context(), "file"); err != nil || client.GetTiming().MinLatency != testLatency {
			t.Errorf("Stat returned %v, and MinLatency is %s, expected %s", err, client.GetTiming().MinLatency, testLatency)
		}
	})
}

// Three black holes raise the wait to half of the retry timeout. A candidate with that wait would use up the other half.
func TestLostLoginAfterRepeatedBlackHolesIsRepeatedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &observableServer{
			dialStalls:  []stall{{}, {}, {}, {}, proxyBlackHole, {}},
			mkdirStalls: []stall{proxyBlackHole, {}, proxyBlackHole, {}, proxyBlackHole, {}, proxyBlackHole, {}},
		}
		client := server.newMonitor(t).Server
		for range 4 {
			if err := client.Mkdir(t.Context(), "lock"); err != nil {
				t.Errorf("Mkdir failed after %d logins: %v", server.dialCount.Load(), err)
			}
		}
	})
}

func TestRepeatedBlackHolesDoNotRaiseTheWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &observableServer{}
		for range maxQuickRaceCount {
			server.mkdirStalls = append(server.mkdirStalls, proxyBlackHole, stall{})
		}
		monitor := server.newMonitor(t)
		for index := range maxQuickRaceCount {
			if elapsed, err := runMkdir(t, monitor); err != nil || elapsed > 1700*time.Millisecond {
				t.Errorf("Mkdir %d returned %v after %s, expected the time of the first", index, err, elapsed)
			}
		}
	})
}

func TestSlowServerWithoutKeepalivesStillAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := (&observableServer{mkdirStalls: []stall{{7 * time.Second, 0}}}).newMonitor(t).Server
		if err := client.Mkdir(t.Context(), "lock"); err != nil {
			t.Error(err)
		}
	})
}

// The candidate's ping waits in the queue that has dropped the suspect's segment.
func TestCongestionReplacesNoConnectionThatRecovers(t *testing.T) {
	for stallDuration, expectedCount := range map[time.Duration]int64{1500 * time.Millisecond: 1, forever: 2} {
		synctest.Test(t, func(t *testing.T) {
			server := &observableServer{mkdirStalls: []stall{{}, {stallDuration, transport.SignalUnacknowledged}, {}}, pingDelay: 400 * time.Millisecond}
			monitor := server.newMonitor(t)
			_, firstErr := runMkdir(t, monitor)
			elapsed, err := runMkdir(t, monitor)
			if count := server.mkdirCount.Load() - 1; errors.Join(firstErr, err) != nil || count != expectedCount || elapsed > 5*time.Second {
				t.Errorf("Mkdir returned %v after %s and %d attempts, expected %d attempts", err, elapsed, count, expectedCount)
			}
		})
	}
}

func TestOnlyTheCurrentConnectionsWaitForALeaseIsNoSilence(t *testing.T) {
	leaseWait := stall{testRetryTimeout + time.Second, transport.SignalLeaseWait}
	synctest.Test(t, func(t *testing.T) {
		server := &observableServer{dialStalls: []stall{leaseWait}}
		if elapsed, err := runMkdir(t, server.newMonitor(t)); err != nil || server.dialCount.Load() != 1 {
			t.Errorf("Mkdir returned %v after %s and %d dials, expected success after one", err, elapsed, server.dialCount.Load())
		}
	})
	synctest.Test(t, func(t *testing.T) {
		server := &observableServer{dialStalls: []stall{{}, leaseWait}, mkdirStalls: []stall{stoppedProcess}}
		if elapsed, err := runMkdir(t, server.newMonitor(t)); !errors.Is(err, ErrEarlyTimeout) || elapsed > testRetryTimeout/3 {
			t.Errorf("Mkdir on a stalled connection returned %v after %s, expected an early timeout", err, elapsed)
		}
	})
}
