package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
)

// checkClonesAfterAcceptedLoss requires that a new full clone and a new lazy one read each of intact, and that those and labs
// can fetch, save a new branch, and report it as saved.
func (w *world) checkClonesAfterAcceptedLoss(labs []*client, intact []object.Hash) {
	clients := slices.Clone(labs)
	for _, isLazy := range []bool{false, true} {
		c := w.addClient()
		c.isLazy = isLazy
		w.runCommand(c, "clone, read, verify", readCommits(intact), verifyClone)
		clients = slices.Insert(clients, w.random.IntN(len(clients)+1), c)
	}
	for _, c := range clients {
		w.runCommand(c, "fetch", fetchEverything)
		if len(intact) == 0 {
			continue
		}
		steps := []step{switchToNewBranch("after-"+c.name, drawElement(w, intact...)), w.commitKeys(1), syncBranch}
		if !c.hasCorruptObjects {
			steps = append(steps, verifyClone)
		}
		w.runCommand(c, "commit, sync", steps...)
		w.runCommand(c, "status", requireSavedStatus, requireHealthyRemote)
		w.countEvent(fmt.Sprintf("recovery: sync after an accepted loss (lazy: %t)", c.isLazy))
	}
	w.runUntilIdle()
	for _, isLazy := range []bool{false, true} { // the heads that the labs have pushed back must be complete too
		c := w.addClient()
		c.isLazy = isLazy
		w.runCommand(c, "clone, read, verify", readCommits(intact), verifyClone)
	}
}

// checkWorkOnIncompleteCommits lets labs continue the branches that they had before the loss. That may fail for a lost object,
// but must give the remote no further problem, also for a new full clone and for the replacement of a server.
func (w *world) checkWorkOnIncompleteCommits(labs []*client, intact []object.Hash) {
	for _, c := range labs {
		steps := []step{switchTo(drawElement(w, sharedBranch, c.branch)), w.commitKeys(drawElement(w, 1, 6)), syncBranch}
		err := w.waitForExit(w.startCommand(c, "commit, sync", steps...)).err
		w.countEvent(fmt.Sprintf("recovery: earlier branch synced after an accepted loss (failed: %t)", err != nil))
		if w.drawBool(0.3) {
			w.runCommand(c, "maintain", runCompleteUpkeep)
		}
	}
	w.runUntilIdle()
	operator := w.addClone(true)
	w.runCommand(operator, "verify, status", requireOnlyAcceptedLosses, requireHealthyRemote)
	if len(w.servers) == 2 {
		s := drawElement(w, w.servers...)
		w.restoreServer(s, newDisk())
		w.stopFaults()
		w.runCommand(operator, "repair, verify", repairRemote(true), requireOnlyAcceptedLosses)
	}
	w.runCommand(w.addClient(), "clone, read, verify", readCommits(intact), verifyClone)
}

func requireOnlyAcceptedLosses(p *process, r *bkv.Repository) error {
	result, err := r.VerifyRemote(p.ctx, "", bkv.VerifyRemoteOptions{})
	if err != nil && !strings.Contains(err.Error(), "the only problems are accepted losses") {
		return fmt.Errorf("%w: %+v", err, result.Problems)
	}
	return nil
}

// readCommits reads every value of commits.
func readCommits(commits []object.Hash) step {
	return func(p *process, r *bkv.Repository) error {
		for _, commit := range commits {
			values, err := readSnapshot(p, r, commit, 1)
			if err != nil {
				return fmt.Errorf("read the intact commit %.8s: %w", commit, err)
			}
			p.addCheck(func() { p.world.checkValues(p, commit, values) })
		}
		return nil
	}
}

// switchToNewBranch starts branch at commit.
func switchToNewBranch(branch string, commit object.Hash) step {
	return func(p *process, r *bkv.Repository) error {
		_, err := r.SwitchToNewBranch(p.ctx, branch, commit.String())
		return err
	}
}
