package transport

import "context"

// StorageIdentifier is a Transport that may be able to tell one server program and file system from another.
type StorageIdentifier interface {
	// IdentifyStorage returns a text that changes when directory is served by another program, or from another file system.
	// It is empty if the server does not say enough.
	IdentifyStorage(ctx context.Context, directory string) (string, error)
}
