package fetch

import (
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/objectwalk"
)

// The declarations that formats 1 and 2 share with every other format.
type (
	Cache            = backend.Cache
	CorruptRefsError = backend.CorruptRefsError
	MissingHead      = backend.MissingHead
	ObjectVisitor    = objectwalk.Visitor
	Overlay          = objectcache.Overlay
	Patterns         = backend.Patterns
	Ref              = backend.Ref
	RepairProgress   = backend.RepairProgress
	Result           = backend.FetchResult
	ServerStatus     = backend.ServerStatus
	Usage            = backend.Usage
	Health           = backend.Health
)

const (
	Healthy     = backend.Healthy
	Behind      = backend.Behind
	Split       = backend.Split
	Lost        = backend.Lost
	Unreachable = backend.Unreachable
)

var (
	AppendValueObjects  = objectwalk.AppendValueObjects
	DownloadCommit      = objectwalk.DownloadCommit
	DownloadRemaining   = objectwalk.DownloadRemaining
	DownloadWalked      = objectwalk.DownloadWalked
	ErrNoIntactCopy     = failure.ErrNoIntactCopy
	NewOverlay          = objectcache.NewOverlay
	ListAbsent          = objectwalk.ListAbsent
	ListReadableObjects = objectwalk.ListReadableObjects
)
