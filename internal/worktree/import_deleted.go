package worktree

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/value"
)

// filesPerHistorySearch is the number of files whose keys are looked up in one pass over the history.
const filesPerHistorySearch = 1 << 16

// checkNewFiles turns into a conflict each of outcomes that adds a file which may predate the deletion of its key, unless the
// history shows that the key has never existed. A file at a listed path was created since the last import, and needs no search.
// It also applies skipOlderVersions and recordStaleExports.
func (d *directoryImporter) checkNewFiles(ctx context.Context, outcomes iter.Seq2[fileOutcome, error]) iter.Seq2[fileOutcome, error] {
	if d.options.Force || d.batch.after.Commit.IsZero() {
		return outcomes
	}
	return func(yield func(fileOutcome, error) bool) {
		for group, err := range pipeline.Group(outcomes, filesPerHistorySearch, pipeline.CountOne) {
			if err == nil {
				err = cmp.Or(d.skipDeletedKeys(ctx, group), d.skipOlderVersions(ctx, group), d.recordStaleExports(ctx, group))
			}
			if err != nil {
				yield(fileOutcome{}, err)
				return
			}
			for _, outcome := range group {
				if !yield(outcome, nil) {
					return
				}
			}
		}
	}
}

// skipDeletedKeys applies checkNewFiles to outcomes, in place.
func (d *directoryImporter) skipDeletedKeys(ctx context.Context, outcomes []fileOutcome) error {
	keysByIndex := map[int][]string{}
	var keys []string
	for index, outcome := range outcomes {
		if key := outcome.file.Key; outcome.isNew && !d.options.AddNew && (outcome.isDiscarded || !d.listings.IsListed(key) || d.unmarked.Contains(key)) {
			for _, form := range filetree.ListNormalForms(d.getPath(key)) {
				keysByIndex[index] = append(keysByIndex[index], d.options.Prefix+form)
			}
			keys = append(keys, keysByIndex[index]...)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	hasExisted, searchErr := d.findInHistory(ctx, keys, func(string, value.Ref) bool { return true })
	for index, keys := range keysByIndex {
		file := outcomes[index].file
		if d.worktree.needsDownload(ctx, searchErr) { // its path stays unlisted, so the next import searches again
			outcomes[index] = newUnavailableOutcome(file)
		} else if searchErr != nil {
			outcomes[index] = fileOutcome{file: file, skipCause: SkipConflict, skipReason: fmt.Sprintf("it may be older than a deletion of its key, "+
				"and the history cannot be searched (%v); import it again once that is solved, or accept new keys with --add-new", searchErr)}
		} else if slices.ContainsFunc(keys, func(key string) bool { return hasExisted[key] }) {
			outcomes[index] = fileOutcome{file: file, isFound: true, skipCause: SkipConflict, skipReason: "its key was deleted before this clone " +
				"recorded the file, as `bkv log --key KEY` shows; " + deletedKeyAdvice}
		}
	}
	return ctx.Err()
}
