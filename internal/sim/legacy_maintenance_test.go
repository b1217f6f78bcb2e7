package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

var (
	isIndexWrite = matchRequest(operationReplace, "buckets/objects/")
	isLeaseClaim = matchRequest(operationReplace, "buckets/lease-")
)

// makeIndexDue grows the record by more than half a checkpoint interval, without making a step due.
func (w *world) makeIndexDue(c *client) {
	for len(w.servers[0].disk.getData(lengthsPath)) < 3<<10 {
		w.requireStatus(w.startPush(c, 1), bkv.PushSaved)
	}
}

func TestOneOfSeveralConcurrentStepsWritesTheIndexOnFormat2(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.makeIndexDue(lab)
		for range 5 {
			w.addClone(false)
		}
		writers := map[*process]bool{}
		w.intercept = func(r *request) bool {
			if isIndexWrite(r) {
				writers[r.process] = true
			}
			return false
		}
		for _, c := range w.clients {
			w.startCommand(c, "step", runUpkeepStep)
			w.runFor(2 * time.Millisecond)
		}
		w.runUntilIdle()
		w.require(len(writers) == 1, "%d clients wrote to the index, expected 1", len(writers))
	})
}

func TestLeaseOfAKilledClientExpiresOnFormat2(t *testing.T) {
	for _, hasStoppedTimes := range []bool{false, true} {
		runDirected(t, 1, func(w *world, lab *client) {
			if hasStoppedTimes {
				w.servers[0].stopFileTimes()
			}
			w.makeIndexDue(lab)
			other, p := w.addClone(false), w.startCommand(lab, "step", runUpkeepStep)
			w.holdRequest(p, isIndexWrite)
			w.killProcess(p)
			countWrites := func(command step) (count int) {
				w.intercept = func(r *request) bool {
					if isIndexWrite(r) {
						count++
					}
					return false
				}
				w.runCommand(other, "maintenance", command)
				return count
			}
			w.require(countWrites(runUpkeepStep) == 0, "a step wrote to the index without the lease")
			w.expireLocks()
			w.require(countWrites(runUpkeepStep) > 0, "the lease has not expired")
		})
	}
}

func TestMaintainIgnoresTheLeaseOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.makeIndexDue(lab)
		other, p := w.addClone(false), w.startCommand(lab, "step", runUpkeepStep)
		w.holdRequest(p, isIndexWrite)
		w.killProcess(p)
		count := w.countRequests(isIndexWrite, func() { w.runCommand(other, "maintain", runCompleteUpkeep) })
		w.require(count > 0, "maintain did not write to the index")
	})
}

func TestPushesAloneRollBackIfFileTimesNeverAdvanceOnFormat2(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		for _, s := range w.servers {
			s.stopFileTimes()
		}
		w.abandonPush(lab)
		w.pushOwnBranch(w.addClone(false))
		w.runUntilIdle()
		w.requireNoLeftover()
	})
}

func TestSyncMakesAStepDueOnlyIfAServerLacksDataOnFormat2(t *testing.T) {
	scripts := map[string]func(*world, *client){
		"intact": func(w *world, lab *client) { w.requireStatus(w.startPush(lab, 1), bkv.PushSaved) },
		"lagging": func(w *world, lab *client) {
			defer w.refuseConnections(lab, w.servers[1])()
			w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		},
		"restored": func(w *world, lab *client) {
			backup := w.servers[0].disk.copyFiles()
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
			w.servers[0].replaceDisk(backup, 0)
		},
		"both stale": func(w *world, lab *client) {
			backups := []disk{w.servers[0].disk.copyFiles(), w.servers[1].disk.copyFiles()}
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
			for index, s := range w.servers {
				s.replaceDisk(backups[index], 0)
			}
			w.requireCorruption(w.startCommand(lab, "list", listRemote))
		},
	}
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 2, func(w *world, lab *client) {
				reader := w.addClone(false)
				script(w, lab)
				count := w.countRequests((*request).isWrite, func() { w.startCommand(w.addClient(), "clone") })
				w.require(count == 0 || name == "restored", "a clone sent %d writes", count)
				count = w.countRequests(isLeaseClaim, func() { w.startCommand(reader, "sync", syncBranch) })
				w.require((count == 0) == (name == "intact"), "the lease was claimed %d times", count)
				w.runCommand(lab, "repair", repairRemote(false)) // lab may have the only copy
			})
		})
	}
}

func TestCheckpointThatOverlapsAFenceReportsNoCorruption(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, repairer := w.servers[0], w.addClone(false)
		w.runCommand(lab, "maintain", runCompleteUpkeep)
		w.requireSuccess(w.startPush(lab, 1))
		p := w.startCommand(lab, "maintain", runCompleteUpkeep)
		read := w.holdRequest(p, matchRequest(operationRead, "buckets/checkpoint-"))
		w.pauseProcess(p, w.lockTimeout)
		w.runCommand(repairer, "repair", repairRemote(true))
		for _, name := range s.disk.listNonemptyFiles("buckets/checkpoint") {
			delete(s.disk, name)
		}
		w.deliverRequest(read, delivery{})
		w.requireSuccess(p)
	})
}
