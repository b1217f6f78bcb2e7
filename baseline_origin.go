package bkv

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// originFinder finds the versions from which a file without a record may descend. Its directory may be a renamed
// one, or a copy that was made at any time, so every other record counts. It is safe for concurrent use.
type originFinder struct {
	repository *Repository
	getRecords func() ([]baseline.Record, error)
}

func (r *Repository) newOriginFinder(ctx context.Context, mapping baseline.Mapping) originFinder {
	return originFinder{r, sync.OnceValues(func() ([]baseline.Record, error) {
		index, err := r.readBaselineIndex()
		if err != nil {
			return nil, err
		}
		records, err := index.ListOtherRecords(ctx, mapping)
		return records, explainCorruptBaseline(err)
	})}
}

// findOutdated returns, by key, the known versions of each file whose author may not have seen its key's value.
// Each of changes leads from that value to the file's.
func (f originFinder) findOutdated(ctx context.Context, changes []tree.Change) (map[string][]value.Ref, error) {
	outdated, isGenerated, hasStaleExport := map[string][]value.Ref{}, map[string]bool{}, map[string]bool{}
	if len(changes) == 0 {
		return outdated, nil
	}
	records, err := f.getRecords()
	if err != nil {
		return nil, err
	}
	var keys, existingKeys []string
	for _, change := range changes {
		keys = append(keys, string(change.Key))
		if !change.Old.IsZero() {
			existingKeys = append(existingKeys, string(change.Key))
		}
	}
	for _, record := range records {
		files, filesErr := tree.GetMany(ctx, f.repository.store, record.Files, keys)
		changed, changedErr := tree.GetMany(ctx, f.repository.store, record.Changed, keys)
		initial, initialErr := tree.GetMany(ctx, f.repository.objects, record.Initial, existingKeys)
		if errors.Is(initialErr, ErrUnreachable) {
			initial, initialErr = nil, nil // an offline lazy clone assumes that existingKeys were added since
		}
		if err := cmp.Or(explainCorruptBaseline(cmp.Or(filesErr, changedErr)), initialErr); err != nil {
			return nil, err
		}
		for index, key := range keys {
			version, hasFile := cmp.Or(files[key], initial[key]), !files[key].IsZero()
			if version == baseline.Absent {
				version = value.Ref{}
			}
			isCurrent, hasChanged := version == changes[index].Old, !changed[key].IsZero()
			if hasChanged || !isCurrent {
				outdated[key] = append(outdated[key], version)
			} else if hasFile && !record.IsExported {
				isGenerated[key] = true
			}
			if !isCurrent && record.IsExported && (hasFile || changes[index].New.IsZero()) {
				hasStaleExport[key] = true
			}
		}
	}
	// A program that generates a new directory for each import may replace its own values.
	maps.DeleteFunc(outdated, func(key string, _ []value.Ref) bool { return isGenerated[key] && !hasStaleExport[key] })
	return outdated, nil
}
