package refs

import (
	"testing"

	"github.com/cuvela/bkv/internal/model"
)

// The upgrade model has one branch, two upgraders, writers of release 0.4, one maintainer of that release, and one
// push of format 3. An old entry is accepted unless a fence precedes it. A head is a set of commits, and the union
// of two diverged heads stands for the branch with its `recovered/` branch.

const (
	omitsLegacyFence     mutation = "the old record gets no fence"
	omitsLegacyFenceSync mutation = "the fence of the old record is not synced"
	readsHeadsEarly      mutation = "the heads are read before the fence"
	indexesEarly         mutation = "the legacy index is completed before the fence"
	sharesLegacyIndex    mutation = "the legacy index stays where release 0.4 writes"
	assumesEqualSets     mutation = "a commit of one legacy set gets no slice"
	overwritesRecord     mutation = "an upgrader writes into a record that has the last old move"
	skipsStartedRecord   mutation = "an upgrader skips a record that has any entry"
	replacesIdentity     mutation = "each upgrader writes its own identity"
	writesStateEarly     mutation = "the state is written before the records"

	upgradeLosesCommit  = "an upgraded server lacks a saved commit"
	upgradeDanglingHead = "a head has a commit that one server cannot resolve"
	upgradeLosesMember  = "an upgraded server is no member"
)

type upgradeScope struct {
	oldWriterCount, upgraderCount uint8
	faults                        faultCounts
	mutation                      mutation
}

// Each step of an upgrader runs on the first server, and then on the second.
const (
	upgradeFormat = iota
	upgradeFence
	upgradeReadHead
	upgradeIndex
	upgradeWriteHistory
	upgradeWriteRecord
	upgradeIdentity
	upgradeWriteState
	upgradeStepCount

	legacyFence = 0x80
	newCommit   = 0x40
)

type upgradeServer struct {
	lengths                             file
	oldIndex, legacyIndex               uint8 // the commits that each index locates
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
	servers        [2]upgradeServer
	upgraders      [2]upgrader
	oldWriters     [2]oldWriter
	maintainerStep uint8
	lateIndex      uint8 // the manifest that the old maintainer is about to write on the first server
	savedCommits   uint8
	faults         faultCounts
}

func (m upgradeScope) buildSpec(isControl bool) model.Spec[upgradeState] {
	if isControl {
		m.mutation = ""
	}
	return model.Spec[upgradeState]{Initial: upgradeState{faults: m.faults}, Next: m.addSteps, Check: m.checkServers}
}

func (s *upgradeState) isUpgraded() bool {
	return s.servers[0].namedIdentity != 0 && s.servers[1].namedIdentity != 0
}

func (m upgradeScope) checkServers(s *upgradeState) string {
	for _, server := range s.servers {
		if m.mutation == sharesLegacyIndex {
			server.legacyIndex = server.oldIndex
		}
		switch {
		case !s.isUpgraded():
		case s.savedCommits&^server.head != 0:
			return upgradeLosesCommit
		case (s.servers[0].head|s.servers[1].head)&^(server.legacyIndex|server.slices) != 0:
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
		if c.value == legacyFence {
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
	next := *s
	next.maintainerStep++
	if s.maintainerStep == 0 && !s.servers[0].hasNewFormat {
		next.lateIndex = s.servers[0].replayLengths()
		successors.Add(next, "old maintainer: build a manifest")
	} else if s.maintainerStep == 1 {
		next.servers[0].oldIndex, next.lateIndex = s.lateIndex, 0
		successors.Add(next, "old maintainer: replace the manifest")
	}
	if s.isUpgraded() {
		next = *s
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
			next = *s
			next.faults.powerLosses--
			for _, next.servers[index].lengths = range s.servers[index].lengths.listPowerLosses() {
				successors.Add(next, "server %d: power loss", index)
			}
		}
	}
}

func (s *upgradeState) addOldWriterSteps(index uint8, successors *model.Successors[upgradeState]) {
	step, commit := s.oldWriters[index].step, uint8(1)<<index
	if step == 3 || step == 0 && s.servers[0].hasNewFormat && s.servers[1].hasNewFormat {
		return
	}
	next := *s
	w := &next.oldWriters[index]
	if w.step++; step == 0 {
		successors.Add(next, "old writer %d: read the format", index)
		return
	}
	if s.faults.outages > 0 {
		skipped := next
		skipped.faults.outages--
		skipped.oldWriters[index].isPartial = true
		successors.Add(skipped, "old writer %d: skip server %d", index, step-1)
	}
	server := &next.servers[step-1]
	server.lengths.appendCell(0, commit)
	server.lengths.syncCells()
	if w.isPartial = w.isPartial || server.replayLengths()&commit == 0; step == 2 && !w.isPartial {
		next.savedCommits |= commit
	}
	successors.Add(next, "old writer %d: commit on server %d", index, step-1)
}

func (m upgradeScope) getStepOrder() [upgradeStepCount]uint8 {
	switch m.mutation {
	case readsHeadsEarly:
		return [...]uint8{upgradeFormat, upgradeReadHead, upgradeFence, upgradeIndex, upgradeWriteHistory, upgradeWriteRecord, upgradeIdentity, upgradeWriteState}
	case indexesEarly:
		return [...]uint8{upgradeFormat, upgradeIndex, upgradeFence, upgradeReadHead, upgradeWriteHistory, upgradeWriteRecord, upgradeIdentity, upgradeWriteState}
	case writesStateEarly:
		return [...]uint8{upgradeFormat, upgradeFence, upgradeReadHead, upgradeIndex, upgradeIdentity, upgradeWriteState, upgradeWriteHistory, upgradeWriteRecord}
	}
	return [...]uint8{upgradeFormat, upgradeFence, upgradeReadHead, upgradeIndex, upgradeWriteHistory, upgradeWriteRecord, upgradeIdentity, upgradeWriteState}
}

func (m upgradeScope) advanceUpgrader(s *upgradeState, index uint8) string {
	u := &s.upgraders[index]
	step, serverIndex := m.getStepOrder()[u.step/2], u.step%2
	server := &s.servers[serverIndex]
	u.step++
	switch step {
	case upgradeFormat:
		server.hasNewFormat = true
	case upgradeFence:
		if m.mutation != omitsLegacyFence {
			server.lengths.appendCell(0, legacyFence)
		}
		if m.mutation != omitsLegacyFenceSync {
			server.lengths.syncCells()
		}
	case upgradeReadHead:
		u.heads[serverIndex] = server.replayLengths()
	case upgradeIndex:
		server.oldIndex, server.legacyIndex = server.replayLengths(), server.replayLengths()
	case upgradeWriteHistory:
		u.skipsRecord[serverIndex], server.hasEntry = server.hasEntry && m.mutation == skipsStartedRecord, true
	case upgradeWriteRecord:
		if m.mutation != assumesEqualSets {
			server.slices |= u.heads[0] ^ u.heads[1]
		}
		if !server.hasLastMove && !u.skipsRecord[serverIndex] || m.mutation == overwritesRecord {
			server.head, server.hasLastMove = u.heads[0]|u.heads[1], true
		}
	case upgradeIdentity:
		if server.identity == 0 || m.mutation == replacesIdentity {
			server.identity = 1 + index
		}
	case upgradeWriteState:
		if server.namedIdentity == 0 {
			server.namedIdentity = server.identity
		}
	}
	return [...]string{"replace the format", "fence", "read the head", "complete the index", "write the early moves", "write the last move", "write the identity", "write the state"}[step]
}

func TestUpgradeKeepsSavedCommits(t *testing.T) {
	faults := faultCounts{powerLosses: 1, outages: 1}
	scenarios := []scenario[upgradeState]{
		{name: "one old writer, two upgraders", scope: upgradeScope{1, 2, faults, ""}},
		{name: "two old writers, two upgraders", scope: upgradeScope{2, 2, faultCounts{powerLosses: 1, outages: 2}, ""}, isLarge: true},
	}
	for violation, scopes := range map[string][]upgradeScope{
		upgradeLosesCommit: {
			{1, 1, faults, omitsLegacyFence},
			{1, 1, faultCounts{powerLosses: 2}, omitsLegacyFenceSync},
			{1, 1, faults, readsHeadsEarly},
			{0, 2, faults, overwritesRecord},
			{1, 1, faults, writesStateEarly},
			{1, 2, faultCounts{}, skipsStartedRecord},
		},
		upgradeDanglingHead: {
			{1, 1, faults, indexesEarly},
			{1, 1, faults, sharesLegacyIndex},
			{1, 1, faults, assumesEqualSets},
		},
		upgradeLosesMember: {{0, 2, faults, replacesIdentity}},
	} {
		for _, scope := range scopes {
			scenarios = append(scenarios, scenario[upgradeState]{mutation: scope.mutation, scope: scope, expectedViolation: violation})
		}
	}
	runScenarios(t, scenarios)
}
