package filetree

import (
	"errors"
	"io/fs"
	"syscall"
)

// SkipCause classifies why an entry of a directory is not imported.
type SkipCause string

// The causes, which package bkv documents.
const (
	SkipExcluded       SkipCause = "excluded"
	SkipTooRecent      SkipCause = "too-recent"
	SkipTooLarge       SkipCause = "too-large"
	SkipNotRegular     SkipCause = "not-regular"
	SkipReserved       SkipCause = "reserved"
	SkipEmptyDirectory SkipCause = "empty-directory"
	SkipRemoved        SkipCause = "removed"
	SkipChanging       SkipCause = "changing"
	SkipUnreadable     SkipCause = "unreadable"
	SkipInvalidName    SkipCause = "invalid-name"
	SkipDeferred       SkipCause = "deferred"
	SkipNoSpace        SkipCause = "no-space"
	SkipUnavailable    SkipCause = "unavailable"
)

// SkippedFile is a file or directory that is not imported.
type SkippedFile struct {
	// Path is relative to the imported directory.
	Path   string
	Key    string
	Cause  SkipCause
	Reason string
}

// skipError is an error that affects one entry only, so that the import continues.
type skipError struct {
	cause  SkipCause
	reason string
}

func (e *skipError) Error() string { return e.reason }

var (
	errChanging   = &skipError{SkipChanging, "it changed during every attempt to read it"}
	errNotRegular = &skipError{SkipNotRegular, "it is not a regular file"}
	errReserved   = &skipError{SkipReserved, "its name is reserved for the metadata of a repository"}
	errRemoved    = &skipError{SkipRemoved, "it was removed or renamed during the import"}

	errIncompleteLine = &skipError{SkipChanging, "it ends inside a line, and a program still has it open for writing"}
	errEmptyDirectory = &skipError{SkipEmptyDirectory,
		"it is empty, as an unmounted disk is, so its keys are kept; remove the directory to delete them"}
)

// ErrUnavailable is the reason of SkipUnavailable.
var ErrUnavailable error = &skipError{SkipUnavailable, "this lazy clone must first read the entry or the history of its key from a server"}

// newAccessError converts the error of opening or reading an entry to a skipError.
func newAccessError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return errRemoved
	}
	if pathErr, found := errors.AsType[*fs.PathError](err); found {
		err = pathErr.Err
	}
	return &skipError{SkipUnreadable, "it cannot be read: " + err.Error()}
}
