package heal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Release 0.4 truncated such an upload after the lock timeout.
func TestKnownIssueMaintenanceKeepsTheCompleteUploadOfAKilledPush(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		const size = 100 << 10
		main := f.newLab("main")
		main.save(1)
		savedSize := f.sumSizes(0, "/packs/")
		f.killPush("main", 1, size, isRefEntry)
		time.Sleep(48 * time.Hour)
		main.save(1)
		MustReturn(main.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		var failure error
		if addedSize := f.sumSizes(0, "/packs/") - savedSize; addedSize >= size {
			failure = fmt.Errorf("the packs still have %d more bytes", addedSize)
		}
		knownissue.ExpectFailure(t, "N73", "more bytes", failure)
		MustReturn(main.CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{}))
		expectAtMost(t, "the added bytes after a collection", f.sumSizes(0, "/packs/")-savedSize, size-1)
	})
}
