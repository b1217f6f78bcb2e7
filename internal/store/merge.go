package store

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// mergeOutputName is the file in the index directory that the holder of mergeLock writes.
const mergeOutputName = "merge.tmp"

const (
	// A run is merged with all newer ones when they hold this many times its entries: the first
	// ratio applies to a merge within the budget, and the second to any merge.
	cheapMergeRatio  = 3
	forcedMergeRatio = 7
	// mergeBudgetFactor is the number of entries that a commit may merge for each one that it adds.
	mergeBudgetFactor = 64
)

// runReplacement removes adjacent runs from the manifest, and puts the merge output in their
// position unless entryCount is zero. Only the holder of mergeLock removes runs, so they are still
// listed, and adjacent, when it commits.
type runReplacement struct {
	removed    []runDescriptor
	entryCount int64
}

// countDueRuns returns how many of the newest runs to merge, or 0. Merging only adjacent runs keeps
// the list in age order, which makes a superseding record win.
func countDueRuns(runs []runDescriptor, budget int64) (count int) {
	var newerEntries int64
	for index, run := range runs {
		total := newerEntries + run.entryCount
		isCheap := total <= budget && newerEntries >= cheapMergeRatio*run.entryCount
		if index > 0 && total <= bucket.MaxEntryCount && (isCheap || newerEntries >= forcedMergeRatio*run.entryCount) {
			count = index + 1
		}
		newerEntries = total
	}
	return count
}

// mergeDueRuns does the merge that is due after a commit of addedCount entries, unless another
// merge is in progress.
func (s *Store) mergeDueRuns(addedCount int64) error {
	unlock, err := s.tryLockInternal(mergeLock)
	if errors.Is(err, vfs.ErrLocked) {
		return nil
	} else if err != nil {
		return err
	}
	defer unlock()
	current, err := s.revalidateManifest()
	if err != nil {
		return err
	}
	runs := describeRuns(current.runs)
	return s.mergeRuns(context.Background(), runs[:countDueRuns(runs, max(s.limits.mergeEntries, addedCount*mergeBudgetFactor))])
}

// mergeRuns replaces adjacent runs with one. The caller holds mergeLock. Other writers are not
// blocked until the output is complete.
func (s *Store) mergeRuns(ctx context.Context, descriptors []runDescriptor) error {
	if len(descriptors) < 2 {
		_ = s.Files.fsys.Remove(s.Files.getMergeOutputPath()) // It exists only after an interrupted merge.
		return nil
	}
	entryCount, err := s.Files.writeMergeOutput(ctx, descriptors, nil)
	if err != nil {
		return err
	}
	return s.commit(transaction{replacement: &runReplacement{descriptors, entryCount}})
}

// writeMergeOutput merges the described runs into the file mergeOutputName. isOmitted may be nil.
func (s *Files) writeMergeOutput(ctx context.Context, descriptors []runDescriptor, isOmitted func(object.Hash) bool) (entryCount int64, _ error) {
	runs, err := s.openRuns(descriptors, nil)
	if err != nil {
		return 0, err
	}
	defer closeRuns(runs, nil)
	var sources []bucket.Source
	var expectedCount int64
	for _, run := range runs {
		if run.isCorrupt() {
			return 0, run.openError
		}
		sources, expectedCount = append(sources, run.reader.NewSource()), expectedCount+run.entryCount
	}
	return s.writeRun(ctx, s.getMergeOutputPath(), sources, expectedCount, isOmitted)
}

func (s *Files) getMergeOutputPath() string {
	return filepath.Join(s.directory, indexDirectory, mergeOutputName)
}

// applyReplacement is called with manifestLock held.
func (s *Files) applyReplacement(next *snapshot, replacement *runReplacement) error {
	if len(replacement.removed) == 0 {
		return nil
	}
	start := slices.Index(next.runs, replacement.removed[0])
	end := start + len(replacement.removed)
	if start < 0 || end > len(next.runs) || !slices.Equal(next.runs[start:end], replacement.removed) {
		return errors.New("index runs changed during a merge; check that the file system supports file locks")
	}
	next.runs = slices.Delete(next.runs, start, end)
	if replacement.entryCount == 0 {
		return nil
	}
	if err := s.fsys.Rename(s.getMergeOutputPath(), s.getNumberedPath(indexDirectory, next.nextRunNumber)); err != nil {
		return err
	}
	next.insertRun(start, replacement.entryCount)
	return nil
}

// removeObsoleteRuns deletes merged runs and those of interrupted commits. The caller holds
// manifestLock, and has made the manifest that lists live durable. Errors are ignored, because the
// next rewrite tries again.
func (s *Files) removeObsoleteRuns(live []runDescriptor) {
	names, _ := s.fsys.ListDirectory(s.getPath(indexDirectory))
	for _, name := range names {
		isLive := slices.ContainsFunc(live, func(run runDescriptor) bool { return formatNumber(run.number) == name })
		if !isLive && name != mergeOutputName && name != manifestCopyName {
			_ = s.fsys.Remove(filepath.Join(s.directory, indexDirectory, name))
		}
	}
}
