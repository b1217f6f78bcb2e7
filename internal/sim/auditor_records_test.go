package sim

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
)

// The auditor finds the files and applies the window rule by itself, from docs/format/remote.md. It shares only the decoders of
// payloads with the client.

const (
	windowSize = 192
	anchorSize = 8
)

// acceptedEntry is an entry that the window rule accepts. It has an update in the record of a ref, and a snapshot in "state".
type acceptedEntry struct {
	nonce       codec.ID
	start, base int
	update      commitlog.Update
	snapshot    commitlog.Snapshot
}

var frameUnescaper = strings.NewReplacer("\xFD\x01", "\x00", "\xFD\x02", "\xFD", "\xFD\x03", "\xFE", "\xFD\x04", "\xFF", "\xFD\x05", "")

// decodeFrameBody returns the body of a frame without its delimiters, or nil if its digest is wrong.
func decodeFrameBody(escaped string) []byte {
	body := []byte(frameUnescaper.Replace(escaped))
	length := len(body) - anchorSize
	if length <= 0 {
		return nil
	}
	for index, value := range codec.ComputeDigest(body[:length]) {
		if body[length+index] != 1+value%252 {
			return nil
		}
	}
	return body[:length]
}

func hasAnchor(record string, end int, anchor []byte) bool {
	mismatchCount := 0
	for index, value := range anchor {
		if end < anchorSize || end > len(record) || record[end-anchorSize+index] != value {
			mismatchCount++
		}
	}
	return mismatchCount <= 1
}

// listAccepted returns the accepted entries of a record. isState selects the decoder of their payloads.
func (w *world) listAccepted(data []byte, isState bool) []acceptedEntry {
	accepted, isCached := w.history.decodedRecords[string(data)]
	if isCached {
		return accepted
	}
	record, isDecided, end := string(data), map[codec.ID]bool{}, 0
	for piece := range strings.SplitAfterSeq(record, "\xFF") {
		end += len(piece)
		frame := piece[max(strings.LastIndexByte(piece, 0xFE), 0):]
		if len(frame) < windowSize || frame[0] != 0xFE || frame[len(frame)-1] != 0xFF {
			continue
		}
		body := decodeFrameBody(frame[1 : len(frame)-1])
		if body == nil || body[0] > 2 {
			continue
		}
		fields := codec.NewDecoder(body[1:])
		// The kind of a frame is also its position in the entry.
		entry := acceptedEntry{nonce: fields.ReadID(), base: int(fields.ReadInt()), start: end - int(body[0])*len(frame)}
		isAccepted := hasAnchor(record, entry.base, fields.ReadRaw(anchorSize)) && entry.base <= entry.start && entry.start < entry.base+windowSize
		if isAccepted && !isDecided[entry.nonce] {
			var err error
			if payload := fields.ReadRaw(fields.Len()); isState {
				entry.snapshot, err = commitlog.DecodeSnapshot(payload)
			} else {
				entry.update, err = commitlog.DecodeUpdate(payload)
			}
			w.require(err == nil, "format: the entry at %d is malformed: %v", entry.start, err)
			accepted = append(accepted, entry)
		}
		isDecided[entry.nonce] = true
	}
	w.history.decodedRecords[record] = accepted
	return accepted
}

func isRecordPath(name string) bool {
	name = trimStore(name)
	return strings.Count(name, "/") == 2 && (strings.HasPrefix(name, backend.BranchPrefix) || isTag(name))
}

// getRecordPath returns the path of the record of the ref name, in its store directory.
func getRecordPath(name string) string {
	digest := codec.ComputeDigest([]byte(name)).String()
	return name[:strings.IndexByte(name, '/')+1] + digest[:2] + "/" + digest
}

// findStore returns the name of the store directory of d, or "". Of several it returns the one with the longest "state".
func (d disk) findStore() (store string) {
	for name := range d {
		if strings.HasPrefix(name, storePrefix) && !strings.Contains(name, "/") &&
			(store == "" || cmp.Or(len(d.getData(name+"/state"))-len(d.getData(store+"/state")), strings.Compare(name, store)) > 0) {
			store = name
		}
	}
	return store
}

// storeView reads the visible or the durable bytes of one store directory.
type storeView struct {
	world     *world
	disk      disk
	store     string
	isDurable bool
}

func (w *world) newStoreView(contents disk, isDurable bool) storeView {
	return storeView{w, contents, contents.findStore(), isDurable}
}

func (v storeView) readFile(name string) []byte {
	if v.isDurable {
		return v.disk.getDurableData(v.store + "/" + name)
	}
	return v.disk.getData(v.store + "/" + name)
}

// listFiles returns, in order, the paths in the store directory that begin with prefix.
func (v storeView) listFiles(prefix string) (names []string) {
	prefix = v.store + "/" + prefix
	for name, f := range v.disk {
		if !f.isDirectory && strings.HasPrefix(name, prefix) {
			names = append(names, trimStore(name))
		}
	}
	slices.Sort(names)
	return names
}

func (v storeView) listEntries(name string) []acceptedEntry {
	return v.world.listAccepted(v.readFile(getRecordPath(name)), false)
}

// listAllEntries returns the accepted entries of every ref, each record's in order.
func (v storeView) listAllEntries() (entries []acceptedEntry) {
	for _, name := range slices.Concat(v.listFiles(backend.BranchPrefix), v.listFiles(backend.TagPrefix)) {
		entries = append(entries, v.world.listAccepted(v.readFile(name), false)...)
	}
	return entries
}

func (v storeView) getHead(name string) (head object.Hash) {
	if entries := v.listEntries(name); len(entries) > 0 && entries[len(entries)-1].update.GetLastMove().Kind != commitlog.MoveRemoval {
		head = entries[len(entries)-1].update.GetLastMove().Head
	}
	return head
}

func (v storeView) getSnapshot() (snapshot commitlog.Snapshot) {
	if entries := v.world.listAccepted(v.readFile("state"), true); len(entries) > 0 {
		snapshot = entries[len(entries)-1].snapshot
	}
	return snapshot
}

// getStaleReasons returns why snapshot does not have the directory store in service.
func getStaleReasons(snapshot commitlog.Snapshot, store string) commitlog.StaleReasons {
	if index := snapshot.FindMember(store); index >= 0 {
		return snapshot.Members[index].StaleReasons
	}
	return commitlog.StaleAdmission
}

// hasNote reports whether notes include one for an entry of the ref name whose base is at minBase or later.
func hasNote(notes []byte, name string, minBase int) bool {
	digest := codec.ComputeDigest([]byte(name))
	for _, note := range commitlog.IterateNotes(notes) {
		if note.Ref.Digest == digest && note.BaseOffset >= int64(minBase) {
			return true
		}
	}
	return false
}
