package catchup

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// CopyLease names the lease on copying a large backlog to the server that has the lease.
const CopyLease = "copy"

const (
	// A claim is an ID and the client's time in milliseconds. The first claim of the file names the holder, who appends more to renew.
	claimSize      = codec.IDSize + 8
	maxLeaseSize   = 1 << 20
	releaseTimeout = 2 * time.Second
)

// AcquireLease returns nil if another client has renewed the lease name on m within the lock timeout. Otherwise it renews the lease
// until release is called. A lease only saves work, so a failed request counts as success: a full disk must not prevent healing.
func AcquireLease(ctx context.Context, session *replica.Session, m *replica.Member, name string) (release func()) {
	return acquireLease(ctx, session, m, name, math.MaxInt64)
}

func acquireLease(ctx context.Context, session *replica.Session, m *replica.Member, name string, renewalDuration time.Duration) (release func()) {
	environment, path, id := session.Config.Environment, m.GetPath(replica.BucketDirectory+"/lease-"+name), m.GenerateID()
	read := transport.Request{Operation: transport.OperationRead, Path: path, Length: maxLeaseSize, IsOptional: true}
	newClaim := func() transport.Request {
		claim := binary.BigEndian.AppendUint64(id[:], uint64(environment.Now().UnixMilli()))
		return transport.Request{Operation: transport.OperationAppend, Path: path, Data: claim, IsUnsynced: true, CreatesParent: true}
	}
	isHeldByOther := func(data []byte) bool {
		for claim := range slices.Chunk(data[:len(data)-len(data)%claimSize], claimSize) {
			age := environment.Now().Sub(time.UnixMilli(int64(binary.BigEndian.Uint64(claim[codec.IDSize:]))))
			if bytes.HasPrefix(data, claim[:codec.IDSize]) && codec.ID(claim) != id && age.Abs() < environment.LockTimeout {
				return true
			}
		}
		return false
	}
	replies, err := m.Client.RunBatch(ctx, 0, read)
	if err == nil && isHeldByOther(replies[0].Data) {
		return nil
	} else if err == nil && !replies[0].IsAbsent {
		err = m.Client.Delete(ctx, path)
	}
	if err == nil {
		replies, err = m.Client.RunBatch(ctx, 0, newClaim(), read)
	}
	if err == nil && isHeldByOther(replies[1].Data) {
		return nil
	}
	// A cancelled renewal could arrive after the deletion, so only the timeout of the release cancels one.
	requestContext, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	renewalContext, stopRenewal := context.WithTimeout(ctx, renewalDuration)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for reliable.Sleep(renewalContext, max(environment.LockTimeout/3, 100*time.Millisecond)) == nil {
			_, _ = m.Client.RunBatch(requestContext, 0, newClaim())
		}
	})
	return func() {
		defer cancelRequests()
		defer time.AfterFunc(releaseTimeout, cancelRequests).Stop()
		stopRenewal()
		renewal.Wait()
		_ = m.Client.Delete(requestContext, path) // otherwise the lease expires
	}
}
