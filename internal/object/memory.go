package object

import (
	"bytes"
	"context"
	"sync"
)

// Memory is a ReadWriter that holds written objects in memory. Its zero value is ready for use.
type Memory struct {
	// Base, if not nil, serves the objects that were not written here.
	Base    Reader
	objects sync.Map // Hash to memoryObject
}

type memoryObject struct {
	kind Kind
	body []byte
}

// Write implements Writer.
func (m *Memory) Write(kind Kind, body []byte) (Hash, error) {
	hash := ComputeHash(kind, body)
	m.objects.Store(hash, memoryObject{kind, bytes.Clone(body)})
	return hash, nil
}

// Contains reports whether the object was written to m.
func (m *Memory) Contains(hash Hash) bool {
	_, found := m.objects.Load(hash)
	return found
}

// Read implements Reader.
func (m *Memory) Read(ctx context.Context, hash Hash) (Kind, []byte, error) {
	if value, found := m.objects.Load(hash); found {
		stored := value.(memoryObject)
		return stored.kind, stored.body, nil
	}
	if m.Base == nil {
		return 0, nil, NewMissingError(hash)
	}
	return m.Base.Read(ctx, hash)
}

// Prefetch implements Reader.
func (m *Memory) Prefetch(ctx context.Context, hashes []Hash) error {
	if m.Base == nil {
		return nil
	}
	var absent []Hash
	for _, hash := range hashes {
		if _, found := m.objects.Load(hash); !found {
			absent = append(absent, hash)
		}
	}
	return m.Base.Prefetch(ctx, absent)
}
