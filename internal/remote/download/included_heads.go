package download

import (
	"context"
	"errors"
	"math"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// IncludesCommits reports whether each key of descendants has, on server, every commit of its value as an ancestor. It needs no
// local history, and reads only the commits that are newer than the oldest of those.
func IncludesCommits(ctx context.Context, server *remote.Server, descendants map[object.Hash][]object.Hash) (bool, error) {
	var heads, ancestors []object.Hash
	for head, required := range descendants {
		heads, ancestors = append(heads, head), append(ancestors, required...)
	}
	commits := &object.Memory{}
	fetchCommits := func(roots []object.Hash, minGeneration int64) error {
		return ignoreCorruption(FetchAncestors(ctx, server, graph.New(commits), roots, minGeneration, newMemoryWriter(commits)))
	}
	if err := fetchCommits(ancestors, math.MaxInt64); err != nil {
		return false, err
	}
	minGeneration := int64(math.MaxInt64)
	for _, hash := range ancestors {
		commit, err := object.ReadCommit(ctx, commits, hash)
		if err != nil {
			return false, ignoreMissing(err)
		}
		minGeneration = min(minGeneration, commit.Generation)
	}
	if err := fetchCommits(heads, minGeneration); err != nil {
		return false, err
	}
	for head, required := range descendants {
		isReached := map[object.Hash]bool{}
		for stack := []object.Hash{head}; len(stack) > 0; {
			hash := stack[len(stack)-1]
			if stack = stack[:len(stack)-1]; isReached[hash] {
				continue
			}
			isReached[hash] = true
			commit, err := object.ReadCommit(ctx, commits, hash)
			if err == nil {
				stack = append(stack, commit.Parents...)
			} else if err := ignoreMissing(err); err != nil {
				return false, err
			}
		}
		for _, hash := range required {
			if !isReached[hash] {
				return false, nil
			}
		}
	}
	return true, nil
}

func ignoreMissing(err error) error {
	if errors.Is(err, object.ErrMissing) {
		return nil
	}
	return err
}
