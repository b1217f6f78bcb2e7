package bkv

import (
	"io/fs"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// The classes of error. Each has its own exit code in the command line.
var (
	// ErrInvalid marks wrong usage or bad input. Nothing was changed.
	ErrInvalid = failure.ErrInvalid
	// ErrRefused marks a push that would drop a commit. Nothing was lost.
	ErrRefused = failure.ErrRefused
	// ErrConflict marks a merge with unresolved conflicts. Nothing was changed, unless the error also matches ErrPartial.
	ErrConflict = failure.ErrConflict
	// ErrPartial marks an operation that completed on only one server of a pair. It can be repeated.
	// A read that returns it has done all its work, and its results are valid. See PartialError.
	ErrPartial = failure.ErrPartial
	// ErrUnreachable marks a remote that did not answer, or an unknown outcome. The operation can be repeated.
	ErrUnreachable = failure.ErrUnreachable
	// ErrNotFound marks a key or revision that does not exist. See ErrKeyNotFound and ErrRevisionNotFound.
	ErrNotFound = failure.ErrNotFound
	// ErrCorrupt marks corrupt data, or a server that has lost saved data.
	ErrCorrupt = failure.ErrCorrupt
	// ErrIncomplete marks an import that staged everything except the files that its result lists.
	ErrIncomplete = failure.ErrIncomplete
)

// Specific causes of an error. They do not affect the exit code in the command line.
var (
	// ErrKeyNotFound marks a key that does not exist at an existing revision. It also matches ErrNotFound.
	ErrKeyNotFound = failure.ErrKeyNotFound
	// ErrRevisionNotFound marks a branch, tag or commit that does not exist. It also matches ErrNotFound.
	ErrRevisionNotFound = failure.ErrRevisionNotFound
	// ErrExists marks a repository, branch, tag or remote that was not created, because its name or
	// directory is already in use. It also matches ErrInvalid.
	ErrExists = failure.ErrExists
	// ErrPermission marks an SSH key or token that a server does not accept, or a missing file permission,
	// on a server or locally.
	ErrPermission = fs.ErrPermission
	// ErrRejected marks a request to a server that cannot succeed until the configuration changes: a wrong
	// credential, host key or certificate, a missing permission, unsafe storage, or a newer format.
	ErrRejected = transport.ErrRejected
	// ErrNoSpace marks a server whose disk or quota is full. A full local disk gives the operating system's error.
	ErrNoSpace = transport.ErrNoSpace
)

// PartialError is the type of the errors that match ErrPartial, for errors.As with a *PartialError. Its fields are:
//
//	Message      string           // what was done, what was not, and how to complete it
//	CompletedURL string           // the server on which the operation completed
//	Causes       map[string]error // the other server's error by its URL; empty if that URL was not given
//
// A cause matches ErrUnreachable if the operation can be repeated, ErrRefused if it needs Sync, and ErrCorrupt
// if the server has lost data. It can also match ErrNoSpace, ErrPermission or ErrRejected. The PartialError
// itself matches none of these.
type PartialError = failure.PartialError
