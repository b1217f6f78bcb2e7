package keyindex

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/object"
)

// ErrContradicted means that one of two indexes has a wrong entry with a valid checksum, so neither answers that query.
var ErrContradicted = errors.New("the key indexes of the two servers contradict each other")

// Find returns, by position, the ancestors of heads that may have one of terms, and the set of all their ancestors. It compares them with
// those of x.QueryPeer, if that answers. Each server's index is computed separately, so a memory fault changes only one.
func (x *Index) Find(ctx context.Context, heads []object.Hash, terms ...Term) ([]Candidate, *ancestry.Ancestors, error) {
	var group sync.WaitGroup
	var peerCandidates []Candidate
	var hasPeerAnswered bool
	if x.QueryPeer != nil {
		group.Go(func() {
			hasPeerAnswered = x.QueryPeer(ctx, func(ctx context.Context, peer *Index) (err error) {
				peerCandidates, _, err = peer.findCandidates(ctx, heads, terms)
				return err
			})
		})
	}
	candidates, ancestors, err := x.findCandidates(ctx, heads, terms)
	if group.Wait(); err == nil && hasPeerAnswered && (omitsListed(candidates, peerCandidates) || omitsListed(peerCandidates, candidates)) {
		return nil, nil, ErrContradicted
	}
	return candidates, ancestors, err
}

// omitsListed reports whether candidates lack a listed commit of others.
func omitsListed(candidates, others []Candidate) bool {
	isCandidate := make(map[object.Hash]bool, len(candidates))
	for _, candidate := range candidates {
		isCandidate[candidate.Hash] = true
	}
	return slices.ContainsFunc(others, func(other Candidate) bool { return other.IsListed && !isCandidate[other.Hash] })
}
