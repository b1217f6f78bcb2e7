// Package reuse proves that objects which a commit adds to its parents' trees are already in its ancestors, as they
// are after a rename, a copy or a revert. An upload holds such a proof in place of those objects.
package reuse

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

const (
	// MaxTotalPathLength bounds the sum of the lengths of an upload's paths. It suffices for about a million values.
	MaxTotalPathLength = 1 << 15
	// prefetchBatchSize is the number of members of a path that are requested at once.
	prefetchBatchSize = 1024
)

// Path lists commits, tree nodes and chunk lists, each of which is a parent of one commit or is referred to by an
// earlier member. Every object that a member refers to is thus in the closure of a parent of that commit.
type Path []object.Hash

// VisitReachable calls visit, maybe repeatedly, for each object that p shows to be in the closure of a parent of commit.
// p is untrusted: a member to which no reference leads proves nothing, and is skipped. An unreadable one is an error.
func (p Path) VisitReachable(ctx context.Context, reader object.Reader, commit object.Hash, visit func(object.Hash)) error {
	decoded, err := object.ReadCommit(ctx, reader, commit)
	if err != nil {
		return err
	}
	// The kind of a member is valid once a reference has led to it.
	kinds := make(map[object.Hash]object.Kind, len(p))
	for _, member := range p {
		kinds[member] = 0
	}
	for _, parent := range decoded.Parents {
		kinds[parent] = object.KindCommit
	}
	for batch := range slices.Chunk(p, prefetchBatchSize) {
		if err := reader.Prefetch(ctx, batch); err != nil && !errors.Is(err, failure.ErrCorrupt) {
			return err
		}
		for _, member := range batch {
			references, err := readReferences(ctx, reader, object.Reference{Hash: member, Kind: kinds[member]})
			if err != nil {
				return err
			}
			delete(kinds, member)
			for _, reference := range references {
				if _, isMember := kinds[reference.Hash]; isMember {
					kinds[reference.Hash] = reference.Kind
				}
				visit(reference.Hash)
			}
		}
	}
	return nil
}

// readReferences returns the objects that referrer refers to. It reads no blob, and no object of an invalid kind.
func readReferences(ctx context.Context, reader object.Reader, referrer object.Reference) ([]object.Reference, error) {
	var listReferences func(body []byte) ([]object.Reference, error)
	switch referrer.Kind {
	case object.KindCommit:
		listReferences = listCommitReferences
	case object.KindNode:
		listReferences = tree.ListReferences
	case object.KindChunkList:
		listReferences = value.ListReferences
	default:
		return nil, nil
	}
	body, err := object.ReadBody(ctx, reader, referrer.Hash, referrer.Kind)
	if err != nil {
		return nil, err
	}
	return listReferences(body)
}

func listCommitReferences(body []byte) ([]object.Reference, error) {
	commit, err := object.DecodeCommit(body)
	if err != nil {
		return nil, err
	}
	references := []object.Reference{{Hash: commit.Tree, Kind: object.KindNode}}
	for _, parent := range commit.Parents {
		references = append(references, object.Reference{Hash: parent, Kind: object.KindCommit})
	}
	return references, nil
}
