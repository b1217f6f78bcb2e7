package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remotetest"
)

// legacyServer is the state of a server that only formats 1 and 2 need.
type legacyServer struct {
	// auditor checks each change of the disk. It is nil once the server has lost data.
	auditor *auditor
	// restoredRecordLength is the length of the record just after the last change of disk.
	restoredRecordLength int64
	// recordBeforeRemount, if not nil, is the length record up to the end of an append whose fsync has failed.
	recordBeforeRemount []byte
	// zeroedAppend, if not nil, is an append whose bytes clients read as zeros. disk keeps them for the auditor, which
	// reads no entry copies.
	zeroedAppend *request
	// replayed caches the replay of replayedRecord while there is no auditor.
	replayed       *logState
	replayedRecord []byte
	// uploads are the appends to data files that have been sent.
	uploads []*request
	// unauditedAppends are the appends to data files whose objects the history may lack.
	unauditedAppends [][]byte
}

// legacyLayout is the layout of formats 1 and 2.
type legacyLayout struct{ *server }

func newLegacyLayout(s *server) layout {
	s.auditor = newAuditor(s)
	return legacyLayout{s}
}

func (s legacyLayout) recordRequest(r *request) {
	recordUpload(r)
	s.world.countEarlyCommit(r)
}

func (s legacyLayout) checkAppend(r *request, byteCount int) {
	if strings.HasSuffix(r.path, ".data") {
		s.unauditedAppends = append(s.unauditedAppends, r.data)
		s.recordObjects()
	}
	if r.path == lengthsPath {
		s.auditor.checkNewRecords()
		s.recordEntries(r, len(r.file.data)-byteCount)
		s.world.recordFences()
	}
}

func (s legacyLayout) checkReplace(r *request) { s.auditor.checkReplace(r) }

func (s legacyLayout) checkTruncate(r *request, size int64) {
	s.auditor.checkTruncate(r, size)
	s.recordLateTruncate(r)
}

func (legacyLayout) checkOverwrite(*request) {}

func (s legacyLayout) restartAudit() {
	s.auditor.restartAudit()
	s.world.recordFences()
}

func (s legacyLayout) prepareRestore(contents disk) disk {
	if s.hasHadBitRot && len(contents.listDirectory("claims")) == 0 {
		delete(contents, formatPath) // a repair rightly refuses a corrupt one if nothing identifies the directory
	}
	s.world.checkAtomicEntries(s.server)
	return contents
}

func (s legacyLayout) setDisk(replacement disk) {
	s.world.checkReplayedMoves()
	s.disk, s.auditor, s.restoredRecordLength = replacement, nil, int64(len(replacement.getData(lengthsPath)))
	s.recordObjects()
	s.world.recordFences()
	s.world.recordExposedGroups()
}

func (s legacyLayout) checkRefStatus(p *process, head savedHead, status bkv.PushStatus) {
	if status == bkv.PushRefused {
		s.auditor.checkRefusal(p, []savedHead{head})
	}
}

func (s legacyLayout) checkHealed()              { s.world.checkReplayedMoves() }
func (s legacyLayout) needsAdmission() bool      { return s.disk[formatPath] == nil }
func (legacyLayout) needsAdmitOption() bool      { return false }
func (legacyLayout) showsHeads(name string) bool { return name == lengthsPath }
func (legacyLayout) listPrimaryPrefixes() []string {
	return []string{lengthsPath, formatPath, "packs/"}
}

func (s legacyLayout) getDurableHead(name string) object.Hash { return s.getDurableRefs()[name].Head }

func (s legacyLayout) getDurableHeads() map[string]object.Hash {
	heads := map[string]object.Hash{}
	for name, ref := range s.getDurableRefs() {
		heads[name] = ref.Head
	}
	return heads
}

// recordEntries traces the entries that r has added after offset, and records their contested tags, if
// the server has no auditor.
func (s *server) recordEntries(r *request, offset int) {
	if s.auditor != nil || (s.world.traceOutput == nil && !bytes.Contains(r.data, []byte(disputedTag))) {
		return
	}
	state := newLogState()
	for _, record := range state.extendTo(s.disk.getData(lengthsPath)) {
		outcome := state.tables.Apply(&record)
		if record.End <= int64(offset) {
			continue
		}
		s.traceRecord(&record, outcome)
		for _, update := range record.Updates {
			if outcome == lengthlog.Accepted && strings.HasPrefix(update.Name, backend.TagPrefix+disputedTag) {
				s.rivalTags = append(s.rivalTags, savedHead{update.Name, update.Head})
			}
		}
	}
}

func (s *server) traceRecord(record *lengthlog.Record, outcome lengthlog.Outcome) {
	output := s.world.traceOutput
	if output == nil {
		return
	}
	fmt.Fprintf(output, "\tENTRY server%d at %d in epoch %d: %s by %q, seals %v",
		s.index, record.End, record.Epoch, describeRecord(record, outcome), record.Author, record.Packs)
	for _, slice := range record.Slices {
		fmt.Fprintf(output, ", slice %s@%d", slice.Pack, slice.DataOffset)
	}
	for _, update := range record.Updates {
		fmt.Fprintf(output, ", %s=%.8s in %s@%d", update.Name, update.Head, update.Slice.Pack, update.Slice.DataOffset)
	}
	fmt.Fprintln(output)
}

// recordObjects keeps the history's objects complete once the server has no auditor.
func (s *server) recordObjects() {
	if s.auditor == nil {
		for _, appended := range s.unauditedAppends {
			s.world.history.addRecords(appended)
		}
		s.unauditedAppends = nil
	}
}

func (s *server) getDurableRefs() map[string]lengthlog.Ref {
	if s.auditor != nil {
		return s.auditor.getDurableState().tables.Refs
	}
	record := s.disk.getDurableData(lengthsPath)
	if s.replayed == nil || !bytes.Equal(record, s.replayedRecord) {
		s.replayed, s.replayedRecord = newLogState().applyPrefix(record), bytes.Clone(record)
	}
	return s.replayed.tables.Refs
}

// addRecords adds the objects of an append to a data file, for a server without an auditor.
func (h *history) addRecords(appended []byte) {
	for _, record := range splitRecords(appended) {
		if kind, body, err := h.decodeRecord(record); err == nil { // an undecodable record is no object
			_, _ = h.objects.Write(kind, body)
		}
	}
}

// splitRecords returns the records of an append to a data file.
func splitRecords(appended []byte) (records [][]byte) {
	const markerSize = 8
	for rest := appended[min(markerSize, len(appended)):]; len(rest) > 0; {
		var record []byte
		if record, rest, _ = pack.SplitRecord(rest); record != nil {
			records = append(records, record)
		}
	}
	return records
}

// Only a commit entry names its author.
func (legacyLayout) isCommitAppend(r *request) bool {
	return r.operation == operationAppend && r.path == lengthsPath && strings.Contains(string(r.data), r.process.name)
}

// hasAcceptedCommit reports whether any visible entry of s has moved a ref to commit or to a descendant.
func (s legacyLayout) hasAcceptedCommit(commit object.Hash) bool {
	containsCommit := func(update lengthlog.Update) bool { return s.world.history.containsCommit(update.Head, commit) }
	state := newLogState()
	for _, record := range state.extendTo(s.disk.getData(lengthsPath)) {
		if state.tables.Apply(&record) == lengthlog.Accepted && slices.ContainsFunc(record.Updates, containsCommit) {
			return true
		}
	}
	return false
}

func (s legacyLayout) wasFlaggedAfterLoss() bool {
	wasStale := false
	for _, record := range newLogState().extendTo(s.disk.getData(lengthsPath)) {
		if record.End > s.restoredRecordLength && record.After.IsStale() && !wasStale {
			return true
		}
		wasStale = record.After.IsStale()
	}
	return false
}

// runDirectedOnEachFormat is runDirected for a script whose course depends on what a header says about its table.
func runDirectedOnEachFormat(t *testing.T, serverCount int, script func(w *world, first *client)) {
	t.Helper()
	if remotetest.GetDefaultFormat() == format3 {
		runDirected(t, serverCount, script)
		return
	}
	for version := 1; version <= bkv.LatestFormat; version++ {
		runDirectedWithFormat(t, serverCount, version, script)
	}
}

func (s legacyLayout) checkRecoveredRemote(reader *client) {
	w := s.world
	for pushCount := 0; pushCount < maxSweepPushCount && slices.ContainsFunc(w.servers, awaitsSweep); pushCount++ {
		w.countEvent("command: push while a sweep is awaited")
		w.requireSuccess(w.startPush(reader, 1))
		w.runUntilIdle()
	}
	w.checkSavedHeads()
	w.checkFormats(reader)
	w.checkFetchedHeadsAreKept()
	for _, s := range w.servers {
		s.auditor.restartAudit()
		w.checkAtomicEntries(s)
		if leftover := findLeftover(s); leftover != "" {
			w.failf("liveness: server%d still has %s", s.index, leftover)
		}
		if s.auditor == nil {
			w.checkRepairedServer(s)
		}
	}
}

// Up to maxSweptPackCount packs, every lone push removes all uncommitted bytes. Beyond that, those
// without a lock wait for a random step of upkeep, which comes within maxSweepPushCount pushes.
const (
	maxSweptPackCount = 64
	maxSweepPushCount = 4000
)

func awaitsSweep(s *server) bool {
	return strings.Contains(findLeftover(s), "packs/") && len(newLogState().applyPrefix(s.disk.getData(lengthsPath)).tables.Packs) > maxSweptPackCount
}

// findLeftover describes a lock of s or else bytes beyond a committed length. It is empty if there are none. Only a
// server that has lost data may retain such bytes.
func findLeftover(s *server) string {
	state := newLogState().applyPrefix(s.disk.getData(lengthsPath))
	for _, name := range s.disk.listPaths() {
		if strings.HasPrefix(name, "locks/") {
			return name
		}
		id, isPack := parsePackPath(name)
		if s.auditor == nil && s.disk["packs/"+id.String()+retainedExtension] != nil {
			continue
		}
		if committed := getCommittedLength(state.tables.Packs[id], name); isPack && int64(len(s.disk[name].data)) > committed {
			return fmt.Sprintf("%d bytes in %s, of which %d are committed", len(s.disk[name].data), name, committed)
		}
	}
	return ""
}

// countRecords adds the entries of the servers' length records to the coverage.
func (w *world) countRecords() {
	for _, s := range w.servers {
		state := newLogState()
		for _, record := range state.extendTo(s.disk.getData(lengthsPath)) {
			w.countEvent("entry: " + describeRecord(&record, state.tables.Apply(&record)))
		}
	}
}

var (
	kindNames = map[lengthlog.Kind]string{
		lengthlog.KindBarrier: "barrier", lengthlog.KindSeal: "seal", lengthlog.KindStale: "stale mark",
		lengthlog.KindPeerStale: "stale mark for the other server", lengthlog.KindRestored: "repair finished",
		lengthlog.KindEpoch: "epoch",
	}
	outcomeNames = map[lengthlog.Outcome]string{
		lengthlog.Voided: "voided", lengthlog.Refused: "refused", lengthlog.Accepted: "accepted",
	}
)

func describeRecord(record *lengthlog.Record, outcome lengthlog.Outcome) string {
	switch {
	case record.Kind != lengthlog.KindCommit:
		return kindNames[record.Kind]
	case len(record.Updates) == 0 && outcome == lengthlog.Accepted:
		return "commit of lengths only"
	case record.Mergeable && outcome == lengthlog.Refused:
		return "commit offered for merging"
	}
	return "commit " + outcomeNames[outcome]
}

func (s legacyLayout) locateUpload(name string) uploadLocation {
	last := s.getDurableRefs()[name].Slice
	return uploadLocation{getDataPath(last.Pack), last.DataOffset}
}

func (legacyLayout) getHeadPath(string) string { return lengthsPath }

func (legacyLayout) movesRef(r *request, _ string) bool { return isCommitAppend(r) && hasUpdate(r) }
