package heal_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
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

func TestCloneAndCopyHaveAnUnmarkedRecordThatTheListingOmits(t *testing.T) {
	for _, sweepCount := range []int{0, 1, 2} {
		t.Run(fmt.Sprint(sweepCount, " sweeps"), func(t *testing.T) {
			runOnRemote(t, 1, func(t *testing.T, f *fixture) {
				f.removeMarkFeature()
				head := MustReturn(f.pushTwoBranches().Resolve(t.Context(), "HEAD"))
				f.removeFiles("/" + replica.MarkPath) // Release 0.5 writes none.
				offsite := f.newDestination(1)
				source := f.withUnlistedBranch("older")
				for range sweepCount {
					time.Sleep(time.Hour)
					MustReturn(newOperator(source).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				}
				ExpectRevision(t, source.OpenClone(false), "origin/older", head)
				MustReturn(bkv.CopyRemote(t.Context(), f.URLs, offsite.URLs, bkv.CopyOptions{}, getJointOptions(source, offsite.Remote)))
				ExpectRevision(t, offsite.OpenClone(false), "origin/older", head)
			})
		})
	}
}

func TestAdmittedServerGetsARecordThatTheListingOmits(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.pushTwoBranches()
		f.ReplaceDisk(1, "")
		expectRepair(t, newOperator(f.withUnlistedBranch("older")), bkv.RepairOptions{Admit: true}, nil)
		f.expectAlone(1)
	})
}
