package refs

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/model"
)

// The restore model has pushes of different clients to different refs, so no client's own record reveals a loss. A
// server's entries are in one file, in their order of arrival, and an unannounced restore of a snapshot keeps a
// prefix of that file. A receipt names a saved push's entry on both servers, and is never synced.
//
// A push is covered once both of its receipts have arrived, if fewer than tailCount other pushes are then running.
// A power loss that removes the receipt ends the coverage.

const (
	checksOwnPositionOnly mutation = "a pusher checks only its own positions"
	checksBeforeEntry     mutation = "a pusher checks the receipts before its own entry"
	sendsReceiptEarly     mutation = "the receipt is sent before the check"
	quotesUnsyncedEntry   mutation = "the receipt is sent before the second fsync"
	quotesInEveryNote     mutation = "receipts share a file with the notes of partial pushes"
	omitsFirstReceipt     mutation = "only the second server gets a receipt"
	ignoresReceiptEpoch   mutation = "receipts from before a repair still count"
	flagsWithoutSwap      mutation = "the flag does not depend on the state that was read"
	ignoresOverlap        mutation = "any number of pushes may overlap"

	unnoticedLoss = "a push or fetch exits 0 although a server has lost a covered push"
	falseAlarm    = "a server without a loss is flagged"
)

type restoreScope struct {
	pushCount, tailCount uint8
	// quotesInNotes sends the second server's receipt with the push's note, and so before the check. A partial push
	// repeats the newest receipt in its note.
	quotesInNotes bool
	faults        faultCounts
	mutation      mutation
}

const (
	restoreStart = iota
	restoreWriteFirst
	restoreReadReceipts
	restoreWriteSecond
	restoreSyncSecond
	restoreCheckFirst
	restoreCheckSecond
	restoreSendSecondReceipt
	restoreSendFirstReceipt
	restorePushDone
)

type restoreServer struct {
	entries, receipts file  // a cell's id is the push, from 1; a receipt's value is 1 + the epochs
	coveredPushes     uint8 // whose loss on this server must be noticed
	repairedSize      uint8 // a restore below this size also reverts the state file, which the membership model covers
	hasLoss           bool
	hasCoveredLoss    bool
	isStale           bool
}

type restorePush struct {
	step, epochs           uint8
	receiptSizes, quotes   [2]uint8 // quotes is the set of pushes to look for on each server
	startsAfterCoveredLoss bool
}

type restoreState struct {
	servers   [2]restoreServer
	pushes    [3]restorePush
	epochs    uint8 // four bits for each server: its number of returns to service
	faults    faultCounts
	violation uint8
}

func (m restoreScope) buildSpec(isControl bool) model.Spec[restoreState] {
	if isControl {
		m.mutation = ""
	}
	return model.Spec[restoreState]{
		Initial: restoreState{faults: m.faults},
		Next: func(s *restoreState, successors *model.Successors[restoreState]) {
			for index := range m.pushCount {
				step := s.pushes[index].step
				if step == restoreStart {
					m.addPartialPushes(s, index, successors)
				}
				if step != restorePushDone && (step != restoreStart || !s.hasStaleServer()) {
					next := *s
					label := m.advancePush(&next, index)
					successors.Add(next, "push %d: %s", index, label)
				}
				if step == restoreStart {
					break // the pushes are symmetric, so they start in order
				}
			}
			s.addServerFaults(0, successors)
			s.addServerFaults(1, successors)
		},
		Check: func(s *restoreState) string {
			for index := range uint8(2) {
				server := &s.servers[index]
				fetchQuotes := m.readQuotes(s, index, s.servers[1-index].receipts.size, s.epochs)
				if server.isStale && !server.hasLoss {
					return falseAlarm
				}
				if server.hasCoveredLoss && !s.hasStaleServer() && fetchQuotes&^server.getPushes() == 0 {
					return unnoticedLoss
				}
			}
			return [...]string{"", unnoticedLoss}[s.violation]
		},
	}
}

func (s *restoreState) hasStaleServer() bool { return s.servers[0].isStale || s.servers[1].isStale }

func (s *restoreServer) getPushes() (pushes uint8) {
	for _, c := range s.entries.getCells() {
		pushes |= c.value
	}
	return pushes
}

// readQuotes returns the pushes that the other server's last receipts before limit place on the server serverIndex.
func (m restoreScope) readQuotes(s *restoreState, serverIndex, limit, epochs uint8) (pushes uint8) {
	if m.mutation == checksOwnPositionOnly {
		return 0
	}
	for _, c := range s.servers[1-serverIndex].receipts.cells[limit-min(limit, m.tailCount) : limit] {
		if c.value != 0 && (((c.value-1)^epochs)>>(4*serverIndex)&0xf == 0 || m.mutation == ignoresReceiptEpoch) {
			pushes |= 1 << (c.id - 1)
		}
	}
	return pushes
}

func (m restoreScope) addPartialPushes(s *restoreState, index uint8, successors *model.Successors[restoreState]) {
	if s.faults.outages == 0 {
		return
	}
	for serverIndex := range s.servers {
		next := *s
		server := &next.servers[serverIndex]
		next.faults.outages--
		next.pushes[index].step = restorePushDone
		server.entries.appendCell(0, 1<<index)
		server.entries.syncCells()
		if m.mutation == quotesInEveryNote {
			server.receipts.appendCell(0, 0)
		} else if m.quotesInNotes && server.receipts.size > 0 {
			newest := server.receipts.cells[server.receipts.size-1]
			server.receipts.appendCell(newest.id, newest.value)
		}
		successors.Add(next, "push %d: exit 5 on server %d", index, serverIndex)
	}
}

func (m restoreScope) getStepOrder() []uint8 {
	order := []uint8{0, 1, 2, 3, 4, 5, 6, 7, 8}
	switch {
	case m.mutation == checksBeforeEntry:
		order = []uint8{0, restoreReadReceipts, restoreCheckFirst, restoreWriteFirst, 3, 4, 6, 7, 8}
	case m.mutation == sendsReceiptEarly, m.quotesInNotes:
		order = []uint8{0, 1, 2, 3, 4, restoreSendSecondReceipt, 5, 6, 8}
	case m.mutation == quotesUnsyncedEntry:
		order = []uint8{0, 1, 2, 3, 5, 6, restoreSendFirstReceipt, 4, 7}
	}
	return order
}

func (m restoreScope) advancePush(s *restoreState, index uint8) string {
	p := &s.pushes[index]
	step := m.getStepOrder()[p.step]
	p.step++
	switch step {
	case restoreStart:
		p.epochs, p.receiptSizes = s.epochs, [2]uint8{s.servers[0].receipts.size, s.servers[1].receipts.size}
		p.startsAfterCoveredLoss = s.servers[0].hasCoveredLoss || s.servers[1].hasCoveredLoss
	case restoreWriteFirst:
		s.servers[0].entries.appendCell(0, 1<<index)
		s.servers[0].entries.syncCells()
	case restoreReadReceipts:
		p.quotes = [2]uint8{m.readQuotes(s, 0, p.receiptSizes[1], p.epochs), m.readQuotes(s, 1, p.receiptSizes[0], p.epochs)}
		p.receiptSizes = [2]uint8{}
	case restoreWriteSecond:
		s.servers[1].entries.appendCell(0, 1<<index)
	case restoreSyncSecond:
		s.servers[1].entries.syncCells()
	case restoreCheckFirst, restoreCheckSecond:
		server := &s.servers[step-restoreCheckFirst]
		isCurrent := p.epochs == s.epochs && !s.hasStaleServer()
		isMissing := p.quotes[step-restoreCheckFirst]&^server.getPushes() != 0
		p.quotes[step-restoreCheckFirst] = 0
		if isMissing || !isCurrent {
			server.isStale = server.isStale || isMissing && (isCurrent || m.mutation == flagsWithoutSwap)
			*p = restorePush{step: restorePushDone}
			return "find a loss or a new state, and exit 5"
		}
		if step == restoreCheckSecond && p.startsAfterCoveredLoss {
			s.violation = 1
		}
	case restoreSendSecondReceipt:
		s.servers[1].receipts.appendCell(1+index, 1+p.epochs)
	case restoreSendFirstReceipt:
		if m.mutation != omitsFirstReceipt {
			s.servers[0].receipts.appendCell(1+index, 1+p.epochs)
		}
	}
	if p.step == restorePushDone {
		m.finishPush(s, index)
	}
	return [...]string{"check the state and the receipts' sizes", "commit on server 0", "read the last receipts", "write on server 1",
		"sync server 1", "check server 0", "check server 1", "send the receipt to server 1", "send the receipt to server 0"}[step]
}

func (m restoreScope) finishPush(s *restoreState, index uint8) {
	epochs, runningCount := s.pushes[index].epochs, uint8(0)
	s.pushes[index] = restorePush{step: restorePushDone}
	for _, p := range s.pushes {
		if p.step != restoreStart && p.step != restorePushDone {
			runningCount++
		}
	}
	for serverIndex := range s.servers {
		// A receipt that is lost or displaced before the other one arrives covers nothing.
		receipts := s.servers[1-serverIndex].receipts.getCells()
		offset := slices.IndexFunc(receipts, func(c cell) bool { return c.id == 1+index })
		hasRoom := offset >= 0 && len(receipts)-offset+int(runningCount) <= int(m.tailCount)
		if m.mutation == ignoresOverlap || m.mutation == omitsFirstReceipt && serverIndex == 1 && runningCount == 0 {
			hasRoom = true
		}
		if hasRoom && epochs == s.epochs {
			s.servers[serverIndex].coveredPushes |= 1 << index
		}
	}
}

func (s *restoreState) addServerFaults(index uint8, successors *model.Successors[restoreState]) {
	server, peer := &s.servers[index], &s.servers[1-index]
	if server.isStale {
		// A repair moves the refs by new entries, so the lost positions stay missing.
		next := *s
		next.epochs += 1 << (4 * index)
		next.servers[index] = restoreServer{entries: server.entries, receipts: server.receipts, repairedSize: server.entries.size}
		next.servers[index].entries.syncCells()
		next.servers[1-index].coveredPushes = peer.coveredPushes
		successors.Add(next, "server %d: repair", index)
	}
	// A fault closes the connections, which fails an append that awaits its fsync.
	interrupted := *s
	for pushIndex, p := range s.pushes {
		if index == 1 && p.step > restoreWriteSecond && p.step < restorePushDone && !server.isDurable(1<<pushIndex) && server.getPushes()>>pushIndex&1 == 1 {
			interrupted.pushes[pushIndex] = restorePush{step: restorePushDone}
		}
	}
	if s.faults.powerLosses > 0 && !peer.hasLoss {
		next := interrupted
		next.faults.powerLosses--
		lost := &next.servers[index]
		for _, lost.entries = range server.entries.listPrefixes(server.entries.durableSize) {
			for _, lost.receipts = range server.receipts.listPrefixes(0) {
				next.servers[1-index].coveredPushes = peer.coveredPushes & lost.getReceiptPushes()
				successors.Add(next, "server %d: power loss", index)
			}
		}
	}
	if s.faults.restores > 0 && !peer.hasLoss {
		next := interrupted
		next.faults.restores--
		lost := &next.servers[index]
		for _, lost.entries = range server.entries.listPrefixes(server.repairedSize) {
			for _, lost.receipts = range server.receipts.listPrefixes(0) {
				lost.hasLoss = server.hasLoss || lost.entries.size < server.entries.durableSize
				lost.hasCoveredLoss = server.coveredPushes&^lost.getPushes() != 0
				next.servers[1-index].coveredPushes = peer.coveredPushes & lost.getReceiptPushes()
				successors.Add(next, "server %d: restore a snapshot with %d entries", index, lost.entries.size)
			}
		}
	}
}

func (s *restoreServer) isDurable(push uint8) bool {
	return slices.ContainsFunc(s.entries.cells[:s.entries.durableSize], func(c cell) bool { return c.value == push })
}

func (s *restoreServer) getReceiptPushes() (pushes uint8) {
	for _, c := range s.receipts.getCells() {
		pushes |= 1 << c.id >> 1
	}
	return pushes
}

func TestPushesNoticeRestores(t *testing.T) {
	restore := faultCounts{restores: 1}
	scenarios := []scenario[restoreState]{
		{name: "three pushes, last receipt", scope: restoreScope{3, 1, false, faultCounts{restores: 1, outages: 1}, ""}},
		{name: "two pushes, two restores, power loss", scope: restoreScope{2, 1, false, faultCounts{restores: 2, powerLosses: 1, outages: 1}, ""}},
		{name: "three pushes, two receipts, every fault", scope: restoreScope{3, 2, false, faultCounts{restores: 2, powerLosses: 1, outages: 1}, ""}, isLarge: true},
		{name: "notes, two quotes, two pushes", scope: restoreScope{2, 2, true, faultCounts{restores: 1, outages: 1}, ""}},
		{name: "limit: notes, two quotes, three pushes", scope: restoreScope{3, 2, true, restore, ""}, expectedViolation: unnoticedLoss},
	}
	for violation, scopes := range map[string][]restoreScope{
		unnoticedLoss: {
			{1, 1, false, restore, checksOwnPositionOnly},
			{2, 1, false, restore, checksBeforeEntry},
			{2, 1, false, restore, sendsReceiptEarly},
			{2, 1, false, faultCounts{restores: 1, outages: 1}, quotesInEveryNote},
			{1, 1, false, restore, omitsFirstReceipt},
			{2, 1, false, restore, ignoresOverlap},
		},
		falseAlarm: {
			{2, 1, false, faultCounts{powerLosses: 1}, quotesUnsyncedEntry},
			{3, 1, false, restore, ignoresReceiptEpoch},
			{3, 1, false, restore, flagsWithoutSwap},
		},
	} {
		for _, scope := range scopes {
			scenarios = append(scenarios, scenario[restoreState]{mutation: scope.mutation, scope: scope, expectedViolation: violation})
		}
	}
	runScenarios(t, scenarios)
}
