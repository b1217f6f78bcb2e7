package heal_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/heal"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The scrub starts new epochs for a lost earlier entry. That must not end its report of a slice without an intact copy.
func TestLostSliceIsReportedAfterNewEpochsUntilItIsSettled(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		for _, acceptsLoss := range []bool{false, true} {
			t.Run(fmt.Sprint("serverCount=", serverCount, ",acceptsLoss=", acceptsLoss), func(t *testing.T) {
				runOnRemote(t, serverCount, func(t *testing.T, f *fixture) {
					author := f.newLab("main")
					value := author.getValue(author.save(1))
					author.save(30)
					for index := range serverCount {
						f.corruptValue(index, value)
					}
					expectReport := func(expectedErr error) {
						t.Helper()
						time.Sleep(8 * 24 * time.Hour)
						_, err := newOperator(f.Remote).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})
						expectError(t, "PerformMaintenance", err, expectedErr)
						f.expectMissingCommits(expectedErr != nil)
					}
					expectReport(bkv.ErrCorrupt)
					editFile(f.getRecordPath(0, "main"), func(data []byte) []byte { clear(data[4096:8192]); return data })
					expectReport(bkv.ErrCorrupt)
					if acceptsLoss {
						f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
					} else {
						expectRepair(t, author.Repository, bkv.RepairOptions{}, nil)
					}
					f.expectMissingCommits(false)
					expectReport(nil)
				})
			})
		}
	}
}

// A return beside a member in service hashes only the newest uploads, and the next pass can take weeks to reach the slice.
func TestLostSliceIsReportedAfterEachServerHasReturnedToService(t *testing.T) {
	for name, precedeReturns := range map[string]func(*fixture){
		"after the pass":       func(*fixture) {},
		"after a full repair":  func(f *fixture) { f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt) },
		"during the next pass": func(f *fixture) { time.Sleep(8 * 24 * time.Hour); f.runSteps() },
	} {
		t.Run(name, func(t *testing.T) { testLostSliceOutlastsReturns(t, precedeReturns) })
	}
}

func testLostSliceOutlastsReturns(t *testing.T, precedeReturns func(*fixture)) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		author := f.newLab("main")
		value := author.getValue(author.save(1))
		f.newLab("main").save(20)
		for index := range 2 {
			f.corruptValue(index, value)
		}
		_, err := newOperator(f.Remote).PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})
		expectError(t, "PerformMaintenance", err, bkv.ErrCorrupt)
		AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.ReturnHash = 1 })
		MustReturn(author.ConfigureRemote(t.Context(), "", heal.ScrubLimitSetting, "1"))
		precedeReturns(f)
		for index := range 2 {
			size := f.sumSizes(index, "/heads/")
			lab := f.CloneLazily()
			SaveNewCommit(t, lab, fmt.Sprint("later", index))
			MustSucceed(os.Truncate(f.getRecordPath(index, "main"), size))
			_, _ = lab.Fetch(t.Context(), bkv.FetchOptions{}) // It flags the server.
			if f.isInService(index) {
				t.Fatalf("server %d is in service after its loss", index)
			}
			f.runSteps()
			if !f.isInService(index) {
				t.Fatalf("server %d has not returned to service", index)
			}
			f.expectMissingCommits(true)
		}
		expectRepair(t, author.Repository, bkv.RepairOptions{}, nil)
		f.expectMissingCommits(false)
	})
}

func (f *fixture) expectMissingCommits(isExpected bool) {
	f.T.Helper()
	for _, status := range MustReturn(bkv.GetRemoteStatus(f.T.Context(), f.URLs, f.Options.Remote)) {
		if (status.MissingCommitCount > 0) != isExpected {
			f.T.Errorf("the status has %d missing commits, expected some: %t", status.MissingCommitCount, isExpected)
		}
	}
}
