package worktree

import (
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// findRecreatedFiles sets isRecreated in each of allVersions whose key still has the last version of the directory that was replaced.
func (m *fileMerger) findRecreatedFiles(ctx context.Context, allVersions []*keyVersions) error {
	unknown := slices.DeleteFunc(slices.Clone(allVersions), func(versions *keyVersions) bool {
		return !m.acceptsRecreated || versions.recorded != baseline.Unknown || versions.file.IsZero() || versions.current.IsZero()
	})
	former, err := tree.GetMany(ctx, m.worktree.Store, m.record.Former, listKeys(unknown))
	for _, versions := range unknown {
		versions.isRecreated = former[versions.key] == versions.current
	}
	return explainCorruptBaseline(err)
}

type fileVersion struct {
	key   string
	value value.Ref
}

// skipOlderVersions turns into a conflict, in place, each of outcomes whose recreated file is an earlier version of its key.
func (d *directoryImporter) skipOlderVersions(ctx context.Context, outcomes []fileOutcome) error {
	files, isOlder := map[string]value.Ref{}, map[string]bool{}
	var keys []string
	for _, outcome := range outcomes {
		key := string(outcome.file.Key)
		// The history of a log has a commit for each interval. Its earlier versions are its first segments.
		if log, isLog := d.segmentedFiles[key]; outcome.isRecreated && isLog && d.options.KeepReplacedLines {
			isOlder[key] = log.ImportedSize > 0 && !slices.ContainsFunc(log.SegmentEdits, func(edit tree.Entry) bool { return !edit.Value.IsZero() })
		} else if outcome.isRecreated && outcome.file.Value.Size > 0 { // an empty file recurs without a restore, and has no older data
			if _, isOlder[key] = d.worktree.olderVersions.Load(fileVersion{key, outcome.file.Value}); !isOlder[key] {
				files[key], keys = outcome.file.Value, append(keys, key)
			}
		}
	}
	var found map[string]bool
	var searchErr error
	if len(keys) > 0 {
		found, searchErr = d.findInHistory(ctx, keys, func(key string, ref value.Ref) bool { return segment.AreEquivalent(ref, files[key]) })
	}
	for index, outcome := range outcomes {
		key := string(outcome.file.Key)
		switch isUnanswered := searchErr != nil && !files[key].IsZero(); {
		case isUnanswered && d.worktree.needsDownload(ctx, searchErr):
			outcomes[index] = newUnavailableOutcome(outcome.file)
		case isUnanswered:
			outcomes[index] = fileOutcome{file: outcome.file, skipCause: SkipConflict, skipReason: fmt.Sprintf(
				"its directory was replaced, and the history cannot be searched for its content (%v)", searchErr)}
		case isOlder[key] || found[key]:
			d.worktree.olderVersions.Store(fileVersion{key, outcome.file.Value}, true)
			outcomes[index] = fileOutcome{file: outcome.file, skipCause: SkipConflict, skipReason: "its directory was replaced, and it has an " +
				"earlier value of its key, as after a restore; to return to that value, " + filetree.SaveAdvice}
		}
	}
	return ctx.Err()
}
