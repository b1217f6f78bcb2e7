package baseline

import (
	"context"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A path is listed if a command has seen everything at and below it, since its directory was bound. A file at a listed path
// that has no version was therefore created later. Any other file may predate the deletion of its key.
//
// A key of Record.Listings is a path in the form of the keys of Record.Directories, also for a file. The longest one that
// is a prefix of a path decides. Without one, the path is not listed.
var (
	listedEntry   = value.Ref{Hash: object.Hash{0: 4}}
	unlistedEntry = value.Ref{Hash: object.Hash{0: 5}}
)

// Listings is the content of Record.Listings.
type Listings struct {
	mapping Mapping
	entries map[string]value.Ref
}

// ReadListings returns the listings of r.
func (r *Record) ReadListings(ctx context.Context, objects object.Reader, mapping Mapping) (Listings, error) {
	listings := Listings{mapping, map[string]value.Ref{}}
	for entry, err := range tree.Scan(ctx, objects, r.Listings, nil) {
		if err != nil {
			return listings, err
		}
		listings.entries[string(entry.Key)] = entry.Value
	}
	return listings, nil
}

// IsListed reports whether the path of key is listed. That is false at the first use of a directory, even within a listed one.
func (l Listings) IsListed(key []byte) bool {
	return l.entries[l.mapping.subdirectory] == listedEntry && findInnermost(l.entries, l.mapping.getRootedPath(key)+"/") == listedEntry
}

// UnlistForeignDirectories removes from l each directory of log that is new to r, and that another clone has marked.
func (x *Index) UnlistForeignDirectories(ctx context.Context, r *Record, l Listings, log *filetree.DirectoryLog) error {
	names := l.mapping.newNameMap(ctx, x.Objects, r.Files)
	var marked []string
	for path, state := range log.ListStates {
		if relative, err := filepath.Rel(l.mapping.directory, path); err == nil && relative != "." && state.Marker != (filetree.Marker{}) {
			fileKey := names.GetKey(filepath.ToSlash(relative) + "/" + anyFileName)
			marked = append(marked, "/"+fileKey[:strings.LastIndex(fileKey, "/")+1])
		}
	}
	recorded, err := tree.GetMany(ctx, x.Objects, r.Directories, marked)
	if err != nil {
		return err
	}
	var unrecorded []tree.Entry
	for _, name := range marked {
		if recorded[name].IsZero() {
			unrecorded = append(unrecorded, tree.Entry{Key: []byte(name)})
		}
	}
	statuses, err := x.checkDirectories(ctx, l.mapping, names, unrecorded)
	if err != nil {
		return err
	}
	isForeign, err := x.selectForeignMarkers(ctx, statuses, func(status directoryStatus) bool { return status.token == filetree.Marker{} })
	for _, status := range statuses {
		if status.token == (filetree.Marker{}) && (isForeign[status.Marker] || status.Marker == filetree.Marker{}) {
			l.entries[status.name] = unlistedEntry
		}
	}
	return err
}

// RecordListing records that a command has seen every entry of the directory of mapping, except those of skippedKeys.
// before is the state of the listings when the command started.
func (x *Index) RecordListing(ctx context.Context, mapping Mapping, before Listings, skippedKeys []string) error {
	return x.editRecord(ctx, mapping.id, tree.EmptyRoot, func(record *Record) error {
		entry, _, err := tree.Get(ctx, x.Objects, record.Directories, []byte(mapping.subdirectory))
		if err != nil {
			return err
		}
		statuses, err := x.checkDirectories(ctx, mapping, mapping.newNameMap(ctx, x.Objects, record.Files),
			[]tree.Entry{{Key: []byte(mapping.subdirectory), Value: entry}})
		if err != nil || !statuses[0].isValid {
			return err
		}
		edits, isSkipped := map[string]value.Ref{}, map[string]bool{}
		for _, key := range skippedKeys {
			path := mapping.getRootedPath([]byte(key)) + "/"
			if isSkipped[path] = true; !before.IsListed([]byte(key)) && tree.ValidateKey([]byte(path)) == nil {
				edits[path] = unlistedEntry
			}
		}
		stored, err := record.ReadListings(ctx, x.Objects, mapping)
		if err != nil {
			return err
		}
		for path, entry := range stored.entries {
			if entry == unlistedEntry && strings.HasPrefix(path, mapping.subdirectory) && !findInnermost(isSkipped, path) {
				edits[path] = value.Ref{}
			}
		}
		edits[mapping.subdirectory] = listedEntry
		record.Listings, err = tree.Apply(ctx, x.Objects, record.Listings, iterateEdits(edits))
		return err
	})
}

// RecordUnlisted records the paths that are not listed in before, for a command that has seen only some entries. It may have marked
// a foreign directory, which UnlistForeignDirectories then no longer finds.
func (x *Index) RecordUnlisted(ctx context.Context, mapping Mapping, before Listings) error {
	edits := maps.Clone(before.entries)
	maps.DeleteFunc(edits, func(_ string, entry value.Ref) bool { return entry != unlistedEntry })
	return x.editRecord(ctx, mapping.id, tree.EmptyRoot, func(record *Record) (err error) {
		record.Listings, err = tree.Apply(ctx, x.Objects, record.Listings, iterateEdits(edits))
		return err
	})
}

// iterateEdits yields the entries of edits in key order.
func iterateEdits(edits map[string]value.Ref) iter.Seq2[tree.Entry, error] {
	return pipeline.Convert(pipeline.IterateSlice(slices.Sorted(maps.Keys(edits))), func(key string) tree.Entry {
		return tree.Entry{Key: []byte(key), Value: edits[key]}
	})
}

// findInnermost returns the value of the longest key of values that ends in "/" and starts rootedPath, or zero.
func findInnermost[T any](values map[string]T, rootedPath string) (innermost T) {
	for directory := range listAncestors(rootedPath) {
		if innermost, found := values[directory]; found {
			return innermost
		}
	}
	return innermost
}
