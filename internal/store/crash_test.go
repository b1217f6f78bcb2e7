package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"syscall"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

// getObjectCount returns the number of objects that the given commit of the workload refers to.
// Every fourth commit adds enough of them to spill the pending index.
func getObjectCount(commit int) int { return 3*commit + 14*(commit/4) }

// writeCommit stores a commit: its objects, two refs and metadata, which must change together.
// It also writes the previous commit's objects, to deduplicate against whatever is visible.
func writeCommit(s *Store, commit int) error {
	if err := writeObjects(s, getObjectCount(commit-1)/2, getObjectCount(commit)); err != nil {
		return err
	}
	head := getHash(getObjectCount(commit) - 1)
	return s.UpdateRefs([]RefUpdate{{Name: "heads/a", New: head}, {Name: "heads/b", New: head}},
		WithMetadata("commit", []byte(strconv.Itoa(commit))))
}

// runWorkload attempts the commits in (acknowledged, last], with unsynced updates and a Maintain
// between them, until one fails. It returns the last acknowledged commit.
func runWorkload(s *Store, acknowledged, last int) int {
	for commit := acknowledged + 1; commit <= last; commit++ {
		if writeCommit(s, commit) != nil {
			break
		}
		acknowledged = commit
		tracking := []RefUpdate{{Name: "remotes/origin/a", New: getHash(getObjectCount(commit) - 1)}}
		if s.UpdateRefs(tracking, WithoutSync()) != nil {
			break
		}
		if commit == 7 {
			if _, err := s.Maintain(context.Background()); err != nil {
				break
			}
		}
	}
	return acknowledged
}

func openAndRunWorkload(fsys vfs.FS, acknowledged, last int) int {
	s, err := openWithSmallLimits(fsys, testDirectory)
	if err != nil {
		return acknowledged
	}
	defer s.Close()
	return runWorkload(s, acknowledged, last)
}

// requireConsistent checks that the store holds one whole commit, at least acknowledged, and returns it.
func requireConsistent(t *testing.T, disk *vfs.Memory, acknowledged int) int {
	t.Helper()
	s, err := Open(disk.NewProcess(), testDirectory)
	requireNoError(t, err)
	defer s.Close()
	state, err := s.GetState()
	requireNoError(t, err)
	commit, _ := strconv.Atoi(string(state.GetMetadata("commit")))
	if commit < acknowledged {
		t.Fatalf("store holds commit %d, expected at least %d", commit, acknowledged)
	}
	for _, name := range []string{"heads/a", "heads/b"} {
		if hash, found := state.GetRef(name); found != (commit > 0) || found && hash != getHash(getObjectCount(commit)-1) {
			t.Fatalf("ref %s does not match commit %d", name, commit)
		}
	}
	for _, ref := range state.ListRefs("") {
		_, err := s.ReadRecord(ref.Hash)
		requireNoError(t, err)
	}
	requireObjects(t, s, 0, getObjectCount(commit))
	requireIntact(t, s)
	return commit
}

// A faultMode decides the result of the operation that is distance operations after the first fault.
type faultMode func(process *vfs.Memory, operation vfs.Operation, distance int) error

func killProcess(process *vfs.Memory, _ vfs.Operation, _ int) error {
	process.Kill()
	return nil
}

func failOnce(_ *vfs.Memory, _ vfs.Operation, distance int) error {
	if distance == 0 {
		return syscall.EIO
	}
	return nil
}

func fillDisk(_ *vfs.Memory, operation vfs.Operation, _ int) error {
	switch operation {
	case vfs.OperationWrite, vfs.OperationCreate, vfs.OperationSync, vfs.OperationMkdir:
		return syscall.ENOSPC
	}
	return nil
}

func getFaultModes() map[string]faultMode {
	return map[string]faultMode{"kill": killProcess, "one I/O error": failOnce, "full disk": fillDisk}
}

// forEachFault calls run once for every file operation that it makes, on a copy of initial and with
// the fault starting at that operation. It then calls the check that run returned.
func forEachFault(t *testing.T, initial *vfs.Memory, mode faultMode, run func(process *vfs.Memory, faultIndex int) (check func())) {
	t.Helper()
	for faultIndex := 0; ; faultIndex++ {
		process, operationCount := initial.Clone(), 0
		process.SetFaultHook(func(operation vfs.Operation, _ string) error {
			if operationCount++; operationCount > faultIndex {
				return mode(process, operation, operationCount-faultIndex-1)
			}
			return nil
		})
		check := run(process, faultIndex)
		process.SetFaultHook(nil)
		func() {
			defer func() {
				if t.Failed() {
					t.Logf("the fault was at operation %d", faultIndex)
				}
			}()
			check()
		}()
		if operationCount <= faultIndex {
			t.Logf("%d operations", operationCount)
			return
		}
	}
}

// requireSurvivesPowerLoss checks the loss of all unsynced data, and of random parts of it.
func requireSurvivesPowerLoss(t *testing.T, disk *vfs.Memory, acknowledged, seed int) (recovered *vfs.Memory) {
	t.Helper()
	requireConsistent(t, disk.Crash(nil), acknowledged)
	for variant := range 2 {
		recovered = disk.Crash(newRandom(2*seed + variant))
		requireConsistent(t, recovered, acknowledged)
	}
	return recovered
}

func TestPowerLossAtEveryOperation(t *testing.T) {
	t.Parallel()
	forEachFault(t, newInitializedDisk(t), killProcess, func(process *vfs.Memory, faultIndex int) func() {
		acknowledged := openAndRunWorkload(process, 0, 12)
		return func() {
			recovered := requireSurvivesPowerLoss(t, process, acknowledged, faultIndex)
			if next := openAndRunWorkload(recovered, acknowledged, acknowledged+2); next != acknowledged+2 {
				t.Fatalf("commit %d failed after recovery", next+1)
			}
			requireConsistent(t, recovered.Crash(nil), acknowledged+2)
		}
	})
}

// The second process repeats the failed commit, so it deduplicates against objects that are visible
// but perhaps not durable. A power loss follows its acknowledgment.
func TestNextProcessAfterFaultAtEveryOperation(t *testing.T) {
	for name, mode := range getFaultModes() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachFault(t, newInitializedDisk(t), mode, func(process *vfs.Memory, faultIndex int) func() {
				acknowledged := openAndRunWorkload(process, 0, 12)
				return func() {
					requireConsistent(t, process, acknowledged)
					if openAndRunWorkload(process.NewProcess(), acknowledged, acknowledged+1) != acknowledged+1 {
						t.Fatalf("commit %d failed in the next process", acknowledged+1)
					}
					requireSurvivesPowerLoss(t, process, acknowledged+1, faultIndex)
				}
			})
		})
	}
}

func TestSameStoreRetriesAfterFaultAtEveryOperation(t *testing.T) {
	for name, mode := range map[string]faultMode{"one I/O error": failOnce, "full disk": fillDisk} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachFault(t, newInitializedDisk(t), mode, func(process *vfs.Memory, faultIndex int) func() {
				s, err := openWithSmallLimits(process, testDirectory)
				if err != nil {
					return func() {}
				}
				acknowledged := runWorkload(s, 0, 8)
				return func() {
					defer s.Close()
					next := runWorkload(s, acknowledged, acknowledged+2)
					if next != acknowledged+2 && s.writer.permanentError == nil {
						t.Fatalf("commit %d failed although the fault has ended", next+1)
					}
					requireSurvivesPowerLoss(t, process, next, faultIndex)
				}
			})
		})
	}
}

func TestFlushCoversObjectsOfKilledProcess(t *testing.T) {
	forEachFault(t, newInitializedDisk(t), killProcess, func(process *vfs.Memory, _ int) func() {
		openAndRunWorkload(process, 0, 4)
		return func() {
			s := mustOpenSmall(t, process.NewProcess())
			visibleCount := int(requireIntact(t, s).ObjectCount)
			mustCommitObjects(t, s, 0, visibleCount)
			requireObjects(t, mustOpen(t, process.Crash(nil)), 0, visibleCount)
		}
	})
}

// The first fault leaves a manifest that needs a rewrite, and the second interrupts that rewrite.
func TestPowerLossAtEveryOperationOfRecovery(t *testing.T) {
	t.Parallel()
	for _, interrupted := range []vfs.Operation{vfs.OperationWrite, vfs.OperationSync} {
		disk := newInitializedDisk(t)
		acknowledged := openAndRunWorkload(disk, 0, 5)
		disk.SetFaultHook(func(operation vfs.Operation, path string) error {
			if operation == interrupted && (path == testDirectory+"/manifest" || path == testDirectory+"/manifest.tmp") {
				return syscall.EIO
			}
			return nil
		})
		if openAndRunWorkload(disk, acknowledged, 6) != acknowledged {
			t.Fatal("the commit succeeded despite the fault")
		}
		if mustOpen(t, disk).getManifest().isAppendable() {
			t.Fatal("the fault left nothing to recover from")
		}
		forEachFault(t, disk, killProcess, func(process *vfs.Memory, faultIndex int) func() {
			next := openAndRunWorkload(process, acknowledged, acknowledged+1)
			return func() { requireSurvivesPowerLoss(t, process, next, faultIndex) }
		})
	}
}

func TestRandomFaultSequences(t *testing.T) {
	t.Parallel()
	modes := []faultMode{killProcess, failOnce, fillDisk}
	for seed := range 60 {
		random, disk, acknowledged := newRandom(seed), newInitializedDisk(t), 0
		for range 15 {
			process, mode, distance := disk.NewProcess(), modes[random.IntN(len(modes))], -2-random.IntN(70)
			process.SetFaultHook(func(operation vfs.Operation, _ string) error {
				if distance++; distance >= 0 {
					return mode(process, operation, distance)
				}
				return nil
			})
			acknowledged = openAndRunWorkload(process, acknowledged, acknowledged+4)
			if random.IntN(3) == 0 {
				disk = disk.Crash(random)
			}
			requireConsistent(t, disk, acknowledged)
		}
	}
}

func TestInitAtEveryFault(t *testing.T) {
	for name, mode := range getFaultModes() {
		t.Run(name, func(t *testing.T) {
			forEachFault(t, vfs.NewMemory(), mode, func(process *vfs.Memory, faultIndex int) func() {
				initError := Init(process, testDirectory)
				return func() {
					for variant := range 20 {
						disk := process.Crash(newRandom(20*faultIndex + variant))
						if _, err := Open(disk, testDirectory); initError != nil && errors.Is(err, fs.ErrNotExist) {
							requireNoError(t, Init(disk, testDirectory))
						}
						requireNoError(t, writeCommit(mustOpenSmall(t, disk), 1))
						requireConsistent(t, disk.Crash(nil), 1)
					}
				}
			})
		})
	}
}

func TestSideFilesAtEveryFault(t *testing.T) {
	makeContents := func(version int) string { return fmt.Sprintf("%0*d", 10+version*37%150, version) }
	for _, durable := range []bool{false, true} {
		for name, mode := range getFaultModes() {
			t.Run(fmt.Sprintf("%s, durable=%t", name, durable), func(t *testing.T) {
				initial := newInitializedDisk(t)
				requireNoError(t, mustOpen(t, initial).WriteFile("state", []byte(makeContents(0)), true))
				forEachFault(t, initial, mode, func(process *vfs.Memory, faultIndex int) func() {
					acknowledged := 0
					if s, err := Open(process, testDirectory); err == nil {
						for acknowledged < 8 && s.WriteFile("state", []byte(makeContents(acknowledged+1)), durable) == nil {
							acknowledged++
						}
					}
					requireVersion := func(disk *vfs.Memory, mayBeLost bool) {
						data, err := mustOpen(t, disk).Files.ReadFile("state")
						version, _ := strconv.Atoi(string(data))
						if err != nil && !mayBeLost || err == nil && (string(data) != makeContents(version) || version < acknowledged && !mayBeLost) {
							t.Fatalf("read %q, error %v, after version %d was acknowledged", data, err, acknowledged)
						}
					}
					return func() {
						requireVersion(process.NewProcess(), false)
						requireVersion(process.Crash(newRandom(faultIndex)), !durable)
					}
				})
			})
		}
	}
}
