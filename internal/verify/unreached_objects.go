package verify

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// reportUnreachedObjects adds a problem for each committed object without an intact copy that no ref depends on, such as
// one of a refused push or of an offer. A push may link to any slice of the current epoch. Every repair starts an epoch,
// after which no push uses such a slice, so one of an earlier epoch only gets a warning.
func (a *contentAudit) reportUnreachedObjects(ctx context.Context) error {
	isReported := map[remote.Problem]bool{}
	for _, problem := range a.problems {
		isReported[problem] = true
	}
	var candidates []remote.Problem
	var hashes []object.Hash
	isCurrent := map[remote.Problem]bool{}
	for _, slice := range slices.SortedFunc(maps.Keys(a.corrupt), compareSlices) {
		for _, problem := range a.corrupt[slice] {
			if a.isReplaced[slice] || isReported[problem] || (problem.Object.IsZero() && a.isListed[slice]) {
				continue
			}
			candidates, isCurrent[problem] = append(candidates, problem), a.tables.Packs[slice.Pack].Epoch == a.replayed.Position.Epoch
			if !problem.Object.IsZero() {
				hashes = append(hashes, problem.Object)
			}
		}
	}
	finder := download.NewCommittedFinder(a.server, a.tables.Packs)
	missing, _, err := finder.Download(ctx, sliceutil.RemoveDuplicates(hashes), nil, func(object.Hash, []byte) error { return nil })
	if err != nil {
		return err
	}
	isMissing := map[object.Hash]bool{}
	for _, hash := range missing {
		isMissing[hash] = true
	}
	unusedCount := 0
	for _, problem := range candidates {
		if isCurrent[problem] && (isMissing[problem.Object] || problem.Object.IsZero()) {
			a.problems, a.unreached = append(a.problems, problem), append(a.unreached, problem)
		} else if isMissing[problem.Object] {
			unusedCount++
		}
	}
	if unusedCount > 0 {
		a.server.Warnf("objects without an intact copy, which no branch or tag needs and no push will use: %d", unusedCount)
	}
	return nil
}

func compareSlices(a, b lengthlog.Slice) int {
	return cmp.Or(a.Pack.Compare(b.Pack), cmp.Compare(a.IndexOffset, b.IndexOffset))
}
