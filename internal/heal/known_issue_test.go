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

func TestKnownIssueSingleServerThatHasLostARecordIsHashedWhole(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		const pushCount, pushSize = 20, 100 << 10
		AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.ReturnHash = 128 << 10 })
		main := f.newLab("main")
		for range pushCount {
			main.commit(1, pushSize)
			main.push(nil)
		}
		f.pushTwoBranches()
		f.removeRecords("older")
		MustReturn(newOperator(f.Remote).GetRemoteStatus(t.Context(), ""))
		if f.isInService(0) {
			t.Fatal("the server is in service after the loss of a record")
		}
		_, byteCount := f.CountReads(func() { f.repair(bkv.RepairOptions{Quick: true}, bkv.ErrCorrupt) })
		var failure error
		if !f.isInService(0) {
			t.Fatal("the repair has not returned the server to service")
		} else if byteCount >= pushCount*pushSize {
			failure = fmt.Errorf("the return has read %d bytes, which is the whole store", byteCount)
		}
		knownissue.ExpectFailure(t, "DV6", "the whole store", failure)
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
