package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// runBeforeEarlyCommit runs script on a pair after maintenance, on which the next push of author commits early.
func runBeforeEarlyCommit(t *testing.T, isSerial bool, script func(w *world, author *client)) {
	t.Helper()
	runDirected(t, 2, func(w *world, author *client) {
		w.runUntilIdle()
		for _, s := range w.servers {
			s.isSerial = isSerial
		}
		w.runCommand(author, "maintain", runCompleteUpkeep)
		w.requireStatus(w.startPush(author, 1), bkv.PushSaved)
		w.runUntilIdle()
		script(w, author)
	})
}

func runOnBothServerKinds(t *testing.T, script func(w *world, author *client)) {
	for _, isSerial := range []bool{false, true} {
		t.Run(fmt.Sprintf("serial=%t", isSerial), func(t *testing.T) { runBeforeEarlyCommit(t, isSerial, script) })
	}
}

// The restored server accepts the outdated token. The saved commit must stay on its branch even if the other server
// then loses its disk, which the last clone checks (promise 1).
func TestSavedPushSurvivesAnEarlyCommitOnARestoredServer(t *testing.T) {
	for _, isFlagged := range []bool{false, true} {
		runOnBothServerKinds(t, func(w *world, author *client) {
			writer, repairer := w.addClone(false), w.addClone(false)
			w.killsBackgroundSteps = true
			backup := w.servers[0].disk.copyFiles()
			w.requireStatus(w.startPush(writer, 1), bkv.PushSaved)
			w.runUntilIdle()
			w.servers[0].replaceDisk(backup, 0)
			if isFlagged {
				w.runCommand(writer, "fetch", fetchEverything)
			}
			w.require(w.waitForExit(w.startPush(author, 1)).err != nil, "a push that lacks a saved commit has succeeded")
			w.killsBackgroundSteps = false
			w.runCommand(repairer, "repair, verify", repairRemote(false), verifyRemote)
			w.servers[1].replaceDisk(newDisk(), 0)
			w.runCommand(repairer, "repair, verify", repairRemote(false), verifyRemote)
			reader := w.addClient()
			reader.forbidsPartial = true
			w.runCommand(reader, "clone")
		})
	}
}

// The push is so large that the lazy clone downloads it only if its entry has FlagSingleCopy.
func TestLazyCloneDownloadsAPushThatStartedDuringAnOutage(t *testing.T) {
	runOnBothServerKinds(t, func(w *world, author *client) {
		reader := w.addClone(true)
		var value strings.Builder
		for value.Len() < 1<<20 {
			value.WriteString(w.drawName())
		}
		w.refuseConnections(author, w.servers[1])
		reconnect := w.refuseConnections(reader, w.servers[1])
		previousHead := w.servers[0].getDurableHead(sharedRef)
		p := w.startCommand(author, "commit, push", w.commitEdits(edits{register{key: "large"}: value.String()}), pushBranch)
		w.runUntil("the head of server0 to move", func() bool { return w.servers[0].getDurableHead(sharedRef) != previousHead })
		w.killProcess(p)
		w.runCommand(reader, "pull", pullBranches(""))
		w.servers[0].replaceDisk(newDisk(), 0)
		reconnect()
		w.runCommand(reader, "read the local branch", readLocalValues)
	})
}

// The winner on the first server has the slower link to the second.
func TestRaceOfTwoEarlyCommitsHasOneWinner(t *testing.T) {
	runOnBothServerKinds(t, func(w *world, author *client) {
		copied := w.copyClient(author)
		first := w.startPush(author, 1)
		firstEntry := w.holdRequest(first, isCommitAppend)
		second := w.startPush(copied, 1)
		secondEntry := w.holdRequest(second, isCommitAppend)
		w.intercept = func(r *request) bool {
			isDelayed := isCommitAppend(r) && r.process == first
			if isDelayed {
				w.deliverRequest(r, delivery{delay: 100 * time.Millisecond})
			}
			return isDelayed
		}
		w.deliverRequest(firstEntry, delivery{})
		w.deliverRequest(secondEntry, delivery{delay: 30 * time.Millisecond})
		w.requireStatus(first, bkv.PushSaved)
		w.requireStatus(second, bkv.PushRefused)
	})
}

// An up-to-date push stores the other writer's token with this clone's older head. An entry that expected that token
// would drop the other writer's commit.
func TestStoredTokenOfAnUnfetchedHeadIsNotExpected(t *testing.T) {
	runOnBothServerKinds(t, func(w *world, author *client) {
		w.requireStatus(w.startPush(w.addClone(false), 1), bkv.PushSaved)
		w.requireStatus(w.startCommand(author, "push", pushBranch), bkv.PushUpToDate)
		w.requireStatus(w.startPush(author, 1), bkv.PushRefused)
	})
}

func TestRestoreOfTheFirstServerOverAnEarlyCommitIsNoticed(t *testing.T) {
	runOnBothServerKinds(t, func(w *world, author *client) {
		other, backup := w.addClone(false), w.servers[0].disk.copyFiles()
		w.killsBackgroundSteps = true
		w.requireStatus(w.startPush(author, 1), bkv.PushSaved)
		w.servers[0].replaceDisk(backup, 0)
		w.requireStatus(w.startCommand(other, "commit, push", switchTo(other.branch), w.commitKeys(1), pushBranch), bkv.PushPartial)
		w.killsBackgroundSteps = false
	})
}

// Each fault is injected before each request of a push, on the server of that request.
func TestFaultBeforeEachRequestOfAnEarlyCommit(t *testing.T) {
	const recordsPrefix = "records" // stands for every file of isRecordPath
	restorePrefix := func(prefix string) func(*server, disk) delivery {
		return func(s *server, backup disk) delivery {
			contents := s.disk.copyFiles()
			for name, f := range backup {
				if strings.HasPrefix(trimStore(name), prefix) || (prefix == recordsPrefix && isRecordPath(name)) {
					contents[name] = f
				}
			}
			s.replaceDisk(contents, 0)
			return delivery{}
		}
	}
	faults := map[string]func(*server, disk) delivery{
		"power loss":         func(s *server, _ disk) delivery { s.losePower(s.world.random, 0); return delivery{} },
		"torn append":        func(*server, disk) delivery { return delivery{isTorn: true} },
		"unsynced append":    func(*server, disk) delivery { return delivery{isUnsynced: true} },
		"error reply":        func(*server, disk) delivery { return delivery{isReplyError: true} },
		"restore of lengths": restorePrefix(recordsPrefix),
		"restore of packs":   restorePrefix("packs/"),
		"full restore":       func(s *server, backup disk) delivery { s.replaceDisk(backup, 0); return delivery{} },
	}
	for name, injectFault := range faults {
		for lostPushCount := range 2 {
			t.Run(fmt.Sprintf("%s/lostPushCount=%d", name, lostPushCount), func(t *testing.T) {
				requestIndex := 0
				for injectFaultIntoPush(t, requestIndex, lostPushCount, injectFault) {
					requestIndex++
				}
				if requestIndex < 20 {
					t.Errorf("the push sent %d requests, expected at least 20", requestIndex)
				}
			})
		}
	}
}

// injectFaultIntoPush reports whether a push has a request at requestIndex, and calls injectFault before that. The backup
// lacks lostPushCount saved pushes.
func injectFaultIntoPush(t *testing.T, requestIndex, lostPushCount int, injectFault func(*server, disk) delivery) (isInjected bool) {
	runBeforeEarlyCommit(t, true, func(w *world, author *client) {
		backups := []disk{w.servers[0].disk.copyFiles(), w.servers[1].disk.copyFiles()}
		for range lostPushCount {
			w.requireStatus(w.startPush(author, 1), bkv.PushSaved)
		}
		p, isTarget := w.startPush(author, 2), skipMatches(requestIndex, isAnyRequest)
		isInjected = false
		w.intercept = func(r *request) bool {
			if isInjected || r.process != p || !isTarget(r) {
				return false
			}
			isInjected = true
			w.deliverRequest(r, injectFault(r.server, backups[r.server.index]))
			return true
		}
		w.waitForExit(p)
	})
	return isInjected
}
