// Package store is the local repository: objects in append-only packs, an index over them, refs,
// and small side files. docs/format/local.md gives the formats and the order of writes.
//
// The manifest is the only source of truth. It holds each pack's committed length, the list of
// index runs, the most recent index entries, the refs and the metadata. A writer appends objects to
// a pack that it has locked, syncs the pack, and then appends one edit to both files of the manifest.
//
// Any number of processes may open one store. Readers take no file lock, and a Store works in the
// background only to write the heartbeat of a lock that it holds.
package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// Names inside the store's directory.
const (
	manifestName   = "manifest"
	packDirectory  = "packs"
	indexDirectory = "index"
	lockDirectory  = "locks"
	fileDirectory  = "files"
)

// limits holds the thresholds of the write path. Tests lower them to reach every case quickly.
type limits struct {
	packSize       int64 // a pack of this length takes no more records
	bufferSize     int   // records are written to the pack in segments of this many bytes
	batchSize      int   // records of up to a 16th of this many bytes are appended in batches
	pendingEntries int64 // this many unflushed objects trigger a Flush
	logSize        int64 // the manifest is rewritten when its edits exceed this many bytes
	mergeEntries   int64 // a merge of this many entries is cheap enough to follow any Flush
}

// Files names, reads and writes the files of a store. It caches nothing, and holds no lock between calls.
type Files struct {
	fsys      vfs.FS
	directory string
}

// Store is an open local repository. It is safe for concurrent use.
type Store struct {
	Files  Files
	limits limits
	// directoryInfo identifies the directory that was opened.
	directoryInfo vfs.Info
	waitOptions   WaitOptions

	// commitSemaphore serializes the commits of this Store. It is a channel because its holder
	// waits for the manifest's file lock.
	commitSemaphore chan struct{}
	// refreshMutex serializes changes of manifest.
	refreshMutex sync.Mutex
	// manifestMutex is held for reading while manifest's index is searched, so that no run is
	// unmapped meanwhile. It is never held across a system call by a writer.
	manifestMutex stripedMutex
	manifest      *manifest // nil after Close

	isClosed   atomic.Bool
	isReplaced atomic.Bool
	// lossError, if it is set, says why unflushed objects may be lost.
	lossError   atomic.Pointer[error]
	pending     pendingIndex
	pins        pinSet
	writer      packWriter
	packReaders sync.Map // pack number (uint32) to vfs.File

	packReaderCount    atomic.Int64
	maxPackReaderCount int64
}

var _ object.ReadWriter = (*Store)(nil)

var errClosed = fmt.Errorf("local store: %w", fs.ErrClosed)

func newStore(fsys vfs.FS, directory string) *Store {
	return &Store{
		Files:           Files{fsys, directory},
		waitOptions:     WaitOptions{Directory: directory, Activity: "a write"},
		commitSemaphore: make(chan struct{}, 1),
		// Most descriptors are left for connections to servers.
		maxPackReaderCount: int64(vfs.GetDescriptorLimit() / 8),
		limits: limits{
			packSize:       1 << 30,
			bufferSize:     256 << 10,
			batchSize:      16 << 10,
			pendingEntries: 400_000,
			logSize:        32 << 10,
			mergeEntries:   50_000,
		},
	}
}

// Init creates an empty store in directory, and directory itself if necessary. If a store is
// already there, the error matches fs.ErrExist. An interrupted Init can be repeated. Only its owner can
// enter the directory.
func Init(fsys vfs.FS, directory string) error {
	s := newStore(fsys, directory)
	if err := vfs.MkdirAll(fsys, directory, true); err != nil {
		return err
	}
	for _, name := range []string{packDirectory, indexDirectory, lockDirectory, fileDirectory} {
		if err := vfs.MkdirAll(fsys, s.Files.getPath(name), false); err != nil {
			return err
		}
	}
	unlock, err := s.lockInternal(context.Background(), manifestLock)
	if err != nil {
		return err
	}
	defer unlock()
	for _, path := range s.Files.listManifestPaths() {
		switch _, err := fsys.Stat(path); {
		case err == nil:
			return failure.Errorf(failure.ErrInvalid, "%s already holds a repository: %w", directory, fs.ErrExist)
		case !errors.Is(err, fs.ErrNotExist):
			return err
		}
	}
	if err := s.Files.explainMissingManifest(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	fsys.RestrictDirectory(directory)
	if err := fsys.SyncDirectory(directory); err != nil {
		return err
	}
	// An interrupted Init may have created an ancestor without syncing its entry. A directory that
	// cannot be synced is not one in which this user has created anything.
	for ancestor := filepath.Dir(directory); ancestor != filepath.Dir(ancestor); ancestor = filepath.Dir(ancestor) {
		_ = fsys.SyncDirectory(filepath.Dir(ancestor))
	}
	return s.Files.writeSnapshot(snapshot{})
}

// Open opens the store in directory. If there is none, the error matches fs.ErrNotExist. Root can only read
// another user's store.
func Open(fsys vfs.FS, directory string) (*Store, error) {
	s := newStore(vfs.ProtectOwner(fsys, directory), directory)
	marker := s.Files.readCommitMarker()
	var err error
	if s.manifest, err = s.Files.loadManifest(nil); err != nil {
		return nil, err
	}
	if s.directoryInfo, err = fsys.Stat(directory); err == nil {
		err = s.Files.checkCommitMarker(s.manifest, marker)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// explainMissingManifest distinguishes a store that was never created, for which the error matches
// fs.ErrNotExist, from one that has lost its manifest.
func (s *Files) explainMissingManifest() error {
	packNames, err := s.fsys.ListDirectory(s.getPath(packDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(packNames) > 0 {
		return newManifestError(s.getPath(manifestName), "is missing")
	}
	return failure.Errorf(failure.ErrInvalid, "no repository in %s (%w); run bkv init or bkv clone", s.directory, fs.ErrNotExist)
}

// Close releases the store's files and locks, and discards the objects written since the last
// Flush. No write may be in progress. Slices that the Store has returned stay valid.
func (s *Store) Close() error {
	if s.isClosed.Swap(true) {
		return nil
	}
	s.refreshMutex.Lock()
	s.replaceManifest(nil, nil).close(nil)
	s.refreshMutex.Unlock()
	s.writer.close()
	for _, file := range s.packReaders.Range {
		_ = file.(vfs.File).Close() // Read-only.
	}
	return nil
}

// GetPackDirectory returns the path of the directory that holds the packs.
func (s *Files) GetPackDirectory() string { return s.getPath(packDirectory) }

// GetNamedLockPath returns the path of the file that the first call of Lock with name creates.
func (s *Files) GetNamedLockPath(name string) string {
	return s.getLockPath(escapeName(name) + ".lock")
}

func (s *Files) getPath(name string) string { return filepath.Join(s.directory, name) }

// getNumberedPath returns the path of a pack or an index run.
func (s *Files) getNumberedPath(directory string, number uint32) string {
	return filepath.Join(s.directory, directory, formatNumber(number))
}

func formatNumber(number uint32) string { return fmt.Sprintf("%06d", number) }

// listPackNumbers returns the numbers of the existing packs. It ignores any other file in their directory.
func (s *Files) listPackNumbers() (numbers []uint32, _ error) {
	names, err := s.fsys.ListDirectory(s.getPath(packDirectory))
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 32); err == nil && number < maxPackCount && name == formatNumber(uint32(number)) {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers, err
}
