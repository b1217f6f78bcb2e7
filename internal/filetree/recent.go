package filetree

import (
	"io/fs"
	"maps"
	"regexp"
	"sync"
	"time"
)

const (
	maxSightingCount = 1 << 14
	// sightingLifetime is the time without an import after which a sighting is dropped.
	sightingLifetime = 10 * time.Minute
)

// RecentFiles remembers the files that imports have found younger than MinAge, and follows them through renames. A rename resets the
// status change time, so that alone would keep a file that is renamed often from ever being old enough. So would a time
// in the future, after the clock was set back. It is safe for concurrent use.
type RecentFiles struct {
	mutex     sync.Mutex
	sightings map[sightingKey]sighting
	// startTimes has the start of the last import of each directory.
	startTimes map[string]time.Time
}

// sightingKey has either a path or an inode.
type sightingKey struct {
	directory, path string
	inode           uint64
}

// sighting is the state in which an import has found a file.
type sighting struct {
	inode                     uint64
	size, modificationTime    int64
	unchangedSince, foundTime time.Time
	// digest has been the same since digestSince.
	digest      StatDigest
	digestSince time.Time
}

type sightings struct{ ofFile, atPath sighting }

func (s sighting) hasSameFile(info fs.FileInfo) bool {
	return !s.foundTime.IsZero() && s.inode == getInode(info)
}

func (s sighting) describes(info fs.FileInfo) bool {
	return s.hasSameFile(info) && s.size == info.Size() && s.modificationTime == info.ModTime().UnixNano()
}

// dropExpired precedes each import of directory. If f is full, it also drops the files that have reached minAge, unless the previous
// import has still found them, as it does one that waits for a batch or a server. It and addSighting accept a nil f.
func (f *RecentFiles) dropExpired(directory string, minAge time.Duration) {
	if f == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isFull, previousStart := len(f.sightings) >= maxSightingCount, f.startTimes[directory]
	maps.DeleteFunc(f.sightings, func(key sightingKey, s sighting) bool {
		excessAge := s.foundTime.Sub(s.digestSince) - max(minAge, maxTimestampResolution)
		isImported := key.directory == directory && excessAge >= 0 && s.foundTime.Before(previousStart)
		return time.Since(s.foundTime) > sightingLifetime || (isFull && (isImported || excessAge > sightingLifetime))
	})
	if f.startTimes == nil {
		f.startTimes = map[string]time.Time{}
	}
	f.startTimes[directory] = time.Now()
}

// addSighting returns the previous sightings of the file and of its path. Each may be zero.
func (f *RecentFiles) addSighting(directory, path string, info fs.FileInfo) (previous sightings) {
	if f == nil {
		return previous
	}
	inodeKey, pathKey := sightingKey{directory: directory, inode: getInode(info)}, sightingKey{directory: directory, path: path}
	if inodeKey.inode == 0 { // the system has no inode numbers
		inodeKey = pathKey
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous = sightings{f.sightings[inodeKey], f.sightings[pathKey]}
	next := sighting{getInode(info), info.Size(), info.ModTime().UnixNano(), time.Now(), time.Now(), getStatDigest(info), time.Now()}
	if previous.ofFile.describes(info) {
		next.unchangedSince = previous.ofFile.unchangedSince
	}
	if previous.ofFile.digest == next.digest {
		next.digestSince = previous.ofFile.digestSince
	}
	if f.sightings == nil {
		f.sightings = map[sightingKey]sighting{}
	}
	for _, key := range []sightingKey{inodeKey, pathKey} {
		if _, found := f.sightings[key]; found || len(f.sightings) < maxSightingCount {
			f.sightings[key] = next
		}
	}
	return previous
}

// rotationSuffix is the number or date that a rotation appends to the name of a log.
var rotationSuffix = regexp.MustCompile(`[-._][0-9][-0-9._:TZ]*$`)

// isRotatedLog reports whether the file has the name of an append-only file with a rotationSuffix. It holds finished lines, and
// further rotations may delete it before it reaches MinAge.
func (r *fileReader) isRotatedLog() bool {
	for start := 0; len(r.source.appendOnly) > 0; start++ { // the log's own name may end in a number too
		match := rotationSuffix.FindStringIndex(r.path[start:])
		if match == nil {
			break
		}
		if start += match[0]; r.source.appendOnly.findMatch(r.path[:start], false) != "" {
			return !r.isAppendOnly()
		}
	}
	return false
}

// isRecent reports whether the file may have been written within MinAge.
func (r *fileReader) isRecent(info fs.FileInfo) bool {
	minAge := r.source.options.MinAge
	if minAge == 0 || getAge(info) >= minAge {
		return false
	}
	previous := r.getPreviousSighting(info)
	return !previous.describes(info) || time.Since(previous.unchangedSince) < minAge
}

// getPreviousSighting adds a sighting at its first call.
func (r *fileReader) getPreviousSighting(info fs.FileInfo) sighting {
	if r.previous == nil {
		r.previous = new(r.source.options.RecentFiles.addSighting(r.source.directory, r.path, info))
	}
	return r.previous.ofFile
}

func (r *fileReader) isTooRecent(info fs.FileInfo) bool { return r.isRecent(info) && !r.isRotatedLog() }

// isLeftUnread implements ReadOptions.SkipsRecent. A log that has got its name or was truncated since the last import is read at
// once, as it may be gone before the next import without that option.
func (r *fileReader) isLeftUnread(info fs.FileInfo) bool {
	switch {
	case !r.source.options.SkipsRecent || !r.isRecent(info):
		return false
	case r.isAppendOnly():
		return r.previous.atPath.hasSameFile(info) && info.Size() >= r.previous.atPath.size
	case r.isRotatedLog():
		return r.previous.atPath.describes(info)
	}
	return true
}
