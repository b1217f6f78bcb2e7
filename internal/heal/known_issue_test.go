package heal_test

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueStepsOfALargeRemoteLeaveBitRotInAnUnsavedUpload(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.RollbackReplay = 1 })
		f.newLab("main").save(1)
		_, value := f.killPush("main", 2, valueSize, isRefEntry)
		path, offset := f.findValue(1, value)
		editFile(path, func(data []byte) []byte { data[offset+10] ^= 1; return data })
		f.runSteps()
		_, err := newOperator(f.Remote).VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
		knownissue.ExpectFailure(t, "of an unsaved upload", "is corrupt", err)
		f.repair(bkv.RepairOptions{}, nil)
		f.expectHealed()
	})
}
