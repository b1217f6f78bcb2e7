package backend

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/object"

	"github.com/cuvela/bkv/internal/loss"
)

// LossAuthor is the author of a move that accepts the loss of a head, and of the commit that keeps its intact values.
const LossAuthor = "bkv repair --accept-loss"

// Repairer restores two intact copies of a remote, on an operator's request.
type Repairer interface {
	// Repair brings an empty, stale or corrupt server up to date from the other server and from Local, and rolls back abandoned
	// pushes. It runs in a session that is not exclusive, and continues where an interrupted one stopped. The error matches
	// failure.ErrCorrupt if problems remain, and otherwise failure.ErrPartial if a server of a pair was unreachable.
	Repair(ctx context.Context, request RepairRequest) (RepairResult, error)
	// AdoptRepair follows a Repair in another session, even a failed one, and stores the new epochs in an exclusive session.
	// After a successful one without RepairStart, it is an operation that RestoreLostHeads can follow.
	AdoptRepair(ctx context.Context) error
	// ReadLosses follows an operation, and returns the losses that an operator has accepted.
	ReadLosses(ctx context.Context) ([]loss.Entry, error)
	// DownloadRestored stores the objects of the clone's accepted losses that a server has again.
	DownloadRestored(ctx context.Context) error
}

// Administrator configures a remote, frees its space, and reports on its watchers.
type Administrator interface {
	// Configure returns every setting of the remote. Unless value is empty, it first sets the one with name. An unknown name or a
	// malformed value is failure.ErrInvalid.
	Configure(ctx context.Context, name, value string) (map[string]string, error)
	// CollectGarbage deletes the uploads that no accepted move reaches, and returns their bytes on all servers. It needs every server
	// in service, and is safe beside any operation. A push whose upload it deletes sends that again.
	CollectGarbage(ctx context.Context, request CollectRequest) (freedBytes int64, err error)
	// ListUnreadable returns the objects of batches that some server cannot return and decode from the slices of its accepted moves.
	// It fails unless every server is in service, and the remote still has expected and the saved heads.
	ListUnreadable(ctx context.Context, expected []Head, batches [][]object.Hash) ([]object.Hash, error)
	// ReadRefVersion returns the sizes and times of the files that a move of the ref name or a change of the membership extends. It is
	// only a hint, and makes one attempt.
	ReadRefVersion(ctx context.Context, name string) (string, error)
	// SendHeartbeat replaces the heartbeat of the branch name on each usable server.
	SendHeartbeat(ctx context.Context, name string, heartbeat Heartbeat) error
	// ListBranchStatuses returns every branch in name order. Its caller ends with Session.CheckReadComplete.
	ListBranchStatuses(ctx context.Context) ([]BranchStatus, error)
}

// Heartbeat is what a watcher says about itself. No server authenticates it.
type Heartbeat struct {
	Author  string `json:"author"`
	Release string `json:"release"`
	// Error is that of its last sync, or empty.
	Error string `json:"error,omitempty"`
}

// BranchStatus is the last push of a branch, and the last heartbeat of its watcher.
type BranchStatus struct {
	Head
	Author    string
	Time      time.Time
	Heartbeat Heartbeat
	// HeartbeatTime is on a server's clock, and is zero if no watcher has sent one.
	HeartbeatTime time.Time
}

// CollectRequest is the argument of Administrator.CollectGarbage.
type CollectRequest struct {
	IsDryRun bool
	// MinAge keeps the uploads that have been written more recently.
	MinAge time.Duration
	// IncludesRetained also deletes the uploads whose entries may have been lost.
	IncludesRetained bool
}

// RepairMode selects how much a repair does.
type RepairMode int

// The modes of a repair.
const (
	// RepairFull hashes every object.
	RepairFull RepairMode = iota
	// RepairQuick hashes only the objects that it copies, and those of a server that is known to have lost data.
	RepairQuick
	// RepairStart only admits an empty server, which maintenance then fills.
	RepairStart
)

// RepairRequest is the argument of Repairer.Repair.
type RepairRequest struct {
	Mode RepairMode
	// Tracked are the heads that the clone has seen on the remote. Repair restores those that no server has.
	Tracked []Head
	// SavedHeads are further heads, which the clone has seen on every server, and of which it may lack objects.
	SavedHeads []Head
	// Resumes makes a RepairFull count what an interrupted one has hashed.
	Resumes bool
	// AcceptsLoss returns a server to service even if some of its commits cannot be restored.
	AcceptsLoss bool
	// Admits puts a server in service even if another directory has replaced it, which retires that one.
	Admits bool
	// IsRolledBack and IsSingleServer need Admits. They state that the servers were restored under their old identities, and that a
	// remote without any snapshot has one server.
	IsRolledBack, IsSingleServer bool
	// RefusesEmptyServer makes the admission fail for a server without a store directory, which may be an unmounted volume.
	RefusesEmptyServer bool
	// TemporaryDirectory is that of VerifyRequest, for the closure check that follows a loss on every server.
	TemporaryDirectory string
}

// RepairResult is the result of Repairer.Repair, which is also meaningful with an error.
type RepairResult struct {
	Servers []ServerRepair
	// Splits are the refs on which the two servers have diverged.
	Splits []string
	// Problems are what could not be repaired.
	Problems []Problem
	// LostValues are those that a salvage has found, with the refs from before it.
	LostValues []LostValue
}

// ServerRepair says what a repair did on one server.
type ServerRepair struct {
	URL string
	// Loss describes the data loss that was detected on the server, if any.
	Loss string
	// IsInService is false if clients must not use the server yet.
	IsInService   bool
	CheckedBytes  int64
	MovedRefCount int
	// ReplacedCount is the number of corrupt or missing uploads that were written again.
	ReplacedCount int
}
