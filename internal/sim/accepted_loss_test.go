package sim

import (
	"fmt"
	"slices"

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
