package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
)

// decodeItem returns the item that r appends to an offers file, or zero for any other request.
func decodeItem(r *request) commitlog.Item {
	if matchRequest(operationAppend, "/offers/")(r) {
		for _, item := range commitlog.IterateItems(r.data) {
			return item
		}
	}
	return commitlog.Item{}
}

func matchItem(kind commitlog.ItemKind) matcher {
	return func(r *request) bool { return decodeItem(r).Kind == kind }
}

func (w *world) holdOffer(p *process) *request {
	return w.holdRequest(p, matchItem(commitlog.ItemOffer))
}

// startLeader returns a sync of leader that has lost a race against the push of steps by winner, and has sent its offer.
func (w *world) startLeader(leader, winner *client, steps ...step) *process {
	p := w.startSyncs([]*client{leader})[0]
	w.loseRace(p, winner, steps...)
	w.deliverRequest(w.holdOffer(p), delivery{})
	return p
}

func TestWritersOfOneBranchNeedALinearNumberOfEntries(t *testing.T) {
	const writerCount = 16
	runDirected(t, 2, func(w *world, _ *client) {
		for range writerCount {
			w.addClone(false)
		}
		entryCount := w.countRequests(matchServer(0, isCommitAppend), func() {
			for _, p := range w.startSyncs(w.clients[1:]) {
				w.requireStatus(p, bkv.PushSaved)
			}
		})
		w.require(entryCount <= 4*writerCount, "%d writers appended %d entries", writerCount, entryCount)
	})
}

// The next sync of the clone may append to the pack of the killed one, whose request lands before or after its own.
func TestLateWriteOfAKilledLeaderDamagesNothing(t *testing.T) {
	for _, landsFirst := range []bool{false, true} {
		forEachRequest(t, 1, (*request).isWrite, func(w *world, winner *client, hold func(*process) *request) {
			leader := w.addClone(false)
			p := w.startLeader(leader, winner, w.commitKeys(1))
			late := hold(p)
			if late == nil {
				return
			}
			if w.killProcess(p); landsFirst {
				w.deliverRequest(late, delivery{})
			}
			w.runUntilIdle()
			if w.requireStatus(w.startSyncs([]*client{leader})[0], bkv.PushSaved); !landsFirst {
				w.deliverRequest(late, delivery{})
			}
			w.runUntilIdle()
			w.requireServed(late.server, w.getLastCommit())
		})
	}
}

// The leader is killed before its entry on the second server, if there is one.
func TestLeaderRestoresAMergeThatOnlyOneServerHad(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		for _, isLazy := range []bool{false, true} {
			runDirected(t, serverCount, func(w *world, winner *client) {
				leader := w.addClone(isLazy)
				entry := w.holdRequest(w.startLeader(leader, winner, w.commitKeys(1)), isCommitAppend)
				w.killProcess(entry.process)
				w.deliverRequest(entry, delivery{})
				w.requireMergeRestored(entry.server, leader)
			})
		}
	}
}

// No clone has fetched the leader's merge when every server loses the data of every pack.
func TestLeadersMergeIsRestoredAfterALossOnEveryServer(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		for _, isLazy := range []bool{false, true} {
			runDirected(t, serverCount, func(w *world, winner *client) {
				leader := w.addClone(isLazy)
				w.requireStatus(w.startLeader(leader, winner, w.commitKeys(1)), bkv.PushSaved)
				merged := w.servers[0].getDurableHead(sharedRef)
				for _, s := range w.servers {
					s.zeroDataFiles()
				}
				w.loseClientPower(leader)
				w.requireCorruption(w.startCommand(winner, "repair", repairRemote(false)))
				w.runCommand(leader, "repair, verify", repairRemote(false), verifyRemote)
				for _, s := range w.servers {
					head := s.getDurableHead(sharedRef)
					w.require(head == merged, "%s is at %s, expected the merge %s", sharedRef, head, merged)
				}
				w.runCommand(leader, "pull, verify", pullBranches(""), verifyClone)
			})
		}
	}
}

// Neither commit was saved, so maintenance returns the server to service without them, and the next sync of each author pushes them again.
func TestSyncsRestoreAMergeWhoseParentIsInAnotherClone(t *testing.T) {
	runDirected(t, 2, func(w *world, winner *client) {
		leader, merged := w.loseMergeAndParent(winner)
		w.runCommand(leader, "maintenance step, status", runUpkeepStep, requireHealthyServers)
		for _, c := range []*client{winner, leader} {
			w.runCommand(c, "sync", syncBranch)
		}
		w.runCommand(leader, "verify", verifyRemote)
		w.require(w.servers[0].holdsHead(merged) && w.servers[1].holdsHead(merged), "the merge is not on both servers")
	})
}

// The leader's first download is delayed until the other syncs have made their offers.
func TestLeaderMergesLateOffersAndStartsMaintenance(t *testing.T) {
	runDirected(t, 2, func(w *world, winner *client) {
		s, followers := w.servers[0], w.addClones(24)
		leader := w.startLeader(w.addClone(false), winner, w.commitKeys(1))
		w.deliverRequest(w.holdRequest(leader, matchRequest(operationRead, getDataFileName(s.getHeadAddress(sharedRef)))), delivery{})
		w.pauseProcess(leader, 400*time.Millisecond)
		moveCount := w.countMoves(s, append(w.startSyncs(followers), leader))
		w.require(moveCount == 1, "the branch moved %d times, expected 1", moveCount)
		w.runUntilIdle()
		w.require(s.getStoreView().readFile("buckets/catalog") != nil, "no maintenance step has written the catalog")
	})
}

func TestConflictWithAnOfferThatIsAlsoAHeadEndsTheSync(t *testing.T) {
	runSyncWorld(t, 0, func(w *world, first *client) {
		author, leader := w.addClone(false), w.addClone(false)
		// The author loses a race on the first server, and is killed after its offer.
		w.refuseConnections(first, w.servers[1])
		authorSync := w.startCommand(author, "sync", commitValue("key", "author"), syncBranch)
		held := w.holdRequest(authorSync, isCommitAppend)
		w.pauseProcess(authorSync, 2*time.Second)
		w.requireStatus(w.startPush(first, 1), bkv.PushPartial)
		w.deliverRequest(held, delivery{})
		w.deliverRequest(w.holdOffer(authorSync), delivery{})
		w.killProcess(authorSync)
		// While the leader is paused, the offer also becomes the head of the second server.
		leaderSync := w.startCommand(leader, "sync", commitValue("key", "leader"), expectSyncError(bkv.MergeOptions{}, bkv.ErrConflict))
		w.deliverRequest(w.holdOffer(leaderSync), delivery{})
		w.pauseProcess(leaderSync, 2*time.Second)
		w.refuseConnections(author, w.servers[0])
		w.requireStatus(w.startCommand(author, "push", pushBranch), bkv.PushPartial)
		w.requireSuccess(leaderSync)
	})
}

// Only a leader reads the slices of other syncs before its own offer is merged. Its slow reads exceed the takeover delays of all others.
func TestSlowMergeHasFewLeaders(t *testing.T) {
	const syncCount, maxLeaderCount = 24, 5
	runSyncWorld(t, 0, func(w *world, _ *client) {
		for range syncCount {
			w.addClone(false)
		}
		offers, leaders := map[*process]commitlog.Item{}, map[*process]bool{}
		w.intercept = func(r *request) bool {
			if item := decodeItem(r); item.Kind == commitlog.ItemOffer {
				offers[r.process] = item
			}
			own, hasOffer := offers[r.process]
			isDelayed := hasOffer && matchRequest(operationRead, "packs/")(r) && !w.servers[0].holdsHead(savedHead{sharedRef, own.Head})
			if isDelayed {
				leaders[r.process] = true
				w.deliverRequest(r, delivery{delay: 3 * time.Second})
			}
			return isDelayed
		}
		for _, p := range w.startSyncs(w.clients[1:]) {
			w.requireStatus(p, bkv.PushSaved)
		}
		w.require(len(leaders) > 0 && len(leaders) <= maxLeaderCount, "%d syncs were leaders, expected 1 to %d", len(leaders), maxLeaderCount)
	})
}

// The leader's slow reads of the winner's slice are part of its merge.
func TestLeaderStopsOnceAnotherHasMergedItsCommit(t *testing.T) {
	runSyncWorld(t, 0, func(w *world, winner *client) {
		followers, value := w.addClones(2), make([]byte, 100<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		leader := w.startLeader(w.addClone(false), winner, commitValue("large", string(value)))
		isWinnersData, delayedCount := matchRequest(operationRead, getDataFileName(w.servers[0].getHeadAddress(sharedRef))), 0
		w.intercept = func(r *request) bool {
			isDelayed := r.process == leader && isWinnersData(r)
			if isDelayed {
				delayedCount++
				w.deliverRequest(r, delivery{delay: 8 * time.Second})
			}
			return isDelayed
		}
		w.runUntil("the leader's download", func() bool { return delayedCount > 0 })
		w.requireSavedWithin(4*time.Second, append(w.startSyncs(followers), leader))
	})
}

// The stored rules would merge the author's edit, which is a conflict under its own.
func TestOfferIsNotMergedUnderOtherRules(t *testing.T) {
	runSyncWorld(t, 0, func(w *world, first *client) {
		w.runCommand(first, "commit, push", commitValue(bkv.RulesKey, logRules), commitValue("shared.log", "start\n"), pushBranch)
		others := w.addClones(6)
		author := w.startCommand(w.addClone(false), "commit, sync", commitValue("private", "1"),
			commitValue("shared.log", "start\nauthor\n"), syncWithRules("", bkv.ErrConflict))
		w.loseRace(author, first, commitValue("shared.log", "start\nwinner\n"))
		w.deliverRequest(w.holdOffer(author), delivery{})
		w.pauseProcess(author, 5*time.Second)
		w.requireSavedWithin(4*time.Second, w.startSyncs(others))
		w.requireSuccess(author)
		w.requireAbsent("private")
	})
}

// The receipt that rejects the offer is lost. The winner then reverts its edit, so that a leader could merge the offer without a conflict.
func TestSyncThatReportsAConflictHasCancelledItsOffer(t *testing.T) {
	runSyncWorld(t, 0, func(w *world, winner *client) {
		w.runCommand(winner, "commit, push", commitValue("disputed", "base"), pushBranch)
		others := w.addClones(3)
		author := w.startCommand(w.addClone(false), "commit, sync", commitValue("private", "1"), commitValue("disputed", "author"),
			expectSyncError(bkv.MergeOptions{}, bkv.ErrConflict))
		w.loseRace(author, winner, commitValue("disputed", "winner"))
		w.deliverRequest(w.holdOffer(author), delivery{})
		isRejection := func(r *request) bool { return len(decodeItem(r).Rejected) > 0 }
		w.deliverRequest(w.holdRequest(author, isRejection), delivery{isDropped: true})
		w.requireSuccess(author)
		w.runCommand(winner, "commit, push", commitValue("disputed", "base"), pushBranch)
		w.requireSavedWithin(time.Minute, w.startSyncs(others))
		w.requireAbsent("private")
	})
}

// killLeaderAtItsEntry leaves the claimed offer of a dead leader as the oldest one.
func (w *world) killLeaderAtItsEntry(winner *client) {
	w.killProcess(w.holdRequest(w.startLeader(w.addClone(false), winner, w.commitKeys(1)), isCommitAppend).process)
}

// The second sync is killed while it takes over.
func TestTakeoverWorksAfterTheServerClockHasStopped(t *testing.T) {
	runSyncWorld(t, 0, func(w *world, winner *client) {
		clients := w.addClones(2)
		w.killLeaderAtItsEntry(winner)
		w.servers[0].stopFileTimes()
		claim := w.holdRequest(w.startSyncs(clients[:1])[0], matchItem(commitlog.ItemClaim))
		w.deliverRequest(claim, delivery{})
		w.killProcess(claim.process)
		w.requireSavedWithin(15*time.Second, w.startSyncs(clients[1:]))
	})
}

func TestTakeoverDoesNotWaitForAHungOfferServer(t *testing.T) {
	for _, kind := range []commitlog.ItemKind{commitlog.ItemOffer, commitlog.ItemHeartbeat, commitlog.ItemClaim} {
		runSyncWorld(t, 0, func(w *world, winner *client) {
			w.retryTimeout = 30 * time.Second
			clients := w.addClones(1)
			w.killLeaderAtItsEntry(winner)
			w.checkHangDuringRequest(w.startSyncs(clients)[0], matchItem(kind))
		})
	}
}

func TestPushOfANewCloneWaitsForNoLeaderThatWasKilledLongAgo(t *testing.T) {
	runDirected(t, 2, func(w *world, winner *client) {
		p := w.startCommand(w.addClone(false), "commit, sync", w.commitKeys(1), syncBranch)
		w.loseRace(p, winner, w.commitKeys(1))
		w.holdRequest(p, isCommitAppend)
		w.killProcess(p)
		w.runFor(2 * time.Minute)
		lab := w.addClone(false)
		w.requireSavedWithin(2*time.Second, []*process{w.startPush(lab, 1)})
	})
}
