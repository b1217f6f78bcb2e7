package sim

import (
	"bytes"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/transport"
)

// server is a file server with its true bytes.
type server struct {
	world   *world
	index   int
	url     string
	disk    disk
	auditor *storeAuditor
	// holdsHead reports whether the durable bytes have a head. The textbook test replaces it.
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
	// hasLostData is set from a change of disk until the end of the repair.
	hasLostData, hasEverLostData bool
	// hasUntrackedLoss is set if a push cannot notice the loss: after bit rot, or a directed test's changes in place.
	hasUntrackedLoss bool
	// lastProcessBeforeLoss is the number of the last process that started before the last change of disk.
	lastProcessBeforeLoss int
	// clockSteps are those of the random faults, in order.
	clockSteps []clockStep
	// lastProcessBeforePowerLoss is the number of the last process that started before the last power loss.
	lastProcessBeforePowerLoss int
	powerLossTimes             []time.Time
	// lostDisks are the contents of disk before each loss.
	lostDisks []lostDisk
	// hasHadCorruptRecord is set if bit rot has changed a length record.
	hasHadBitRot, hasHadCorruptRecord bool
	// hasHadFailedSync stays set after an fsync has failed, and awaitsRemount until the next power loss.
	hasHadFailedSync, awaitsRemount bool
	// rivalTags are the contested tags that the server has accepted since it first lost data.
	rivalTags []savedHead
	// lockChanges are the changes of locks/ that a power loss can revert, oldest first.
	lockChanges []lockChange
	// backups are earlier contents of disk.
	backups []disk
}

func (w *world) addServer() *server {
	s := &server{
		world: w, index: len(w.servers), url: fmt.Sprintf("sim://server%d", len(w.servers)), disk: newDisk(),
		latency: 10 * time.Millisecond, syncLatency: 5 * time.Millisecond, capacity: math.MaxInt,
	}
	s.auditor = newStoreAuditor(s)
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
	if err := s.createParent(r); err != nil {
		return reply{err: err}
	}
	f := s.disk[r.path]
	switch {
	case r.operation == operationReplace:
		if len(r.data) > s.getFreeBytes() {
			return reply{err: transport.ErrNoSpace}
		}
		s.auditor.checkReplace(r)
		next := &file{data: bytes.Clone(r.data), durableLength: len(r.data), hasUnsyncedEntry: r.isUnsynced, isReplacement: true, replaced: f, replacerNumber: r.process.number}
		if result.err = s.disk.setEntry(r.path, next, s.getTime()); result.err == nil && !r.isUnsynced {
			s.disk.syncEntries(r.path)
		}
	case r.operation == operationMkdir && f != nil:
		if !r.isOnFile {
			result.err = fs.ErrExist
		}
	case r.operation == operationMkdir && s.getFreeBytes() == 0:
		result.err = transport.ErrNoSpace
	case r.operation == operationMkdir:
		result.err = s.disk.setEntry(r.path, &file{isDirectory: !r.isOnFile, hasUnsyncedEntry: r.isUnsynced}, s.getTime())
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
	case r.operation == operationTruncate:
		s.auditor.checkTruncate(r, r.length)
		size := int(r.length)
		f.data = append(f.data, make([]byte, max(size-len(f.data), 0))...)[:size]
		f.durableLength, f.modTime = min(f.durableLength, size), s.getTime()
	case f.isDirectory && len(s.disk.listDirectory(r.path)) > 0:
		result.err = fs.ErrExist
	default:
		s.auditor.checkTruncate(r, 0)
		result.err = s.disk.setEntry(r.path, nil, s.getTime())
	}
	if r.isWrite() && r.operation != operationMkdir && result.err == nil {
		s.auditor.checkOverwrite(r)
	}
	return result
}

// appendPiece adds the next byteCount bytes of an append to its file, without syncing them.
func (s *server) appendPiece(r *request, byteCount int) (err error) {
	if r.file == nil {
		r.bootCount = s.bootCount
		if err := s.createParent(r); err != nil {
			return err
		}
		if r.file = s.disk[r.path]; r.file == nil && r.mustExist {
			return fs.ErrNotExist
		} else if r.file == nil {
			r.file = &file{hasUnsyncedEntry: true}
			if err := s.disk.setEntry(r.path, r.file, s.getTime()); err != nil {
				return err
			}
		}
		r.initialSize, r.failedSyncCount = int64(len(r.file.data)), r.file.failedSyncCount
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
	if r.file.data = append(r.file.data, r.data[r.writtenCount:][:byteCount]...); !r.hasSetModTime || r.writtenCount > 0 {
		r.file.modTime = s.getTime()
	}
	r.writtenCount, r.endOffset = r.writtenCount+byteCount, len(r.file.data)
	s.auditor.checkAppend(r, byteCount)
	return err
}

// syncAppend makes a file durable up to the last byte of an append, and no further.
func (s *server) syncAppend(r *request) error {
	if r.bootCount != s.bootCount {
		return errConnectionReset
	}
	if r.failedSyncCount != r.file.failedSyncCount {
		return transport.ErrSyncFailed // Linux reports a writeback error to each handle that was open
	}
	r.file.durableLength = max(r.file.durableLength, min(r.endOffset, len(r.file.data)))
	if !r.skipsEntrySync || r.initialSize == 0 {
		if r.file.hasUnsyncedEntry = false; s.disk[r.path] == r.file {
			s.disk.syncEntries(r.path, r.durableDirectory)
		}
	}
	return nil
}

// getDurableHead returns the head that the ref name would have after a power loss.
func (s *server) getDurableHead(name string) object.Hash { return s.auditor.getDurableHead(name) }

// losePower restarts the server after downtime. random is the argument of disk.loseUnsynced.
func (s *server) losePower(random *rand.Rand, downtime time.Duration) {
	s.world.tracef("FAULT server%d loses power for %s", s.index, downtime)
	s.world.countEvent("fault: server power loss")
	s.bootCount, s.downUntil = s.bootCount+1, max(s.downUntil, s.world.getElapsed()+downtime)
	s.lastProcessBeforePowerLoss, s.powerLossTimes = s.world.processCount, append(s.powerLossTimes, time.Now())
	s.loseUnsyncedFiles(random)
	s.revertLockChanges(random)
	if s.disk.loseUnsynced(random) {
		s.world.countEvent("fault: unsynced bytes lost")
	}
	s.awaitsRemount = false
	s.auditor.restartAudit()
}

// replaceDisk restarts the server, after downtime, with other contents. A caller that passes s.disk itself then changes bytes in it.
func (s *server) replaceDisk(replacement disk, downtime time.Duration) {
	s.world.tracef("FAULT server%d is back in %s with another disk", s.index, downtime)
	s.hasLostData, s.hasEverLostData, s.awaitsRemount, s.lockChanges = true, true, false, nil
	s.hasUntrackedLoss = s.hasHadBitRot || reflect.ValueOf(replacement).Pointer() == reflect.ValueOf(s.disk).Pointer()
	s.lastProcessBeforeLoss = s.world.processCount
	s.auditor.setDisk(replacement)
	s.bootCount, s.downUntil = s.bootCount+1, max(s.downUntil, s.world.getElapsed()+downtime)
}
