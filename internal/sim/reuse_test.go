package sim

import (
	"context"
	"math/rand/v2"
	"strings"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

const (
	// Every key with movedPrefix has the same value. So a clone often holds it although no ancestor of a commit does.
	movedPrefix = "moved/"
	// moveRate is the share of the commits that edit those keys.
	moveRate = 0.5
)

// addMove adds to changes a rename, a copy or a deletion of that value. A copy after a deletion is a revert.
func (w *world) addMove(changes edits) {
	operation := drawElement(w, "rename", "copy", "delete")
	for key := range w.history.values.isModelled {
		if strings.HasPrefix(key, movedPrefix) && operation != "copy" {
			changes[register{key: key}] = ""
		}
	}
	if operation != "delete" {
		content := make([]byte, 400)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
		changes[register{key: movedPrefix + w.drawName()}] = string(content)
	}
}

// countReuse adds to the coverage each commit among entries, the table of slice, that has a reuse path.
func (w *world) countReuse(slice lengthlog.Slice, encodedHeader []byte, entries []pack.Entry) {
	header, err := remote.DecodeHeader(slice, encodedHeader)
	w.require(err == nil, "format: %v", err)
	for _, entry := range entries {
		if path := header.ReusePaths[remote.GetCommitID(entry.Hash)]; path != nil {
			w.countEvent("reuse: " + w.classifyMove(entry.Hash, path) + " value omitted")
		}
	}
}

func (w *world) classifyMove(hash object.Hash, path []object.Hash) string {
	if _, err := object.ReadCommit(context.Background(), &w.history.objects, path[1]); err == nil {
		return "reverted"
	}
	commit, err := object.ReadCommit(context.Background(), &w.history.objects, hash)
	w.require(err == nil, "format: object %.8s has a reuse path: %v", hash, err)
	subject, _, _ := strings.Cut(commit.Message, "\n")
	for target, content := range w.history.values.edits[subject] {
		if strings.HasPrefix(target.key, movedPrefix) && content == "" {
			return "renamed"
		}
	}
	return "copied"
}

// decodeRelativeLinks returns the slices of the first list of links in a header of format 2.
func decodeRelativeLinks(decoder *codec.Decoder) (linked []lengthlog.Slice) {
	const repeatsCommit, repeatsPack, repeatsSlice = 2, 4, 8
	var slice lengthlog.Slice
	for range decoder.ReadCount(1) {
		flags := decoder.ReadInt()
		decoder.ReadInt() // depth
		if flags&repeatsCommit == 0 {
			decoder.ReadRaw(len(lengthlog.ID{}))
		}
		if flags&(repeatsPack|repeatsSlice) == 0 {
			decoder.ReadInto(slice.Pack[:])
		}
		if flags&repeatsSlice == 0 {
			decoder.ReadInto(slice.HeaderDigest[:])
			slice.IndexOffset ^= decoder.ReadInt()
			slice.HeaderLength, slice.TableLength = decoder.ReadInt(), decoder.ReadInt()
			slice.DataOffset ^= decoder.ReadInt()
			slice.DataLength = decoder.ReadInt()
		}
		linked = append(linked, slice)
	}
	return linked
}
