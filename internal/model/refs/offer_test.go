package refs

import (
	"testing"

	"github.com/cuvela/bkv/internal/model"
)

// The offer model has one branch on two servers, and the offers file on the first. A follower offers its commit, and
// may find a conflict at any time. A leader merges the pending offers and makes one attempt, so a second leader also
// stands for a retry. A commit counts as published once an accepted entry has shown it, since any reader may fetch
// that entry and push it later.
//
// Two cancellation protocols are compared. With claims, the order in the offers file decides. With fences, the
// follower fences both records and reads the heads.

const (
	omitsClaimSync        mutation = "the claim is not synced"
	omitsCancellationSync mutation = "the cancellation is not synced"
	omitsClaimCheck       mutation = "the leader does not read the offers again"
	ignoresMissingOffer   mutation = "the leader does not need to see the offer again"
	ignoresLostOffer      mutation = "the follower does not need to see its offers"
	ignoresOfferOrder     mutation = "a cancellation may precede its offer"
	ignoresRivalClaim     mutation = "the follower ignores a claim or a head"
	fencesFirstOnly       mutation = "the follower fences only the first server"
	trustsVisibleMerge    mutation = "a follower that finds its commit in both heads exits 0"
	sendsEarlyReceipt     mutation = "the receipt does not wait for the second fsync"
	confirmsPartialPush   mutation = "a partial push gets a receipt"
	confirmsByOffset      mutation = "a receipt names offsets"

	publishedConflict = "a sync that exited 4 is published"
	unsavedSync       = "a sync that exited 0 is not durable on both servers"
)

type offerScope struct {
	followerCount, leaderCount uint8
	usesFences                 bool
	faults                     faultCounts // restores counts deletions of the offers file
	mutation                   mutation
}

// The value of an item in the offers file is its kind and a set of followers.
const (
	itemOffer = 0x10 << iota
	itemCancellation
	itemClaim
	itemReceipt
)

const (
	followerOffer = iota
	followerPoll
	followerSyncCancellation
	followerFenceFirst
	followerFenceSecond
	followerDecide
	followerDone
)

const (
	leaderReadOffers = iota
	leaderTakeFirstBase
	leaderTakeSecondBase
	leaderWriteClaim
	leaderSyncClaim
	leaderCheckOffers
	leaderWriteFirst
	leaderSyncFirst
	leaderWriteSecond
	leaderSyncSecond
	leaderSendReceipt
	leaderDone
)

type follower struct {
	step, offerCount, offerOffset uint8
	hasLateOffer                  bool
}

type leader struct {
	step, offers, head, offsetLimit uint8
	bases                           [2]position
	isPartial                       bool
}

type offerState struct {
	records                     [2]file
	offers                      file
	followers                   [2]follower
	leaders                     [3]leader
	faults                      faultCounts
	published, conflicts, saved uint8
}

func (m offerScope) buildSpec(isControl bool) model.Spec[offerState] {
	if isControl {
		m.mutation = ""
	}
	return model.Spec[offerState]{
		Initial: offerState{faults: m.faults},
		Next: func(s *offerState, successors *model.Successors[offerState]) {
			for index := range m.followerCount {
				m.addFollowerSteps(s, index, successors)
			}
			for index := range m.leaderCount {
				m.addLeaderSteps(s, index, successors)
				if s.leaders[index].step == leaderReadOffers {
					break // the leaders are symmetric, so they start in order
				}
			}
			s.addServerFaults(successors)
		},
		Check: func(s *offerState) string {
			switch {
			case s.conflicts&s.published != 0:
				return publishedConflict
			case s.saved&^(s.records[0].getDurableHead()&s.records[1].getDurableHead()) != 0:
				return unsavedSync
			}
			return ""
		},
	}
}

// findItems returns the followers that the items of a kind name.
func (s *offerState) findItems(kind uint8) (followers uint8) {
	for _, c := range s.offers.getCells() {
		if c.value&kind != 0 {
			followers |= c.value & 0xf
		}
	}
	return followers
}

// findCancellations returns the followers whose last offer precedes a cancellation, since a leader reads nothing
// before the offer, and the followers with a claim that no such cancellation precedes.
func (s *offerState) findCancellations() (cancelled, claimed uint8) {
	for _, c := range s.offers.getCells() {
		switch followers := c.value & 0xf; c.value &^ followers {
		case itemOffer:
			cancelled &^= followers
		case itemCancellation:
			cancelled |= followers
		case itemClaim:
			claimed |= followers &^ cancelled
		}
	}
	return cancelled, claimed
}

func (s *offerState) countItems(value uint8) (count uint8) {
	for _, c := range s.offers.getCells() {
		if c.value == value {
			count++
		}
	}
	return count
}

func (m offerScope) isConfirmed(s *offerState, index uint8) bool {
	if m.mutation == confirmsByOffset {
		for _, c := range s.offers.getCells() {
			if c.value&itemReceipt != 0 && c.id > s.followers[index].offerOffset {
				return true
			}
		}
	}
	isVisible := s.records[0].getHead()&s.records[1].getHead()>>index&1 == 1
	return s.findItems(itemReceipt)>>index&1 == 1 || isVisible && m.mutation == trustsVisibleMerge
}

func (m offerScope) addFollowerSteps(s *offerState, index uint8, successors *model.Successors[offerState]) {
	commit := uint8(1) << index
	// add applies one step of the follower to a copy of s.
	add := func(label string, nextStep uint8, change func(next *offerState, f *follower)) {
		next := *s
		next.followers[index].step = nextStep
		change(&next, &next.followers[index])
		successors.Add(next, "follower %d: %s", index, label)
	}
	sendOffer := func(next *offerState, f *follower) {
		if f.offerCount++; m.mutation == confirmsByOffset {
			f.offerOffset = next.offers.size
		}
		next.offers.appendCell(0, itemOffer|commit)
	}
	current := s.followers[index]
	if current.hasLateOffer {
		add("the late offer arrives", current.step, func(next *offerState, f *follower) {
			f.hasLateOffer = false
			next.offers.appendCell(0, itemOffer|commit)
		})
	}
	switch current.step {
	case followerOffer:
		add("offer", followerPoll, sendOffer)
		if s.faults.timeouts > 0 {
			add("the offer times out", followerPoll, func(next *offerState, f *follower) {
				next.faults.timeouts--
				f.offerCount, f.hasLateOffer = 1, true
			})
		}
	case followerPoll:
		if m.isConfirmed(s, index) {
			add("exit 0", followerDone, func(next *offerState, _ *follower) { next.saved |= commit })
		}
		if s.findItems(itemOffer)&commit == 0 && current.offerCount == 1 {
			add("offer again", followerPoll, sendOffer)
		}
		add("find a conflict and cancel", followerSyncCancellation, func(next *offerState, _ *follower) {
			next.offers.appendCell(0, itemCancellation|commit)
		})
	case followerSyncCancellation:
		nextStep := uint8(followerDecide)
		if m.usesFences {
			nextStep = followerFenceFirst
		}
		add("sync the cancellation", nextStep, func(next *offerState, _ *follower) {
			if m.mutation != omitsCancellationSync {
				next.offers.syncCells()
			}
		})
	case followerFenceFirst, followerFenceSecond:
		add("fence a record", current.step+1, func(next *offerState, _ *follower) {
			if record := &next.records[current.step-followerFenceFirst]; current.step == followerFenceFirst || m.mutation != fencesFirstOnly {
				record.appendCell(0, 0)
				record.syncCells()
			}
		})
	case followerDecide:
		add("exit 4, or 6 if the commit may be merged", followerDone, func(next *offerState, f *follower) {
			cancelled, merged := s.findCancellations()
			if m.mutation == ignoresOfferOrder {
				cancelled = s.findItems(itemCancellation)
			}
			if m.usesFences {
				merged = s.records[0].getHead() | s.records[1].getHead()
			}
			seesOffers := s.countItems(itemOffer|commit) == f.offerCount || m.mutation == ignoresLostOffer
			if seesOffers && cancelled&commit != 0 && (merged&commit == 0 || m.mutation == ignoresRivalClaim) {
				next.conflicts |= commit
			}
		})
	}
}

func (m offerScope) addLeaderSteps(s *offerState, index uint8, successors *model.Successors[offerState]) {
	step := s.leaders[index].step
	cancelled, _ := s.findCancellations()
	pending := s.findItems(itemOffer) &^ cancelled &^ s.findItems(itemReceipt)
	if step == leaderDone || step == leaderReadOffers && pending == 0 {
		return
	}
	next := *s
	l := &next.leaders[index]
	l.step++
	switch step {
	case leaderReadOffers:
		if l.offers = pending; m.mutation == confirmsByOffset {
			l.offsetLimit = s.offers.size
		}
	case leaderTakeFirstBase, leaderTakeSecondBase:
		record := &next.records[step-leaderTakeFirstBase]
		l.bases[step-leaderTakeFirstBase], l.head = record.appendBarrier(), l.head|l.offers|record.getHead()
		if step == leaderTakeSecondBase && m.usesFences {
			l.step = leaderCheckOffers
		}
	case leaderWriteClaim:
		next.offers.appendCell(0, itemClaim|l.offers)
	case leaderSyncClaim:
		if m.mutation != omitsClaimSync {
			next.offers.syncCells()
		}
	case leaderCheckOffers:
		isLost := l.offers&^s.findItems(itemOffer) != 0 && m.mutation != ignoresMissingOffer || !m.usesFences && s.countItems(itemClaim|l.offers) == 0
		if (isLost || l.offers&cancelled != 0) && m.mutation != omitsClaimCheck {
			l.step = leaderDone
		}
	case leaderWriteFirst, leaderWriteSecond:
		serverIndex := step / leaderWriteSecond
		if next.records[serverIndex].appendEntry(l.bases[serverIndex], 0, l.head) {
			next.published |= l.head
			l.bases[serverIndex] = position{}
		} else {
			l.step = leaderDone
		}
	case leaderSyncFirst:
		next.records[0].syncCells()
	case leaderSyncSecond:
		if m.mutation != sendsEarlyReceipt {
			next.records[1].syncCells()
		}
	case leaderSendReceipt:
		if !l.isPartial {
			next.offers.appendCell(l.offsetLimit, itemReceipt|l.offers)
		}
	}
	if l.step == leaderDone {
		*l = leader{step: leaderDone}
	}
	successors.Add(next, "leader %d: %s", index, [...]string{"read the offers", "take the first base", "take the second base", "write the claim", "sync the claim",
		"read the offers again", "write on server 0", "sync server 0", "write on server 1", "sync server 1", "send the receipt"}[step])
	if s.faults.outages > 0 && (step == leaderWriteFirst || step == leaderWriteSecond) {
		next = *s
		next.faults.outages--
		next.leaders[index].step += 2
		next.leaders[index].isPartial = m.mutation != confirmsPartialPush
		successors.Add(next, "leader %d: skip a server", index)
	}
}

// failSyncs stops the clients that await an fsync on a server.
func (s *offerState) failSyncs(serverIndex uint8) {
	for index, l := range s.leaders {
		if l.step == leaderSyncFirst+2*serverIndex || l.step == leaderSyncClaim && serverIndex == 0 {
			s.leaders[index] = leader{step: leaderDone}
		}
	}
	for index, f := range s.followers {
		if f.step == followerSyncCancellation && serverIndex == 0 {
			s.followers[index].step = followerDone
		}
	}
}

func (s *offerState) addServerFaults(successors *model.Successors[offerState]) {
	for serverIndex := range uint8(2) {
		if s.faults.powerLosses == 0 {
			break
		}
		next, offerResults := *s, []file{s.offers}
		next.faults.powerLosses--
		next.failSyncs(serverIndex)
		if serverIndex == 0 {
			offerResults = s.offers.listPowerLosses()
		}
		for _, next.offers = range offerResults {
			for _, next.records[serverIndex] = range s.records[serverIndex].listPowerLosses() {
				successors.Add(next, "server %d: power loss", serverIndex)
			}
		}
	}
	if s.faults.restores > 0 {
		next := *s
		next.faults.restores--
		next.offers = file{}
		successors.Add(next, "delete the offers file")
	}
}

func TestOffersArePublishedOnlyAsReported(t *testing.T) {
	powerLoss, deletion, outage := faultCounts{powerLosses: 1}, faultCounts{restores: 1}, faultCounts{outages: 1}
	every := faultCounts{timeouts: 1, powerLosses: 1, restores: 1, outages: 1}
	scenarios := []scenario[offerState]{
		{name: "claims, two leaders, every fault", scope: offerScope{1, 2, false, every, ""}},
		{name: "claims, two followers", scope: offerScope{2, 1, false, every, ""}, isLarge: true},
		{name: "claims, two followers, two leaders", scope: offerScope{2, 2, false, powerLoss, ""}, isLarge: true},
		{name: "fences without a power loss", scope: offerScope{1, 2, true, faultCounts{timeouts: 1, restores: 1, outages: 1}, ""}},
		{name: "fences with a power loss", scope: offerScope{1, 1, true, powerLoss, ""}, expectedViolation: publishedConflict},
	}
	for violation, scopes := range map[string][]offerScope{
		publishedConflict: {
			{1, 1, false, powerLoss, omitsClaimSync},
			{1, 1, false, powerLoss, omitsCancellationSync},
			{1, 1, false, faultCounts{}, omitsClaimCheck},
			{1, 1, false, deletion, ignoresMissingOffer},
			{1, 1, false, deletion, ignoresLostOffer},
			{1, 1, false, faultCounts{}, ignoresRivalClaim},
			{1, 1, false, faultCounts{timeouts: 1}, ignoresOfferOrder},
			{1, 1, true, outage, fencesFirstOnly},
		},
		unsavedSync: {
			{1, 1, false, faultCounts{}, trustsVisibleMerge},
			{1, 1, false, faultCounts{}, sendsEarlyReceipt},
			{1, 1, false, outage, confirmsPartialPush},
			{2, 1, false, powerLoss, confirmsByOffset},
		},
	} {
		for _, scope := range scopes {
			scenarios = append(scenarios, scenario[offerState]{mutation: scope.mutation, scope: scope, expectedViolation: violation})
		}
	}
	runScenarios(t, scenarios)
}
