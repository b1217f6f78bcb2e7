package sim

import (
	"slices"

	"github.com/cuvela/bkv/internal/backend"
)

// recordExposedGroups follows a loss, and updates branchGroup.isExposedToLoss.
func (w *world) recordExposedGroups() {
	for _, group := range w.history.groups {
		hasIntactCopy := func(s *server) bool {
			isAbsent := func(name string) bool { return s.getDurableHead(backend.BranchPrefix + name).IsZero() }
			return !s.hasLostData && !slices.ContainsFunc(group.names[:], isAbsent)
		}
		group.isExposedToLoss = group.isExposedToLoss || !slices.ContainsFunc(w.servers, hasIntactCopy)
	}
}

// checkAtomicEntries checks every state that a reader of s may have seen: each prefix of the length record in
// which s is in service.
func (w *world) checkAtomicEntries(s *server) {
	if len(w.history.groups) == 0 || s.hasHadCorruptRecord {
		return
	}
	state := newLogState()
	for _, record := range state.extendTo(s.disk.getData(lengthsPath)) {
		state.tables.Apply(&record)
		if record.After.IsStale() {
			continue
		}
		half := w.findHalfGroup(func(name string) bool { return !state.tables.Refs[name].Head.IsZero() })
		w.require(half == "", "promise 2: at offset %d, server%d has %s without the other branch of its push", record.End, s.index, half)
	}
}
