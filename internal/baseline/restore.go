package baseline

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
)

// storeKey holds the filetree.DirectoryID of the store in which the Index was last changed.
const storeKey = "store"

// SetStoreID makes every version Unknown if x was written in a store with another ID. This store is then a copy, such as a
// restored backup, and the original may have imported or exported later versions. Release 0.3 recorded no ID, so for
// its index isCopy decides, which receives each Record.Commit.
func (x *Index) SetStoreID(ctx context.Context, id filetree.DirectoryID, isCopy func(commit object.Hash) bool) error {
	var recordedID filetree.DirectoryID
	found, err := x.readEntry(ctx, storeKey, &recordedID)
	if err != nil || (found && recordedID != filetree.DirectoryID{} && !id.DiffersFrom(recordedID)) {
		return err
	}
	forgetVersions := func(record *Record) error {
		record.StartTime = time.Now().UnixNano()
		return record.forgetVersions(ctx, x.Objects, tree.Scan(ctx, x.Objects, record.Files, nil))
	}
	edited := *x // An error leaves x unchanged.
	if id.DiffersFrom(recordedID) || !found {
		for entry, err := range tree.Scan(ctx, x.Objects, x.Root, []byte(recordPrefix)) {
			if err == nil {
				var record Record
				if err = decodeValue(ctx, x.Objects, entry.Value, &record); err == nil && (found || isCopy(record.Commit)) {
					err = edited.editRecord(ctx, string(entry.Key[len(recordPrefix):]), tree.EmptyRoot, forgetVersions)
				}
			}
			if err != nil {
				return err
			}
		}
	}
	if err := edited.writeEntry(ctx, storeKey, id); err != nil {
		return err
	}
	*x = edited
	return nil
}
