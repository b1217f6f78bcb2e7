package status

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// heartbeatDirectory has a file for each watched branch, under the digest of its name. A heartbeat's time is that of the file.
	heartbeatDirectory = replica.BucketDirectory + "/heartbeats"
	maxFieldSize       = 500
	maxHeartbeatSize   = 16 << 10
)

// SendHeartbeat implements backend.Administrator. A heartbeat is a hint, so it skips the checks for a loss.
func (r Reporter) SendHeartbeat(ctx context.Context, name string, heartbeat backend.Heartbeat) error {
	for _, field := range []*string{&heartbeat.Author, &heartbeat.Release, &heartbeat.Error} {
		*field = strings.ToValidUTF8((*field)[:min(len(*field), maxFieldSize)], "")
	}
	encoded, _ := json.Marshal(heartbeat) // no field can fail
	return r.session.RunOperation(ctx, func(ctx context.Context) error {
		return r.session.RunAll(ctx, func(ctx context.Context, m *replica.Member) error {
			filePath := m.GetPath(path.Join(heartbeatDirectory, commitlog.GetRefID(name).Digest.String()))
			err := m.Client.Replace(ctx, filePath, encoded)
			if !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			for _, directory := range []string{replica.BucketDirectory, heartbeatDirectory} {
				if err := m.Client.Mkdir(ctx, m.GetPath(directory)); err != nil && !errors.Is(err, fs.ErrExist) {
					return err
				}
			}
			return m.Client.Replace(ctx, filePath, encoded)
		})
	})
}

// ListBranchStatuses implements backend.Administrator. It reads the end of each record that has moved, and no earlier entry.
func (r Reporter) ListBranchStatuses(ctx context.Context) (statuses []backend.BranchStatus, _ error) {
	s := r.session
	err := s.RunOperation(ctx, func(ctx context.Context) error {
		refs, err := s.ReadRefs(ctx, backend.Patterns{backend.BranchPrefix + "*"})
		if err == nil {
			err = s.CheckLosses(ctx)
		}
		if err != nil {
			return err
		}
		byDigest := map[string]*backend.BranchStatus{}
		for _, name := range refs.ListNames() {
			var last commitlog.Move
			for _, m := range s.ListUsable() {
				if move := refs[m][name].GetMove(); move.Sequence > last.Sequence {
					last = move
				}
			}
			byDigest[commitlog.GetRefID(name).Digest.String()] = &backend.BranchStatus{
				Head: backend.Head{Name: name, Commit: last.Head}, Author: last.Author, Time: time.Unix(last.EarliestTime+last.ClockLead, 0),
			}
		}
		// Both servers get each heartbeat, so the second is read only for those that the first has missed.
		for _, m := range s.ListUsable() {
			if err := s.RunOn(ctx, []*replica.Member{m}, func(ctx context.Context, m *replica.Member) error { return readHeartbeats(ctx, m, byDigest) }); err != nil {
				return err
			}
		}
		statuses = nil
		for status := range maps.Values(byDigest) {
			statuses = append(statuses, *status)
		}
		slices.SortFunc(statuses, func(a, b backend.BranchStatus) int { return a.Compare(b.Head) })
		return nil
	})
	return statuses, err
}

func readHeartbeats(ctx context.Context, m *replica.Member, byDigest map[string]*backend.BranchStatus) error {
	files, err := m.Client.List(ctx, m.GetPath(heartbeatDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var mutex sync.Mutex
	files = slices.DeleteFunc(files, func(file transport.FileInfo) bool {
		return byDigest[file.Name] == nil || file.ModTime.Before(byDigest[file.Name].HeartbeatTime.Add(time.Minute))
	})
	return replica.RunParallel(ctx, files, func(ctx context.Context, file transport.FileInfo) error {
		data, err := m.Client.ReadReplaceable(ctx, m.GetPath(path.Join(heartbeatDirectory, file.Name)), 0, maxHeartbeatSize)
		var heartbeat backend.Heartbeat
		if errors.Is(err, fs.ErrNotExist) || (err == nil && json.Unmarshal(data, &heartbeat) != nil) {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			byDigest[file.Name].Heartbeat, byDigest[file.Name].HeartbeatTime = heartbeat, file.ModTime
		}
		return err
	})
}
