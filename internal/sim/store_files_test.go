package sim

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/slice"
)

// This file lets directed tests find and damage the files of a store directory.

func (s *server) getStoreView() storeView { return s.world.newStoreView(s.disk, false) }

func (s *server) getStorePath(name string) string { return s.disk.findStore() + "/" + name }

// getRecordBytes returns the record of the ref name, which the caller may corrupt.
func (s *server) getRecordBytes(name string) []byte {
	return s.getStoreView().readFile(getRecordPath(name))
}

// getHeadAddress returns the address that the last move of the ref name on s has.
func (s *server) getHeadAddress(name string) slice.Address {
	entries := s.getStoreView().listEntries(name)
	s.world.require(len(entries) > 0, "server%d has no entry of %s", s.index, name)
	return entries[len(entries)-1].update.GetLastMove().Slice
}

func getDataFileName(address slice.Address) string { return getPackStem(address.Pack) + ".data" }

// getSliceBytes returns the range of address in its data file, which the caller may corrupt.
func (s *server) getSliceBytes(address slice.Address) []byte {
	data := s.getStoreView().readFile(getDataFileName(address))
	s.world.require(int64(len(data)) >= address.GetEnd(), "the data file on server%d ends before %s", s.index, address)
	return data[address.Offset:address.GetEnd()]
}

// listTableCopies returns the table of the slice at address in its data file, and the copy in its index file.
func (s *server) listTableCopies(address slice.Address) [][]byte {
	header := s.world.getSlice(address).header
	table := s.getSliceBytes(address)[address.GetRecordsOffset()+header.GetRecordsLength():][:header.TableLength]
	index := s.getStoreView().readFile(getPackStem(address.Pack) + ".index")
	offset := bytes.Index(index, table)
	s.world.require(offset >= 0, "the index file on server%d lacks the table of %s", s.index, address)
	return [][]byte{table, index[offset:][:len(table)]}
}

// recordLoss precedes a test's changes of the files of s, and tells the auditor of them. Such damage is no restore, so its repair needs
// no admission.
func (s *server) recordLoss() {
	s.world.admitsEachRestore = false
	s.replaceDisk(s.disk, 0)
}

// truncateSlice cuts the data file at the start of the slice at address.
func (s *server) truncateSlice(address slice.Address) {
	s.getSliceBytes(address)
	s.recordLoss()
	f := s.disk[s.getStorePath(getDataFileName(address))]
	f.data, f.durableLength = f.data[:address.Offset], int(address.Offset)
}

// zeroSlice overwrites the slice at address with zeros, as a truncate does that extends a short file.
func (s *server) zeroSlice(address slice.Address) {
	s.recordLoss()
	clear(s.getSliceBytes(address))
}

// deletePackFiles deletes the data file and the index file of the slice at address.
func (s *server) deletePackFiles(address slice.Address) {
	s.getSliceBytes(address)
	s.recordLoss()
	delete(s.disk, s.getStorePath(getDataFileName(address)))
	delete(s.disk, s.getStorePath(getPackStem(address.Pack)+".index"))
}

// deleteDerivedFiles deletes every file below buckets/.
func (s *server) deleteDerivedFiles() {
	names := s.disk.listNonemptyFiles("buckets/")
	s.world.require(len(names) > 0, "server%d has no derived file", s.index)
	for _, name := range names {
		delete(s.disk, name)
	}
}

// restoreFilesExcept replaces the disk of s by backup, in which the files below one of prefixes are the current ones.
func (s *server) restoreFilesExcept(backup disk, prefixes ...string) {
	contents := backup.copyFiles()
	for name, f := range s.disk {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(trimStore(name), prefix) }) {
			contents[name] = f.copyFile()
		}
	}
	s.replaceDisk(contents, 0)
}

// listParts returns the parts to which the slice at address links, directly or through other parts.
func (w *world) listParts(address slice.Address) (parts []slice.Address) {
	for _, link := range w.getSlice(address).header.Links {
		if link.IsPart() {
			parts = append(append(parts, w.listParts(link.Address)...), link.Address)
		}
	}
	return parts
}

// getEntryMove returns the last move of the entry that r appends.
func getEntryMove(r *request) commitlog.Move {
	fields := codec.NewDecoder(decodeFrameBody(string(r.data[1:bytes.IndexByte(r.data, 0xFF)]))[1:])
	fields.ReadID()
	fields.ReadInt()
	fields.ReadRaw(anchorSize)
	update, err := commitlog.DecodeUpdate(fields.ReadRaw(fields.Len()))
	r.server.world.require(err == nil, "decode the entry of %s: %v", r, err)
	return update.GetLastMove()
}

var isDataAppend = matchRequest(operationAppend, ".data")

// matchServer matches those requests to the server at index that matches accepts.
func matchServer(index int, matches matcher) matcher {
	return func(r *request) bool { return r.server.index == index && matches(r) }
}

// startPushOfParts starts a push of one commit with partCount values, each of which fills a part.
func (w *world) startPushOfParts(c *client, partCount int) *process {
	w.sizes.Part = 300
	return w.startCommand(c, "commit, push", w.commitEdits(w.drawPartEdits(partCount)), pushBranch)
}

// runWhilePaused pauses p until work has returned. The timers of p go on, so its retry timeout must exceed the duration of work.
func (w *world) runWhilePaused(p *process, work func()) {
	const duration = 10 * time.Second
	w.pauseProcess(p, duration)
	work()
	w.require(w.getElapsed() < p.pausedUntil, "%s has resumed after %s, before the end of the other commands", p.name, duration)
}

// requireServed requires that a new clone of s alone gets head, and reads every value of it.
func (w *world) requireServed(s *server, head savedHead) {
	w.require(s.holdsHead(head), "promise 1: server%d lacks %s at %.8s", s.index, head.name, head.commit)
	reader := w.addClient()
	reader.urls = []string{s.url}
	w.runCommand(reader, "clone one server, read", readValues(1), verifyClone)
	w.clients = w.clients[:len(w.clients)-1] // with one URL, it cannot sync
}

// requireLossOrResend waits for the push p of head, of which the only server has lost the slice at address. The push must report
// the loss with the data file, or else make the server whole.
func (w *world) requireLossOrResend(p *process, head savedHead, address slice.Address) {
	if w.waitForExit(p).err == nil {
		w.requireServed(w.servers[0], head)
	} else {
		w.requireCorruption(p, getDataFileName(address))
	}
}

// requirePartialOrResend is requireLossOrResend for a pair, of which only s has lost data.
func (w *world) requirePartialOrResend(p *process, s *server, head savedHead) {
	if w.waitForExit(p).err == nil {
		w.requireServed(s, head)
	} else {
		w.requireStatus(p, bkv.PushPartial)
	}
}

// drawPartEdits returns edits of count keys, each of whose values fills one part.
func (w *world) drawPartEdits(count int) edits {
	changes := edits{}
	for range count {
		key := register{key: w.drawName()}
		for len(changes[key]) < 2*w.sizes.Part {
			changes[key] += w.drawName()
		}
	}
	return changes
}

func (s *server) zeroDataFiles() {
	damaged := s.disk.copyFiles()
	for _, name := range damaged.listNonemptyFiles("packs/") {
		if strings.HasSuffix(name, ".data") {
			clear(damaged[name].data)
		}
	}
	s.replaceDisk(damaged, 0)
}
