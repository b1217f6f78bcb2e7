package sim

import (
	"context"
	"crypto/sha512"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/store"
)

// drawRevision returns a unique value that differs from every other result only in its last line, so that a commit
// that replaces one by another has a delta.
func (w *world) drawRevision() string {
	var content []byte
	for line := range byte(7) {
		content = fmt.Appendf(content, "%x\n", sha512.Sum512([]byte{line}))
	}
	content = append(content, w.drawName()...)
	_, _ = w.history.revisions.Write(object.KindBlob, content) // a write to memory cannot fail
	return string(content)
}

// commitWithRevision commits changes and a new revision of key.
func (w *world) commitWithRevision(changes edits, key string) step {
	revision := w.drawRevision()
	changes[register{key: key}] = revision
	commit := w.commitEdits(changes)
	if !w.drawBool(0.15) {
		return commit
	}
	discardBatch := storeForeignDelta(w.drawRevision(), revision)
	return func(p *process, r *bkv.Repository) error {
		if err := commit(p, r); err != nil {
			return err
		}
		return discardBatch(p, r)
	}
}

// storeForeignDelta leaves the clone with a delta of target against base, which no branch has.
func storeForeignDelta(base, target string) step {
	errDiscarded := errors.New("the batch is discarded")
	return func(p *process, r *bkv.Repository) error {
		err := r.Update(p.ctx, func(batch *bkv.Batch) error {
			for _, content := range []string{base, target} {
				if err := batch.PutBytes("discarded", []byte(content)); err != nil {
					return err
				}
				if _, err := batch.Commit(p.ctx, "discarded"); err != nil {
					return err
				}
			}
			return errDiscarded
		})
		if errors.Is(err, errDiscarded) {
			return nil
		}
		return err
	}
}

// decodeRecord is pack.DecodeRecord that also decodes a delta, whether or not any server has its base.
func (h *history) decodeRecord(record []byte) (object.Kind, []byte, error) {
	delta, err := pack.DecodeDelta(record)
	if err != nil {
		return pack.DecodeRecord(record)
	}
	_, body, err := h.revisions.Read(context.Background(), delta.Base)
	if err == nil {
		body, err = pack.ApplyDeltas(body, delta)
	}
	return object.KindBlob, body, err
}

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
