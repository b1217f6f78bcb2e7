package watchers

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/bench/packetfault"
)

const (
	// A fault follows its commit by up to maxFaultDelay, which is one round trip of the standard link.
	maxFaultDelay = 40 * time.Millisecond
	// A fault lasts for one to two faultLifetimes. A permanent one would hit a later connection with the same port.
	faultLifetime = 30 * time.Second
)

// faultInjector applies the connection faults of a workload. Without any, it has no firewalls.
type faultInjector struct {
	workload        *workload
	serverAddresses []netip.AddrPort
	// firewalls[activeIndex] receives new faults, and the other one holds older faults.
	firewalls   []*packetfault.Firewall
	activeIndex atomic.Int32
}

func newFaultInjector(w *workload) (*faultInjector, error) {
	f := &faultInjector{workload: w}
	if w.ConnectionFaultRate == 0 {
		return f, nil
	}
	var err error
	if f.serverAddresses, err = packetfault.ResolveServers(w.URLs); err != nil {
		return nil, err
	}
	for range 2 {
		firewall, err := packetfault.NewFirewall()
		if err != nil {
			return nil, errors.Join(err, f.close())
		}
		f.firewalls = append(f.firewalls, firewall)
	}
	return f, nil
}

func (f *faultInjector) close() (err error) {
	for _, firewall := range f.firewalls {
		err = errors.Join(err, firewall.Close())
	}
	return err
}

// expireFaults removes old faults until ctx is done.
func (f *faultInjector) expireFaults(ctx context.Context) error {
	if len(f.firewalls) == 0 {
		return nil
	}
	return repeatUntilDone(ctx, faultLifetime, func() error {
		olderIndex := 1 - f.activeIndex.Load()
		defer f.activeIndex.Store(olderIndex)
		return f.firewalls[olderIndex].RemoveFaults()
	})
}

// fault is the connection fault of one commit.
type fault struct {
	injector *faultInjector
	log      *eventLog
	target   packetfault.Target
	kind     string
	delay    time.Duration
}

// drawFault returns the fault of the next commit of w, or nil.
func (f *faultInjector) drawFault(random *rand.Rand, w *watcher) (*fault, error) {
	if random.Float64() >= f.workload.ConnectionFaultRate {
		return nil, nil
	}
	sent, err := packetfault.ReadSentBytes(w.process.GetID())
	target := packetfault.Target{
		ProcessIDs: []int{w.process.GetID()}, Server: f.serverAddresses[random.IntN(len(f.serverAddresses))],
		InitialSentBytes: sent, Scope: f.workload.PacketFaults,
	}
	kind := [...]string{packetfault.Reset, packetfault.BlackHole}[random.IntN(2)]
	delay := time.Duration(random.Int64N(int64(maxFaultDelay)))
	return &fault{injector: f, log: &w.log, target: target, kind: kind, delay: delay}, err
}

// inject applies f, and sets sample.Fault unless the commit was saved first.
func (f *fault) inject(ctx context.Context, sample *Sample) error {
	time.Sleep(f.delay)
	hasEnded := func() bool {
		isOverdue := time.Since(sample.Time) > f.injector.workload.SaveTimeout
		return ctx.Err() != nil || isOverdue || f.log.hasSaved(sample.Commit, sample.Time)
	}
	isInjected, err := f.injector.firewalls[f.injector.activeIndex.Load()].InjectFault(f.target, f.kind, hasEnded)
	if isInjected {
		sample.Fault = f.kind
	}
	return err
}
