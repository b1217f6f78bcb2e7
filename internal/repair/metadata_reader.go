package repair

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	// metadataGenerationSize bounds the bytes in each of a metadataReader's two generations.
	metadataGenerationSize = 16 << 20
	// cacheEntrySize is about the memory that a cached record needs in addition to its bytes.
	cacheEntrySize = 96
)

// metadataReader reads commits, tree nodes and chunk lists for a step. It tries the records that the step has
// recently hashed or copied, then the clone, and then each server. It is safe for concurrent use.
type metadataReader struct {
	local   object.Reader
	finders []*download.Finder

	mutex             sync.Mutex
	current, previous map[object.Hash][]byte
	currentSize       int
}

// newMetadataReader returns a reader that queries replicas in reverse order. That puts a stale server last, where a
// lookup is slow if the object index is lost.
func newMetadataReader(local object.Reader, replicas []*replica) *metadataReader {
	m := &metadataReader{local: local, current: map[object.Hash][]byte{}}
	for _, r := range slices.Backward(replicas) {
		m.finders = append(m.finders, download.NewUncountedFinder(r.server))
	}
	return m
}

// addRecord caches the verified record of hash.
func (m *metadataReader) addRecord(hash object.Hash, record []byte) error {
	record = bytes.Clone(record)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.insertLocked(hash, record)
	return nil
}

func (m *metadataReader) insertLocked(hash object.Hash, record []byte) {
	if m.currentSize >= metadataGenerationSize {
		m.current, m.previous, m.currentSize = map[object.Hash][]byte{}, m.current, 0
	}
	m.current[hash] = record
	m.currentSize += len(record) + cacheEntrySize
}

// readCached returns an object from the cache or the clone, without a download.
func (m *metadataReader) readCached(ctx context.Context, hash object.Hash) (kind object.Kind, body []byte, err error) {
	m.mutex.Lock()
	record := m.current[hash]
	if record == nil && m.previous[hash] != nil {
		record = m.previous[hash]
		m.insertLocked(hash, record)
	}
	m.mutex.Unlock()
	if record == nil {
		return m.local.Read(ctx, hash)
	}
	return pack.DecodeRecord(record)
}

// Read implements object.Reader.
func (m *metadataReader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	if kind, body, err := m.readCached(ctx, hash); err == nil {
		return kind, body, nil
	}
	var downloaded []byte
	err := m.downloadRecords(ctx, []object.Hash{hash}, func(_ object.Hash, record []byte) error {
		downloaded = bytes.Clone(record)
		return m.addRecord(hash, record)
	})
	if err != nil {
		return 0, nil, err
	}
	if downloaded == nil {
		return 0, nil, object.NewMissingError(hash)
	}
	return pack.DecodeRecord(downloaded)
}

// Prefetch implements object.Reader. It leaves it to Read to report a missing object.
func (m *metadataReader) Prefetch(ctx context.Context, hashes []object.Hash) error {
	absent := slices.DeleteFunc(slices.Clone(hashes), func(hash object.Hash) bool {
		_, _, err := m.readCached(ctx, hash)
		return err == nil
	})
	return m.downloadRecords(ctx, sliceutil.RemoveDuplicates(absent), m.addRecord)
}

func (m *metadataReader) downloadRecords(
	ctx context.Context, hashes []object.Hash, store func(object.Hash, []byte) error,
) (err error) {
	for _, finder := range m.finders {
		if len(hashes) == 0 || err != nil {
			break
		}
		hashes, _, err = finder.Download(ctx, hashes, nil, store)
	}
	return err
}
