package loss

import (
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

func TestGapOfAnIncompleteCommitMayNameAnyAcceptedNode(t *testing.T) {
	commit, node := object.Hash{1}, object.Hash{2}
	losses := NewSet(Entry{Commit: commit}, Entry{Object: node})
	for gap, expected := range map[[2]object.Hash]bool{{commit, node}: true, {commit, {3}}: false, {{4}, node}: false} {
		if actual := losses.MayLack(gap[0], gap[1]); actual != expected {
			t.Errorf("MayLack(%.2v) = %t, expected %t", gap, actual, expected)
		}
	}
}
