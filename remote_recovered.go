package bkv

import (
	"context"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/remote"
)

// listVisibleRefs is listRefs for listings and patterns, which omit what isMergedRecoveredBranch accepts.
func (r *Repository) listVisibleRefs(ctx context.Context, namespace string) ([]Ref, error) {
	refs, err := r.listRefs(namespace)
	return slices.DeleteFunc(refs, func(ref Ref) bool {
		return r.isMergedRecoveredBranch(ctx, namespace+ref.Name, ref.Commit)
	}), err
}

// isMergedRecoveredBranch reports whether fullName is remotes/REMOTE/recovered/BRANCH-HASH, and the local
// history shows that remotes/REMOTE/BRANCH contains commit.
func (r *Repository) isMergedRecoveredBranch(ctx context.Context, fullName string, commit Hash) bool {
	name, isTrackingRef := strings.CutPrefix(fullName, remoteNamespace)
	remoteName, branch, _ := strings.Cut(name, "/")
	original, isRecovered := remote.GetOriginalBranch(branch, commit)
	if !isTrackingRef || !isRecovered {
		return false
	}
	head, found, err := r.store.GetRef(getTrackingPrefix(remoteName) + original)
	if err != nil || !found {
		return false
	}
	isAncestor, err := r.graph.IsAncestor(withoutDownloads(ctx), commit, head)
	return err == nil && isAncestor
}
