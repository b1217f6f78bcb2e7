package worktree

import (
	"context"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// recordStaleExports searches the history for each stale file of outcomes that an export has written, so that VisitUnsavedFiles can
// call it saved. It changes, in place, the outcome of a file for which that needs a download.
func (d *directoryImporter) recordStaleExports(ctx context.Context, outcomes []fileOutcome) error {
	if !d.options.UseStatCache {
		return nil
	}
	head, files := d.batch.after.Commit, map[string]value.Ref{}
	forks := &forkFinder{worktree: d.worktree, head: head, forks: map[Hash]*branchFork{}}
	var keys []string
	for _, outcome := range outcomes {
		key := string(outcome.file.Key)
		if outcome.skipCause != SkipStale || !outcome.isExported || outcome.file.Value.IsZero() {
			continue
		} else if _, isAbsent := d.worktree.absentVersions.Load(fileVersion{key, outcome.file.Value}); isAbsent {
			continue
		}
		followed, followedErr := d.worktree.getRecorded(ctx, d.record.Followed, key)
		descendant, err := d.index.GetDescendant(ctx, outcome.file)
		if followedErr != nil || err != nil || !followed.IsZero() { // an export job is about to replace it
			continue
		} else if !descendant.IsZero() {
			if fork, err := forks.getFork(ctx, descendant); fork == nil && err == nil {
				continue
			}
		}
		files[key], keys = outcome.file.Value, append(keys, key)
	}
	if len(keys) == 0 {
		return nil
	}
	isFound, searchErr := d.findInHistory(ctx, keys, func(key string, ref value.Ref) bool { return segment.AreEquivalent(ref, files[key]) })
	var found []tree.Entry
	for index, outcome := range outcomes {
		switch key := string(outcome.file.Key); {
		case files[key].IsZero():
		case d.worktree.needsDownload(ctx, searchErr):
			outcomes[index] = newUnavailableOutcome(outcome.file)
		case isFound[key]:
			found = append(found, outcome.file)
		case searchErr == nil:
			d.worktree.absentVersions.Store(fileVersion{key, outcome.file.Value}, true)
		}
	}
	d.batch.baselineEdits = append(d.batch.baselineEdits, func(index *baseline.Index) error { return index.SetDescendant(ctx, found, head) })
	return ctx.Err()
}
