package sim

import (
	"bytes"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/transport"
)

// syncFailure is one failed fsync. Its bytes stay readable until the remount, which leaves zeros in their place.
type syncFailure struct {
	*world
	server *server
	// remainingCount is the number of appends up to the one that fails, and includesPacks makes those to packs count.
	remainingCount int
	includesPacks  bool
	// isReplyLost needs a serial server. Any other one refuses every write after the failure, as bkv-fileserver does.
	isReplyLost bool

	failed *request
	// nextWriter is the process whose append follows the failed one in its file.
	nextWriter *process
}

// runFailedSyncSchedule runs random commands across a failed fsync and the remount, without other faults.
func runFailedSyncSchedule(w *world) {
	w.setUpSchedule()
	for _, c := range w.clients {
		c.isFirstRelease = false // earlier releases do not know the marker of the failure
		w.runCommand(c, "commit, sync", w.commitKeys(1), syncBranch)
	}
	w.runUntilIdle()
	s := drawElement(w, w.servers...)
	s.isSerial = w.drawBool(0.75)
	f := &syncFailure{world: w, server: s, remainingCount: 1 + w.random.IntN(12), includesPacks: w.drawBool(0.2)}
	f.isReplyLost = s.isSerial && w.drawBool(0.4)
	w.interceptSync, w.intercept = f.interceptSync, f.interceptWrite
	for f.failed == nil {
		f.runCommands(true)
	}
	isRecorded := f.failed.path == lengthsPath && !f.isReplyLost
	for range 2 + w.random.IntN(3) {
		for _, p := range f.runCommands(false) {
			w.require(!isRecorded || (p.status != bkv.PushSaved && p.status != bkv.PushUpToDate),
				"I4: %s is saved on server%d, which has not been remounted since an fsync failed", p.name, s.index)
		}
	}
	w.interceptSync, w.intercept = nil, nil
	f.remountDisk()
	if s.hasLostData {
		w.repairManually()
	}
	w.checkRecovery()
}

// runCommands runs some commands at once, and returns their processes. A repair, which must not start between the
// failure and the remount, runs alone.
func (f *syncFailure) runCommands(mayRepair bool) (processes []*process) {
	defer f.runUntilIdle()
	if mayRepair && f.drawBool(0.15) {
		return []*process{f.startCommand(drawElement(f.world, f.clients...), "repair", repairRemote(f.drawBool(0.5)))}
	}
	for _, index := range f.random.Perm(len(f.clients))[:1+f.random.IntN(len(f.clients))] {
		c, branch := f.clients[index], drawElement(f.world, sharedBranch, f.clients[index].branch)
		steps := drawElement(f.world,
			[]step{switchTo(branch), f.commitKeys(drawElement(f.world, 1, 20)), pushBranch},
			[]step{switchTo(branch), f.commitKeys(1), syncBranch},
			[]step{runCompleteUpkeep}, []step{runUpkeepStep})
		processes = append(processes, f.startCommand(c, "command on "+branch, steps...))
	}
	return processes
}

func (f *syncFailure) refusesWrite(r *request) bool {
	return f.failed != nil && r.server == f.server && !r.server.isSerial && r.isWrite()
}

func (f *syncFailure) interceptWrite(r *request) bool {
	if f.refusesWrite(r) {
		f.sendReply(r, delivery{}, reply{err: transport.ErrSyncFailed})
	}
	return f.refusesWrite(r)
}

func (f *syncFailure) interceptSync(r *request) bool {
	s := f.server
	if f.failed != nil {
		if r.file == f.failed.file && r.initialSize == int64(f.failed.endOffset) {
			f.nextWriter = r.process
		}
		return f.interceptWrite(r)
	}
	if _, isPack := parsePackPath(r.path); r.server != s || (r.path != lengthsPath && (!isPack || !f.includesPacks)) {
		return false
	}
	if f.remainingCount--; f.remainingCount > 0 || r.ctx.Err() != nil || len(r.data) == 0 {
		return false
	}
	f.failed = r
	f.tracef("FAULT the fsync of %s fails (reply lost: %t)", r, f.isReplyLost)
	f.countEvent(map[bool]string{false: "fault: failed fsync", true: "fault: failed fsync with a lost reply"}[f.isReplyLost])
	if !s.isSerial || (r.path == lengthsPath && !f.isReplyLost) {
		s.auditor, s.hasLostData, s.hasEverLostData, s.hasUntrackedLoss = nil, true, true, true
		s.recordObjects()
	}
	f.sendReply(r, delivery{isReplyLost: f.isReplyLost}, reply{err: transport.ErrSyncFailed})
	return true
}

// remountDisk replaces the bytes of the failed append by zeros. After a lost reply that must lose nothing, unless
// the writer has given up before its repetition (KB14).
func (f *syncFailure) remountDisk() {
	s, r := f.server, f.failed
	f.tracef("FAULT server%d is remounted", s.index)
	end := min(r.endOffset, len(r.file.data)) // a rollback may have truncated a pack
	isOvertaken := f.nextWriter != r.process || bytes.Index(r.file.data[end:], r.data) > 0
	needsEntryCopy := false
	if r.path == lengthsPath {
		s.recordBeforeRemount = bytes.Clone(r.file.data[:end])
		// In an append of several entries, each separates another from its repetition.
		entryCount := len(newLogState().applyPrefix(r.file.data[:r.initialSize]).extendTo(s.recordBeforeRemount))
		needsEntryCopy = !s.hasLostData && (isOvertaken || entryCount > 1) && bytes.Contains(r.file.data[end:], r.data)
	}
	if needsEntryCopy {
		s.zeroedAppend = r
	} else if int(r.initialSize) < end {
		clear(r.file.data[r.initialSize:end])
	}
	if needsEntryCopy {
		f.countEvent("recovery: entry copy read")
		f.checkRepairedServer(s)
	}
	if s.hasLostData || (r.path == lengthsPath && isOvertaken && !needsEntryCopy) {
		s.hasHadBitRot, s.hasHadCorruptRecord = true, r.path == lengthsPath
		f.restoreServer(s, s.disk.copyFiles())
		f.runFor(s.downUntil - f.getElapsed())
		return
	}
	f.countEvent("recovery: failed fsync without a loss")
	s.losePower(f.random, time.Millisecond) // the auditor checks the whole record again
	f.checkSavedHeads()
	if needsEntryCopy && isOvertaken {
		f.runFor(s.downUntil - f.getElapsed())
		for _, c := range f.listClones() {
			f.runCommand(c, "commit, sync", f.commitKeys(1), syncBranch)
		}
		f.runUntilIdle()
		f.repairManually()
	}
}

// clearZeroedRange zeroes the bytes of s.zeroedAppend in data, which was read from source at offset.
func (s *server) clearZeroedRange(source *file, offset int64, data []byte) {
	if r := s.zeroedAppend; r != nil && r.file == source {
		if start, end := max(r.initialSize-offset, 0), min(int64(r.endOffset)-offset, int64(len(data))); start < end {
			clear(data[start:end])
		}
	}
}
