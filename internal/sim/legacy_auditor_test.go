package sim

import (
	"bytes"
	"path"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	lengthsPath = "lengths"
	// retainedExtension is that of the marker of a pack that no rollback may truncate.
	retainedExtension = ".retained"
)

func getDataPath(id lengthlog.ID) string  { return "packs/" + id.String() + ".data" }
func getIndexPath(id lengthlog.ID) string { return "packs/" + id.String() + ".index" }

// parsePackPath returns the pack that a path belongs to.
func parsePackPath(name string) (id lengthlog.ID, isPack bool) {
	stem, isPack := strings.CutPrefix(strings.TrimSuffix(name, path.Ext(name)), "packs/")
	return id, isPack && path.Ext(name) != retainedExtension && id.UnmarshalText([]byte(stem)) == nil
}

// getCommittedLength returns the committed length of the pack file at name.
func getCommittedLength(state lengthlog.Pack, name string) int64 {
	if path.Ext(name) == ".data" {
		return state.Data
	}
	return state.Index
}

// logState is the replay of a prefix of the length record from offset 0, without any checkpoint.
type logState struct {
	replay lengthlog.Replay
	tables lengthlog.Tables
}

func newLogState() *logState { return &logState{tables: lengthlog.NewTables()} }

// extendTo feeds the part of prefix that is new, and returns its records, which are not yet applied.
func (l *logState) extendTo(prefix []byte) []lengthlog.Record {
	recordCount := len(l.replay.Records)
	l.replay.Feed(prefix[l.replay.GetLength():])
	return l.replay.Records[recordCount:]
}

// applyPrefix is extendTo, and applies the records.
func (l *logState) applyPrefix(prefix []byte) *logState {
	for _, record := range l.extendTo(prefix) {
		l.tables.Apply(&record)
	}
	return l
}

// auditor checks the invariants at each change of a server that has lost no data. The methods of a
// nil auditor check nothing.
type auditor struct {
	server *server
	// visible covers every byte that a reader can see, and durable those that survive a power loss.
	visible, durable *logState
	// closures has, for each committed slice, its objects and those of its transitive dependencies.
	closures map[lengthlog.Slice]*objectSet
	// baselessDeltas are the deltas of a slice and its dependencies that are not in its closure, as that lacks their bases.
	baselessDeltas map[lengthlog.Slice][]pack.Entry
	// accepted has the heads that each author has given a ref.
	accepted map[string][]savedHead
	// isTracing is unset while restartAudit checks the entries that the trace already has.
	isTracing bool
}

func newAuditor(s *server) *auditor {
	a := &auditor{server: s}
	a.restartAudit()
	return a
}

// restartAudit checks the whole length record again.
func (a *auditor) restartAudit() {
	if a != nil {
		*a = auditor{
			server: a.server, visible: newLogState(), durable: newLogState(),
			closures: map[lengthlog.Slice]*objectSet{}, baselessDeltas: map[lengthlog.Slice][]pack.Entry{}, accepted: map[string][]savedHead{},
		}
		a.checkNewRecords()
		a.isTracing = true
	}
}

func (a *auditor) failf(format string, args ...any) {
	a.server.world.failf(format+" on server%d", append(args, a.server.index)...)
}

func (a *auditor) getDurableState() *logState {
	return a.durable.applyPrefix(a.server.disk.getDurableData(lengthsPath))
}

// checkNewRecords checks each entry at the moment at which a reader can first see it.
func (a *auditor) checkNewRecords() {
	if a == nil {
		return
	}
	for _, record := range a.visible.extendTo(a.server.disk.getData(lengthsPath)) {
		previousHeads := make([]object.Hash, len(record.Updates))
		for index, update := range record.Updates {
			previousHeads[index] = a.visible.tables.Refs[update.Name].Head
		}
		outcome := a.visible.tables.Apply(&record)
		if a.isTracing {
			a.server.traceRecord(&record, outcome)
		}
		a.checkMarks(&record)
		if outcome == lengthlog.Voided {
			continue
		}
		a.checkSlices(record.Slices)
		a.checkSliceFormats(&record)
		for index, update := range record.Updates {
			// A refused head that is offered for merging is read too. A repair's labels name no head.
			if outcome == lengthlog.Accepted || (record.Mergeable && update.Name != backend.TagPrefix+"repair") {
				a.checkClosure(update)
			}
			if outcome == lengthlog.Accepted {
				a.checkDescent(update, previousHeads[index])
				a.checkTagOrder(record.Author, update, previousHeads[index])
				a.accepted[record.Author] = append(a.accepted[record.Author], savedHead{update.Name, update.Head})
			}
		}
	}
}

// checkMarks checks the positions that an entry calls durable (I4), and that it reports no loss
// that did not happen (I9).
func (a *auditor) checkMarks(record *lengthlog.Record) {
	s := a.server
	if record.After.IsStale() || record.After.DamageOffset != 0 {
		a.failf("I9: the entry that ends at %d marks an intact server as stale or damaged", record.End)
	}
	if record.Durable.Offset > int64(len(s.disk.getDurableData(lengthsPath))) {
		a.failf("I4: the entry that ends at %d calls the unsynced offset %d durable", record.End, record.Durable.Offset)
	}
	if peer := s.world.servers[len(s.world.servers)-1-s.index]; peer.auditor != nil {
		if record.Kind == lengthlog.KindPeerStale {
			a.failf("I9: the entry that ends at %d marks the intact other server as stale", record.End)
		}
		if record.Peer.Offset > int64(len(peer.disk.getDurableData(lengthsPath))) {
			a.failf("I4: the entry that ends at %d calls the other server's unsynced offset %d durable", record.End, record.Peer.Offset)
		}
	}
}

// checkSlices checks the slices that one entry commits, which can depend on each other.
func (a *auditor) checkSlices(named []lengthlog.Slice) {
	for _, slice := range named {
		if _, found := a.closures[slice]; !found {
			a.closures[slice] = nil
		}
	}
	for _, slice := range named {
		a.getSliceClosure(slice)
	}
}

// getSliceClosure checks that a slice and its dependencies are committed (I5), durable and intact (I3).
func (a *auditor) getSliceClosure(slice lengthlog.Slice) *objectSet {
	closure, isCommitted := a.closures[slice]
	if !isCommitted {
		a.failf("I5: the slice at %d of pack %s is referred to, and not committed", slice.IndexOffset, slice.Pack)
	}
	if closure != nil {
		return closure
	}
	w, lengths := a.server.world, slice.GetLengths()
	data, index := a.server.disk.getDurableData(getDataPath(slice.Pack)), a.server.disk.getDurableData(getIndexPath(slice.Pack))
	if int64(len(data)) < lengths.Data || int64(len(index)) < lengths.Index {
		a.failf("I3: the committed slice at %d of pack %s is not durable", slice.IndexOffset, slice.Pack)
	}
	header := index[slice.IndexOffset:slice.GetTableOffset()]
	entries, err := pack.DecodeTable(index[slice.GetTableOffset():lengths.Index])
	if err != nil || lengthlog.ComputeDigest(header) != slice.HeaderDigest {
		a.failf("I3: the committed slice at %d of pack %s is not where its entry says", slice.IndexOffset, slice.Pack)
	}
	closure = new(objectSet)
	var deltas []pack.Entry
	for _, entry := range entries {
		record := data[slice.DataOffset+entry.Offset:][:entry.Length]
		kind, body, err := w.history.decodeRecord(record)
		if err != nil {
			w.addUploadedBases()
			w.addLocalBase(entry.Base)
			kind, body, err = w.history.decodeRecord(record)
		}
		if err != nil || object.ComputeHash(kind, body) != entry.Hash || (pack.IsDelta(record) && pack.GetDeltaBase(record) != entry.Base) {
			a.failf("I3: the committed slice at %d of pack %s does not match its table: %v", slice.IndexOffset, slice.Pack, err)
		}
		_, _ = w.history.objects.Write(kind, body) // a write to memory cannot fail
		if pack.IsDelta(record) {
			deltas = append(deltas, entry)
		} else {
			closure.SetBit(closure, w.history.getIndex(entry.Hash), 1)
		}
	}
	for _, dependency := range decodeDependencies(header) {
		closure.Or(closure, a.getSliceClosure(dependency))
		deltas = append(deltas, a.baselessDeltas[dependency]...)
	}
	a.baselessDeltas[slice] = w.history.addDecodableDeltas(closure, sliceutil.RemoveDuplicates(deltas))
	w.countReuse(slice, header, entries)
	a.closures[slice] = closure
	return closure
}

// decodeDependencies returns the dependencies in a slice header that matches its digest.
func decodeDependencies(header []byte) []lengthlog.Slice {
	tableDigest, fields := splitTableDigest(header)
	decoder := codec.NewDecoder(fields)
	decoder.ReadInt() // commit length
	decoder.ReadInt() // depth
	if tableDigest != nil {
		return decodeRelativeLinks(decoder)
	}
	dependencies := make([]lengthlog.Slice, decoder.ReadCount(lengthlog.MinSliceSize))
	for index := range dependencies {
		dependencies[index] = lengthlog.ReadSlice(decoder)
		decoder.ReadRaw(len(lengthlog.ID{})) // commit prefix
		decoder.ReadBool()                   // whether it has commits
		decoder.ReadInt()                    // depth
	}
	return dependencies
}

// checkClosure checks that a head's slices hold every object that it leads to (promise 2, I5).
func (a *auditor) checkClosure(update lengthlog.Update) {
	available := a.getSliceClosure(update.Slice)
	if needed, err := a.server.world.history.getClosure(update.Head); err != nil || !isSubset(needed, available) {
		a.failf("I5: the slices of %s at %.8s lack part of its closure", update.Name, update.Head)
	}
	a.server.world.checkCommits(update.Head)
}

// checkDescent checks that a branch moves only to a descendant, and a tag never (promise 3).
func (a *auditor) checkDescent(update lengthlog.Update, previous object.Hash) {
	if previous.IsZero() || previous == update.Head {
		return
	}
	if isTag(update.Name) || !a.server.world.history.containsCommit(update.Head, previous) {
		a.failf("promise 3: %s moves from %.8s to %.8s, which drops a commit", update.Name, previous, update.Head)
	}
}

// checkTagOrder checks that the second server gets a tag only once the first has it durably, unless author is of the
// first release.
func (a *auditor) checkTagOrder(author string, update lengthlog.Update, previous object.Hash) {
	w := a.server.world
	first := w.servers[0]
	if a.server == first || first.auditor == nil || !isTag(update.Name) {
		return
	}
	// An entry of a current client may repeat a tag that the first release has created.
	if slices.Contains(w.history.firstReleaseAuthors, author) || (w.hasFirstRelease && previous == update.Head) {
		return
	}
	if first.getDurableHead(update.Name) != update.Head {
		a.failf("promise 3: %s at %.8s, which server0 lacks, is created", update.Name, update.Head)
	}
}

// checkRefusal checks that p, whose push of heads was refused, has moved no ref to one of them (promise 3).
func (a *auditor) checkRefusal(p *process, heads []savedHead) {
	for _, head := range heads {
		if a != nil && slices.Contains(a.accepted[p.name], head) {
			a.failf("promise 3: the push of %s was reported as refused, and has moved %s", p.name, head.name)
		}
	}
}

// checkTruncate checks a truncate, or a delete as size 0, at the moment at which it lands (promise 4, I2).
func (a *auditor) checkTruncate(r *request, size int64) {
	if a == nil {
		return
	}
	if r.path == lengthsPath || r.path == formatPath {
		a.failf("I1: %s", r)
	}
	if strings.HasPrefix(r.path, "buckets/") {
		a.server.world.countEvent("protocol: derived file deleted")
	}
	id, isPack := parsePackPath(r.path)
	if !isPack {
		return
	}
	durable := a.getDurableState()
	if state := durable.tables.Packs[id]; !state.IsSealed(durable.replay.GetSummary().Position) {
		a.failf("I2: %s, whose pack is not durably sealed", r)
	} else if committed := getCommittedLength(state, r.path); size != committed {
		a.failf("I2: %s to %d bytes, whose committed length is %d", r, size, committed)
	}
	a.server.world.countEvent("protocol: pack file rolled back")
}

// checkReplace checks that only derived data is replaced (I1), and that a checkpoint is the true
// state at a durable position (I4, I7).
func (a *auditor) checkReplace(r *request) {
	if a == nil {
		return
	}
	w := a.server.world
	if _, isPack := parsePackPath(r.path); isPack || r.path == lengthsPath {
		a.failf("I1: %s", r)
	}
	if strings.HasPrefix(r.path, "buckets/objects/") {
		w.countEvent("protocol: index file written")
	}
	if !strings.HasPrefix(r.path, "buckets/checkpoint-") {
		return
	}
	w.countEvent("protocol: checkpoint written")
	checkpoint, err := lengthlog.DecodeCheckpoint(r.data)
	durable := a.server.disk.getDurableData(lengthsPath)
	if err != nil || checkpoint.Summary.Position.Offset > int64(len(durable)) {
		a.failf("I4: %s is not at a durable position", r)
	}
	matchesReplay := func(record []byte) bool {
		state := newLogState().applyPrefix(record[:checkpoint.Summary.Position.Offset])
		expected, _ := lengthlog.EncodeCheckpoint(checkpoint.Server, state.replay.GetSummary(), state.tables)
		return bytes.Equal(r.data, expected)
	}
	// A checkpoint may keep the offset of a seal whose first copies a failed fsync has since removed.
	earlier := a.server.recordBeforeRemount
	if !matchesReplay(durable) && (earlier == nil || !matchesReplay(slices.Concat(earlier, durable[len(earlier):]))) {
		a.failf("I7: %s differs from the replay of the length record", r)
	}
}
