package tracking_test

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestKnownIssuePowerLossOfACloneForgetsThatATagWasSaved(t *testing.T) {
	var failure error
	for seed := uint64(0); seed < 64 && failure == nil; seed++ {
		servers, disk := StartLocal(t, 1), vfs.NewMemory()
		operator := servers.CloneFrom()
		SaveNewCommit(t, operator, "base")
		servers.Options = WithFileSystem(servers.Options, disk)
		lab, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
		PushTag(t, lab, "saved", nil)
		options := WithFileSystem(servers.Options, disk.Crash(rand.New(rand.NewPCG(seed, 1))))
		restarted := MustReturn(bkv.Open(filepath.Dir(GetStoreDirectory(lab)), options))
		restoreBackups()
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		MustReturn(restarted.Fetch(t.Context(), bkv.FetchOptions{}))
		MustSucceed(restarted.Close())
		if len(MustReturn(operator.ListRemote(t.Context(), "")).Tags) == 0 {
			failure = errors.New("the saved tag is not pushed back")
		}
	}
	knownissue.ExpectFailure(t, "PR6", "is not pushed back", failure)
}
