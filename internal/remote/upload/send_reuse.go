package upload

import (
	"context"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/reuse"
)

// reuseSelector selects the objects that one upload omits because ancestors of their commits have them.
type reuseSelector struct {
	// permitsDeltas is set for a push in format 2.
	permitsDeltas bool
	// finder is nil if the upload must hold every object that its commits add.
	finder *reuse.Finder
	paths  remote.ReusePaths
	// needsPaths is set once the upload omits an object by one of paths.
	needsPaths bool
}

func (s *sender) newReuseSelector() *reuseSelector {
	selector := &reuseSelector{permitsDeltas: s.upload.isFormat2 && s.readBack != nil, paths: remote.ReusePaths{}}
	if store, isSearchable := s.upload.local.Store.(reuse.Store); isSearchable && selector.permitsDeltas {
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
	}
	return isReused, err
}
