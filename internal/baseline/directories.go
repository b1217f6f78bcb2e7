package baseline

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A key of Record.Directories is "/" and then the part of its files' keys that follows the prefix of the Mapping, such
// as "/day/7/". Its value is no address: the hash holds a filetree.DirectoryID, and the size may be deletedSize.

// deletedSize marks a directory that was gone when the deletion of its last file was recorded.
const deletedSize = 1

func encodeDirectoryID(id filetree.DirectoryID) (ref value.Ref) {
	_, _ = binary.Encode(ref.Hash[:], binary.LittleEndian, id) // a hash is longer than an ID
	return ref
}

func decodeDirectoryID(ref value.Ref) (id filetree.DirectoryID) {
	_, _ = binary.Decode(ref.Hash[:], binary.LittleEndian, &id) // a hash is longer than an ID
	return id
}

// getDirectoryPath returns the path of directory, which is a key of Record.Directories.
func (m Mapping) getDirectoryPath(names *filetree.NameMap, directory string) string {
	const anyFileName = "a"
	return filepath.Join(m.directory, path.Dir(names.GetPath(directory[1:]+anyFileName)))
}

// getDirectoryID returns the current ID of directory.
func (m Mapping) getDirectoryID(names *filetree.NameMap, directory string) filetree.DirectoryID {
	return filetree.GetDirectoryID(m.getDirectoryPath(names, directory) + string(filepath.Separator)) // a regular file then has no ID
}

// getAccessedID returns the ID that directory had when its files were read or written.
func (m Mapping) getAccessedID(names *filetree.NameMap, directory string) filetree.DirectoryID {
	if id, found := m.Directories.GetID(m.getDirectoryPath(names, directory)); found {
		return id
	}
	return m.getDirectoryID(names, directory)
}

// ForgetReplacedDirectories sets to Unknown the version of each file in a directory that is not the recorded one. That
// one may return, as when a disk is mounted again, so the stored record changes only with a version in the new directory.
func (r *Record) ForgetReplacedDirectories(ctx context.Context, objects object.ReadWriter, mapping Mapping) error {
	return r.forgetDirectories(ctx, objects, mapping, []string{"/"})
}

// forgetDirectories forgets the versions and IDs, under one of prefixes, whose innermost existing directory with a recorded
// ID has been replaced. A directory therefore keeps its versions if only its parent is another.
func (r *Record) forgetDirectories(ctx context.Context, objects object.ReadWriter, mapping Mapping, prefixes []string) error {
	scanPrefixes := func(root object.Hash, prefixes []string, getPrefix func(directory string) string) iter.Seq2[tree.Entry, error] {
		var scans []iter.Seq2[tree.Entry, error]
		for _, directory := range tree.ReducePrefixes(prefixes) {
			scans = append(scans, tree.Scan(ctx, objects, root, []byte(getPrefix(directory))))
		}
		return pipeline.Concat(scans...)
	}
	keepPrefix := func(directory string) string { return directory }
	names := mapping.newNameMap(ctx, objects, r.Files)
	var replaced []string
	isReplaced, isDeleted := map[string]bool{}, map[string]bool{}
	for entry, err := range scanPrefixes(r.Directories, prefixes, keepPrefix) {
		if err != nil {
			return err
		}
		directory := string(entry.Key)
		isDeleted[directory] = entry.Value.Size == deletedSize
		if id := mapping.getDirectoryID(names, directory); id != (filetree.DirectoryID{}) {
			if isReplaced[directory] = id.DiffersFrom(decodeDirectoryID(entry.Value)); isReplaced[directory] {
				replaced = append(replaced, directory)
			}
		}
	}
	// A file that returns in a new directory, after the deletion of the old one was recorded, is an addition.
	isForgotten := func(entryPath string, isAbsent bool) bool {
		for directory := range listAncestors(entryPath) {
			if isReplaced, exists := isReplaced[directory]; exists && (!isAbsent || !isDeleted[directory]) {
				return isReplaced
			}
		}
		return false
	}
	files := pipeline.Filter(scanPrefixes(r.Files, replaced, func(directory string) string { return mapping.prefix + directory[1:] }),
		func(file tree.Entry) bool { return isForgotten(mapping.getRootedPath(file.Key), file.Value == Absent) })
	directories := pipeline.Filter(scanPrefixes(r.Directories, replaced, keepPrefix),
		func(directory tree.Entry) bool { return isForgotten(string(directory.Key), false) })
	return cmp.Or(names.Err(), r.forgetVersions(ctx, objects, files),
		setValues(ctx, objects, &r.Directories, directories, value.Ref{}))
}

// getRootedPath returns key in the form of the keys of Record.Directories.
func (m Mapping) getRootedPath(key []byte) string {
	return "/" + strings.TrimPrefix(string(key), m.prefix)
}

// listAncestors yields the prefixes of rootedPath that end in "/", longest first.
func listAncestors(rootedPath string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := strings.LastIndex(rootedPath, "/"); end >= 0 && yield(rootedPath[:end+1]); {
			end = strings.LastIndex(rootedPath[:end], "/")
		}
	}
}

// recordDirectories stores the IDs of the directories above the files of versions, which are about to be recorded and
// are in the tree root. It forgets the other versions in each of those directories that has been replaced.
func (r *Record) recordDirectories(ctx context.Context, objects object.ReadWriter, mapping Mapping, root object.Hash,
	versions iter.Seq2[tree.Entry, error]) error {
	r.PrefixLength = int64(len(mapping.prefix))
	if r.Directories == tree.EmptyRoot { // release 0.3 recorded no IDs
		versions = pipeline.Concat(versions, tree.Scan(ctx, objects, r.Files, nil))
	}
	directories, err := mapping.listDirectories(versions)
	if err != nil {
		return err
	}
	recordedIDs, err := tree.GetMany(ctx, objects, r.Directories, directories)
	if err != nil {
		return err
	}
	names := mapping.newNameMap(ctx, objects, root, r.Files)
	var replaced []string
	var edits []tree.Entry
	for _, directory := range directories {
		id := mapping.getAccessedID(names, directory)
		if id.DiffersFrom(decodeDirectoryID(recordedIDs[directory])) {
			replaced = append(replaced, directory)
		}
		if id != (filetree.DirectoryID{}) {
			edits = append(edits, tree.Entry{Key: []byte(directory), Value: encodeDirectoryID(id)})
		}
	}
	if err := cmp.Or(names.Err(), r.forgetDirectories(ctx, objects, mapping, replaced)); err != nil {
		return err
	}
	r.Directories, err = tree.Apply(ctx, objects, r.Directories, pipeline.IterateSlice(edits))
	return err
}

// markDeletedDirectories marks each directory above versions that is gone, together with all of its recorded files.
func (r *Record) markDeletedDirectories(ctx context.Context, objects object.ReadWriter, mapping Mapping,
	versions iter.Seq2[tree.Entry, error]) error {
	isAbsent := func(version tree.Entry) bool { return version.Value == Absent }
	directories, err := mapping.listDirectories(pipeline.Filter(versions, isAbsent))
	if err != nil {
		return err
	}
	recordedIDs, err := tree.GetMany(ctx, objects, r.Directories, directories)
	if err != nil {
		return err
	}
	names := mapping.newNameMap(ctx, objects, r.Files)
	var deletions []tree.Entry
	for _, directory := range directories {
		isDeleted := mapping.getDirectoryID(names, directory) == filetree.DirectoryID{}
		for version, err := range tree.Scan(ctx, objects, r.Files, []byte(mapping.prefix+directory[1:])) {
			if err != nil {
				return err
			}
			if isDeleted = isDeleted && isAbsent(version); !isDeleted {
				break
			}
		}
		if id := recordedIDs[directory]; isDeleted && !id.IsZero() {
			deletions = append(deletions, tree.Entry{Key: []byte(directory), Value: value.Ref{Hash: id.Hash, Size: deletedSize}})
		}
	}
	r.Directories, err = tree.Apply(ctx, objects, r.Directories, pipeline.IterateSlice(deletions))
	return cmp.Or(err, names.Err())
}

// listDirectories returns the directories above the keys of entries, in ascending order.
func (m Mapping) listDirectories(entries iter.Seq2[tree.Entry, error]) ([]string, error) {
	isAncestor := map[string]bool{}
	for entry, err := range entries {
		if err != nil {
			return nil, err
		}
		for directory := range listAncestors(m.getRootedPath(entry.Key)) {
			isAncestor[directory] = true
		}
	}
	return slices.Sorted(maps.Keys(isAncestor)), nil
}

// forgetAliases sets to Unknown each entry that contradicts versions, which are in the tree root, in another record of the
// file's directory. Such a record was made under another path, to which the directory may return, or at which it is also mounted.
func (x *Index) forgetAliases(ctx context.Context, mapping Mapping, root object.Hash, versions iter.Seq2[tree.Entry, error]) error {
	directories, err := mapping.listDirectories(versions)
	if err != nil || len(directories) == 0 {
		return err
	}
	names := mapping.newNameMap(ctx, x.Objects, root)
	directoriesByID := map[object.Hash]string{}
	for _, directory := range directories {
		directoriesByID[encodeDirectoryID(mapping.getAccessedID(names, directory)).Hash] = directory
	}
	for entry, err := range tree.Scan(ctx, x.Objects, x.Root, []byte(recordPrefix)) {
		if err != nil {
			return err
		}
		id := string(entry.Key[len(recordPrefix):])
		if id == mapping.id {
			continue
		}
		other := NewRecord(tree.EmptyRoot)
		if err := decodeValue(ctx, x.Objects, entry.Value, &other); err != nil {
			return err
		}
		isShared := map[string]bool{}
		for directory, err := range tree.Scan(ctx, x.Objects, other.Directories, nil) {
			if err != nil {
				return err
			}
			// A key names the same file in both records only if both give the directory the same key prefix. The first
			// PrefixLength bytes need no comparison, because every key of other.Files starts with its own prefix.
			name, found := directoriesByID[directory.Value.Hash]
			if found && len(mapping.prefix)+len(name) == int(other.PrefixLength)+len(directory.Key) &&
				strings.HasSuffix(mapping.prefix+name[1:], string(directory.Key[1:])) {
				isShared[name] = true
			}
		}
		if len(isShared) == 0 {
			continue
		}
		shared := pipeline.Filter(versions, func(version tree.Entry) bool {
			return slices.ContainsFunc(slices.Collect(listAncestors(mapping.getRootedPath(version.Key))), func(name string) bool { return isShared[name] })
		})
		if err := x.editRecord(ctx, id, tree.EmptyRoot, func(record *Record) error { return record.forgetOutdated(ctx, x.Objects, shared) }); err != nil {
			return err
		}
	}
	return names.Err()
}

// forgetOutdated sets to Unknown each entry of Files that has another known version in versions.
func (r *Record) forgetOutdated(ctx context.Context, objects object.ReadWriter, versions iter.Seq2[tree.Entry, error]) error {
	files := r.Files
	outdated := convertInGroups(ctx, versions, func(ctx context.Context, group []tree.Entry, keys []string) ([]tree.Entry, error) {
		recorded, err := tree.GetMany(ctx, objects, files, keys)
		return slices.DeleteFunc(group, func(version tree.Entry) bool {
			old := recorded[string(version.Key)]
			return old.IsZero() || old == version.Value || version.Value == Unknown
		}), err
	})
	return r.forgetVersions(ctx, objects, outdated)
}
