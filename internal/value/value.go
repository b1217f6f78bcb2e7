// Package value stores byte strings of any size as objects. A value of at most MaxBlobSize bytes is
// one blob. A larger one is split into content-defined chunks under a tree of chunk lists, and is
// written and read as a stream. Equal bytes always give an equal Ref.
package value

import "github.com/cuvela/bkv/internal/object"

// MaxBlobSize is the size of the largest value that is stored as one blob, and of the largest chunk.
const MaxBlobSize = 256 << 10

// Ref addresses a value. The zero Ref means that there is no value, which differs from an empty one.
type Ref struct {
	Hash object.Hash
	// Size is the value's length in bytes.
	Size int64
}

// IsZero reports whether r addresses no value.
func (r Ref) IsZero() bool { return r == Ref{} }

// GetKind returns the kind of the object that r.Hash addresses.
func (r Ref) GetKind() object.Kind {
	if r.Size > MaxBlobSize {
		return object.KindChunkList
	}
	return object.KindBlob
}
