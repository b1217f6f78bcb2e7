package push

import "github.com/cuvela/bkv/internal/remote/upload"

// Another client may roll back a push that was interrupted, or that paused for the lock timeout. Its
// truncate can be delayed past a restore that removes the seal, and would then cut off whatever the pack
// has received since. So a client reuses only the packs on which its last push ended in time.

// claimPacks stores that p is about to append to the packs in ServerState. It first deletes them from ServerState
// if an earlier push has not released them. The committed parts of that push remain usable.
func (p *serverPush) claimPacks(plan *upload.Plan) {
	state := p.server.State
	if !plan.HasCommits() || p.hasClaimedPacks {
		return
	}
	if state.HasUnfinishedPush {
		state.Packs = nil
	}
	state.HasUnfinishedPush = true
	p.hasClaimedPacks = true
	if len(state.Packs) > 0 && p.local.SaveState(p.server) != nil {
		state.Packs = nil // an interruption would go unrecorded
	}
}

// releasePacks lets later pushes append to the packs in ServerState, except those on which p has paused.
func (p *serverPush) releasePacks() {
	if !p.hasClaimedPacks {
		return
	}
	for _, t := range p.listTransfers() {
		p.server.DeleteOwnPacks(t.ListPausedPacks()...)
	}
	p.server.State.HasUnfinishedPush = false
}
