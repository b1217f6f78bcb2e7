package sim

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// A push that overlaps a restore may rightly report a save that the restore has removed. It may not combine an
// upload to the earlier disk with an entry on the later one.

func (s legacyLayout) hasCompletedPush(p *process, head savedHead) bool {
	followsBitRot := s.hasHadBitRot && p.number > s.lostDisks[len(s.lostDisks)-1].lastProcess
	switch {
	case s.mayLackSavedTag(head):
		return true
	case !s.hasLostData:
		return s.holdsHead(head)
	case followsBitRot && s.hasHadCorruptRecord:
		return s.hasUploads(p, head, s.disk) // a checkpoint may hide corrupt entries, without which a replay lacks head
	case s.hasUntrackedLoss && !followsBitRot:
		return true
	case s.holdsHead(head) && s.hasUploads(p, head, s.disk):
		return true
	case p.status == bkv.PushPartial && s.hasRecovered(head) && s.hasUploads(p, head, s.disk):
		return true // before p exited, a repair has given the branch the intact server's head
	}
	// A push reads its uploads back after its entry has landed, and a second restore may come before any of those reads.
	laterDisks := []disk{s.disk}
	for _, lost := range slices.Backward(s.lostDisks) {
		if p.number > lost.lastProcess {
			break
		}
		laterDisks = append(laterDisks, lost.disk)
		// Unsynced entries count, since a backup makes them durable.
		refs := newLogState().applyPrefix(lost.disk.getData(lengthsPath)).tables.Refs
		if s.world.history.includesHead(refs[head.name].Head, head) && s.hasUploads(p, head, laterDisks...) {
			return true
		}
	}
	return false
}

// recordUpload adds r to the uploads of its server if it is an append to a data file.
func recordUpload(r *request) {
	if r.operation == operationAppend && strings.HasSuffix(r.path, ".data") {
		r.server.uploads = append(r.server.uploads, r)
	}
}

// hasUploads reports whether each object of the uploads that p must check is on one of disks, if head needs it.
func (s *server) hasUploads(p *process, head savedHead, disks ...disk) bool {
	var packFiles [][]byte
	for _, contents := range disks {
		for _, name := range contents.listNonemptyFiles("packs/") {
			packFiles = append(packFiles, contents.getData(name))
		}
	}
	isStored := func(record []byte) bool {
		return slices.ContainsFunc(packFiles, func(data []byte) bool { return bytes.Contains(data, record) })
	}
	for _, upload := range s.uploads {
		if !p.mustCheckUploadOf(upload.process) {
			continue
		}
		for _, record := range splitRecords(upload.data) {
			kind, body, err := s.world.history.decodeRecord(record)
			isNeeded := err == nil && s.world.history.containsCommit(head.commit, object.ComputeHash(kind, body))
			if !isNeeded || isStored(record) {
				continue
			}
			// A push may discard an upload, and then send its objects as deltas, or in the encoding of another format.
			encodings := s.world.listEncodings(kind, body)
			isLostElsewhere := func(encoding []byte) bool { return s.hasLostOtherCopy(p, encoding) }
			if !slices.ContainsFunc(encodings, isStored) &&
				((upload.process == p && s.hasCommittedUpload(upload)) || !slices.ContainsFunc(encodings, isLostElsewhere)) {
				return false
			}
		}
	}
	return true
}

// listUploadedRecords returns the records that have been sent to any server. A repair copies several slices with one
// append, in which splitRecords cannot find the later markers. Their records are found in the original uploads instead.
func (w *world) listUploadedRecords() (records [][]byte) {
	for _, s := range w.servers {
		for _, upload := range s.uploads {
			records = append(records, splitRecords(upload.data)...)
		}
	}
	return records
}

// listEncodings returns each uploaded record of the given object.
func (w *world) listEncodings(kind object.Kind, body []byte) [][]byte {
	w.addUploadedBases()
	return slices.DeleteFunc(w.listUploadedRecords(), func(record []byte) bool {
		otherKind, otherBody, err := w.history.decodeRecord(record)
		return err != nil || otherKind != kind || !bytes.Equal(otherBody, body)
	})
}

// hasCommittedUpload reports whether, on any disk of s, an entry of the process that sent upload has committed it. That
// process must then detect its loss, whatever other copies there were.
func (s *server) hasCommittedUpload(upload *request) bool {
	isUploadSlice := func(slice lengthlog.Slice) bool {
		return getDataPath(slice.Pack) == upload.path && slice.GetLengths().Data == int64(upload.endOffset)
	}
	for _, lost := range append(slices.Clone(s.lostDisks), lostDisk{disk: s.disk}) {
		state := newLogState()
		for _, record := range state.extendTo(lost.disk.getData(lengthsPath)) {
			isEffective := state.tables.Apply(&record) != lengthlog.Voided
			if isEffective && record.Author == upload.process.name && slices.ContainsFunc(record.Slices, isUploadSlice) {
				return true
			}
		}
	}
	return false
}

// hasLostOtherCopy reports whether a loss has removed a committed copy of record in an upload that p need not
// check. p may then have discarded its own upload and relied on that slice, whose content a push does not read.
func (s *server) hasLostOtherCopy(p *process, record []byte) bool {
	currentPacks := newLogState().applyPrefix(s.disk.getData(lengthsPath)).tables.Packs
	for _, lost := range s.lostDisks {
		packs := newLogState().applyPrefix(lost.disk.getData(lengthsPath)).tables.Packs
		for _, upload := range s.uploads {
			id, _ := parsePackPath(upload.path)
			offset := bytes.Index(lost.disk.getData(upload.path), upload.data)
			isCommitted := offset >= 0 && int64(offset+len(upload.data)) <= max(packs[id].Data, currentPacks[id].Data)
			if !p.mustCheckUploadOf(upload.process) && isCommitted && bytes.Contains(upload.data, record) {
				return true
			}
		}
	}
	return false
}

// recordLateTruncate precedes the truncate or delete r. If r was sent before a restore, which may have removed its
// seal, it can cause a further loss.
func (s *server) recordLateTruncate(r *request) {
	if _, isPack := parsePackPath(r.path); isPack && s.hasLostData && r.process.number <= s.lastProcessBeforeLoss {
		s.lostDisks = append(s.lostDisks, lostDisk{s.disk.copyFiles(), s.world.processCount})
		s.world.recordExposedGroups()
	}
}
