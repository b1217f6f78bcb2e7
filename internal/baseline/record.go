// Package baseline records which version of each file an export wrote or an import read last. That version
// is the common ancestor of the file and its key, so it shows which of the two has changed since.
//
// The records are trees in the local store. They share their nodes with the trees of commits, and are never
// pushed. docs/format/local.md gives the format.
package baseline

import (
	"context"
	"strings"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Absent is the version in Record.Files of a file whose deletion was imported or exported.
var Absent = value.Ref{Hash: object.Hash{0: 1}}

// Record is what is known about the files of one Mapping. Its trees are indexed by key.
type Record struct {
	// Files holds the version of each file that was last exported or imported.
	Files object.Hash
	// Initial is the repository's tree when the record was created. It supplies the keys that Files lacks.
	Initial object.Hash
	// Observed holds the hashes of the files that were skipped because they were being written.
	Observed object.Hash
	// Exporting holds the versions that an unfinished export may have written.
	Exporting object.Hash
	// Commit, unless it is zero, was exported last or contains the last import.
	Commit object.Hash
	// Changed holds the keys whose entry in Files was added or replaced after the first export or import. A copy of
	// the directory may lack those changes.
	Changed object.Hash
	// IsExported is set once an export has written to the directory.
	IsExported bool
}

// NewRecord returns the record of a directory that is first used while the repository's tree is root.
func NewRecord(root object.Hash) Record {
	return Record{
		Files: tree.EmptyRoot, Initial: root, Observed: tree.EmptyRoot, Exporting: tree.EmptyRoot, Changed: tree.EmptyRoot,
	}
}

// applyChanges adds the changes from before to after to r, which another process may have changed too.
func (r *Record) applyChanges(ctx context.Context, objects object.ReadWriter, before, after Record) (err error) {
	applyField := func(field *object.Hash, before, after object.Hash) {
		if before != after {
			*field = after
		}
	}
	applyField(&r.Observed, before.Observed, after.Observed)
	applyField(&r.Commit, before.Commit, after.Commit)
	if after.Exporting != tree.EmptyRoot || r.Exporting == before.Exporting {
		r.Exporting = after.Exporting
	}
	r.IsExported = r.IsExported || after.IsExported
	if r.Files != tree.EmptyRoot {
		if r.Changed, err = Overlay(ctx, objects, before.Files, r.Changed, after.Files); err != nil {
			return err
		}
	}
	r.Files, err = Overlay(ctx, objects, before.Files, r.Files, after.Files)
	return err
}

// Overlay returns the tree lower with the changes from base to upper.
func Overlay(ctx context.Context, objects object.ReadWriter, base, lower, upper object.Hash) (object.Hash, error) {
	return tree.Merge(ctx, objects, base, lower, upper, func(_ []byte, _, _, upper value.Ref) (value.Ref, error) {
		return upper, nil
	})
}

// RecoverExport moves to Files each version that an unfinished export has written, and empties Exporting.
func (r *Record) RecoverExport(ctx context.Context, objects object.ReadWriter, mapping Mapping) error {
	if r.Exporting == tree.EmptyRoot {
		return nil
	}
	selectWritten := func(ctx context.Context, changes []tree.Change) (written []tree.Entry, _ error) {
		for _, change := range changes {
			relativePath := strings.TrimPrefix(string(change.Key), mapping.prefix)
			if filetree.HasContent(ctx, mapping.directory, relativePath, change.New) {
				written = append(written, tree.Entry{Key: change.Key, Value: change.New})
			}
		}
		return written, ctx.Err()
	}
	const filesPerTask = 64
	groups := pipeline.Group(tree.Diff(ctx, objects, r.Files, r.Exporting, nil), filesPerTask, pipeline.CountOne)
	files, err := tree.Apply(ctx, objects, r.Files, pipeline.Flatten(pipeline.Map(ctx, groups, selectWritten)))
	if err == nil {
		r.Files, r.Exporting = files, tree.EmptyRoot
	}
	return err
}
