package labservice

import (
	"cmp"
	"slices"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
)

// The files that one scan finds count together against max-push-size, however many batches they take, and no other file counts with them.

// scanAnnouncement is what the commits of a backlog have declared to max-push-size.
type scanAnnouncement struct {
	// commit is the last one of the backlog.
	commit bkv.Hash
	scans  []announcedScan
}

// announcedScan is a set of files that one scan has found, and that exceeds a batch.
type announcedScan struct {
	// pendingPaths holds, sorted, the low half of the hash of each path that is not committed yet.
	pendingPaths []uint32
	// The committed files have fileBytes, and have taken storedBytes.
	fileBytes, storedBytes, declaredBytes int64
	// firstRatio is the stored fraction of the first committed files, which the deferred ones are expected to have. It is 0 before that.
	firstRatio float64
}

// deferredFile is small, since a backlog may have millions.
type deferredFile struct {
	pathHash  uint32
	byteCount float32
}

// findScan returns the index of the scan of a file. That is len(a.scans) for a file that the current pass has found.
func (a scanAnnouncement) findScan(pathHash uint64) int {
	for index, scan := range a.scans {
		if _, found := slices.BinarySearch(scan.pendingPaths, uint32(pathHash)); found {
			return index
		}
	}
	return len(a.scans)
}

// addDeferredFile is called with b.mutex held.
func (b *batch) addDeferredFile(pathHash uint64, byteCount int64) {
	index := b.previous.announcement.findScan(pathHash)
	b.deferredFiles[index] = append(b.deferredFiles[index], deferredFile{uint32(pathHash), float32(byteCount)})
}

// announceScan adds to message the estimated stored size of each scan that exceeds a batch, if that has grown. The push of a batch is
// then refused whenever that of one commit for the whole scan would be.
func (b *batch) announceScan(message string) string {
	if b.announcement = b.previous.announcement; b.usage == nil {
		return message
	}
	scans := append(slices.Clone(b.previous.announcement.scans), announcedScan{})
	deferredBytes := make([]float64, len(scans))
	for index, files := range b.deferredFiles {
		slices.SortFunc(files, func(a, b deferredFile) int { return cmp.Compare(a.pathHash, b.pathHash) })
		b.deferredFiles[index], scans[index].pendingPaths = slices.Compact(files), nil // an import may read its directory twice
		for _, file := range b.deferredFiles[index] {
			scans[index].pendingPaths = append(scans[index].pendingPaths, file.pathHash)
			deferredBytes[index] += float64(file.byteCount)
		}
	}
	for pathHash, file := range b.admitted {
		if scan := &scans[b.previous.announcement.findScan(pathHash)]; file.isSkipped {
			scan.pendingPaths = append(scan.pendingPaths, uint32(pathHash))
		} else if !file.isCommitted {
			scan.fileBytes, scan.storedBytes = scan.fileBytes+file.byteCount, scan.storedBytes+file.storedBytes+fileOverhead
		}
	}
	if found := len(scans) - 1; deferredBytes[found] == 0 {
		scans = scans[:found] // its files fit this commit
	}
	// The deferred files may all fail, so less than an eighth of a batch says nothing about them.
	minSampleBytes := max(min(b.getMaxShare(), b.usage.getImportRoom()), 0) / 8
	var firstSize int64
	for index := range scans {
		scan := &scans[index]
		if slices.Sort(scan.pendingPaths); scan.firstRatio == 0 && scan.fileBytes > minSampleBytes {
			scan.firstRatio = min(float64(scan.storedBytes)/float64(scan.fileBytes), 1)
		}
		size := scan.storedBytes + int64(deferredBytes[index]*scan.firstRatio)
		if scan.firstRatio == 0 || size <= scan.declaredBytes {
			continue
		} else if scan.declaredBytes == 0 {
			firstSize = max(firstSize, size)
		} else {
			message = object.AppendScanGrowth(message, object.ScanGrowth{DeclaredBytes: scan.declaredBytes, EstimatedBytes: size})
		}
		scan.declaredBytes = size
	}
	b.announcement.scans = slices.DeleteFunc(scans, func(scan announcedScan) bool { return len(scan.pendingPaths) == 0 })
	if firstSize == 0 {
		return message
	}
	return object.AppendScanSize(message, firstSize)
}

// recordCommit ends a pass, which has made commit unless that is zero.
func (b *batch) recordCommit(commit bkv.Hash) {
	if commit.IsZero() {
		return
	}
	b.previous.announcement = scanAnnouncement{commit, b.announcement.scans}
	for pathHash, file := range b.admitted {
		file.isCommitted = file.isCommitted || !file.isSkipped
		b.admitted[pathHash] = file
	}
}
