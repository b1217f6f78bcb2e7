package transport

import "context"

// Space describes the file system of a server. It is zero if the server does not say, and it ignores an account's quota.
type Space struct{ FreeBytes, TotalBytes int64 }

// SpaceReader is a Transport that may know the Space of its server. No guarantee depends on it.
type SpaceReader interface {
	ReadSpace(ctx context.Context) (Space, error)
}
