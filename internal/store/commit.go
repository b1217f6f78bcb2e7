package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/vfs"
)

// transaction is everything that one commit changes.
type transaction struct {
	edit
	refUpdates  []RefUpdate         // checked against the state before the commit
	conditions  []func(State) error // also checked against that state
	skipSync    bool
	replacement *runReplacement
	retired     []packLength // these packs are deleted after the commit
}

// unsyncedLogFactor multiplies limits.logSize for unsynced edits, whose callers cannot afford the
// syncs of a rewrite. A synced edit usually does it first.
const unsyncedLogFactor = 2

// Flush makes the written objects durable and visible to other processes. That includes objects
// that Write or Has found in the store because another process had written them.
func (s *Store) Flush() error { return s.commit(transaction{}) }

// commit flushes the pending objects and applies t, then merges index runs if that is due.
func (s *Store) commit(t transaction) error {
	s.commitSemaphore <- struct{}{}
	rewritten, err := s.flushAndApply(&t)
	<-s.commitSemaphore
	if rewritten && t.replacement == nil {
		// The commit is durable. A failed merge leaves a correct index, and the next rewrite retries it.
		_ = s.mergeDueRuns(int64(len(t.entries) / entrySize))
	}
	return err
}

// flushAndApply reports whether it succeeded by rewriting the manifest.
func (s *Store) flushAndApply(t *transaction) (rewritten bool, err error) {
	current := s.getManifest()
	if current == nil {
		return false, errClosed
	}
	// The entries are frozen before the packs are synced, so the sync covers all their records.
	if t.entries, err = s.freezeEntries(); err != nil {
		return false, err
	}
	if len(t.entries) > 0 {
		if t.packs, err = s.syncPacks(); err != nil {
			return false, err
		}
		t.entries, t.skipSync = bucket.Sort(getRunLayout(), t.entries), false
	}
	if t.packs = append(t.packs, t.retired...); t.isEmpty() && current.isDurable() {
		return false, nil
	}

	unlock, err := s.lockInternal(context.Background(), manifestLock)
	if err != nil {
		return false, err
	}
	defer unlock()
	if current, err = s.revalidateLockedManifest(); err != nil {
		return false, err
	}
	if err := current.state.checkExpectedHashes(t.refUpdates); err != nil {
		return false, err
	}
	for _, checkState := range append(t.conditions, s.pins.checkState) {
		if err := checkState(current.state); err != nil {
			return false, err
		}
	}
	if err := s.writer.checkOwnership(); err != nil {
		return false, err
	}
	if t.isEmpty() && current.isDurable() {
		return false, nil
	}
	if frame := s.encodeAppendableFrame(current, t); frame != nil {
		err = s.Files.appendEdit(current, frame, !t.skipSync)
		// The edit cannot be withdrawn, so it is completed in new files, which a failed sync has not affected.
		if errors.Is(err, errVisible) && s.rewriteManifest(current, t) == nil {
			rewritten, err = true, nil
		}
	} else {
		rewritten, err = true, s.rewriteManifest(current, t)
	}
	if err != nil {
		return false, fmt.Errorf("update local repository: %w", err)
	}

	// The frozen entries are dropped only once the manifest serves them.
	if len(t.entries) > 0 || len(t.retired) > 0 || rewritten {
		if _, err := s.revalidateManifest(); errors.Is(err, ErrReplaced) {
			return false, err
		} else if err != nil {
			return false, nil //nolint:nilerr // The commit is durable, and the next one only repeats its index entries.
		}
		s.pending.dropFrozenEntries()
		s.writer.releaseCommittedPacks(t.packs)
	}
	return rewritten, nil
}

func (t *transaction) isEmpty() bool {
	return len(t.entries) == 0 && len(t.pairs) == 0 && len(t.retired) == 0 && t.replacement == nil
}

// encodeAppendableFrame returns the frame of t, or nil if t requires a new manifest.
func (s *Store) encodeAppendableFrame(current *manifest, t *transaction) []byte {
	frameType, limit := byte(frameSyncedEdit), s.limits.logSize
	if t.skipSync {
		frameType, limit = frameUnsyncedEdit, limit*unsyncedLogFactor
	}
	available := limit - (current.end - current.snapshotEnd)
	if !current.isAppendable() || current.isFormat1 || t.replacement != nil || int64(len(t.entries)) > available {
		return nil
	}
	if frame := appendFrame(nil, current.seed, t.encode(frameType)); int64(len(frame)) <= available {
		return frame
	}
	return nil
}

// rewriteManifest replaces the manifest with a snapshot of current and t. The index entries of both
// move to a new run. This is also the only recovery that a store ever needs.
func (s *Store) rewriteManifest(current *manifest, t *transaction) error {
	packLengths, err := s.Files.getRetainedPackLengths(current)
	if err != nil {
		return err
	}
	// A user may have deleted the directory, since the index can be rebuilt.
	if err := vfs.MkdirAll(s.Files.fsys, s.Files.getPath(indexDirectory), false); err != nil {
		return err
	}
	next := snapshot{
		nextRunNumber: current.nextRunNumber,
		runs:          describeRuns(current.runs),
		packLengths:   t.applyPackLengths(packLengths),
		table:         current.state.applyPairs(t.pairs).buildTable(),
	}
	if t.replacement != nil {
		if err := s.Files.applyReplacement(&next, t.replacement); err != nil {
			return err
		}
	}
	if recent := s.listRecentEntries(current); len(recent)+len(t.entries) > 0 {
		sources := []bucket.Source{bucket.NewSource(t.entries), bucket.NewSource(recent)}
		path := s.Files.getNumberedPath(indexDirectory, next.nextRunNumber)
		entryCount, err := s.Files.writeRun(context.Background(), path, sources, int64((len(recent)+len(t.entries))/entrySize), nil)
		if err != nil {
			return err
		}
		next.insertRun(0, entryCount)
	}
	if next.nextRunNumber == current.nextRunNumber {
		next.nextRunNumber++ // The number also orders the snapshots of the two files.
	} else if err := s.Files.fsys.SyncDirectory(s.Files.getPath(indexDirectory)); err != nil {
		return err
	}
	if err := s.Files.writeSnapshot(next); err != nil {
		return err
	}
	s.Files.removeObsoleteRuns(next.runs)
	return nil
}

// getRetainedPackLengths returns the pack lengths for the snapshot that follows current. Unless current
// is mirrored, it may lack edits, so the lengths include every byte that those could refer to.
func (s *Files) getRetainedPackLengths(current *manifest) ([]int64, error) {
	if current.isMirrored {
		return current.packLengths, nil
	}
	numbers, err := s.listPackNumbers()
	if err != nil {
		return nil, err
	}
	var retained edit
	for _, number := range numbers {
		file, info, err := vfs.OpenCurrent(s.fsys, s.getNumberedPath(packDirectory, number))
		if err != nil {
			return nil, err
		}
		_ = file.Close() // Read-only.
		if info.Size > current.getPackLength(number) {
			retained.packs = append(retained.packs, packLength{number, info.Size})
		}
	}
	// The next owner of a pack with a committed length relies on its directory entry being durable.
	return retained.applyPackLengths(current.packLengths), s.fsys.SyncDirectory(s.getPath(packDirectory))
}

// insertRun adds the run numbered nextRunNumber at index.
func (s *snapshot) insertRun(index int, entryCount int64) {
	s.runs = slices.Insert(s.runs, index, runDescriptor{s.nextRunNumber, entryCount})
	s.nextRunNumber++
}

// ConfirmManifest makes the current state durable, if the process that wrote it was killed before its sync.
func (s *Store) ConfirmManifest() error {
	current, err := s.refreshManifest()
	if err != nil || current.confirmed {
		return err
	}
	return s.Flush()
}
