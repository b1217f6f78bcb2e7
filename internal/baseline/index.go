package baseline

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// The keys of an Index. The ID of a Mapping follows each prefix.
const (
	recordPrefix = "directory/"
	// uncommittedPrefix holds the root of Record.Files before the imports that are not committed yet.
	uncommittedPrefix = "uncommitted/"
)

// Index holds every Record of a repository. Its methods change Root, which the caller makes durable.
type Index struct {
	Objects object.ReadWriter
	Root    object.Hash
}

// readEntry decodes the value of key into target. It leaves target unchanged if key is absent.
func (x *Index) readEntry(ctx context.Context, key string, target any) (found bool, err error) {
	ref, found, err := tree.Get(ctx, x.Objects, x.Root, []byte(key))
	if !found {
		return false, err
	}
	data, err := value.ReadAll(ctx, x.Objects, ref, value.MaxBlobSize)
	if err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, target)
	}
	return true, err
}

// writeEntry sets the value of key. A nil source deletes key.
func (x *Index) writeEntry(ctx context.Context, key string, source any) error {
	edit := tree.Entry{Key: []byte(key)}
	if source != nil {
		data, err := binary.Append(nil, binary.LittleEndian, source)
		if err != nil {
			return err
		}
		if edit.Value, err = value.WriteBytes(x.Objects, data); err != nil {
			return err
		}
	}
	root, err := tree.Apply(ctx, x.Objects, x.Root, pipeline.IterateSlice([]tree.Entry{edit}))
	if err == nil {
		x.Root = root
	}
	return err
}

// ReadRecord returns the record of mapping, or NewRecord(root) if it has none.
func (x *Index) ReadRecord(ctx context.Context, mapping Mapping, root object.Hash) (Record, error) {
	record := NewRecord(root)
	_, err := x.readEntry(ctx, recordPrefix+mapping.id, &record)
	return record, err
}

// ListOtherRecords returns every record except that of mapping.
func (x *Index) ListOtherRecords(ctx context.Context, mapping Mapping) (records []Record, _ error) {
	for entry, err := range tree.Scan(ctx, x.Objects, x.Root, []byte(recordPrefix)) {
		if err != nil {
			return nil, err
		}
		var record Record
		if _, err := x.readEntry(ctx, string(entry.Key), &record); err != nil {
			return nil, err
		}
		if string(entry.Key) != recordPrefix+mapping.id {
			records = append(records, record)
		}
	}
	return records, nil
}

// UpdateRecord applies the changes from before to after to the record of mapping.
func (x *Index) UpdateRecord(ctx context.Context, mapping Mapping, before, after Record) error {
	current, err := x.ReadRecord(ctx, mapping, before.Initial)
	if err != nil {
		return err
	}
	if err := current.applyChanges(ctx, x.Objects, before, after); err != nil {
		return err
	}
	return x.writeEntry(ctx, recordPrefix+mapping.id, current)
}

// StageImport is UpdateRecord for changes that DiscardImports can undo until CommitImports.
func (x *Index) StageImport(ctx context.Context, mapping Mapping, before, after Record) error {
	found, err := x.readEntry(ctx, uncommittedPrefix+mapping.id, new(object.Hash))
	if err == nil && !found && after.Files != before.Files {
		err = x.writeEntry(ctx, uncommittedPrefix+mapping.id, before.Files)
	}
	if err != nil {
		return err
	}
	return x.UpdateRecord(ctx, mapping, before, after)
}

// CommitImports records that commit contains the staged imports.
func (x *Index) CommitImports(ctx context.Context, commit object.Hash) error {
	return x.editUncommitted(ctx, func(id string, record *Record) error {
		record.Commit = commit
		return x.writeEntry(ctx, uncommittedPrefix+id, nil)
	})
}

// DiscardImports undoes the staged imports of keys, so that their files count as edited again. keys is
// ascending, and is iterated once for each record with a staged import.
func (x *Index) DiscardImports(ctx context.Context, keys iter.Seq2[string, error]) error {
	return x.editUncommitted(ctx, func(id string, record *Record) (err error) {
		var previousFiles object.Hash
		if _, err := x.readEntry(ctx, uncommittedPrefix+id, &previousFiles); err != nil {
			return err
		}
		readPrevious := func(ctx context.Context, keys []string) ([]tree.Entry, error) {
			versions, err := tree.GetMany(ctx, x.Objects, previousFiles, keys)
			edits := make([]tree.Entry, len(keys))
			for index, key := range keys {
				edits[index] = tree.Entry{Key: []byte(key), Value: versions[key]}
			}
			return edits, err
		}
		const keysPerLookup = 1024
		edits := pipeline.Flatten(pipeline.Map(ctx, pipeline.Group(keys, keysPerLookup, pipeline.CountOne), readPrevious))
		record.Files, err = tree.Apply(ctx, x.Objects, record.Files, edits)
		return err
	})
}

// editUncommitted calls edit with each record that has a staged import, and stores the result.
func (x *Index) editUncommitted(ctx context.Context, edit func(id string, record *Record) error) error {
	for entry, err := range tree.Scan(ctx, x.Objects, x.Root, []byte(uncommittedPrefix)) {
		if err != nil {
			return err
		}
		id := string(entry.Key[len(uncommittedPrefix):])
		var record Record
		if _, err := x.readEntry(ctx, recordPrefix+id, &record); err != nil {
			return err
		}
		if err := edit(id, &record); err != nil {
			return err
		}
		if err := x.writeEntry(ctx, recordPrefix+id, record); err != nil {
			return err
		}
	}
	return nil
}

// DropCorrupt deletes each part of x that mapping needs and that is corrupt. No server has a copy of it.
func (x *Index) DropCorrupt(ctx context.Context, mapping Mapping) error {
	if x.isCorrupt(ctx, nil, x.Root) {
		x.Root = tree.EmptyRoot
	}
	record, err := x.ReadRecord(ctx, mapping, tree.EmptyRoot)
	_, uncommittedErr := x.readEntry(ctx, uncommittedPrefix+mapping.id, new(object.Hash))
	if x.isCorrupt(ctx, errors.Join(err, uncommittedErr), record.Files, record.Changed, record.Observed, record.Exporting) {
		return cmp.Or(x.writeEntry(ctx, recordPrefix+mapping.id, nil), x.writeEntry(ctx, uncommittedPrefix+mapping.id, nil))
	}
	return nil
}

// isCorrupt reports whether readErr, or the scan of one of roots, shows corrupt data.
func (x *Index) isCorrupt(ctx context.Context, readErr error, roots ...object.Hash) bool {
	for _, root := range roots {
		for _, err := range tree.Scan(ctx, x.Objects, root, nil) {
			readErr = cmp.Or(readErr, err)
		}
	}
	return errors.Is(readErr, failure.ErrCorrupt)
}
