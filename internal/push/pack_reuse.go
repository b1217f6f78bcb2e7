package push

// Another client may roll back a push that was interrupted, or that paused for the lock timeout. That client's truncate
// can arrive after a restore has removed the seal, and would then delete all later appends to the pack. So a client
// reuses a pack only if its last push to it completed without such a pause.

// claimPacks persists ServerState.HasUnfinishedPush before p appends to ServerState.Packs. If an earlier push has left
// that flag set, it first clears ServerState.Packs. The committed parts of that push remain usable.
func (p *serverPush) claimPacks() {
	state := p.server.State
	if p.hasClaimedPacks {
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
