package baseline

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Origin describes the import that put a version into Record.Files. It is zero for a version that was exported, or whose
// import is only staged.
type Origin struct {
	// Commit is the first commit after the import.
	Commit object.Hash
	// PreviousFiles and PreviousOrigins are Record.Staged and Record.Origins before that commit. They are zero for a
	// version that may also have been exported: one of RecordFound, or of a record of release 0.3.
	PreviousFiles, PreviousOrigins object.Hash
	// IsOverwritten is set if the import was replaced while it was staged, so that no commit is known to contain it.
	IsOverwritten bool
	// IsLost is set if the stored Origin is corrupt.
	IsLost bool
}

// GetOrigins returns the origin of the version of each of keys.
func (r *Record) GetOrigins(ctx context.Context, objects object.Reader, keys []string) (map[string]Origin, error) {
	staged, stagedErr := tree.GetMany(ctx, objects, r.Staged, keys)
	origins, err := r.readOrigins(ctx, objects, r.Origins, keys)
	for key := range staged {
		delete(origins, key)
	}
	return origins, cmp.Or(stagedErr, err)
}

// GetPrevious returns the entry in Files, and its origin, that each of keys had before the import origin.
func (r *Record) GetPrevious(ctx context.Context, objects object.Reader, origin Origin,
	keys []string) (map[string]value.Ref, map[string]Origin, error) {
	versions, versionsErr := tree.GetMany(ctx, objects, origin.PreviousFiles, keys)
	origins, err := r.readOrigins(ctx, objects, origin.PreviousOrigins, keys)
	for key, version := range versions {
		if version == noEntry {
			delete(versions, key)
			delete(origins, key)
		}
	}
	return versions, origins, cmp.Or(versionsErr, err)
}

// readOrigins decodes the entries of keys in root, which is a version of r.Origins.
func (r *Record) readOrigins(ctx context.Context, objects object.Reader, root object.Hash, keys []string) (map[string]Origin, error) {
	refs, err := tree.GetMany(ctx, objects, root, keys)
	if err != nil {
		return nil, err
	}
	origins, decoded := map[string]Origin{}, map[value.Ref]Origin{{}: {Commit: r.Commit}, noEntry: {}}
	for _, key := range keys {
		origin, isDecoded := decoded[refs[key]]
		if !isDecoded {
			if err := decodeValue(ctx, objects, refs[key], &origin); errors.Is(err, failure.ErrCorrupt) {
				origin = Origin{IsOverwritten: true, IsLost: true}
			} else if err != nil {
				return nil, err
			}
			decoded[refs[key]] = origin
		}
		origins[key] = origin
	}
	return origins, nil
}

// setOrigins ends the staged imports of the keys of the tree imports, and gives them an Origin with commit and isOverwritten.
func (r *Record) setOrigins(ctx context.Context, objects object.ReadWriter, imports, commit object.Hash, isOverwritten bool) error {
	if imports == tree.EmptyRoot {
		return nil
	}
	ref, err := encodeValue(objects, Origin{Commit: commit, PreviousFiles: r.Staged, PreviousOrigins: r.Origins, IsOverwritten: isOverwritten})
	if err != nil {
		return err
	}
	return cmp.Or(r.removeStaged(ctx, objects, imports), setValues(ctx, objects, &r.Origins, tree.Scan(ctx, objects, imports, nil), ref))
}

// clearOrigins records that no import, staged or committed, is the origin of the versions of keys.
func (r *Record) clearOrigins(ctx context.Context, objects object.ReadWriter, keys iter.Seq2[tree.Entry, error]) error {
	var cleared value.Ref
	if !r.Commit.IsZero() {
		cleared = noEntry
	}
	return cmp.Or(setValues(ctx, objects, &r.Staged, keys, value.Ref{}), setValues(ctx, objects, &r.Origins, keys, cleared))
}

// encodeValue stores the fixed-size source as a value.
func encodeValue(objects object.Writer, source any) (value.Ref, error) {
	data, err := binary.Append(nil, binary.LittleEndian, source)
	if err != nil {
		return value.Ref{}, err
	}
	return value.WriteBytes(objects, data)
}

// decodeValue is the inverse of encodeValue. It leaves unchanged the last fields of target that the value lacks.
func decodeValue(ctx context.Context, objects object.Reader, ref value.Ref, target any) error {
	data, readErr := value.ReadAll(ctx, objects, ref, value.MaxBlobSize)
	fields, err := binary.Append(nil, binary.LittleEndian, target)
	if err = cmp.Or(readErr, err); err == nil {
		copy(fields, data)
		_, err = binary.Decode(fields, binary.LittleEndian, target)
	}
	return err
}

// RecordFound records that an export of commit has found the files of the tree versions equal to their values, although they
// had other recorded versions or none. They may be edits that only that commit's branch has. A file that has been
// recorded with another version since then keeps its origin.
func (x *Index) RecordFound(ctx context.Context, mapping Mapping, versions, commit object.Hash) error {
	if versions == tree.EmptyRoot {
		return nil
	}
	return x.editRecord(ctx, mapping.id, tree.EmptyRoot, func(record *Record) error {
		ref, err := encodeValue(x.Objects, Origin{Commit: commit})
		if err != nil {
			return err
		}
		current := convertInGroups(ctx, tree.Scan(ctx, x.Objects, versions, nil),
			func(ctx context.Context, group []tree.Entry, keys []string) ([]tree.Entry, error) {
				recorded, err := tree.GetMany(ctx, x.Objects, record.Files, keys)
				return slices.DeleteFunc(group, func(version tree.Entry) bool { return recorded[string(version.Key)] != version.Value }), err
			})
		return setValues(ctx, x.Objects, &record.Origins, current, ref)
	})
}
