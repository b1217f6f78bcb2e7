package packs

// Every client may pause forever before any step, which also models a truncate, replace, delete or entry that lands late.

const (
	forbidsProgress mutation = "the final state is reachable"

	omitsEndCheck         mutation = "the writer checks neither its marker nor the size"
	omitsSizeCheck        mutation = "the writer checks only its marker"
	omitsSealCheck        mutation = "the writer ignores the seal"
	ignoresSyncError      mutation = "the writer ignores a failed fsync"
	continuesAppend       mutation = "the writer continues an append on a second handle"
	omitsNonce            mutation = "a copied clone appends identical bytes"
	omitsDirectorySync    mutation = "the writer does not sync the directory of a side file"
	syncsAfterReconnect   mutation = "the directory is synced on a later connection"
	keepsPackAfterRestore mutation = "the writer keeps its pack after a change of the membership"

	readsBeforeSeal mutation = "the rollback reads before it seals"
	searchesTrailer mutation = "the rollback truncates behind the last trailer"

	replacesData         mutation = "the healer replaces .data"
	deletesData          mutation = "the healer deletes .data"
	omitsSourceSeal      mutation = "the healer does not seal the source"
	trustsVisibleData    mutation = "the healer trusts a slice that it finds in .data"
	trustsVisibleName    mutation = "the healer does not sync the directory of a file that it finds"
	omitsUnreadableSlice mutation = "the healer writes a .copy without an unreadable slice"
	copiesOneOfConflict  mutation = "the healer writes a .copy although two slices have one offset"
	omitsCheckAfterRead  mutation = "the healer does not check the membership after its reads"
	omitsCheckAfterWrite mutation = "the healer does not check the membership after its writes"

	omitsFence              mutation = "the admission does not fence"
	trustsOldMirror         mutation = "the healer trusts an acknowledgement from before a restore"
	copiesSideFileIntoCopy  mutation = "the healer copies a side file only as a part of .copy"
	copiesLastEntryIntoCopy mutation = "the admission writes no side file for the last entry of a record"
	seedsDataFiles          mutation = "a file copy of the peer seeds .data"
	ignoresCorruptSideFile  mutation = "the healer ignores the name of a corrupt side file"
	trustsLastEntry         mutation = "the admission trusts the last entry of a record"
	backsUpPacksFirst       mutation = "the backup copies the packs before the records"
	omitsClosureCheck       mutation = "the admission does not check the restored heads"
)

// membership is what a client reads from the identity and state files of both servers.
type membership struct {
	restoreCount uint8
	isStale      [2]bool
}

func (s *packState) getMembership() membership {
	return membership{s.faults.restores, [2]bool{s.servers[0].isStale, s.servers[1].isStale}}
}

const (
	writerBegin = iota
	writerAppendMarker
	writerAppendTrailer
	writerSync
	writerCheckMarker
	writerCheckSize
	writerReplaceSideFile
	writerSyncDirectory
	writerCheckSeal
	writerAppendEntry
	writerDone
)

type writer struct {
	step, server, pushIndex   uint8
	hasHandleError, isRetired bool
	skippedServers            set
	bases                     [2]uint8
	restoreCount              uint8
}

// startUpload continues with the first server from serverIndex that w has not skipped, or else with the entries.
func (w *writer) startUpload(serverIndex uint8) {
	w.step, w.server, w.hasHandleError = writerAppendMarker, serverIndex, false
	if serverIndex == 2 {
		w.step, w.server = writerAppendEntry, 0
	} else if w.skippedServers.contains(serverIndex) {
		w.startUpload(serverIndex + 1)
	}
}

func (p packScope) addWriterSteps(s *packState, index uint8, successors *packSuccessors) {
	endsPack := s.faults.restores > 0 && !p.lacksRule(keepsPackAfterRestore)
	if step := s.writers[index].step; step == writerDone || step == writerBegin && endsPack {
		return
	}
	slice := s.writers[index].pushIndex
	if index == 1 && p.mutation != omitsNonce {
		slice = copiedSlice
	}
	p.addWriterFaults(s, index, slice, successors)
	next := *s
	w := &next.writers[index]
	serverIndex, target := w.server, &next.servers[w.server]
	var action string
	switch w.step++; w.step - 1 {
	case writerBegin:
		action, w.restoreCount = "take both bases", s.faults.restores
		for i := range uint8(2) {
			w.bases[i] = s.servers[i].fenceCount
			if s.servers[i].isStale {
				w.skippedServers |= newSet(i)
			}
		}
		w.startUpload(0)
	case writerAppendMarker:
		action = "append the marker"
		target.data.appendCell(getMarker(slice))
	case writerAppendTrailer:
		action = "append the trailer"
		target.data.appendCell(getTrailer(slice))
	case writerSync:
		action, target.data.durableSize = "fsync", target.data.size
		if w.hasHandleError && p.mutation != ignoresSyncError {
			action, w.step = "fsync fails", writerReplaceSideFile
		}
		w.hasHandleError = false
	case writerCheckMarker:
		action = "read the marker"
		if target.data.cells[getOffset(slice)] != getMarker(slice) && p.mutation != omitsEndCheck {
			w.step = writerReplaceSideFile
		}
	case writerCheckSize:
		action = "read the size"
		hasEnd := target.data.size == getOffset(slice)+cellsPerSlice
		if p.readsTrailer {
			action, hasEnd = "read the trailer", target.data.getSlices().contains(slice)
		}
		if hasEnd || p.mutation == omitsEndCheck || p.mutation == omitsSizeCheck {
			w.step = writerCheckSeal
		}
	case writerReplaceSideFile:
		action, w.isRetired = "replace the side file", true
		target.visible.sideSlices |= newSet(slice)
	case writerSyncDirectory:
		action = "sync the directory"
		if p.mutation != omitsDirectorySync {
			target.durable = target.visible
		}
		w.startUpload(serverIndex + 1)
	case writerCheckSeal:
		action = "check the seal"
		if w.startUpload(serverIndex + 1); target.isSealed && p.mutation != omitsSealCheck {
			*w = writer{step: writerDone} // a new plan uses another pack
		}
	case writerAppendEntry:
		action = "append the entry"
		if !w.skippedServers.contains(serverIndex) && w.bases[serverIndex] == target.fenceCount {
			target.referenced |= newSet(slice)
			if serverIndex == 0 && w.skippedServers == 0 && (w.restoreCount == s.faults.restores || p.lacksRule(trustsOldMirror)) {
				next.servers[0].mirrored |= newSet(slice)
				next.servers[1].mirrored |= newSet(slice)
			}
		} else {
			action, w.skippedServers = "no entry", w.skippedServers|newSet(serverIndex)
		}
		if w.step, w.server = writerAppendEntry, 1; serverIndex == 1 {
			p.finishPush(&next, index, slice)
		}
	}
	successors.Add(next, "writer of slice %d, server %d: %s", slice, serverIndex, action)
}

func (p packScope) finishPush(s *packState, index, slice uint8) {
	w := &s.writers[index]
	if w.skippedServers == 0 && w.restoreCount == s.faults.restores {
		s.saved |= newSet(slice)
	}
	// Only a pack that one server has missed from its start stays in use during an outage.
	if index == 1 || w.pushIndex+1 == p.pushCount || w.isRetired && !p.reusesFailedPack {
		*w = writer{step: writerDone}
	} else {
		*w = writer{pushIndex: w.pushIndex + 1, skippedServers: w.skippedServers}
	}
}

func (p packScope) addWriterFaults(s *packState, index, slice uint8, successors *packSuccessors) {
	before := &s.writers[index]
	if before.step >= writerAppendMarker && before.step <= writerSync && s.faults.timeouts < p.limits.timeouts {
		next := *s
		next.faults.timeouts++
		w := &next.writers[index]
		if w.hasHandleError = false; p.mutation != continuesAppend {
			if w.step != writerSync {
				next.late[s.faults.timeouts] = lateAppend{w.server, getMarker(slice) + cell(w.step-writerAppendMarker)}
			}
			w.step = writerReplaceSideFile
		}
		successors.Add(next, "writer of slice %d, server %d: the append times out", slice, w.server)
	}
	canSkip := before.step == writerAppendMarker || before.step >= writerReplaceSideFile && before.step <= writerCheckSeal
	if canSkip && (before.server == 0 || !p.isOneWay) && s.faults.outages < p.limits.outages {
		next := *s
		next.faults.outages++
		w := &next.writers[index]
		w.skippedServers |= newSet(w.server)
		w.isRetired = w.isRetired || w.pushIndex > 0 || w.step != writerAppendMarker
		w.startUpload(w.server + 1)
		successors.Add(next, "writer of slice %d: continue without server %d", slice, before.server)
	}
}

const (
	rollbackSeal = iota
	rollbackRead
	rollbackTruncate
	rollbackDone
)

type rollback struct{ step, server, length uint8 }

func (p packScope) addRollbackSteps(s *packState, index uint8, successors *packSuccessors) {
	switch before := s.rollbacks[index]; {
	case before.step == rollbackSeal && (index == 0 || s.rollbacks[0].step != rollbackSeal):
		p.addRollbackStep(s, index, 0, successors)
		p.addRollbackStep(s, index, 1, successors)
	case before.step != rollbackSeal && before.step != rollbackDone:
		p.addRollbackStep(s, index, before.server, successors)
	}
}

func (p packScope) addRollbackStep(s *packState, index, serverIndex uint8, successors *packSuccessors) {
	next := *s
	r, target := &next.rollbacks[index], &next.servers[serverIndex]
	step := r.step
	r.step, r.server = step+1, serverIndex
	if p.mutation == readsBeforeSeal && step <= rollbackRead {
		step = rollbackRead - step
	}
	var action string
	truncates := true
	switch step {
	case rollbackSeal:
		action, target.isSealed = "seal", true
	case rollbackRead:
		action = "follow the markers"
		if r.length, truncates = target.data.findTornSlice(); p.mutation == searchesTrailer {
			r.length, truncates = 0, true
			for offset, value := range target.data.cells {
				if value != 0 && value%2 == 0 {
					r.length = uint8(offset) + 1
				}
			}
		}
	case rollbackTruncate:
		action, truncates = "truncate", false
		// The other objects of a slice with a corrupt trailer are saved data, so bit rot does not excuse their removal.
		for slice := range uint8(sliceCount) {
			data, offset := &target.data, getOffset(slice)
			if offset >= r.length && offset+1 < data.size && data.cells[offset] == getMarker(slice) && data.cells[offset+1] == 0 {
				target.corrupt &^= newSet(slice)
			}
		}
		target.data.truncate(r.length)
	}
	if !truncates {
		*r = rollback{step: rollbackDone}
	}
	successors.Add(next, "rollback %d, server %d: %s", index, serverIndex, action)
}

const (
	healerBegin = iota
	healerSealSource
	healerReadSource
	healerReadTargetFiles
	healerReadTargetData
	healerPlan
	healerReplace
	healerSyncDirectory
	healerDeleteData
	healerTakeBase
	healerAppendEntry
	healerDone
)

const admitterIndex = 2

type healer struct {
	step, server      uint8
	membership        membership
	base              uint8
	heads             set // slices that the target must reference in the end
	packSlices        set // slices that verify in .data or .copy of either server; after the plan, those of the new .copy
	sideSlices        set // slices that verify in side files of either server; after the plan, the new side files
	trusted           set // slices that the target has
	unreadableOffsets set
	hasSeal           bool // the source is sealed, which permits a .copy
}

func (p packScope) addHealerSteps(s *packState, index uint8, successors *packSuccessors) {
	if step := s.healers[index].step; step != healerBegin {
		p.addHealerStep(s, index, successors)
		return
	}
	if s.servers[0].isStale || s.servers[1].isStale || index == 1 && s.healers[0].step == healerBegin {
		return
	}
	for serverIndex := range uint8(2) {
		if heads := s.servers[1-serverIndex].referenced; heads != 0 && (serverIndex == 0 || !p.isOneWay) {
			next := *s
			next.healers[index] = healer{step: healerSealSource, server: serverIndex, membership: s.getMembership(), heads: heads}
			successors.Add(next, "healer %d, server %d: read the source's heads", index, serverIndex)
		}
	}
}

// addAdmissionSteps heals a restored server, which returns to service with the healer's last step.
func (p packScope) addAdmissionSteps(s *packState, successors *packSuccessors) {
	if s.healers[admitterIndex].step != healerBegin {
		p.addHealerStep(s, admitterIndex, successors)
		if s.faults.killedAdmissions < p.limits.killedAdmissions {
			next := *s
			next.faults.killedAdmissions++
			next.healers[admitterIndex] = healer{}
			successors.Add(next, "the admission is killed")
		}
		return
	}
	for serverIndex := range uint8(2) {
		if s.servers[serverIndex].isStale {
			next := *s
			target := &next.servers[serverIndex]
			if !p.lacksRule(omitsFence) {
				target.fenceCount++
			}
			next.healers[admitterIndex] = healer{step: healerSealSource, server: serverIndex, membership: s.getMembership(),
				heads: s.servers[1-serverIndex].referenced | target.referenced}
			successors.Add(next, "admission of server %d: fence, and read the heads", serverIndex)
		}
	}
}

func (p packScope) addHealerStep(s *packState, index uint8, successors *packSuccessors) {
	if s.healers[index].step == healerDone {
		return
	}
	next := *s
	h, isAdmission := &next.healers[index], index == admitterIndex
	serverIndex, target, source := h.server, &next.servers[h.server], &next.servers[1-h.server]
	writesData := p.mutation == replacesData
	var action string
	switch h.step++; h.step - 1 {
	case healerSealSource:
		if action = "seal nothing"; p.usesRangeFiles {
			break
		}
		h.hasSeal = source.isSealed || p.mutation == omitsSourceSeal
		if !h.hasSeal {
			successors.Add(next, "healer %d, server %d: leave the source unsealed", index, serverIndex)
			h.hasSeal, source.isSealed = true, true
		}
		action = "seal the source"
		target.isSealed = target.isSealed || (writesData || p.mutation == deletesData) && !isAdmission
	case healerReadSource:
		action = "read the source"
		h.packSlices, h.sideSlices = source.data.getSlices()|source.visible.copySlices, source.visible.sideSlices
		if p.mutation != ignoresCorruptSideFile {
			h.sideSlices |= source.visible.corruptSideSlices & h.packSlices
		}
		h.unreadableOffsets = source.data.getUnreadableOffsets() | source.visible.corruptCopyOffsets
	case healerReadTargetFiles:
		action = "read the target's .copy and side files"
		if p.mutation == copiesSideFileIntoCopy {
			h.packSlices, h.sideSlices = h.packSlices|h.sideSlices, 0
		}
		h.trusted = target.visible.copySlices&^h.sideSlices | target.visible.sideSlices
		h.packSlices, h.sideSlices = h.packSlices|target.visible.copySlices, h.sideSlices|target.visible.sideSlices
		h.unreadableOffsets |= target.visible.corruptCopyOffsets
	case healerReadTargetData:
		action = "read the target's .data"
		slices := target.data.getSlices()
		h.packSlices, h.unreadableOffsets = h.packSlices|slices, h.unreadableOffsets|target.data.getUnreadableOffsets()
		switch {
		case p.mutation == trustsVisibleData:
			h.trusted |= slices
		case isAdmission && !p.lacksRule(trustsLastEntry):
			h.trusted |= slices & (target.backedUp | target.mirrored)
			if !p.lacksRule(copiesLastEntryIntoCopy) {
				h.sideSlices |= slices & target.referenced &^ target.backedUp
			}
		default:
			h.trusted |= slices & (target.referenced | target.mirrored)
		}
	case healerPlan:
		p.addHealerPlans(&next, index, successors)
		return
	case healerReplace:
		action = "replace the files"
		target.visible.sideSlices |= h.sideSlices
		target.visible.corruptSideSlices &^= h.sideSlices
		if h.packSlices != 0 && writesData {
			target.data = newDataFile(h.packSlices)
		} else if h.packSlices != 0 {
			target.visible.copySlices, target.visible.corruptCopyOffsets = h.packSlices, 0
		}
	case healerSyncDirectory:
		action = "sync the directory"
		if h.packSlices|h.sideSlices != 0 || p.mutation != trustsVisibleName {
			target.durable = target.visible
		}
		target.corrupt &^= (h.packSlices | h.sideSlices) & (target.durable.copySlices | target.durable.sideSlices)
		if p.mutation != deletesData || h.packSlices == 0 {
			h.step = healerTakeBase
		}
		h.packSlices, h.sideSlices = 0, 0
	case healerDeleteData:
		action, target.data = "delete .data", dataFile{}
	case healerTakeBase:
		action, h.base = "take the base, and check the membership", target.fenceCount
		if h.membership != s.getMembership() && !p.lacksRule(omitsCheckAfterWrite) {
			*h = healer{step: healerDone}
		}
		h.membership = membership{}
	case healerAppendEntry:
		action = "append the entries"
		if isAdmission {
			if p.mutation != omitsClosureCheck {
				target.referenced = 0
			}
			target.isStale, target.backedUp = false, 0
		}
		if h.base == target.fenceCount {
			target.referenced |= h.heads
		}
		if *h = (healer{}); !isAdmission {
			h.step = healerDone
		}
	}
	successors.Add(next, "healer %d, server %d: %s", index, serverIndex, action)
}

// addHealerPlans chooses between side files and .copy. Only side files are always permitted.
func (p packScope) addHealerPlans(s *packState, index uint8, successors *packSuccessors) {
	before := s.healers[index]
	if before.membership != s.getMembership() && !p.lacksRule(omitsCheckAfterRead) {
		s.healers[index] = healer{step: healerDone}
		successors.Add(*s, "healer %d: the membership has changed", index)
		return
	}
	heads := before.heads & (before.packSlices | before.sideSlices)
	addPlan := func(copySlices set) {
		// A slice that is a side file on either server stays a side file.
		sideSlices := heads &^ before.trusted &^ (copySlices &^ before.sideSlices)
		s.healers[index] = healer{step: healerReplace, server: before.server, membership: before.membership, heads: heads, packSlices: copySlices, sideSlices: sideSlices}
		successors.Add(*s, "healer %d, server %d: plan .copy %03b and side files %03b", index, before.server, copySlices, sideSlices)
	}
	addPlan(0)
	hasConflict := before.packSlices.contains(0) && before.packSlices.contains(copiedSlice)
	switch {
	case heads&^before.trusted == 0 || !before.hasSeal:
	case before.unreadableOffsets&^getOffsets(before.packSlices) != 0 && p.mutation != omitsUnreadableSlice:
	case !hasConflict:
		addPlan(before.packSlices)
	case p.mutation == copiesOneOfConflict:
		addPlan(before.packSlices &^ newSet(0))
		addPlan(before.packSlices &^ newSet(copiedSlice))
	}
}

func newDataFile(slices set) (file dataFile) {
	for slice := range uint8(sliceCount) {
		if offset := getOffset(slice); slices.contains(slice) {
			file.cells[offset], file.cells[offset+1] = getMarker(slice), getTrailer(slice)
			file.size = max(file.size, offset+cellsPerSlice)
		}
	}
	file.durableSize = file.size
	return file
}
