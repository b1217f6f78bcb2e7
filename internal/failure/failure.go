// Package failure defines the error classes that every layer shares. Each class has its own exit
// code in the command line, and callers test for one with errors.Is.
package failure

import (
	"errors"
	"fmt"
)

var (
	// ErrInvalid marks wrong usage or bad input. Nothing was changed.
	ErrInvalid = errors.New("invalid input")
	// ErrRefused marks a push that would drop a commit.
	ErrRefused = errors.New("push refused")
	// ErrConflict marks a merge with unresolved conflicts. Nothing was changed.
	ErrConflict = errors.New("merge conflict")
	// ErrPartial marks an operation that completed on only one server of a pair.
	ErrPartial = errors.New("done on only some servers")
	// ErrUnreachable marks a remote that did not answer, or an unknown outcome.
	ErrUnreachable = errors.New("remote unreachable")
	// ErrNotFound marks a key or revision that does not exist.
	ErrNotFound = errors.New("not found")
	// ErrCorrupt marks corrupt data, or a server that has lost saved data.
	ErrCorrupt = errors.New("corrupt data")
	// ErrIncomplete marks an import that staged everything except the files that it lists.
	ErrIncomplete = errors.New("some files were not imported")
)

// Each of these errors is a case of one class above, which it also matches.
var (
	// ErrExists marks a repository, branch, tag or remote whose name or directory is already in use.
	ErrExists = Errorf(ErrInvalid, "already exists")
	// ErrKeyNotFound marks a key that does not exist.
	ErrKeyNotFound = Errorf(ErrNotFound, "key not found")
	// ErrRevisionNotFound marks a branch, tag or commit that does not exist.
	ErrRevisionNotFound = Errorf(ErrNotFound, "revision not found")
	// ErrServerLost marks a server that has lost data, or whose repair is unfinished.
	ErrServerLost = Errorf(ErrCorrupt, "the server has lost data")
)

// ErrNoIntactCopy accompanies ErrCorrupt if every server has answered a download, and has only corrupt copies or none.
var ErrNoIntactCopy = errors.New("no intact copy")

// IsUnavailable reports whether err says that an object or an upload is corrupt or missing, as opposed to a failure of a
// server as a whole.
func IsUnavailable(err error) bool {
	return errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrServerLost)
}

type classifiedError struct {
	class error
	cause error
}

func (e *classifiedError) Error() string   { return e.cause.Error() }
func (e *classifiedError) Unwrap() []error { return []error{e.class, e.cause} }

// Errorf formats an error like fmt.Errorf. The result also matches class, whose text is not added.
func Errorf(class error, format string, args ...any) error {
	return &classifiedError{class: class, cause: fmt.Errorf(format, args...)}
}

// Ignore returns nil if err matches ignored, and otherwise err.
func Ignore(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}
