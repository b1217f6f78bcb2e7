package repo

import (
	"context"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tracking"
)

// The namespaces of refs in the store.
const (
	BranchNamespace = "heads/"
	TagNamespace    = "tags/"
	RemoteNamespace = tracking.Namespace
)

// Ref is a named commit.
type Ref struct {
	Name   string
	Commit Hash
}

// ListRefs returns the refs in namespace in byte order, named without it.
func (r *Repository) ListRefs(namespace string) ([]Ref, error) {
	stored, err := r.Store.ListRefs(namespace)
	refs := make([]Ref, len(stored))
	for index, ref := range stored {
		refs[index] = Ref{Name: strings.TrimPrefix(ref.Name, namespace), Commit: ref.Hash}
	}
	return refs, err
}

// ListVisibleRefs is ListRefs for listings and patterns, which omit merged recovered branches.
func (r *Repository) ListVisibleRefs(ctx context.Context, namespace string) ([]Ref, error) {
	refs, err := r.ListRefs(namespace)
	return slices.DeleteFunc(refs, func(ref Ref) bool {
		return tracking.IsMergedRecoveredBranch(ctx, r.Objects, namespace+ref.Name, ref.Commit)
	}), err
}

// CollectCommits returns the commit of each of refs.
func CollectCommits(refs []Ref) []Hash {
	return sliceutil.Map(refs, func(ref Ref) Hash { return ref.Commit })
}
