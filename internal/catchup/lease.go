package catchup

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// CopyLease names the lease of maintenance on copying a large backlog to the server that has the lease. That of a push has the
// digest of a ref appended.
const CopyLease = "copy"

const (
	// maxRenewalCount claims are appended before the holder replaces the file.
	maxRenewalCount = 64
	maxLeaseSize    = 64 << 10
	releaseTimeout  = 2 * time.Second
	// A bounded step runs in the background, so its release can outlast a short outage.
	maxStepDuration, stepReleaseTimeout = 10 * time.Minute, 10 * time.Second
	// A waiting client takes a lease that it has seen unchanged for silenceTimeout.
	silenceTimeout  = 5 * time.Second
	minPollInterval = 200 * time.Millisecond
	// Once in probeInterval, a waiting client tests whether it uploads minSpeedup times as fast as the holder.
	probeInterval              = 15 * time.Second
	minSpeedup                 = 4
	minProbeSize, maxProbeSize = 128 << 10, 16 << 20
)

// A reservation is a claim whose rate is reservedRate. It lasts for reservationTimeout, and blocks only other reservations.
const reservedRate, reservationTimeout = -1, 10 * time.Second

// claim is one append to the file of a lease. It counts if it is the first, renews the holder's, or names the holder as its Predecessor.
type claim struct {
	ID, Predecessor codec.ID
	// UnixMilli is the client's time, and BytesPerSecond an upper bound of its rate, or 0.
	UnixMilli, BytesPerSecond int64
}

// lease is one client's use of a lease on a server. A lease only saves work, so a failed request counts as success: a full disk must
// not prevent healing.
type lease struct {
	session *replica.Session
	member  *replica.Member
	path    string
	own     claim
	// lastClaim is the last one that readHolder has read, whether it counts or not.
	lastClaim claim
	// timeout is the age at which a claim expires, and renewalDuration lets the claim of a slow holder expire.
	timeout, renewalDuration time.Duration
	// releaseTimeout bounds the deletion. It is at most the constant of that name once the holder's context has ended.
	releaseTimeout time.Duration
	// startedBytes, if not nil, counts the bytes whose transfer the client has begun.
	startedBytes *atomic.Int64
}

func newLease(session *replica.Session, m *replica.Member, name string) *lease {
	return &lease{
		session: session, member: m, path: m.Files.GetPath(replica.BucketDirectory + "/lease-" + name), own: claim{ID: m.Random.GenerateID()},
		timeout: session.Config.Environment.LockTimeout, renewalDuration: math.MaxInt64, releaseTimeout: releaseTimeout,
	}
}

// AcquireLease returns nil if another client has renewed the lease name on m within the lock timeout. Otherwise it renews the lease
// until release is called, or for the duration of many steps if isBounded is set, so that the claim of a stalled step expires.
func AcquireLease(ctx context.Context, session *replica.Session, m *replica.Member, name string, isBounded bool) (release func()) {
	l := newLease(session, m, name)
	if isBounded {
		l.renewalDuration, l.releaseTimeout = maxStepDuration, stepReleaseTimeout
	}
	return l.acquire(ctx, codec.ID{})
}

// IsLeaseFree reports whether AcquireLease could succeed. It takes one read, unless a claim seems to have expired.
func IsLeaseFree(ctx context.Context, session *replica.Session, m *replica.Member, name string) bool {
	l := newLease(session, m, name)
	holder := l.readHolder(ctx)
	return !l.isBlockedBy(holder) && !l.isRecentOnServer(ctx, holder)
}

// ReserveLease reports whether the lease name on m is free, and this client is the only one that prepares to acquire it.
func ReserveLease(ctx context.Context, session *replica.Session, m *replica.Member, name string) bool {
	l := newLease(session, m, name)
	l.own.BytesPerSecond = reservedRate
	return l.appendClaim(ctx, codec.ID{})
}

// isBlockedBy reports whether holder is the claim of another client, and has not expired.
func (l *lease) isBlockedBy(holder claim) bool {
	age := l.session.Config.Environment.Now().Sub(time.UnixMilli(holder.UnixMilli)).Abs()
	if holder.BytesPerSecond == reservedRate && (l.own.BytesPerSecond != reservedRate || age >= reservationTimeout) {
		return false
	}
	return !holder.ID.IsZero() && holder.ID != l.own.ID && age < l.timeout
}

// isRecentOnServer reports whether the server has dated the claim of holder, another client, within the timeout. That decides if the
// clients' clocks disagree. The file's time is that of the last append, so it must not renew an earlier claim.
func (l *lease) isRecentOnServer(ctx context.Context, holder claim) bool {
	if holder.ID.IsZero() || holder.ID == l.own.ID || holder.BytesPerSecond == reservedRate || holder != l.lastClaim {
		return false
	}
	info, err := l.member.Client.Stat(ctx, l.path)
	return err == nil && info.Size <= maxLeaseSize && l.member.ReadSharedTime(ctx).Sub(info.ModTime).Abs() < l.timeout
}

// appendClaim reports whether the lease has no holder other than l or ousted.
func (l *lease) appendClaim(ctx context.Context, ousted codec.ID) bool {
	holder := l.readHolder(ctx)
	// A claim that a reservation has overtaken does not count, so it is repeated.
	for range 2 {
		if l.own.Predecessor = holder.ID; holder.ID != ousted && (l.isBlockedBy(holder) || l.isRecentOnServer(ctx, holder)) {
			return false
		} else if holder = l.readHolder(ctx, l.newAppend()); holder.ID == l.own.ID || holder.BytesPerSecond != reservedRate {
			break
		}
	}
	return holder.ID == ousted || !l.isBlockedBy(holder)
}

func (l *lease) newAppend() transport.Request {
	l.own.UnixMilli = l.session.Config.Environment.Now().UnixMilli()
	data, _ := binary.Append(nil, binary.BigEndian, l.own) // a claim has a fixed size
	return transport.Request{Operation: transport.OperationAppend, Path: l.path, Data: data, IsUnsynced: true, CreatesParent: true}
}

// readHolder returns the last claim that counts after writes, or zero.
func (l *lease) readHolder(ctx context.Context, writes ...transport.Request) (holder claim) {
	read := transport.Request{Operation: transport.OperationRead, Path: l.path, Length: maxLeaseSize, IsOptional: true, ZeroesBadSectors: true}
	replies, err := l.member.Client.RunBatch(ctx, 0, append(writes, read)...)
	if err != nil {
		return claim{}
	}
	for data := range slices.Chunk(replies[len(writes)].Data, binary.Size(holder)) {
		var next claim
		if _, err := binary.Decode(data, binary.BigEndian, &next); err == nil && (holder.ID.IsZero() || next.ID == holder.ID || next.Predecessor == holder.ID) {
			holder = next
		}
		l.lastClaim = next
	}
	return holder
}

// acquire returns nil if the lease has a holder other than ousted whose claim has not expired.
func (l *lease) acquire(ctx context.Context, ousted codec.ID) (release func()) {
	if !l.appendClaim(ctx, ousted) {
		return nil
	}
	// A cancelled renewal could arrive after the deletion, so only the timeout of the release cancels one.
	requestContext, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	renewalContext, stopRenewal := context.WithTimeout(ctx, l.renewalDuration)
	var renewal sync.WaitGroup
	start, interval, startedBytes := time.Now(), l.timeout, cmp.Or(l.startedBytes, &atomic.Int64{})
	if l.startedBytes != nil {
		interval = min(interval, silenceTimeout)
	}
	initialBytes := startedBytes.Load()
	renewal.Go(func() {
		for count := 1; reliable.Sleep(renewalContext, max(interval/3, 100*time.Millisecond)) == nil; count++ {
			l.own.BytesPerSecond = int64(float64(startedBytes.Load()-initialBytes) / time.Since(start).Seconds())
			if request := l.newAppend(); count%maxRenewalCount == 0 {
				_ = l.member.Client.Replace(requestContext, l.path, request.Data)
			} else {
				_, _ = l.member.Client.RunBatch(requestContext, 0, request)
			}
		}
	})
	return func() {
		defer cancelRequests()
		defer time.AfterFunc(l.releaseTimeout, cancelRequests).Stop()
		defer context.AfterFunc(ctx, func() { time.AfterFunc(releaseTimeout, cancelRequests) })()
		stopRenewal()
		renewal.Wait()
		_ = l.member.Client.Delete(requestContext, l.path) // otherwise the lease expires
	}
}

// waitForHolder returns zero once the lease is free, and otherwise a holder that is silent or slow. At deadline it returns ErrBusy.
func (l *lease) waitForHolder(ctx context.Context, deadline time.Time) (ousted codec.ID, _ error) {
	var previous claim
	for start, changeTime, probeTime := time.Now(), time.Now(), time.Now(); ; {
		if err := reliable.Sleep(ctx, minPollInterval+time.Since(start)/16); err != nil {
			return ousted, err
		}
		pollTime := time.Now()
		holder := l.readHolder(ctx)
		if holder != previous {
			previous, changeTime = holder, time.Now()
		}
		switch {
		case holder.ID.IsZero() || pollTime.Sub(changeTime) > silenceTimeout:
			return holder.ID, nil
		case pollTime.After(deadline) && changeTime.After(deadline):
			return ousted, ErrBusy
		case pollTime.Sub(probeTime) > probeInterval:
			if probeTime = pollTime; l.isFasterThan(ctx, holder) {
				return holder.ID, nil
			}
		}
	}
}

// isFasterThan uploads, within a second, what holder needs minSpeedup seconds for. That fails on a link which both clients share.
func (l *lease) isFasterThan(ctx context.Context, holder claim) bool {
	if holder.BytesPerSecond <= 0 || holder.BytesPerSecond > maxProbeSize/minSpeedup {
		return false
	}
	size := max(minSpeedup*holder.BytesPerSecond, minProbeSize)
	duration := time.Duration(size) * time.Second / time.Duration(minSpeedup*holder.BytesPerSecond)
	probeContext, cancel := context.WithTimeout(ctx, min(duration, probeInterval)+4*l.member.Client.GetTiming().MinLatency)
	defer cancel()
	data, path := make([]byte, size), l.member.Files.GetPath(replica.BucketDirectory+"/probe")
	_, _ = rand.Read(data) // a link may compress
	err := l.member.Client.Replace(probeContext, path, data)
	_ = l.member.Client.Delete(ctx, path)
	return err == nil
}

// selectLeasedRef makes the lease of a push that of the ref with the most moves in its backlog. The pushes of other branches that
// have merged that ref lack the same slices.
func (c *Copier) selectLeasedRef(digest codec.ID, sequence int64) {
	if c.MaxLeaseWait > 0 && sequence > c.leasedSequence {
		c.leaseName, c.leasedSequence = CopyLease+"-"+digest.String(), sequence
	}
}

// acquireLease reports whether the copy of byteCount further bytes may begin. Otherwise it has waited for another client, who may have
// copied them. A client has one lease at a time, so no two wait for each other.
func (c *Copier) acquireLease(ctx context.Context, byteCount int64) (mayCopy bool, err error) {
	if c.plannedBytes += byteCount; byteCount == 0 || c.plannedBytes <= c.MaxBytesWithoutLease || (c.release != nil && c.heldName == c.leaseName) {
		return true, nil
	}
	c.releaseLease()
	l := newLease(c.session, c.target, c.leaseName)
	if l.startedBytes, c.heldName = &c.startedBytes, c.leaseName; !c.IgnoresLease {
		l.renewalDuration = 10 * l.timeout
	}
	if c.MaxLeaseWait > 0 {
		l.timeout = math.MaxInt64 // The wait needs no agreement of the clients' clocks.
	}
	if c.release = l.acquire(ctx, codec.ID{}); c.release != nil || c.IgnoresLease {
		return true, nil
	} else if c.MaxLeaseWait == 0 {
		return false, cmp.Or(context.Cause(ctx), ErrBusy)
	}
	c.leaseDeadline = cmp.Or(c.leaseDeadline, time.Now().Add(c.MaxLeaseWait))
	ousted, err := l.waitForHolder(ctx, c.leaseDeadline)
	if !ousted.IsZero() {
		c.release = l.acquire(ctx, ousted)
	}
	return c.release != nil, err
}

func (c *Copier) releaseLease() {
	if c.release != nil {
		c.release()
		c.release = nil
	}
}
