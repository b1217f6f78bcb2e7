package repair_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestHealingOfASmallPushReadsNoTableOfAnEarlierLargeUpload(t *testing.T) {
	servers := StartMetered(t)
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "import", 150_000, 8)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	var tableBytes int64
	for _, slice := range servers.ListSlices(0) {
		tableBytes += slice.TableLength
	}
	for stepIndex := range 3 {
		servers.Servers[0].IsDown.Store(true)
		CommitRandomValues(t, lab, fmt.Sprint("small", stepIndex), 1, 8)
		ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
		servers.Servers[0].IsDown.Store(false)
		_, byteCount := servers.CountReads(func() { MustSucceed(RunMaintenanceStep(t.Context(), lab)) })
		t.Logf("step %d read %d bytes; the tables have %d", stepIndex, byteCount, tableBytes)
		if health := servers.GetHealth(0); health != bkv.ServerHealthy {
			t.Fatalf("health after step %d = %q, expected %q", stepIndex, health, bkv.ServerHealthy)
		}
		// The first step may run the closure check of the large upload.
		if stepIndex > 0 && byteCount > tableBytes/2 {
			t.Errorf("step %d read %d bytes, expected at most %d", stepIndex, byteCount, tableBytes/2)
		}
	}
}
