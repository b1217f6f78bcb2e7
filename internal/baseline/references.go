package baseline

import (
	"context"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// References are the objects to which the records of an Index refer. Any of them may be zero or absent.
type References struct {
	Commits []object.Hash
	// The values of OriginTrees are Origins, and those of Trees refer to nothing else.
	Trees, OriginTrees []object.Hash
}

// ListReferences returns the References of all records.
func (x *Index) ListReferences(ctx context.Context) (references References, _ error) {
	for entry, err := range tree.Scan(ctx, x.Objects, x.Root, []byte(recordPrefix)) {
		var r Record
		if err == nil {
			err = decodeValue(ctx, x.Objects, entry.Value, &r)
		}
		if err != nil {
			return references, err
		}
		references.Commits, references.OriginTrees = append(references.Commits, r.Commit, r.StagedAt), append(references.OriginTrees, r.Origins)
		references.Trees = append(references.Trees, r.Files, r.Initial, r.Observed, r.Exporting, r.Staged, r.Directories, r.Merged, r.ClaimCounts, r.Listings, r.Stats, r.Former, r.Followed)
	}
	return references, nil
}

// ReadOrigin returns the Origin in the blob with hash.
func ReadOrigin(ctx context.Context, objects object.Reader, hash object.Hash) (origin Origin, _ error) {
	data, err := object.ReadBody(ctx, objects, hash, object.KindBlob)
	if err != nil {
		return origin, err
	}
	err = decodeValue(ctx, objects, value.Ref{Hash: hash, Size: int64(len(data))}, &origin)
	return origin, err
}
