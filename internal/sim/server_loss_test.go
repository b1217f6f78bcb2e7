package sim

import (
	"maps"
	"path"
	"slices"
	"strings"
	"time"
)

// The ways in which a server loses data.
const (
	lossOldDisk     = "old disk"
	lossCopiedFiles = "backup copied file by file"
	lossOldPacks    = "packs older than the record"
	lossDeletedPack = "both files of a pack missing"
	lossMissingPack = "missing pack file"
	lossShortPack   = "short pack file"
	lossEmptyDisk   = "empty disk"
	lossBitRot      = "bit rot"
)

// planLosses makes one server lose data up to three times. With includesAll, every server does.
func (l *workload) planLosses(includesAll bool) {
	kinds := []string{lossOldDisk, lossOldDisk, lossCopiedFiles, lossCopiedFiles, lossOldPacks, lossMissingPack, lossShortPack}
	if l.equalShape != nil {
		kind := lossOldPacks
		if l.equalShape.hasParts {
			kind = lossDeletedPack // the slice that links to the lost parts is often in another pack
		}
		kinds = append(kinds, slices.Repeat([]string{kind}, 8)...)
	}
	servers := l.servers
	if !includesAll {
		kinds = append(kinds, lossEmptyDisk, lossBitRot, lossBitRot)
		servers = []*server{drawElement(l.world, l.servers...)}
	}
	if !includesAll && l.drawBool(0.15) {
		l.divergeAfterRestore(servers[0])
		if l.drawBool(0.7) {
			return // a further restore would usually remove the diverged head
		}
	}
	for _, s := range servers {
		for range drawElement(l.world, 1, 1, 1, 2, 3) {
			l.planLoss(s, drawElement(l.world, kinds...))
		}
	}
}

// divergeAfterRestore restores s to before a sync of the shared branch. Another client then pushes that branch while
// it cannot reach the other server, and so cannot notice the restore. Any of these commands may fail.
func (w *world) divergeAfterRestore(s *server) {
	author, rival := w.clients[0], w.clients[1]
	w.waitForExit(w.startCommand(rival, "sync", switchTo(sharedBranch), syncBranch))
	backup := s.disk.copyFiles()
	w.waitForExit(w.startCommand(author, "commit, sync", switchTo(sharedBranch), w.commitKeys(1), syncBranch))
	w.countEvent("fault: push after an unnoticed restore")
	w.restoreServer(s, backup)
	w.runFor(s.downUntil - w.getElapsed())
	reconnect := w.refuseConnections(rival, w.servers[1-s.index])
	w.waitForExit(w.startCommand(rival, "commit, push", switchTo(sharedBranch), w.commitKeys(1), pushBranch))
	reconnect()
}

func (l *workload) planLoss(s *server, kind string) {
	lossCount := 1 + l.random.IntN(l.remainingCount-1)
	backupCount := lossCount + 1 + l.random.IntN(l.remainingCount-lossCount)
	s.backups = append(s.backups, s.disk.copyFiles())
	backup := drawElement(l.world, s.backups...)
	l.addAction(backupCount, func() {
		if kind == lossCopiedFiles {
			l.startFileCopy(s, func(copied disk) { backup = copied })
		} else if l.drawBool(0.8) {
			backup = s.disk.copyFiles()
		}
	})
	l.addAction(lossCount, func() {
		l.countEvent("fault: " + kind)
		s.backups = append(s.backups, backup)
		switch kind {
		case lossOldDisk, lossCopiedFiles:
			l.restoreServer(s, backup.copyFiles())
		case lossOldPacks:
			l.restoreServer(s, combineDisks(s.disk, backup))
		case lossDeletedPack:
			l.restoreServer(s, l.deletePack(s.disk.copyFiles()))
		case lossEmptyDisk:
			l.restoreServer(s, newDisk())
		case lossBitRot:
			s.hasHadBitRot = true
			l.restoreServer(s, l.corruptFiles(s))
		default:
			l.restoreServer(s, l.shortenPackFile(s.disk.copyFiles(), kind == lossMissingPack))
		}
	})
}

// combineDisks returns a copy of current that has the pack files of backup.
func combineDisks(current, backup disk) disk {
	combined, store := current.copyFiles(), current.findStore()
	maps.DeleteFunc(combined, func(name string, _ *file) bool {
		return path.Dir(name) == "packs" || strings.HasPrefix(name, store+"/packs/")
	})
	for name, f := range backup {
		// An emptied server has no store directory for them.
		if strings.HasPrefix(trimStore(name), "packs") && (store != "" || name == trimStore(name)) {
			combined[path.Join(store, trimStore(name))] = f.copyFile()
		}
	}
	return combined
}

// startFileCopy copies the files of s one at a time while it runs, as rsync or tar would. It lists each
// directory when it gets there, and passes the result to onFinish.
func (w *world) startFileCopy(s *server, onFinish func(disk)) {
	backup, pending := disk{}, []string{"."}
	maxGap := drawElement(w, 10*time.Millisecond, 100*time.Millisecond, time.Second)
	var copyNext func()
	copyNext = func() {
		name := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if f := s.disk[name]; f != nil {
			backup[name] = f.copyFile()
		}
		entries := s.disk.listDirectory(name)
		for _, index := range w.random.Perm(len(entries)) {
			pending = append(pending, path.Join(name, entries[index].Name))
		}
		if len(pending) == 0 {
			onFinish(backup)
		} else {
			w.scheduleEvent(w.drawDuration(time.Millisecond, maxGap), copyNext)
		}
	}
	copyNext()
}

// restoreServer gives s other contents: after some downtime, at once, or under its open connections.
func (w *world) restoreServer(s *server, contents disk) {
	if s.hasEverLostData {
		w.countEvent("fault: repeated loss")
	}
	for name, head := range s.auditor.getDurableHeads() {
		if isTag(name) && w.hasOnlyFullClones { // clones keep a saved tag even if every server reuses its name
			s.rivalTags = append(s.rivalTags, savedHead{name, head})
		}
	}
	contents = s.auditor.prepareRestore(contents)
	s.lostDisks = append(s.lostDisks, lostDisk{s.disk, w.processCount})
	bootCount := s.bootCount
	downtime := drawElement(w, 0, w.drawDuration(time.Millisecond, 4*time.Second))
	s.replaceDisk(contents, downtime)
	if downtime == 0 && w.drawBool(0.5) {
		// An append in progress continues in the replaced file, and is acknowledged.
		w.tracef("FAULT server%d keeps its connections", s.index)
		w.countEvent("fault: restore under open connections")
		s.bootCount = bootCount
	}
	if !w.hasIntactServer() {
		w.countEvent("fault: no server intact")
		w.history.exemptCount, w.history.lastExemptProcess = len(w.history.saved), w.processCount
	}
}

func (w *world) hasIntactServer() bool {
	return slices.ContainsFunc(w.servers, func(s *server) bool { return !s.hasLostData })
}

// listNonemptyFiles returns the paths of the files of d that have content and, in their store directory, one of prefixes.
func (d disk) listNonemptyFiles(prefixes ...string) []string {
	return slices.DeleteFunc(d.listPaths(), func(name string) bool {
		isPrefix := func(prefix string) bool { return strings.HasPrefix(trimStore(name), prefix) }
		return len(d[name].data) == 0 || !slices.ContainsFunc(prefixes, isPrefix)
	})
}

// corruptFiles returns the contents of s with a few changed ranges in the files that cannot be recomputed.
func (w *world) corruptFiles(s *server) disk {
	contents := s.disk.copyFiles()
	names := contents.listNonemptyFiles(s.auditor.listPrimaryPrefixes()...)
	for range min(1+w.random.IntN(3), len(names)) {
		name := drawElement(w, names...)
		data := contents[name].data
		offset := w.random.IntN(len(data))
		w.tracef("FAULT bit rot at %d of %s", offset, name)
		s.hasHadCorruptRecord = s.hasHadCorruptRecord || s.auditor.showsHeads(name)
		data[offset] ^= 1 << w.random.IntN(8)
		if w.drawBool(0.5) {
			clear(data[offset:min(offset+500, len(data))])
		}
	}
	return contents
}

// deletePack deletes both files of one pack, if there is any, and returns contents.
func (w *world) deletePack(contents disk) disk {
	if names := contents.listNonemptyFiles("packs/"); len(names) > 0 {
		stem, _, _ := strings.Cut(drawElement(w, names...), ".")
		w.tracef("FAULT pack %s is deleted", stem)
		delete(contents, stem+".data")
		delete(contents, stem+".index")
	}
	return contents
}

// shortenPackFile truncates or deletes one pack file, if there is any, and returns contents.
func (w *world) shortenPackFile(contents disk, isDeleted bool) disk {
	names := contents.listNonemptyFiles("packs/")
	if len(names) == 0 {
		return contents
	}
	name := drawElement(w, names...)
	f := contents[name]
	f.durableLength = w.random.IntN(len(f.data))
	f.data = f.data[:f.durableLength]
	w.tracef("FAULT %s is cut to %d bytes (deleted: %t)", name, f.durableLength, isDeleted)
	if isDeleted {
		delete(contents, name)
	}
	return contents
}

// lostDisk is the content of a server just before it lost data.
type lostDisk struct {
	disk disk
	// lastProcess is the number of the last process that had started by then.
	lastProcess int
}
