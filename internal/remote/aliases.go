package remote

import (
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/objectwalk"
)

// The declarations that formats 1 and 2 share with every other format.
type (
	Counters        = backend.Counters
	DeferredHistory = backend.DeferredHistory
	Environment     = backend.Environment
	Head            = backend.Head
	Probe           = backend.Probe
	Sizes           = backend.Sizes
	Store           = backend.Store
)

const (
	DefaultLockTimeout  = backend.DefaultLockTimeout
	DefaultRetryTimeout = backend.DefaultRetryTimeout
)

var (
	GetOriginalBranch    = backend.GetOriginalBranch
	GetRecoveredName     = backend.GetRecoveredName
	IsUnavailable        = failure.IsUnavailable
	NewLostHistoryCommit = backend.NewLostHistoryCommit
	WalkChangedValues    = objectwalk.WalkChangedValues
	WalkCommit           = objectwalk.WalkCommit
	WalkCommitSegment    = objectwalk.WalkCommitSegment
)
