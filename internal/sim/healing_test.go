package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
)

// maxHealingRoundCount bounds the rounds of runHealing. Each has twice the maintenance steps of the one
// before, as a step scrubs for only a second.
const maxHealingRoundCount = 8

// checkHealing requires that work goes on against an intact server, and that the servers come to hold
// verified copies of everything, also after the requests from before a restore have landed (I8, I9).
func (w *world) checkHealing() {
	var healers []*client
	if w.hasIntactServer() {
		healers = []*client{w.addHealer(w.drawBool(0.3) && !w.hasOnlyFullClones)}
	}
	if clones := w.listClones(); w.hasLostData() && len(clones) > 0 && w.drawBool(0.25) {
		w.checkRepairResult(drawElement(w, clones...))
	}
	if len(w.servers) == 2 && len(healers) > 0 && w.drawBool(0.5) {
		w.checkMaintenanceAlone(healers[0])
	}
	w.healServers(healers)
	if len(healers) > 0 {
		w.checkRedundancy() // before the authors' clones can push anything back
	}

	// A late request, or a clone that has seen what the servers now lack, may show a loss for the first time.
	w.runUntilIdle()
	if w.hasLostData() {
		for _, c := range w.listClones() {
			w.waitForExit(w.startCommand(c, "fetch", fetchEverything))
			if slices.ContainsFunc(w.servers, isLossUnnoticed) {
				w.waitForExit(w.startCommand(c, "sync all branches", syncAllBranches)) // only a push of a ref finds the loss of a barrier
			}
		}
		w.runUntilIdle()
	}
	if len(healers) == 0 || w.findDefect(healers[0]) != nil {
		w.healServers(healers)
	}
	w.checkRedundancy()
	for _, s := range w.servers {
		s.auditor.checkHealed()
		s.hasLostData = false
	}
	if len(w.servers) == 2 && len(healers) > 0 && w.drawBool(0.2) {
		w.destroyServer(drawElement(w, w.servers...))
	}
}

// checkMaintenanceAlone requires that the steps of healer make the pair whole, unless the status reports missing commits. No verify
// or sync has shown healer any damage, so the scrub must find it.
func (w *world) checkMaintenanceAlone(healer *client) {
	w.runUntilIdle()
	for range 4 {
		if w.needsAdmission() {
			w.runCommand(healer, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		}
		w.waitForDuePasses()
		w.waitForExit(w.startCommand(healer, "maintenance step", runUpkeepStep))
	}
	if !w.lacksCommits(healer) {
		defect := w.findDefect(healer)
		w.require(defect == nil, "liveness: maintenance alone has not healed the pair: %v", defect)
		w.countEvent("recovery: healed by maintenance alone")
	}
}

func isLossUnnoticed(s *server) bool { return s.hasLostData && !s.auditor.wasFlaggedAfterLoss() }

// checkRepairResult runs a full repair in c. If that succeeds, so must verify.
func (w *world) checkRepairResult(c *client) {
	w.runUntilIdle() // a late request could cause another loss between the two commands
	if w.waitForExit(w.startCommand(c, "repair", repairRemote(false))).err != nil {
		return
	}
	w.countEvent("recovery: repair verified")
	err := w.waitForExit(w.startCommand(c, "verify", verifyRemote)).err
	w.require(err == nil, "I9: the repair in %s has succeeded, and verify fails: %v", c.name, err)
}

// addHealer returns a new clone, which knows nothing of what was lost, after it has pushed.
func (w *world) addHealer(isLazy bool) *client {
	c := w.addClient()
	c.isLazy, c.forbidsPartial = isLazy, true
	steps := []step{switchTo(c.branch), w.commitKeys(1), pushBranch}
	if !c.isLazy {
		steps = slices.Insert(steps, 0, readValues(3))
	}
	p := w.waitForExit(w.startCommand(c, "clone, read, push", steps...))
	isPushed := p.status == bkv.PushSaved || p.status == bkv.PushPartial
	w.require(isPushed, "liveness: %s failed although one server is intact: %v", p.name, p.err)
	return c
}

// healServers lets healers, and if necessary all clones, sync and run maintenance until the servers are whole.
func (w *world) healServers(healers []*client) {
	if len(w.servers) == 1 {
		w.repairManually() // only its clones can tell what a single server has lost
		return
	}
	if len(healers) > 0 && w.runHealing(healers) {
		w.countEvent("recovery: healed by a new clone")
		return
	}
	if w.runHealing(w.listClones()) {
		w.countEvent("recovery: healed with the objects of other clones")
		return
	}
	hasCorruptClone := slices.ContainsFunc(w.clients, func(c *client) bool { return c.hasCorruptObjects })
	w.require(hasCorruptClone || !w.hasIntactServer(),
		"liveness: a server lacks commits, although the other server and every clone are intact")
	w.repairManually()
}

func (w *world) listClones() []*client {
	return slices.DeleteFunc(slices.Clone(w.clients), func(c *client) bool { return !c.isCloned })
}

// runHealing reports whether the syncs and maintenance steps of healers make the pair whole. They may fail
// only because a server needs commits that neither they nor the other server have.
func (w *world) runHealing(healers []*client) bool {
	var defect error
	for round := range maxHealingRoundCount {
		if w.needsAdmission() {
			w.countEvent("recovery: empty disk admitted")
			w.runCommand(healers[0], "repair --start", runRepair(bkv.RepairOptions{Start: true}))
			w.require(!w.needsAdmission(), "liveness: a server needs a second admission")
		}
		for _, c := range healers {
			w.waitForExit(w.startCommand(c, "sync", syncBranch))
			// With short steps, another clone's series can hold the lease for longer than all the steps of c last.
			w.runUntil("background maintenance", func() bool { return w.isIdle(c) && (w.sizes.MaxStepDuration == 0 || len(w.processes) == 0) })
			for range 1 << round {
				w.waitForExit(w.startCommand(c, "maintenance step", runUpkeepStep))
			}
		}
		if defect = w.findDefect(healers[0]); defect == nil {
			return true
		}
		if round >= len(healers) && w.lacksCommits(healers[0]) {
			return false
		}
	}
	w.require(w.lacksCommits(healers[0]), "liveness: the pair has not healed: %v", defect)
	return false
}

func (w *world) needsAdmission() bool {
	return slices.ContainsFunc(w.servers, func(s *server) bool { return s.auditor.needsAdmission() })
}

// findDefect returns why the servers are not verified copies of each other, or nil. Only a sync of its
// branch merges a split, so that is no defect if each server has both heads.
func (w *world) findDefect(verifier *client) error {
	if err := w.waitForExit(w.startCommand(verifier, "verify", verifyRemote)).err; err != nil {
		return err
	}
	w.writeBackRecords()
	first, last := w.servers[0].auditor.getDurableHeads(), w.servers[len(w.servers)-1].auditor.getDurableHeads()
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(first)), slices.Sorted(maps.Keys(last))) {
		switch firstHead, lastHead := first[name], last[name]; {
		case firstHead == lastHead:
		case !w.isSplit(name):
			return fmt.Errorf("%s is at %.8s on server0 and at %.8s on server1", name, firstHead, lastHead)
		case !w.servers[0].reachesCommit(lastHead) || !w.servers[1].reachesCommit(firstHead):
			return fmt.Errorf("%s is split, and only one server has a ref for %.8s or %.8s", name, firstHead, lastHead)
		}
	}
	return nil
}

// isSplit reports whether both servers have the ref name, and neither can move it to the other's head.
func (w *world) isSplit(name string) bool {
	first, last := w.servers[0].getDurableHead(name), w.servers[len(w.servers)-1].getDurableHead(name)
	if first.IsZero() || last.IsZero() {
		return false
	}
	return !w.history.includesHead(first, savedHead{name, last}) && !w.history.includesHead(last, savedHead{name, first})
}

// lacksCommits reports whether the remote's status, as c reads it, shows commits that could not be restored.
func (w *world) lacksCommits(c *client) (isLacking bool) {
	w.runCommand(c, "remote status", func(p *process, r *bkv.Repository) error {
		statuses, err := r.GetRemoteStatus(p.ctx, "")
		for _, status := range statuses {
			isLacking = isLacking || status.MissingCommitCount > 0
		}
		return err
	})
	return isLacking
}

// repairManually follows the manual for a remote without a whole copy: a repair in each clone, and then
// one that accepts the loss of what none of them has. A merge is restored only after its parents, which other
// clones may have, so the repairs are repeated once before that.
func (w *world) repairManually() {
	w.countEvent(fmt.Sprintf("recovery: manual repair of %d servers", len(w.servers)))
	clones := w.listClones()
	err := w.repairInClones(clones)
	if err != nil {
		err = w.repairInClones(clones)
	}
	if err != nil {
		w.countEvent("recovery: loss accepted")
		w.waitForExit(w.startCommand(clones[0], "repair --accept-loss", runRepair(bkv.RepairOptions{AcceptLoss: true})))
	}
	err = w.findDefect(clones[0])
	w.require(err == nil, "liveness: the manual repair has not restored the remote: %v", err)
}

// repairInClones runs a repair in each of clones, and returns the error of the last. If that has succeeded, it repeats
// those that failed, since the manual asks for a successful one in each clone.
func (w *world) repairInClones(clones []*client) (err error) {
	var failed []*client
	for _, c := range clones {
		if err = w.waitForExit(w.startCommand(c, "repair", repairRemote(false))).err; err != nil {
			failed = append(failed, c)
		}
	}
	if err == nil && len(failed) > 0 {
		_ = w.repairInClones(failed) // no loss may be accepted after a successful repair, so findDefect judges the result
	}
	return err
}

// checkFetchedHeadsAreKept checks that the servers have every head that a full clone has ever fetched.
func (w *world) checkFetchedHeadsAreKept() {
	for _, c := range w.clients {
		for _, head := range c.fetched {
			hasHead := func(s *server) bool { return s.holdsHead(head) || s.hasRecovered(head) }
			w.require(slices.ContainsFunc(w.servers, hasHead),
				"promise 1: %s has fetched %s at %.8s, and has not pushed it back", c.name, head.name, head.commit)
		}
	}
}

// hasRecovered reports whether a branch of s below recovered/ contains head.
func (s *server) hasRecovered(head savedHead) bool {
	for name, recovered := range s.auditor.getDurableHeads() {
		isRecovered := strings.HasPrefix(name, backend.BranchPrefix+"recovered/")
		if isRecovered && s.world.history.containsCommit(recovered, head.commit) {
			return true
		}
	}
	return false
}

// checkRepairedServer checks that s alone serves everything that was ever saved.
func (w *world) checkRepairedServer(s *server) {
	reader := w.addClient()
	reader.urls = []string{s.url}
	w.runCommand(reader, "clone one server, read, verify", readValues(1), verifyClone, verifyRemote)
	w.clients = w.clients[:len(w.clients)-1] // with one URL, it cannot sync
}
