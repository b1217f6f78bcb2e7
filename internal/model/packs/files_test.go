package packs

import "github.com/cuvela/bkv/internal/model"

// The model has one pack on two servers. The owner writes slices 0 and 1, and a copy of its clone writes slice 2 at the
// offset of slice 0. A slice has two cells, its marker and its trailer, which arrive separately.
const (
	sliceCount    = 3
	cellsPerSlice = 2
	copiedSlice   = 2
)

// cell is a piece of a data file. The zero value is a zeroed or corrupt piece.
type cell uint8

func getMarker(slice uint8) cell  { return cell(1 + slice*cellsPerSlice) }
func getTrailer(slice uint8) cell { return getMarker(slice) + 1 }
func getOffset(slice uint8) uint8 { return slice % 2 * cellsPerSlice }

// getOffsets returns the offsets of slices.
func getOffsets(slices set) (offsets set) {
	for slice := range uint8(sliceCount) {
		if slices.contains(slice) {
			offsets |= newSet(getOffset(slice))
		}
	}
	return offsets
}

// dataFile is ID.data.
type dataFile struct {
	cells             [sliceCount * cellsPerSlice]cell
	size, durableSize uint8
	failedOffsets     set // cells whose writeback has failed, which stay readable until an eviction
}

func (f *dataFile) appendCell(value cell) {
	if int(f.size) < len(f.cells) {
		f.cells[f.size] = value
		f.size++
	}
}

// truncate sets the size of f, and extends a shorter file with zeros, as the system call does.
func (f *dataFile) truncate(size uint8) {
	clear(f.cells[size:])
	f.size, f.durableSize = size, min(size, f.durableSize)
	f.failedOffsets &= newSet(size) - 1
}

func (f *dataFile) zeroCell(offset uint8) {
	f.cells[offset] = 0
	f.failedOffsets &^= newSet(offset)
}

// getSlices returns the slices that verify at their planned offsets.
func (f *dataFile) getSlices() (slices set) {
	for slice := range uint8(sliceCount) {
		if offset := getOffset(slice); f.cells[offset] == getMarker(slice) && f.cells[offset+1] == getTrailer(slice) {
			slices |= newSet(slice)
		}
	}
	return slices
}

// getUnreadableOffsets returns the offsets at which f has the length of a slice, but no slice verifies.
func (f *dataFile) getUnreadableOffsets() (offsets set) {
	for slice := range uint8(2) {
		if getOffset(slice)+cellsPerSlice <= f.size {
			offsets |= newSet(getOffset(slice))
		}
	}
	return offsets &^ getOffsets(f.getSlices())
}

// findTornSlice follows the markers, and returns the offset of an intact marker whose slice exceeds the file.
func (f *dataFile) findTornSlice() (offset uint8, found bool) {
	for ; offset < f.size; offset += cellsPerSlice {
		if value := f.cells[offset]; value%2 == 0 || getOffset(uint8(value)/2) != offset {
			break
		}
		if offset+cellsPerSlice > f.size {
			return offset, true
		}
	}
	return 0, false
}

// replacedFiles are the files that an atomic replace writes. Their content is durable before their name is visible.
type replacedFiles struct {
	sideSlices, copySlices                set
	corruptSideSlices, corruptCopyOffsets set
}

// server has the pack's files, and an abstraction of the length records: an entry is accepted unless a fence has been
// appended since its author took the base.
type server struct {
	data             dataFile
	visible, durable replacedFiles // they differ until an fsync of the directory
	isSealed         bool
	referenced       set // slices that accepted entries reach
	backedUp         set // on a stale server, slices that the backup's entries reach; a late entry is the last of its record
	mirrored         set // slices whose move says that both servers acknowledged them, since this server's last restore
	corrupt          set // slices that bit rot has damaged, and that no healer has rewritten since
	fenceCount       uint8
	isStale          bool // restored, and not yet admitted
}

func (s *server) getDurableSlices() set {
	slices := s.durable.sideSlices&s.visible.sideSlices | s.durable.copySlices&s.visible.copySlices
	for slice := range uint8(sliceCount) {
		offset := getOffset(slice)
		if offset+cellsPerSlice <= s.data.durableSize && s.data.failedOffsets>>offset&3 == 0 {
			slices |= s.data.getSlices() & newSet(slice)
		}
	}
	return slices
}

// faultCounts are the limits of a scope, or the faults that have happened.
type faultCounts struct {
	timeouts, outages, failedWritebacks, powerLosses, corruptions, restores, killedAdmissions uint8
}

type packState struct {
	servers   [2]server
	writers   [2]writer
	rollbacks [2]rollback
	healers   [3]healer // the last one admits a restored server
	late      [2]lateAppend
	faults    faultCounts
	saved     set // slices whose push has exited 0
}

// lateAppend is the rest of an append whose sender has given up.
type lateAppend struct {
	server uint8
	next   cell
}

// packScope has the bounds of one search.
type packScope struct {
	pushCount, rollbackCount, healerCount uint8
	isOneWay                              bool // only server 0 is omitted or healed, and only server 1 has bit rot or a restore, which keeps its entries
	// restoreSteps, unless zero, permits a restore only while the two healers are at these steps. It shortens the search
	// for a deep counterexample.
	restoreSteps [2]uint8
	// renamesStore selects a simpler design: a restore renames the store directory, so that every older request fails.
	// The rules for late requests on a restored server are then removed, and any backup or a copy of the peer is permitted.
	renamesStore bool
	// usesRangeFiles selects a simpler design without .copy: a side file may have several slices, and its name determines
	// its content. The healer then seals nothing.
	usesRangeFiles   bool
	hasCopiedClone   bool
	readsTrailer     bool  // the writer reads its trailer instead of the size, as release 0.5 does
	reusesFailedPack bool  // the owner does not retire the pack after a failed append
	initialPushCount uint8 // the other clients and the faults of servers wait for this many pushes of the owner
	limits           faultCounts
	mutation         mutation
}

// lacksRule reports whether the rule that removal removes is absent from the scope.
func (p packScope) lacksRule(removal mutation) bool {
	switch removal {
	case omitsFence, trustsLastEntry, copiesLastEntryIntoCopy, trustsOldMirror, backsUpPacksFirst, seedsDataFiles:
		return p.renamesStore || p.mutation == removal
	case omitsCheckAfterRead:
		return p.renamesStore || p.usesRangeFiles || p.mutation == removal
	case omitsCheckAfterWrite, keepsPackAfterRestore:
		return p.renamesStore && p.usesRangeFiles || p.mutation == removal
	}
	return p.mutation == removal
}

type packSuccessors = model.Successors[packState]

func (p packScope) search() model.Result {
	return model.Search(model.Spec[packState]{Next: p.addSuccessors, Check: p.checkState, MaxStates: 100_000_000})
}

func (p packScope) checkState(s *packState) string {
	var surviving set
	for index := range s.servers {
		target := &s.servers[index]
		durable := target.getDurableSlices()
		surviving |= durable
		if !target.isStale && target.referenced&^target.corrupt&^durable != 0 {
			return "an accepted entry reaches a slice that is not durable on its server"
		}
	}
	if s.saved&^surviving != 0 && s.faults.corruptions+s.faults.restores < 2 {
		return "a saved slice is on neither server"
	}
	if p.mutation == forbidsProgress && s.saved != 0 && s.servers[0].visible.copySlices != 0 && s.faults.restores > 0 && !s.servers[0].isStale {
		return "a saved slice has been healed"
	}
	return ""
}

func (p packScope) addSuccessors(s *packState, successors *packSuccessors) {
	p.addWriterSteps(s, 0, successors)
	if p.hasCopiedClone {
		p.addWriterSteps(s, 1, successors)
	}
	if s.writers[0].step != writerDone && s.writers[0].pushIndex < p.initialPushCount {
		return
	}
	for index := range p.rollbackCount {
		p.addRollbackSteps(s, index, successors)
	}
	for index := range p.healerCount {
		p.addHealerSteps(s, index, successors)
	}
	p.addAdmissionSteps(s, successors)
	for index, late := range s.late {
		if late.next != 0 {
			next := *s
			next.servers[late.server].data.appendCell(late.next)
			if next.late[index].next++; late.next%2 == 0 {
				next.late[index] = lateAppend{}
			}
			successors.Add(next, "server %d: a late piece of slice %d arrives", late.server, (late.next-1)/2)
		}
	}
	for index := range uint8(2) {
		p.addWritebackFaults(s, index, successors)
		if index == 1 || !p.isOneWay {
			p.addCorruptions(s, index, successors)
			p.addRestores(s, index, successors)
		}
	}
}

// failOpenHandles reports an error to the handles that are open now. A handle that is opened later gets none, because
// a late fsync on an abandoned handle may have consumed the error.
func (s *packState) failOpenHandles(serverIndex uint8) {
	for index := range s.writers {
		if w := &s.writers[index]; w.server == serverIndex && (w.step == writerAppendTrailer || w.step == writerSync) {
			w.hasHandleError = true
		}
	}
}

// failReplaces ends the connections on which a file has been renamed or found, and its directory is not yet synced.
func (s *packState) failReplaces(serverIndex uint8) {
	for index := range s.writers {
		if w := &s.writers[index]; w.server == serverIndex && w.step == writerSyncDirectory {
			w.step = writerReplaceSideFile
		}
	}
	for index := range s.healers {
		if h := &s.healers[index]; h.server == serverIndex && h.step > healerReadTargetFiles && h.step <= healerSyncDirectory {
			*h = healer{}
		}
	}
}

func (p packScope) addWritebackFaults(s *packState, index uint8, successors *packSuccessors) {
	data := &s.servers[index].data
	for offset := range data.size {
		if data.failedOffsets.contains(offset) {
			next := *s
			next.servers[index].data.zeroCell(offset)
			successors.Add(next, "server %d: evict cell %d", index, offset)
		} else if offset >= data.durableSize && s.faults.failedWritebacks < p.limits.failedWritebacks {
			next := *s
			next.faults.failedWritebacks++
			next.servers[index].data.failedOffsets |= newSet(offset)
			next.failOpenHandles(index)
			successors.Add(next, "server %d: the writeback of cell %d fails", index, offset)
		}
	}
	for size := data.durableSize; size <= data.size && s.faults.powerLosses < p.limits.powerLosses; size++ {
		for zeroed := range newSet(size - data.durableSize) {
			next := *s
			next.faults.powerLosses++
			next.failOpenHandles(index)
			if p.mutation != syncsAfterReconnect {
				next.failReplaces(index)
			}
			target := &next.servers[index]
			target.data.truncate(size)
			for offset := range size {
				if (zeroed<<data.durableSize | data.failedOffsets).contains(offset) {
					target.data.zeroCell(offset)
				}
			}
			target.data.durableSize, target.visible = size, target.durable
			successors.Add(next, "server %d: power loss, %d cells remain", index, size)
		}
	}
}

func (p packScope) addCorruptions(s *packState, index uint8, successors *packSuccessors) {
	if s.faults.corruptions == p.limits.corruptions {
		return
	}
	before := &s.servers[index]
	for slice := range uint8(sliceCount) {
		damaged := *s
		damaged.faults.corruptions++
		damaged.servers[index].corrupt |= newSet(slice)
		for piece := range uint8(cellsPerSlice) {
			if offset := getOffset(slice) + piece; before.data.cells[offset] == getMarker(slice)+cell(piece) {
				next := damaged
				next.servers[index].data.zeroCell(offset)
				successors.Add(next, "server %d: bit rot in cell %d of .data", index, offset)
			}
		}
		if before.durable.copySlices.contains(slice) && before.visible == before.durable {
			next := damaged
			target := &next.servers[index]
			target.durable.copySlices &^= newSet(slice)
			target.durable.corruptCopyOffsets |= newSet(getOffset(slice))
			target.visible = target.durable
			successors.Add(next, "server %d: bit rot in slice %d of .copy", index, slice)
		}
		if before.durable.sideSlices.contains(slice) {
			for _, files := range []*replacedFiles{&damaged.servers[index].durable, &damaged.servers[index].visible} {
				files.sideSlices &^= newSet(slice)
				files.corruptSideSlices |= newSet(slice)
			}
			successors.Add(damaged, "server %d: bit rot in the side file of slice %d", index, slice)
		}
	}
}

// addRestores restores a backup that is no snapshot: any prefix of .data, with or without the seal, the replaced files
// and the entries. The backup copies the records first, so it has the replaced files that its entries need.
// Requests that are in transit reach the restored server, and their bases stay valid.
func (p packScope) addRestores(s *packState, index uint8, successors *packSuccessors) {
	if s.faults.restores == p.limits.restores || s.servers[0].isStale || s.servers[1].isStale {
		return
	}
	if p.restoreSteps != [2]uint8{} && p.restoreSteps != [2]uint8{s.healers[0].step, s.healers[1].step} {
		return
	}
	restored := *s
	restored.faults.restores++
	if p.renamesStore {
		restored.failRequests(index)
	}
	if p.lacksRule(seedsDataFiles) {
		next := restored
		target := &next.servers[index]
		*target = s.servers[1-index]
		target.fenceCount, target.backedUp, target.mirrored = s.servers[index].fenceCount, target.referenced, 0
		target.data.durableSize, target.data.failedOffsets, target.durable, target.isStale = target.data.size, 0, target.visible, true
		successors.Add(next, "server %d: copy the peer's files", index)
	}
	for size := range s.servers[index].data.size + 1 {
		for removed := range set(8) {
			if removed.contains(1) && !removed.contains(2) && !p.lacksRule(backsUpPacksFirst) || removed.contains(2) && p.isOneWay {
				continue
			}
			next := restored
			target := &next.servers[index]
			target.data.truncate(size)
			target.isSealed = target.isSealed && !removed.contains(0)
			if removed.contains(1) {
				target.visible = replacedFiles{}
			}
			if removed.contains(2) {
				target.referenced = 0
			}
			if target.backedUp = target.referenced; !p.lacksRule(trustsOldMirror) {
				target.mirrored = 0
			}
			target.data.durableSize, target.data.failedOffsets, target.durable, target.isStale = size, 0, target.visible, true
			successors.Add(next, "server %d: restore %d cells (seal %t, side files %03b, .copy %03b, entries %03b)",
				index, size, target.isSealed, target.visible.sideSlices, target.visible.copySlices, target.referenced)
		}
	}
}

// failRequests makes every request fail that a running client sends to a server from now on.
func (s *packState) failRequests(serverIndex uint8) {
	for index := range s.writers {
		if w := &s.writers[index]; w.step != writerBegin && w.step != writerDone {
			if w.skippedServers |= newSet(serverIndex); w.server == serverIndex && w.step != writerAppendEntry {
				w.startUpload(serverIndex)
			}
		}
	}
	for index, r := range s.rollbacks {
		if r.step != rollbackSeal && r.server == serverIndex {
			s.rollbacks[index] = rollback{step: rollbackDone}
		}
	}
	for index, h := range s.healers {
		if h.step != healerBegin && (h.server == serverIndex || h.step <= healerReadSource) {
			s.healers[index] = healer{step: healerDone}
		}
	}
	for index, late := range s.late {
		if late.server == serverIndex {
			s.late[index] = lateAppend{}
		}
	}
}
