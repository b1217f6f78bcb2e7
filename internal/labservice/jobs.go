package labservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// minScanDelay is the pause between two scans of a small directory, unless the interval is shorter.
	minScanDelay = 2 * time.Second
	// pauseFactor makes a job pause for this multiple of its duration, up to the interval, so that it uses little of one core.
	pauseFactor = 20
	// recheckFactor is that multiple for the comparison of exported files whose branch has not moved. It has no upper limit.
	recheckFactor = 100
)

// Service runs the jobs of one repository.
type Service struct {
	Repository *bkv.Repository
	Config     Config
	Remote     bkv.Remote
	// Interval is the period of each export, and the shortest time between two imports of a file that keeps growing.
	Interval time.Duration
	Logger   *slog.Logger
}

// Run repeats each job until ctx is done. A failure is logged and stored, and the job is retried.
func (s *Service) Run(ctx context.Context) {
	states := &stateFile{path: getStatePath(s.Repository.Directory()), jobs: s.Config.ReadStates(s.Repository.Directory())}
	var jobs sync.WaitGroup
	for index, config := range s.Config.Imports {
		job := &importJob{Service: s, config: config}
		jobs.Go(func() { s.repeatJob(ctx, states, index, job.importFiles) })
	}
	for index, config := range s.Config.Exports {
		job := &exportJob{Service: s, config: config, poller: Poller{Repository: s.Repository, RemoteName: s.Remote.Name}}
		jobs.Go(func() { s.repeatJob(ctx, states, len(s.Config.Imports)+index, job.exportFiles) })
	}
	if s.Config.maxSize > 0 {
		job := &gcJob{Service: s}
		jobs.Go(func() { s.repeatJob(ctx, states, len(s.Config.Imports)+len(s.Config.Exports), job.limitSize) })
	}
	jobs.Wait()
}

// runResult describes one run of a job.
type runResult struct {
	// commit is zero unless the run has imported into a new commit, or has exported that one.
	commit bkv.Hash
	delay  time.Duration
	err    error
}

func (s *Service) repeatJob(ctx context.Context, states *stateFile, index int, run func(context.Context) runResult) {
	job := states.getJob(index)
	job.Error = "" // a new process logs a failure again
	logger := s.Logger.With("directory", job.Directory)
	for {
		startTime := time.Now()
		result := run(ctx)
		if ctx.Err() != nil {
			return
		}
		previousError := job.Error
		job.recordRun(result, startTime, s.Interval)
		if job.Error != previousError && result.err != nil { // a failure that persists is logged once
			level := slog.LevelError
			if errors.Is(result.err, bkv.ErrPartial) || errors.Is(result.err, bkv.ErrUnreachable) || errors.Is(result.err, errOverLimit) {
				level = slog.LevelWarn
			}
			logger.Log(ctx, level, job.Kind+" failed", "error", job.Error)
		} else if job.Error != previousError {
			logger.Info(job.Kind + " recovered")
		}
		if err := states.storeJob(index, job); err != nil {
			logger.Warn("warning", "detail", "cannot store the state for `bkv status`: "+err.Error())
		}
		if reliable.Sleep(ctx, result.delay) != nil {
			return
		}
	}
}

type importJob struct {
	*Service
	config ImportConfig
	// growthTime is the start of the last scan that has read the files that are still growing.
	growthTime time.Time
	// growthErr is the failure of such a file in that scan. The other scans do not read it.
	growthErr error
}

func (j *importJob) importFiles(ctx context.Context) runResult {
	startTime := time.Now()
	options := bkv.ImportOptions{
		Prefix: j.config.Prefix, Exclude: j.config.Exclude, AppendOnly: j.config.AppendOnly, MinAge: j.config.minAge, Exclusive: j.config.IsExclusive,
		SkipRecent: startTime.Sub(j.growthTime) < j.Interval, UseStatCache: true, CommitMessage: "Import " + cmp.Or(j.config.Prefix, "files"),
	}
	result, err := j.Repository.ImportDirectory(ctx, j.config.Directory, options)
	if index := slices.IndexFunc(result.Skipped, func(file bkv.SkippedFile) bool { return file.Cause.IsFailure() }); index >= 0 {
		err = fmt.Errorf("skipped %q: %s", result.Skipped[index].Path, result.Skipped[index].Reason)
	}
	if !options.SkipRecent {
		j.growthTime, j.growthErr = startTime, err
	} else if err == nil && slices.ContainsFunc(result.Skipped, func(file bkv.SkippedFile) bool { return file.Cause == bkv.SkipTooRecent }) {
		err = j.growthErr
	}
	if !result.Commit.IsZero() {
		j.Logger.Info("imported", "directory", j.config.Directory, "commit", result.Commit, "added_count", result.AddedCount,
			"modified_count", result.ModifiedCount, "duration_seconds", time.Since(startTime).Round(time.Millisecond).Seconds())
		for _, warning := range result.Warnings {
			j.Logger.Warn("warning", "detail", warning)
		}
	}
	return runResult{commit: result.Commit, err: err, delay: min(max(minScanDelay, pauseFactor*time.Since(startTime)), j.Interval)}
}

type exportJob struct {
	*Service
	config   ExportConfig
	poller   Poller
	fetchErr error
	// exported is the commit of the last complete export, which is repeated from recheckTime on.
	exported    bkv.Hash
	recheckTime time.Time
}

// exportFiles exports the last fetched head even if the fetch fails, so that an outage does not prevent the return of a deleted file.
func (j *exportJob) exportFiles(ctx context.Context) runResult {
	// A clone that is limited to other branches belongs to one lab, and must not download the values of all.
	includesBranch := func(pattern string) bool { return refname.Match(pattern, j.config.Branch) }
	isLazy := len(j.Remote.Branches) > 0 && !slices.ContainsFunc(j.Remote.Branches, includesBranch)
	j.poller.RunIfChanged(ctx, j.config.Branch, j.fetchErr == nil, func() bool {
		_, j.fetchErr = j.Repository.Fetch(ctx, bkv.FetchOptions{Remote: j.Remote.Name, Branches: []string{j.config.Branch}, Lazy: isLazy, DeferHistory: true})
		return j.fetchErr == nil
	})
	commit, err := j.Repository.Resolve(ctx, j.Remote.Name+"/"+j.config.Branch)
	if err != nil {
		err = cmp.Or(j.fetchErr, err)
	} else if commit != j.exported || time.Now().After(j.recheckTime) {
		err = j.exportCommit(ctx, commit)
	}
	return runResult{commit: j.exported, err: cmp.Or(err, j.fetchErr), delay: AddJitter(j.Interval)}
}

func (j *exportJob) exportCommit(ctx context.Context, commit bkv.Hash) error {
	startTime := time.Now()
	j.recheckTime = time.Time{}
	snapshot, err := j.Repository.OpenSnapshot(ctx, commit.String())
	if err != nil {
		return err
	}
	result, err := snapshot.ExportDirectory(ctx, j.config.Directory, bkv.ExportOptions{
		Prefix: j.config.Prefix, StripPrefix: j.config.Prefix != "", DeleteMissing: true, KeepUnrecorded: true,
		Shared: j.config.IsShared, Force: j.config.IsForced,
	})
	if writtenCount := result.KeyCount - result.UnchangedCount; writtenCount+result.DeletedCount > 0 {
		j.Logger.Info("exported", "directory", j.config.Directory, "branch", j.config.Branch, "commit", commit,
			"written_count", writtenCount, "deleted_count", result.DeletedCount)
	}
	switch {
	case len(result.Skipped) > 0:
		return fmt.Errorf("skipped key %q: %s", result.Skipped[0].Key, result.Skipped[0].Reason)
	case err != nil:
		return err
	case result.KeyCount == 0:
		return fmt.Errorf("no key of %s/%s starts with %q", j.Remote.Name, j.config.Branch, j.config.Prefix)
	}
	if j.exported != commit { // the duration includes downloads and writes, so the next run measures a comparison
		j.exported = commit
	} else {
		j.recheckTime = time.Now().Add(recheckFactor * time.Since(startTime))
	}
	return nil
}

// errOverLimit usually ends by itself, once the watcher has saved its commits.
var errOverLimit = errors.New("the clone exceeds max-size, and its unsaved data, commits and current lists of keys cannot be freed")

type gcJob struct {
	*Service
	// lastErr is the failure of the last collection, which is not repeated before retryTime.
	lastErr   error
	retryTime time.Time
}

// limitSize collects once the clone exceeds seven eighths of max-size, which leaves room for the imports meanwhile. It frees another
// quarter, since each collection reads the whole history.
func (j *gcJob) limitSize(ctx context.Context) runResult {
	maxSize, startTime := j.Config.maxSize, time.Now()
	if j.Repository.MeasureSize() <= maxSize-maxSize/8 {
		j.lastErr = nil
	} else if startTime.After(j.retryTime) {
		result, err := j.Repository.CollectGarbage(ctx, bkv.GCOptions{MaxSize: maxSize - 3*maxSize/8})
		if result.FreedBytes > 0 {
			j.Logger.Info("collected", "freed_bytes", result.FreedBytes, "size", result.Size, "unreachable_count", result.UnreachableCount,
				"evicted_count", result.EvictedCount, "duration_seconds", time.Since(startTime).Round(time.Millisecond).Seconds())
		}
		if j.lastErr = err; err == nil && result.Size > maxSize {
			j.lastErr = errOverLimit
		}
		if err != nil || result.Size > maxSize-maxSize/8 { // a repetition at once would free no more
			j.retryTime = time.Now().Add(min(pauseFactor*time.Since(startTime), missedRunCount*j.Interval))
		}
	}
	return runResult{err: j.lastErr, delay: min(minScanDelay, j.Interval)}
}
