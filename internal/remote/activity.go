package remote

import (
	"context"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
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

// listActivityRequests returns the requests of ListActivity.
func listActivityRequests(includesPacks bool) []transport.Request {
	requests := []transport.Request{transport.NewStatRequest(lengthsPath), transport.NewListRequest(locksDirectory)}
	if includesPacks {
		requests = append(requests, transport.NewListRequest(packsDirectory))
	}
	return requests
}

// ListActivity lists the locks and, with includesPacks, the pack files. It also returns the time of
// the last append to the length record, on the server's clock. pipelined may hold replies to its requests.
func (s *Server) ListActivity(ctx context.Context, includesPacks bool, pipelined ...transport.Reply,
) ([]*Activity, time.Time, error) {
	replies, err := s.Client.CompleteRequests(ctx, listActivityRequests(includesPacks), pipelined)
	if err != nil {
		return nil, time.Time{}, err
	}
	lengths, locks := replies[0].Info, replies[1].Entries
	if lengths.ModTime.IsZero() && lengths.Size == 0 {
		return nil, time.Time{}, failure.Errorf(reliable.ErrAbsentOnServer, "stat %q: %w", lengthsPath, fs.ErrNotExist)
	}
	var files []transport.FileInfo
	if includesPacks {
		files = replies[2].Entries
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
