package status

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

const maxFieldSize = 500

// SendHeartbeat implements backend.Administrator. A heartbeat is a hint, so it skips the checks for a loss.
func (r Reporter) SendHeartbeat(ctx context.Context, name string, heartbeat backend.Heartbeat) error {
	for _, field := range []*string{&heartbeat.Author, &heartbeat.Release, &heartbeat.Error} {
		*field = strings.ToValidUTF8((*field)[:min(len(*field), maxFieldSize)], "")
	}
	encoded, _ := json.Marshal(heartbeat) // no field can fail
	return r.session.RunOperation(ctx, func(ctx context.Context) error {
		return r.session.Refresh(ctx, func(ctx context.Context, m *replica.Member) error {
			return m.Files.WriteHeartbeat(ctx, commitlog.GetRefID(name).Digest.String(), encoded)
		})
	})
}

// ListBranchStatuses implements backend.Administrator. It reads the end of each record that has moved, and no earlier entry.
func (r Reporter) ListBranchStatuses(ctx context.Context) (statuses []backend.BranchStatus, _ error) {
	s := r.session
	err := s.RunOperation(ctx, func(ctx context.Context) error {
		reader := &branchReader{refs: replica.Refs{}, files: map[*replica.Member][]transport.FileInfo{}, heartbeats: map[string]backend.BranchStatus{}}
		err := s.Refresh(ctx, reader.readShare)
		if err == nil {
			err = s.CheckHeads(ctx, reader.refs)
		}
		// Both servers get each heartbeat, so this pass reads only those that one has missed, or has not delivered.
		for _, m := range s.ListUsable() {
			if err == nil {
				err = s.RunOn(ctx, []*replica.Member{m}, func(ctx context.Context, m *replica.Member) error {
					return reader.readHeartbeats(ctx, m, reader.files[m])
				})
			}
		}
		if err != nil {
			return err
		}
		statuses = nil
		for _, name := range reader.refs.ListNames() {
			var last commitlog.Move
			for _, m := range s.ListUsable() {
				if move := reader.refs[m][name].GetMove(); move.Sequence > last.Sequence || (move.Sequence == last.Sequence && last.LatestTime == 0) {
					last = move
				}
			}
			if status := reader.heartbeats[commitlog.GetRefID(name).Digest.String()]; last.Sequence > 0 {
				status.Head, status.Author, status.Time = backend.Head{Name: name, Commit: last.Head}, last.Author, getServerTime(last)
				statuses = append(statuses, status)
			}
		}
		return nil
	})
	return statuses, err
}

// getServerTime returns the time of move on the servers' clocks. Where the author's clock disagrees, the move's interval spans both.
func getServerTime(move commitlog.Move) time.Time {
	if isAuthorSlow := move.ClockLead == 0 && move.LatestTime > move.EarliestTime+60 && move.LatestTime < commitlog.UnknownTime; isAuthorSlow {
		return time.Unix(move.LatestTime, 0)
	}
	return time.Unix(move.EarliestTime, 0)
}

// branchReader collects the branches of each server, and the heartbeats by their file names.
type branchReader struct {
	mutex      sync.Mutex
	refs       replica.Refs
	files      map[*replica.Member][]transport.FileInfo
	heartbeats map[string]backend.BranchStatus
}

// readShare reads the branches of m, and concurrently half of its heartbeats.
func (r *branchReader) readShare(ctx context.Context, m *replica.Member) error {
	var records map[string]replica.Record
	var group errgroup.Group
	group.Go(func() (err error) {
		records, err = m.ReadRefs(ctx, backend.Patterns{backend.BranchPrefix + "*"})
		return err
	})
	files, err := m.Files.ListHeartbeats(ctx)
	if err == nil {
		err = r.readHeartbeats(ctx, m, slices.DeleteFunc(slices.Clone(files), func(file transport.FileInfo) bool { return (file.Name < "8") == (m.GetIndex() > 0) }))
	}
	err = cmp.Or(group.Wait(), err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.refs[m], r.files[m] = records, files
	return err
}

// readHeartbeats reads those of files that are at least a minute newer than the known heartbeat.
func (r *branchReader) readHeartbeats(ctx context.Context, m *replica.Member, files []transport.FileInfo) error {
	return replica.RunParallel(ctx, files, func(ctx context.Context, file transport.FileInfo) error {
		r.mutex.Lock()
		status := r.heartbeats[file.Name]
		r.mutex.Unlock()
		if _, isDigest := codec.ParseID(file.Name); !isDigest || file.ModTime.Before(status.HeartbeatTime.Add(time.Minute)) {
			return nil
		}
		data, err := m.Files.ReadHeartbeat(ctx, file.Name)
		if status = (backend.BranchStatus{HeartbeatTime: replica.GetHeartbeatTime(data, file.ModTime)}); err == nil && json.Unmarshal(data, &status.Heartbeat) == nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if !status.HeartbeatTime.Before(r.heartbeats[file.Name].HeartbeatTime) {
				r.heartbeats[file.Name] = status
			}
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}
