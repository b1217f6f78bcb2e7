package store

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

func TestRepeatedDurableWriteTakesOneSyncAndNoRename(t *testing.T) {
	disk := newInitializedDisk(t)
	s := mustOpen(t, disk)
	requireNoError(t, s.WriteFile("state", []byte("first"), true))
	counts := map[vfs.Operation]int{}
	disk.SetFaultHook(func(operation vfs.Operation, _ string) error {
		counts[operation]++
		return nil
	})
	const writeCount = 5
	for version := range writeCount {
		requireNoError(t, s.WriteFile("state", fmt.Append(nil, version), true))
	}
	if counts[vfs.OperationSync] != writeCount || counts[vfs.OperationRename]+counts[vfs.OperationSyncDirectory] > 0 {
		t.Errorf("the operations are %v, expected %d syncs, and no rename or sync of a directory", counts, writeCount)
	}
}

// A process can leave an unsynced version or name, beside which the next one must not write in place.
func TestDurableWriteSurvivesAPowerLossAfterTheFaultsOfEarlierWriters(t *testing.T) {
	t.Parallel()
	makeContents := func(version int) []byte { return fmt.Appendf(nil, "%0*d", 10+version*37%150, version) }
	modes := []faultMode{killProcess, failOnce, fillDisk}
	for seed := range 500 {
		random, disk, acknowledged := newRandom(seed), newInitializedDisk(t), 0
		for version := 1; version <= 30; version++ {
			process, mode, distance := disk.NewProcess(), modes[random.IntN(len(modes))], -1-random.IntN(20)
			s := mustOpen(t, process)
			process.SetFaultHook(func(operation vfs.Operation, _ string) error {
				if distance++; distance >= 0 {
					return mode(process, operation, distance)
				}
				return nil
			})
			if s.WriteFile("state", makeContents(version), true) == nil {
				acknowledged = version
			}
			if process.Kill(); random.IntN(3) == 0 {
				disk = disk.Crash(random)
			}
			data, err := mustOpen(t, disk.NewProcess()).ReadFile("state")
			if read, _ := strconv.Atoi(string(data)); read < acknowledged {
				t.Fatalf("seed %d: read %q, error %v, after version %d was acknowledged", seed, data, err, acknowledged)
			}
		}
	}
}
