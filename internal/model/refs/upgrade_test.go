package refs

import (
	"testing"

	"github.com/cuvela/bkv/internal/model"
)

// The upgrade model has one branch, two upgraders, writers of release 0.4, and one push of format 3. An old entry is accepted
// unless a fence precedes it, and is provisional until its fsync. A head is a set of commits. An upgrader copies the commits of both
// length records to both servers, before and after its fence, and gives each server's record the head of that server's own history.

const (
	omitsOldFence      mutation = "the old record gets no fence"
	omitsOldFenceSync  mutation = "the fence of the old record is not synced"
	readsHeadsEarly    mutation = "the heads are read only before the fence"
	copiesEarly        mutation = "slices are copied only before the fence"
	copiesOwnSlices    mutation = "a server gets only the slices of its own history"
	readsFirstHistory  mutation = "only the first server's history is converted"
	overwritesRecord   mutation = "an upgrader writes into a record that has the last old move"
	skipsStartedRecord mutation = "an upgrader skips a record that has any entry"
	replacesIdentity   mutation = "each upgrader writes its own identity"
	writesStateEarly   mutation = "the state is written before the records"

	upgradeLosesCommit  = "an upgraded server lacks a saved commit"
	upgradeDanglingHead = "a mirrored move has a commit that one server lacks"
	upgradeLosesPartial = "an upgraded server lacks a push that it had acknowledged"
	upgradeLosesMember  = "an upgraded server is no member"
)

type upgradeScope struct {
	oldWriterCount, upgraderCount uint8
	faults                        faultCounts
	mutation                      mutation
}

// Each step of an upgrader runs on the first server, and then on the second.
const (
	upgradeCreateStore = iota
	upgradeReadEarly
	upgradeCopyEarly
	upgradeFormat
	upgradeFence
	upgradeReadHead
	upgradeCopyRest
	upgradeWriteHistory
	upgradeWriteRecord
	upgradeWriteState
	upgradeStepCount

	oldFence  = 0x80
	newCommit = 0x40
)

type upgradeServer struct {
	lengths                             file
	acknowledged                        uint8 // the commits of the old pushes, also partial ones, that this server has acknowledged
	head, slices                        uint8 // of format 3
	identity, namedIdentity             uint8
	hasNewFormat, hasEntry, hasLastMove bool
}

type upgrader struct {
	step        uint8
	heads       [2]uint8
	skipsRecord [2]bool
}

type oldWriter struct {
	step      uint8
	isPartial bool
}

type upgradeState struct {
	servers      [2]upgradeServer
	upgraders    [2]upgrader
	oldWriters   [2]oldWriter
	savedCommits uint8
	faults       faultCounts
}

func (m upgradeScope) buildSpec(isControl bool) model.Spec[upgradeState] {
	if isControl {
		m.mutation = ""
	}
	return model.Spec[upgradeState]{Initial: upgradeState{faults: m.faults}, Next: m.addSteps, Check: m.checkServers}
}

// checksPartialPushes is false for the mutations that must lose a saved push, since each would lose a partial one first.
func (m upgradeScope) checksPartialPushes() bool {
	return m.mutation == "" || m.mutation == readsFirstHistory
}

func (s *upgradeState) isUpgraded() bool {
	return s.servers[0].namedIdentity != 0 && s.servers[1].namedIdentity != 0
}

func (m upgradeScope) checkServers(s *upgradeState) string {
	for _, server := range s.servers {
		switch {
		case !s.isUpgraded():
		case s.savedCommits&^server.head != 0:
			return upgradeLosesCommit
		case m.checksPartialPushes() && server.acknowledged&^server.head != 0:
			return upgradeLosesPartial
		case (s.servers[0].head|s.servers[1].head)&^server.slices != 0:
			return upgradeDanglingHead
		case server.identity != server.namedIdentity:
			return upgradeLosesMember
		}
	}
	return ""
}

// replayLengths returns the commits of the old entries before the first fence.
func (s *upgradeServer) replayLengths() (commits uint8) {
	for _, c := range s.lengths.getCells() {
		if c.value == oldFence {
			break
		}
		commits |= c.value
	}
	return commits
}

func (m upgradeScope) addSteps(s *upgradeState, successors *model.Successors[upgradeState]) {
	for index := range m.upgraderCount {
		if s.upgraders[index].step < 2*upgradeStepCount {
			next := *s
			label := m.advanceUpgrader(&next, index)
			successors.Add(next, "upgrader %d: %s on server %d", index, label, s.upgraders[index].step%2)
		}
	}
	for index := range m.oldWriterCount {
		s.addOldWriterSteps(index, successors)
	}
	if s.isUpgraded() {
		next := *s
		next.savedCommits |= newCommit
		for index := range next.servers {
			next.servers[index].head |= newCommit
			next.servers[index].slices |= newCommit
			next.servers[index].hasLastMove = true
		}
		successors.Add(next, "a push of format 3 exits 0")
	}
	for index := range s.servers {
		if s.faults.powerLosses > 0 {
			next := *s
			next.faults.powerLosses--
			for _, next.servers[index].lengths = range s.servers[index].lengths.listPowerLosses() {
				successors.Add(next, "server %d: power loss", index)
			}
		}
	}
}

// addOldWriterSteps reads the format files, and then appends an entry and syncs it, on each server.
func (s *upgradeState) addOldWriterSteps(index uint8, successors *model.Successors[upgradeState]) {
	step, commit := s.oldWriters[index].step, uint8(1)<<index
	if step == 5 || step == 0 && s.servers[0].hasNewFormat && s.servers[1].hasNewFormat {
		return
	}
	next := *s
	w := &next.oldWriters[index]
	if w.step++; step == 0 {
		successors.Add(next, "old writer %d: read the format", index)
		return
	}
	serverIndex := (step - 1) / 2
	server := &next.servers[serverIndex]
	if step%2 == 0 {
		server.lengths.syncCells()
		isAccepted := server.replayLengths()&commit != 0
		if isAccepted {
			server.acknowledged |= commit
		}
		if w.isPartial = w.isPartial || !isAccepted; step == 4 && !w.isPartial {
			next.savedCommits |= commit
		}
		successors.Add(next, "old writer %d: sync and read back on server %d", index, serverIndex)
		return
	}
	if s.faults.outages > 0 {
		skipped := next
		skipped.faults.outages--
		skipped.oldWriters[index] = oldWriter{step: step + 2, isPartial: true}
		successors.Add(skipped, "old writer %d: skip server %d", index, serverIndex)
	}
	server.lengths.appendCell(0, commit)
	successors.Add(next, "old writer %d: append on server %d", index, serverIndex)
}

func (m upgradeScope) advanceUpgrader(s *upgradeState, index uint8) string {
	u := &s.upgraders[index]
	step, serverIndex := u.step/2, u.step%2
	if m.mutation == writesStateEarly && step >= upgradeWriteHistory {
		step = [...]uint8{upgradeWriteState, upgradeWriteHistory, upgradeWriteRecord}[step-upgradeWriteHistory]
	}
	server := &s.servers[serverIndex]
	u.step++
	switch step {
	case upgradeCreateStore:
		if server.identity == 0 || m.mutation == replacesIdentity {
			server.identity = 1 + index
		}
	case upgradeReadEarly, upgradeReadHead:
		if m.mutation == readsFirstHistory && serverIndex == 1 {
			u.heads[1] = u.heads[0]
		} else if m.mutation != readsHeadsEarly || step == upgradeReadEarly {
			u.heads[serverIndex] = server.replayLengths()
		}
	case upgradeCopyEarly, upgradeCopyRest:
		if m.mutation == copiesOwnSlices {
			server.slices |= u.heads[serverIndex]
		} else if m.mutation != copiesEarly || step == upgradeCopyEarly {
			server.slices |= u.heads[0] | u.heads[1]
		}
	case upgradeFormat:
		server.hasNewFormat = true
	case upgradeFence:
		if m.mutation != omitsOldFence {
			server.lengths.appendCell(0, oldFence)
		}
		if m.mutation != omitsOldFenceSync {
			server.lengths.syncCells()
		}
	case upgradeWriteHistory:
		u.skipsRecord[serverIndex], server.hasEntry = server.hasEntry && m.mutation == skipsStartedRecord, true
	case upgradeWriteRecord:
		if !server.hasLastMove && !u.skipsRecord[serverIndex] || m.mutation == overwritesRecord {
			server.head, server.hasLastMove = u.heads[serverIndex], true
		}
	case upgradeWriteState:
		if server.namedIdentity == 0 {
			server.namedIdentity = server.identity
		}
	}
	return [...]string{
		"create the store", "read the history", "copy the slices", "replace the format", "fence", "read the final history", "copy the remaining slices",
		"write the early moves", "write the last move", "write the state",
	}[step]
}

func TestUpgradeKeepsSavedCommits(t *testing.T) {
	faults := faultCounts{powerLosses: 1, outages: 1}
	scenarios := []scenario[upgradeState]{
		{name: "one old writer, two upgraders", scope: upgradeScope{1, 2, faults, ""}},
		{name: "two old writers, two upgraders", scope: upgradeScope{2, 2, faultCounts{powerLosses: 1, outages: 2}, ""}, isLarge: true},
	}
	for violation, scopes := range map[string][]upgradeScope{
		upgradeLosesCommit: {
			{0, 2, faults, overwritesRecord},
			{1, 1, faults, omitsOldFence},
			{1, 1, faultCounts{powerLosses: 2}, omitsOldFenceSync},
			{1, 1, faults, readsHeadsEarly},
			{1, 1, faults, writesStateEarly},
			{1, 2, faultCounts{}, skipsStartedRecord},
		},
		upgradeDanglingHead: {
			{1, 1, faults, copiesEarly},
			{1, 1, faults, copiesOwnSlices},
		},
		upgradeLosesPartial: {{1, 1, faults, readsFirstHistory}},
		upgradeLosesMember:  {{0, 2, faults, replacesIdentity}},
	} {
		for _, scope := range scopes {
			scenarios = append(scenarios, scenario[upgradeState]{mutation: scope.mutation, scope: scope, expectedViolation: violation})
		}
	}
	runScenarios(t, scenarios)
}
