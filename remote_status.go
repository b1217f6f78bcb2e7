package bkv

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/refname"
)

// ServerStatus describes one server.
type ServerStatus struct {
	URL    string       `json:"url"`
	Health ServerHealth `json:"health"`
	// Reason is set if the server is lost or unreachable. The fields after it may then be zero.
	Reason string `json:"reason,omitempty"`
	// Format is the version of the server's storage format.
	Format int `json:"format"`
	// Epoch starts at 1, and is higher after each loss of data, repair or upgrade of the server.
	Epoch    int64 `json:"epoch"`
	RefCount int   `json:"ref_count"`
	// BehindRefs are the refs that are newer on the other server, and SplitRefs those that have diverged.
	// Both hold full names, such as heads/main.
	BehindRefs []string `json:"behind_refs,omitempty"`
	SplitRefs  []string `json:"split_refs,omitempty"`
	Usage
	RepairProgress
}

// Usage describes a server's packs, locks and derived files.
type Usage struct {
	PackCount      int   `json:"pack_count"`
	CommittedBytes int64 `json:"committed_bytes"`
	// UncommittedBytes belong to pushes that are in progress, or have not been rolled back yet.
	UncommittedBytes int64 `json:"uncommitted_bytes"`
	// MissingBytes are committed, but beyond the ends of their files, and no repair has replaced them.
	MissingBytes int64 `json:"missing_bytes"`
	// LockCount includes StaleLockCount, the locks without progress for the lock timeout.
	LockCount      int `json:"lock_count"`
	StaleLockCount int `json:"stale_lock_count"`
	// CheckpointLagBytes is always 0.
	//
	// Deprecated: A remote has no checkpoint.
	CheckpointLagBytes int64 `json:"checkpoint_lag_bytes"`
	// IndexLagBytes measures the pushes that the object index does not cover yet. Maintenance keeps it at a few KiB.
	IndexLagBytes int64 `json:"index_lag_bytes"`
	// FreeBytes is the space that the server's file system has left of TotalBytes. It is nil for an HTTP server.
	FreeBytes  *int64 `json:"free_bytes,omitempty"`
	TotalBytes int64  `json:"total_bytes,omitempty"`
}

// RepairProgress is the progress of replication and scrubbing on one server.
type RepairProgress struct {
	// ReplicatedPercent is the part of the other server that has been copied. It is 100
	// if the server lacks no head.
	ReplicatedPercent int `json:"replicated_percent"`
	// RemainingSeconds estimates how long the rest of that copy takes, or is 0.
	RemainingSeconds int64 `json:"remaining_seconds,omitempty"`
	// ScrubbedPercent is the part of the server whose objects the current scrub has hashed.
	ScrubbedPercent int `json:"scrubbed_percent"`
	// LastScrubTime is when a scrub last completed, on the server's clock.
	LastScrubTime time.Time `json:"last_scrub_time,omitzero"`
	// MissingCommitCount is the number of commits of which the scrub has found no intact copy, and of lost
	// heads that keep the server out of service.
	MissingCommitCount int `json:"missing_commit_count"`
}

// ServerHealth is the condition of a server: the string "ok", "behind", "split", "lost" or "unreachable".
type ServerHealth = backend.Health

// The conditions of a server.
const (
	ServerHealthy ServerHealth = backend.Healthy
	// ServerBehind means that the other server has a newer head, which Repair copies.
	ServerBehind ServerHealth = backend.Behind
	// ServerSplit means that a ref has diverged between the servers. Sync merges a branch.
	ServerSplit ServerHealth = backend.Split
	// ServerLost means that the server has lost data, or that its repair has not finished.
	ServerLost        ServerHealth = backend.Lost
	ServerUnreachable ServerHealth = backend.Unreachable
)

// GetRemoteStatus describes one server, or the two of a pair, without a repository. A server that is
// lost or unreachable is a status, not an error. With one URL of a pair, it returns that status with ErrPartial.
func GetRemoteStatus(ctx context.Context, urls []string, options RemoteOptions) (statuses []ServerStatus, err error) {
	err = runOnURLs(ctx, urls, options, func(ctx context.Context, session backend.Session) (err error) {
		statuses, err = convertServerStatuses(session.ReadStatus(ctx, nil))
		return err
	})
	return statuses, err
}

// GetRemoteStatus describes the servers of the named remote. Each is ServerLost if none has a saved head that this clone
// has seen. Locally it stores only the evidence of a data loss.
func (r *Repository) GetRemoteStatus(ctx context.Context, remoteName string) ([]ServerStatus, error) {
	return r.readRemoteStatus(ctx, remoteName, backend.Inspector.ReadStatus)
}

// GetQuickRemoteStatus is GetRemoteStatus for frequent monitoring. Above 256 refs, it checks only the packs of the newest pushes,
// searches for none of this clone's heads, and leaves the counts of packs, locks and their bytes at zero.
func (r *Repository) GetQuickRemoteStatus(ctx context.Context, remoteName string) ([]ServerStatus, error) {
	return r.readRemoteStatus(ctx, remoteName, backend.Inspector.ReadQuickStatus)
}

type statusReader func(backend.Inspector, context.Context, []backend.Head) ([]backend.ServerStatus, error)

func (r *Repository) readRemoteStatus(ctx context.Context, remoteName string, read statusReader) (statuses []ServerStatus, err error) {
	expected, err := r.remotes.listExpectedHeads(remoteName)
	if err != nil {
		return nil, err
	}
	err = r.remotes.runSession(ctx, remoteName, agent.Foreground, func(ctx context.Context, session backend.Session) (err error) {
		statuses, err = convertServerStatuses(read(session, ctx, expected))
		return err
	})
	return statuses, err
}

func convertServerStatuses(statuses []backend.ServerStatus, err error) (converted []ServerStatus, _ error) {
	for _, status := range statuses {
		converted = append(converted, ServerStatus{
			URL: status.URL, Health: status.Health, Reason: status.Reason, Format: status.Format, Epoch: status.Epoch,
			RefCount: status.RefCount, BehindRefs: status.BehindRefs, SplitRefs: status.SplitRefs,
			Usage: Usage(status.Usage), RepairProgress: RepairProgress(status.RepairProgress),
		})
	}
	return converted, err
}

// ReflogEntry is one move of a remote's branch, or the creation of a tag.
type ReflogEntry struct {
	Name   string `json:"name"`
	IsTag  bool   `json:"tag,omitempty"`
	Commit Hash   `json:"commit"`
	// Previous is zero if the branch was created.
	Previous Hash `json:"previous,omitzero"`
	// Author and Time are as the pushing machine stated them. Servers authenticate neither.
	Author string    `json:"author"`
	Time   time.Time `json:"time"`
	// URLs are the servers on which the branch has had Commit as its head.
	URLs []string `json:"urls"`
	// FollowsGap is set if the servers may have lost the entries of pushes between Previous and Commit.
	FollowsGap bool `json:"follows_gap,omitempty"`
}

// ReadReflog returns, newest first, the moves of the named remote's branches and tags. branches, if
// not empty, are the names and globs to select; one that matches nothing is ErrRevisionNotFound. It skips a server that
// has lost data. If it reads only one server of a pair, it returns the moves with ErrPartial.
func (r *Repository) ReadReflog(ctx context.Context, remoteName string, branches ...string) ([]ReflogEntry, error) {
	return r.ReadRecentReflog(ctx, remoteName, 0, branches...)
}

// ReadRecentReflog is ReadReflog for the newest maxCount moves, or for all if that is 0. It reads no older ones.
func (r *Repository) ReadRecentReflog(ctx context.Context, remoteName string, maxCount int, branches ...string) ([]ReflogEntry, error) {
	if err := validateBranchPatterns(branches); err != nil {
		return nil, err
	}
	var moves []backend.Move
	var partialErr error
	err := r.remotes.runSession(ctx, remoteName, agent.Foreground, func(ctx context.Context, session backend.Session) (err error) {
		if moves, err = session.ListMoves(ctx, (&transfer{}).getPatterns(branches), max(maxCount, 0)); err == nil {
			partialErr = session.CheckReadComplete()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	entries := make([]ReflogEntry, len(moves))
	for index, move := range moves {
		_, name, _ := strings.Cut(move.Name, "/")
		entries[index] = ReflogEntry{
			Name: name, IsTag: strings.HasPrefix(move.Name, tagNamespace), Commit: move.Commit, Previous: move.Previous,
			Author: move.Author, Time: move.Time.UTC(), URLs: move.URLs, FollowsGap: move.FollowsGap,
		}
	}
	for _, pattern := range branches {
		if !slices.ContainsFunc(entries, func(entry ReflogEntry) bool { return refname.Match(pattern, entry.Name) }) {
			err = failure.Errorf(ErrRevisionNotFound, "no branch or tag matches %q; `bkv ls-remote` lists them", pattern)
		}
	}
	if maxCount > 0 {
		entries = entries[:min(len(entries), maxCount)]
	}
	return entries, errors.Join(err, partialErr)
}
