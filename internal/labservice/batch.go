package labservice

import (
	"errors"
	"hash/maphash"
	"math"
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
	// admitted holds the hashes of the paths of the last batch. One that returns unchanged has failed, and must not fill every batch.
	admitted map[uint64]bool
	// announcedBytes is the part of the deferred bytes that announcingCommit has declared to max-push-size.
	announcedBytes   int64
	announcingCommit bkv.Hash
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
	admitted         map[uint64]bool
	// backlogShare and newShare count the bytes of the files that changed before and after previous.startTime.
	backlogShare, newShare       int64
	admittedBytes, deferredBytes int64
	hasDeferredNewFile           bool
	// missingBytes is the least that a refused file lacks.
	missingBytes int64
}

// reserveSpace implements bkv.ImportOptions.ReserveSpace.
func (b *batch) reserveSpace(path string, byteCount int64, changeTime time.Time) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pathHash := maphash.String(pathSeed, path)
	if b.usage == nil {
		b.collectionEvents, b.usage, b.admitted = b.disk.collectionEvents.Load(), new(b.disk.measureUsage()), map[uint64]bool{}
	} else if b.admitted[pathHash] {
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
	maxShare, isNew := int64(math.MaxInt64), !changeTime.Before(b.previous.startTime)
	if b.usage.sizeLimit > 0 {
		maxShare = b.usage.sizeLimit / 4
	}
	share := &b.backlogShare
	if isNew {
		share = &b.newShare
	} else if b.previous.admitted[pathHash] {
		share = new(int64)
	}
	isFull := (*share > 0 && *share+byteCount > maxShare) || (b.isPaused && share == &b.backlogShare)
	if reservedBytes := b.disk.reservedBytes.Add(byteCount); isFull || reservedBytes > room {
		b.disk.reservedBytes.Add(-byteCount)
		b.deferredBytes, b.hasDeferredNewFile = b.deferredBytes+byteCount, b.hasDeferredNewFile || isNew
		return bkv.ErrBatchFull
	}
	*share, b.admittedBytes, b.admitted[pathHash] = *share+byteCount, b.admittedBytes+byteCount, true
	return nil
}

// announceScan adds to message the stored size of the files that this scan has found, if those exceed the batch. The push of the first
// batch is then refused whenever that of one commit for the whole scan would be.
func (b *batch) announceScan(message string) string {
	foundBytes := b.admittedBytes + b.deferredBytes - b.previous.announcedBytes
	if b.deferredBytes == 0 || foundBytes <= b.admittedBytes {
		return message
	}
	storedBytes := b.disk.Repository.MeasureSize() - b.usage.cloneSize
	if events := b.disk.collectionEvents.Load(); events == b.collectionEvents && events%2 == 0 && storedBytes > 0 && storedBytes < b.admittedBytes {
		foundBytes = int64(float64(foundBytes) * float64(storedBytes) / float64(b.admittedBytes))
	}
	return object.AppendScanSize(message, foundBytes)
}

// finish releases the space of b, which has made commit unless that is zero.
func (b *batch) finish(commit bkv.Hash) backlog {
	b.disk.reservedBytes.Add(-b.admittedBytes)
	if b.missingBytes > 0 {
		b.disk.missingBytes.Store(b.missingBytes)
	}
	if b.deferredBytes == 0 {
		return backlog{}
	}
	next := b.previous
	if next.admitted, next.announcedBytes = b.admitted, min(next.announcedBytes, b.deferredBytes); !commit.IsZero() {
		next.announcedBytes, next.announcingCommit = b.deferredBytes, commit
	}
	if !b.isPaused {
		next.batchTime = time.Now()
	}
	if b.hasDeferredNewFile {
		next.startTime = b.startTime
	}
	return next
}
