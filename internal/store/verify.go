package store

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/vfs"
)

// Problem is one corrupt object or file.
type Problem struct {
	Hash object.Hash // zero if the corruption is in the manifest or an index file
	Path string
	Err  error
}

// MaxProblemCount bounds Report.Problems.
const MaxProblemCount = 100_000

// Report is the result of Verify.
type Report struct {
	ObjectCount int64
	// Problems lists the corrupt manifest and index files, then the corrupt objects in hash order.
	Problems []Problem
	// OmittedCount is the number of problems beyond MaxProblemCount.
	OmittedCount int64
}

// Verify checks the manifest, every index file, and the newest copy of every flushed object against
// its hash. It does not check that the objects which refs, commits or trees refer to exist. The error
// is nil if the check ran to its end, whatever it found.
func (s *Store) Verify(ctx context.Context) (report Report, err error) {
	// A batch also ends after batchRecordBytes, so that a few large values use all cores.
	const batchSize, batchRecordBytes = 1024 * entrySize, 1 << 20
	current, err := s.Files.loadManifest(nil)
	if err != nil {
		return report, err
	}
	defer current.close(nil)
	if current.corruption != nil {
		report.Problems = append(report.Problems, *current.corruption)
	}
	sources, corruptRuns := s.listIntactSources(current)
	for _, run := range corruptRuns {
		report.Problems = append(report.Problems, Problem{Path: run.path, Err: run.openError})
	}

	var reportMutex sync.Mutex
	verifyEntries := func(entries []byte) {
		var record []byte
		for entry := range slices.Chunk(entries, entrySize) {
			hash, stored := object.Hash(entry), decodeLocation(entry)
			var err error
			if record, err = s.appendMovableRecord(record[:0], hash, stored, false); err == nil {
				_, _, err = pack.VerifyRecord(record, hash)
			}
			if err != nil && !errors.Is(err, object.ErrMissing) { // a collection has removed a missing object
				reportMutex.Lock()
				report.addProblem(Problem{hash, s.Files.getNumberedPath(packDirectory, stored.pack), err})
				reportMutex.Unlock()
			}
		}
	}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	var batch []byte
	var recordBytes int64
	startBatch := func() {
		entries := batch
		workers.Go(func() error { verifyEntries(entries); return nil })
		batch, recordBytes = nil, 0
	}
	err = mergeNewestEntries(ctx, sources, skipDeltas(func(entry []byte) error {
		report.ObjectCount++
		batch = append(batch, entry...)
		recordBytes += int64(decodeLocation(entry).length)
		if len(batch) >= batchSize || recordBytes >= batchRecordBytes {
			startBatch()
		}
		return nil
	}))
	startBatch()
	_ = workers.Wait() // The workers return no error.
	slices.SortStableFunc(report.Problems, func(a, b Problem) int { return a.Hash.Compare(b.Hash) })
	return report, err
}

func (r *Report) addProblem(problem Problem) {
	if len(r.Problems) < MaxProblemCount {
		r.Problems = append(r.Problems, problem)
	} else {
		r.OmittedCount++
	}
}

// listIntactSources verifies the runs of current, which must not be shared with the Store. It
// returns the entries of the edits and of the intact runs, newest first, and the other runs.
func (s *Store) listIntactSources(current *manifest) (sources []bucket.Source, corrupt []*indexRun) {
	sources = append(sources, bucket.NewSource(s.listRecentEntries(current)))
	for _, run := range current.runs {
		if !run.isCorrupt() {
			err := vfs.AccessMapping(func() error {
				_, err := run.reader.ReadAll()
				return err
			})
			if err != nil {
				run.openError = run.wrapError(err)
			}
		}
		if run.isCorrupt() {
			corrupt = append(corrupt, run)
		} else {
			sources = append(sources, run.reader.NewSource())
		}
	}
	return sources, corrupt
}

// WalkHashes calls visit for the hash of every flushed object, in ascending order.
func (s *Store) WalkHashes(ctx context.Context, visit func(object.Hash) error) error {
	return s.visitEntries(ctx, skipDeltas(func(entry []byte) error { return visit(object.Hash(entry)) }))
}

// skipDeltas returns visit without the entries of delta records.
func skipDeltas(visit func(entry []byte) error) func(entry []byte) error {
	return func(entry []byte) error {
		if isDeltaKey(object.Hash(entry)) {
			return nil
		}
		return visit(entry)
	}
}
