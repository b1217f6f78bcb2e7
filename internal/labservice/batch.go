package labservice

import (
	"errors"
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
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

// scanAnnouncement is what the commits of a backlog have declared to max-push-size.
type scanAnnouncement struct {
	// commit is the last one of the backlog, and deferredBytes the part of the deferred bytes that it or an ancestor has declared.
	commit        bkv.Hash
	deferredBytes int64
	scans         []announcedScan
	// compressionSaving is the fraction of the backlog's bytes that the last measured batch did not store.
	compressionSaving float64
}

// announcedScan is a set of files that one scan has found, and that exceeds a batch.
type announcedScan struct {
	fileBytes, declaredBytes int64
	// pendingBytes are expected to take firstRatio each, like those of the scan's first batch. The others have taken storedBytes.
	pendingBytes, storedBytes int64
	firstRatio                float64
}

// addBatch returns the stored size of the whole scan, after a batch of byteCount bytes that have taken ratio each. That batch may have
// newer files, so its ratio says nothing about pendingBytes.
func (s *announcedScan) addBatch(byteCount int64, ratio float64) int64 {
	s.pendingBytes, s.storedBytes = max(s.pendingBytes-byteCount, 0), s.storedBytes+int64(float64(byteCount)*ratio)
	return min(s.storedBytes+int64(float64(s.pendingBytes)*s.firstRatio), s.fileBytes)
}

// batchShare counts the bytes of one class of the files of a batch.
type batchShare struct{ admittedBytes, skippedBytes, deferredBytes int64 }

type admittedFile struct {
	share     *batchShare
	byteCount int64
	isSkipped bool
}

// batch admits the files of one commit: up to a quarter of the size limit, or one larger file, and only what the disk has room for.
type batch struct {
	disk     *diskBudget
	previous backlog
	// isPaused defers the files of the backlog while the earlier batches are being saved.
	isPaused  bool
	startTime time.Time

	mutex sync.Mutex
	// usage and collectionEvents are measured for the first file.
	usage            *diskUsage
	collectionEvents int64
	admitted         map[uint64]admittedFile
	// retryShare has the files of previous.isRetried. The others have those that changed before and after previous.startTime.
	backlogShare, newShare, retryShare batchShare
	// deferredRetries holds the deferred files of retryShare.
	deferredRetries []uint64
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
		total = batchShare{total.admittedBytes + share.admittedBytes, total.skippedBytes + share.skippedBytes, total.deferredBytes + share.deferredBytes}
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
		b.admitted[pathHash] = admittedFile{share: file.share, byteCount: file.byteCount}
	}
	b.deferredRetries = nil
}

// reserveSpace implements bkv.ImportOptions.ReserveSpace.
func (b *batch) reserveSpace(path string, byteCount int64, changeTime time.Time) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pathHash := maphash.String(pathSeed, path)
	if b.usage == nil {
		b.collectionEvents, b.usage, b.admitted = b.disk.collectionEvents.Load(), new(b.disk.measureUsage()), map[uint64]admittedFile{}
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
	isFull := (share.admittedBytes > 0 && share.admittedBytes+byteCount > b.getMaxShare()) || (b.isPaused && share != &b.newShare) || isRetried
	if reservedBytes := b.disk.reservedBytes.Add(byteCount); isFull || reservedBytes > room {
		b.disk.reservedBytes.Add(-byteCount)
		if share.deferredBytes += byteCount; hasFailed {
			b.deferredRetries = append(b.deferredRetries, pathHash)
		}
		return bkv.ErrBatchFull
	}
	share.admittedBytes += byteCount
	b.admitted[pathHash] = admittedFile{share: share, byteCount: byteCount}
	return nil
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

// isCommitting reports whether share has committed an eighth of a full one. Otherwise its deferred files may all fail, and a later batch
// announces them.
func (b *batch) isCommitting(share *batchShare) bool {
	return b.usage != nil && share.admittedBytes-share.skippedBytes > max(min(b.getMaxShare(), b.usage.getImportRoom()), 0)/8
}

// announceScan adds to message the estimated stored size of the files that this scan has found, if those exceed the batch. The push of
// the first batch is then refused whenever that of one commit for the whole scan would be. A later batch declares any growth of that estimate.
func (b *batch) announceScan(message string) string {
	total, next := b.sumShares(), b.previous.announcement
	defer func() { b.announcement = next }()
	var expectedBytes int64
	for _, share := range b.listShares() {
		if b.isCommitting(share) {
			expectedBytes += share.deferredBytes
		}
	}
	backlogBytes := total.admittedBytes
	if b.newShare.deferredBytes == 0 { // otherwise the newer files join the backlog
		backlogBytes -= b.newShare.admittedBytes
	}
	if backlogBytes > 0 && (expectedBytes > 0 || len(next.scans) > 0) {
		growth := b.disk.Repository.MeasureSize() - b.usage.cloneSize
		if events := b.disk.collectionEvents.Load(); events == b.collectionEvents && events%2 == 0 && growth > 0 {
			next.compressionSaving = max(1-float64(growth)/float64(backlogBytes), 0)
		}
	}
	ratio := 1 - next.compressionSaving
	next.scans = slices.Clone(next.scans)
	for index := range next.scans {
		scan := &next.scans[index]
		if size := scan.addBatch(backlogBytes, ratio); size > scan.declaredBytes {
			message = object.AppendScanGrowth(message, object.ScanGrowth{DeclaredBytes: scan.declaredBytes, EstimatedBytes: size})
			scan.declaredBytes = size
		}
	}
	if expectedBytes <= next.deferredBytes {
		return message
	}
	foundBytes := total.admittedBytes - total.skippedBytes + expectedBytes - next.deferredBytes
	found := announcedScan{fileBytes: foundBytes, pendingBytes: foundBytes, firstRatio: ratio}
	found.declaredBytes = found.addBatch(total.admittedBytes-total.skippedBytes, ratio)
	next.deferredBytes, next.scans = expectedBytes, append(next.scans, found)
	return object.AppendScanSize(message, found.declaredBytes)
}

// recordCommit ends a pass, which has made commit unless that is zero.
func (b *batch) recordCommit(commit bkv.Hash) {
	if !commit.IsZero() {
		b.previous.announcement = b.announcement
		b.previous.announcement.commit = commit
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
	if next.announcement.deferredBytes = min(next.announcement.deferredBytes, pendingBytes); pendingBytes == 0 {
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
