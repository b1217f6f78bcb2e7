package sim

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/store"
)

// addDecodableDeltas adds to closure each of deltas whose base it has or gets, and returns the others.
func (h *history) addDecodableDeltas(closure *objectSet, deltas []pack.Entry) []pack.Entry {
	for previousCount := -1; len(deltas) != previousCount; {
		previousCount = len(deltas)
		deltas = slices.DeleteFunc(deltas, func(delta pack.Entry) bool {
			hasBase := closure.Bit(h.getIndex(delta.Base)) == 1
			if hasBase {
				closure.SetBit(closure, h.getIndex(delta.Hash), 1)
			}
			return hasBase
		})
	}
	return deltas
}

// addUploadedBases adds the uploaded objects to history.revisions. The base of a delta may be another value
// than a revision, and in a slice that has not been audited yet.
func (w *world) addUploadedBases() {
	pending := w.listUploadedRecords()
	for previousCount := -1; len(pending) != previousCount; {
		previousCount = len(pending)
		pending = slices.DeleteFunc(pending, func(record []byte) bool {
			kind, body, err := w.history.decodeRecord(record)
			if err == nil {
				_, err = w.history.revisions.Write(kind, body)
			}
			return err == nil
		})
	}
}

// addLocalBase adds base to history.revisions from the store of any client. A periodic commit of lengths can include a
// delta whose base the upload has not sent yet.
func (w *world) addLocalBase(base object.Hash) {
	for _, c := range w.clients {
		localStore, err := store.Open(c.disk.Clone(), repositoryDirectory+"/"+filetree.RepositoryDirectory)
		if err != nil {
			continue // the client has not cloned yet, or has a corrupt file
		}
		if kind, body, err := localStore.Read(context.Background(), base); err == nil {
			_, _ = w.history.revisions.Write(kind, body) // a write to memory cannot fail
		}
		_ = localStore.Close() // the disk is a copy
	}
}
