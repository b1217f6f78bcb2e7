package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// A record with a changed byte usually still decodes, to an object with another hash.
func TestLazyCloneDetectsACorruptReplyForAProvisionalSlice(t *testing.T) {
	const offsetCount = 8
	for offsetIndex := range int64(offsetCount) {
		forEachRequest(t, 1, matchRequest(operationRead, "/packs/"), func(w *world, lab *client, hold func(*process) *request) {
			reader, recoverer := w.addClone(true), w.addClone(false)
			entry := w.abandonUnsyncedEntry(lab, 3)
			p := w.startCommand(reader, "pull, read", pullBranches(sharedBranch), readValues(1))
			if read := hold(p); read != nil {
				result := read.server.applyRequest(read)
				result.data[int64(len(result.data))*offsetIndex/offsetCount] ^= 1
				w.sendReply(read, delivery{}, result)
			}
			w.requireSuccess(p)
			entry.server.losePower(nil, 0)
			w.runCommand(recoverer, "remote gc", collectGarbage)
			w.runCommand(reader, "sync, read", w.commitKeys(1), syncBranch, readValues(1))
		})
	}
}

// forEachPowerLossDuring runs command while the first server has an unsynced entry. Before each request in turn, losePower
// changes that entry's bytes.
func forEachPowerLossDuring(t *testing.T, serverCount int, command step, losePower func(w *world, entry *request, other *client)) {
	forEachRequest(t, serverCount, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
		reader, other := w.addClone(false), w.addClone(false)
		entry := w.abandonUnsyncedEntry(lab, 1)
		p := w.startCommand(reader, "read", command)
		if held := hold(p); held != nil && entry.file.durableLength < entry.endOffset {
			w.runWhilePaused(p, func() { losePower(w, entry, other) })
			w.deliverRequest(held, delivery{})
		} else if held != nil {
			w.deliverRequest(held, delivery{}) // the command has synced the entry
		}
		w.requireSuccess(p)
	})
}

// The power loss keeps the last bytes of the unsynced entry, so the next read seems to continue it.
func TestAuditReadsProvisionalRecordsAgainBeforeItReportsALoss(t *testing.T) {
	forEachPowerLossDuring(t, 2, verifyRemote, func(w *world, entry *request, other *client) {
		clear(entry.file.data[entry.file.durableLength : entry.endOffset-2*anchorSize])
		entry.file.durableLength = len(entry.file.data)
		entry.server.losePower(nil, 0)
		w.requireStatus(w.startPush(other, 1), bkv.PushSaved)
	})
}

func TestVerifyAcceptsAPowerLossThatShortensTheLastEntry(t *testing.T) {
	forEachPowerLossDuring(t, 1, verifyRemote, func(_ *world, entry *request, _ *client) {
		entry.file.durableLength = entry.endOffset - 1
		entry.server.losePower(nil, 0)
		entry.file.data = append(entry.file.data, entry.data[:10]...) // the start of another append
	})
}

func TestVerifyAcceptsAnEntryThatIsAppendedAgainAfterAPowerLoss(t *testing.T) {
	forEachPowerLossDuring(t, 1, verifyRemote, func(w *world, entry *request, _ *client) {
		entry.server.losePower(nil, 0)
		// One request of the command finds the record without the entry.
		w.scheduleEvent(time.Second, func() { entry.file.data = append(entry.file.data, entry.data...) })
	})
}

// After a new epoch, the reader must find its own head in the history of the provisional one.
func TestSearchForLostHeadsAcceptsAnEntryThatVanishes(t *testing.T) {
	for name, command := range map[string]step{"verify": verifyRemote, "remote status": requireHealthyRemote} {
		t.Run(name, func(t *testing.T) {
			forEachRequest(t, 1, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
				reader, recoverer := w.addClone(false), w.addClone(false)
				w.runCommand(recoverer, "repair --admit", runRepair(bkv.RepairOptions{Admit: true}))
				entry := w.abandonUnsyncedEntry(lab, 3)
				p := w.startCommand(reader, name, command)
				if held := hold(p); held != nil {
					w.runWhilePaused(p, func() {
						entry.server.losePower(nil, 0)
						w.runCommand(recoverer, "remote gc", collectGarbage)
					})
					w.deliverRequest(held, delivery{})
				}
				w.requireSuccess(p)
			})
		})
	}
}

func TestPowerLossOfTheOnlyReachableServerIsNoLossOfData(t *testing.T) {
	for _, hasLaterPush := range []bool{false, true} {
		runDirected(t, 2, func(w *world, first *client) {
			reader, maintainer, second := w.addClone(false), w.addClone(false), w.servers[1]
			p := w.startPush(first, 1)
			w.landUnsynced(w.holdRequest(p, matchServer(1, isCommitAppend)))
			w.killProcess(p)
			w.runCommand(reader, "fetch", fetchEverything)
			second.losePower(nil, 0)
			w.require(!second.holdsHead(w.getLastCommit()), "the entry has survived the power loss")
			if hasLaterPush {
				w.expireLocks()
				w.runCommand(maintainer, "commit, sync", w.commitKeys(1), syncBranch)
				w.runCommand(maintainer, "maintain", runCompleteUpkeep)
			}
			w.refuseConnections(reader, w.servers[0])
			err := w.waitForExit(w.startCommand(reader, "fetch", fetchEverything)).err
			w.require(err == nil || errors.Is(err, bkv.ErrPartial), "the fetch ended with %v", err)
		})
	}
}

// The writer of the second entry must sync the first, so that a power loss cannot remove only that one.
func TestPowerLossBetweenTwoUnsyncedEntriesIsNoLoss(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		reader := w.addClone(false)
		first := w.abandonUnsyncedEntry(lab, 1)
		w.abandonUnsyncedEntry(lab, 1)
		w.runCommand(reader, "pull", pullBranches(sharedBranch))
		w.require(first.file.durableLength >= first.endOffset, "an entry follows an unsynced one, which a power loss could zero")
		first.server.losePower(nil, 0)
		w.pushOwnBranch(reader)
		w.runCommand(reader, "fetch, verify", fetchEverything, verifyRemote)
	})
}

// startCollection starts `remote gc` after an abandoned upload, so that it raises the collection count.
func (w *world) startCollection() *process {
	w.abandonPush(w.addClone(false))
	return w.startCommand(w.addClone(true), "remote gc", collectGarbage)
}

// A power loss keeps the push's entry, and removes the snapshot under which it was sent.
func TestPushSurvivesTheLossOfAnUnsyncedSnapshot(t *testing.T) {
	isSnapshot := func(r *request) bool { return isServiceAppend(r) && len(r.data) > 2*windowSize }
	forEachRequest(t, 1, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
		s, collection := w.servers[0], w.startCollection()
		snapshot := w.holdRequest(collection, isSnapshot)
		w.killProcess(collection)
		p := w.startPush(lab, 1)
		held := hold(p)
		if held == nil {
			return
		}
		w.landUnsynced(snapshot)
		w.deliverRequest(held, delivery{})
		w.requireStatus(p, bkv.PushSaved)
		s.losePower(nil, 0)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.runCommand(lab, "verify, status", verifyRemote, requireHealthyServers)
	})
}
