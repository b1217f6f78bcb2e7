package remote

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// maxCheapSweepCount is the number of packs up to which listing them all costs about one request.
	maxCheapSweepCount = 64
	// maxFileTimeResolution is the longest step in which a file system's modification times advance.
	maxFileTimeResolution = 2 * time.Second
)

// activityListing holds some or all of the result of ListActivity.
type activityListing struct {
	activities    []*Activity
	includesPacks bool
	// serverTime is the modification time of the length record, and clientTime when it was read.
	serverTime, clientTime time.Time
}

// RollBackAbandoned rolls back the pushes that have made no progress for the lock timeout. With sweep,
// or if the packs are few, it also checks the size of every pack, and removes uncommitted bytes that
// have no lock. It takes the server's time from the length record, to which the caller has just appended.
func (s *Server) RollBackAbandoned(ctx context.Context, sweep bool) error {
	listing, err := s.listCheckedActivity(ctx, sweep || s.isSweepCheap(), nil)
	if err != nil {
		return err
	}
	return s.rollBackExpired(ctx, listing)
}

func (s *Server) isSweepCheap() bool {
	return s.view.base.Checkpoint == nil || s.view.base.PackCount <= maxCheapSweepCount
}

// listCheckedActivity is ListActivity, and returns a *LossError if a listed pack is short.
func (s *Server) listCheckedActivity(ctx context.Context, includesPacks bool, pipelined []transport.Reply,
) (activityListing, error) {
	activities, now, err := s.ListActivity(ctx, includesPacks, pipelined...)
	listing := activityListing{activities: activities, includesPacks: includesPacks, serverTime: now, clientTime: time.Now()}
	if err != nil || !includesPacks {
		return listing, err
	}
	shortPacks, err := s.findShortPacks(ctx, activities)
	return listing, cmp.Or(err, newShortPackError(shortPacks))
}

// rollBackExpired rolls back the pushes that listing shows to be abandoned.
func (s *Server) rollBackExpired(ctx context.Context, listing activityListing) error {
	activities, now := listing.activities, listing.serverTime
	// File times that have stopped soon differ from this machine's clock.
	mayHaveStopped := s.IsExpired(now, s.environment.Now().Add(-time.Since(listing.clientTime)))
	s.undecided = activityListing{serverTime: now, clientTime: listing.clientTime}
	if !mayHaveStopped {
		activities = slices.DeleteFunc(activities, func(activity *Activity) bool {
			return !s.IsExpired(activity.LastProgress, now) && len(s.listExpiredLocks(activity, now)) == 0
		})
	}
	if !listing.includesPacks {
		if err := forEach(ctx, activities, s.statPack); err != nil {
			return err
		}
	}
	var selection lengthlog.Selection
	for _, activity := range activities {
		selection.Packs = append(selection.Packs, activity.Pack)
	}
	state, err := s.Resolve(ctx, selection)
	if err != nil {
		return err
	}

	var abandoned []abandonedPack
	for _, activity := range activities {
		committed := state.Packs[activity.Pack].Lengths
		hasTail := !committed.Covers(activity.Sizes) || committed == lengthlog.Lengths{}
		expiredLocks := s.listExpiredLocks(activity, now)
		switch {
		case !hasTail && len(activity.Locks) == 0:
		case s.IsExpired(activity.LastProgress, now):
			abandoned = append(abandoned, abandonedPack{id: activity.Pack, lockNames: expiredLocks})
		case !hasTail && len(expiredLocks) > 0:
			// A later push has continued in the pack, so an earlier one has left only its lock.
			if err := forEach(ctx, expiredLocks, s.deleteLock); err != nil {
				return err
			}
		case mayHaveStopped:
			s.undecided.activities = append(s.undecided.activities, activity)
		}
	}
	return s.rollBack(ctx, abandoned)
}

func (s *Server) listExpiredLocks(activity *Activity, now time.Time) (names []string) {
	for _, lock := range activity.Locks {
		if s.IsExpired(lock.ModTime, now) {
			names = append(names, lock.Name)
		}
	}
	return names
}

// hasUndecidedPushes reports whether the last RollBackAbandoned has left work for RollBackUndecided.
func (s *Server) hasUndecidedPushes() bool { return len(s.undecided.activities) > 0 }

// RollBackUndecided completes the last RollBackAbandoned on a server whose file times do not advance, so
// that no lock ever looks old. It waits for the lock timeout, and rolls back the pushes whose packs and
// locks have not changed. If the file times do advance, it waits for at most maxFileTimeResolution.
func (s *Server) RollBackUndecided(ctx context.Context) error {
	earlier := s.undecided
	s.undecided = activityListing{}
	if len(earlier.activities) == 0 {
		return nil
	}
	var activities []*Activity
	timeout := s.environment.LockTimeout
	for _, age := range []time.Duration{min(maxFileTimeResolution, timeout), timeout} {
		if err := reliable.Sleep(ctx, age-time.Since(earlier.clientTime)); err != nil {
			return err
		}
		if err := s.useReserve(ctx, func() error { return s.appendBarrier(ctx) }); err != nil {
			return err
		}
		listed, now, err := s.ListActivity(ctx, true)
		if err != nil || !now.Equal(earlier.serverTime) {
			return err
		}
		activities = listed
	}
	var abandoned []abandonedPack
	for _, activity := range activities {
		if slices.ContainsFunc(earlier.activities, activity.isUnchangedSince) {
			abandoned = append(abandoned, abandonedPack{id: activity.Pack, lockNames: listSortedNames(activity.Locks)})
		}
	}
	return s.rollBack(ctx, abandoned)
}

func (a *Activity) isUnchangedSince(earlier *Activity) bool {
	return a.Pack == earlier.Pack && a.Sizes == earlier.Sizes &&
		slices.Equal(listSortedNames(a.Locks), listSortedNames(earlier.Locks))
}

func listSortedNames(entries []transport.FileInfo) (names []string) {
	for _, entry := range entries {
		names = append(names, entry.Name)
	}
	slices.Sort(names)
	return names
}
