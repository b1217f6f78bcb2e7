package heal_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
)

// removeMarkFeature makes a new remote equal to one that release 0.5 has created.
func (f *fixture) removeMarkFeature() {
	f.withSession(func(ctx context.Context, session *replica.Session) error {
		return session.UpdateSnapshot(ctx, func(next *commitlog.Snapshot) error {
			next.RequiredFeatures = nil
			return nil
		})
	})
}

func (f *fixture) expectMarkFeature(isExpected bool) {
	f.T.Helper()
	f.withSession(func(_ context.Context, session *replica.Session) error {
		if features := session.GetSnapshot().RequiredFeatures; session.GetSnapshot().HasMarkFeature() != isExpected {
			return fmt.Errorf("the required features are %q, expected %q among them: %t", features, commitlog.MarkFeature, isExpected)
		}
		return nil
	})
	warnings := f.collectWarnings(func(operator *bkv.Repository) { MustReturn(operator.GetRemoteStatus(f.T.Context(), "")) })
	if strings.Contains(warnings, "bkv remote upgrade") == isExpected {
		f.T.Errorf("the warnings of the status are %q, expected advice to upgrade: %t", warnings, !isExpected)
	}
}

func TestOnlyTheUpgradeRequiresMarksOfAnExistingRemote(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.expectMarkFeature(true)
		f.removeMarkFeature()
		f.pushTwoBranches()
		if size := f.sumSizes(0, "/witness-"); size != 3*commitlog.WitnessSize {
			t.Errorf("the witnesses of 3 pushes have %d bytes, which release 0.5 would miscount", size)
		}
		f.collectMaintenanceWarnings()
		f.repair(bkv.RepairOptions{}, nil)
		f.replaceDisks()
		f.expectMarkFeature(false)
		f.removeFiles("/" + replica.MarkPath) // Release 0.5 writes none.
		for range 2 {
			MustSucceed(newOperator(f.Remote).UpgradeRemote(t.Context(), ""))
			f.expectMarkFeature(true)
		}
		f.removeRecords("older")
		f.expectLostPush()
	})
}

func TestRemoteWithoutTheFeatureReportsALostPush(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.removeMarkFeature()
		f.pushTwoBranches()
		f.removeRecords("older")
		f.expectLostPush()
	})
}

func TestLostPushWithoutAMarkCausesAWarning(t *testing.T) {
	for name, run := range map[string]func(*testing.T, *bkv.Repository){
		"maintenance": func(t *testing.T, operator *bkv.Repository) {
			MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		},
		"repair": func(t *testing.T, operator *bkv.Repository) { expectRepair(t, operator, bkv.RepairOptions{}, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				f.removeMarkFeature()
				f.pushTwoBranches()
				f.removeFiles("/" + replica.MarkPath)
				f.removeRecords("older")
				expectError(t, "UpgradeRemote", newOperator(f.Remote).UpgradeRemote(t.Context(), ""), bkv.ErrCorrupt)
				if warnings := f.collectWarnings(func(operator *bkv.Repository) { run(t, operator) }); !strings.Contains(warnings, lostPushWarning) {
					t.Errorf("the warnings are %q, expected %q", warnings, lostPushWarning)
				}
			})
		})
	}
}

func TestDestinationOfACopyTakesTheRequiredFeaturesOfItsSource(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.removeMarkFeature()
		f.pushTwoBranches()
		destination := f.newDestination(1)
		f.copyTo(destination, bkv.CopyOptions{}, bkv.PushSaved, nil)
		destination.expectMarkFeature(false)
		MustSucceed(newOperator(f.Remote).UpgradeRemote(t.Context(), ""))
		f.copyTo(destination, bkv.CopyOptions{}, bkv.PushUpToDate, nil)
		destination.expectMarkFeature(true)
	})
}
