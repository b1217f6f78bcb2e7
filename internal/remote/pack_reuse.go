package remote

import (
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// Another client may roll back a push that was interrupted, or that paused for the lock timeout. Its
// truncate can be delayed past a restore that removes the seal, and would then cut off whatever the pack
// has received since. So a client reuses only the packs on which its last push ended in time.

// claimPacks stores that p is about to append to the packs in Memory. It first deletes them from Memory
// if an earlier push has not released them. The committed parts of that push remain usable.
func (p *Push) claimPacks(plan *plan) {
	memory := p.server.Memory
	hasUpload := slices.ContainsFunc(plan.steps, func(step *planStep) bool { return len(step.commits) > 0 })
	if !hasUpload || p.hasClaimedPacks {
		return
	}
	if memory.HasUnfinishedPush {
		memory.Packs = nil
	}
	memory.HasUnfinishedPush = true
	p.hasClaimedPacks = true
	if len(memory.Packs) > 0 && p.local.SaveMemory(p.server) != nil {
		memory.Packs = nil // an interruption would go unrecorded
	}
}

// releasePacks lets later pushes append to the packs in Memory, except those on which p has paused.
func (p *Push) releasePacks() {
	if !p.hasClaimedPacks {
		return
	}
	for _, t := range p.listTransfers() {
		for _, writer := range t.writers {
			if writer.hasPaused || writer.isIdle() {
				p.server.deleteOwnPacks(writer.id)
			}
		}
	}
	p.server.Memory.HasUnfinishedPush = false
}

func (s *Server) deleteOwnPacks(ids ...lengthlog.ID) {
	s.Memory.Packs = slices.DeleteFunc(s.Memory.Packs, func(pack OwnPack) bool { return slices.Contains(ids, pack.ID) })
}

// isIdle reports whether the lock timeout has passed since w last completed a slice.
func (w *packWriter) isIdle() bool {
	// Round selects the wall clock, as the monotonic one stops while the machine is suspended.
	return time.Since(w.lastProgress.Round(0)).Abs() > w.server.environment.LockTimeout
}

func (w *packWriter) recordProgress() {
	w.hasPaused = w.hasPaused || w.isIdle()
	w.lastProgress = time.Now()
}
