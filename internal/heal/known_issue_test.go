package heal_test

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueStepsLeaveBitRotInAnUnsavedUploadBeforeASavedOne(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) {
			environment.Sizes.RollbackReplay, environment.Sizes.EveryPassRefCount = 1, 1
		})
		winner := f.newLab("main")
		winner.save(1)
		lab := f.newLab("main")
		lab.save(1)
		MustReturn(winner.Pull(t.Context(), bkv.PullOptions{}))
		winner.save(1)
		value := lab.getValue(lab.commit(2, valueSize))
		ExpectPush(t, lab.Repository, bkv.PushRefused, bkv.ErrRefused)
		MustSucceed(SwitchTo(t.Context(), lab.Repository, "other", "main~1"))
		SaveNewCommit(t, lab.Repository, "saved")
		f.corruptValue(1, value)
		f.runSteps()
		_, failure := newOperator(f.Remote).VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
		knownissue.ExpectFailure(t, "N49", "corrupt", failure)
		f.repair(bkv.RepairOptions{}, nil)
		f.verify(false, nil)
	})
}

func TestKnownIssueVerifyKeepsATemporaryStoreForEachServer(t *testing.T) {
	servers, temporaryDirectory := NewLocal(t, 2), t.TempDir()
	SaveNewCommit(t, servers.CloneFrom(), "first")
	for _, name := range []string{"TMPDIR", "TMP"} { // Windows uses TMP.
		t.Setenv(name, temporaryDirectory)
	}
	var hasTwoStores atomic.Bool
	countStores := func(string) error {
		hasTwoStores.CompareAndSwap(false, len(MustReturn(os.ReadDir(temporaryDirectory))) > 1)
		return nil
	}
	options := servers.WithReadHook(0, countStores).WithReadHook(1, countStores).Options.Remote
	MustReturn(bkv.VerifyRemote(t.Context(), servers.URLs, bkv.VerifyRemoteOptions{}, options))
	var failure error
	if hasTwoStores.Load() {
		failure = fmt.Errorf("%s has had two stores of the same tree nodes at once", temporaryDirectory)
	}
	knownissue.ExpectFailure(t, "SL5", "two stores", failure)
}
