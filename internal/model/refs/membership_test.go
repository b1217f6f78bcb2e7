package refs

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/model"
)

// The membership model has three or four directories. Any two of them may be some client's URLs. Repairs and
// admissions advance one request at a time. A push is atomic, as the model of the window rule covers the pushes that
// overlap a repair. A restore may copy any directory's backup into any directory, and deletes the identity. An
// unannounced restore returns a directory to its own backup, with the identity.

const (
	ordersByVersionOnly  mutation = "snapshots are ordered by version alone"
	keepsIdentity        mutation = "a restore keeps the identity"
	trustsForeignState   mutation = "a snapshot counts in a directory that it does not name"
	acceptsOlderSnapshot mutation = "exit 0 does not need equal snapshots"
	writesStaleFirst     mutation = "an update goes to the stale server first"
	clearsWithoutSwap    mutation = "the flag is cleared on whatever the state is by then"
	healsNonMembers      mutation = "a repair admits the directories that it finds"
	reusesIdentity       mutation = "an admission keeps an existing identity"
	keepsStaleSurvivor   mutation = "a stale server may be the survivor of an admission"
	omitsIdentityCheck   mutation = "a repair does not check the identities after its copy"
	clearsOnOldBase      mutation = "the flag is cleared on a base from before the copy"
	copiesAnySnapshot    mutation = "a client copies any newer snapshot"
	lowersGeneration     mutation = "a repair overwrites a later generation that does not count"
	dropsTiedFlags       mutation = "a tie keeps only one snapshot's flags"

	staleMemberServes   = "a pair is in service although one member lacks a saved commit of the other"
	savedCommitIsLost   = "a pair is in service without a commit that was saved before the first fault"
	retiredMemberServes = "a retired server is in service"
	intactMemberLeaves  = "an intact member is out of service"
	repairIsStuck       = "a repair or an admission without faults does not return the pair to service"
)

type membershipScope struct {
	directoryCount              uint8 // with 4, directories 2 and 3 are a rehearsed restore of the pair
	repairCount, admissionCount uint8
	restoreCount                uint8
	unannouncedCount            uint8
	mutation                    mutation
}

// snapshot is the last entry of a state file. Identities are bits, so members and staleMembers are sets.
type snapshot struct {
	generation, version, nonce uint8
	epoch                      uint8 // the nonce of the last return to service
	members, staleMembers      uint8
}

type directory struct {
	identity uint8
	snapshot snapshot
	commits  uint8
	barriers uint8 // in the state file: the operations that have finished their copy
	// isExempt marks an unannounced restore of a member in service that leaves the state file as it was, or equal to the peer's. Only receipts reveal that.
	isExempt bool
}

const (
	operationIdle = iota
	operationWriteIdentity
	operationFlagSource
	operationFlagTarget
	operationCopy
	operationClearSource
	operationClearTarget
	operationDone
)

// operation is a repair or an admission.
type operation struct {
	step        uint8
	directories [2]uint8 // in the order of the updates
	bases       [2]snapshot
	snapshot    snapshot
	newIdentity uint8
}

type membershipState struct {
	directories      [4]directory
	backup           directory
	backupIndex      uint8 // 1 + the directory of the backup
	operations       [3]operation
	remaining        struct{ repairs, admissions, restores, unannouncedRestores uint8 }
	retired, intact  uint8 // identities; intact ones were never restored, replaced or admitted
	firstCommit      uint8 // the commit that was saved while both first members were intact
	survivors        uint8 // identities that an operator has chosen to keep
	hasUndoneChanges bool  // an unannounced restore has removed an admission, which no client can know
}

func (m membershipScope) buildSpec(isControl bool) model.Spec[membershipState] {
	if isControl {
		m.mutation = ""
	}
	var initial membershipState
	for index := range m.directoryCount &^ 1 {
		initial.directories[index] = directory{identity: 1 << index, snapshot: snapshot{generation: index / 2, members: 3 << (index &^ 1)}}
	}
	initial.intact = 3
	r := &initial.remaining
	r.repairs, r.admissions, r.restores, r.unannouncedRestores = m.repairCount, m.admissionCount, m.restoreCount, m.unannouncedCount
	return model.Spec[membershipState]{Initial: initial, Next: m.addSteps, Check: m.checkPairs}
}

// listPairs returns the ordered pairs that clients use. Nobody combines a rehearsal's URL with a real one.
func (m membershipScope) listPairs() [][2]uint8 {
	if m.directoryCount == 4 {
		return [][2]uint8{{0, 1}, {1, 0}, {2, 3}, {3, 2}}
	}
	return [][2]uint8{{0, 1}, {1, 0}, {0, 2}, {2, 0}, {1, 2}, {2, 1}}
}

// getRank orders the snapshots. It is 0 for a snapshot that does not count.
func (m membershipScope) getRank(d *directory) int {
	switch {
	case d.identity == 0, d.snapshot.members&d.identity == 0 && m.mutation != trustsForeignState:
		return 0
	case m.mutation == ordersByVersionOnly:
		return 1 + int(d.snapshot.version)
	}
	return 1 + int(d.snapshot.generation)<<8 + int(d.snapshot.version)
}

// readMembership returns the newer snapshot, in which a server with an older one is stale. A tie with different
// members has no members.
func (m membershipScope) readMembership(a, b *directory) snapshot {
	if m.getRank(a) < m.getRank(b) {
		a, b = b, a
	}
	newest := a.snapshot
	switch {
	case m.getRank(a) == 0, m.getRank(a) == m.getRank(b) && newest.members != b.snapshot.members:
		newest.members = 0
	case m.getRank(a) > m.getRank(b) && m.mutation != acceptsOlderSnapshot:
		newest.staleMembers |= b.identity & newest.members
	case m.getRank(a) == m.getRank(b) && m.mutation != dropsTiedFlags:
		newest.staleMembers |= b.snapshot.staleMembers
	}
	return newest
}

func isPair(a, b *directory, members uint8) bool {
	return a.identity != 0 && b.identity != 0 && a.identity|b.identity == members
}

func (m membershipScope) isInService(s *membershipState, pair [2]uint8) bool {
	a, b := &s.directories[pair[0]], &s.directories[pair[1]]
	newest := m.readMembership(a, b)
	return isPair(a, b, newest.members) && newest.staleMembers == 0
}

func (m membershipScope) checkPairs(s *membershipState) string {
	for _, pair := range m.listPairs() {
		a, b := &s.directories[pair[0]], &s.directories[pair[1]]
		newest, isInService := m.readMembership(a, b), m.isInService(s, pair)
		switch {
		case isInService && a.commits != b.commits && !a.isExempt && !b.isExempt:
			return staleMemberServes
		case isInService && s.firstCommit&^a.commits != 0 && m.unannouncedCount == 0 && m.directoryCount == 3:
			return savedCommitIsLost
		case isInService && a.identity&s.retired&^s.survivors != 0 && !s.hasUndoneChanges:
			return retiredMemberServes
		case a.identity&s.intact&^(newest.members&^newest.staleMembers) != 0 && !s.hasUndoneChanges:
			return intactMemberLeaves
		}
		for _, isAdmission := range []bool{false, true} {
			next, o := *s, operation{}
			if !isInService && m.startOperation(&next, &o, pair, 3, isAdmission) {
				for o.step != operationDone {
					m.advanceOperation(&next, &o)
				}
				if !m.isInService(&next, pair) {
					return repairIsStuck
				}
			}
		}
	}
	return ""
}

// startOperation reads both directories, and plans to repair or admit the second one.
func (m membershipScope) startOperation(s *membershipState, o *operation, pair [2]uint8, index uint8, isAdmission bool) bool {
	source, target := &s.directories[pair[0]], &s.directories[pair[1]]
	planned := m.readMembership(source, target)
	*o = operation{step: operationFlagSource, directories: pair, bases: [2]snapshot{source.snapshot, target.snapshot}}
	if m.mutation == healsNonMembers && !isAdmission && m.getRank(source) > 0 && target.identity != 0 && !isPair(source, target, planned.members) {
		planned.members, planned.generation = source.identity|target.identity, planned.generation+1
	}
	lastGeneration := max(planned.generation, source.snapshot.generation, target.snapshot.generation)
	switch {
	case isAdmission && source.identity&planned.members == 0,
		isAdmission && source.identity&planned.staleMembers != 0 && m.mutation != keepsStaleSurvivor:
		return false
	case isAdmission:
		if o.newIdentity = 16 << index; m.mutation == reusesIdentity && target.identity != 0 {
			o.newIdentity = target.identity
		}
		o.step, planned.generation, planned.members = operationWriteIdentity, lastGeneration+1, source.identity|o.newIdentity
		planned.staleMembers = o.newIdentity
		s.intact &= source.identity
		s.survivors |= source.identity
	case planned.generation < lastGeneration && m.mutation != lowersGeneration && m.mutation != ordersByVersionOnly:
		return false
	case !isPair(source, target, planned.members), target.identity&s.intact != 0 && planned.staleMembers&target.identity == 0:
		return false
	default:
		planned.staleMembers |= target.identity
	}
	planned.version++
	planned.nonce = 1 + index
	o.snapshot = planned
	if m.mutation == writesStaleFirst && !isAdmission {
		o.directories, o.bases = [2]uint8{pair[1], pair[0]}, [2]snapshot{target.snapshot, source.snapshot}
	}
	return true
}

func (m membershipScope) advanceOperation(s *membershipState, o *operation) {
	source, target := &s.directories[o.directories[0]], &s.directories[o.directories[1]]
	step := o.step
	o.step++
	switch step {
	case operationWriteIdentity:
		target.identity = o.newIdentity
	case operationCopy:
		// Commits that only the target has are copied back. A copy after another update could only add commits.
		hasMembers := isPair(source, target, o.snapshot.members) || m.mutation == omitsIdentityCheck
		if hasMembers && source.snapshot == o.snapshot && target.snapshot == o.snapshot {
			target.commits |= source.commits
			source.commits, source.isExempt, target.isExempt = target.commits, false, false
			source.barriers |= 1 << o.snapshot.nonce
			target.barriers |= 1 << o.snapshot.nonce
		} else {
			o.step = operationDone
		}
		o.snapshot.version++
		o.snapshot.staleMembers, o.snapshot.epoch = 0, o.snapshot.nonce
	default:
		side := [...]int{operationFlagTarget: 1, operationClearTarget: 1}[step]
		d := &s.directories[o.directories[side]]
		hasBarrier := step < operationCopy || d.barriers>>o.snapshot.nonce&1 == 1 || m.mutation == clearsOnOldBase
		if (d.snapshot != o.bases[side] || !hasBarrier) && (m.mutation != clearsWithoutSwap || step < operationCopy) {
			o.step = operationDone
			break
		}
		if step == operationFlagSource && o.newIdentity != 0 {
			s.retired |= d.snapshot.members &^ o.snapshot.members
		}
		if step > operationCopy && m.mutation == clearsWithoutSwap {
			o.snapshot.version = max(o.snapshot.version, d.snapshot.version+1-uint8(side))
		}
		d.snapshot, o.bases[side] = o.snapshot, o.snapshot
	}
	if o.step == operationDone {
		*o = operation{step: operationDone}
	}
}

// mayCopySnapshot reports whether the newer snapshot of source only adds stale reasons to that of target.
func (m membershipScope) mayCopySnapshot(source, target *directory) bool {
	newer, older := source.snapshot, target.snapshot
	return m.getRank(source) > m.getRank(target) && isPair(source, target, newer.members) && newer.members == older.members &&
		(newer.epoch == older.epoch && older.staleMembers&^newer.staleMembers == 0 || m.mutation == copiesAnySnapshot)
}

func (m membershipScope) addSteps(s *membershipState, successors *model.Successors[membershipState]) {
	for index := range uint8(len(s.operations)) {
		step := s.operations[index].step
		if step == operationIdle {
			m.addNewOperations(s, index, successors)
			break
		}
		if step != operationDone {
			next := *s
			m.advanceOperation(&next, &next.operations[index])
			successors.Add(next, "operation %d: %s", index, [...]string{"", "write the identity", "flag on the first", "flag on the second", "copy", "clear on the first", "clear on the second"}[step])
		}
	}
	for _, pair := range m.listPairs() {
		if m.mayCopySnapshot(&s.directories[pair[0]], &s.directories[pair[1]]) {
			next := *s
			next.directories[pair[1]].snapshot = s.directories[pair[0]].snapshot
			successors.Add(next, "a client copies the snapshot of %d to %d", pair[0], pair[1])
		}
		if pair[0] == 0 && m.isInService(s, pair) {
			next := *s
			next.directories[0].commits |= 1 << pair[1]
			next.directories[pair[1]].commits |= 1 << pair[1]
			if s.intact == 3 {
				next.firstCommit = 1 << pair[1]
			}
			successors.Add(next, "a push to %v exits 0", pair)
		}
	}
	for index := range m.directoryCount {
		m.addRestores(s, index, successors)
	}
}

func (m membershipScope) addNewOperations(s *membershipState, index uint8, successors *model.Successors[membershipState]) {
	for _, pair := range m.listPairs() {
		if next := *s; s.remaining.repairs > 0 && m.startOperation(&next, &next.operations[index], pair, index, false) {
			next.remaining.repairs--
			successors.Add(next, "operation %d: start to repair %d from %d", index, pair[1], pair[0])
		}
		if next := *s; s.remaining.admissions > 0 && m.startOperation(&next, &next.operations[index], pair, index, true) {
			next.remaining.admissions--
			successors.Add(next, "operation %d: start to admit %d beside %d", index, pair[1], pair[0])
		}
	}
}

func (m membershipScope) addRestores(s *membershipState, index uint8, successors *model.Successors[membershipState]) {
	current := s.directories[index]
	if s.backupIndex == 0 {
		if s.remaining.restores+s.remaining.unannouncedRestores > 0 {
			next := *s
			next.backup, next.backupIndex = current, 1+index
			successors.Add(next, "back up %d", index)
		}
		return
	}
	next := *s
	restored := &next.directories[index]
	*restored = s.backup
	next.intact &^= current.identity
	if s.remaining.unannouncedRestores > 0 && s.backupIndex == 1+index {
		unannounced := next
		unannounced.remaining.unannouncedRestores--
		unannounced.directories[index].isExempt = restored.snapshot.staleMembers&restored.identity == 0 &&
			slices.ContainsFunc(s.directories[:], func(d directory) bool { return d.snapshot == restored.snapshot })
		unannounced.hasUndoneChanges = s.hasUndoneChanges || restored.snapshot.members&s.retired != 0
		successors.Add(unannounced, "restore %d unannounced", index)
	}
	if s.remaining.restores > 0 {
		if next.remaining.restores--; m.mutation != keepsIdentity {
			restored.identity = 0
		}
		successors.Add(next, "restore %d from the backup", index)
	}
}

func TestMembershipChangesOnlyByAdmission(t *testing.T) {
	scenarios := []scenario[membershipState]{
		{name: "two repairs, admission", scope: membershipScope{3, 2, 1, 0, 0, ""}},
		{name: "two admissions, restore", scope: membershipScope{3, 0, 2, 1, 0, ""}},
		{name: "two repairs, two unannounced restores", scope: membershipScope{3, 2, 0, 0, 2, ""}},
		{name: "repair, admission, both restores", scope: membershipScope{3, 1, 1, 1, 1, ""}},
		{name: "rehearsal", scope: membershipScope{4, 1, 1, 1, 0, ""}},
		{name: "repair, two admissions, both restores", scope: membershipScope{3, 1, 2, 1, 1, ""}, isLarge: true},
		{mutation: lowersGeneration, scope: membershipScope{3, 1, 2, 0, 1, lowersGeneration}, expectedViolation: retiredMemberServes, isLarge: true},
		{name: "two repairs, admission, both restores", scope: membershipScope{3, 2, 1, 1, 1, ""}, isLarge: true},
	}
	for violation, scopes := range map[string][]membershipScope{
		staleMemberServes: {
			{3, 0, 0, 1, 0, keepsIdentity},
			{3, 1, 1, 0, 1, acceptsOlderSnapshot},
			{3, 1, 1, 0, 1, clearsWithoutSwap},
			{3, 1, 1, 0, 1, dropsTiedFlags},
			{3, 0, 1, 0, 1, copiesAnySnapshot},
			{3, 0, 1, 0, 1, clearsOnOldBase},
			{3, 1, 1, 1, 0, reusesIdentity},
		},

		savedCommitIsLost:   {{3, 0, 2, 1, 0, keepsStaleSurvivor}, {3, 0, 2, 1, 0, omitsIdentityCheck}},
		retiredMemberServes: {{3, 2, 1, 0, 1, ordersByVersionOnly}},
		intactMemberLeaves: {
			{3, 1, 1, 0, 0, healsNonMembers},
			{4, 0, 1, 1, 0, trustsForeignState},
			{3, 1, 0, 0, 1, writesStaleFirst},
		},
	} {
		for _, scope := range scopes {
			scenarios = append(scenarios, scenario[membershipState]{mutation: scope.mutation, scope: scope, expectedViolation: violation})
		}
	}
	runScenarios(t, scenarios)
}
