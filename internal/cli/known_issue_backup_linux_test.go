package cli

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/knownissue"
)

func TestKnownIssueManualBackupMissesAStaleReasonAfterBitRot(t *testing.T) {
	generator := &stateGenerator{Rand: rand.New(rand.NewPCG(1, 2))}
	generator.appendSnapshot(t, generator.appendBase(commitlog.EncodeBarrier), backedUpDirectory, 0)
	base := generator.appendBase(commitlog.EncodeBarrier)
	start := len(generator.data)
	generator.appendSnapshot(t, base, backedUpDirectory, commitlog.StaleLoss)
	if runManualBackup(t, generator.data, generator.data) {
		t.Fatal("the backup of a stale server has succeeded without bit rot")
	}
	var failure error
	for offset := start; offset < len(generator.data) && failure == nil; offset++ {
		state := slices.Clone(generator.data)
		if state[offset] ^= 1; !isInService(state) && runManualBackup(t, state, state) {
			failure = fmt.Errorf("the backup of a stale server has succeeded with bit rot at offset %d of the last entry", offset-start)
		}
	}
	knownissue.ExpectFailure(t, "XO10", "has succeeded", failure)
}
