package baseline

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A directory is recreated if it has replaced the recorded one, and shows that no other clone has used it: it accepts a marker and
// has none, or it has the last marker of some directory of this clone, as a renamed one or a disk that is mounted late does. One that refuses
// a marker must be declared exclusive. Its files have no base, since they may be older copies.
// Record.Former still shows whether anybody else has changed their keys.

const (
	// formerBindingSuffix follows the key of a binding, for the one that it has replaced in a recreated directory.
	formerBindingSuffix = "/former"
	// pendingBindingSuffix follows that key while a recreated directory is marked, so that a crash leaves no foreign marker.
	pendingBindingSuffix = "/pending"
	// storeSuffix follows that key, for the store that has written the binding. Without markers, a restored clone looks like a new directory.
	storeSuffix = "/store"
)

// findRecreated sets isRecreated in each of statuses.
func (x *Index) findRecreated(ctx context.Context, statuses []directoryStatus, isExclusive bool) error {
	isReplaced := func(status directoryStatus) bool {
		// A directory that has replaced the accessed one just before the write of a marker has that marker.
		isMarkedInstead := status.entry == unboundEntry && status.token == status.Marker
		return status.exists && (status.token == filetree.Marker{} || isMarkedInstead) && !isLegacyEntry(status.entry) &&
			(status.binding != binding{} || !status.entry.IsZero()) // it was replaced during its first import, or its name has another form
	}
	isForeign, err := x.selectForeignMarkers(ctx, statuses, isReplaced)
	for index, status := range statuses {
		if !isReplaced(status) || isForeign[status.Marker] || err != nil {
			continue
		} else if statuses[index].isRecreated = filetree.CanWriteMarker(status.path); !statuses[index].isRecreated && isExclusive {
			var store value.Ref
			store, _, err = tree.Get(ctx, x.Objects, x.Root, []byte(status.bindingKey+storeSuffix))
			statuses[index].isRecreated = store == x.getStoreEntry()
		}
	}
	return err
}

// getStoreEntry returns the value of a key with storeSuffix.
func (x *Index) getStoreEntry() value.Ref {
	return encodeAsRef(sha256.Sum256(fmt.Append(nil, x.StoreID)))
}

// selectForeignMarkers returns the markers that no binding expects, among those of the statuses for which isSelected is true. A
// directory that was renamed has the marker that the current or former binding of its earlier path expects.
func (x *Index) selectForeignMarkers(ctx context.Context, statuses []directoryStatus, isSelected func(directoryStatus) bool) (map[filetree.Marker]bool, error) {
	isForeign := map[filetree.Marker]bool{}
	for _, status := range statuses {
		if status.Marker != (filetree.Marker{}) && isSelected(status) {
			isForeign[status.Marker] = true
		}
	}
	if len(isForeign) == 0 {
		return isForeign, nil
	}
	for entry, err := range tree.Scan(ctx, x.Objects, x.Root, []byte(bindingPrefix)) {
		if err != nil {
			return isForeign, err
		}
		own := decodeFromRef[binding](entry.Value)
		delete(isForeign, own.Current)
		delete(isForeign, own.Pending)
	}
	return isForeign, nil
}

// forgetRecreatedVersions is forgetVersions, and keeps in r.Former the imported version of each of files for which isRecreated is true.
func (r *Record) forgetRecreatedVersions(ctx context.Context, objects object.ReadWriter, files iter.Seq2[tree.Entry, error],
	isRecreated func(key []byte) bool) error {
	changed := pipeline.Filter(files, func(file tree.Entry) bool { return file.Value != Unknown || !isRecreated(file.Key) })
	former, err := tree.Apply(ctx, objects, r.Former, convertInGroups(ctx, changed,
		func(ctx context.Context, group []tree.Entry, keys []string) ([]tree.Entry, error) {
			origins, err := r.GetOrigins(ctx, objects, keys)
			for index, file := range group {
				// An exported version may be somebody else's change. PreviousFiles is zero for each that may be one.
				if file.Value == Absent || !isRecreated(file.Key) || origins[keys[index]].PreviousFiles.IsZero() {
					group[index].Value = value.Ref{}
				}
			}
			return group, err
		}))
	if err == nil {
		err = r.forgetVersions(ctx, objects, files)
	}
	r.Former = former
	return err
}
