package labservice

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/store"
)

// minBatchDelay is the pause between two batches of a backlog.
const minBatchDelay = 50 * time.Millisecond

type importJob struct {
	*generation
	config ImportConfig
	// branch is empty until bindBranch has succeeded.
	branch string
	// fullScanTime is the start of the last scan that has read the files that are still growing.
	fullScanTime time.Time
	// pollFailureTime is zero unless isOnline waits for a sync.
	pollFailureTime time.Time
	backlog         backlog
	// priorityPath is that of the next batch.
	priorityPath uint64
	files        fileTracker
}

func (j *importJob) importFiles(ctx context.Context) runResult {
	startTime := time.Now()
	isFullScan := startTime.Sub(j.fullScanTime) >= j.Interval
	result, err := j.scanDirectory(ctx, isFullScan)
	run := runResult{commit: result.Commit, err: err, delay: min(max(minScanDelay, pauseFactor*time.Since(startTime)), j.Interval)}
	if !result.Commit.IsZero() {
		j.Logger.Info("imported", "directory", j.config.Directory, "commit", result.Commit, "added_count", result.AddedCount,
			"modified_count", result.ModifiedCount, "duration_seconds", time.Since(startTime).Round(time.Millisecond).Seconds())
		for _, warning := range result.Warnings {
			j.Logger.Warn("warning", "detail", warning)
		}
	}
	if errors.Is(err, store.ErrPinExpired) {
		run.err = failure.Errorf(errTemporary, "the directory did not respond, and a collection has run meanwhile, so the next scan starts again")
	}
	if err != nil {
		return run
	}
	if isFullScan {
		j.fullScanTime = startTime
	}
	if j.backlog.isProgressing {
		run.delay = min(run.delay, max(minBatchDelay, time.Since(startTime)))
	}
	for _, file := range j.files.recordScan(result.Skipped, isFullScan, 2*j.config.minAge+missedRunCount*j.Interval) {
		j.Logger.Warn("skipped", "directory", j.config.Directory, "path", file.Path, "cause", file.Cause, "reason", file.Reason)
	}
	if j.files.hasNewLostFile {
		j.syncRequestTime.Store(new(time.Now()))
	}
	run.failedFiles, run.err = j.files.listFailures()
	return run
}

// scanDirectory commits one batch. A skipped file is no error.
func (j *importJob) scanDirectory(ctx context.Context, isFullScan bool) (result bkv.ImportResult, err error) {
	head, err := j.Repository.GetCurrentBranch()
	if err == nil && j.branch == "" {
		var branch string
		if branch, err = j.bindBranch(j.config, head.Name); err == nil {
			j.branch = branch
		}
	}
	if err = cmp.Or(err, checkBranch(j.branch, head.Name)); err != nil {
		return result, err
	}
	b := j.startBatch(ctx, head)
	options := j.config.getOptions(j.Repository.Directory())
	options.SkipRecent, options.ReserveSpace, options.ReportSkipped = !isFullScan, b.reserveSpace, b.addSkippedFile
	options.AddStoredBytes = b.addStoredBytes
	options.IsLostFileSent = func(path string) bool { return j.files.addLostFile(path, j.hasSyncedSince) }
	options.PrepareCommit = func(branch, message string) (string, error) {
		return b.announceScan(message), cmp.Or(j.checkConfig(), checkBranch(j.branch, branch))
	}
	importDirectory := func(ctx context.Context) (bkv.ImportResult, error) {
		b.startPass()
		result, err := j.Repository.ImportDirectory(ctx, j.config.Directory, options)
		if errors.Is(err, bkv.ErrIncomplete) {
			err = nil
		}
		b.recordCommit(result.Commit)
		return result, err
	}
	// The first pass never waits for a server, so an outage delays only the files that need one.
	result, err = importDirectory(lazy.WithoutDownloads(ctx))
	isUnavailable := func(file bkv.SkippedFile) bool { return file.Cause == bkv.SkipUnavailable }
	if (errors.Is(err, bkv.ErrUnreachable) || slices.ContainsFunc(result.Skipped, isUnavailable)) && j.isOnline(ctx) {
		if second, secondErr := importDirectory(ctx); secondErr == nil {
			second.Commit, second.Warnings = cmp.Or(second.Commit, result.Commit), append(result.Warnings, second.Warnings...)
			second.AddedCount, second.ModifiedCount = second.AddedCount+result.AddedCount, second.ModifiedCount+result.ModifiedCount
			result, err = second, nil
		} else if err != nil || !errors.Is(secondErr, bkv.ErrUnreachable) {
			err = secondErr
		}
	}
	if next := b.finish(); err == nil {
		if j.backlog = next; isFullScan { // only that reads the growing files
			j.priorityPath = b.nextPriorityPath
		}
	}
	return result, err
}

// isOnline reports whether a server answers now, so that a download will not stop the scans for the retry timeout.
func (j *importJob) isOnline(ctx context.Context) bool {
	if last := j.lastSync.Load(); last != nil && last.err != nil {
		return !isOutage(last.err)
	}
	pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if _, err := j.Repository.ReadBranchVersion(pollContext, j.Remote.Name, j.branch); err == nil || (!j.pollFailureTime.IsZero() && j.hasSyncedSince(j.pollFailureTime)) {
		j.pollFailureTime = time.Time{}
		return true
	}
	// Only a sync can tell an outage from a slow link, or from the failure of one server.
	j.pollFailureTime = cmp.Or(j.pollFailureTime, time.Now())
	j.syncRequestTime.Store(new(j.pollFailureTime))
	return false
}

// startBatch lets a backlog proceed only as fast as it is saved and freed. While the syncs fail, only the disk limits it.
func (j *importJob) startBatch(ctx context.Context, head bkv.Ref) *batch {
	b := &batch{disk: &j.disk, previous: j.backlog, startTime: time.Now(), priorityPath: j.priorityPath, nextPriorityPath: j.priorityPath}
	if j.backlog.startTime.IsZero() {
		return b
	}
	if announcing := j.backlog.announcement.commit; !announcing.IsZero() && announcing != head.Commit {
		if bases, _ := j.Repository.FindMergeBases(lazy.WithoutDownloads(ctx), announcing.String(), head.Commit.String()); !slices.Contains(bases, announcing) {
			b.previous.announcement = scanAnnouncement{} // a reset has dropped it
		}
	}
	if j.disk.measureUsage().needsCollection() && !j.isSyncFailing() {
		// A new file or a log may keep the head from being saved, so the age of the last batch decides.
		if b.isPaused = !j.hasSyncedSince(j.backlog.batchTime); !b.isPaused {
			_ = j.disk.collectIfNeeded(ctx, true) // its own job reports a failure
		} else {
			j.syncRequestTime.Store(new(j.backlog.batchTime))
		}
	}
	return b
}
