package packs

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/model"
)

// The gc model has one pack with one unsaved upload, and two records on each server. Three clients can make an entry
// reach the upload: its writer, the leader who reads the writer's offer, and a linker, who fetches an entry that reaches
// it and pushes a merge to the other record.
//
// The state file has a generation. A pack, an acknowledged upload, an offer and a fetched entry are evidence only in the
// generation that their client read beforehand.
const (
	gcWriter = iota
	gcLeader
	gcLinker
)

const (
	omitsGeneration        mutation = "the gc does not change the generation"
	changesOneGeneration   mutation = "the gc changes the generation of one server"
	listsPacksLate         mutation = "the gc lists the packs after it changes the generation"
	listsRecordsEarly      mutation = "the gc lists the records before it changes the generation"
	omitsGCFence           mutation = "the gc does not fence"
	marksBeforeFence       mutation = "the gc marks before it fences"
	marksOneServer         mutation = "the gc marks from one server's records"
	marksOnce              mutation = "the gc makes one pass"
	checksStateBeforeBase  mutation = "the client reads the generation before it takes its base"
	ignoresOfferGeneration mutation = "the leader ignores the generation of an offer"
	ignoresLinkGeneration  mutation = "the linker ignores the generation of its fetch"
	forbidsDeletion        mutation = "the deletion is reachable"
)

type gcRecord struct {
	exists, hasEntry bool
	mayVanish        bool // the entry's fsync has failed
	fenceCount       uint8
}

type gcServer struct {
	records    [2]gcRecord
	generation uint8
	hasUpload  bool
}

const (
	clientReadGeneration = iota
	clientGetEvidence
	clientTakeBase
	clientCheckGeneration
	clientAppendEntry
	clientDone
)

type gcClient struct {
	step, server, base, generation uint8
	evidence                       set // servers that are known to have the upload
}

type gcState struct {
	servers         [2]gcServer
	clients         [3]gcClient
	offer           gcClient // the generation and the evidence of the writer
	operationIndex  uint8
	listedRecords   [2]set
	isCandidate     bool
	failedSyncCount uint8
}

type gcOperation struct {
	name  string
	apply func(*gcState)
}

type gcScope struct {
	clients         set
	failedSyncLimit uint8
	mutation        mutation
}

// buildProgram returns the requests of the gc. Each is a step, so that the gc can pause between any two.
func (g gcScope) buildProgram() []gcOperation {
	var generations, listings, fences, marks, deletions []gcOperation
	for index, name := range []string{"server 0: ", "server 1: "} {
		generations = append(generations, gcOperation{name + "change the generation", func(s *gcState) { s.servers[index].generation++ }})
		listings = append(listings, gcOperation{name + "list the records", func(s *gcState) {
			for recordIndex, record := range s.servers[index].records {
				if record.exists {
					s.listedRecords[index] |= newSet(uint8(recordIndex))
				}
			}
		}})
		for recordIndex := range uint8(2) {
			fences = append(fences, gcOperation{name + "fence a record", func(s *gcState) {
				if s.listedRecords[index].contains(recordIndex) {
					s.servers[index].records[recordIndex].fenceCount++
				}
			}})
			marks = append(marks, gcOperation{name + "mark from a record", func(s *gcState) {
				s.isCandidate = s.isCandidate && !s.servers[index].records[recordIndex].hasEntry
			}})
		}
		deletions = append(deletions, gcOperation{name + "delete the pack unless it is marked", func(s *gcState) {
			s.servers[index].hasUpload = s.servers[index].hasUpload && !s.isCandidate
		}})
	}
	candidates := []gcOperation{{"list the packs", func(s *gcState) { s.isCandidate = s.servers[0].hasUpload || s.servers[1].hasUpload }}}
	switch g.mutation {
	case omitsGeneration:
		generations = nil
	case changesOneGeneration:
		generations = generations[:1]
	case listsPacksLate:
		return slices.Concat(generations, candidates, listings, fences, marks, deletions)
	case listsRecordsEarly:
		generations, listings = listings, generations
	case omitsGCFence:
		fences = nil
	case marksBeforeFence:
		fences, marks = marks, fences
	case marksOneServer:
		marks = marks[:2]
	}
	pass := slices.Concat(generations, listings, fences, marks)
	// Only an entry that vanishes needs the second pass, which would hide the mutations of the first.
	if g.failedSyncLimit == 0 || g.mutation == marksOnce {
		return slices.Concat(candidates, pass, deletions)
	}
	return slices.Concat(candidates, pass, pass, deletions)
}

func (g gcScope) search() model.Result {
	program := g.buildProgram()
	return model.Search(model.Spec[gcState]{
		Next: func(s *gcState, successors *model.Successors[gcState]) {
			if int(s.operationIndex) < len(program) {
				next := *s
				next.operationIndex++
				program[s.operationIndex].apply(&next)
				successors.Add(next, "gc, %s", program[s.operationIndex].name)
			}
			for index := range uint8(len(s.clients)) {
				if g.clients.contains(index) {
					g.addClientSteps(s, index, successors)
				}
			}
			for index := range 4 {
				if s.servers[index/2].records[index%2].mayVanish {
					next := *s
					record := &next.servers[index/2].records[index%2]
					record.hasEntry, record.mayVanish = false, false
					successors.Add(next, "server %d: the entry of record %d is evicted", index/2, index%2)
				}
			}
		},
		Check: func(s *gcState) string {
			for _, target := range s.servers {
				if !target.hasUpload && (target.records[0].hasEntry || target.records[1].hasEntry) {
					return "an accepted entry reaches a deleted pack"
				}
			}
			if g.mutation == forbidsDeletion && s.offer.evidence.contains(0) && !s.servers[0].hasUpload {
				return "the upload is deleted"
			}
			return ""
		},
	})
}

func (g gcScope) addClientSteps(s *gcState, index uint8, successors *model.Successors[gcState]) {
	next := *s
	client, name := &next.clients[index], [...]string{"writer", "leader", "linker"}[index]
	serverIndex, target := client.server, &next.servers[client.server]
	record := &target.records[index/gcLinker]
	afterServer := gcClient{step: clientDone}
	if serverIndex == 0 {
		afterServer = gcClient{step: clientTakeBase, server: 1, generation: client.generation, evidence: client.evidence}
	}
	step := client.step
	if client.step++; g.mutation == checksStateBeforeBase && (step == clientTakeBase || step == clientCheckGeneration) {
		step = clientTakeBase + clientCheckGeneration - step
	}
	switch step {
	case clientReadGeneration:
		for _, source := range s.servers {
			client.generation = source.generation
			successors.Add(next, "%s: read generation %d", name, source.generation)
		}
	case clientGetEvidence:
		g.addEvidenceSteps(&next, index, successors)
	case clientTakeBase:
		record.exists, client.base = true, record.fenceCount
		successors.Add(next, "%s, server %d: take the base", name, serverIndex)
	case clientCheckGeneration:
		isIgnored := index == gcLeader && g.mutation == ignoresOfferGeneration || index == gcLinker && g.mutation == ignoresLinkGeneration
		if !client.evidence.contains(serverIndex) && s.servers[1-serverIndex].hasUpload && index == gcLinker {
			target.hasUpload, client.evidence = true, client.evidence|newSet(serverIndex)
		}
		if client.evidence.contains(serverIndex) && (client.generation == target.generation || isIgnored) {
			successors.Add(next, "%s, server %d: the generation is unchanged", name, serverIndex)
		}
		*client = afterServer
		successors.Add(next, "%s: continue without server %d", name, serverIndex)
	case clientAppendEntry:
		isAccepted := client.base == record.fenceCount && !record.hasEntry
		record.hasEntry, *client = record.hasEntry || isAccepted, afterServer
		successors.Add(next, "%s, server %d: append the entry, accepted %t", name, serverIndex, isAccepted)
		if isAccepted && s.failedSyncCount < g.failedSyncLimit {
			next.failedSyncCount++
			record.mayVanish = true
			successors.Add(next, "%s, server %d: append the entry, whose fsync fails", name, serverIndex)
		}
	}
}

func (g gcScope) addEvidenceSteps(s *gcState, index uint8, successors *model.Successors[gcState]) {
	client := &s.clients[index]
	switch index {
	case gcWriter:
		for servers := set(1); servers <= 3; servers++ {
			s.servers[0].hasUpload, s.servers[1].hasUpload, client.evidence = servers.contains(0), servers.contains(1), servers
			s.offer = *client
			successors.Add(*s, "writer: upload to servers %02b, and offer", servers)
		}
	case gcLeader:
		if *client = s.offer; client.evidence != 0 {
			successors.Add(*s, "leader: read the offer")
		}
	case gcLinker:
		for serverIndex := range uint8(2) {
			if s.servers[serverIndex].records[0].hasEntry {
				client.evidence |= newSet(serverIndex)
			}
		}
		if client.evidence != 0 {
			successors.Add(*s, "linker: fetch the entry from servers %02b", client.evidence)
		}
	}
}

func TestGCDeletesNoReachablePack(t *testing.T) {
	cases := []searchCase{
		{name: "writer, leader and linker", search: gcScope{clients: 0b111}.search},
		{name: "a link needs no generation unless an fsync fails", search: gcScope{clients: 0b101, mutation: ignoresLinkGeneration}.search},
		{name: "writer, linker and a failed fsync", search: gcScope{clients: 0b101, failedSyncLimit: 1}.search},
		{name: "writer, leader, linker and a failed fsync", search: gcScope{clients: 0b111, failedSyncLimit: 1}.search, isLarge: true},
		{name: "writer, linker and two failed fsyncs", search: gcScope{clients: 0b101, failedSyncLimit: 2}.search, isLarge: true},
	}
	scopes := []gcScope{
		{clients: 0b011, mutation: ignoresOfferGeneration},
		{clients: 0b101, mutation: ignoresLinkGeneration, failedSyncLimit: 1},
		{clients: 0b101, mutation: marksOnce, failedSyncLimit: 1},
	}
	for _, rule := range []mutation{forbidsDeletion, omitsGeneration, changesOneGeneration, listsPacksLate, listsRecordsEarly, omitsGCFence, marksBeforeFence, marksOneServer, checksStateBeforeBase} {
		scopes = append(scopes, gcScope{clients: 0b001, mutation: rule})
	}
	for _, scope := range scopes {
		cases = append(cases, searchCase{name: string(scope.mutation), search: scope.search, expectsViolation: true})
	}
	runSearchCases(t, cases)
}
