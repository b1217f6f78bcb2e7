package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/replica"
)

// runReportSchedule is runSchedule with checks of status, verify and remote status against the servers' true bytes.
func runReportSchedule(w *world) {
	w.setUpSchedule()
	w.hasOnlyFullClones = !slices.ContainsFunc(w.clients, func(c *client) bool { return c.isLazy }) && w.drawBool(0.7)
	if w.hasOnlyFullClones && len(w.listClones()) == 0 {
		w.runCommand(w.clients[0], "clone for the repair")
	}
	if w.drawBool(0.3) {
		w.checkStatusOfUnsyncedEntry(drawElement(w, w.clients...), w.clients[0])
	}
	if len(w.servers) == 2 && w.drawBool(0.15) {
		w.restoreIdleServer(drawElement(w, w.servers...))
	} else {
		w.runWorkload(w.clients)
	}
	w.stopFaults()
	w.runUntilIdle()
	clones := slices.DeleteFunc(w.listClones(), func(c *client) bool { return c.hasCorruptFile })
	if w.hasLostData() && len(clones) > 0 && w.drawBool(0.7) {
		// The new epochs hide the loss from the positions of the other clones.
		w.waitForExit(w.startCommand(drawElement(w, clones...), "repair", repairRemote(w.drawBool(0.5))))
		w.runUntilIdle()
	}
	hasFoundProblem := map[*client]bool{}
	for _, c := range clones {
		hasFoundProblem[c] = w.checkReports(c)
	}
	w.checkRecovery()
	for _, c := range clones {
		if hasFoundProblem[c] { // a sync cannot check a header or a table that healing has replaced without an epoch
			w.waitForExit(w.startCommand(c, "verify", verifyRemote))
		}
		w.runCommand(c, "sync, status", syncBranch, requireSavedStatus)
	}
}

// runRestoreReportSchedule checks the reports after a restore of every server, and a repair that lacks most lost heads.
func runRestoreReportSchedule(w *world) {
	w.setUpSchedule()
	w.hasOnlyFullClones = false
	var backups []disk
	for _, s := range w.servers {
		backups = append(backups, s.disk.copyFiles())
	}
	for _, c := range w.clients {
		w.runCommand(c, "commit, sync", w.commitKeys(1), syncBranch)
	}
	w.runUntilIdle()
	for index, s := range w.servers {
		w.restoreServer(s, backups[index])
	}
	for _, s := range w.servers {
		w.runFor(max(s.downUntil-w.getElapsed(), 0))
	}
	w.waitForExit(w.startCommand(w.clients[0], "repair", repairRemote(false)))
	w.runUntilIdle()
	for _, c := range w.clients {
		w.checkReports(c)
	}
}

// restoreIdleServer removes the last sync of each client from s, without a command that could notice it.
func (w *world) restoreIdleServer(s *server) {
	backup := s.disk.copyFiles()
	for _, c := range w.clients {
		w.runCommand(c, "commit, sync", w.commitKeys(1), syncBranch)
	}
	w.runUntilIdle()
	w.restoreServer(s, backup)
}

// checkStatusOfUnsyncedEntry lets reader pull an entry of writer that a power loss can remove.
func (w *world) checkStatusOfUnsyncedEntry(reader, writer *client) {
	w.runCommand(writer, "sync", switchTo(sharedBranch), w.commitKeys(1), syncBranch)
	w.runUntilIdle()
	last := w.servers[len(w.servers)-1]
	p := w.startPush(writer, 1)
	entry := w.holdRequest(p, func(r *request) bool { return r.server == last && isCommitAppend(r) })
	w.killProcess(p)
	w.runUntilIdle()
	w.landUnsynced(entry)
	w.runCommand(reader, "pull, status", switchTo(sharedBranch), pullBranches(sharedBranch), checkSavedStatus)
}

// checkReports runs a command that reads every server in c, and then status. It reports whether verify has failed.
func (w *world) checkReports(c *client) (hasFoundProblem bool) {
	name := drawElement(w, "verify", "remote status", "list")
	read := map[string]step{"verify": verifyRemote, "remote status": requireHealthyRemote, "list": listRemote}[name]
	var seen []savedHead
	w.runCommand(c, "read the remote branches", func(p *process, r *bkv.Repository) (err error) {
		seen, err = listUnreportedHeads(p, r)
		return err
	})
	err := w.waitForExit(w.startCommand(c, name, read)).err
	if err == nil && name != "list" {
		w.countEvent("report: remote without a problem")
		for _, head := range seen {
			hasHead := func(s *server) bool {
				// A killed repair can leave its entry unsynced, which a real kernel has written back after replica.WritebackDelay.
				record := s.disk[s.auditor.getHeadPath(head.name)]
				isWrittenBack := record != nil && s.getTime().Sub(record.modTime) > replica.WritebackDelay
				return s.holdsHead(head) || s.hasRecovered(head) || isWrittenBack && w.history.includesHead(s.auditor.getVisible().getHead(head.name), head)
			}
			w.require(!slices.Contains(c.savedHeads, head) || slices.ContainsFunc(w.servers, hasHead),
				"report: %s succeeds in %s, which has saved %s at %.8s, and no server has that", name, c.name, head.name, head.commit)
		}
	}
	w.runUntilIdle()
	w.runCommand(c, "status", checkSavedStatus)
	return err != nil && name == "verify"
}

// listUnreportedHeads returns the remote branches, except those of which a fetch has reported that it keeps them.
func listUnreportedHeads(p *process, r *bkv.Repository) (heads []savedHead, err error) {
	branches, err := r.ListRemoteBranches()
	for _, branch := range branches {
		head := savedHead{backend.BranchPrefix + strings.TrimPrefix(branch.Name, bkv.DefaultRemote+"/"), branch.Commit}
		if _, keptErr := r.Resolve(p.ctx, fmt.Sprintf("kept/%s/%s-%.12s", bkv.DefaultRemote, head.name, head.commit)); keptErr != nil {
			heads = append(heads, head)
		}
	}
	return heads, err
}

// requireHealthyRemote fails where `bkv remote status` exits with an error.
func requireHealthyRemote(p *process, r *bkv.Repository) error {
	statuses, err := r.GetRemoteStatus(p.ctx, "")
	for _, status := range statuses {
		if status.Health == bkv.ServerLost || status.MissingCommitCount > 0 {
			return fmt.Errorf("%w: %s", bkv.ErrCorrupt, status.Reason)
		} else if status.Health == bkv.ServerUnreachable {
			err = errors.Join(err, bkv.ErrUnreachable)
		}
	}
	return err
}

// checkSavedStatus has the field saved checked against each server's durable record. The clone must have read the
// servers since their last loss.
func checkSavedStatus(p *process, r *bkv.Repository) error {
	status, err := r.GetStatus(p.ctx, "")
	p.addCheck(func() {
		w, head := p.world, savedHead{backend.BranchPrefix + status.Branch, status.Commit}
		w.countEvent(fmt.Sprintf("report: status (saved: %t)", status.IsSaved))
		for _, s := range w.servers {
			// A status sends no request, and so cannot see a later corruption of the record.
			w.require(!status.IsSaved || status.Commit.IsZero() || s.holdsHead(head) || s.hasHadCorruptRecord,
				"report: the status of %s is saved, and server%d lacks %s at %.8s", p.name, s.index, head.name, head.commit)
		}
	})
	return err
}

// requireSavedStatus follows a successful sync, after which the monitoring check must pass.
func requireSavedStatus(p *process, r *bkv.Repository) error {
	status, err := r.GetStatus(p.ctx, "")
	p.addCheck(func() {
		p.world.require(status.IsSaved && status.OldestUnsavedAt.IsZero(), "report: after a sync the status of %s is %+v", p.name, status.SaveStatus)
	})
	return err
}

// After a restore of every server, no status is saved before the clone's next push.
var (
	restoreReportCoverage = []string{"report: remote without a problem", "report: status (saved: false)"}
	reportCoverage        = append([]string{"report: status (saved: true)"}, restoreReportCoverage...)
)
