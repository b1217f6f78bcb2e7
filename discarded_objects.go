package bkv

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/object"
)

// discardedObjectsName is the store file with the hashes of the corrupt objects that had no intact copy, and to which
// nothing referred, at a repair. The store deletes no record, so this list keeps Verify from reporting them.
const discardedObjectsName = "discarded-objects"

func (r *localRepository) readDiscardedObjects() (map[Hash]bool, error) {
	data, err := r.store.ReadFile(discardedObjectsName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrCorrupt) { // the next repair writes it again
		return nil, err
	}
	isDiscarded := map[Hash]bool{}
	for ; len(data) >= object.HashSize; data = data[object.HashSize:] {
		isDiscarded[Hash(data)] = true
	}
	delete(isDiscarded, Hash{}) // the object of a problem that concerns a file
	return isDiscarded, nil
}

// discardUnreferencedObjects discards those objects of problems to which nothing refers, and returns the result of Verify.
func (r *Repository) discardUnreferencedObjects(ctx context.Context, problems []Problem) (VerifyResult, error) {
	isDiscarded, err := r.local.readDiscardedObjects()
	if err != nil {
		return VerifyResult{}, err
	}
	isCandidate := maps.Clone(isDiscarded)
	for _, problem := range problems {
		isCandidate[problem.Object] = problem.Path != "" && !problem.Object.IsZero()
	}
	result, err := r.verifyObjects(ctx, isCandidate)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return result, err
	}
	for _, problem := range result.Problems {
		delete(isCandidate, problem.Object)
	}
	var data []byte
	for _, hash := range slices.SortedFunc(maps.Keys(isCandidate), Hash.Compare) {
		if !isCandidate[hash] {
			continue
		}
		if data = append(data, hash[:]...); !isDiscarded[hash] {
			r.options.Remote.warn(fmt.Sprintf("the corrupt object %s of this clone is discarded, as no ref or staged change needs it", hash))
		}
	}
	if len(data) == 0 {
		return result, err
	}
	return result, errors.Join(err, r.store.WriteFile(discardedObjectsName, data, true))
}
