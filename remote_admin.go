package bkv

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/sliceutil"
	build "github.com/cuvela/bkv/internal/version"
)

// RemoteGCOptions configures CollectRemoteGarbage.
type RemoteGCOptions struct {
	Remote string
	// DryRun only counts the bytes.
	DryRun bool
	// OlderThan keeps the uploads that were written more recently, such as those of pushes in progress.
	OlderThan time.Duration
	// IncludeRetained also deletes the uploads that may be the last copy of a push whose entry every server has lost.
	IncludeRetained bool
}

// CollectRemoteGarbage deletes the uploads that were never saved, and returns their bytes on all servers. It needs every server
// in service. Without IncludeRetained it removes no saved object: a push whose upload it deletes sends that again.
func (r *Repository) CollectRemoteGarbage(ctx context.Context, options RemoteGCOptions) (freedBytes int64, err error) {
	if options.OlderThan < 0 {
		return 0, failure.Errorf(ErrInvalid, "OlderThan is %s; it must not be negative", options.OlderThan)
	}
	err = r.remotes.runSession(ctx, options.Remote, agent.Background, func(ctx context.Context, remote backend.Session) (err error) {
		freedBytes, err = remote.CollectGarbage(ctx, backend.CollectRequest{IsDryRun: options.DryRun, MinAge: options.OlderThan, IncludesRetained: options.IncludeRetained})
		return err
	})
	return freedBytes, err
}

// ConfigureRemote returns the settings that a remote stores for all of its clients. Unless value is empty, it first sets the one with name.
func (r *Repository) ConfigureRemote(ctx context.Context, remoteName, name, value string) (settings map[string]string, err error) {
	err = r.remotes.runSession(ctx, remoteName, agent.Background, func(ctx context.Context, remote backend.Session) (err error) {
		settings, err = remote.Configure(ctx, name, value)
		return err
	})
	return settings, err
}

// BranchStatus is the last push of a remote's branch, and the last heartbeat of a watcher on it. No server authenticates its texts.
type BranchStatus struct {
	Name   string    `json:"name"`
	Commit Hash      `json:"commit"`
	Author string    `json:"author"`
	Time   time.Time `json:"time"`
	// HeartbeatTime is on a server's clock. It and the fields after it are zero if no watcher has sent a heartbeat.
	HeartbeatTime   time.Time `json:"heartbeat_time,omitzero"`
	HeartbeatAuthor string    `json:"heartbeat_author,omitempty"`
	Release         string    `json:"release,omitempty"`
	// Error is that of the watcher's last sync.
	Error string `json:"error,omitempty"`
}

// ListBranchStatuses returns the status of each branch of a remote, in name order. If it reads only one server of a pair, it returns
// the statuses with ErrPartial.
func (r *Repository) ListBranchStatuses(ctx context.Context, remoteName string) (converted []BranchStatus, _ error) {
	var partialErr error
	err := r.remotes.runSession(ctx, remoteName, agent.Background, func(ctx context.Context, remote backend.Session) error {
		statuses, err := remote.ListBranchStatuses(ctx)
		converted, partialErr = sliceutil.Map(statuses, func(status backend.BranchStatus) BranchStatus {
			return BranchStatus{
				Name: strings.TrimPrefix(status.Name, branchNamespace), Commit: status.Commit, Author: status.Author, Time: status.Time.UTC(),
				HeartbeatTime: status.HeartbeatTime.UTC(), HeartbeatAuthor: status.Heartbeat.Author, Release: status.Heartbeat.Release, Error: status.Heartbeat.Error,
			}
		}), remote.CheckReadComplete()
		return err
	})
	return converted, cmp.Or(err, partialErr)
}

// ReadBranchVersion returns an opaque text that changes when a remote's branch moves, at the cost of two requests to each server. It
// only tells a poller when to fetch, and shows neither that a commit is saved nor that a server is intact. The text also changes when
// a server leaves or enters service, and for an empty branch only with the servers' membership.
func (r *Repository) ReadBranchVersion(ctx context.Context, remoteName, branch string) (version string, err error) {
	err = r.remotes.runSession(ctx, remoteName, agent.Foreground, func(ctx context.Context, remote backend.Session) (err error) {
		version, err = remote.ReadRefVersion(ctx, branchNamespace+branch)
		return err
	})
	return version, err
}

// SendHeartbeat tells the remote that a watcher of branch is running, and the error of its last sync, which may be nil.
func (r *Repository) SendHeartbeat(ctx context.Context, remoteName, branch string, syncErr error) error {
	heartbeat := backend.Heartbeat{Author: r.local.getAuthor(), Release: build.Describe()}
	if syncErr != nil {
		heartbeat.Error = syncErr.Error()
	}
	return r.remotes.runSession(ctx, remoteName, agent.Foreground, func(ctx context.Context, session backend.Session) error {
		return session.SendHeartbeat(ctx, branchNamespace+branch, heartbeat)
	})
}
