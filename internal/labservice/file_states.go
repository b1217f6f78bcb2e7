package labservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/failure"
)

// Each entry under the directory of an import is in one of these states:
//
//   - saved: its current bytes are on every server.
//   - excluded: a pattern of `exclude` matches it.
//   - failed: a scan could not take it. That is the job's error, and so reaches the log, watch_healthy, the heartbeat and the metrics.
//   - pending: it waits for min-age, a scan, a batch or a sync. If that lasts, it fails, or the job is stale, or a commit is unsaved.
//
// The watcher stores the failed ones. ListUnsavedFiles finds the others itself, since any file may have changed after the last scan.

const (
	// maxListedFileCount bounds the lists of files in a JobState and in UnsavedFiles.
	maxListedFileCount = 100
	// causeLost is the cause of a file that a later sync will send again.
	causeLost bkv.SkipCause = "lost"
)

// fileTracker holds the failed files of one import.
type fileTracker struct {
	failures map[string]bkv.SkippedFile
	// recentTimes holds, for each file that every full scan has found too recent, the time of the first of those.
	recentTimes map[string]time.Time

	// mutex guards the files with lost objects during a scan. lostTimes holds the end of the scan that first stored each.
	mutex          sync.Mutex
	lostPaths      []string
	lostTimes      map[string]time.Time
	hasNewLostFile bool
}

// addLostFile implements bkv.ImportOptions.IsLostFileSent.
func (t *fileTracker) addLostFile(path string, hasSyncedSince func(time.Time) bool) (isSent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if storedTime, found := t.lostTimes[path]; found && hasSyncedSince(storedTime) {
		return true
	}
	t.lostPaths = append(t.lostPaths, path)
	return false
}

// recordScan replaces the states by those of a scan that has skipped these files, and returns the new failures. A file fails once
// it has been too recent for maxRecentPeriod.
func (t *fileTracker) recordScan(skipped []bkv.SkippedFile, isFullScan bool, maxRecentPeriod time.Duration) (newFailures []bkv.SkippedFile) {
	failures, recentTimes, lostTimes := map[string]bkv.SkippedFile{}, map[string]time.Time{}, map[string]time.Time{}
	t.hasNewLostFile = false
	for _, path := range t.lostPaths {
		failures[path] = bkv.SkippedFile{Path: path, Cause: causeLost, Reason: "the servers have lost its value, which the next sync sends again"}
		t.hasNewLostFile = t.hasNewLostFile || t.lostTimes[path].IsZero()
		lostTimes[path] = cmp.Or(t.lostTimes[path], time.Now())
	}
	for _, file := range skipped {
		switch file.Cause {
		case bkv.SkipExcluded, bkv.SkipRemoved, bkv.SkipStale:
			continue
		case bkv.SkipDeferred: // a failed file stays so until its next attempt
			if previous, found := t.failures[file.Path]; found && previous.Cause != bkv.SkipNoSpace {
				failures[file.Path] = previous
			}
			continue
		case bkv.SkipNotRegular, bkv.SkipReserved:
			file.Reason += "; add it to `exclude`, and give any data behind it an [[import]] of its own"
		case bkv.SkipTooRecent:
			firstTime := t.recentTimes[file.Path]
			if isFullScan || !firstTime.IsZero() {
				recentTimes[file.Path] = cmp.Or(firstTime, time.Now())
			}
			if previous, found := t.failures[file.Path]; found && (!isFullScan || previous.Cause == bkv.SkipTooRecent) {
				file = previous // the scan has not read it
			} else if firstTime.IsZero() || time.Since(firstTime) < maxRecentPeriod {
				continue
			} else {
				file.Reason = "it is rewritten more often than min-age; lower that setting, or exclude the file"
			}
		}
		failures[file.Path] = file
	}
	for _, file := range sortByPath(failures) {
		if t.failures[file.Path] != file {
			newFailures = append(newFailures, file)
		}
	}
	t.failures, t.recentTimes, t.lostPaths, t.lostTimes = failures, recentTimes, nil, lostTimes
	return newFailures
}

func sortByPath(files map[string]bkv.SkippedFile) []bkv.SkippedFile {
	return slices.SortedFunc(maps.Values(files), func(a, b bkv.SkippedFile) int { return cmp.Compare(a.Path, b.Path) })
}

// listFailures returns the first failed files, and an error that names one which needs a person, if any does.
func (t *fileTracker) listFailures() ([]bkv.SkippedFile, error) {
	files := sortByPath(t.failures)
	if len(files) == 0 {
		return nil, nil
	}
	index := slices.IndexFunc(files, func(file bkv.SkippedFile) bool {
		return !slices.Contains([]bkv.SkipCause{bkv.SkipTooRecent, bkv.SkipUnavailable, causeLost}, file.Cause)
	})
	named := files[max(index, 0)]
	err := fmt.Errorf("skipped %q: %s", named.Path, named.Reason)
	if index < 0 {
		err = failure.Errorf(errTemporary, "%w", err)
	}
	return files[:min(len(files), maxListedFileCount)], err
}

// UnsavedFiles describes the entries under the directory of an import that are failed or pending.
type UnsavedFiles struct {
	// Count is the number of all of them, and Files lists the first ones by path.
	Count int64             `json:"unsaved_file_count"`
	Files []bkv.SkippedFile `json:"unsaved_files"`
	// ListingError is set if the directory could not be examined in full, or if the JSON of Files would name other paths.
	ListingError string `json:"unsaved_files_error,omitempty"`
}

// examinationTimeout keeps an unresponsive network file system from blocking `status`.
const examinationTimeout = time.Minute

// ListUnsavedFiles examines the directory of config now, whether or not a watcher runs. state is the stored one of that job.
func ListUnsavedFiles(ctx context.Context, repository *bkv.Repository, remoteName string, config ImportConfig, state JobState) UnsavedFiles {
	results := make(chan UnsavedFiles, 1)
	go func() {
		unsaved, err := examineDirectory(ctx, repository, remoteName, config, state)
		if errors.Is(err, bkv.ErrCorrupt) { // a collection may have freed the record that was being read
			unsaved, err = examineDirectory(ctx, repository, remoteName, config, state)
		}
		if err != nil {
			unsaved.ListingError = err.Error()
		}
		results <- unsaved
	}()
	select {
	case unsaved := <-results:
		return unsaved
	case <-time.After(examinationTimeout):
		return UnsavedFiles{Files: []bkv.SkippedFile{}, ListingError: fmt.Sprintf("its listing takes over %v", examinationTimeout)}
	}
}

func examineDirectory(ctx context.Context, repository *bkv.Repository, remoteName string, config ImportConfig, state JobState) (UnsavedFiles, error) {
	unsaved := UnsavedFiles{Files: []bkv.SkippedFile{}}
	_, storedBranch, bindingErr := readBindings(repository.Directory(), config)
	head, err := repository.GetCurrentBranch()
	if err = cmp.Or(bindingErr, err); err != nil {
		return unsaved, err
	}
	branch, options := cmp.Or(config.Branch, storedBranch, head.Name), config.getOptions(repository.Directory())
	err = repository.VisitUnsavedFiles(ctx, remoteName, branch, config.Directory, options, func(file bkv.SkippedFile) {
		unsaved.Count++
		index, _ := slices.BinarySearchFunc(unsaved.Files, file.Path, comparePath)
		if failedIndex, isFailed := slices.BinarySearchFunc(state.FailedFiles, file.Path, comparePath); isFailed {
			file = state.FailedFiles[failedIndex]
		}
		unsaved.Files = slices.Insert(unsaved.Files, index, file)
		unsaved.Files = unsaved.Files[:min(len(unsaved.Files), maxListedFileCount)]
	})
	if index := slices.IndexFunc(unsaved.Files, func(file bkv.SkippedFile) bool { return !utf8.ValidString(file.Path) }); index >= 0 && err == nil {
		err = fmt.Errorf("the path %q is not UTF-8, so JSON cannot list it; rename or exclude it", unsaved.Files[index].Path)
	}
	return unsaved, err
}

func comparePath(file bkv.SkippedFile, path string) int { return cmp.Compare(file.Path, path) }
