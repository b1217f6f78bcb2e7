package heal_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestMaintainOfManyRefsReadsOnlyWhatHasChanged(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.save(1)
		for index := range 300 {
			MustReturn(main.CreateTag(t.Context(), fmt.Sprint("run-", index), "HEAD"))
		}
		MustReturn(main.Push(t.Context(), bkv.PushOptions{Tags: true}))
		maintain := func() { MustReturn(newOperator(f.Remote).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})) }
		maintain()
		_, byteCount := f.CountReads(maintain)
		expectAtMost(t, "the bytes of an idle maintain", byteCount, 64<<10)
		main.pushWithout(1)
		maintain()
		f.expectHealed()
	})
}
