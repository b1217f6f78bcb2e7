package baseline

import (
	"context"
	"crypto/sha256"
	"encoding/hex"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// An exported version has no Origin. Once its key has changed, only the history shows that a branch has had it.

// descendantPrefix and the hash of a version and its key are the key of a commit whose history has that version.
const descendantPrefix = "descendant/"

func getDescendantKey(version tree.Entry) string {
	hash := sha256.Sum256(append(version.Value.Hash[:], version.Key...))
	return descendantPrefix + hex.EncodeToString(hash[:])
}

// GetDescendant returns the commit that SetDescendant has stored for version, or zero.
func (x *Index) GetDescendant(ctx context.Context, version tree.Entry) (object.Hash, error) {
	ref, _, err := tree.Get(ctx, x.Objects, x.Root, []byte(getDescendantKey(version)))
	return ref.Hash, err
}

// SetDescendant records that each of versions is in commit or an ancestor.
func (x *Index) SetDescendant(ctx context.Context, versions []tree.Entry, commit object.Hash) (err error) {
	edits := map[string]value.Ref{}
	for _, version := range versions {
		edits[getDescendantKey(version)] = encodeAsRef(commit)
	}
	x.Root, err = tree.Apply(ctx, x.Objects, x.Root, iterateEdits(edits))
	return err
}
