package worktree

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
)

// filesPerSync is the number of files that are made durable together.
const filesPerSync = 2048

// addDurableFiles adds files, each only once it is durable. Without the stat cache an import reads every file, so it syncs only
// those whose versions are not recorded yet.
func (d *directoryImporter) addDurableFiles(ctx context.Context, files []filetree.File) (err error) {
	changed := slices.DeleteFunc(slices.Clone(files), func(file filetree.File) bool { return file.IsObservation })
	if !d.options.UseStatCache {
		keys := sliceutil.Map(changed, func(file filetree.File) string { return string(file.Key) })
		recorded, err := tree.GetMany(ctx, d.worktree.Store, d.record.Files, keys)
		if err != nil {
			return explainCorruptBaseline(err)
		}
		changed = slices.DeleteFunc(changed, func(file filetree.File) bool { return recorded[string(file.Key)] == file.Value })
	}
	isSkipped, err := d.source.SyncFiles(ctx, changed)
	for index := 0; err == nil && index < len(files); index++ {
		if !isSkipped[files[index].Path] {
			err = d.addFile(files[index])
		}
	}
	return err
}
