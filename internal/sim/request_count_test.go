package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

func TestRoundTripCounts(t *testing.T) {
	runBeforeEarlyCommit(t, true, func(w *world, author *client) {
		w.killsBackgroundSteps = true
		expectCounts := func(name string, p *process, roundTripCount, syncedCount int) {
			var syncedCounts [2]int
			w.interceptSync = func(r *request) bool {
				syncedCounts[r.server.index]++
				return false
			}
			actual := w.runInLockstep(p, deliverPromptly)
			if w.interceptSync = nil; actual.roundTripCount != roundTripCount || syncedCounts != [2]int{syncedCount, syncedCount} {
				t.Errorf("%s: %+v with %v fsyncs, expected %d round trips and %d fsyncs", name, actual, syncedCounts, roundTripCount, syncedCount)
			}
		}
		expectCounts("push", w.startPush(author, 1), 4, 3)
		expectCounts("sync of a new commit", w.startCommand(author, "sync", w.commitKeys(1), syncBranch), 4, 3)
		expectCounts("idle sync", w.startCommand(author, "sync", syncBranch), 2, 0)
		other := w.addClone(false)
		w.pushOwnBranch(other)
		w.runCommand(other, "maintain", runCompleteUpkeep)
		expectCounts("idle sync after maintenance", w.startCommand(author, "sync", syncBranch), 2, 0)
		expectCounts("push after maintenance", w.startPush(author, 1), 4, 3)
		w.runCommand(author, "switch", switchTo(author.branch))
		expectCounts("first push of a branch", w.startPush(author, 1), 4, 4) // with a barrier
		expectCounts("second push of a branch", w.startPush(author, 1), 4, 3)
		w.killsBackgroundSteps = false
	})
}

// The login of the new connection is not counted.
func TestRoundTripCountAfterAResetDuringAnAppend(t *testing.T) {
	for serverIndex := range 2 {
		for pathPart, limit := range map[string]int{".data": 5, "/heads/": 6} {
			runBeforeEarlyCommit(t, true, func(w *world, author *client) {
				isReset := false
				counts := w.runInLockstep(w.startPush(author, 1), func(r *request) delivery {
					isTarget := !isReset && matchServer(serverIndex, matchRequest(operationAppend, pathPart))(r)
					isReset = isReset || isTarget
					return delivery{isTorn: isTarget}
				})
				if !isReset || counts.roundTripCount > limit {
					t.Errorf("reset at %s of server%d: %+v, expected at most %d round trips", pathPart, serverIndex, counts, limit)
				}
			})
		}
	}
}

func TestReadBackOfAPushDoesNotGrowWithItsParts(t *testing.T) {
	const partCount, maxReadCount = 300, 400
	runDirected(t, 1, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		p := w.startPushOfParts(lab, partCount)
		entry := w.holdRequest(p, isCommitAppend)
		readCount := w.countRequests(matchRequest(operationRead, "packs/"), func() { w.deliverRequest(entry, delivery{}) })
		w.requireStatus(p, bkv.PushSaved)
		w.require(readCount <= maxReadCount, "the entry is followed by %d reads, expected at most %d", readCount, maxReadCount)
		w.killsBackgroundSteps = false
	})
}

// In the second round, every offer descends from the previous head, which is therefore no parent of the merge.
func TestLazyFetchOfCombinedSyncsReadsFewHeaders(t *testing.T) {
	const syncCount, maxReadCount = 32, 12
	runDirected(t, 2, func(w *world, _ *client) {
		reader, writers := w.addClone(true), w.addClones(syncCount)
		for range 2 {
			for _, p := range w.startSyncs(writers) {
				w.requireStatus(p, bkv.PushSaved)
			}
			w.runUntilIdle()
			readCount := w.countRequests(matchRequest(operationRead, "packs/"), func() { w.runCommand(reader, "fetch", fetchEverything) })
			w.require(readCount <= maxReadCount, "the fetch read packs %d times, expected at most %d", readCount, maxReadCount)
		}
	})
}

// countRequests runs script until the world is idle, and returns the number of matching requests.
func (w *world) countRequests(matches matcher, script func()) (count int) {
	w.intercept = func(r *request) bool {
		if matches(r) {
			count++
		}
		return false
	}
	script()
	w.runUntilIdle()
	w.intercept = nil
	return count
}

// requestCounts describes the requests of one process.
type requestCounts struct {
	roundTripCount int
	// appendCounts and requestCounts are by server.
	appendCounts, requestCounts [2]int
}

// runInLockstep runs p to its end in lockstep: it holds requests until p waits for replies, and then delivers them all.
// plan returns the delivery of each.
func (w *world) runInLockstep(p *process, plan func(*request) delivery) (counts requestCounts) {
	for _, s := range w.servers {
		s.latency, s.syncLatency = 100*time.Microsecond, 100*time.Microsecond
	}
	var held []*request
	w.intercept = func(r *request) bool {
		if r.process != p {
			return false
		}
		counts.requestCounts[r.server.index]++
		if r.operation == operationAppend {
			counts.appendCounts[r.server.index]++
		}
		isPipelined := r.session != nil
		if !isPipelined {
			held = append(held, r)
		}
		return !isPipelined
	}
	for w.runFor(10 * time.Millisecond); !p.isFinished; w.runFor(10 * time.Millisecond) {
		round := held
		held = nil
		for _, r := range round {
			w.deliverRequest(r, plan(r))
		}
		counts.roundTripCount += min(len(round), 1)
	}
	w.intercept = nil
	w.requireSuccess(p)
	return counts
}

func deliverPromptly(*request) delivery { return delivery{} }
