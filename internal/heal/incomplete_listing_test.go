package heal_test

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// omittingTransport leaves the file name out of its listings, as OpenSSH does if its disk cannot read that entry.
type omittingTransport struct {
	transport.Transport
	name string
}

func (o omittingTransport) List(ctx context.Context, path string) ([]transport.FileInfo, error) {
	entries, err := o.Transport.List(ctx, path)
	return slices.DeleteFunc(entries, func(entry transport.FileInfo) bool { return entry.Name == o.name }), err
}

// withUnlistedBranch returns the remote whose next clones do not see the record of branch in the first server's listings.
func (f *fixture) withUnlistedBranch(branch string) *Remote {
	return f.WithTransport(0, func(server transport.Transport) transport.Transport {
		return omittingTransport{server, commitlog.GetRefID("heads/" + branch).Digest.String()}
	})
}

func TestCollectionKeepsThePacksOfARecordThatTheListingOmits(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		f.pushTwoBranches()
		if freedBytes := MustReturn(f.collectGarbage(f.withUnlistedBranch("older"), backend.CollectRequest{})); freedBytes != 0 {
			t.Errorf("the collection has freed %d bytes, expected 0", freedBytes)
		}
		f.expectHealed()
	})
}

func TestCloneHasARecordThatTheListingOmits(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		author := f.pushTwoBranches()
		ExpectRevision(t, f.withUnlistedBranch("older").OpenClone(false), "origin/older", MustReturn(author.Resolve(t.Context(), "HEAD")))
	})
}

func TestAdmittedServerGetsARecordThatTheListingOmits(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.pushTwoBranches()
		f.ReplaceDisk(1, "")
		expectRepair(t, newOperator(f.withUnlistedBranch("older")), bkv.RepairOptions{Admit: true}, nil)
		f.expectAlone(1)
	})
}

func TestCollectionKeepsThePacksWhoseFileTimesFollowTheTimeOfALoss(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		backups := []string{f.BackUp(0), f.BackUp(1)}
		author := f.newLab("main")
		key := author.save(1)
		analyst := f.OpenClone(true)
		for index, backup := range backups { // The backups have newer packs than records, and the clocks of the admission are a day behind.
			f.RestoreFiles(index, backup, "store-*/heads/*/*")
			f.restore(index, f.BackUp(index))
			for _, path := range f.listFiles(index, "/packs/") {
				MustSucceed(os.Chtimes(path, time.Time{}, time.Now().Add(24*time.Hour)))
			}
		}
		f.removeFiles("/feeds/")
		f.repair(bkv.RepairOptions{Admit: true}, nil)
		time.Sleep(48 * time.Hour)
		MustReturn(f.collectGarbage(f.Remote, backend.CollectRequest{}))
		expectRepair(t, analyst, bkv.RepairOptions{}, nil)
		ExpectValue(t, f.OpenClone(false), "origin/main", key, string(author.getValue(key)))
	})
}

func TestShortStateOfOneServerLeavesTheHealedOneInService(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		lab := f.newLab("main")
		lab.save(1)
		snapshot := f.BackUp(0)
		lab.save(1)
		f.RestoreFiles(0, snapshot, "store-*/heads/*/*")
		MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
		f.runSteps()
		lab.save(1)
		editFile(f.listFiles(1, "/state")[0], func(data []byte) []byte { return data[:len(data)-300] })
		MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
		expectHealth(t, lab.Repository, bkv.ServerHealthy, bkv.ServerLost)
	})
}
