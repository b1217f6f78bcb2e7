package sim

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// sentSlice is a slice that some process has sent. Its address determines every field but sender.
type sentSlice struct {
	data    []byte
	header  *slice.Header
	entries []pack.Entry
	records []byte
	sender  *process
	// closure, once computed, has the objects of the slice and of those that it reaches. baselessDeltas are not in it.
	closure        *objectSet
	baselessDeltas []slice.Record
}

// recordSentSlice adds the slice at the start of the data of r to the history, if it is a new one.
func (w *world) recordSentSlice(r *request) {
	data := w.joinFragments(r)
	address, isValid := slice.DecodeMarker(data)
	if !isValid || w.history.slices[address] != nil || strings.HasSuffix(r.path, ".index") || int64(len(data)) < address.Length {
		return
	}
	w.require(slice.Verify(address, data) == nil, "I3: %s sends a corrupt slice", r)
	header, entries, records, _ := slice.Decode(address, data) // Verify has decoded it
	w.history.slices[address] = &sentSlice{data: data, header: header, entries: entries, records: records, sender: r.process}
	links := sliceutil.Map(header.Links, func(link slice.Link) string { return fmt.Sprintf("%.8s in %.8s", link.Commit, link.Address.Digest) })
	hashes := sliceutil.Map(entries, func(entry pack.Entry) string { return entry.Hash.String()[:8] })
	w.printTrace("SLICE by %s: %s links to %q, and has %s", r.process.name, address, links, hashes)
}

// joinFragments returns the data of r. For a range file, it returns all that has been sent without a gap under the same digest.
func (w *world) joinFragments(r *request) (joined []byte) {
	stem, suffix, _ := strings.Cut(trimStore(r.path), ".")
	bounds := strings.Split(suffix, "-")
	from, err := strconv.ParseInt(bounds[0], 16, 64)
	if len(bounds) != 3 || err != nil {
		return r.data
	}
	key := stem + bounds[2]
	if w.history.fragments[key] == nil {
		w.history.fragments[key] = map[int64][]byte{}
	}
	fragments := w.history.fragments[key]
	if len(r.data) > len(fragments[from]) {
		fragments[from] = r.data
	}
	starts := slices.Sorted(maps.Keys(fragments))
	for _, start := range starts {
		if overlap := starts[0] + int64(len(joined)) - start; overlap >= 0 {
			joined = append(joined, fragments[start][min(overlap, int64(len(fragments[start]))):]...)
		}
	}
	return joined
}

func (w *world) getSlice(address slice.Address) *sentSlice {
	w.require(w.history.slices[address] != nil, "I5: %s is referred to, and was never sent", address)
	return w.history.slices[address]
}

// computeSliceClosure sets the closure of the slice at address, and adds its objects to the history.
func (w *world) computeSliceClosure(address slice.Address) *sentSlice {
	h, sent := w.history, w.getSlice(address)
	if sent.closure != nil {
		return sent
	}
	sent.closure = new(objectSet)
	var pending []slice.Record
	for _, link := range sent.header.Links {
		linked := w.computeSliceClosure(link.Address)
		sent.closure.Or(sent.closure, linked.closure)
		pending = append(pending, linked.baselessDeltas...)
	}
	for _, entry := range sent.entries {
		pending = append(pending, slice.Record{Hash: entry.Hash, Base: entry.Base, Data: sent.records[entry.Offset:][:entry.Length]})
	}
	for previousCount := -1; len(pending) != previousCount; {
		previousCount = len(pending)
		pending = slices.DeleteFunc(pending, func(record slice.Record) bool {
			if pack.IsDelta(record.Data) && sent.closure.Bit(h.getIndex(record.Base)) == 0 {
				return false
			}
			kind, body, err := h.decodeRecord(record.Data)
			w.require(err == nil && object.ComputeHash(kind, body) == record.Hash, "I3: %s does not match its table: %v", address, err)
			_, _ = h.objects.Write(kind, body) // a write to memory cannot fail
			sent.closure.SetBit(sent.closure, h.getIndex(record.Hash), 1)
			if pack.IsDelta(record.Data) {
				w.countEvent("format: delta record committed")
			} else if pack.IsColumnar(record.Data) {
				w.countEvent("format: columnar record committed")
			}
			return true
		})
	}
	sent.baselessDeltas = pending
	for _, entry := range sent.entries {
		if path := sent.header.ReusePaths[slice.Abbreviate(entry.Hash)]; path != nil {
			w.countEvent("reuse: " + w.classifyMove(entry.Hash, path) + " value omitted")
		}
	}
	return sent
}

// walkSlices calls visit for address and each slice that it reaches, except those in isVisited. A false result skips the slice's links.
func (w *world) walkSlices(address slice.Address, isVisited map[slice.Address]bool, visit func(slice.Address) bool) {
	if isVisited[address] {
		return
	}
	if isVisited[address] = true; visit(address) {
		for _, link := range w.getSlice(address).header.Links {
			w.walkSlices(link.Address, isVisited, visit)
		}
	}
}

func getPackStem(id codec.ID) string { return "packs/" + id.String()[:3] + "/" + id.String() }

func getSideFileName(address slice.Address) string {
	return fmt.Sprintf("%s.%x-%x", getPackStem(address.Pack), address.Offset, address.Digest[:4])
}

// matchesBytes reports whether stored has the bytes of s, the slice at address, from offset on. It may differ in a standalone record that
// still decodes to the same object, as after bit rot in an unused bit of a zstd frame. No hash covers that bit, so healing copies it.
func (s *sentSlice) matchesBytes(address slice.Address, offset int64, stored []byte) bool {
	expected := s.data[offset:][:len(stored)]
	if bytes.Equal(stored, expected) {
		return true
	}
	restored := bytes.Clone(stored)
	for _, entry := range s.entries {
		start := address.GetRecordsOffset() + entry.Offset - offset
		end := start + int64(entry.Length)
		if start < 0 || end > int64(len(stored)) || !entry.Base.IsZero() || bytes.Equal(stored[start:end], expected[start:end]) {
			continue
		} else if kind, body, err := pack.DecodeRecord(stored[start:end]); err != nil || object.ComputeHash(kind, body) != entry.Hash {
			return false
		}
		copy(restored[start:end], expected[start:end])
	}
	return bytes.Equal(restored, expected)
}

// hasSlice reports whether the data file, the side file, or a run of range files with one digest has every byte of the slice at address.
func (v storeView) hasSlice(address slice.Address) bool {
	stem, sent := getPackStem(address.Pack), v.world.getSlice(address)
	hasBytes := func(name string, offset int64) bool {
		data := v.readFile(name)
		return offset >= 0 && offset+address.Length <= int64(len(data)) && sent.matchesBytes(address, 0, data[offset:][:address.Length])
	}
	if hasBytes(stem+".data", address.Offset) || hasBytes(getSideFileName(address), 0) {
		return true
	}
	names := v.listFiles(stem)
	var hasRest func(start int64, digest string) bool
	hasRest = func(start int64, digest string) bool {
		return start == address.GetEnd() || slices.ContainsFunc(names, func(name string) bool {
			bounds, data := strings.Split(name[len(stem)+1:], "-"), v.readFile(name)
			from, err := strconv.ParseInt(bounds[0], 16, 64)
			end := min(from+int64(len(data)), address.GetEnd())
			return len(bounds) == 3 && err == nil && strings.HasPrefix(bounds[2], digest) && from <= start && start < end &&
				sent.matchesBytes(address, start-address.Offset, data[start-from:end-from]) && hasRest(end, bounds[2])
		})
	}
	return hasRest(address.Offset, "")
}

// isListedAbsent reports whether a repair has declared the moves that name address incomplete.
func (v storeView) isListedAbsent(address slice.Address) bool {
	return bytes.Contains(v.readFile("absent"), hex.AppendEncode([]byte(" "), slice.EncodeMarker(address)))
}

// isReplaced reports whether a repair has put the objects of the lost slice at address in other slices.
func (v storeView) isReplaced(address slice.Address) bool {
	absent := v.readFile("absent")
	return absent != nil && bytes.Contains(absent, hex.AppendEncode([]byte("replaced "), slice.EncodeMarker(address)))
}

// getStoredObjects returns the objects of the intact slices that accepted moves reach.
func (v storeView) getStoredObjects() *objectSet {
	stored := new(objectSet)
	for _, address := range v.listReachedSlices() {
		if v.hasSlice(address) {
			for _, entry := range v.world.getSlice(address).entries {
				stored.SetBit(stored, v.world.history.getIndex(entry.Hash), 1)
			}
		}
	}
	return stored
}

// listReachedSlices returns the slices that accepted moves reach, unless those are listed as absent.
func (v storeView) listReachedSlices() (reached []slice.Address) {
	isVisited := map[slice.Address]bool{}
	for _, entry := range v.listAllEntries() {
		for _, move := range entry.update.Moves {
			if v.isListedAbsent(move.Slice) {
				continue
			}
			v.world.walkSlices(move.Slice, isVisited, func(address slice.Address) bool {
				if v.isReplaced(address) {
					return false
				}
				reached = append(reached, address)
				return true
			})
		}
	}
	return reached
}

// findRollbackCopy returns the offset of the incomplete slice that ends a data file, or else its length.
func findRollbackCopy(data []byte) (offset int) {
	for len(data)-offset >= slice.MarkerSize {
		address, isValid := slice.DecodeMarker(data[offset:])
		if !isValid || address.Offset != int64(offset) {
			return len(data)
		} else if address.GetEnd() > int64(len(data)) {
			break
		}
		offset = int(address.GetEnd())
	}
	return offset
}
