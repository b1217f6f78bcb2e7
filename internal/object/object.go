// Package object defines content addresses, the kinds of object, and the commit encoding.
package object

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
)

// MaxSize is the largest uncompressed object body. Larger values are split into chunks.
const MaxSize = 8 << 20

// HashSize is the length of a Hash in bytes.
const HashSize = sha256.Size

// Hash is the address of an object: SHA-256 of its kind byte followed by its uncompressed body.
type Hash [HashSize]byte

// Kind is an object's type tag.
type Kind uint8

// The kinds of object.
const (
	KindBlob      Kind = 1 // a small value, or one chunk of a large value
	KindChunkList Kind = 2 // the chunks of a large value
	KindNode      Kind = 3 // a tree node
	KindCommit    Kind = 4
)

// IsValid reports whether k is a defined kind.
func (k Kind) IsValid() bool { return k >= KindBlob && k <= KindCommit }

func (k Kind) String() string {
	if !k.IsValid() {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{"blob", "chunk list", "tree node", "commit"}[k-1]
}

// ErrMissing marks an object that a Reader does not hold. It is distinct from failure.ErrNotFound,
// because a missing object says nothing about whether a key exists.
var ErrMissing = errors.New("missing object")

// NewMissingError returns an error that matches ErrMissing and failure.ErrCorrupt.
func NewMissingError(hash Hash) error {
	return failure.Errorf(failure.ErrCorrupt, "%w %s", ErrMissing, hash)
}

// Reader loads objects. Implementations are safe for concurrent use.
type Reader interface {
	// Read returns an object, verified against hash. The caller must not modify body.
	Read(ctx context.Context, hash Hash) (kind Kind, body []byte, err error)
	// Prefetch announces that hashes will be read. A lazy clone downloads the absent ones in one
	// batch; other readers return at once.
	Prefetch(ctx context.Context, hashes []Hash) error
}

// Writer stores objects. Implementations are safe for concurrent use.
type Writer interface {
	// Write stores an object, unless it is already stored, and does not retain body.
	Write(kind Kind, body []byte) (Hash, error)
}

// ReadWriter is a Reader that also returns the objects written through it.
type ReadWriter interface {
	Reader
	Writer
}

// ReadBody returns the body of an object that must be of kind expected.
func ReadBody(ctx context.Context, reader Reader, hash Hash, expected Kind) ([]byte, error) {
	kind, body, err := reader.Read(ctx, hash)
	if err != nil {
		return nil, err
	}
	if kind != expected {
		return nil, failure.Errorf(failure.ErrCorrupt, "object %s is a %s, expected a %s", hash, kind, expected)
	}
	return body, nil
}

// ComputeHash returns the address of an object.
func ComputeHash(kind Kind, body []byte) (hash Hash) {
	digest := sha256.New()
	digest.Write([]byte{byte(kind)})
	digest.Write(body)
	digest.Sum(hash[:0])
	return hash
}

// ParseHash decodes 64 hexadecimal digits.
func ParseHash(text string) (hash Hash, err error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != HashSize {
		return hash, failure.Errorf(failure.ErrInvalid, "%q is not a hash of %d hexadecimal digits", text, 2*HashSize)
	}
	return Hash(decoded), nil
}

// IsZero reports whether h is the zero value, which addresses no object.
func (h Hash) IsZero() bool { return h == Hash{} }

// Compare orders hashes by their bytes.
func (h Hash) Compare(other Hash) int { return bytes.Compare(h[:], other[:]) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText encodes h as hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText decodes the output of MarshalText.
func (h *Hash) UnmarshalText(text []byte) (err error) {
	*h, err = ParseHash(string(text))
	return err
}

// Hasher is the Writer that computes hashes and stores nothing.
type Hasher struct{}

// Write implements Writer.
func (Hasher) Write(kind Kind, body []byte) (Hash, error) {
	return ComputeHash(kind, body), nil
}

type scatteredKey struct{}

// WithScatteredReads returns a context under which a Reader expects the objects of a Prefetch to come from the pushes of many clones.
// That affects only the speed.
func WithScatteredReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, scatteredKey{}, true)
}

// HasScatteredReads reports whether ctx descends from a result of WithScatteredReads.
func HasScatteredReads(ctx context.Context) bool { return ctx.Value(scatteredKey{}) != nil }
