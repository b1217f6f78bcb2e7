// Package transport defines the seven operations of a file server. Its subpackages implement them.
//
// An error does not mean that nothing was applied, and a request may be applied long after its
// sender gave up. No implementation retries or repeats a request.
package transport

import (
	"context"
	"errors"
	"time"
)

// Errors other than these, fs.ErrNotExist and fs.ErrExist are transient: the request may be retried.
var (
	// ErrNoConnection means that the connection was refused, or that the host has no route or address.
	ErrNoConnection = errors.New("cannot connect")
	// ErrNoSpace means that the server's disk or quota is full.
	ErrNoSpace = errors.New("no space left on the server")
	// ErrSyncFailed means that an fsync on the server has failed. The bytes that it covered stay readable
	// for a time, but may never reach the disk, even if a later fsync succeeds.
	ErrSyncFailed = errors.New("fsync failed on the server")
	// ErrRejected means that a retry cannot succeed: a wrong credential or host key, a missing
	// permission, an invalid path, or storage that is unsafe for appends.
	ErrRejected = errors.New("request rejected")
)

// ErrWriteFailed is a transient error: the server could not store bytes, and its protocol cannot say why.
// If it persists, the cause is usually a quota.
var ErrWriteFailed = errors.New("the server could not write")

// ErrUnreadable is a transient error: the server has opened the file, but its disk did not return the bytes.
// If it persists, the cause is usually a bad sector.
var ErrUnreadable = errors.New("the server could not read")

// SectorSize is the smallest range that a disk can fail to read.
const SectorSize = 512

// FileInfo describes a file or directory. ModTime is on the server's clock, and may be rounded down
// to whole seconds.
type FileInfo struct {
	Name    string
	Size    int64
	ModTime time.Time
	IsDir   bool
}

// Transport is a directory on a file server. Paths are relative and slash-separated, and "." is the
// directory itself. Parent directories are never created implicitly.
//
// Methods are safe for concurrent use, a held request does not delay the others where the protocol
// allows that, and every method returns promptly once ctx is done. A write that returns nil is
// durable. No method retains or reads data after it returns.
type Transport interface {
	// List returns the entries of a directory, in any order. With Stat it forms the list operation.
	List(ctx context.Context, path string) ([]FileInfo, error)
	// Stat describes one path.
	Stat(ctx context.Context, path string) (FileInfo, error)
	// Read returns up to length bytes from offset. With a nil error, fewer bytes (or none) mean that
	// the file ends there. With an error, the result is the prefix that did arrive. Memory use
	// follows the bytes received, not length.
	Read(ctx context.Context, path string, offset, length int64) ([]byte, error)
	// Append adds data at the end of a file, creating it if necessary. Success makes the file
	// durable up to the last byte of data.
	Append(ctx context.Context, path string, data []byte) error
	// Replace atomically sets the content of a file, creating it if necessary.
	Replace(ctx context.Context, path string, data []byte) error
	// Mkdir creates a directory, or fails with fs.ErrExist.
	Mkdir(ctx context.Context, path string) error
	// Truncate sets the size of an existing file.
	Truncate(ctx context.Context, path string, size int64) error
	// Delete removes a file or an empty directory. A directory with entries fails with fs.ErrExist.
	Delete(ctx context.Context, path string) error
	// Close releases the connections without waiting for the server.
	Close() error
}

// Options configure a Transport. The zero value is valid.
type Options struct {
	// Token is the bearer token for HTTP servers.
	Token string
	// TokenServers, if not empty, are the URLs of the only servers that receive Token, even in clear
	// text. By default, it is sent to https and loopback URLs.
	TokenServers []string
	// SSHKeyPath and KnownHostsPath override OpenSSH's default files.
	SSHKeyPath     string
	KnownHostsPath string
	// ProFTPDHasNoHardQuota permits writes to a server that identifies as ProFTPD.
	ProFTPDHasNoHardQuota bool
	// OnReceive, if not nil, is called for each reply, and for each part of a long one. byteCount is the
	// number of file or listing bytes since the last call. A Transport that is not Observable also reports
	// its first connection, handshakes and resets, with 0.
	OnReceive func(byteCount int)
}

// SyncFailureName is the base name of a file by which a client records ErrSyncFailed. A server that refuses writes after
// that error still appends to such a file, and then fails.
const SyncFailureName = "failed-fsync"
