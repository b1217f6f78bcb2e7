package remote

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// maxCheapSweepCount is the number of packs up to which listing them all costs about one request.
	maxCheapSweepCount = 64
	// maxSealCount bounds one seal entry.
	maxSealCount     = 256
	maxParallelCount = 16
)

// abandonedPack is a pack with an unfinished push, or with bytes beyond its committed lengths.
type abandonedPack struct {
	id        lengthlog.ID
	lockNames []string
}

// Activity is what the listings of a server show of one pack.
type Activity struct {
	Pack  lengthlog.ID
	Sizes lengthlog.Lengths
	Locks []transport.FileInfo
	// LastProgress is the newest modification time of the pack's files and locks.
	LastProgress time.Time
}

func (a *Activity) addFile(info transport.FileInfo) {
	if info.IsDir {
		a.Locks = append(a.Locks, info)
	} else if strings.HasSuffix(info.Name, ".data") {
		a.Sizes.Data = info.Size
	} else {
		a.Sizes.Index = info.Size
	}
	if info.ModTime.After(a.LastProgress) {
		a.LastProgress = info.ModTime
	}
}

// ListActivity lists the locks and, with includesPacks, the pack files. It also returns the time of
// the last append to the length record, on the server's clock.
func (s *Server) ListActivity(ctx context.Context, includesPacks bool) ([]*Activity, time.Time, error) {
	var (
		group        errgroup.Group
		locks, files []transport.FileInfo
		lengths      transport.FileInfo
	)
	group.Go(func() (err error) {
		locks, err = s.Client.List(ctx, locksDirectory)
		return ignoreAbsence(err)
	})
	group.Go(func() (err error) {
		lengths, err = s.Client.Stat(ctx, lengthsPath)
		return err
	})
	if includesPacks {
		group.Go(func() (err error) {
			files, err = s.Client.List(ctx, packsDirectory)
			return ignoreAbsence(err)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, time.Time{}, err
	}
	activities := map[lengthlog.ID]*Activity{}
	add := func(id lengthlog.ID, info transport.FileInfo) {
		if activities[id] == nil {
			activities[id] = &Activity{Pack: id}
		}
		activities[id].addFile(info)
	}
	for _, info := range locks {
		if id, _, isLock := parseLockName(info.Name, s.view.format.Server); isLock && info.IsDir {
			add(id, info)
		}
	}
	for _, info := range files {
		var id lengthlog.ID
		if stem, extension, _ := strings.Cut(info.Name, "."); id.UnmarshalText([]byte(stem)) == nil &&
			!info.IsDir && (extension == "data" || extension == "index") {
			add(id, info)
		}
	}
	return slices.SortedFunc(maps.Values(activities), func(a, b *Activity) int { return a.Pack.Compare(b.Pack) }), lengths.ModTime, nil
}

// IsExpired reports whether progress is more than the lock timeout away from now. A time in the
// future counts too, because the server's clock may have been set back.
func (s *Server) IsExpired(progress, now time.Time) bool {
	return now.Sub(progress).Abs() > s.environment.LockTimeout
}

// RollBackAbandoned rolls back the pushes that have made no progress for the lock timeout. With
// sweep, or if the packs are few, it also removes uncommitted bytes that no lock announces. It takes
// the server's time from the length record, to which the caller has just appended.
func (s *Server) RollBackAbandoned(ctx context.Context, sweep bool) error {
	base := s.view.base
	sweep = sweep || base.Checkpoint == nil || base.PackCount <= maxCheapSweepCount
	activities, now, err := s.ListActivity(ctx, sweep)
	if err != nil {
		return err
	}
	if sweep {
		shortPacks, err := s.findShortPacks(ctx, activities)
		if err := cmp.Or(err, newShortPackError(shortPacks)); err != nil {
			return err
		}
	}
	hasExpiredLock := func(activity *Activity) bool {
		return slices.ContainsFunc(activity.Locks, func(lock transport.FileInfo) bool { return s.IsExpired(lock.ModTime, now) })
	}
	activities = slices.DeleteFunc(activities, func(activity *Activity) bool {
		return !s.IsExpired(activity.LastProgress, now) && !hasExpiredLock(activity)
	})
	var selection lengthlog.Selection
	for _, activity := range activities {
		selection.Packs = append(selection.Packs, activity.Pack)
	}
	if !sweep {
		if err := forEach(ctx, activities, s.statPack); err != nil {
			return err
		}
	}
	state, err := s.Resolve(ctx, selection)
	if err != nil {
		return err
	}
	var abandoned []abandonedPack
	for _, activity := range activities {
		committed, pack := state.Packs[activity.Pack].Lengths, abandonedPack{id: activity.Pack}
		for _, lock := range activity.Locks {
			if s.IsExpired(lock.ModTime, now) {
				pack.lockNames = append(pack.lockNames, lock.Name)
			}
		}
		hasTail := !committed.Covers(activity.Sizes) || committed == lengthlog.Lengths{}
		if s.IsExpired(activity.LastProgress, now) && (hasTail || len(pack.lockNames) > 0) {
			abandoned = append(abandoned, pack)
		} else if !hasTail {
			// A later push has continued in the pack, so a killed one has left only its lock.
			if err := forEach(ctx, pack.lockNames, s.deleteLock); err != nil {
				return err
			}
		}
	}
	return s.rollBack(ctx, abandoned)
}

// statPack adds a pack's two files to its activity.
func (s *Server) statPack(ctx context.Context, activity *Activity) error {
	var mutex sync.Mutex
	return forEach(ctx, []string{getDataPath(activity.Pack), getIndexPath(activity.Pack)}, func(ctx context.Context, path string) error {
		info, err := s.Client.Stat(ctx, path)
		mutex.Lock()
		defer mutex.Unlock()
		if info.Name = path; err == nil {
			activity.addFile(info)
		}
		return ignoreAbsence(err)
	})
}

func forEach[T any](ctx context.Context, items []T, process func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCount)
	for _, item := range items {
		group.Go(func() error { return process(ctx, item) })
	}
	return group.Wait()
}

// rollBack seals packs, truncates them to their final committed lengths (I2), and deletes their locks.
func (s *Server) rollBack(ctx context.Context, packs []abandonedPack) error {
	for batch := range slices.Chunk(packs, maxSealCount) {
		var ids []lengthlog.ID
		for _, pack := range batch {
			ids = append(ids, pack.id)
		}
		s.Memory.Packs = slices.DeleteFunc(s.Memory.Packs, func(pack OwnPack) bool { return slices.Contains(ids, pack.ID) })
		err := s.useReserve(ctx, func() error {
			_, err := s.appendEntry(ctx, s.newEntry(lengthlog.Entry{Kind: lengthlog.KindSeal, Packs: ids}))
			return err
		})
		if err != nil {
			return err
		}
		state, err := s.resolve(ctx, lengthlog.Selection{Packs: ids}, true)
		if err != nil {
			return err
		}
		durable := s.view.getDurableSummary().Position
		err = forEach(ctx, batch, func(ctx context.Context, pack abandonedPack) error {
			if !state.Packs[pack.id].IsSealed(durable) {
				return nil // a new epoch has voided the seal; the next writer tries again
			}
			return s.truncatePack(ctx, pack, state.Packs[pack.id].Lengths, durable.Epoch)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) truncatePack(ctx context.Context, pack abandonedPack, final lengthlog.Lengths, epoch int64) error {
	for _, name := range pack.lockNames {
		if _, stored, _ := parseLockName(name, s.view.format.Server); stored.epoch == epoch && !final.Covers(stored.Lengths) {
			return newLossError("%q commits %d bytes of %s, and the rollback copy in %s says at least %d",
				lengthsPath, final.Data, getDataPath(pack.id), getLockPath(name), stored.Data)
		}
	}
	for _, file := range []fileRange{{path: getDataPath(pack.id), length: final.Data}, {path: getIndexPath(pack.id), length: final.Index}} {
		info, err := s.Client.Stat(ctx, file.path)
		switch {
		case err != nil:
		case file.length == 0:
			err = s.Client.Delete(ctx, file.path)
		case info.Size > file.length:
			err = s.Client.Truncate(ctx, file.path, file.length)
		}
		if err := ignoreAbsence(err); err != nil {
			return err
		}
	}
	for _, name := range pack.lockNames {
		if err := s.deleteLock(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// useReserve runs write, and again after deleting the reserve file if the disk is full.
func (s *Server) useReserve(ctx context.Context, write func() error) error {
	if err := write(); !errors.Is(err, transport.ErrNoSpace) {
		return err
	}
	if err := s.Client.Delete(ctx, reservePath); err != nil {
		return err
	}
	return write()
}
