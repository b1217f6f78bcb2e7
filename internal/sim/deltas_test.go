package sim

import (
	"context"
	"crypto/sha512"
	"errors"
	"fmt"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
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
