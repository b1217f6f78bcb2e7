package baseline

import (
	"cmp"
	"context"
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
// as "/day/7/". Its value is no address: the hash refers to a binding, and the size may be deletedSize.

// deletedSize marks a directory that was gone when the deletion of its last file was recorded.
const deletedSize = 1

// anyFileName turns the path of a directory into that of a file, which is what a filetree.NameMap converts.
const anyFileName = "a"

// getDirectoryPath returns the path of directory, which is a key of Record.Directories.
func (m Mapping) getDirectoryPath(names *filetree.NameMap, directory string) string {
	return filepath.Join(m.directory, path.Dir(names.GetPath(directory[1:]+anyFileName)))
}

// Unmarked holds the directories whose markers could not be written, or were removed. Another clone may have imported their files.
type Unmarked struct {
	mapping    Mapping
	isUnmarked map[string]bool
	// storeEdits has the entry for RecordStore of each recorded directory that is still at its path, if mapping is exclusive.
	storeEdits map[string]value.Ref
}

// RecordStore records that this store has the bindings that were valid when u was found, which earlier releases have not done.
func (x *Index) RecordStore(ctx context.Context, u Unmarked) (err error) {
	x.Root, err = tree.Apply(ctx, x.Objects, x.Root, iterateEdits(u.storeEdits))
	return err
}

// Contains reports whether the innermost existing directory above the file of key is in u.
func (u Unmarked) Contains(key []byte) bool {
	return findInnermost(u.isUnmarked, u.mapping.getRootedPath(key))
}

// ForgetReplacedDirectories sets to Unknown the version of each file in a directory that has replaced the recorded one. The recorded
// directory may return, as when a disk is mounted again, so only r changes until a version in the new directory is recorded.
// The result is empty if the directory of mapping was declared exclusive.
func (x *Index) ForgetReplacedDirectories(ctx context.Context, r *Record, mapping Mapping) (Unmarked, error) {
	statuses, err := x.forgetDirectories(ctx, r, mapping, []string{"/"})
	unmarked := Unmarked{mapping, map[string]bool{}, map[string]value.Ref{}}
	for _, status := range statuses {
		if status.exists && !r.IsExclusive && !mapping.IsExclusive {
			unmarked.isUnmarked[status.name] = status.isUnmarked()
		} else if status.isValid && status.token != (filetree.Marker{}) {
			unmarked.storeEdits[status.bindingKey+storeSuffix] = x.getStoreEntry()
		}
	}
	return unmarked, err
}

// forgetDirectories checks the recorded directories under prefixes, and forgets the versions, listings and entries of those that were
// replaced. The innermost recorded directory that exists decides, so a directory keeps its versions if only its parent was replaced.
func (x *Index) forgetDirectories(ctx context.Context, r *Record, mapping Mapping, prefixes []string) ([]directoryStatus, error) {
	scanPrefixes := func(root object.Hash, keyPrefix string, prefixes []string) iter.Seq2[tree.Entry, error] {
		var scans []iter.Seq2[tree.Entry, error]
		for _, directory := range tree.ReducePrefixes(prefixes) {
			scans = append(scans, tree.Scan(ctx, x.Objects, root, []byte(keyPrefix+directory[1:])))
		}
		return pipeline.Concat(scans...)
	}
	var entries []tree.Entry
	for entry, err := range scanPrefixes(r.Directories, "/", prefixes) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	mapping.IsExclusive = mapping.IsExclusive || r.IsExclusive
	statuses, err := x.checkDirectories(ctx, mapping, mapping.newNameMap(ctx, x.Objects, r.Files), entries)
	if err != nil {
		return nil, err
	}
	var replaced []string
	// A file that returns in a new directory, after the deletion of the old one was recorded, is an addition. So isReplacedIfAbsent
	// lacks those directories.
	isReplaced, isReplacedIfAbsent, unlisted := map[string]bool{}, map[string]bool{}, map[string]value.Ref{}
	isRecreated := map[string]bool{}
	for _, status := range statuses {
		if !status.exists {
			continue
		}
		isRecreated[status.name] = status.isRecreated
		if isReplaced[status.name] = !status.isValid; !status.isValid {
			replaced = append(replaced, status.name)
		}
		if status.entry.Size != deletedSize {
			if isReplacedIfAbsent[status.name] = !status.isValid; !status.isValid {
				unlisted[status.name] = unlistedEntry
			}
		}
	}
	files := pipeline.Filter(scanPrefixes(r.Files, mapping.prefix, replaced), func(file tree.Entry) bool {
		if file.Value == Absent {
			return findInnermost(isReplacedIfAbsent, mapping.getRootedPath(file.Key))
		}
		return findInnermost(isReplaced, mapping.getRootedPath(file.Key))
	})
	deleteForgotten := func(root *object.Hash) error {
		isForgotten := func(directory tree.Entry) bool { return findInnermost(isReplaced, string(directory.Key)) }
		return setValues(ctx, x.Objects, root, pipeline.Filter(scanPrefixes(*root, "/", replaced), isForgotten), value.Ref{})
	}
	forgetErr := r.forgetRecreatedVersions(ctx, x.Objects, files, func(key []byte) bool { return findInnermost(isRecreated, mapping.getRootedPath(key)) })
	if err := cmp.Or(forgetErr, deleteForgotten(&r.Directories), deleteForgotten(&r.Listings)); err != nil {
		return nil, err
	}
	r.Listings, err = tree.Apply(ctx, x.Objects, r.Listings, iterateEdits(unlisted))
	return statuses, err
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

// bindDirectories replaces the markers of the directories above the files of versions, which are about to be recorded or
// written, and are in the tree root. It forgets the other versions in each of those directories that is not valid.
func (x *Index) bindDirectories(ctx context.Context, r *Record, mapping Mapping, root object.Hash, versions iter.Seq2[tree.Entry, error]) error {
	changed, err := mapping.listDirectories(versions)
	if err != nil {
		return err
	}
	names := mapping.newNameMap(ctx, x.Objects, root, r.Files)
	statuses, err := x.selectDirectoriesToBind(ctx, r, mapping, names, changed)
	if err != nil {
		return err
	}
	r.IsExclusive, r.HasBindings = r.IsExclusive || mapping.IsExclusive, true
	var replaced []string
	var marked []*directoryStatus
	edits := map[string]value.Ref{}
	for index, status := range statuses {
		// The user has not named a directory above mapping.subdirectory, so it gets no first marker.
		isAbove := !strings.HasPrefix(status.name, mapping.subdirectory)
		if status.exists && !status.isValid && !status.entry.IsZero() && (!isAbove || status.entry != unboundEntry) {
			replaced = append(replaced, status.name)
		}
		switch {
		case status.wasReplacedAfterAccess(mapping) || (isAbove && status.exists && !status.isValid):
			edits[status.name] = unboundEntry
		case status.isUnmarked() && !r.IsExclusive: // a new marker would hide that another clone may have imported the other files
			edits[status.name] = status.binding.getEntry()
		case status.exists && (!isAbove || !isLegacyEntry(status.entry)):
			marked = append(marked, &statuses[index])
		}
	}
	if _, err := x.forgetDirectories(ctx, r, mapping, replaced); err != nil {
		return err
	}
	if r.IsExclusive {
		mapping.ReportUnmarked = nil
	}
	if err := x.replaceMarkers(ctx, mapping, marked); err != nil {
		return err
	}
	for _, status := range marked {
		edits[status.name] = status.binding.getEntry()
	}
	r.Directories, err = tree.Apply(ctx, x.Objects, r.Directories, iterateEdits(edits))
	return err
}

// selectDirectoriesToBind returns the statuses of changed, and of the directories of mapping that have no binding yet.
func (x *Index) selectDirectoriesToBind(ctx context.Context, r *Record, mapping Mapping, names *filetree.NameMap,
	changed []string) ([]directoryStatus, error) {
	recorded, err := tree.GetMany(ctx, x.Objects, r.Directories, append([]string{mapping.subdirectory}, changed...))
	if err != nil {
		return nil, err
	}
	selected := map[string]value.Ref{}
	if recorded[mapping.subdirectory].IsZero() {
		selected[mapping.subdirectory] = value.Ref{}
	}
	for _, name := range changed {
		selected[name] = recorded[name]
	}
	for entry, err := range tree.Scan(ctx, x.Objects, r.Directories, []byte(mapping.subdirectory)) {
		if err != nil {
			return nil, err
		}
		if isLegacyEntry(entry.Value) || entry.Value == unboundEntry {
			selected[string(entry.Key)] = entry.Value
		}
	}
	var entries []tree.Entry
	for name, entry := range selected {
		entries = append(entries, tree.Entry{Key: []byte(name), Value: entry})
	}
	statuses, err := x.checkDirectories(ctx, mapping, names, entries)
	return slices.DeleteFunc(statuses, func(status directoryStatus) bool { // the recorded directory may return
		_, isChanged := slices.BinarySearch(changed, status.name)
		return !isChanged && isLegacyEntry(status.entry) && !status.isValid
	}), err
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
		_, exists := filetree.ReadDirectoryState(mapping.getDirectoryPath(names, directory))
		isDeleted := !exists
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
