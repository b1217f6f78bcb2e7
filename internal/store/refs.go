package store

import (
	"bytes"
	"errors"
	"unicode/utf8"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

const (
	// MaxNameLength is the length in bytes of the longest ref or metadata name.
	MaxNameLength = 4096
	// MaxMetadataSize is the length of the longest metadata value.
	MaxMetadataSize = 1 << 20
)

// ErrRefChanged marks an update whose Old does not match the ref. No ref was changed.
var ErrRefChanged = errors.New("ref changed")

// Ref is a named commit.
type Ref struct {
	Name string
	Hash object.Hash
}

// RefUpdate changes one ref.
type RefUpdate struct {
	Name string
	// Old is the expected hash: nil accepts any, and the zero hash expects the ref to be absent.
	Old *object.Hash
	// New is the ref's next hash. The zero hash deletes the ref.
	New object.Hash
}

// UpdateOption modifies UpdateRefs.
type UpdateOption func(*transaction)

// WithoutSync lets UpdateRefs skip the sync when there is no object to flush. A power loss may then
// undo the update, as a whole.
func WithoutSync() UpdateOption { return func(t *transaction) { t.skipSync = true } }

// WithMetadata sets the named metadata atomically with the refs. An empty value deletes it.
func WithMetadata(name string, value []byte) UpdateOption {
	return func(t *transaction) { t.pairs = append(t.pairs, pair{[]byte(metadataKeyPrefix + name), value}) }
}

// WithCondition makes an update fail, and change nothing, if checkState returns an error for the state before it.
func WithCondition(checkState func(State) error) UpdateOption {
	return func(t *transaction) { t.conditions = append(t.conditions, checkState) }
}

// UpdateRefs flushes the written objects and applies updates, atomically and durably. Every Old is
// compared with the state before the call. After an error nothing has changed, unless the disk
// failed twice after the updates became visible, which the error then says.
func (s *Store) UpdateRefs(updates []RefUpdate, options ...UpdateOption) error {
	t := transaction{refUpdates: updates}
	for _, update := range updates {
		changed := pair{key: []byte(refKeyPrefix + update.Name)}
		if !update.New.IsZero() {
			changed.value = update.New[:]
		}
		t.pairs = append(t.pairs, changed)
	}
	for _, option := range options {
		option(&t)
	}
	for _, changed := range t.pairs {
		name := changed.key[1:]
		if len(name) == 0 || len(name) > MaxNameLength || !utf8.Valid(name) {
			return failure.Errorf(failure.ErrInvalid, "name %.80q must be 1 to %d bytes of UTF-8", name, MaxNameLength)
		}
		if len(changed.value) > MaxMetadataSize {
			return failure.Errorf(failure.ErrInvalid, "metadata %q has %d bytes; the limit is %d", name, len(changed.value), MaxMetadataSize)
		}
	}
	return s.commit(t)
}

func (s State) checkExpectedHashes(updates []RefUpdate) error {
	for _, update := range updates {
		if update.Old == nil {
			continue
		}
		if current, _ := s.GetRef(update.Name); current != *update.Old {
			return failure.Errorf(ErrRefChanged, "ref %q is %s, expected %s; run the command again",
				update.Name, describeHash(current), describeHash(*update.Old))
		}
	}
	return nil
}

func describeHash(hash object.Hash) string {
	if hash.IsZero() {
		return "absent"
	}
	return "at " + hash.String()
}

// GetState returns the current refs and metadata, for several reads that must be consistent.
func (s *Store) GetState() (State, error) {
	current, err := s.refreshManifest()
	if err != nil {
		return State{}, err
	}
	return current.state, nil
}

// GetRef returns the current hash of the named ref, and whether the ref exists.
func (s *Store) GetRef(name string) (object.Hash, bool, error) {
	state, err := s.GetState()
	hash, found := state.GetRef(name)
	return hash, found, err
}

// ListRefs returns the current refs whose name starts with prefix, in name order.
func (s *Store) ListRefs(prefix string) ([]Ref, error) {
	state, err := s.GetState()
	return state.ListRefs(prefix), err
}

// GetMetadata returns the current value of the named metadata, or nil if it is not set.
func (s *Store) GetMetadata(name string) ([]byte, error) {
	state, err := s.GetState()
	return state.GetMetadata(name), err
}

// GetRef returns the hash of the named ref, and whether the ref exists.
func (s State) GetRef(name string) (hash object.Hash, found bool) {
	found = copy(hash[:], s.getValue(refKeyPrefix+name)) > 0
	return hash, found
}

// ListRefs returns the refs whose name starts with prefix, in name order.
func (s State) ListRefs(prefix string) (refs []Ref) {
	for next := range s.scanPairs(refKeyPrefix + prefix) {
		ref := Ref{Name: string(next.key[len(refKeyPrefix):])}
		copy(ref.Hash[:], next.value)
		refs = append(refs, ref)
	}
	return refs
}

// GetMetadata returns the value of the named metadata, or nil if it is not set.
func (s State) GetMetadata(name string) []byte {
	if value := s.getValue(metadataKeyPrefix + name); len(value) > 0 {
		return bytes.Clone(value)
	}
	return nil
}
