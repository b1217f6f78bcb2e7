package fetch_test

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Each copy replaces an older revision, so its blob could have a second delta with a shorter chain, which no push sends.
func TestPeriodicCopiesDoNotLengthenAChain(t *testing.T) {
	skipFormat1(t)
	servers := StartLocal(t, 1)
	author := servers.CloneFrom()
	for revision := range 3*pack.MaxDeltaDepth + 1 {
		CommitKey(t, author, "hourly", getRevision(revision))
		if revision%16 == 0 {
			ExpectPush(t, author, bkv.PushSaved, nil)
			CommitKey(t, author, "daily", getRevision(revision))
		}
	}
	bases := map[object.Hash]object.Hash{}
	for _, record := range servers.ListRecords(0) {
		bases[record.Hash] = record.Base
	}
	maxDepth := 0
	for _, base := range bases {
		depth := 0
		for ; !base.IsZero(); base = bases[base] {
			depth++
		}
		maxDepth = max(maxDepth, depth)
	}
	if maxDepth != pack.MaxDeltaDepth {
		t.Errorf("the longest chain has %d deltas, expected %d", maxDepth, pack.MaxDeltaDepth)
	}
}
