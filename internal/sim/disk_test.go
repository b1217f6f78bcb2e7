package sim

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// file is a file or directory on a server.
type file struct {
	data []byte
	// durableLength is the length of the prefix of data that survives a power loss.
	durableLength int
	isDirectory   bool
	modTime       time.Time
	// hasUnsyncedEntry is set while a power loss can remove the file, whatever its durableLength is.
	hasUnsyncedEntry bool
	// isReplacement is set for the result of a replace. If its entry is lost, replaced takes its place.
	isReplacement bool
	replaced      *file
	// replacerNumber is the number of the process that has sent that replace.
	replacerNumber int
	// unwritten are the ranges that a failed writeback has dropped. They stay readable, and are zeros after a power loss.
	unwritten       [][2]int
	failedSyncCount int
}

// copyFile returns a durable copy of f.
func (f *file) copyFile() *file {
	return &file{data: bytes.Clone(f.data), durableLength: len(f.data), isDirectory: f.isDirectory, modTime: f.modTime}
}

// clearUnwritten zeroes the ranges f.unwritten in data, a prefix of the file, and returns data.
func (f *file) clearUnwritten(data []byte) []byte {
	for _, bounds := range f.unwritten {
		clear(data[min(bounds[0], len(data)):min(bounds[1], len(data))])
	}
	return data
}

// disk maps paths to files. Every change but an append is atomic.
type disk map[string]*file

func newDisk() disk { return disk{".": {isDirectory: true}} }

func (d disk) listPaths() []string { return slices.Sorted(maps.Keys(d)) }

// getData returns the content of a file, or nil if it does not exist.
func (d disk) getData(name string) []byte {
	if f := d[name]; f != nil {
		return f.data
	}
	return nil
}

// getDurableData returns what a power loss is sure to leave of a file.
func (d disk) getDurableData(name string) []byte {
	f := d[name]
	for f != nil && f.hasUnsyncedEntry {
		f = f.replaced
	}
	for ; f != nil && name != "."; name = path.Dir(name) {
		if parent := d[path.Dir(name)]; parent != nil && parent.hasUnsyncedEntry {
			return nil
		}
	}
	if f == nil {
		return nil
	} else if len(f.unwritten) > 0 {
		return f.clearUnwritten(bytes.Clone(f.data[:f.durableLength]))
	}
	return f.data[:f.durableLength]
}

func (d disk) getUsedBytes() (usedBytes int) {
	for _, f := range d {
		usedBytes += len(f.data)
	}
	return usedBytes
}

func (d disk) getInfo(name string) transport.FileInfo {
	f := d[name]
	return transport.FileInfo{Name: path.Base(name), Size: int64(len(f.data)), ModTime: f.modTime, IsDir: f.isDirectory}
}

// listDirectory returns the entries of a directory in name order.
func (d disk) listDirectory(directory string) (entries []transport.FileInfo) {
	var names []string
	for name := range d {
		if name != "." && (directory == "." || strings.HasPrefix(name, directory)) && path.Dir(name) == directory {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		entries = append(entries, d.getInfo(name))
	}
	return entries
}

// setEntry makes name refer to f, or deletes it if f is nil.
func (d disk) setEntry(name string, f *file, now time.Time) error {
	parent := d[path.Dir(name)]
	if parent == nil {
		return fs.ErrNotExist
	}
	if parent.modTime = now; f == nil {
		delete(d, name)
	} else {
		d[name], f.modTime = f, now
	}
	return nil
}

// copyFiles returns a backup of the current contents.
func (d disk) copyFiles() disk {
	backup := disk{}
	for name, f := range d {
		backup[name] = f.copyFile()
	}
	return backup
}

// loseUnsynced drops a random suffix of each file's unsynced bytes, and zeroes a random range of the
// rest. If random is nil, it drops them all. It reports whether any byte was lost.
func (d disk) loseUnsynced(random *rand.Rand) (hasLost bool) {
	for _, name := range d.listPaths() {
		f := d[name]
		f.data, f.unwritten = f.clearUnwritten(f.data), nil
		unsyncedCount := len(f.data) - f.durableLength
		if unsyncedCount == 0 {
			continue
		}
		keptCount, zeroStart, zeroEnd := 0, 0, 0
		if random != nil {
			keptCount = [...]int{0, unsyncedCount, unsyncedCount, random.IntN(unsyncedCount)}[random.IntN(4)]
			zeroStart = random.IntN(2) * random.IntN(keptCount+1)
			zeroEnd = [...]int{zeroStart, keptCount, zeroStart + random.IntN(keptCount-zeroStart+1)}[random.IntN(3)]
		}
		f.data = f.data[:f.durableLength+keptCount]
		clear(f.data[f.durableLength:][zeroStart:zeroEnd])
		hasLost = hasLost || keptCount < unsyncedCount || zeroEnd > zeroStart
		if f.durableLength = len(f.data); len(f.data) == 0 {
			delete(d, name)
		}
	}
	return hasLost
}
