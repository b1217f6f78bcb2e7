package maintenance

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// The maintenance lease keeps clients from repeating each other's work. Safety does not rest on it (I1).
// A claim is the empty file buckets/lease-TIME-ID, where TIME is the client's clock in milliseconds. The
// earliest claim that has been renewed within the lock timeout holds the lease.

const (
	claimNameFormat = "lease-%016x-%s"
	// shutdownTimeout bounds the deletion of a claim after the context of the lease has ended.
	shutdownTimeout    = time.Second
	minRenewalInterval = 100 * time.Millisecond
	// maxRenewalDuration is many times the duration of a step, so only a stalled step lets its claim expire.
	maxRenewalDuration = 10 * time.Minute
)

// acquireServerLease claims the maintenance lease, and renews it until release is called, for at most
// maxRenewalDuration. release deletes the claim, and takes at most releaseTimeout. isAcquired is false if
// another client holds the lease. It is true if the claim fails, since a full disk needs maintenance too.
//
// ctx should outlive the work that the lease covers: a cancelled write of the claim can follow its deletion.
func acquireServerLease(
	ctx context.Context, server *remote.Server, releaseTimeout time.Duration,
) (release func(), isAcquired bool) {
	name := fmt.Sprintf(claimNameFormat, max(server.GetClientTime().UnixMilli(), 0), server.GenerateID())
	path := remote.BucketsDirectory + "/" + name
	requestContext, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	renewalContext, stopRenewal := context.WithTimeout(ctx, maxRenewalDuration)
	var renewal sync.WaitGroup
	release = func() {
		defer cancelRequests()
		defer time.AfterFunc(releaseTimeout, cancelRequests).Stop()
		defer context.AfterFunc(ctx, func() { time.AfterFunc(shutdownTimeout, cancelRequests) })()
		stopRenewal()
		renewal.Wait()
		_ = server.Client.Delete(requestContext, path) // otherwise the claim expires
	}
	if err := server.Client.Replace(ctx, path, nil); err != nil {
		return release, true
	}
	if hasEarlierClaim(ctx, server, name) {
		release()
		return func() {}, false
	}
	renewal.Go(func() {
		for reliable.Sleep(renewalContext, max(server.GetLockTimeout()/3, minRenewalInterval)) == nil {
			_ = server.Client.Replace(requestContext, path, nil)
		}
	})
	return release, true
}

// hasEarlierClaim reports whether a live claim precedes the one named ownName. It deletes expired claims.
func hasEarlierClaim(ctx context.Context, server *remote.Server, ownName string) (found bool) {
	entries, err := server.Client.List(ctx, remote.BucketsDirectory)
	ownIndex := slices.IndexFunc(entries, func(entry transport.FileInfo) bool { return entry.Name == ownName })
	if err != nil || ownIndex < 0 {
		return false
	}
	var expiredPaths []string
	for _, entry := range entries {
		age, isClaim := getClaimAge(server, entry, entries[ownIndex].ModTime)
		switch {
		case !isClaim || entry.Name == ownName:
		case age.Abs() > server.GetLockTimeout():
			expiredPaths = append(expiredPaths, remote.BucketsDirectory+"/"+entry.Name)
		case entry.Name < ownName || age > remote.MaxFileTimeResolution:
			found = true
		}
	}
	_ = remote.ForEach(ctx, expiredPaths, server.Client.Delete) // the next claimant tries again
	return found
}

// getClaimAge returns the time from the last renewal of a claim until serverTime, and whether entry is a claim.
func getClaimAge(
	server *remote.Server, entry transport.FileInfo, serverTime time.Time,
) (age time.Duration, isClaim bool) {
	var (
		startMilliseconds int64
		id                string
	)
	if _, err := fmt.Sscanf(entry.Name, claimNameFormat, &startMilliseconds, &id); err != nil {
		return 0, false
	}
	if entry.ModTime.Equal(serverTime) {
		// The server's file times may never advance, so the clients' clocks decide.
		return server.GetClientTime().Sub(time.UnixMilli(startMilliseconds)), true
	}
	return serverTime.Sub(entry.ModTime), true
}
