package upload

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

var errCorruptEarlierUpload = errors.New("an earlier upload that the plan relies on is corrupt")

// listReliedUploads returns the unsaved uploads behind those closure slices of the plan that isSelected accepts.
func (t *Transfer) listReliedUploads(ctx context.Context, isSelected func(*closureSlice) bool) ([]remote.OwnUpload, error) {
	var heads []object.Hash
	for _, relied := range t.Plan.relied {
		if isSelected(relied) {
			heads = append(heads, relied.Head)
		}
	}
	return t.server.State.ListUploadsOf(ctx, t.local, heads)
}

func (c *closureSlice) isUnreferenced() bool { return c.name == "" }

// startReuseCheck starts to read the refused uploads that the plan relies on, concurrently with the new upload.
func (t *Transfer) startReuseCheck(ctx context.Context) error {
	uploads, err := t.listReliedUploads(ctx, (*closureSlice).isUnreferenced)
	t.reused = PackContents{Epoch: t.epoch, Uploads: uploads, isForReuse: true}
	if len(uploads) > 0 {
		StartPackReads(ctx, t.server, &t.reusedReads, t.reused)
	}
	return err
}

// finishReuseCheck returns errCorruptEarlierUpload if the server lacks part of those uploads. The next plan then sends
// their objects again.
func (t *Transfer) finishReuseCheck(ctx context.Context) error {
	if verdict, err := ConfirmPacks(ctx, t.server, t.reused, &t.reusedReads); verdict != VerdictLost {
		return err
	}
	isUnusable := map[lengthlog.Slice]bool{}
	for _, upload := range t.reused.Uploads {
		isUnusable[upload.GetLastSlice()] = true
	}
	for _, relied := range t.Plan.relied {
		isUnusable[relied.Slice] = true
	}
	// The uploads stay in UnsavedUploads, since another client may still merge an offer.
	state := t.server.State
	state.Unreferenced = slices.DeleteFunc(state.Unreferenced, func(ref remote.KnownRef) bool { return isUnusable[ref.Slice] })
	return errCorruptEarlierUpload
}

// selectIntactParts returns those of parts whose samples server has. It is safe for concurrent use.
func selectIntactParts(ctx context.Context, server *remote.Server, parts []remote.OwnSlice) ([]remote.OwnSlice, error) {
	var samples []remote.Sample
	for _, part := range parts {
		samples = append(samples, part.ListSamples(false)...)
	}
	mismatched, err := findMismatches(ctx, server, samples, nil)
	return slices.DeleteFunc(parts, func(part remote.OwnSlice) bool { return mismatched.checkSamples(part.ListSamples(false)) != nil }), err
}
