package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// A failed writeback drops the dirty bytes of a file, which stay readable until the remount. A later fsync succeeds without them,
// unless its handle was open at the failure.

// failWriteback drops the unsynced bytes of the file of r, and schedules the remount.
func (s *server) failWriteback(r *request) {
	w, f := s.world, r.file
	if r.bootCount != s.bootCount || f.durableLength == len(f.data) || w.isRecovering || w.isRepairing() {
		return
	}
	w.tracef("FAULT the writeback of %s fails from %d to %d", r, f.durableLength, len(f.data))
	w.countEvent("fault: failed fsync")
	f.unwritten, f.failedSyncCount = append(f.unwritten, [2]int{f.durableLength, len(f.data)}), f.failedSyncCount+1
	if !s.awaitsRemount {
		w.scheduleEvent(w.drawDuration(100*time.Millisecond, time.Minute), func() {
			if s.awaitsRemount {
				w.loseServerPower(s)
			}
		})
	}
	s.hasHadFailedSync, s.awaitsRemount = true, true
}

// finishPiece ends the handle that has written a piece of a bulk append. Unless that handle syncs, nobody learns of a failed writeback.
func (s *server) finishPiece(r *request, plan *delivery) error {
	if !r.isBulk {
		return nil
	}
	if plan.failsSync {
		s.failWriteback(r)
		plan.failsSync = false
	}
	if r.syncsEachPiece {
		if r.failedSyncCount != r.file.failedSyncCount {
			return transport.ErrSyncFailed
		}
		r.file.durableLength = max(r.file.durableLength, r.endOffset)
	}
	r.failedSyncCount = r.file.failedSyncCount
	return nil
}

// refusesWrites reports whether s acts like bkv-fileserver after a failed fsync.
func (s *server) refusesWrites() bool { return s.awaitsRemount && !s.isSerial }

func (w *world) hasHadFailedSync() bool {
	return slices.ContainsFunc(w.servers, func(s *server) bool { return s.hasHadFailedSync })
}

// isRepairing reports whether a repair runs. The manual lets an operator start one only after the remount.
func (w *world) isRepairing() bool {
	return slices.ContainsFunc(w.processes, func(p *process) bool { return strings.HasPrefix(p.command, "repair") })
}

func (w *world) awaitsRemount() bool {
	return slices.ContainsFunc(w.servers, func(s *server) bool { return s.awaitsRemount })
}

// repairAfterRemount follows the manual. Each clone first reports the failed fsync that only it may have seen.
func (w *world) repairAfterRemount() {
	w.runUntilIdle()
	for _, s := range w.servers {
		w.runFor(s.downUntil - w.getElapsed())
	}
	for _, c := range w.listClones() {
		w.waitForExit(w.startCommand(c, "list", listRemote))
	}
	w.runUntilIdle()
	operator := w.clients[0]
	err := w.waitForExit(w.startCommand(operator, "repair", repairRemote(w.drawBool(0.5)))).err
	w.require(err == nil || operator.hasCorruptObjects, "liveness: the repair after the remount has failed: %v", err)
	w.checkRedundancy()
}
