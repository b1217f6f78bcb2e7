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
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// keysPerLookup is the number of keys whose entries are looked up together.
const keysPerLookup = 1024

// Head is the current commit, which may be zero, and its tree.
type Head struct {
	// Reader reads the repository's trees, which may be those of a lazy clone.
	Reader       object.Reader
	Commit, Tree object.Hash
}

// Import is the result of one import, as trees.
type Import struct {
	// Versions holds the new entries of Record.Files. Committed is the subset that Commit already has.
	Versions, Committed object.Hash
	Commit              object.Hash
	// Merged holds the value that was staged for each file that was merged, and MergeInputs the value that it replaced.
	Merged, MergeInputs object.Hash
}

// StageImport adds imported to the record of mapping, which exists. DiscardImports can undo that until CommitImports.
func (x *Index) StageImport(ctx context.Context, mapping Mapping, imported Import) error {
	if err := x.followMerges(ctx, imported); err != nil {
		return err
	}
	return x.editRecord(ctx, mapping.id, tree.EmptyRoot, func(record *Record) (err error) {
		entries := tree.Scan(ctx, x.Objects, imported.Versions, nil)
		if err := cmp.Or(x.bindDirectories(ctx, record, mapping, imported.Versions, entries),
			setValues(ctx, x.Objects, &record.Merged, entries, value.Ref{}), x.dropClaims(ctx, mapping, record, entries)); err != nil {
			return err
		}
		if record.Staged == tree.EmptyRoot {
			record.StagedAt = imported.Commit
		}
		before := *record
		var stagedErr, filesErr, mergedErr error
		record.Staged, stagedErr = tree.Apply(ctx, x.Objects, before.Staged, convertInGroups(ctx, entries,
			func(ctx context.Context, group []tree.Entry, keys []string) ([]tree.Entry, error) {
				staged, stagedErr := tree.GetMany(ctx, x.Objects, before.Staged, keys)
				files, filesErr := tree.GetMany(ctx, x.Objects, before.Files, keys)
				for index, key := range keys {
					group[index].Value = cmp.Or(staged[key], files[key], noEntry)
				}
				return group, cmp.Or(stagedErr, filesErr)
			}))
		filesErr = record.setVersions(ctx, x.Objects, mapping, imported.Versions)
		record.Merged, mergedErr = Overlay(ctx, x.Objects, tree.EmptyRoot, before.Merged, imported.Merged)
		if err := cmp.Or(stagedErr, filesErr, mergedErr); err != nil {
			return err
		}
		return record.setOrigins(ctx, x.Objects, imported.Committed, imported.Commit, false)
	})
}

// followMerges finds the staged imports whose values are inputs of the merges of imported, and records the results as containing them.
func (x *Index) followMerges(ctx context.Context, imported Import) error {
	if imported.Merged == tree.EmptyRoot {
		return nil
	}
	return x.editStaged(ctx, func(record *Record) (err error) {
		before := *record
		record.Merged, err = tree.Apply(ctx, x.Objects, before.Merged, convertInGroups(ctx, tree.Scan(ctx, x.Objects, imported.Merged, nil),
			func(ctx context.Context, results []tree.Entry, keys []string) ([]tree.Entry, error) {
				inputs, inputsErr := tree.GetMany(ctx, x.Objects, imported.MergeInputs, keys)
				files, filesErr := tree.GetMany(ctx, x.Objects, before.Files, keys)
				merged, mergedErr := tree.GetMany(ctx, x.Objects, before.Merged, keys)
				return slices.DeleteFunc(results, func(result tree.Entry) bool {
					return cmp.Or(merged[string(result.Key)], files[string(result.Key)]) != inputs[string(result.Key)]
				}), cmp.Or(inputsErr, filesErr, mergedErr)
			}))
		return err
	})
}

// convertInGroups yields the results of convert, which receives groups of entries with their keys, concurrently.
func convertInGroups(ctx context.Context, entries iter.Seq2[tree.Entry, error],
	convert func(ctx context.Context, group []tree.Entry, keys []string) ([]tree.Entry, error)) iter.Seq2[tree.Entry, error] {
	groups := pipeline.Group(entries, keysPerLookup, pipeline.CountOne)
	return pipeline.Flatten(pipeline.Map(ctx, groups, func(ctx context.Context, group []tree.Entry) ([]tree.Entry, error) {
		return convert(ctx, group, sliceutil.Map(group, func(entry tree.Entry) string { return string(entry.Key) }))
	}))
}

// CommitImports ends the staged imports, when nothing is staged beyond head.
func (x *Index) CommitImports(ctx context.Context, head Head) error {
	return x.editStaged(ctx, func(record *Record) error { return record.commitImports(ctx, x.Objects, record.Staged, head) })
}

// commitImports ends the imports in the tree imports, which is a subset of r.Staged. One that head lacks was overwritten.
// If head has the file's previous version, it was discarded or, if head has moved, perhaps committed and reverted.
func (r *Record) commitImports(ctx context.Context, objects object.ReadWriter, imports object.Hash, head Head) error {
	selectImports := func(root object.Hash, isSelected func(committed, previous, file, merged value.Ref) bool) (object.Hash, error) {
		return tree.Apply(ctx, objects, tree.EmptyRoot, convertInGroups(ctx, tree.Scan(ctx, objects, root, nil),
			func(ctx context.Context, group []tree.Entry, keys []string) ([]tree.Entry, error) {
				files, filesErr := tree.GetMany(ctx, objects, r.Files, keys)
				merged, mergedErr := tree.GetMany(ctx, objects, r.Merged, keys)
				values, err := tree.GetMany(ctx, head.Reader, head.Tree, keys)
				missing := Absent
				if errors.Is(err, failure.ErrUnreachable) || errors.Is(err, failure.ErrCorrupt) {
					missing, err = value.Ref{Size: -1}, nil // it equals no version
				}
				return slices.DeleteFunc(group, func(previous tree.Entry) bool {
					key := previous.Key
					return !isSelected(cmp.Or(values[string(key)], missing), previous.Value, files[string(key)], merged[string(key)])
				}), cmp.Or(filesErr, mergedErr, err)
			}))
	}
	isUndone := func(committed, previous, _, _ value.Ref) bool {
		return committed == previous || (committed == Absent && previous == noEntry)
	}
	lacking, err := selectImports(imports, func(committed, _, file, merged value.Ref) bool { return committed != file && committed != merged })
	if err != nil {
		return err
	}
	discarded, discardedErr := selectImports(lacking, isUndone)
	contained, containedErr := Overlay(ctx, objects, lacking, imports, tree.EmptyRoot)
	if err := cmp.Or(discardedErr, containedErr); err != nil {
		return err
	}
	overwritten, err := Overlay(ctx, objects, discarded, lacking, tree.EmptyRoot)
	if err != nil {
		return err
	}
	err = cmp.Or(r.setOrigins(ctx, objects, contained, head.Commit, false), r.setOrigins(ctx, objects, overwritten, head.Commit, true),
		r.discardImports(ctx, objects, discarded))
	if err == nil && head.Commit != r.StagedAt {
		err = setValues(ctx, objects, &r.Files, tree.Scan(ctx, objects, discarded, nil), Unknown)
	}
	return err
}

// removeStaged deletes the keys of the tree imports from r.Staged.
func (r *Record) removeStaged(ctx context.Context, objects object.ReadWriter, imports object.Hash) error {
	staged, err := Overlay(ctx, objects, imports, r.Staged, tree.EmptyRoot)
	if err != nil {
		return err
	}
	if r.Staged = staged; staged == tree.EmptyRoot {
		r.Merged = tree.EmptyRoot
	}
	return nil
}

// SelectDiscardedAdditions returns those of keys, which Files lacks, whose files a discarded import had added.
func (r *Record) SelectDiscardedAdditions(ctx context.Context, objects object.Reader, keys []string) (map[string]bool, error) {
	origins, err := tree.GetMany(ctx, objects, r.Origins, keys)
	isDiscarded := map[string]bool{}
	for key, origin := range origins {
		isDiscarded[key] = origin == noEntry
	}
	return isDiscarded, err
}

// discardImports undoes the imports in the tree imports, which is a subset of r.Staged.
func (r *Record) discardImports(ctx context.Context, objects object.ReadWriter, imports object.Hash) (err error) {
	additions := pipeline.Filter(tree.Scan(ctx, objects, imports, nil), func(previous tree.Entry) bool { return previous.Value == noEntry })
	if err := setValues(ctx, objects, &r.Origins, additions, noEntry); err != nil {
		return err
	}
	edits := pipeline.Convert(tree.Scan(ctx, objects, imports, nil), func(previous tree.Entry) tree.Entry {
		if previous.Value == noEntry {
			previous.Value = value.Ref{}
		}
		return previous
	})
	r.Files, err = tree.Apply(ctx, objects, r.Files, edits)
	return cmp.Or(err, r.removeStaged(ctx, objects, imports))
}

// DiscardImports undoes the staged imports that a change of the staged tree from before to after overwrites, so that their
// files count as edited again.
func (x *Index) DiscardImports(ctx context.Context, head Head, before, after object.Hash) error {
	return x.editStaged(ctx, func(record *Record) error {
		overwritten := listChanges(ctx, head.Reader, after, before)
		// A merge may have brought the value that an import had staged.
		committed, committedErr := record.selectStaged(ctx, x.Objects, head, overwritten, true)
		discarded, err := record.selectStaged(ctx, x.Objects, head, overwritten, false)
		if err = cmp.Or(committedErr, err); errors.Is(err, failure.ErrCorrupt) { // no import is known to be left
			return record.discardImports(ctx, x.Objects, record.Staged)
		} else if err != nil {
			return err
		}
		return cmp.Or(record.commitImports(ctx, x.Objects, committed, head), record.discardImports(ctx, x.Objects, discarded))
	})
}

// selectStaged returns the tree of the entries of r.Staged for the keys of entries. It selects either those whose values
// in entries are committed, or the others.
func (r *Record) selectStaged(ctx context.Context, objects object.ReadWriter, head Head, entries iter.Seq2[tree.Entry, error],
	isCommitted bool) (object.Hash, error) {
	return tree.Apply(ctx, objects, tree.EmptyRoot, convertInGroups(ctx, entries,
		func(ctx context.Context, group []tree.Entry, keys []string) (selected []tree.Entry, _ error) {
			previous, previousErr := tree.GetMany(ctx, objects, r.Staged, keys)
			committed, committedErr := tree.GetMany(ctx, head.Reader, head.Tree, slices.Collect(maps.Keys(previous)))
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
	for entry, err := range tree.Scan(ctx, x.Objects, x.Root, []byte(stagedPrefix)) {
		if err == nil {
			err = x.editRecord(ctx, string(entry.Key[len(stagedPrefix):]), tree.EmptyRoot, edit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// FindOverwrittenImport returns a key whose uncommitted import a change of the staged tree from before to after replaces with
// another value, or nil.
func (x *Index) FindOverwrittenImport(ctx context.Context, head Head, before, after object.Hash) (key []byte, _ error) {
	err := x.editStaged(ctx, func(record *Record) error {
		replaced := pipeline.Filter(tree.Diff(ctx, head.Reader, before, after, nil), func(change tree.Change) bool { return !change.New.IsZero() })
		oldValues := pipeline.Convert(replaced, func(change tree.Change) tree.Entry { return tree.Entry{Key: change.Key, Value: change.Old} })
		overwritten, err := record.selectStaged(ctx, x.Objects, head, oldValues, false)
		if err != nil {
			return err
		}
		for entry, err := range tree.Scan(ctx, x.Objects, overwritten, nil) {
			key = entry.Key
			return err
		}
		return nil
	})
	return key, err
}
