package baseline

import (
	"context"
	"iter"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A directory is recreated if it has replaced the recorded one, and shows that no other clone has used it: it accepts a marker and
// has none, or it has the last marker from before such a directory, as a disk that is mounted late does. Its files have no base, since
// they may be older copies. Record.Former still shows whether anybody else has changed their keys.

// formerBindingSuffix follows the key of a binding, for the one that it has replaced in a recreated directory.
const formerBindingSuffix = "/former"

// findRecreated sets isRecreated in each of statuses.
func (x *Index) findRecreated(ctx context.Context, statuses []directoryStatus) error {
	for index, status := range statuses {
		if !status.exists || status.token != (filetree.Marker{}) || status.binding == (binding{}) || isLegacyEntry(status.entry) {
			continue
		}
		former, _, err := tree.Get(ctx, x.Objects, x.Root, []byte(status.bindingKey+formerBindingSuffix))
		if err != nil {
			return err
		}
		isUnused := status.Marker == filetree.Marker{} || decodeFromRef[binding](former).isExpected(status.Marker)
		statuses[index].isRecreated = isUnused && filetree.CanWriteMarker(status.path)
	}
	return nil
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
