package sim

import (
	"bytes"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/transport"
)

// server is a file server with its true bytes.
type server struct {
	world *world
	index int
	url   string
	disk  disk
	// auditor, if not nil, checks each change of disk.
	auditor *auditor
	// holdsHead reports whether the durable bytes have a head. It depends on the layout.
	holdsHead func(savedHead) bool

	// isSerial makes the server behave like OpenSSH. Clients then also probe it.
	isSerial             bool
	latency, syncLatency time.Duration
	capacity             int
	clockOffset          time.Duration
	clockResolution      time.Duration
	// downUntil is the elapsed time up to which connections are refused.
	downUntil time.Duration
	// hungUntil is the elapsed time up to which file operations block, while logins succeed.
	hungUntil time.Duration
	// bootCount increases with each power loss and each change of disk.
	bootCount int
	// hasLostData is set from a change of disk until the end of the repair. The auditor stays nil.
	hasLostData bool
	// hasUntrackedLoss is set if a push cannot notice the loss: after bit rot, or a directed test's own changes.
	hasUntrackedLoss bool
	// lastProcessBeforeLoss is the number of the last process that started before the last change of disk, and
	// restoredRecordLength is the length of the record just after that change.
	lastProcessBeforeLoss int
	restoredRecordLength  int64
	// lastProcessBeforePowerLoss is the number of the last process that started before the last power loss.
	lastProcessBeforePowerLoss int
	// lostDisks are the contents of disk before each loss.
	lostDisks []lostDisk
	// hasHadCorruptRecord is set if bit rot has changed the length record, whose replay may then differ from its checkpoints.
	hasHadBitRot, hasHadCorruptRecord bool
	// recordBeforeRemount, if not nil, is the length record up to the end of an append whose fsync has failed.
	recordBeforeRemount []byte
	// zeroedAppend, if not nil, is an append whose bytes clients read as zeros. disk keeps them for the auditor, which
	// reads no entry copies.
	zeroedAppend *request
	// replayed caches the replay of replayedRecord while there is no auditor.
	replayed       *logState
	replayedRecord []byte
	// rivalTags are the contested tags that the server has accepted since it first lost data.
	rivalTags []savedHead
	// lockChanges are the changes of locks/ that a power loss can revert, oldest first.
	lockChanges []lockChange
	// uploads are the appends to data files that have been sent.
	uploads []*request
	// backups are earlier contents of disk.
	backups []disk
	// unauditedAppends are the appends to data files whose objects the history may lack.
	unauditedAppends [][]byte
}

func (w *world) addServer() *server {
	s := &server{
		world: w, index: len(w.servers), url: fmt.Sprintf("sim://server%d", len(w.servers)), disk: newDisk(),
		latency: 10 * time.Millisecond, syncLatency: 5 * time.Millisecond, capacity: math.MaxInt,
	}
	s.auditor = newAuditor(s)
	s.holdsHead = func(head savedHead) bool { return w.history.includesHead(s.getDurableHead(head.name), head) }
	w.servers = append(w.servers, s)
	return s
}

func (s *server) getTime() time.Time {
	return time.Now().Add(s.clockOffset).Truncate(s.clockResolution)
}

func (s *server) isDown() bool { return s.world.getElapsed() < s.downUntil }

// getRemainingHang returns the time until the disk responds again, which is positive only while it hangs.
func (s *server) getRemainingHang() time.Duration { return s.hungUntil - s.world.getElapsed() }

func (s *server) getFreeBytes() int {
	if s.capacity == math.MaxInt {
		return math.MaxInt
	}
	return max(s.capacity-s.disk.getUsedBytes(), 0)
}

// applyRequest performs any operation but an append.
func (s *server) applyRequest(r *request) (result reply) {
	s.recordLockChange(r)
	f := s.disk[r.path]
	switch {
	case r.operation == operationReplace:
		if len(r.data) > s.getFreeBytes() {
			return reply{err: transport.ErrNoSpace}
		}
		s.auditor.checkReplace(r)
		result.err = s.disk.setEntry(r.path, &file{data: bytes.Clone(r.data), durableLength: len(r.data)}, s.getTime())
	case r.operation == operationMkdir && f != nil:
		if !r.isOnFile {
			result.err = fs.ErrExist
		}
	case r.operation == operationMkdir && s.getFreeBytes() == 0:
		result.err = transport.ErrNoSpace
	case r.operation == operationMkdir:
		result.err = s.disk.setEntry(r.path, &file{isDirectory: !r.isOnFile}, s.getTime())
	case f == nil:
		result.err = fs.ErrNotExist
	case r.operation == operationStat:
		result.entries = []transport.FileInfo{s.disk.getInfo(r.path)}
	case r.operation == operationList:
		entries := s.disk.listDirectory(r.path)
		s.world.random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		result.entries = entries
	case r.operation == operationRead:
		rest := f.data[min(r.offset, int64(len(f.data))):]
		result.data = bytes.Clone(rest[:min(r.length, int64(len(rest)))])
		s.clearZeroedRange(f, r.offset, result.data)
	case r.operation == operationTruncate:
		s.auditor.checkTruncate(r, r.length)
		s.recordLateTruncate(r)
		size := int(r.length)
		f.data = append(f.data, make([]byte, max(size-len(f.data), 0))...)[:size]
		f.durableLength, f.modTime = min(f.durableLength, size), s.getTime()
	case f.isDirectory && len(s.disk.listDirectory(r.path)) > 0:
		result.err = fs.ErrExist
	default:
		s.auditor.checkTruncate(r, 0)
		s.recordLateTruncate(r)
		result.err = s.disk.setEntry(r.path, nil, s.getTime())
	}
	return result
}

// appendPiece adds the next byteCount bytes of an append to its file, without syncing them.
func (s *server) appendPiece(r *request, byteCount int) (err error) {
	if r.file == nil {
		r.bootCount = s.bootCount
		if r.file = s.disk[r.path]; r.file == nil && r.mustExist {
			return fs.ErrNotExist
		} else if r.file == nil {
			r.file = &file{hasUnsyncedEntry: true}
			if err := s.disk.setEntry(r.path, r.file, s.getTime()); err != nil {
				return err
			}
		}
		r.initialSize = int64(len(r.file.data))
	}
	if r.bootCount != s.bootCount {
		return errConnectionReset
	}
	if freeBytes := s.getFreeBytes(); byteCount > freeBytes {
		byteCount, err = freeBytes, transport.ErrNoSpace
	}
	s.world.tracef("  %s: %d bytes land at %d", r, byteCount, len(r.file.data))
	if r.writtenCount > 0 && r.endOffset != len(r.file.data) {
		s.world.countEvent("fault: interleaved append")
	}
	r.file.data, r.file.modTime = append(r.file.data, r.data[r.writtenCount:][:byteCount]...), s.getTime()
	r.writtenCount, r.endOffset = r.writtenCount+byteCount, len(r.file.data)
	if strings.HasSuffix(r.path, ".data") {
		s.unauditedAppends = append(s.unauditedAppends, r.data)
		s.recordObjects()
	}
	if r.path == lengthsPath {
		s.auditor.checkNewRecords()
		s.recordEntries(r, len(r.file.data)-byteCount)
		s.world.recordFences()
	}
	return err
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
			if outcome == lengthlog.Accepted && strings.HasPrefix(update.Name, lengthlog.TagPrefix+disputedTag) {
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

// syncAppend makes a file durable up to the last byte of an append, and no further.
func (s *server) syncAppend(r *request) error {
	if r.bootCount != s.bootCount {
		return errConnectionReset
	}
	r.file.durableLength = max(r.file.durableLength, min(r.endOffset, len(r.file.data)))
	if !r.skipsEntrySync || r.initialSize == 0 {
		r.file.hasUnsyncedEntry = false
	}
	return nil
}

// getDurableHead returns the head that the ref name would have after a power loss.
func (s *server) getDurableHead(name string) object.Hash { return s.getDurableRefs()[name].Head }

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

// losePower restarts the server after downtime. random is the argument of disk.loseUnsynced.
func (s *server) losePower(random *rand.Rand, downtime time.Duration) {
	s.world.tracef("FAULT server%d loses power for %s", s.index, downtime)
	s.world.countEvent("fault: server power loss")
	s.bootCount, s.downUntil = s.bootCount+1, max(s.downUntil, s.world.getElapsed()+downtime)
	s.lastProcessBeforePowerLoss = s.world.processCount
	s.loseUnsyncedFiles(random)
	s.revertLockChanges(random)
	if s.disk.loseUnsynced(random) {
		s.world.countEvent("fault: unsynced bytes lost")
	}
	s.auditor.restartAudit()
	s.world.recordFences()
}

// replaceDisk restarts the server, after downtime, with other contents.
func (s *server) replaceDisk(replacement disk, downtime time.Duration) {
	s.world.tracef("FAULT server%d is back in %s with another disk", s.index, downtime)
	s.world.checkReplayedMoves()
	s.disk, s.hasLostData, s.auditor = replacement, true, nil
	s.hasUntrackedLoss, s.lockChanges = true, nil
	s.lastProcessBeforeLoss, s.restoredRecordLength = s.world.processCount, int64(len(replacement.getData(lengthsPath)))
	s.recordObjects()
	s.world.recordFences()
	s.world.recordExposedGroups()
	s.bootCount, s.downUntil = s.bootCount+1, max(s.downUntil, s.world.getElapsed()+downtime)
}
