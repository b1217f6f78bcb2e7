package packs

import (
	"testing"

	"github.com/cuvela/bkv/internal/model"
)

// The closure model has four pushes, and push N uploads slice N. Pushes 0 and 1 send the same commit to a lab's branch,
// from two clones. Push 2 fetches that branch and merges it into main. Push 3 fetches main and adds a commit.
// Any push may omit either server. An upload is atomic and durable here; the pack model checks that.
const (
	closurePushCount = 4
	labSlices        = set(0b0011)
)

const (
	trustsFetchedHead      mutation = "the push links to a head that it fetched from either server"
	comparesCommits        mutation = "the push compares commits instead of slice addresses"
	trustsListedSlice      mutation = "the push takes a slice's presence for that of its closure"
	trustsAbsentSlice      mutation = "the push trusts a restored entry whose closure is lost"
	copiesDirectLinksOnly  mutation = "the push copies only the slices that it links to"
	keepsEvidence          mutation = "the push uses entries that it read before an admission"
	readsHeadsAfterFiles   mutation = "the healer reads the heads after it copies the files"
	admissionSkipsEqual    mutation = "the admission does not check a head whose commit the peer has"
	admissionChecksOwnOnly mutation = "the admission checks a head's slice without its links"
)

type closureServer struct {
	slices, entries set
	absent          set // slices whose entries stay in a restored record, although their closure is lost
	fenceCount      uint8
	isStale         bool
}

const (
	pushFetch = iota
	pushReadEntries
	pushUpload
	pushAppendEntry
	pushDone
)

type closurePush struct {
	step, server uint8
	base         uint8
	evidence     set // slices that entries on the server reach
}

type closureState struct {
	servers      [2]closureServer
	links        [closurePushCount]set
	pushes       [closurePushCount]closurePush
	healer       closureHealer
	restoreCount uint8
}

type closureHealer struct {
	step, server, base, restoreCount uint8
	heads                            set
}

type closureScope struct {
	pushes                   set
	hasHealer, allowsRestore bool
	mutation                 mutation
}

// getClosure returns roots, and every slice that they reach. A link names a slice with a lower number.
func (s *closureState) getClosure(roots set) set {
	for slice := uint8(closurePushCount - 1); slice > 0; slice-- {
		if roots.contains(slice) {
			roots |= s.links[slice]
		}
	}
	return roots
}

// addEqualCommits returns slices, and the other slices that have one of their commits.
func addEqualCommits(slices set) set {
	if slices&labSlices != 0 {
		return slices | labSlices
	}
	return slices
}

func (c closureScope) search() model.Result {
	return model.Search(model.Spec[closureState]{Next: c.addSuccessors, Check: func(s *closureState) string {
		for _, target := range s.servers {
			if !target.isStale && s.getClosure(target.entries)&^target.slices != 0 {
				return "an accepted entry reaches a slice that its server lacks"
			}
		}
		if c.mutation == forbidsProgress && (s.servers[0].entries & s.servers[1].entries).contains(3) {
			return "the last push is saved"
		}
		return ""
	}})
}

func (c closureScope) addSuccessors(s *closureState, successors *model.Successors[closureState]) {
	for slice := range uint8(closurePushCount) {
		if c.pushes.contains(slice) {
			c.addPushSteps(s, slice, successors)
		}
	}
	for index := range uint8(2) {
		if c.hasHealer {
			c.addHealerStep(s, index, successors)
		}
		if s.servers[index].isStale {
			c.addAdmission(s, index, successors)
		}
		for kept := range newSet(closurePushCount) {
			if c.allowsRestore && s.restoreCount == 0 && kept&^s.servers[index].slices == 0 {
				next := *s
				next.restoreCount++
				next.servers[index].slices, next.servers[index].isStale = kept, true
				successors.Add(next, "server %d: restore slices %04b and all entries", index, kept)
				next.servers[index].entries = 0
				successors.Add(next, "server %d: restore slices %04b and no entry", index, kept)
			}
		}
	}
}

func (c closureScope) addPushSteps(s *closureState, slice uint8, successors *model.Successors[closureState]) {
	next := *s
	push := &next.pushes[slice]
	serverIndex, target, peer := push.server, &next.servers[push.server], &next.servers[1-push.server]
	afterServer := closurePush{step: pushReadEntries, server: 1}
	if serverIndex == 1 {
		afterServer = closurePush{step: pushDone}
	}
	switch push.step++; push.step - 1 {
	case pushFetch:
		if labSlices.contains(slice) {
			successors.Add(next, "push %d: begin", slice)
			return
		}
		for head := range slice {
			if (target.entries | peer.entries).contains(head) && labSlices.contains(head) == (slice == 2) {
				next.links[slice] = newSet(head)
				successors.Add(next, "push %d: fetch slice %d", slice, head)
			}
		}
	case pushReadEntries:
		if !target.isStale {
			push.base, push.evidence = target.fenceCount, s.getClosure(target.entries)
			switch c.mutation {
			case trustsFetchedHead:
				push.evidence = s.getClosure(s.links[slice])
			case comparesCommits:
				push.evidence = addEqualCommits(push.evidence)
			case trustsAbsentSlice:
				push.evidence |= s.getClosure(target.absent)
			case trustsListedSlice:
				push.evidence = s.getClosure(target.slices)
			}
			push.evidence &= s.getClosure(s.links[slice])
			successors.Add(next, "push %d, server %d: read the entries and the membership", slice, serverIndex)
		}
		*push = afterServer
		successors.Add(next, "push %d: continue without server %d", slice, serverIndex)
	case pushUpload:
		if c.mutation == keepsEvidence && !target.isStale {
			push.base = target.fenceCount
		}
		missing := s.getClosure(s.links[slice]) &^ push.evidence
		if c.mutation == copiesDirectLinksOnly {
			missing &= s.links[slice]
		}
		target.slices, push.evidence = target.slices|newSet(slice), 0
		if missing&^peer.slices == 0 {
			copied := next
			copied.servers[serverIndex].slices |= missing
			successors.Add(copied, "push %d, server %d: upload, and copy slices %04b", slice, serverIndex, missing)
		}
		*push = afterServer
		successors.Add(next, "push %d, server %d: upload, and give up", slice, serverIndex)
	case pushAppendEntry:
		if push.base == target.fenceCount {
			target.entries |= newSet(slice)
		}
		*push = afterServer
		successors.Add(next, "push %d, server %d: append the entry", slice, serverIndex)
	}
}

// addHealerStep reads the source's heads, lists its files, copies them, and moves the refs.
func (c closureScope) addHealerStep(s *closureState, index uint8, successors *model.Successors[closureState]) {
	next := *s
	h, target, source := &next.healer, &next.servers[index], &next.servers[1-index]
	if h.step > 0 && h.server != index || h.step == 0 && (target.isStale || source.isStale) {
		return
	}
	switch h.step++; h.step {
	case 1:
		h.server, h.base, h.restoreCount, h.heads = index, target.fenceCount, s.restoreCount, source.entries
		successors.Add(next, "healer, server %d: read the source's heads", index)
	case 2:
		if target.slices |= source.slices; h.restoreCount != s.restoreCount {
			h.heads = 0
		}
		successors.Add(next, "healer, server %d: copy the files, and check the membership", index)
	case 3:
		if c.mutation == readsHeadsAfterFiles {
			h.heads = source.entries
		}
		if h.base == target.fenceCount {
			target.entries |= h.heads
		}
		*h = closureHealer{step: 3}
		successors.Add(next, "healer, server %d: move the refs", index)
	}
}

// addAdmission fences a restored server, copies the peer's files and heads, and keeps the restored heads that are complete.
func (c closureScope) addAdmission(s *closureState, index uint8, successors *model.Successors[closureState]) {
	next := *s
	target, peer := &next.servers[index], &next.servers[1-index]
	target.fenceCount++
	target.slices, target.isStale = target.slices|peer.slices, false
	for slice := range uint8(closurePushCount) {
		required := s.getClosure(newSet(slice))
		if c.mutation == admissionChecksOwnOnly {
			required = newSet(slice)
		}
		if required&^target.slices != 0 && (c.mutation != admissionSkipsEqual || !addEqualCommits(peer.entries).contains(slice)) {
			target.absent |= target.entries & newSet(slice)
			target.entries &^= newSet(slice)
		}
	}
	target.entries |= peer.entries
	successors.Add(next, "admit server %d", index)
}

func TestClosureIsCompleteOnEachServer(t *testing.T) {
	cases := []searchCase{
		{name: "four pushes and a healer", search: closureScope{pushes: 0b1111, hasHealer: true}.search},
		{name: "three pushes and a restore", search: closureScope{pushes: 0b1101, allowsRestore: true}.search},
		{name: "four pushes, a healer and a restore", search: closureScope{pushes: 0b1111, hasHealer: true, allowsRestore: true}.search, isLarge: true},
	}
	for _, scope := range []closureScope{
		{pushes: 0b1101, mutation: forbidsProgress},
		{pushes: 0b0101, mutation: trustsFetchedHead},
		{pushes: 0b0111, mutation: comparesCommits},
		{pushes: 0b1101, mutation: trustsListedSlice},
		{pushes: 0b1101, mutation: copiesDirectLinksOnly},
		{pushes: 0b0101, mutation: keepsEvidence, allowsRestore: true},
		{pushes: 0b0101, mutation: trustsAbsentSlice, allowsRestore: true},
		{pushes: 0b0001, mutation: readsHeadsAfterFiles, hasHealer: true},
		{pushes: 0b0011, mutation: admissionSkipsEqual, allowsRestore: true},
		{pushes: 0b0101, mutation: admissionChecksOwnOnly, allowsRestore: true},
	} {
		cases = append(cases, searchCase{name: string(scope.mutation), search: scope.search, expectsViolation: true})
	}
	runSearchCases(t, cases)
}
