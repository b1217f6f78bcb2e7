package bkv

import "github.com/cuvela/bkv/internal/failure"

// The classes of error. Each has its own exit code in the command line.
var (
	// ErrInvalid marks wrong usage or bad input. Nothing was changed.
	ErrInvalid = failure.ErrInvalid
	// ErrRefused marks a push that would drop a commit. Nothing was lost.
	ErrRefused = failure.ErrRefused
	// ErrConflict marks a merge with unresolved conflicts. Nothing was changed.
	ErrConflict = failure.ErrConflict
	// ErrPartial marks an operation that completed on only one server of a pair. It can be repeated.
	ErrPartial = failure.ErrPartial
	// ErrUnreachable marks a remote that did not answer, or an unknown outcome. The operation can be repeated.
	ErrUnreachable = failure.ErrUnreachable
	// ErrNotFound marks a key or revision that does not exist.
	ErrNotFound = failure.ErrNotFound
	// ErrCorrupt marks damaged data, or a server that has lost saved data.
	ErrCorrupt = failure.ErrCorrupt
)
