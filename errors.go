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
	// A read that returns it has done all its work, and its results are valid. See PartialError.
	ErrPartial = failure.ErrPartial
	// ErrUnreachable marks a remote that did not answer, or an unknown outcome. The operation can be repeated.
	ErrUnreachable = failure.ErrUnreachable
	// ErrNotFound marks a key or revision that does not exist.
	ErrNotFound = failure.ErrNotFound
	// ErrCorrupt marks damaged data, or a server that has lost saved data.
	ErrCorrupt = failure.ErrCorrupt
	// ErrIncomplete marks an import that staged everything except the files that its result lists.
	ErrIncomplete = failure.ErrIncomplete
)

// PartialError is the type of the errors that match ErrPartial, for errors.As. Its field CompletedURL
// is the server on which the operation completed. Its field Causes maps the URL of the other server to
// that server's error, and is empty if that URL was not given. A cause matches ErrUnreachable if the
// operation can simply be repeated, ErrRefused if it needs Sync, and ErrCorrupt if the server has lost data.
type PartialError = failure.PartialError
