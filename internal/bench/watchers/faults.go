package watchers

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/packetfault"
)

const (
	// A fault follows the start of its sync by up to maxFaultDelay, which is one round trip of the standard link.
	maxFaultDelay = 40 * time.Millisecond
	// A fault lasts for one to two faultLifetimes. A permanent one would hit a later connection with the same port.
	faultLifetime = 30 * time.Second
	// maxPendingCommitCount bounds the queue of injectFaults. One sync saves all of it, so later commits need no entry.
	maxPendingCommitCount = 1024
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

// fault is the connection fault of one sync.
type fault struct {
	target packetfault.Target
	kind   string
	delay  time.Duration
}

// drawFault returns the fault of the next sync of w, or nil.
func (f *faultInjector) drawFault(random *rand.Rand, w *watcher) *fault {
	if random.Float64() >= f.workload.ConnectionFaultRate {
		return nil
	}
	return &fault{
		target: packetfault.Target{
			ProcessIDs: []int{w.process.GetID()}, Server: f.serverAddresses[random.IntN(len(f.serverAddresses))],
			Scope: f.workload.PacketFaults,
		},
		kind:  [...]string{packetfault.Reset, packetfault.BlackHole}[random.IntN(2)],
		delay: time.Duration(random.Int64N(int64(maxFaultDelay))),
	}
}

// readInitialSentBytes precedes the sync of f, which may be nil.
func (f *fault) readInitialSentBytes() (err error) {
	if f != nil {
		f.target.InitialSentBytes, err = packetfault.ReadSentBytes(f.target.ProcessIDs...)
	}
	return err
}

// A pendingCommit is created before a commit, and receives its sample.
type pendingCommit chan *Sample

// injectFaults draws one fault for each sync of w that has a commit to save, until ctx is done. Such a sync starts
// when a commit finds the watcher idle, or when the previous sync leaves a commit unsaved.
func (f *faultInjector) injectFaults(ctx context.Context, w *watcher, commits <-chan pendingCommit) (err error) {
	random := bench.NewRandom(f.workload.Seed, "faults "+w.Name)
	next := f.drawFault(random, w)
	var oldest *Sample // the oldest commit that may be unsaved
	for err == nil && ctx.Err() == nil {
		syncEnd := w.log.getNextSyncEnd()
		if oldest == nil || w.log.hasSaved(oldest.Commit, oldest.Time) {
			pending := receiveValue(ctx, commits)
			err = next.readInitialSentBytes()
			oldest = receiveValue(ctx, pending)
			continue
		}
		if next != nil {
			time.Sleep(next.delay)
			hasEnded := func() bool { return ctx.Err() != nil || w.log.getNextSyncEnd() != syncEnd }
			isInjected, err := f.firewalls[f.activeIndex.Load()].InjectFault(next.target, next.kind, hasEnded)
			if err != nil {
				return err
			}
			if isInjected {
				w.addRecord(time.Now(), record{Kind: kindFault, Commit: oldest.Commit, Message: next.kind})
				w.faultCount++
			}
		}
		receiveValue(ctx, syncEnd)
		next = f.drawFault(random, w)
		err = next.readInitialSentBytes()
	}
	return err
}

// receiveValue returns the next value of channel, or the zero value once ctx is done.
func receiveValue[T any](ctx context.Context, channel <-chan T) (value T) {
	select {
	case value = <-channel:
	case <-ctx.Done():
	}
	return value
}
