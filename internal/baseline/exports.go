package baseline

import (
	"cmp"
	"context"
	"strings"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

func (m Mapping) getPath(names *filetree.NameMap, key []byte) string {
	return names.GetPath(strings.TrimPrefix(string(key), m.prefix))
}

// hasVersion reports whether the file of key has version, which may be Absent.
func (m Mapping) hasVersion(ctx context.Context, names *filetree.NameMap, key []byte, version value.Ref) bool {
	if version == Absent {
		return filetree.IsAbsent(m.directory, m.getPath(names, key))
	}
	return filetree.HasContent(ctx, m.directory, m.getPath(names, key), version)
}

// RecoverExport compares with Exporting the files that an unfinished export may have changed. It returns r with the
// versions that the export has written.
//
// A file that may descend from either version, or that either the export or the user has deleted, becomes Unknown in both r and
// the result. That difference is therefore never stored, and ends when an export that is still running records what it did.
func (r *Record) RecoverExport(ctx context.Context, objects object.ReadWriter, mapping Mapping) (recovered Record, _ error) {
	names := mapping.newNameMap(ctx, objects, r.Exporting, r.Files)
	findVersions := func(ctx context.Context, pending []tree.Entry, keys []string) (edits []tree.Entry, _ error) {
		recorded, err := tree.GetMany(ctx, objects, r.Files, keys)
		var writtenPaths []string
		for index, entry := range pending {
			old := recorded[keys[index]]
			switch {
			case old == entry.Value:
			case entry.Value == Absent:
				if mapping.hasVersion(ctx, names, entry.Key, Absent) {
					edits = append(edits, tree.Entry{Key: entry.Key, Value: Unknown})
				}
			// The old version is tested first, because a running export may replace it at any moment.
			case mapping.hasVersion(ctx, names, entry.Key, cmp.Or(old, Absent)):
			case mapping.hasVersion(ctx, names, entry.Key, entry.Value):
				edits, writtenPaths = append(edits, entry), append(writtenPaths, mapping.getPath(names, entry.Key))
			default:
				edits = append(edits, tree.Entry{Key: entry.Key, Value: Unknown})
			}
		}
		// After a power loss, a file with its earlier content would count as edited.
		return edits, cmp.Or(err, names.Err(), filetree.SyncParents(ctx, mapping.directory, writtenPaths), ctx.Err())
	}
	recovered = *r
	var err error
	if recovered.Files, err = tree.Apply(ctx, objects, r.Files, convertInGroups(ctx, tree.Scan(ctx, objects, r.Exporting, nil), findVersions)); err != nil {
		return recovered, err
	}
	isUnknown := func(version tree.Entry) bool { return version.Value == Unknown }
	r.Files, err = tree.Apply(ctx, objects, r.Files, pipeline.Filter(listChanges(ctx, objects, r.Files, recovered.Files), isUnknown))
	return recovered, err
}

// selectCurrentChanges returns the tree of the versions that differ from before to after, and that still describe their files. If
// another process has changed what r says about a file since before, only the file's content can show that.
func (r *Record) selectCurrentChanges(ctx context.Context, objects object.ReadWriter, mapping Mapping, before, after Record) (object.Hash, error) {
	changes := listChanges(ctx, objects, before.Files, after.Files)
	if r.Files == before.Files && r.Exporting == before.Exporting {
		return tree.Apply(ctx, objects, tree.EmptyRoot, changes)
	}
	names := mapping.newNameMap(ctx, objects, after.Files)
	return tree.Apply(ctx, objects, tree.EmptyRoot, convertInGroups(ctx, changes,
		func(ctx context.Context, versions []tree.Entry, keys []string) (selected []tree.Entry, err error) {
			var entries [4]map[string]value.Ref
			for index, root := range []object.Hash{before.Files, r.Files, before.Exporting, r.Exporting} {
				if entries[index], err = tree.GetMany(ctx, objects, root, keys); err != nil {
					return nil, err
				}
			}
			for index, key := range keys {
				version := versions[index]
				isUnchanged := entries[0][key] == entries[1][key] && entries[2][key] == entries[3][key]
				switch current := entries[1][key]; {
				case isUnchanged || (current != version.Value && mapping.hasVersion(ctx, names, version.Key, version.Value)):
					selected = append(selected, version)
				case current == entries[0][key] && !mapping.hasVersion(ctx, names, version.Key, current):
					selected = append(selected, tree.Entry{Key: version.Key, Value: Unknown}) // it may descend from either
				}
			}
			return selected, cmp.Or(names.Err(), ctx.Err())
		}))
}

// DropUnconfirmed returns the tree written without each version whose entry in Files has changed since earlierFiles, unless its
// file has that version.
func (r *Record) DropUnconfirmed(ctx context.Context, objects object.ReadWriter, mapping Mapping, earlierFiles, written object.Hash) (object.Hash, error) {
	names := mapping.newNameMap(ctx, objects, written)
	return tree.Apply(ctx, objects, written, convertInGroups(ctx, listChanges(ctx, objects, earlierFiles, r.Files),
		func(ctx context.Context, changes []tree.Entry, keys []string) (deletions []tree.Entry, _ error) {
			versions, err := tree.GetMany(ctx, objects, written, keys)
			for index, change := range changes {
				if !mapping.hasVersion(ctx, names, change.Key, versions[keys[index]]) {
					deletions = append(deletions, tree.Entry{Key: change.Key})
				}
			}
			return deletions, cmp.Or(err, names.Err(), ctx.Err())
		}))
}
