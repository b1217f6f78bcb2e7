package verify

import (
	"context"
	"errors"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/remote"
)

// Comparison counts the objects that only one of two copies holds. Such objects are not corruption: a
// partial or refused push leaves them.
type Comparison struct {
	// First is a server's URL. Second is another's, or empty for the clone.
	First           string `json:"first"`
	Second          string `json:"second,omitempty"`
	OnlyFirstCount  int64  `json:"only_first_count"`
	OnlySecondCount int64  `json:"only_second_count"`
}

// compareObjects compares the object sets of the two servers, or else of the only one and the clone.
func compareObjects(ctx context.Context, servers []*remote.Server, localHashes iter.Seq2[object.Hash, error],
) (*Comparison, error) {
	if len(servers) == 1 && localHashes == nil {
		return nil, nil
	}
	objects, err := mapServers(ctx, servers, func(server *remote.Server, ctx context.Context) (*ObjectSet, error) {
		return openObjectSet(ctx, server)
	})
	if err != nil {
		return nil, err
	}
	comparison := &Comparison{First: servers[0].URL}
	if len(servers) == 2 {
		if comparison.Second = servers[1].URL; haveEqualParts(ctx, objects) {
			return comparison, nil
		}
	}
	sets, err := mapServers(ctx, objects, (*ObjectSet).readAll)
	if err != nil {
		return nil, err
	}
	if len(sets) == 1 {
		sets = append(sets, objectindex.NewSortedSet(localHashes))
	}
	err = objectindex.Compare(ctx, sets[0], sets[1], func(difference objectindex.Difference) error {
		if difference.IsInLeft {
			comparison.OnlyFirstCount++
		} else {
			comparison.OnlySecondCount++
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return comparison, nil
}

var errSetsDiffer = errors.New("the object sets differ")

// haveEqualParts reports whether two servers agree both in their indexes and in the tables outside them,
// which shows that they are equal without a read of those tables. After an error it reports false, and
// the full comparison meets the same error.
func haveEqualParts(ctx context.Context, objects []*ObjectSet) bool {
	digests, err := mapServers(ctx, objects, (*ObjectSet).readUnindexedDigests)
	return err == nil && slices.Equal(digests[0], digests[1]) &&
		objectindex.Compare(ctx, objects[0].getIndexed(), objects[1].getIndexed(), func(objectindex.Difference) error { return errSetsDiffer }) == nil
}

// mapServers calls a method on each server's receiver at once.
func mapServers[In, Out any](ctx context.Context, receivers []In, method func(In, context.Context) (Out, error),
) ([]Out, error) {
	results := make([]Out, len(receivers))
	group, ctx := errgroup.WithContext(ctx)
	for index, receiver := range receivers {
		group.Go(func() (err error) {
			results[index], err = method(receiver, ctx)
			return err
		})
	}
	return results, group.Wait()
}
