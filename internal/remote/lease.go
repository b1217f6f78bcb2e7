package remote

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// The maintenance lease keeps clients from repeating each other's work. Safety does not rest on it (I1).
// A claim is the empty file buckets/lease-TIME-ID, where TIME is the client's clock in milliseconds. The
// earliest claim that has been renewed within the lock timeout holds the lease.

const (
	claimNameFormat = "lease-%016x-%s"
	// releaseTimeout bounds the deletion of a claim, which otherwise expires.
	releaseTimeout     = time.Second
	minRenewalInterval = 100 * time.Millisecond
)

// AcquireLease claims the maintenance lease, and renews it until release is called. isAcquired is false
// if another client holds the lease. It is true if the claim fails, since a full disk needs maintenance too.
func (s *Server) AcquireLease(ctx context.Context) (release func(), isAcquired bool) {
	name := fmt.Sprintf(claimNameFormat, max(s.environment.Now().UnixMilli(), 0), s.drawID())
	path := bucketsDirectory + "/" + name
	deleteClaim := func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		_ = s.Client.Delete(ctx, path)
	}
	if err := s.Client.Replace(ctx, path, nil); err != nil {
		return deleteClaim, true
	}
	if s.hasEarlierClaim(ctx, name) {
		deleteClaim()
		return func() {}, false
	}

	renewalContext, stopRenewal := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for reliable.Sleep(renewalContext, max(s.environment.LockTimeout/3, minRenewalInterval)) == nil {
			_ = s.Client.Replace(renewalContext, path, nil)
		}
	})
	return func() {
		stopRenewal()
		renewal.Wait()
		deleteClaim()
	}, true
}

// hasEarlierClaim reports whether a live claim precedes the one named ownName. It deletes expired claims.
func (s *Server) hasEarlierClaim(ctx context.Context, ownName string) (found bool) {
	entries, err := s.Client.List(ctx, bucketsDirectory)
	ownIndex := slices.IndexFunc(entries, func(entry transport.FileInfo) bool { return entry.Name == ownName })
	if err != nil || ownIndex < 0 {
		return false
	}
	var expiredPaths []string
	for _, entry := range entries {
		age, isClaim := s.getClaimAge(entry, entries[ownIndex].ModTime)
		switch {
		case !isClaim || entry.Name == ownName:
		case age.Abs() > s.environment.LockTimeout:
			expiredPaths = append(expiredPaths, bucketsDirectory+"/"+entry.Name)
		case entry.Name < ownName || age > maxFileTimeResolution:
			found = true
		}
	}
	_ = forEach(ctx, expiredPaths, s.Client.Delete) // the next claimant tries again
	return found
}

// getClaimAge returns the time from the last renewal of a claim until serverTime, and whether entry is a claim.
func (s *Server) getClaimAge(entry transport.FileInfo, serverTime time.Time) (age time.Duration, isClaim bool) {
	var (
		startMilliseconds int64
		id                string
	)
	if _, err := fmt.Sscanf(entry.Name, claimNameFormat, &startMilliseconds, &id); err != nil {
		return 0, false
	}
	if entry.ModTime.Equal(serverTime) {
		// The server's file times may never advance, so the clients' clocks decide.
		return s.environment.Now().Sub(time.UnixMilli(startMilliseconds)), true
	}
	return serverTime.Sub(entry.ModTime), true
}
