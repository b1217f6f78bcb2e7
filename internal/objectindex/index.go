// Package objectindex maps object hashes to locations in the packs of one server.
//
// The index is a directory of immutable runs. Each run holds the entries that were committed in one
// interval of the catalog and whose hashes lie in one region, and its file name says which.
// Three rules make upkeep safe without locks, with requests that arrive late or never:
//
//   - The content of a file is a function of its name, so a late or repeated write changes nothing.
//   - An intact file is deleted only when other files that supersede it exist, so a late delete
//     never reduces coverage.
//   - The manifest is only a cache of the directory listing. A stale one costs a listing.
//
// docs/format/index.md describes the files.
package objectindex

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// Directory holds every file of the index of all objects.
	Directory = "buckets/objects"

	maxConcurrentRequests = 256
	// maxAttempts bounds the retries of an operation that concurrent upkeep invalidates.
	maxAttempts = 4
)

// Cursor is a position between two entries of the catalog. The zero value is its start. The
// index interprets only Offset; Epoch and Token identify the catalog's content up to that offset.
type Cursor struct {
	Epoch  uint64
	Offset int64
	Token  uint64
}

// VerifyFunc reports whether cursor is a position in the server's current catalog. The cursor
// may lie beyond the part that the caller has read so far. Runs that end at a rejected cursor are
// ignored, and upkeep deletes them.
type VerifyFunc func(ctx context.Context, cursor Cursor) (bool, error)

// Location is the range of a record in the data file of a pack.
type Location struct {
	Pack   [8]byte
	Offset int64
	Length int
	// Slice identifies a slice of the pack, from whose start Offset then counts.
	Slice [sliceIDSize]byte
}

// Entry is one stored copy of an object.
type Entry struct {
	Hash object.Hash
	Location
}

// Gap is an interval of the catalog for which some entries are missing from the index.
type Gap struct {
	From      Cursor
	EndOffset int64
}

// IncompleteError reports that files of the index are missing or corrupt. The entries that could not
// be read are in the slice tables of Gap.
type IncompleteError struct{ Gap }

func (e *IncompleteError) Error() string {
	return fmt.Sprintf("the object index is incomplete between offsets %d and %d of the catalog: run bkv maintain",
		e.From.Offset, e.EndOffset)
}

// Index is a client of the object index on one server. It is safe for concurrent use.
type Index struct {
	transport    transport.Transport
	directory    string
	verifyCursor VerifyFunc
	policy       mergePolicy
	confirmsRuns bool
	requestSlots chan struct{}

	view  atomic.Pointer[view]
	cache runCache
	// suspects holds the names of the runs that failed a checksum. Every scan verifies them again.
	suspects sync.Map
	// isManifestStale is set when the manifest was found to be missing or to name an unusable run.
	isManifestStale atomic.Bool
}

// Open reads the manifest, or lists the directory if the manifest is missing, corrupt or rejected by
// verifyCursor. A server without an index gives an empty one.
func Open(ctx context.Context, server transport.Transport, directory string, verifyCursor VerifyFunc) (*Index, error) {
	slotCount := maxConcurrentRequests
	if client, isClient := server.(interface{ CanPipeline() bool }); isClient && client.CanPipeline() {
		slotCount *= 4 // Those requests need no connection each.
	}
	x := &Index{
		transport:    server,
		directory:    directory,
		verifyCursor: verifyCursor,
		policy:       getDefaultPolicy(),
		requestSlots: make(chan struct{}, slotCount),
	}
	current, err := x.loadManifest(ctx)
	if err == nil && current == nil {
		if current, err = x.scan(ctx); err == nil {
			x.isManifestStale.Store(len(current.runs) > 0)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the object index: %w", err)
	}
	x.view.Store(current)
	return x, nil
}

// IsManifest reports whether filePath names a manifest, the only file of an index whose content can change.
func IsManifest(filePath string) bool { return path.Base(filePath) == manifestName }

// GetCursor returns the end of the indexed part of the catalog. It does no I/O. Other methods
// may move the cursor in either direction.
func (x *Index) GetCursor() Cursor { return x.view.Load().cursor }

// Stats describes the runs in use.
type Stats struct {
	FileCount int
	// EntryCount includes the entries that an unfinished merge has already copied.
	EntryCount int64
	// MaxRunsPerHash is the largest number of runs that a lookup of one hash reads.
	MaxRunsPerHash int
}

// GetStats does no I/O.
func (x *Index) GetStats() Stats {
	current := x.view.Load()
	stats := Stats{FileCount: len(current.runs)}
	for _, r := range current.runs {
		stats.EntryCount += int64(r.entryCount)
	}
	for _, p := range current.partitions {
		stats.MaxRunsPerHash = max(stats.MaxRunsPerHash, len(p.runs))
	}
	return stats
}

func (x *Index) readFile(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	select {
	case x.requestSlots <- struct{}{}:
		defer func() { <-x.requestSlots }()
		return x.transport.Read(ctx, path.Join(x.directory, name), offset, length)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// writeFile replaces a file, creating the directories if they are missing.
func (x *Index) writeFile(ctx context.Context, name string, data []byte) error {
	err := x.transport.Replace(ctx, path.Join(x.directory, name), data)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, directory := range []string{path.Dir(x.directory), x.directory} {
		if err := x.transport.Mkdir(ctx, directory); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return x.transport.Replace(ctx, path.Join(x.directory, name), data)
}
