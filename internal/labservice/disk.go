package labservice

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/vfs"
)

// minDiskReserve is left free, with a sixteenth of the clone up to maxIndexReserve, for its index, its commits and the state of the jobs.
const minDiskReserve, maxIndexReserve = 1 << 20, 256 << 20

// readSpace is replaced by the tests of a small disk.
var readSpace = vfs.ReadSpace

// diskBudget divides the disk of the clone between the imports and the collection. It is safe for concurrent use.
type diskBudget struct {
	*generation
	// reservedBytes is what the running imports may still write.
	reservedBytes atomic.Int64
	// missingBytes is what a collection must free so that a file fits, or 0.
	missingBytes atomic.Int64

	// mutex is held during a collection. lastErr is the failure of the last one, which limitSize does not repeat before retryTime.
	mutex     sync.Mutex
	lastErr   error
	retryTime time.Time
}

// diskUsage is one measurement, in bytes.
type diskUsage struct {
	cloneSize, freeBytes int64
	// sizeLimit is max-size, or half of what the clone could occupy if that is less. It is 0 without max-size.
	sizeLimit int64
}

func (d *diskBudget) readFreeBytes() int64 {
	if freeBytes, totalBytes := readSpace(getStorePath(d.Repository.Directory(), "")); totalBytes > 0 {
		return freeBytes
	}
	return math.MaxInt64 / 4
}

func (d *diskBudget) measureUsage() diskUsage {
	usage := diskUsage{cloneSize: d.Repository.MeasureSize(), freeBytes: d.readFreeBytes()}
	usage.sizeLimit = min(d.config.maxSize, (usage.cloneSize+usage.freeBytes)/2)
	return usage
}

// getImportRoom returns what imports may add. The rest lets a collection copy what it keeps, without which it frees nothing.
func (u diskUsage) getImportRoom() int64 {
	return u.freeBytes - minDiskReserve - min(u.cloneSize/16, maxIndexReserve) - u.sizeLimit/2
}

// newDownloadLimit returns a bkv.ExportOptions.GetFreeSpace. An export may take half of what the imports leave, and half of the
// free space in any case, so that a small one is not refused.
func (d *diskBudget) newDownloadLimit() func() int64 {
	getReserve := sync.OnceValue(func() int64 {
		usage := d.measureUsage()
		return (min(usage.freeBytes-usage.getImportRoom(), usage.freeBytes) + minDiskReserve) / 2
	})
	return func() int64 { return d.readFreeBytes() - getReserve() }
}

// needsCollection leaves an eighth of sizeLimit for the imports during the collection.
func (u diskUsage) needsCollection() bool {
	return u.sizeLimit > 0 && u.cloneSize > u.sizeLimit-u.sizeLimit/8
}

// errOverLimit usually ends by itself, once the watcher has saved its commits.
var errOverLimit = failure.Errorf(errTemporary, "the clone exceeds max-size, and its unsaved data, commits and current lists of keys cannot be freed")

// limitSize is the job of max-size.
func (d *diskBudget) limitSize(ctx context.Context) runResult {
	return runResult{err: d.collectIfNeeded(ctx, false), delay: min(minScanDelay, d.Interval)}
}

// collectIfNeeded collects down to five eighths of the limit, since each collection reads the whole history. It returns the failure
// of the last collection while another is needed.
func (d *diskBudget) collectIfNeeded(ctx context.Context, ignoresRetryTime bool) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	usage, startTime := d.measureUsage(), time.Now()
	targetSize := min(usage.sizeLimit-3*usage.sizeLimit/8, usage.freeBytes-usage.freeBytes/4)
	missingBytes := d.missingBytes.Swap(0)
	if missingBytes > 0 && missingBytes < usage.cloneSize {
		targetSize = min(targetSize, usage.cloneSize-missingBytes)
	} else if !usage.needsCollection() {
		d.lastErr = nil
		return nil
	}
	if !ignoresRetryTime && !startTime.After(d.retryTime) {
		return d.lastErr
	}
	result, err := d.Repository.CollectGarbage(ctx, bkv.GCOptions{MaxSize: max(targetSize, 1)})
	if result.FreedBytes > 0 {
		d.Logger.Info("collected", "freed_bytes", result.FreedBytes, "size", result.Size, "unreachable_count", result.UnreachableCount,
			"evicted_count", result.EvictedCount, "duration_seconds", time.Since(startTime).Round(time.Millisecond).Seconds())
	}
	if d.lastErr = err; err == nil && result.Size > d.config.maxSize {
		d.lastErr = errOverLimit
	}
	if usage.cloneSize = result.Size; err != nil || usage.needsCollection() || missingBytes > 0 { // a repetition at once would free no more
		d.retryTime = time.Now().Add(min(pauseFactor*time.Since(startTime), missedRunCount*d.Interval))
	}
	return d.lastErr
}
