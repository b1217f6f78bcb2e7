package objectcache

import (
	"encoding/binary"
	"hash/maphash"
	"os"
	"sync"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/staging"
)

const (
	// spillBucketCount buckets take 2 MiB. With a million objects, a search reads two to four headers.
	spillBucketCount = 1 << 18
	// A header is the key, the kind, the length of the data, and the link to the previous entry of the bucket.
	spillKeySize    = object.HashSize + 1
	spillHeaderSize = spillKeySize + 1 + 8 + 8
)

// spillKey is a hash, followed by 1 for the record of a delta.
type spillKey [spillKeySize]byte

func newSpillKey(hash object.Hash, isDelta bool) (key spillKey) {
	if copy(key[:], hash[:]); isDelta {
		key[object.HashSize] = 1
	}
	return key
}

// spillFile is a chained hash table in a temporary file, whose memory does not depend on the number of its entries. The zero value is empty.
// It is safe for concurrent use.
type spillFile struct {
	mutex sync.Mutex
	file  *staging.TemporaryFile
	size  int64
	seed  maphash.Seed
	// links has the end of the header of each bucket's last entry, or 0.
	links []int64
}

// spillEntry locates the data of an entry.
type spillEntry struct {
	kind           object.Kind
	offset, length int64
}

func (f *spillFile) getLink(key spillKey) *int64 {
	return &f.links[maphash.Comparable(f.seed, key)%spillBucketCount]
}

// addEntry hides any earlier entry with key.
func (f *spillFile) addEntry(key spillKey, kind object.Kind, data []byte) (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.file == nil {
		if f.file, err = staging.CreateTemporaryFile(os.TempDir()); err != nil {
			return newOverlayFileError(err)
		}
		f.seed, f.links = maphash.MakeSeed(), make([]int64, spillBucketCount)
	}
	link := f.getLink(key)
	entry := append(append(make([]byte, 0, spillHeaderSize+len(data)), key[:]...), byte(kind))
	entry = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(entry, uint64(len(data))), uint64(*link))
	if _, err := f.file.WriteAt(append(entry, data...), f.size); err != nil {
		return newOverlayFileError(err)
	}
	*link, f.size = f.size+spillHeaderSize, f.size+spillHeaderSize+int64(len(data))
	return nil
}

func (f *spillFile) findEntry(key spillKey) (_ spillEntry, found bool, _ error) {
	var link int64
	if f.mutex.Lock(); f.file != nil {
		link = *f.getLink(key)
	}
	f.mutex.Unlock()
	for link > 0 {
		var header [spillHeaderSize]byte
		if _, err := f.file.ReadAt(header[:], link-spillHeaderSize); err != nil {
			return spillEntry{}, false, newOverlayFileError(err)
		} else if spillKey(header[:]) == key {
			return spillEntry{object.Kind(header[spillKeySize]), link, int64(binary.LittleEndian.Uint64(header[spillKeySize+1:]))}, true, nil
		}
		link = int64(binary.LittleEndian.Uint64(header[spillHeaderSize-8:]))
	}
	return spillEntry{}, false, nil
}

func (f *spillFile) readEntry(key spillKey) (_ overlayEntry, found bool, _ error) {
	entry, found, err := f.findEntry(key)
	if !found {
		return overlayEntry{}, false, err
	}
	data := make([]byte, entry.length)
	if _, err := f.file.ReadAt(data, entry.offset); err != nil {
		return overlayEntry{}, false, newOverlayFileError(err)
	}
	return overlayEntry{entry.kind, data}, true, nil
}

func (f *spillFile) getSize() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.size
}

func (f *spillFile) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.file != nil {
		_ = f.file.Close() // its content is not needed
	}
}
