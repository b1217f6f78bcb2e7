// Package lease keeps clients from repeating each other's work on a remote. Safety does not rest on it (I1).
//
// A claim is the file buckets/NAME-TIME-ID, where TIME is the client's clock in milliseconds. The earliest claim
// that has been renewed within the timeout holds the lease.
package lease

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	claimSuffixFormat = "-%016x-%s"
	maxContentSize    = 64
	refLeaseTimeout   = 5 * time.Second
	// shutdownTimeout bounds the deletion of a claim after the context of the lease has ended.
	shutdownTimeout    = time.Second
	minRenewalInterval = 100 * time.Millisecond
	// WaitForRelease sleeps for minPollInterval, plus its elapsed time divided by pollIntervalDivisor.
	minPollInterval     = 200 * time.Millisecond
	pollIntervalDivisor = 16
)

// Lease describes one lease on one server.
type Lease struct {
	Session *mirror.Session
	Server  *mirror.Member
	Name    string
	// Timeout is the time after its last renewal at which a claim expires.
	Timeout time.Duration
	// MaxRenewalDuration lets the claim of a slow or stalled holder expire.
	MaxRenewalDuration time.Duration
	// GetContent, if not nil, returns the content of the claim at each renewal. It is called concurrently with the work.
	GetContent func() []byte
}

// NewForRef returns the lease on one kind of work for the ref name. Its Timeout is short, since syncs wait for it.
func NewForRef(session *mirror.Session, server *mirror.Member, kind, name string, maxRenewalDuration time.Duration) Lease {
	return Lease{
		Session: session, Server: server, Name: kind + "-" + lengthlog.ComputeDigest([]byte(name)).String(),
		Timeout: refLeaseTimeout, MaxRenewalDuration: maxRenewalDuration,
	}
}

// Acquire claims the lease, and renews it until release is called, for at most l.MaxRenewalDuration. release deletes the
// claim, and takes at most releaseTimeout. isAcquired is false if another client holds the lease. It is true if the
// claim fails, since a full disk must not prevent the work.
//
// ctx should outlive the work that the lease covers: a cancelled write of the claim can follow its deletion.
func (l Lease) Acquire(ctx context.Context, releaseTimeout time.Duration) (release func(), isAcquired bool) {
	server := l.Server
	name := l.Name + fmt.Sprintf(claimSuffixFormat, max(server.GetClientTime().UnixMilli(), 0), server.GenerateID())
	path := remote.BucketsDirectory + "/" + name
	requestContext, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	renewalContext, stopRenewal := context.WithTimeout(ctx, l.MaxRenewalDuration)
	var renewal sync.WaitGroup
	release = func() {
		defer cancelRequests()
		defer time.AfterFunc(releaseTimeout, cancelRequests).Stop()
		defer context.AfterFunc(ctx, func() { time.AfterFunc(shutdownTimeout, cancelRequests) })()
		stopRenewal()
		renewal.Wait()
		_ = server.Client.Delete(requestContext, path) // otherwise the claim expires
	}
	var isHeld bool
	err := l.Session.RunMonitored(ctx, server, func(ctx context.Context, _ *mirror.Member) error {
		err := server.Client.Replace(ctx, path, nil)
		isHeld = err == nil && l.hasEarlierClaim(ctx, name)
		return err
	})
	if err != nil {
		return release, true
	}
	if isHeld {
		release()
		return func() {}, false
	}
	renewal.Go(func() {
		for reliable.Sleep(renewalContext, max(l.Timeout/3, minRenewalInterval)) == nil {
			var content []byte
			if l.GetContent != nil {
				content = l.GetContent()
			}
			_ = server.Client.Replace(requestContext, path, content)
		}
	})
	return release, true
}

// WaitForRelease returns true once it has deleted the claims, because none has been renewed for l.Timeout. Acquire alone
// cannot tell that if the server's clock has stopped. It returns false once the lease has no claim, a request has failed,
// or ctx has ended.
func (l Lease) WaitForRelease(ctx context.Context) (hasExpired bool) {
	var latestRenewal time.Time
	for start, changeTime := time.Now(), time.Now(); !hasExpired; {
		if reliable.Sleep(ctx, minPollInterval+time.Since(start)/pollIntervalDivisor) != nil {
			return false
		}
		var claimPaths []string
		err := l.Session.RunMonitored(ctx, l.Server, func(ctx context.Context, server *mirror.Member) error {
			pollTime := time.Now()
			entries, err := server.Client.List(ctx, remote.BucketsDirectory)
			for _, entry := range entries {
				if _, isClaim := l.parseClaimTime(entry.Name); !isClaim {
					continue
				}
				claimPaths = append(claimPaths, remote.BucketsDirectory+"/"+entry.Name)
				if entry.ModTime.After(latestRenewal) {
					latestRenewal, changeTime = entry.ModTime, time.Now()
				}
			}
			if hasExpired = pollTime.Sub(changeTime) > l.Timeout; err != nil || !hasExpired {
				return err
			}
			return remote.ForEach(ctx, claimPaths, server.Client.Delete)
		})
		if err != nil || len(claimPaths) == 0 {
			return false
		}
	}
	return true
}

// ReadHolderContent returns the content of the latest renewed claim that has one, or nil.
func (l Lease) ReadHolderContent(ctx context.Context) (content []byte) {
	_ = l.Session.RunMonitored(ctx, l.Server, func(ctx context.Context, server *mirror.Member) error {
		entries, err := server.Client.List(ctx, remote.BucketsDirectory)
		entries = slices.DeleteFunc(entries, func(entry transport.FileInfo) bool {
			_, isClaim := l.parseClaimTime(entry.Name)
			return !isClaim || entry.Size == 0
		})
		if len(entries) > 0 {
			latest := slices.MaxFunc(entries, func(first, second transport.FileInfo) int { return first.ModTime.Compare(second.ModTime) })
			content, err = server.Client.ReadReplaceable(ctx, remote.BucketsDirectory+"/"+latest.Name, 0, maxContentSize)
		}
		return err
	})
	return content
}

// hasEarlierClaim reports whether a live claim precedes the one named ownName. It deletes expired claims.
func (l Lease) hasEarlierClaim(ctx context.Context, ownName string) (found bool) {
	entries, err := l.Server.Client.List(ctx, remote.BucketsDirectory)
	ownIndex := slices.IndexFunc(entries, func(entry transport.FileInfo) bool { return entry.Name == ownName })
	if err != nil || ownIndex < 0 {
		return false
	}
	serverTime := entries[ownIndex].ModTime
	hasFileTimes := slices.ContainsFunc(entries, func(entry transport.FileInfo) bool { return !entry.ModTime.Equal(serverTime) })
	if !hasFileTimes && len(entries) > 1 { // the directory may hold only claims that were renewed at the same time
		format, err := l.Server.Client.Stat(ctx, remote.FormatPath)
		hasFileTimes = err == nil && !format.ModTime.Equal(serverTime)
	}
	var expiredPaths []string
	for _, entry := range entries {
		start, isClaim := l.parseClaimTime(entry.Name)
		age := serverTime.Sub(entry.ModTime)
		if !hasFileTimes { // the server's file times may never advance, so the clients' clocks decide
			age = l.Server.GetClientTime().Sub(start)
		}
		switch {
		case !isClaim || entry.Name == ownName:
		case age.Abs() >= l.Timeout:
			expiredPaths = append(expiredPaths, remote.BucketsDirectory+"/"+entry.Name)
		case entry.Name < ownName || age > remote.MaxFileTimeResolution:
			found = true
		}
	}
	_ = remote.ForEach(ctx, expiredPaths, l.Server.Client.Delete) // the next claimant tries again
	return found
}

// parseClaimTime returns the time in fileName, and whether that is the name of a claim of l.
func (l Lease) parseClaimTime(fileName string) (start time.Time, isClaim bool) {
	var (
		milliseconds int64
		id           string
	)
	_, err := fmt.Sscanf(fileName, l.Name+claimSuffixFormat, &milliseconds, &id)
	return time.UnixMilli(milliseconds), err == nil
}
