package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// An append has no offset, so two clients that restore one retained pack would append the same bytes twice. Each creates
// a directory lock-UNIQUE in the pack's marker, and proceeds only if a later listing shows no other that has not expired.

const (
	retainedLockPrefix = "lock-"
	// The upper bound of the random delay between two attempts doubles from minRetainedLockDelay to maxRetainedLockDelay.
	minRetainedLockDelay = 100 * time.Millisecond
	maxRetainedLockDelay = 10 * time.Second
)

// runWithRetainedLock calls run while this client holds the lock in marker. It waits for any other holder.
func (s *Server) runWithRetainedLock(ctx context.Context, marker LossMarker, run func() error) error {
	for maxDelay := minRetainedLockDelay; ; maxDelay = min(2*maxDelay, maxRetainedLockDelay) {
		name := fmt.Sprintf("%s%016x", retainedLockPrefix, s.GenerateUint64())
		isAcquired, err := s.acquireRetainedLock(ctx, marker, name)
		if isAcquired {
			err = run()
		}
		if err = cmp.Or(err, IgnoreAbsence(s.Client.Delete(ctx, string(marker)+"/"+name))); err != nil || isAcquired {
			return err
		}
		if maxDelay < maxRetainedLockDelay && 2*maxDelay >= maxRetainedLockDelay {
			s.Warnf("waiting for another repair to release its lock in %s, which expires after %v", marker, s.environment.LockTimeout)
		}
		if err := reliable.Sleep(ctx, time.Duration(s.GenerateUint64()%uint64(maxDelay))); err != nil {
			return err
		}
	}
}

// acquireRetainedLock creates the lock name in marker, and reports whether every other lock there has expired.
func (s *Server) acquireRetainedLock(ctx context.Context, marker LossMarker, name string) (isAcquired bool, err error) {
	// name is unique, so fs.ErrExist follows a lost reply.
	if err := s.Client.Mkdir(ctx, string(marker)+"/"+name); err != nil && !errors.Is(err, fs.ErrExist) {
		return false, err
	}
	entries, err := s.Client.List(ctx, string(marker))
	ownIndex := slices.IndexFunc(entries, func(entry transport.FileInfo) bool { return entry.Name == name })
	if err != nil || ownIndex < 0 {
		return false, err
	}
	return !slices.ContainsFunc(entries, func(entry transport.FileInfo) bool {
		return strings.HasPrefix(entry.Name, retainedLockPrefix) && entry.Name != name &&
			!s.isExpired(entry.ModTime, entries[ownIndex].ModTime)
	}), nil
}
