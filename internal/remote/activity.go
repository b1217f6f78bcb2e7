package remote

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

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
	sorted := slices.SortedFunc(maps.Values(activities), func(a, b *Activity) int { return a.Pack.Compare(b.Pack) })
	return sorted, lengths.ModTime, nil
}

// IsExpired reports whether progress is more than the lock timeout away from now. A time in the
// future counts too, because the server's clock may have been set back.
func (s *Server) IsExpired(progress, now time.Time) bool {
	return now.Sub(progress).Abs() > s.environment.LockTimeout
}

// statPack adds a pack's two files to its activity.
func (s *Server) statPack(ctx context.Context, activity *Activity) error {
	var mutex sync.Mutex
	paths := []string{getDataPath(activity.Pack), getIndexPath(activity.Pack)}
	return forEach(ctx, paths, func(ctx context.Context, path string) error {
		info, err := s.Client.Stat(ctx, path)
		mutex.Lock()
		defer mutex.Unlock()
		if info.Name = path; err == nil {
			activity.addFile(info)
		}
		return ignoreAbsence(err)
	})
}
