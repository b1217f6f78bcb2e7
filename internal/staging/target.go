package staging

import (
	"context"
	"io"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Target is the repository that an import writes to.
type Target struct {
	Objects object.ReadWriter
	// Root is the staged tree at the start of the import.
	Root object.Hash
	// IsLazy is set if values under Root may be on a server only.
	IsLazy bool
	// Losses, which may be nil, has the objects under Root that no server may have.
	Losses *loss.Set
	// HasLocalObject reports whether the store of a lazy clone has a record of an object, even a corrupt one.
	HasLocalObject func(object.Hash) (bool, error)
	// WriteObject is Objects.Write, and also returns the number of bytes that it has added. Only WithByteCounter needs it.
	WriteObject func(kind object.Kind, body []byte) (object.Hash, int, error)
	// StoreDirectory holds Objects, and has room for a temporary copy of a value.
	StoreDirectory string

	// movableValues are values under Root that need not be stored under any key, and movableSizes their sizes.
	movableValues map[value.Ref]bool
	movableSizes  map[int64]bool
}

// WithByteCounter returns a copy of t that adds the size of each new record to byteCount.
func (t Target) WithByteCounter(byteCount *atomic.Int64) Target {
	t.Objects = countingStore{t.Objects, t.WriteObject, byteCount}
	return t
}

type countingStore struct {
	object.Reader
	writeObject func(object.Kind, []byte) (object.Hash, int, error)
	byteCount   *atomic.Int64
}

// Write implements object.Writer.
func (s countingStore) Write(kind object.Kind, body []byte) (object.Hash, error) {
	hash, byteCount, err := s.writeObject(kind, body)
	s.byteCount.Add(int64(byteCount))
	return hash, err
}

// maxMovableCount bounds the keys that AddMovableValues reads.
const maxMovableCount = 1 << 18

// AddMovableValues keeps a lazy clone from storing the values of the first keys with prefix, if their files were renamed.
func (t *Target) AddMovableValues(ctx context.Context, prefix string) error {
	if !t.IsLazy {
		return nil
	}
	t.movableValues, t.movableSizes = map[value.Ref]bool{}, map[int64]bool{}
	keyCount := 0
	for entry, err := range tree.Scan(ctx, t.Objects, t.Root, []byte(prefix)) {
		if keyCount++; err != nil || keyCount > maxMovableCount {
			return err
		}
		t.movableValues[entry.Value], t.movableSizes[entry.Value.Size] = true, true
	}
	return nil
}

// GetKnownValues returns the values of keys that an import must not store again. It returns none for
// a full clone, whose store already ignores the objects that it holds.
func (t Target) GetKnownValues(ctx context.Context, keys []string) (map[string]value.Ref, error) {
	if !t.IsLazy || len(keys) == 0 {
		return nil, nil
	}
	return tree.GetMany(ctx, t.Objects, t.Root, keys)
}

// StoreUnlessKnown stores content as a value, unless it equals knownValue, which may be zero, or a movable value, and has no lost object.
// If content does not have size bytes, the result's Size differs from size.
func (t Target) StoreUnlessKnown(ctx context.Context, knownValue value.Ref, content io.ReaderAt,
	size int64) (value.Ref, error) {
	if ref, isKnown, err := t.CompareWithKnown(ctx, knownValue, content, size); err != nil || isKnown {
		return ref, err
	}
	return t.StoreContent(ctx, content, size)
}

// CompareWithKnown is the first step of StoreUnlessKnown. Its Ref is valid only with isKnown.
func (t Target) CompareWithKnown(ctx context.Context, knownValue value.Ref, content io.ReaderAt, size int64) (_ value.Ref, isKnown bool, _ error) {
	if !t.movableSizes[size] && (knownValue.IsZero() || knownValue.Size != size) {
		return value.Ref{}, false, nil
	}
	hasher := &lossDetector{losses: t.Losses, target: t}
	ref, err := value.Write(hasher, openContent(ctx, content, size))
	return ref, (ref == knownValue || t.movableValues[ref]) && !hasher.hasLostObject.Load(), err
}

// StoreContent is the second step of StoreUnlessKnown.
func (t Target) StoreContent(ctx context.Context, content io.ReaderAt, size int64) (value.Ref, error) {
	return value.Write(t.Objects, openContent(ctx, content, size))
}

func openContent(ctx context.Context, content io.ReaderAt, size int64) io.Reader {
	return pipeline.NewContextReader(ctx, io.NewSectionReader(content, 0, size+1))
}

// writerFunction implements object.Writer with a function that also receives the hash.
type writerFunction func(hash object.Hash, kind object.Kind, body []byte) error

func (write writerFunction) Write(kind object.Kind, body []byte) (object.Hash, error) {
	hash := object.ComputeHash(kind, body)
	return hash, write(hash, kind, body)
}

// MeasureNewBytes returns the size of those objects of the value content that the store lacks.
func (t Target) MeasureNewBytes(content io.Reader) (int64, error) {
	var byteCount atomic.Int64
	_, err := value.Write(writerFunction(func(hash object.Hash, _ object.Kind, body []byte) error {
		isLocal, err := t.HasLocalObject(hash)
		if !isLocal {
			byteCount.Add(int64(len(body)))
		}
		return err
	}), content)
	return byteCount.Load(), err
}

// StoreLostObjects stores those objects of the value content that are in Losses. It returns a zero Ref after any error.
func (t Target) StoreLostObjects(content io.Reader) (_ value.Ref, hasLostObject bool) {
	var isFound atomic.Bool
	ref, err := value.Write(writerFunction(func(hash object.Hash, kind object.Kind, body []byte) (err error) {
		if t.Losses.IsLost(hash) {
			isFound.Store(true)
			_, err = t.Objects.Write(kind, body)
		}
		return err
	}), content)
	if err != nil {
		ref = value.Ref{}
	}
	return ref, isFound.Load()
}

// lossDetector is a Hasher that records whether an object is in losses. It writes the objects that target has locally,
// which replaces their corrupt records.
type lossDetector struct {
	losses        *loss.Set
	target        Target
	hasLostObject atomic.Bool
}

// Write implements object.Writer.
func (d *lossDetector) Write(kind object.Kind, body []byte) (object.Hash, error) {
	hash := object.ComputeHash(kind, body)
	if d.losses.IsLost(hash) {
		d.hasLostObject.Store(true)
	}
	if isLocal, err := d.target.HasLocalObject(hash); err != nil || !isLocal {
		return hash, err
	}
	return d.target.Objects.Write(kind, body)
}
