package refs

import (
	"testing"

	"github.com/cuvela/bkv/internal/model"
)

// The presumption model has one server, and the commands of one clone that compare only sizes before an entry on their last base. Each
// snapshot has one cell, so a power loss lets another take its size. A collection changes the snapshot, fences the record, and deletes
// the listed packs that no entry reaches. A rival pushes to the same record, and a restore shortens that.

const (
	presumesAnyBase  mutation = "a base is presumed although no read of the state has followed it"
	savesBySize      mutation = "the size of the state replaces its read after the entry"
	omitsAnchorCheck mutation = "an entry is accepted at the offset of its base without the anchor"

	entryReachesDeletedPack = "an accepted entry reaches a deleted pack"
	entryDropsCommit        = "an accepted entry drops a commit"
	savedUnderOldSnapshot   = "a push exits 0 under an outdated snapshot"
)

type presumptionScope struct {
	commandCount, collectionCount, rivalCount uint8
	faults                                    faultCounts
	mutation                                  mutation
}

const (
	presumptionCompareState = iota
	presumptionCompareRecord
	presumptionReadState
	presumptionUpload
	presumptionAppendEntry
	presumptionCheckState
)

const (
	collectionList = iota
	collectionWriteSnapshot
	collectionSyncSnapshot
	collectionFence
	collectionMark
	collectionDelete
)

// presumptionClone has the fields that outlive a command, except for step and isAccepted. A pack has the ID of its snapshot.
type presumptionClone struct {
	step, head            uint8
	base, stateEnd        position
	isChecked, isAccepted bool
}

type presumptionState struct {
	record, state                   file // a cell's value in the record is the set of the head's commits
	clone                           presumptionClone
	packs, reachedPacks, candidates uint8
	collectionStep, lastID          uint8
	remaining                       struct{ commands, collections, rivals uint8 }
	faults                          faultCounts
	violation                       uint8
}

func (m presumptionScope) buildSpec(isControl bool) model.Spec[presumptionState] {
	if isControl {
		m.mutation = ""
	}
	initial := presumptionState{faults: m.faults}
	initial.remaining.commands, initial.remaining.collections, initial.remaining.rivals = m.commandCount, m.collectionCount, m.rivalCount
	return model.Spec[presumptionState]{
		Initial: initial,
		Next: func(s *presumptionState, successors *model.Successors[presumptionState]) {
			if next := *s; s.remaining.commands > 0 {
				label := m.advanceCommand(&next)
				successors.Add(next, "push: %s", label)
			}
			if next := *s; s.remaining.collections > 0 {
				label := next.advanceCollection()
				successors.Add(next, "collection: %s", label)
			}
			s.addRivalsAndFaults(successors)
		},
		Check: func(s *presumptionState) string {
			if s.reachedPacks&^s.packs != 0 {
				return entryReachesDeletedPack
			}
			return [...]string{"", entryDropsCommit, savedUnderOldSnapshot}[s.violation]
		},
	}
}

func (s *presumptionState) appendToRecord(head uint8) {
	s.lastID++
	s.record.appendCell(s.lastID, head)
}

func (s *presumptionState) endCommand() {
	s.clone.step, s.clone.isAccepted = presumptionCompareState, false
	s.remaining.commands--
}

func (m presumptionScope) advanceCommand(s *presumptionState) string {
	c := &s.clone
	step, pack := c.step, uint8(1)<<c.stateEnd.anchor
	c.step++
	switch step {
	case presumptionCompareState:
		if s.state.size != c.stateEnd.offset {
			c.stateEnd = s.state.getEnd()
		}
		return "compare the size of the state"
	case presumptionCompareRecord:
		if c.base.offset > 0 && s.record.size == c.base.offset && (c.isChecked || m.mutation == presumesAnyBase) {
			c.step = presumptionUpload
			return "presume the base"
		}
		s.appendToRecord(0)
		c.base, c.head, c.isChecked = s.record.getEnd(), s.record.getHead(), false
		return "append a barrier, and read the record"
	case presumptionReadState:
		c.stateEnd = s.state.getEnd()
		return "read the state"
	case presumptionUpload:
		s.packs |= pack
		return "upload"
	case presumptionAppendEntry:
		head := c.head | 1<<s.remaining.commands
		if c.isAccepted = s.record.getEnd() == c.base || m.mutation == omitsAnchorCheck && s.record.size == c.base.offset; !c.isAccepted {
			head = 0
		} else if s.reachedPacks |= pack; s.record.getHead()&^head != 0 {
			s.violation = 1
		}
		s.appendToRecord(head)
		c.base, c.head, c.isChecked = s.record.getEnd(), s.record.getHead(), false
		return "append the entry, and read the record"
	}
	isUnchanged := s.state.getEnd() == c.stateEnd
	if !isUnchanged && c.isAccepted && m.mutation == savesBySize && s.state.size == c.stateEnd.offset {
		s.violation = 2
	}
	c.stateEnd, c.isChecked = s.state.getEnd(), isUnchanged
	s.endCommand()
	return "check the state"
}

func (s *presumptionState) advanceCollection() string {
	step := s.collectionStep
	s.collectionStep++
	switch step {
	case collectionList:
		s.candidates = s.packs
	case collectionWriteSnapshot:
		s.state.appendCell(s.remaining.collections, 1)
	case collectionSyncSnapshot:
		s.state.syncCells()
	case collectionFence:
		if s.record.size > 0 {
			s.appendToRecord(0)
		}
	case collectionMark:
		s.candidates &^= s.reachedPacks
	case collectionDelete:
		s.packs &^= s.candidates
		s.endCollection()
	}
	return [...]string{"list the packs", "append a snapshot", "sync it", "fence", "mark", "delete"}[step]
}

func (s *presumptionState) endCollection() {
	s.collectionStep, s.candidates = collectionList, 0
	s.remaining.collections--
}

func (s *presumptionState) addRivalsAndFaults(successors *model.Successors[presumptionState]) {
	if next := *s; s.remaining.rivals > 0 {
		next.remaining.rivals--
		next.appendToRecord(s.record.getHead() | 128>>next.remaining.rivals)
		successors.Add(next, "a rival pushes")
	}
	if next := *s; s.faults.kills > 0 && s.clone.step != presumptionCompareState {
		next.faults.kills--
		next.endCommand()
		successors.Add(next, "the push is killed")
	}
	if next := *s; s.faults.powerLosses > 0 && s.collectionStep == collectionSyncSnapshot {
		next.faults.powerLosses--
		next.state.truncateCells(s.state.durableSize)
		next.endCollection()
		successors.Add(next, "a power loss removes the snapshot")
	}
	// A restore that removes a fence also returns the state and the packs to that time, so it does not follow one here.
	if next := *s; s.faults.restores > 0 && s.state.size == 0 {
		next.faults.restores--
		for _, next.record = range s.record.listPrefixes(0) {
			successors.Add(next, "a restore leaves %d cells of the record", next.record.size)
		}
	}
}

func TestPushesMayCompareSizesBeforeTheirEntry(t *testing.T) {
	faults := faultCounts{kills: 2, powerLosses: 1, restores: 1}
	scenarios := []scenario[presumptionState]{
		{name: "two pushes, two collections, a rival", scope: presumptionScope{2, 2, 1, faults, ""}},
		{name: "three pushes, two collections, two rivals", scope: presumptionScope{3, 2, 2, faults, ""}, isLarge: true},
	}
	for rule, violation := range map[mutation]string{
		presumesAnyBase: entryReachesDeletedPack, savesBySize: savedUnderOldSnapshot, omitsAnchorCheck: entryDropsCommit,
	} {
		scenarios = append(scenarios, scenario[presumptionState]{mutation: rule, scope: presumptionScope{2, 2, 1, faults, rule}, expectedViolation: violation})
	}
	runScenarios(t, scenarios)
}
