package labservice

import (
	"errors"
	"hash/maphash"
	"math"
	"sync"
	"time"

	"github.com/cuvela/bkv"
)

// fileOverhead covers the tree entries, the records and the index entries of one file.
const fileOverhead = 512

var (
	errNoSpace = errors.New("it does not fit on the disk of the clone, beside the room for a collection; free space there, or exclude it")
	pathSeed   = maphash.MakeSeed()
)

// backlog is what one batch leaves to the next.
type backlog struct {
	// startTime is zero unless files are deferred. Those that change later have a share of their own in each batch, so that no log waits.
	startTime time.Time
	// batchTime is the end of the last batch that was not paused.
	batchTime time.Time
	// isProgressing is set if files are deferred, unless the next batch would only repeat failures.
	isProgressing bool
	// isRetried has the hash of the path of each file that was stored and then skipped, as a conflict is. Such files are retried in
	// rounds, in a share of their own. The value is set once the current round has retried the file.
	isRetried    map[uint64]bool
	announcement scanAnnouncement
}

// batchShare counts the bytes of one class of the files of a batch.
type batchShare struct {
	admittedBytes, skippedBytes, deferredBytes int64
	// smallBytes is the part of admittedBytes in files of up to half a share. A share also takes one larger file.
	smallBytes   int64
	hasLargeFile bool
}

type admittedFile struct {
	share *batchShare
	// byteCount is reserved for the file, and storedBytes is what it has added to the clone.
	byteCount, storedBytes int64
	// isCommitted is set once an earlier pass has committed it.
	isSkipped, isCommitted bool
}

// batch admits the files of one commit: up to a quarter of the size limit, and one large file, and only what the disk has room for.
type batch struct {
	disk     *diskBudget
	previous backlog
	// isPaused defers the files of the backlog while the earlier batches are being saved.
	isPaused  bool
	startTime time.Time
	// priorityPath is the hash of a path that newShare admits even if it is full. Files that change in every interval never join the
	// backlog, so the deferred ones get that priority in turn, by their hashes. nextPriorityPath is the next one, or else priorityPath.
	priorityPath, nextPriorityPath uint64

	mutex sync.Mutex
	// usage is measured for the first file.
	usage    *diskUsage
	admitted map[uint64]admittedFile
	// retryShare has the files of previous.isRetried. The others have those that changed before and after previous.startTime.
	backlogShare, newShare, retryShare batchShare
	// deferredRetries holds the deferred files of retryShare.
	deferredRetries []uint64
	// deferredFiles has an element for each scan of previous.announcement, and one for the files that this pass has found.
	deferredFiles [][]deferredFile
	// announcement is the result of announceScan, which applies if the pass commits.
	announcement scanAnnouncement
	// missingBytes is the least that a refused file lacks.
	missingBytes int64
}

func (b *batch) listShares() []*batchShare {
	return []*batchShare{&b.backlogShare, &b.newShare, &b.retryShare}
}

func (b *batch) sumShares() (total batchShare) {
	for _, share := range b.listShares() {
		total.admittedBytes, total.deferredBytes = total.admittedBytes+share.admittedBytes, total.deferredBytes+share.deferredBytes
	}
	return total
}

func (b *batch) getMaxShare() int64 {
	if b.usage.sizeLimit > 0 {
		return b.usage.sizeLimit / 4
	}
	return math.MaxInt64
}

// startPass forgets which files an earlier pass over the directory has deferred or skipped.
func (b *batch) startPass() {
	for _, share := range b.listShares() {
		share.skippedBytes, share.deferredBytes = 0, 0
	}
	for pathHash, file := range b.admitted {
		file.isSkipped = false
		b.admitted[pathHash] = file
	}
	b.deferredRetries, b.deferredFiles = nil, make([][]deferredFile, len(b.previous.announcement.scans)+1)
}

// reserveSpace implements bkv.ImportOptions.ReserveSpace.
func (b *batch) reserveSpace(path string, byteCount int64, changeTime time.Time) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pathHash := maphash.String(pathSeed, path)
	if b.usage == nil {
		b.usage, b.admitted = new(b.disk.measureUsage()), map[uint64]admittedFile{}
	} else if _, isAdmitted := b.admitted[pathHash]; isAdmitted {
		return nil
	}
	byteCount += fileOverhead
	room := b.usage.getImportRoom()
	if byteCount > room {
		if b.missingBytes == 0 || byteCount-room < b.missingBytes {
			b.missingBytes = byteCount - room
		}
		return errNoSpace
	}
	share := &b.backlogShare
	isRetried, hasFailed := b.previous.isRetried[pathHash]
	if hasFailed {
		share = &b.retryShare
	} else if !changeTime.Before(b.previous.startTime) {
		share = &b.newShare
	}
	isLarge, hasPriority := byteCount > b.getMaxShare()/2, share == &b.newShare && pathHash == b.priorityPath
	isFull := (isLarge && share.hasLargeFile) || (!isLarge && share.smallBytes+byteCount > b.getMaxShare())
	isFull = (isFull && !hasPriority) || (b.isPaused && share != &b.newShare) || isRetried
	if reservedBytes := b.disk.reservedBytes.Add(byteCount); isFull || reservedBytes > room {
		b.disk.reservedBytes.Add(-byteCount)
		b.addDeferredFile(pathHash, byteCount)
		if share.deferredBytes += byteCount; hasFailed {
			b.deferredRetries = append(b.deferredRetries, pathHash)
		} else if share == &b.newShare && pathHash-b.priorityPath-1 < b.nextPriorityPath-b.priorityPath-1 { // the subtractions wrap around
			b.nextPriorityPath = pathHash
		}
		return bkv.ErrBatchFull
	}
	if share.admittedBytes += byteCount; isLarge {
		share.hasLargeFile = true
	} else {
		share.smallBytes += byteCount
	}
	b.admitted[pathHash] = admittedFile{share: share, byteCount: byteCount}
	return nil
}

// addStoredBytes implements bkv.ImportOptions.AddStoredBytes.
func (b *batch) addStoredBytes(path string, byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pathHash := maphash.String(pathSeed, path)
	if file, isAdmitted := b.admitted[pathHash]; isAdmitted {
		file.storedBytes += byteCount
		b.admitted[pathHash] = file
	}
}

// addSkippedFile implements bkv.ImportOptions.ReportSkipped.
func (b *batch) addSkippedFile(path string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pathHash := maphash.String(pathSeed, path)
	if file, isAdmitted := b.admitted[pathHash]; isAdmitted && !file.isSkipped {
		file.share.skippedBytes += file.byteCount
		file.isSkipped = true
		b.admitted[pathHash] = file
	}
}

// finish releases the space of b.
func (b *batch) finish() backlog {
	total := b.sumShares()
	b.disk.reservedBytes.Add(-total.admittedBytes)
	if b.missingBytes > 0 {
		b.disk.missingBytes.Store(b.missingBytes)
	}
	if total.deferredBytes == 0 {
		return backlog{isRetried: b.listFailedFiles()}
	}
	next, pendingBytes := b.previous, total.deferredBytes
	if !b.isPaused && b.retryShare.admittedBytes == b.retryShare.skippedBytes {
		pendingBytes -= b.retryShare.deferredBytes
	}
	next.isRetried, next.isProgressing = b.listFailedFiles(), pendingBytes > 0
	if pendingBytes == 0 {
		next.announcement = scanAnnouncement{}
	}
	if !b.isPaused {
		next.batchTime = time.Now()
	}
	if b.newShare.deferredBytes > 0 || next.startTime.IsZero() {
		next.startTime = b.startTime
	}
	return next
}

// listFailedFiles returns the next backlog.isRetried. A round ends once no file waits for its attempt.
func (b *batch) listFailedFiles() map[uint64]bool {
	isRetried, isRoundOpen := map[uint64]bool{}, false
	for _, pathHash := range b.deferredRetries {
		isRoundOpen = isRoundOpen || !b.previous.isRetried[pathHash]
	}
	for _, pathHash := range b.deferredRetries {
		isRetried[pathHash] = isRoundOpen && b.previous.isRetried[pathHash]
	}
	for pathHash, file := range b.admitted {
		if file.isSkipped {
			isRetried[pathHash] = isRoundOpen
		}
	}
	return isRetried
}
