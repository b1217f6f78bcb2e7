package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

func TestWriteThatLandsAfterItsLockWasRemovedDamagesNothing(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		forEachRequest(t, serverCount, (*request).isWrite, func(w *world, sleeper *client, hold func(*process) *request) {
			dead, other := w.addClone(false), w.addClone(false)
			w.pushOwnBranch(dead)
			w.abandonPush(dead) // so that the sleeper's writes include those of a rollback
			w.expireLocks()
			p := w.startPush(sleeper, 3)
			held := hold(p)
			if held == nil {
				return
			}
			w.pauseProcess(p, 3*w.lockTimeout)
			w.expireLocks()
			for range 3 {
				w.runCommand(other, "commit, sync", w.commitKeys(1), syncBranch)
			}
			w.runCommand(other, "maintain", runCompleteUpkeep)
			w.deliverRequest(held, delivery{})
			w.waitForExit(p)
		})
	}
}

func TestTwoAppendersOfOnePackRecordTheirOwnOffsets(t *testing.T) {
	for _, extension := range []string{".data", ".index"} {
		forEachRequest(t, 1, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
			w.sizes.Part = 1000
			duplicate := w.copyClient(lab)
			stalled := w.startCommand(lab, "commit, push", switchTo("stalled"), w.commitKeys(3), pushBranch)
			late := w.holdRequest(stalled, matchRequest(operationAppend, extension))
			w.pauseProcess(stalled, time.Second)
			p := w.startPush(duplicate, 12)
			held := hold(p)
			w.landUnsynced(late)
			w.deliverRequest(late, delivery{})
			if held != nil {
				w.deliverRequest(held, delivery{})
			}
			w.requireStatus(p, bkv.PushSaved)
			w.requireStatus(stalled, bkv.PushSaved)
		})
	}
}

func TestWriteThatIsAppliedTwiceDamagesNothing(t *testing.T) {
	forEachRequest(t, 1, (*request).isWrite, func(w *world, lab *client, hold func(*process) *request) {
		p := w.startPush(lab, 3)
		if held := hold(p); held != nil {
			repeated := *held
			w.deliverRequest(held, delivery{isReplyLost: true})
			w.deliverRequest(&repeated, delivery{delay: 30 * time.Millisecond})
		}
		w.requireStatus(p, bkv.PushSaved)
	})
}

func TestLostReplyIsNotTakenForAConflict(t *testing.T) {
	for _, isOvertaken := range []bool{false, true} {
		forEachRequest(t, 1, (*request).isWrite, func(w *world, lab *client, hold func(*process) *request) {
			other, p := w.addClone(false), w.startPush(lab, 3)
			if held := hold(p); held != nil {
				w.deliverRequest(held, delivery{isReplyLost: true})
				if isOvertaken && isCommitAppend(held) {
					w.pauseProcess(p, time.Second)
					w.runFor(50 * time.Millisecond)
					w.runCommand(other, "commit, sync", w.commitKeys(1), syncBranch)
				}
			}
			w.requireStatus(p, bkv.PushSaved)
		})
	}
}

func TestPushAfterAnAbortedOneSendsWhatTheRemoteLacks(t *testing.T) {
	const abortCount = 20
	for point := range abortCount {
		runDirected(t, 1, func(w *world, lab *client) {
			w.sizes.Part = 7000
			p := w.startPush(lab, 1000)
			w.deliverRequest(w.holdRequest(p, skipMatches(2*point, (*request).isWrite)), delivery{isTorn: true})
			w.killProcess(p)
			w.runUntilIdle()
			if point%2 == 1 {
				lab = w.copyClient(lab)
			}
			w.runCommand(lab, "push", pushBranch)
			w.runCommand(w.addClient(), "clone, read", readValues(1), verifyClone)
		})
	}
}

func TestRewoundRemoteIsNotTrusted(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		backup := w.servers[0].disk.copyFiles()
		w.requireStatus(w.startPush(lab, 3), bkv.PushSaved)
		w.servers[0].replaceDisk(backup, 0)
		w.requireCorruption(w.startCommand(lab, "push", pushBranch), "repair")
		w.requireCorruption(w.startPush(lab, 1), "repair")
	})
}

func TestZeroedReplyIsReadAgain(t *testing.T) {
	commands := map[string]func(w *world) []step{
		"fetch":        func(*world) []step { return []step{fetchEverything, readValues(1)} },
		"refused push": func(w *world) []step { return []step{w.commitKeys(1), pushBranch} },
		"sync":         func(w *world) []step { return []step{w.commitKeys(1), syncBranch} },
	}
	// A commit of this size is read from the data file, and still decodes with zeros in its message.
	commitLongMessage := func(p *process, r *bkv.Repository) error {
		return r.Update(p.ctx, func(batch *bkv.Batch) error {
			_, err := batch.Commit(p.ctx, strings.Repeat("message ", 10_000))
			return err
		})
	}
	for name, listSteps := range commands {
		for _, isLazy := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, lazy %t", name, isLazy), func(t *testing.T) {
				forEachRequest(t, 1, matchRequest(operationRead, ""), func(w *world, lab *client, hold func(*process) *request) {
					reader := w.addClone(isLazy)
					w.runCommand(lab, "push, maintain", w.commitKeys(2), pushBranch)
					w.runCommand(lab, "maintain", runCompleteUpkeep)
					w.runCommand(lab, "push", w.commitKeys(2), commitLongMessage, pushBranch)
					p := w.startCommand(reader, name, listSteps(w)...)
					if held := hold(p); held != nil {
						w.sendZeroedReply(held)
					}
					w.require(w.waitForExit(p).err == nil || p.status == bkv.PushRefused, "%s failed: %v", p.name, p.err)
				})
			})
		}
	}
}

// sendZeroedReply answers a read with zeros in the middle of the data.
func (w *world) sendZeroedReply(held *request) {
	result := held.server.applyRequest(held)
	clear(result.data[len(result.data)/4 : len(result.data)*3/4])
	w.sendReply(held, delivery{}, result)
}

func TestZeroedRecordIsReadAgainAfterAnOutdatedCatalog(t *testing.T) {
	forEachRequest(t, 1, matchRequest(operationRead, ".data"), func(w *world, lab *client, hold func(*process) *request) {
		hasRead, pushed := false, make(chan struct{})
		waitForPush := func(p *process, _ *bkv.Repository) error {
			hasRead = true
			select {
			case <-pushed:
			case <-p.ctx.Done():
			}
			return nil
		}
		p := w.startCommand(w.addClone(true), "read, fetch, read", readValues(1), waitForPush, fetchEverything, readValues(1))
		w.runUntil("the first read", func() bool { return hasRead })
		w.requireStatus(w.startPush(lab, 2), bkv.PushSaved)
		close(pushed)
		if held := hold(p); held != nil {
			w.sendZeroedReply(held)
		}
		w.requireSuccess(p)
	})
}

func TestPushWithoutMemoryOfTheServerConfirmsItsBase(t *testing.T) {
	runDirected(t, 1, func(w *world, _ *client) {
		c := w.addClone(false)
		c.disk = c.disk.Crash(nil) // what a client remembers of a server is not synced
		w.requireStatus(w.startPush(c, 1), bkv.PushSaved)
	})
}

func TestZeroedPackIsReportedWithFileAndObject(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s := w.servers[0]
		w.requireStatus(w.startPush(lab, 20), bkv.PushSaved)
		s.replaceDisk(s.disk, 0)
		name := s.auditor.locateUpload(sharedRef).path
		data := s.disk.getData(name)
		zeroed := data[820:1320] // behind the commit, which the lazy clone needs
		w.require(!bytes.Equal(zeroed, make([]byte, 500)), "%s is zero already", name)
		clear(zeroed)
		w.requireCorruption(w.startCommand(w.addClient(), "clone"), name, "object ")
		w.requireCorruption(w.startCommand(w.addClone(true), "read", readValues(1)), name, "object ")
	})
}

func TestPowerLossDuringUpkeepLosesNothing(t *testing.T) {
	forEachRequest(t, 1, (*request).isWrite, func(w *world, lab *client, hold func(*process) *request) {
		w.runCommand(lab, "maintain", runCompleteUpkeep)
		w.requireStatus(w.startPush(lab, 3), bkv.PushSaved)
		w.abandonPush(lab)
		w.expireLocks()
		p := w.startCommand(lab, "maintain", runCompleteUpkeep)
		if held := hold(p); held != nil {
			w.deliverRequest(held, delivery{isUnsynced: true})
			w.loseClientPower(lab)
			w.runUntilIdle()
			held.server.losePower(w.random, 0)
			w.runCommand(w.addClone(true), "read", readValues(1))
		}
	})
}

func TestCloneThatWasKilledAtAnyWriteSurvivesALaterPowerLoss(t *testing.T) {
	for operationNumber, isKilled := 1, true; isKilled; operationNumber++ {
		runDirected(t, 1, func(w *world, _ *client) {
			c := w.addClient()
			p := w.startCommand(c, "clone")
			killAtFileOperation(p, operationNumber)
			isKilled = w.waitForExit(p).isKilled.Load()
			w.runCommand(c, "clone, commit", w.commitKeys(1))
			c.disk = c.disk.Crash(nil)
		})
	}
}

func TestCommitGraphNeverOutlivesAnUnsyncedCommit(t *testing.T) {
	const crashCount = 60
	for operationNumber, isKilled := 1, true; isKilled; operationNumber++ {
		for crashSeed := range uint64(crashCount) {
			runDirected(t, 1, func(w *world, lab *client) {
				committer := w.startCommand(lab, "commit", w.commitKeys(1))
				killAtFileOperation(committer, operationNumber)
				isKilled = w.waitForExit(committer).isKilled.Load()
				p := w.startCommand(lab, "sync", syncBranch)
				if entry := w.tryHoldRequest(p, isCommitAppend); entry != nil {
					w.deliverRequest(entry, delivery{})
					w.killProcess(p)
					lab.disk = lab.disk.Crash(rand.New(rand.NewPCG(crashSeed, 0)))
					w.runUntilIdle()
				}
			})
		}
	}
}
