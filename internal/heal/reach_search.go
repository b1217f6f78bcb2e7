package heal

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// maxSearchBatchCount bounds the round trips of one call of continueReachSearch among large slices.
const maxSearchBatchCount = 16

// reachSearch is a clone's position in a walk of all headers on one server, which decides whether a move there reaches one of Addresses.
// It is a local file, since the result counts only for the findings that preceded the walk.
type reachSearch struct {
	Epoch           codec.ID
	CollectionCount int64
	Addresses       []slice.Address
	Pass            hashPass
}

// continueReachSearch is findReached for a remote on which a bounded call has returned nil. Each call reads about Sizes.HashBatch bytes, and
// returns nil until the walk has ended. So it does for good once a move reaches one of addresses, or a slice without a header.
func (t *task) continueReachSearch(ctx context.Context, m *replica.Member, addresses []slice.Address) (map[slice.Address]bool, error) {
	files := t.session.Config.Files
	name := fmt.Sprintf("reach-search-%s-%d", codec.ComputeDigest([]byte(t.session.Config.Name)), m.GetIndex())
	store := func(search reachSearch) error {
		encoded, _ := json.Marshal(search) // no field can fail
		return files.WriteFile(name, encoded, false)
	}
	var search reachSearch
	data, _ := files.ReadFile(name) // Without the file, the walk begins again.
	epoch, collectionCount := m.GetMembership().Epoch, t.session.GetSnapshot().CollectionCount
	isObsolete := func(address slice.Address) bool { return !slices.Contains(addresses, address) }
	if json.Unmarshal(data, &search) != nil || len(search.Addresses) == 0 || search.Epoch != epoch || search.CollectionCount != collectionCount || slices.ContainsFunc(search.Addresses, isObsolete) {
		search = reachSearch{epoch, collectionCount, addresses, newHashPass(t.session.Config.Environment.Now())}
	} else if search.Pass.LostCount > 0 {
		return nil, nil
	}
	pass := scrubProgress{hashPass: search.Pass}
	pass.isUnreadable = map[slice.Address]bool{}
	for _, address := range search.Addresses {
		pass.isUnreadable[address] = true
	}
	maxReceivedBytes := m.Client.GetCounters().ReceivedBytes + cmp.Or(t.session.GetSizes().HashBatch, minHashBatchSize)
	isExpired, batchCount := t.startTimer(), 0
	err := t.hashMoves(ctx, m, &pass, func() int64 { return math.MaxInt64 }, func(int64) (bool, error) {
		batchCount, search.Pass = batchCount+1, pass.hashPass
		return pass.LostCount == 0 && batchCount < maxSearchBatchCount && m.Client.GetCounters().ReceivedBytes < maxReceivedBytes && !isExpired(), nil
	})
	if err != nil || pass.IsHashing || pass.LostCount > 0 {
		_ = store(search) // A failure repeats this part of the walk.
		return nil, err
	} else if store(reachSearch{}) != nil {
		return nil, nil // The stored position must not count for a later finding.
	}
	isReached := map[slice.Address]bool{}
	for _, address := range addresses {
		isReached[address] = !pass.isUnreadable[address] // A later finding needs its own walk.
	}
	return isReached, nil
}
