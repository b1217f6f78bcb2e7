package objectindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/pipeline"
)

const (
	// maxConcurrentRuns bounds the number of whole runs in memory.
	maxConcurrentRuns = 2
	// maxDeletesPerStep bounds the requests of MergeStep.
	maxDeletesPerStep = 64
	// fullMergeBatchSize is the number of steps after which MergeAll deletes superseded runs.
	fullMergeBatchSize = 32
)

// smallProcessMergeSlot keeps a watcher from merging on both servers at once. A step holds its run twice, which can be 25 MB.
var smallProcessMergeSlot = semaphore.NewWeighted(1)

func getRunConcurrency() int { return pipeline.SelectBufferSize(maxConcurrentRuns, 1) }

// Add indexes entries, which must be all those committed between from and to, in any order. from
// is usually GetCursor or the start of a gap; Add skips the regions that are already covered.
func (x *Index) Add(ctx context.Context, from, to Cursor, entries []Entry) error {
	return x.AddFrom(ctx, from, to, len(entries), func(visit func(*Entry)) error {
		for index := range entries {
			visit(&entries[index])
		}
		return nil
	})
}

// AddFrom is Add for the entryCount entries of source. It reads those once for each run, so its memory does not follow their number.
func (x *Index) AddFrom(ctx context.Context, from, to Cursor, entryCount int, source EntrySource) error {
	if from == to && entryCount == 0 {
		return nil
	}
	if !isValidInterval(from.Offset, to.Offset) {
		return failure.Errorf(failure.ErrInvalid, "cannot index from offset %d to offset %d", from.Offset, to.Offset)
	}
	current := x.view.Load()
	regions := bucket.Region{}.Split(x.policy.chooseDepth(float64(entryCount)))
	regions = slices.DeleteFunc(regions, func(region bucket.Region) bool {
		return joinGaps(current.findGaps(region, to.Offset)).EndOffset <= from.Offset
	})
	written, err := mapConcurrently(ctx, getRunConcurrency(), regions, func(ctx context.Context, region bucket.Region) (*run, error) {
		return x.writeRun(ctx, from.Offset, to, region, func() ([]byte, error) { return encodeRegion(source, region, entryCount>>region.Depth) })
	})
	if err == nil {
		err = x.publishRuns(ctx, current, written, to)
	}
	if err != nil {
		return fmt.Errorf("add to the object index: %w", err)
	}
	return nil
}

// publishRuns adds written, which end at to, to the latest manifest. It lists the directory instead
// if the manifest or current is in doubt.
func (x *Index) publishRuns(ctx context.Context, current *view, written []*run, to Cursor) error {
	if !x.isManifestStale.Load() && !current.hasGap() {
		manifest, err := x.loadManifest(ctx)
		if err != nil {
			return err
		}
		isValid, err := x.verifyCursor(ctx, to)
		if err != nil {
			return err
		}
		if manifest != nil && isValid {
			if next, err := newView(slices.Concat(manifest.runs, written)); err == nil && !next.hasGap() && next.cursor.Offset >= to.Offset {
				return x.publish(ctx, next)
			}
		}
	}
	return x.resynchronize(ctx, 0)
}

// resynchronize rewrites the manifest from the listing, then deletes up to deleteLimit unused files.
func (x *Index) resynchronize(ctx context.Context, deleteLimit int) error {
	scanned, err := x.scan(ctx)
	if err != nil {
		return err
	}
	if err := x.publish(ctx, scanned); err != nil {
		return err
	}
	return x.deleteRuns(ctx, scanned.garbage, deleteLimit)
}

func (x *Index) deleteRuns(ctx context.Context, runs []*run, limit int) error {
	_, err := mapConcurrently(ctx, maxConcurrentRequests, runs[:min(len(runs), limit)], func(ctx context.Context, r *run) (any, error) {
		if err := x.transport.Delete(ctx, path.Join(x.directory, r.getName())); !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		return nil, nil
	})
	return err
}

// FindGap returns the earliest interval below the cursor for which files are missing or corrupt.
// Calling Add for that interval, in one or more parts, repairs it.
func (x *Index) FindGap(ctx context.Context) (gap Gap, found bool, err error) {
	gaps, err := x.ListGaps(ctx)
	if len(gaps) == 0 {
		return Gap{}, false, err
	}
	return gaps[0], true, nil
}

// ListGaps returns the distinct gaps of all hash regions, earliest first. It does no I/O unless this client
// has seen a sign of a gap; then it confirms the gaps with a listing.
func (x *Index) ListGaps(ctx context.Context) ([]Gap, error) {
	if !x.view.Load().hasGap() {
		return nil, nil
	}
	if err := x.resynchronize(ctx, maxDeletesPerStep); err != nil {
		return nil, fmt.Errorf("scan the object index: %w", err)
	}
	current := x.view.Load()
	gaps := current.findGaps(bucket.Region{}, current.cursor.Offset)
	slices.SortFunc(gaps, func(a, b Gap) int {
		return cmp.Or(cmp.Compare(a.From.Offset, b.From.Offset), cmp.Compare(b.EndOffset, a.EndOffset))
	})
	return slices.Compact(gaps), nil
}

// IsMergeDue reports whether MergeStep has work to do. It does no I/O.
func (x *Index) IsMergeDue() bool {
	_, found := x.policy.findDueStep(x.view.Load())
	return found || x.isManifestStale.Load()
}

// MergeStep writes at most one merged run, of about 4 MB or with a frequent hash up to 14, and updates the manifest. It deletes
// only the files that were unused before it started, so that current readers keep their runs. One
// step after each Add keeps up.
func (x *Index) MergeStep(ctx context.Context) error {
	scanned, err := x.scan(ctx)
	if err == nil {
		var steps []mergeStep
		if step, found := x.policy.findDueStep(scanned); found {
			steps = append(steps, step)
		}
		err = x.executeSteps(ctx, scanned, steps)
	}
	if errors.Is(err, errUnusableRun) {
		err = x.resynchronize(ctx, maxDeletesPerStep)
	}
	if err != nil {
		return fmt.Errorf("merge the object index: %w", err)
	}
	return nil
}

// executeSteps writes the outputs of steps, publishes them, and deletes garbage of scanned.
func (x *Index) executeSteps(ctx context.Context, scanned *view, steps []mergeStep) error {
	written, err := mapConcurrently(ctx, getRunConcurrency(), steps, x.executeStep)
	if err != nil {
		return err
	}
	next, err := newView(slices.Concat(scanned.runs, written))
	if err != nil {
		return err
	}
	// Keep the runs that other clients have added meanwhile.
	if manifest, err := x.loadManifest(ctx); err != nil {
		return err
	} else if manifest != nil && len(steps) > 0 && manifest.cursor.Offset > next.cursor.Offset {
		if next, err = x.scan(ctx); err != nil {
			return err
		}
	}
	if err := x.publish(ctx, next); err != nil {
		return err
	}
	// A step may have written the name of a corrupt run again.
	return x.deleteRuns(ctx, subtractRuns(scanned.garbage, written), maxDeletesPerStep)
}

func (x *Index) executeStep(ctx context.Context, step mergeStep) (*run, error) {
	if pipeline.SelectBufferSize(false, true) {
		if err := smallProcessMergeSlot.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer smallProcessMergeSlot.Release(1)
	}
	return x.writeRun(ctx, step.inputs[0].fromOffset, step.inputs[len(step.inputs)-1].to, step.region, func() ([]byte, error) { return x.mergeInputs(ctx, step) })
}

func (x *Index) mergeInputs(ctx context.Context, step mergeStep) ([]byte, error) {
	lists, err := mapConcurrently(ctx, maxConcurrentRequests, step.inputs, func(ctx context.Context, r *run) ([]byte, error) {
		entries, err := readRegion(ctx, x.newReader(r, 0), step.region)
		if err != nil {
			return nil, x.classifyError(r, err)
		}
		return entries, nil
	})
	if err != nil {
		return nil, err
	}
	return mergeEntries(lists...), nil
}

// MergeAll merges until each hash is served by one run, apart from gaps and from runs that other
// clients add meanwhile, and deletes all unused files. It may discover damage: call FindGap after it.
func (x *Index) MergeAll(ctx context.Context) error {
	if err := x.mergeAll(ctx); err != nil {
		return fmt.Errorf("merge the object index: %w", err)
	}
	return x.RemoveSuperseded(ctx)
}

func (x *Index) mergeAll(ctx context.Context) error {
	scanned, err := x.scan(ctx)
	if err != nil {
		return err
	}
	endOffset := scanned.cursor.Offset
	// Each failure excludes a corrupt run or follows another client's progress.
	for failureLimit := maxAttempts + len(scanned.runs); failureLimit > 0; {
		older, err := newView(slices.DeleteFunc(slices.Clone(scanned.runs), func(r *run) bool { return r.fromOffset >= endOffset }))
		if err != nil {
			return err
		}
		steps := x.policy.listFullMergeSteps(older)
		if len(steps) == 0 {
			return nil
		}
		// Combine small runs first, so that the other steps need fewer requests.
		if step, found := x.policy.findDueStep(older); found && step.region.Depth == 0 && len(steps) > 1 {
			steps = []mergeStep{step}
		}
		if err := x.executeSteps(ctx, scanned, steps[:min(len(steps), fullMergeBatchSize)]); errors.Is(err, errUnusableRun) {
			failureLimit--
		} else if err != nil {
			return err
		}
		if scanned, err = x.scan(ctx); err != nil {
			return err
		}
	}
	return errors.New("its files keep changing: try again later")
}

// RemoveSuperseded rewrites the manifest from the listing and deletes every unused run.
func (x *Index) RemoveSuperseded(ctx context.Context) error {
	if err := x.resynchronize(ctx, maxViewSize); err != nil {
		return fmt.Errorf("remove superseded index runs: %w", err)
	}
	return nil
}

// Verify reads every run in use and returns the number of corrupt ones. It writes nothing, but this
// client stops using those runs, so FindGap reports what they leave uncovered.
func (x *Index) Verify(ctx context.Context) (damagedCount int, err error) {
	scanned, err := x.scan(ctx)
	// A corrupt run brings the runs that it has superseded back into use, and those may be corrupt too.
	var verified []*run
	for hasCorruptRun := true; err == nil && hasCorruptRun; {
		unverified := subtractRuns(scanned.runs, verified)
		verified = append(verified, unverified...)
		var results []bool
		results, err = mapConcurrently(ctx, getRunConcurrency(), unverified, func(ctx context.Context, r *run) (bool, error) {
			isIntact, err := x.isIntact(ctx, r)
			if err == nil && !isIntact {
				x.suspects.Store(r.getName(), nil)
			}
			return isIntact, err
		})
		if hasCorruptRun = slices.Contains(results, false); err == nil {
			scanned, err = x.scan(ctx)
		}
	}
	if err != nil {
		return 0, fmt.Errorf("verify the object index: %w", err)
	}
	for _, r := range scanned.garbage {
		if _, isDamaged := x.suspects.Load(r.getName()); isDamaged {
			damagedCount++
			x.isManifestStale.Store(true)
		}
	}
	x.view.Store(scanned)
	return damagedCount, nil
}
