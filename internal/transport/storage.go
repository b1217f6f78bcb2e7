package transport

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
)

// StorageIdentifier is a Transport that may be able to tell one server program and file system from another.
type StorageIdentifier interface {
	// IdentifyStorage returns a text that changes when directory is served by another program, or from another file system.
	// It is empty if the server does not say enough.
	IdentifyStorage(ctx context.Context, directory string) (string, error)
}

// NewUnsafeStorageError returns the ErrRejected for storage with the described defect.
func NewUnsafeStorageError(format string, arguments ...any) error {
	return failure.Errorf(ErrRejected, "this storage would lose data: %s; use OpenSSH or bkv-fileserver on a local disk of the server",
		fmt.Sprintf(format, arguments...))
}
