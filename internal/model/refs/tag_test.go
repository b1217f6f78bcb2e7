package refs

import (
	"testing"

	"github.com/cuvela/bkv/internal/model"
)

// The tag model has one tag, two creators with different values, and a healer. All three run the same steps: a
// client that finds a value writes that value instead of its own. A reader has no write access, and may store the
// tag as final.

const (
	copiesVisibleTag    mutation = "a tag that is visible on the first server is copied without an own entry"
	prefersFirstServer  mutation = "the first server wins if the values differ"
	ignoresSecondTag    mutation = "a creator reads only the first server"
	trustsOneTagRecord  mutation = "a reader stores the first server's value as final"
	trustsOwnFirstEntry mutation = "an own entry on the first server makes a tag final"
	omitsFirstTagSync   mutation = "the second entry does not wait for the first fsync"

	changedTag = "a final tag has another value or none"
)

type tagScope struct {
	faults   faultCounts
	mutation mutation
}

const (
	tagReadFirst = iota
	tagReadSecond
	tagWriteFirst
	tagSyncFirst
	tagWriteSecond
	tagSyncSecond
	tagWriterDone
)

type tagWriter struct {
	step, value uint8
	bases       [2]position
}

type tagState struct {
	records     [2]file
	writers     [3]tagWriter
	readerValue uint8 // from the first server, before the reader reads the second
	finalValues uint8 // a set: the values are 1 and 2
	faults      faultCounts
}

func (m tagScope) chooseValue(first, second uint8) uint8 {
	if second == 0 || first != 0 && m.mutation == prefersFirstServer {
		return first
	}
	return second
}

func (m tagScope) buildSpec(isControl bool) model.Spec[tagState] {
	if isControl {
		m.mutation = ""
	}
	return model.Spec[tagState]{
		Initial: tagState{faults: m.faults},
		Next: func(s *tagState, successors *model.Successors[tagState]) {
			for index := range s.writers {
				if s.writers[index].step != tagWriterDone {
					next := *s
					label := m.advanceWriter(&next, uint8(index))
					successors.Add(next, "writer %d: %s", index, label)
				}
			}
			next := *s
			next.readerValue = s.records[0].getHead()
			successors.Add(next, "reader: read the first server")
			if s.readerValue == s.records[1].getHead() || m.mutation == trustsOneTagRecord {
				next.readerValue, next.finalValues = 0, s.finalValues|s.readerValue
				successors.Add(next, "reader: store the tag as final")
			}
			s.addServerFaults(0, successors)
			s.addServerFaults(1, successors)
		},
		Check: func(s *tagState) string {
			if s.finalValues != 0 && s.finalValues != m.chooseValue(s.records[0].getHead(), s.records[1].getHead()) {
				return changedTag
			}
			return ""
		},
	}
}

func (m tagScope) advanceWriter(s *tagState, index uint8) string {
	w := &s.writers[index]
	step := w.step
	w.step++
	switch step {
	case tagReadFirst:
		w.bases[0], w.value = s.records[0].appendBarrier(), s.records[0].getHead()
		return "read the first server"
	case tagReadSecond:
		firstValue := w.value
		if w.bases[1] = s.records[1].appendBarrier(); m.mutation != ignoresSecondTag {
			w.value = m.chooseValue(firstValue, s.records[1].getHead())
		}
		if w.value == 0 {
			w.value = index // writer 0 is the healer
		}
		if w.value == 0 {
			*w = tagWriter{}
		} else if w.value == firstValue && m.mutation == copiesVisibleTag {
			w.step = tagWriteSecond
		}
		return "read the second server"
	case tagWriteFirst, tagWriteSecond:
		serverIndex := step / tagWriteSecond
		if !s.records[serverIndex].appendEntry(w.bases[serverIndex], 1+index, w.value) {
			*w = tagWriter{step: tagWriterDone}
			return "the entry is void"
		}
		if w.bases[serverIndex] = (position{}); serverIndex == 0 && m.mutation == omitsFirstTagSync {
			w.step++
		}
		return [...]string{"write on the first server", "write on the second server"}[serverIndex]
	case tagSyncFirst:
		if s.records[0].syncCells(); m.mutation == trustsOwnFirstEntry {
			s.finalValues |= w.value
		}
		return "sync the first server"
	}
	s.records[1].syncCells()
	s.finalValues |= w.value
	*w = tagWriter{step: tagWriterDone}
	return "sync the second server and exit 0"
}

func (s *tagState) addServerFaults(serverIndex uint8, successors *model.Successors[tagState]) {
	record := &s.records[serverIndex]
	for _, evicted := range record.listEvictions() {
		next := *s
		next.records[serverIndex] = evicted
		successors.Add(next, "server %d: evict an entry", serverIndex)
	}
	// addFault also fails each append that awaits its fsync on this server.
	addFault := func(label string, getCount func(*faultCounts) *uint8, listResults func() []file) {
		next := *s
		if *getCount(&next.faults) == 0 {
			return
		}
		*getCount(&next.faults)--
		for index, w := range s.writers {
			if w.step == tagSyncFirst+2*serverIndex {
				next.writers[index] = tagWriter{step: tagWriterDone}
			}
		}
		for _, next.records[serverIndex] = range listResults() {
			successors.Add(next, "server %d: %s", serverIndex, label)
		}
	}
	addFault("power loss", func(f *faultCounts) *uint8 { return &f.powerLosses }, record.listPowerLosses)
	addFault("corruption", func(f *faultCounts) *uint8 { return &f.corruptions }, record.listCorruptions)
	addFault("restore", func(f *faultCounts) *uint8 { return &f.restores }, func() []file { return record.listPrefixes(0) })
	addFault("failed fsync", func(f *faultCounts) *uint8 { return &f.failedSyncs }, func() []file {
		failed := *record
		failed.failSync()
		return []file{failed}
	})
}

func TestFinalTagKeepsItsValue(t *testing.T) {
	restore, crashes := faultCounts{restores: 1}, faultCounts{failedSyncs: 2, powerLosses: 2}
	scenarios := []scenario[tagState]{
		{name: "two failed fsyncs, two power losses", scope: tagScope{crashes, ""}},
		{name: "restore", scope: tagScope{restore, ""}},
		{name: "corruption", scope: tagScope{faultCounts{corruptions: 1}, ""}},
		{name: "limit: a restore of one server and a power loss of the other", scope: tagScope{faultCounts{restores: 1, powerLosses: 1}, ""}, expectedViolation: changedTag},
	}
	for _, scope := range []tagScope{
		{crashes, copiesVisibleTag},
		{restore, prefersFirstServer},
		{restore, ignoresSecondTag},
		{restore, trustsOwnFirstEntry},
		{crashes, trustsOneTagRecord},
		{crashes, omitsFirstTagSync},
	} {
		scenarios = append(scenarios, scenario[tagState]{mutation: scope.mutation, scope: scope, expectedViolation: changedTag})
	}
	runScenarios(t, scenarios)
}
