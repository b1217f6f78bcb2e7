package upload

import (
	"context"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/reuse"
)

// reuseSelector selects the objects that one upload omits because ancestors of their commits have them.
type reuseSelector struct {
	ancestors *ancestorCheck
	// mayRelyOnAncestors permits paths and deltas. It is set in format 2, unless that check has failed before.
	mayRelyOnAncestors bool
	// finder is nil if the upload must hold every object that its commits add.
	finder *reuse.Finder
	paths  remote.ReusePaths
}

func (s *sender) newReuseSelector() *reuseSelector {
	selector := &reuseSelector{ancestors: s.ancestors, paths: remote.ReusePaths{}}
	selector.mayRelyOnAncestors = s.upload.isFormat2 && s.ancestors != nil && !s.ancestors.hasFailed.Load()
	if store, isSearchable := s.upload.local.Store.(reuse.Store); isSearchable && selector.mayRelyOnAncestors {
		selector.finder = reuse.NewFinder(store, s.upload.local.Reader)
	}
	return selector
}

// selectReused returns the objects to omit for commit, and records their path.
func (r *reuseSelector) selectReused(ctx context.Context, commit object.Hash, isSent func(object.Hash) bool,
) (map[object.Hash]bool, error) {
	if r.finder == nil {
		return nil, nil
	}
	path, isReused, err := r.finder.FindPath(ctx, commit, isSent)
	if len(path) > 0 {
		r.paths[remote.GetCommitID(commit)] = path
		r.ancestors.startRequest()
	}
	return isReused, err
}

// recordBase notes that the upload has a record with base, which is zero unless that record is a delta.
func (r *reuseSelector) recordBase(base object.Hash) {
	if !base.IsZero() {
		r.ancestors.startRequest()
	}
}
