package heal_test

import (
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestMaintainFailsIfAServerRejectsItAndAStepDoesNot(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		var rejection error
		scrubber := f.WithRequestErrors(1, func(transport.Request) error { return rejection }).OpenClone(true)
		rejection = transport.ErrRejected
		MustSucceed(RunMaintenanceStep(t.Context(), scrubber))
		if _, err := scrubber.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); err == nil {
			t.Error("the maintenance has succeeded without the second server")
		}
	})
}
