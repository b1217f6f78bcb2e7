package columnar

import (
	"reflect"
	"runtime"
	"sync"
)

// A frame of a few bytes can make its decoder allocate about 30 MiB, and there may be a coder (an
// encoder or a decoder) for each core. So only maxLargeCoderCount coders at a time may exceed
// getMaxPooledSize, and these are discarded after their call.
const maxLargeCoderCount = 3

// getMaxPooledSize returns one core's share of 128 MiB, but at least what a typical blob needs.
func getMaxPooledSize() int { return max(128<<20/runtime.GOMAXPROCS(0), 4<<20) }

// largeCoders is a semaphore. A coder that holds it waits for nothing else.
var largeCoders = make(chan struct{}, maxLargeCoderCount)

// arena is a stack allocator for integer slices. It also accounts for its coder's other buffers.
type arena struct {
	chunks [][]int64
	top    arenaPosition
	// allocatedSize is the size of the coder's buffers, in bytes.
	allocatedSize int
	// isLarge is set while the coder holds largeCoders.
	isLarge bool
}

type arenaPosition struct{ chunkIndex, offset int }

// reserveMemory waits until the coder may allocate size more bytes.
func (a *arena) reserveMemory(size int) {
	a.allocatedSize += size
	if !a.isLarge && a.allocatedSize > getMaxPooledSize() {
		a.isLarge = true
		largeCoders <- struct{}{}
	}
}

// releaseCoder returns coder, which owns a, to pool, or discards it if it is large.
func (a *arena) releaseCoder(pool *sync.Pool, coder any) {
	if a.isLarge {
		<-largeCoders
	} else {
		pool.Put(coder)
	}
}

// allocate returns count integers with arbitrary content.
func (a *arena) allocate(count int) []int64 {
	for {
		if a.top.chunkIndex == len(a.chunks) {
			a.chunks = append(a.chunks, nil)
		}
		if chunk := &a.chunks[a.top.chunkIndex]; a.top.offset == 0 && len(*chunk) < count {
			minCount := 512 << min(a.top.chunkIndex, 6)
			*chunk = resizeSlice(a, *chunk, max(count, minCount))
		}
		if free := a.chunks[a.top.chunkIndex][a.top.offset:]; count <= len(free) {
			a.top.offset += count
			return free[:count:count]
		}
		a.top = arenaPosition{chunkIndex: a.top.chunkIndex + 1}
	}
}

// releaseTo frees the slices allocated since the arena had the given top.
func (a *arena) releaseTo(top arenaPosition) { a.top = top }

// growSlice returns buffer, or a copy of it, with capacity for count more elements.
func growSlice[T any](a *arena, buffer []T, count int) []T {
	if count <= cap(buffer)-len(buffer) {
		return buffer
	}
	capacity := max(len(buffer)+count, 2*cap(buffer))
	a.reserveMemory((capacity - cap(buffer)) * int(reflect.TypeFor[T]().Size()))
	return append(make([]T, 0, capacity), buffer...)
}

// resizeSlice returns a slice of length elements with arbitrary content, reusing buffer if it can.
func resizeSlice[T any](a *arena, buffer []T, length int) []T {
	return growSlice(a, buffer[:0], length)[:length]
}
