package sim

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/replica"
)

// A class of error that some fault can cause is not enough: a livelock and a false alarm have those classes too. These checks require that
// the failed process has met such a fault itself.

// minSnapshotCount is the number of new snapshots that can explain why an operation has used up its restarts.
const minSnapshotCount = 4

// reportingCommand matches the commands whose job is to report a loss on any server.
var reportingCommand = regexp.MustCompile(`verify|status|repair|maint|step|upkeep|gc`)

// inheritedDifference matches the partial results that another process's fault causes: a backlog whose lease that holds, a split
// branch, and a head that only one server has.
var inheritedDifference = regexp.MustCompile(`another client is still copying|that the pushed commit lacks|no saved value was freed, because only`)

// recordFault notes that a request of p to s has met a fault.
func (p *process) recordFault(s *server) { p.hasMetFault[s.index] = true }

// hasServed reports whether s has never lost data, and has answered every request of p promptly.
func (s *server) hasServed(p *process) bool {
	return !s.hasEverLostData && !s.hasHadFailedSync && !p.hasMetFault[s.index] && s.lastProcessBeforePowerLoss < p.number && slices.Contains(p.client.urls, s.url)
}

// checkFailureCause checks the error of p, which has a class that the faults of the run can cause.
func (w *world) checkFailureCause(p *process) {
	if p.err == nil || p.isKilled.Load() || p.pausedUntil > 0 || p.client.hasCorruptFile {
		return
	}
	overlapsLoss := slices.ContainsFunc(w.servers, func(s *server) bool { return p.number <= s.lastProcessBeforeLoss })
	if errors.Is(p.err, replica.ErrChanged) && !overlapsLoss {
		w.require(w.snapshotCount-p.snapshotCount >= minSnapshotCount,
			"liveness: %s has used up its restarts, with only %d changes of the membership: %v", p.name, w.snapshotCount-p.snapshotCount, p.err)
	}
	w.require(!strings.Contains(p.err.Error(), "other writers have overtaken"), "liveness: %s has lost every race: %v", p.name, p.err)
	servedCount := 0
	for _, s := range w.servers {
		if s.hasServed(p) {
			servedCount++
		}
	}
	switch {
	case errors.Is(p.err, bkv.ErrCorrupt):
		needsBothServers := strings.Contains(p.command, "tag") // P24
		w.require(servedCount == 0 || needsBothServers || reportingCommand.MatchString(p.command), "false alarm: %s (%s) reports corruption beside an intact server: %v", p.name, p.command, p.err)
	case errors.Is(p.err, bkv.ErrUnreachable) || errors.Is(p.err, bkv.ErrPartial):
		isInherited := errors.Is(p.err, bkv.ErrPartial) && inheritedDifference.MatchString(p.err.Error())
		w.require(servedCount < len(w.servers) || isInherited, "liveness: %s (%s) has failed without a fault: %v", p.name, p.command, p.err)
	}
}
