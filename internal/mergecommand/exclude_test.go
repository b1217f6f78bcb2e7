package mergecommand

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/tracking"
)

func TestExclusionSelectsBothHeadsOfSplitBranch(t *testing.T) {
	heads := []repo.Ref{{Name: "origin/lab/2"}, {Name: "origin/lab/2" + tracking.SplitSuffix}, {Name: "origin/lab/22"}}
	kept, _, err := partitionHeads(heads, []string{"lab/2"}, "origin/")
	if err != nil || !slices.Equal(kept, heads[2:]) {
		t.Errorf("kept = %v, %v; expected only origin/lab/22", kept, err)
	}
}
