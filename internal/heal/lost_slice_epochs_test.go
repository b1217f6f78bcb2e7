package heal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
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

func (f *fixture) expectMissingCommits(isExpected bool) {
	f.T.Helper()
	for _, status := range MustReturn(bkv.GetRemoteStatus(f.T.Context(), f.URLs, f.Options.Remote)) {
		if (status.MissingCommitCount > 0) != isExpected {
			f.T.Errorf("the status has %d missing commits, expected some: %t", status.MissingCommitCount, isExpected)
		}
	}
}
