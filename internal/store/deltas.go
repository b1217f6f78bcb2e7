package store

import (
	"bytes"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// A store holds each of its objects as a standalone record. It may also hold one delta record for a blob, under a key that
// is derived from the blob's hash. That is a cache for transfers: it is not verified, and no object depends on it.

// A delta key has deltaKeyMarker at deltaKeyOffset. The first bytes of a key select its bucket, and the last seed its checksum.
const (
	deltaKeyMarker = "delta record"
	deltaKeyOffset = 16
)

func getDeltaKey(hash object.Hash) object.Hash {
	copy(hash[deltaKeyOffset:], deltaKeyMarker)
	return hash
}

func isDeltaKey(key object.Hash) bool { return key == getDeltaKey(key) }

// ReadDelta returns the delta record that WriteRecord has kept for hash, or nil if there is none or it is corrupt.
func (s *Store) ReadDelta(hash object.Hash) []byte {
	key := getDeltaKey(hash)
	stored, isPending := s.pending.findEntry(key)
	if found := isPending; !found {
		if stored, found, _ = s.findCommitted(key); !found {
			return nil
		}
	}
	record, _ := s.appendMovableRecord(nil, key, stored, isPending)
	return record
}

// hasEqualOrDeeperDelta reports whether the stored delta of hash equals record, or has a longer chain. A server may hold only
// that chain, so the depth of the next version must be counted from it.
func (s *Store) hasEqualOrDeeperDelta(hash object.Hash, record []byte) bool {
	storedRecord := s.ReadDelta(hash)
	stored, _ := pack.DecodeDelta(storedRecord) // An absent or corrupt delta has no bases.
	added, _ := pack.DecodeDelta(record)
	return bytes.Equal(storedRecord, record) || len(stored.EarlierBases) > len(added.EarlierBases)
}
