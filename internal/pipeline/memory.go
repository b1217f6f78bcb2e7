package pipeline

import "sync/atomic"

var usesSmallBuffers atomic.Bool

// UseSmallBuffers makes the later bulk operations of this process trade speed for memory.
func UseSmallBuffers() { usesSmallBuffers.Store(true) }

// SelectBufferSize returns small after UseSmallBuffers, and otherwise normal.
func SelectBufferSize[T any](normal, small T) T {
	if usesSmallBuffers.Load() {
		return small
	}
	return normal
}
