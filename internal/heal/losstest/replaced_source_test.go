package losstest

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
)

// The source of a repair lacks the winner's entry, and gets the intact disk back before each read of that record in turn.
func TestRepairCopiesNoRefusedHeadFromTwoDisksOfItsSource(t *testing.T) {
	t.Parallel()
	for readNumber, isReplaced := int64(1), true; isReplaced; readNumber++ {
		isReplaced = false
		t.Run(fmt.Sprint("read ", readNumber), func(t *testing.T) {
			servers := newRemote(t, 2)
			lab, zeroWinner := createLostRace(t, servers, 1)
			refused, intactDisk := servers.ReadHeads(0)["heads/rival"], servers.BackUp(0)
			zeroWinner()
			servers.ReplaceDisk(1, "")
			var readCount atomic.Int64
			operator := createEmptyClone(servers.WithReadHook(0, func(path string) error {
				if strings.HasSuffix(path, mainRecordName) && readCount.Add(1) == readNumber {
					servers.RestoreFiles(0, intactDisk, "store-*/heads/*/*")
				}
				return nil
			}))
			_, _ = operator.Repair(t.Context(), bkv.RepairOptions{Quick: true, Admit: true}) // It may report the change.
			if isReplaced = readCount.Load() >= readNumber; readNumber == 1 && !isReplaced {
				t.Fatal("the repair has not read the record")
			} else if servers.ReadHeads(1)["heads/main"] == refused {
				t.Error("the second server has the refused head")
			}
			expectRepair(t, operator, bkv.RepairOptions{}, nil)
			servers.ExpectOnEachServer(lab, "main")
		})
	}
}
