package baseline

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"os"
	"slices"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A version is valid only while its directory has the filetree.Marker that this clone wrote last. Each change of a record
// replaces the markers of the directories above the changed files. So another clone's use of a directory, an older copy
// or snapshot of it, and a rollback of the clone all leave a marker that the Index does not expect.
//
// The expected marker belongs to the path and not to the record, because several prefixes may map to one directory.

const (
	// bindingPrefix and the hash of a path are the key of a binding in an Index.
	bindingPrefix = "binding/"
	// legacyStoreKey holds the filetree.DirectoryID of the store in which release 0.4 last changed the Index.
	legacyStoreKey = "store"
)

// binding is what the Index expects of the directory at one path. It is encoded as the hash of a value.Ref.
type binding struct {
	// ID changes whenever the directory is found with an unexpected marker. Record.Directories refers to it.
	ID [8]byte
	// While a marker is replaced, Pending is the new one, and is durable first, so a crash leaves an expected marker. At other times
	// Pending is the substitute for an absent marker, since programs such as `rsync -X` remove the attribute.
	Current, Pending filetree.Marker
}

func (b binding) isExpected(marker filetree.Marker) bool {
	return marker != filetree.Marker{} && (marker == b.Current || marker == b.Pending)
}

// getEntry returns the value of Record.Directories that refers to b. Its last byte distinguishes it from a DirectoryID.
func (b binding) getEntry() (entry value.Ref) {
	copy(entry.Hash[:], b.ID[:])
	entry.Hash[len(entry.Hash)-1] = 1
	return entry
}

// unboundEntry is the value of Record.Directories that matches no directory.
var unboundEntry = binding{ID: [8]byte{1}}.getEntry()

// anyDirectoryEntry is an entry of release 0.4 whose DirectoryID is zero, and so differs from none.
var anyDirectoryEntry = value.Ref{Hash: object.Hash{30: 1}}

// isLegacyEntry reports whether entry holds the DirectoryID that release 0.4 recorded.
func isLegacyEntry(entry value.Ref) bool {
	return !entry.IsZero() && entry.Hash[len(entry.Hash)-1] == 0
}

// encodeAsRef returns a Ref whose hash holds the fixed-size source.
func encodeAsRef(source any) (ref value.Ref) {
	_, _ = binary.Encode(ref.Hash[:], binary.LittleEndian, source) // no source is longer than a hash
	return ref
}

func decodeFromRef[T any](ref value.Ref) (target T) {
	_, _ = binary.Decode(ref.Hash[:], binary.LittleEndian, &target) // no target is longer than a hash
	return target
}

// directoryStatus compares a directory with its entry in Record.Directories.
type directoryStatus struct {
	filetree.DirectoryState
	// name is the key of entry, and bindingKey that of binding.
	name, path, bindingKey string
	entry                  value.Ref
	binding                binding
	exists                 bool
	// token is the marker that binding expects: that of the directory, or else its substitute. It is zero if binding expects neither.
	token filetree.Marker
	// isValid is set if the versions that were recorded with entry describe this directory.
	isValid bool
	// isRecreated is set by findRecreated.
	isRecreated bool
	// isMarkableAgain is set if the last replacement of the marker has failed, that marker is intact, and the cause has ended.
	isMarkableAgain bool
}

// getSubstitute returns the token that identifies a directory whose marker cannot be replaced. marker may be zero. The token changes
// if the directory or the store is replaced, but not if another clone imports the directory.
func (x *Index) getSubstitute(id filetree.DirectoryID, marker filetree.Marker) filetree.Marker {
	hash := sha256.Sum256(fmt.Append(nil, marker, id, x.StoreID))
	return filetree.Marker(hash[:])
}

// checkDirectories returns the status of each of entries, which belong to Record.Directories.
func (x *Index) checkDirectories(ctx context.Context, mapping Mapping, names *filetree.NameMap, entries []tree.Entry) ([]directoryStatus, error) {
	statuses, keys := make([]directoryStatus, len(entries)), make([]string, len(entries))
	for index, entry := range entries {
		status := directoryStatus{name: string(entry.Key), entry: entry.Value, path: mapping.getDirectoryPath(names, string(entry.Key))}
		hash := sha256.Sum256([]byte(getPortablePath(mapping.repositoryDirectory, status.path)))
		status.bindingKey = bindingPrefix + hex.EncodeToString(hash[:])
		status.DirectoryState, status.exists = filetree.ReadDirectoryState(status.path)
		// The directory would count as replaced, and lose its versions. One that was inaccessible from the start stops no command.
		if _, wasAccessed := mapping.Directories.GetState(status.path); wasAccessed && status.StatErr != nil {
			return nil, fmt.Errorf("cannot record the versions of the files: %s; run the command again", status.StatErr.Error())
		}
		statuses[index], keys[index] = status, status.bindingKey
	}
	// A concurrent command may have replaced a marker after Root was read. It has stored the new one before.
	roots, err := x.listBindingRoots()
	if err != nil {
		return nil, err
	}
	for _, root := range roots {
		refs, err := tree.GetMany(ctx, x.Objects, root, keys)
		if err != nil {
			return nil, err
		}
		for index := range statuses {
			if status := &statuses[index]; status.exists && status.token == (filetree.Marker{}) {
				x.compareBinding(status, decodeFromRef[binding](refs[status.bindingKey]))
			}
		}
	}
	if err := x.findRecreated(ctx, statuses, mapping.IsExclusive); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(entries, func(entry tree.Entry) bool { return isLegacyEntry(entry.Value) }) {
		return statuses, names.Err()
	}
	var storeID filetree.DirectoryID
	found, err := x.readEntry(ctx, legacyStoreKey, &storeID)
	for index, status := range statuses {
		if status.exists && isLegacyEntry(status.entry) {
			statuses[index].isValid = found && !x.StoreID.DiffersFrom(storeID) && (status.Marker == filetree.Marker{} || status.token != filetree.Marker{}) &&
				!filetree.GetDirectoryID(status.path).DiffersFrom(decodeFromRef[filetree.DirectoryID](status.entry))
		}
	}
	return statuses, cmp.Or(err, names.Err())
}

func (x *Index) listBindingRoots() ([]object.Hash, error) {
	if x.ReadStoredRoot == nil {
		return []object.Hash{x.Root}, nil
	}
	root, err := x.ReadStoredRoot()
	return slices.Compact([]object.Hash{x.Root, root}), err
}

func (x *Index) compareBinding(status *directoryStatus, expected binding) {
	if status.binding = expected; expected.isExpected(status.Marker) {
		status.token = status.Marker
	} else if expected != (binding{}) {
		if substitute := x.getSubstitute(filetree.GetDirectoryID(status.path), status.Marker); expected.isExpected(substitute) {
			status.token, status.isMarkableAgain = substitute, status.Marker != filetree.Marker{} && filetree.CanWriteMarker(status.path)
		}
	}
	status.isValid = status.token != filetree.Marker{} && status.entry.Hash == expected.getEntry().Hash
}

// isUnmarked reports whether only a substitute shows that the directory is the recorded one.
func (s directoryStatus) isUnmarked() bool {
	return s.isValid && s.token != s.Marker && !s.isMarkableAgain
}

// wasReplacedAfterAccess reports whether the files that the command has accessed may have been in another directory, or
// another clone has marked the directory since.
func (s directoryStatus) wasReplacedAfterAccess(mapping Mapping) bool {
	accessed, found := mapping.Directories.GetState(s.path)
	return found && (!s.exists || !os.SameFile(accessed.Info, s.Info) || (accessed.Marker != s.Marker && s.token == filetree.Marker{}))
}

// replaceMarkers gives each of statuses a new marker, and updates its binding. The caller must make Root durable.
func (x *Index) replaceMarkers(ctx context.Context, mapping Mapping, statuses []*directoryStatus) error {
	statuses = slices.DeleteFunc(slices.Clone(statuses), func(status *directoryStatus) bool { return x.markedPaths[status.path] })
	markers := map[string]filetree.Marker{}
	pendingEdits, edits := map[string]value.Ref{}, map[string]value.Ref{}
	// A later ID could be that of a new directory, which would then pass for the marked one without its marker.
	ids := map[string]filetree.DirectoryID{}
	for _, status := range statuses {
		ids[status.path] = filetree.GetDirectoryID(status.path)
		isFirstBinding := status.binding == binding{}
		if status.isRecreated {
			edits[status.bindingKey+formerBindingSuffix] = encodeAsRef(status.binding)
		}
		if status.token == (filetree.Marker{}) {
			rand.Read(status.binding.ID[:])
		}
		status.binding.Current = status.token
		rand.Read(status.binding.Pending[:])
		markers[status.path] = status.binding.Pending
		// Otherwise a crash has no versions to lose, and the recorded directory may return. A first marker would look foreign after one.
		if status.isValid || status.token != (filetree.Marker{}) || isFirstBinding {
			pendingEdits[status.bindingKey] = encodeAsRef(status.binding)
		} else if status.isRecreated {
			pendingEdits[status.bindingKey+pendingBindingSuffix] = encodeAsRef(binding{Current: status.Marker, Pending: status.binding.Pending})
			edits[status.bindingKey+pendingBindingSuffix] = value.Ref{}
		}
	}
	if len(pendingEdits) > 0 {
		if err := x.WriteAhead(iterateEdits(pendingEdits)); err != nil {
			return err
		}
	}
	errorsByPath, err := filetree.WriteMarkers(ctx, markers)
	if err != nil {
		return err
	}
	if x.markedPaths == nil {
		x.markedPaths = map[string]bool{}
	}
	for _, status := range statuses {
		if status.binding.Current, status.binding.Pending = status.binding.Pending, (filetree.Marker{}); ids[status.path] != (filetree.DirectoryID{}) {
			status.binding.Pending = x.getSubstitute(ids[status.path], filetree.Marker{})
		}
		if err := errorsByPath[status.path]; err != nil {
			status.binding.Current = x.getSubstitute(ids[status.path], status.Marker)
			if mapping.ReportUnmarked != nil {
				mapping.ReportUnmarked(status.path, err)
			}
		}
		x.markedPaths[status.path] = true
		edits[status.bindingKey], edits[status.bindingKey+storeSuffix] = encodeAsRef(status.binding), x.getStoreEntry()
	}
	x.Root, err = tree.Apply(ctx, x.Objects, x.Root, iterateEdits(edits))
	return err
}
