package labservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/refname"
)

const (
	// minScanDelay is the pause between two scans of a small directory, unless the interval is shorter.
	minScanDelay = 2 * time.Second
	// pauseFactor makes a job pause for this multiple of its duration, up to the interval, so that it uses little of one core.
	pauseFactor = 20
	// recheckFactor is that multiple for the comparison of exported files whose branch has not moved. It has no upper limit.
	recheckFactor = 100
)

type exportJob struct {
	*generation
	config   ExportConfig
	poller   Poller
	fetchErr error
	// exported is the commit of the last complete export, which is repeated from recheckTime on.
	exported    bkv.Hash
	recheckTime time.Time
	// The clone's disk has no room for any further file of oversized. Its export is repeated from recheckTime on, and returns spaceErr until then.
	oversized bkv.Hash
	spaceErr  error
}

// exportFiles exports the last fetched head even if the fetch fails, so that an outage does not prevent the return of a deleted file.
func (j *exportJob) exportFiles(ctx context.Context) runResult {
	// A clone that is limited to other branches belongs to one lab, and must not download the values of all.
	includesBranch := func(pattern string) bool { return refname.Match(pattern, j.config.Branch) }
	isLazy := len(j.Remote.Branches) > 0 && !slices.ContainsFunc(j.Remote.Branches, includesBranch)
	j.poller.RunIfChanged(ctx, j.config.Branch, j.fetchErr == nil, func() bool {
		_, j.fetchErr = j.Repository.Fetch(ctx, bkv.FetchOptions{Remote: j.Remote.Name, Branches: []string{refname.Escape(j.config.Branch)}, Lazy: isLazy, DeferHistory: true})
		return j.fetchErr == nil
	})
	commit, err := j.Repository.Resolve(ctx, "refs/remotes/"+j.Remote.Name+"/"+j.config.Branch)
	if err != nil {
		err = cmp.Or(j.fetchErr, err)
	} else if commit == j.oversized && time.Now().Before(j.recheckTime) {
		err = j.spaceErr
	} else if commit != j.exported || time.Now().After(j.recheckTime) {
		if err = j.exportCommit(ctx, commit); errors.Is(err, errExportContinues) {
			return runResult{commit: j.exported, err: err, delay: minBatchDelay}
		}
	}
	return runResult{commit: j.exported, err: cmp.Or(err, j.fetchErr), delay: AddJitter(j.Interval)}
}

var errExportContinues = failure.Errorf(errTemporary, "its values exceed the free space of the clone's disk, so it continues after a collection")

func (j *exportJob) exportCommit(ctx context.Context, commit bkv.Hash) error {
	startTime := time.Now()
	j.recheckTime, j.oversized = time.Time{}, bkv.Hash{}
	snapshot, err := j.Repository.OpenSnapshot(ctx, commit.String())
	if err != nil {
		return err
	}
	result, err := snapshot.ExportDirectory(ctx, j.config.Directory, bkv.ExportOptions{
		Prefix: j.config.Prefix, StripPrefix: j.config.Prefix != "", DeleteMissing: true, KeepUnrecorded: true,
		Shared: j.config.IsShared, Force: j.config.IsForced, GetFreeSpace: j.disk.newDownloadLimit(),
	})
	if writtenCount := result.KeyCount - result.UnchangedCount; writtenCount+result.DeletedCount > 0 {
		j.Logger.Info("exported", "directory", j.config.Directory, "branch", j.config.Branch, "commit", commit,
			"written_count", writtenCount, "deleted_count", result.DeletedCount)
	}
	switch {
	case errors.Is(err, bkv.ErrBatchFull):
		sizeBefore := j.Repository.MeasureSize()
		_ = j.disk.collectIfNeeded(ctx, true) // its own job reports a failure
		if result.KeyCount > result.UnchangedCount && j.Repository.MeasureSize() < sizeBefore {
			return errExportContinues
		}
		j.oversized, j.recheckTime = commit, time.Now().Add(pauseFactor*time.Since(startTime))
		j.spaceErr = fmt.Errorf("%w; free space there, or set max-size", err)
		return j.spaceErr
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
