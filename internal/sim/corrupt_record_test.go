package sim

import (
	"slices"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
)

// recordedPush is a saved push to the shared branch, with the range of its entries in the branch's record on each server.
type recordedPush struct {
	lab          *client
	commit       object.Hash
	starts, ends []int
}

// raceHistory is a sequence of saved and refused pushes to the shared branch.
type raceHistory struct {
	*world
	saved   []recordedPush
	refused []object.Hash
	// winnerIndexes are those of saved that have won a race.
	winnerIndexes []int
}

// runCorruptRecordSchedule adds races on the shared branch to a random history. Every server then loses the entries of a winner,
// and of other pushes, so that the entry of a refused push follows the one on which it is based.
func runCorruptRecordSchedule(w *world) {
	w.setUpSchedule()
	if w.drawBool(0.5) {
		w.runWorkload(slices.Clone(w.clients))
	}
	w.checkRecovery()
	h := &raceHistory{world: w}
	h.savePush(w.addClone(false))
	for stepCount := 1 + w.random.IntN(4); stepCount > 0 || len(h.refused) == 0; stepCount-- {
		switch w.random.IntN(6) {
		case 0, 1, 2:
			h.runRace()
		case 3:
			h.savePush(w.addClone(false))
		default:
			w.runCommand(h.saved[0].lab, "repair or maintain", drawElement(w, runCompleteUpkeep, repairRemote(true)))
		}
	}
	operator := h.saved[0].lab
	w.pushOwnBranch(operator)
	w.pushOwnBranch(operator) // its entry quotes a position behind every gap
	w.runUntilIdle()
	w.killsBackgroundSteps = true
	h.corruptRecords()
	w.stopFaults()
	if w.waitForExit(w.startCommand(operator, "repair", repairRemote(false))).err != nil { // the entry of a part may be lost
		err := w.repairInClones(slices.DeleteFunc(w.listClones(), func(c *client) bool { return c.isLazy }))
		w.require(err == nil, "liveness: the repair fails in the last clone: %v", err)
	}
	h.checkSharedBranch("after the repair", h.saved[:1])
	for _, push := range h.saved {
		w.runCommand(push.lab, "fetch", func(p *process, r *bkv.Repository) error {
			_, err := r.Fetch(p.ctx, bkv.FetchOptions{}) // only the last fetch must see every saved push
			return err
		})
	}
	h.checkSharedBranch("after the fetches", h.saved)
}

func (h *raceHistory) listRecordLengths() (lengths []int) {
	for _, s := range h.servers {
		lengths = append(lengths, len(s.disk.getData(s.auditor.getHeadPath(sharedRef))))
	}
	return lengths
}

func (h *raceHistory) savePush(lab *client) {
	starts := h.listRecordLengths()
	h.requireStatus(h.startCommand(lab, "commit, push", switchTo(sharedBranch), h.commitKeys(1), pushBranch), bkv.PushSaved)
	h.saved = append(h.saved, recordedPush{lab, h.servers[0].getDurableHead(sharedRef), starts, h.listRecordLengths()})
}

// runRace saves a push just before the entry of another one, which may also create a tag.
func (h *raceHistory) runRace() {
	h.runUntilIdle()
	winner, loser := h.addClone(false), h.addClone(false)
	h.runCommand(loser, "commit", switchTo(sharedBranch), h.commitKeys(1))
	h.refused = append(h.refused, h.getLastCommit().commit)
	p := h.startCommand(loser, "push", drawElement(h.world, []step{pushBranch}, []step{createTag, pushEverything})...)
	held := h.holdRequest(p, func(r *request) bool { return r.server.auditor.movesRef(r, sharedRef) })
	h.pauseProcess(p, h.retryTimeout/2)
	h.winnerIndexes = append(h.winnerIndexes, len(h.saved))
	h.savePush(winner)
	h.deliverRequest(held, delivery{})
	h.requireStatus(p, bkv.PushRefused)
}

// corruptRecords zeroes the entries of up to three saved pushes on each server, and sometimes a further range. The second server
// may get an empty disk instead.
func (h *raceHistory) corruptRecords() {
	h.countEvent("fault: corrupt record on every server")
	lost := []recordedPush{h.saved[drawElement(h.world, h.winnerIndexes...)]}
	for range h.random.IntN(3) {
		lost = append(lost, drawElement(h.world, h.saved[1:]...))
	}
	for _, s := range h.servers {
		contents := s.disk.copyFiles()
		record := contents.getData(s.auditor.getHeadPath(sharedRef))
		for _, push := range lost {
			clear(record[push.starts[s.index]:push.ends[s.index]])
		}
		if first, end := h.saved[0].ends[s.index], h.saved[len(h.saved)-1].ends[s.index]; h.drawBool(0.3) {
			start := first + h.random.IntN(end-first)
			clear(record[start:min(start+h.random.IntN(512), end)])
		}
		if s.index == 1 && h.drawBool(0.5) {
			contents = newDisk()
		}
		s.hasHadBitRot = true
		h.restoreServer(s, contents)
	}
}

// checkSharedBranch requires that the shared branch of each server has no refused commit, and the commit of each of expected.
func (h *raceHistory) checkSharedBranch(stage string, expected []recordedPush) {
	for _, s := range h.servers {
		var head object.Hash
		reader := h.addClient()
		reader.urls, reader.isLazy = []string{s.url}, true
		h.requireSuccess(h.startProcess(reader, "ls-remote", func(p *process) error {
			listing, err := bkv.ListRemote(p.ctx, reader.urls, p.options.Remote)
			for _, branch := range listing.Branches {
				if branch.Name == sharedBranch {
					head = branch.Commit
				}
			}
			return p.acceptPartial(err)
		}))
		for _, commit := range h.refused {
			h.require(!h.history.containsCommit(head, commit), "promise 3: %s, %s has the refused commit %.8s on server%d", stage, sharedRef, commit, s.index)
		}
		for _, push := range expected {
			h.require(h.history.containsCommit(head, push.commit), "promise 1: %s, %s lacks the saved commit %.8s on server%d", stage, sharedRef, push.commit, s.index)
		}
	}
}
