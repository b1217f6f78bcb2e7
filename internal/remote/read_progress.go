package remote

import (
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// maxReadProgressAge is the time after which an interrupted read-back starts again.
const maxReadProgressAge = 7 * 24 * time.Hour

// ReadProgress says that an interrupted push has read back the first Count keys of a list. Without it, a push that is
// always interrupted sooner than its read-back takes would never end.
type ReadProgress struct {
	// Name is a ref of that push.
	Name string
	// First is the first key, and Digest that of all Count.
	First  object.Hash
	Count  int
	Digest lengthlog.ID
	// Unreadable are those of the keys that have failed.
	Unreadable      []object.Hash `json:",omitempty"`
	Epoch, UnixTime int64
}

func computeKeyDigest(keys []object.Hash) lengthlog.ID {
	joined := make([]byte, 0, len(keys)*object.HashSize)
	for _, key := range keys {
		joined = append(joined, key[:]...)
	}
	return lengthlog.ComputeDigest(joined)
}

// FindReadProgress returns the stored progress in keys, or the zero value.
func (s *Server) FindReadProgress(keys []object.Hash) ReadProgress {
	for _, stored := range s.State.ReadProgress {
		if stored.Count <= len(keys) && stored.First == keys[0] && stored.Digest == computeKeyDigest(keys[:stored.Count]) && s.isCurrent(stored) {
			return stored
		}
	}
	return ReadProgress{}
}

func (s *Server) isCurrent(stored ReadProgress) bool {
	return stored.Epoch == s.GetSummary().Position.Epoch && s.GetClientTime().Sub(time.Unix(stored.UnixTime, 0)).Abs() < maxReadProgressAge
}

// RecordReadProgress records that a push of the ref name has read keys, which is not empty.
func (s *Server) RecordReadProgress(name string, keys, unreadable []object.Hash) {
	kept := slices.DeleteFunc(s.State.ReadProgress, func(stored ReadProgress) bool { return stored.First == keys[0] || !s.isCurrent(stored) })
	s.State.ReadProgress = append(kept, ReadProgress{
		Name: name, First: keys[0], Count: len(keys), Digest: computeKeyDigest(keys), Unreadable: slices.Clone(unreadable),
		Epoch: s.GetSummary().Position.Epoch, UnixTime: s.GetClientTime().Unix(),
	})
}

// DeleteReadProgress follows a push of heads that has ended without an interruption, so that the next reads everything again.
func (m *ServerState) DeleteReadProgress(heads []Head) {
	m.ReadProgress = slices.DeleteFunc(m.ReadProgress, func(stored ReadProgress) bool {
		return slices.ContainsFunc(heads, func(head Head) bool { return head.Name == stored.Name })
	})
}
