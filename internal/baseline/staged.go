package baseline

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// keysPerLookup is the number of keys whose entries are looked up together.
const keysPerLookup = 1024

// StageImport records the versions in the tree versions for the files of mapping, which has a record. DiscardImports
// can undo that until CommitImports.
func (x *Index) StageImport(ctx context.Context, mapping Mapping, versions object.Hash) error {
	return x.editRecord(ctx, mapping.id, tree.EmptyRoot, func(record *Record) (err error) {
		entries := tree.Scan(ctx, x.Objects, versions, nil)
		if err := record.recordDirectories(ctx, x.Objects, mapping, versions, entries); err != nil {
			return err
		}
		if err := setValues(ctx, x.Objects, &record.Exporting, entries, value.Ref{}); err != nil {
			return err
		}
		before := *record
		record.Staged, err = tree.Apply(ctx, x.Objects, before.Staged, convertInGroups(ctx, entries,
			func(ctx context.Context, group []tree.Entry, keys []string) ([]tree.Entry, error) {
				staged, stagedErr := tree.GetMany(ctx, x.Objects, before.Staged, keys)
				files, filesErr := tree.GetMany(ctx, x.Objects, before.Files, keys)
				for index, key := range keys {
					group[index].Value = cmp.Or(staged[key], files[key], noEntry)
				}
				return group, cmp.Or(stagedErr, filesErr)
			}))
		if err == nil {
			record.Files, err = Overlay(ctx, x.Objects, tree.EmptyRoot, record.Files, versions)
		}
		return err
	})
}

// convertInGroups yields the results of convert, which receives groups of entries with their keys, concurrently.
func convertInGroups(ctx context.Context, entries iter.Seq2[tree.Entry, error],
	convert func(ctx context.Context, group []tree.Entry, keys []string) ([]tree.Entry, error)) iter.Seq2[tree.Entry, error] {
	groups := pipeline.Group(entries, keysPerLookup, pipeline.CountOne)
	return pipeline.Flatten(pipeline.Map(ctx, groups, func(ctx context.Context, group []tree.Entry) ([]tree.Entry, error) {
		keys := make([]string, len(group))
		for index, entry := range group {
			keys[index] = string(entry.Key)
		}
		return convert(ctx, group, keys)
	}))
}

// CommitImports records that commit contains the staged imports.
func (x *Index) CommitImports(ctx context.Context, commit object.Hash) error {
	return x.editStaged(ctx, func(record *Record) error { return record.commitImports(ctx, x.Objects, record.Staged, commit) })
}

// commitImports records that commit contains the imports in the tree imports, which is a subset of r.Staged.
func (r *Record) commitImports(ctx context.Context, objects object.ReadWriter, imports, commit object.Hash) (err error) {
	if r.Staged, err = Overlay(ctx, objects, imports, r.Staged, tree.EmptyRoot); err != nil {
		return err
	}
	return setValues(ctx, objects, &r.Origins, tree.Scan(ctx, objects, imports, nil), r.convertToOrigin(commit))
}

// StageChange is a change of the staged tree by a command that discards staged changes.
type StageChange struct {
	// Reader reads the trees, which may be those of a lazy clone.
	Reader object.Reader
	// Commit is the current commit, and Committed is its tree.
	Commit, Committed object.Hash
	Before, After     object.Hash
}

// DiscardImports undoes the staged imports that change overwrites, so that their files count as edited again.
func (x *Index) DiscardImports(ctx context.Context, change StageChange) error {
	return x.editStaged(ctx, func(record *Record) error {
		// A merge may have brought the value that an import had staged.
		committed, err := record.selectOverwritten(ctx, x.Objects, change, true)
		var discarded object.Hash
		if err == nil {
			discarded, err = record.selectOverwritten(ctx, x.Objects, change, false)
		}
		if errors.Is(err, failure.ErrCorrupt) { // no import is known to be left
			committed, discarded = tree.EmptyRoot, record.Staged
		} else if err != nil {
			return err
		}
		if err := record.commitImports(ctx, x.Objects, committed, change.Commit); err != nil {
			return err
		}
		if record.Staged, err = Overlay(ctx, x.Objects, discarded, record.Staged, tree.EmptyRoot); err != nil {
			return err
		}
		edits := pipeline.Convert(tree.Scan(ctx, x.Objects, discarded, nil), func(previous tree.Entry) tree.Entry {
			if previous.Value == noEntry {
				previous.Value = value.Ref{}
			}
			return previous
		})
		record.Files, err = tree.Apply(ctx, x.Objects, record.Files, edits)
		return err
	})
}

// selectOverwritten returns the tree of the entries of r.Staged whose keys change overwrites. It selects either those
// whose overwritten values are committed, or the others.
func (r *Record) selectOverwritten(ctx context.Context, objects object.ReadWriter, change StageChange,
	isCommitted bool) (object.Hash, error) {
	overwritten := listChanges(ctx, change.Reader, change.After, change.Before)
	return tree.Apply(ctx, objects, tree.EmptyRoot, convertInGroups(ctx, overwritten,
		func(ctx context.Context, group []tree.Entry, keys []string) (selected []tree.Entry, _ error) {
			previous, previousErr := tree.GetMany(ctx, objects, r.Staged, keys)
			committed, committedErr := tree.GetMany(ctx, change.Reader, change.Committed, slices.Collect(maps.Keys(previous)))
			for index, key := range keys {
				if (group[index].Value == committed[key]) == isCommitted {
					selected = append(selected, tree.Entry{Key: group[index].Key, Value: previous[key]})
				}
			}
			return selected, cmp.Or(previousErr, committedErr)
		}))
}

// editStaged applies edit to each record that has a staged import.
func (x *Index) editStaged(ctx context.Context, edit func(*Record) error) error {
	for _, prefix := range []string{stagedPrefix, uncommittedPrefix} {
		for entry, err := range tree.Scan(ctx, x.Objects, x.Root, []byte(prefix)) {
			if err == nil {
				err = x.editRecord(ctx, string(entry.Key[len(prefix):]), tree.EmptyRoot, edit)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
