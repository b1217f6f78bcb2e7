package backend

import (
	"context"
	"iter"
	"time"

	"github.com/cuvela/bkv/internal/object"
)

// Inspector examines a remote. It needs no write access, and stores the evidence of any loss for SavedState.LostServers.
type Inspector interface {
	// ReadStatus returns a status for each of Config.URLs. A server that cannot be used is a status, not an error. Each is Lost if
	// none has a saved head, among expected and the seen ones. With one URL of a pair, the status comes with failure.ErrPartial.
	ReadStatus(ctx context.Context, expected []Head) ([]ServerStatus, error)
	// ReadQuickStatus is ReadStatus up to 256 refs. With more, it checks only the newest pushes, ignores expected, and counts no packs.
	ReadQuickStatus(ctx context.Context, expected []Head) ([]ServerStatus, error)
	// Verify checks every server, and writes to none: its records, every object against its hash, and the closure of every head.
	// The error matches failure.ErrCorrupt if there are problems, and otherwise failure.ErrPartial if a server of a pair was not read.
	Verify(ctx context.Context, request VerifyRequest) (VerifyResult, error)
}

// Health is the condition of a server.
type Health string

// The conditions of a server.
const (
	Healthy Health = "ok"
	// Behind means that the other server has a newer head, and Split that a ref has diverged.
	Behind Health = "behind"
	Split  Health = "split"
	// Lost means that the server has lost data, or that its repair has not finished.
	Lost Health = "lost"
	// Unreachable means that the server did not answer, or that it refused the requests.
	Unreachable Health = "unreachable"
)

// ServerStatus describes one server.
type ServerStatus struct {
	URL    string
	Health Health
	// Reason is set if the server is lost or unreachable. The fields after it may then be zero.
	Reason string
	// Format is the format version.
	Format int
	// Epoch is for display only. It starts at 1, and is higher after each loss of data, repair or upgrade.
	Epoch    int64
	RefCount int
	// BehindRefs are the refs that are newer on the other server, and SplitRefs those that have diverged.
	BehindRefs, SplitRefs []string
	Usage
	RepairProgress
}

// Usage describes a server's packs, locks and derived files.
type Usage struct {
	PackCount      int
	CommittedBytes int64
	// UncommittedBytes belong to pushes that are in progress, or have not been rolled back yet.
	UncommittedBytes int64
	// MissingBytes are committed, but beyond the ends of their files, and no repair has replaced them.
	MissingBytes int64
	// LockCount includes StaleLockCount, the locks without progress for the lock timeout.
	LockCount      int
	StaleLockCount int
	// CheckpointLagBytes is always 0. It makes Usage convertible to the public type.
	CheckpointLagBytes int64
	// IndexLagBytes measures the pushes that the object index does not cover yet.
	IndexLagBytes int64
	// FreeBytes is the space that the server's file system has left of TotalBytes, or nil if the server does not say.
	FreeBytes  *int64
	TotalBytes int64
}

// RepairProgress says how far the maintenance that keeps two verified copies has come on one server.
type RepairProgress struct {
	// ReplicatedPercent is the part of the other server that has been copied. It is 100 if the server lacks no head.
	ReplicatedPercent int
	// RemainingSeconds estimates how long the rest of that copy takes, or is 0.
	RemainingSeconds int64
	// ScrubbedPercent is the part of the server whose objects the current scrub has hashed.
	ScrubbedPercent int
	// LastScrubTime is when a scrub last completed, on the server's clock.
	LastScrubTime time.Time
	// MissingCommitCount is the number of commits of which the scrub has found no intact copy, and of lost heads that keep
	// the server out of service.
	MissingCommitCount int
}

// VerifyRequest is the argument of Inspector.Verify.
type VerifyRequest struct {
	// IsQuick only compares the servers by their digests, and reads no object.
	IsQuick bool
	// TemporaryDirectory holds the commits and tree nodes while a server is checked. If it is empty, they are held in memory.
	TemporaryDirectory string
	// LocalHashes, if not nil, yields a clone's objects in ascending order. A single server is compared with them.
	LocalHashes iter.Seq2[object.Hash, error]
	// ExpectedHeads are the heads that a clone has seen on the remote. A saved one that no server has is a problem.
	ExpectedHeads []Head
}

// VerifyResult is the result of Inspector.Verify, which is also meaningful with an error.
type VerifyResult struct {
	// ObjectCount and CommitCount are totals of all servers.
	ObjectCount, CommitCount int64
	Problems                 []Problem
	// LostValues is empty unless every server has been checked.
	LostValues []LostValue
	// Comparison is nil if there were not two copies to compare.
	Comparison *Comparison
}

// Problem is a corrupt or missing file, part of a file, or object on one server.
type Problem struct {
	URL string
	// Path is relative to the server's directory. Object is zero unless the problem concerns one.
	Path    string
	Object  object.Hash
	Message string
}

// LostValue has the fields of bkv.LostValue, which documents them.
type LostValue struct {
	Key, LastKey string
	Object       object.Hash
	Size         int64
	Commit       object.Hash
	Author       string
	Refs         []string
}

// Comparison counts the objects that only one of two copies holds. Such objects are not corruption: a partial or refused
// push leaves them.
type Comparison struct {
	// First is a server's URL. Second is the other server's, or empty for the clone.
	First, Second                   string
	OnlyFirstCount, OnlySecondCount int64
}
