// Package backend is the interface between a repository and a whole remote: one server, or a mirrored pair. Package
// protocol implements it, so that the packages of a repository know nothing of the files, records or requests of a remote.
//
// The methods of a Session are grouped by job in the small interfaces that it embeds. The terms are:
//
//   - A head is seen once a server has shown it, with its whole closure. It is provisional until it is saved.
//   - A head is saved once it is durable on every server of the remote.
//   - A server is usable unless it has failed in the current operation, or has lost data.
//
// Every error matches a class of package failure, or is the cause of the context. An error that concerns one server
// begins with its URL. Any operation on a server of another format fails with a *FormatError, and has changed nothing.
package backend

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// Session runs operations on one remote, one at a time. Each operation tries every server again, unless its comment says
// that it follows another. An exclusive session stores its state before an operation returns.
type Session interface {
	Fetcher
	Pusher
	Syncer
	ObjectSource
	HistoryReader
	Inspector
	Repairer
	Maintainer
	Administrator
	Servers
}

// Servers is the part of a Session that concerns its set of servers.
type Servers interface {
	// Create makes an empty remote in directories that are absent or empty. It fails with
	// failure.ErrInvalid for any other directory, or if both URLs lead to one. A missing parent is fs.ErrNotExist.
	Create(ctx context.Context) error
	// IsEmpty reports whether every server answers that its directory holds no remote.
	IsEmpty(ctx context.Context) bool
	// GetURLs returns Config.URLs.
	GetURLs() []string
	// IsEveryServerUsable follows an operation, and reports whether that has used every server of the remote.
	IsEveryServerUsable() bool
	// CheckReadComplete follows a successful read of heads. It returns a *failure.PartialError unless that read has
	// compared every server of the remote, or Config.AllowPartial is set. Otherwise it warns of each server that has failed.
	CheckReadComplete() error
	// GetSeenState returns the stored state, including what this session has seen. It sends no request.
	GetSeenState() SeenState
	// GetCounters returns the totals of all servers. It is safe for concurrent use, and valid after Close.
	GetCounters() Counters
	// Close stores any evidence of a data loss, also if the session is not exclusive, and closes the connections.
	Close()
}

// FormatError reports a server whose format file has a version other than that of this release. It matches
// transport.ErrRejected.
type FormatError struct {
	Version int
	// Advice tells a user how to proceed.
	Advice string
}

func (e *FormatError) Error() string {
	return fmt.Sprintf("the remote has format version %d, and %s", e.Version, e.Advice)
}

func (e *FormatError) Unwrap() error { return transport.ErrRejected }

// NewOldFormatError returns the refusal of a server of format 1 or 2. isRestored states that the remote is known to have been upgraded.
func NewOldFormatError(version int, isRestored bool) error {
	advice := "this program needs version 3; run `bkv remote upgrade` once, on any machine (commits stay in their clones until then)"
	if isRestored {
		advice = "had version 3; if every server was restored, run `bkv remote upgrade --rolled-back`, and otherwise empty its directory and run `bkv repair --admit`"
	}
	return &FormatError{Version: version, Advice: advice}
}

// Counters are the totals of a transfer.
type Counters struct {
	// ObjectCount and DataBytes count the records that were sent or received.
	ObjectCount int64 `json:"object_count"`
	DataBytes   int64 `json:"data_bytes"`
	// IndexBytes counts every other byte received, except those that were read only to be hashed.
	IndexBytes   int64 `json:"index_bytes"`
	RequestCount int64 `json:"request_count"`
	RetryCount   int64 `json:"retry_count"`
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.ObjectCount += other.ObjectCount
	c.DataBytes += other.DataBytes
	c.IndexBytes += other.IndexBytes
	c.RequestCount += other.RequestCount
	c.RetryCount += other.RetryCount
}

// Subtract returns the growth of c since earlier.
func (c Counters) Subtract(earlier Counters) Counters {
	return Counters{
		ObjectCount:  c.ObjectCount - earlier.ObjectCount,
		DataBytes:    c.DataBytes - earlier.DataBytes,
		IndexBytes:   c.IndexBytes - earlier.IndexBytes,
		RequestCount: c.RequestCount - earlier.RequestCount,
		RetryCount:   c.RetryCount - earlier.RetryCount,
	}
}

// NewSingleServerError returns the error of a second URL for the remote of one server at url.
func NewSingleServerError(url string) error {
	return failure.Errorf(failure.ErrInvalid, "%s is a remote of one server, and takes no second URL; for two copies, "+
		"create a pair with `bkv remote init URL URL`, add it as another remote, and push to it", url)
}
