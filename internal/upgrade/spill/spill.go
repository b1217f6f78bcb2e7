// Package spill allocates memory in a mapped temporary file, which the kernel can evict, for data that grows with the history.
//
// The garbage collector does not scan that memory. A value in it may therefore point only to memory of the same Arena, to a result of
// Intern, or to an object that outlives the Arena.
package spill

import (
	"fmt"
	"hash/maphash"
	"runtime/debug"
	"strings"
	"unsafe"

	"github.com/edsrzf/mmap-go"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/staging"
)

const (
	// The size of a chunk is a multiple of minChunkSize, which is the alignment of a mapping on Windows.
	minChunkSize, maxChunkSize = 64 << 10, 32 << 20
	// maxBlockSize bounds the consecutive bytes that New reserves for one group.
	maxBlockSize = 16 << 10
)

// Arena frees its memory only in Close. A nil Arena allocates on the heap in Make and Append. It is not safe for concurrent use.
type Arena struct {
	// Directory has the file, or is empty for the default. The first HeapSize bytes need no file.
	Directory string
	HeapSize  int64
	// OnError is called once if the file cannot grow. The heap then has the rest.
	OnError func(error)

	file       *staging.TemporaryFile
	size       int64
	fileSize   int64
	hasFailed  bool
	heapChunks [][]byte
	mappings   []mmap.MMap
	free       []byte
	blocks     map[string]block
	interned   map[string]string
}

type block struct {
	free []byte
	size int
}

// Close makes all memory of a, which may be nil, invalid.
func (a *Arena) Close() {
	if a == nil {
		return
	}
	for _, mapping := range a.mappings {
		_ = mapping.Unmap() // no data is needed any more
	}
	if a.file != nil {
		_ = a.file.Close()
	}
	*a = Arena{}
}

func newFileError(cause any) error {
	return fmt.Errorf("the temporary file of the history has failed (%v); set TMPDIR to a directory on a working disk with more free space", cause)
}

// Check fails if the kernel could not write a page of a, which may be nil. It may since have evicted that page, and read older bytes.
func (a *Arena) Check() error {
	if a == nil || len(a.mappings) == 0 {
		return nil
	} else if err := a.file.Sync(); err != nil {
		return newFileError(err)
	}
	return nil
}

// RunGuarded returns the result of step, or an error if an access to an Arena raises a signal in the calling goroutine. A full
// file system with copy-on-write does that, although the file has been written.
func RunGuarded(step func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if _, isFault := cause.(interface{ Addr() uintptr }); isFault {
			err = newFileError("a page is inaccessible")
		} else if cause != nil {
			panic(cause)
		}
	}()
	return step()
}

// mapChunk writes the chunk first, so that most file systems report a full disk here.
func (a *Arena) mapChunk(size int64) (_ []byte, err error) {
	if a.file == nil {
		if a.file, err = staging.CreateTemporaryFile(a.Directory); err != nil {
			return nil, err
		}
	}
	for zeros, offset := make([]byte, minChunkSize), int64(0); offset < size; offset += minChunkSize {
		if _, err := a.file.Write(zeros); err != nil {
			return nil, err
		}
	}
	mapping, err := mmap.MapRegion(a.file.File, int(size), mmap.RDWR, 0, a.fileSize)
	if err == nil {
		a.mappings, a.fileSize = append(a.mappings, mapping), a.fileSize+size
	}
	return mapping, err
}

// allocate returns size zero bytes, which are aligned for any type.
func (a *Arena) allocate(size int) (allocated []byte) {
	if size = (size + 7) &^ 7; size > len(a.free) {
		chunkSize := (max(int64(size), min(a.size, maxChunkSize)) + minChunkSize - 1) &^ (minChunkSize - 1)
		if a.free, a.size = nil, a.size+chunkSize; a.size > a.HeapSize && !a.hasFailed {
			var err error
			if a.free, err = a.mapChunk(chunkSize); err != nil {
				a.hasFailed = true
				a.OnError(err)
			}
		}
		if a.free == nil {
			a.free = make([]byte, chunkSize)
			a.heapChunks = append(a.heapChunks, a.free)
		}
	}
	allocated, a.free = a.free[:size], a.free[size:]
	return allocated
}

// Intern returns a copy of text that lives as long as a.
func (a *Arena) Intern(text string) string {
	if a.interned == nil {
		a.interned = map[string]string{}
	}
	if _, found := a.interned[text]; !found {
		text = strings.Clone(text)
		a.interned[text] = text
	}
	return a.interned[text]
}

// Make returns count zero values.
func Make[T any](a *Arena, count int) []T {
	if a == nil || count == 0 {
		return make([]T, count)
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&a.allocate(count * int(unsafe.Sizeof(*new(T))))[0])), count)
}

// Append is the built-in append for items that are nil, or a result of Make or Append.
func Append[T any](a *Arena, items []T, added ...T) []T {
	if count := len(items) + len(added); count > cap(items) {
		items = append(Make[T](a, max(count, 2*len(items)))[:0], items...)
	}
	return append(items, added...)
}

// New returns a copy of value. The values of one group share pages, so that a pass over a group reads few of them.
func New[T any](a *Arena, group string, value T) *T {
	if a.blocks == nil {
		a.blocks = map[string]block{}
	}
	current, size := a.blocks[group], (int(unsafe.Sizeof(value))+7)&^7
	if size > len(current.free) {
		current.size = max(size, min(2*current.size, maxBlockSize))
		current.free = a.allocate(current.size)
	}
	copied := (*T)(unsafe.Pointer(&current.free[0]))
	*copied, a.blocks[group] = value, block{current.free[size:], current.size}
	return copied
}

// Table is a hash table with linear probing in Arena.
type Table[V any] struct {
	Arena *Arena
	slots []slot[V]
	count int
}

type slot[V any] struct {
	key    codec.ID
	isUsed bool
	value  V
}

var seed = maphash.MakeSeed()

func (t *Table[V]) findSlot(key codec.ID) *slot[V] {
	for index := maphash.Comparable(seed, key); ; index++ {
		if next := &t.slots[index&uint64(len(t.slots)-1)]; !next.isUsed || next.key == key {
			return next
		}
	}
}

// Get returns the value of key, or zero. Calls of it may overlap.
func (t *Table[V]) Get(key codec.ID) (value V) {
	if t.count > 0 {
		value = t.findSlot(key).value
	}
	return value
}

// Set stores value under key.
func (t *Table[V]) Set(key codec.ID, value V) {
	if previous := t.slots; 4*t.count >= 3*len(previous) {
		t.slots = Make[slot[V]](t.Arena, max(2*len(previous), 16))
		for _, next := range previous {
			if next.isUsed {
				*t.findSlot(next.key) = next
			}
		}
	}
	found := t.findSlot(key)
	if !found.isUsed {
		t.count++
	}
	*found = slot[V]{key, true, value}
}
