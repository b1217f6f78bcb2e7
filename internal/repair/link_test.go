package repair_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRepairSplitsSlicesThatNoConnectionOutlasts(t *testing.T) {
	for _, size := range []int{3_000_000, 8_000_000} { // one slice; parts
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				link := NewFastLink()
				lab := r.CloneThrough(NewFastLink(), link)
				CommitBytes(t, lab, size)
				MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
				link.ResetInterval = 500_000
				// The second repair copies the split slices back.
				for _, root := range []string{r.Roots[1], r.Roots[0]} {
					MustSucceed(os.RemoveAll(root))
					MustSucceed(os.Mkdir(root, 0o777))
					ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
					r.ExpectSaved(lab)
				}
			})
		})
	}
}
