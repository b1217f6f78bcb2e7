package push

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// state is what the pushes of a clone to one remote store. It gets no fsync: without it, a push sends more.
type state struct {
	Scope scope
	upload.State
	// Partial has the refs whose last push was completed on one server only.
	Partial map[string]partialPush `json:",omitempty"`
	// AbsentSizes are those of each server's list of accepted losses when it was read. FoundDigest is that of the lost values which the
	// clone has, and which every server has returned.
	AbsentSizes [2]int64 `json:",omitzero"`
	FoundDigest codec.ID `json:",omitzero"`

	stored []byte
}

// scope is the part of a snapshot under which acknowledgements count.
type scope struct {
	Repository      codec.ID
	Epochs          [2]codec.ID
	CollectionCount int64
}

type partialPush struct {
	Head        object.Hash
	ServerIndex int
}

func getStateName(config backend.Config) string {
	return fmt.Sprint("push-", codec.ComputeDigest([]byte(config.Name)))
}

// readState returns an empty state for a missing or corrupt file.
func readState(config backend.Config) *state {
	s := &state{}
	if config.Files != nil && config.IsExclusive {
		if s.stored, _ = config.Files.ReadFile(getStateName(config)); json.Unmarshal(s.stored, s) != nil {
			s = &state{}
		}
	}
	s.ConvertExpired()
	return s
}

// save ignores a failure, since a clone whose disk fails must still be able to push.
func (s *state) save(config backend.Config) {
	if encoded, err := json.Marshal(s); err == nil && config.Files != nil && config.IsExclusive && !bytes.Equal(encoded, s.stored) {
		if config.Files.WriteFile(getStateName(config), encoded, false) == nil {
			s.stored = encoded
		}
	}
}

// setSnapshot discards what does not count under snapshot.
func (s *state) setSnapshot(snapshot commitlog.Snapshot) (hasChanged bool) {
	next := scope{Repository: snapshot.Repository, CollectionCount: snapshot.CollectionCount}
	for index, member := range snapshot.Members {
		next.Epochs[index] = member.Epoch
	}
	if next == s.Scope {
		return false
	} else if next.Repository != s.Scope.Repository {
		s.Unsaved = nil
	}
	s.Scope, s.Partial, s.AbsentSizes, s.FoundDigest = next, nil, [2]int64{}, codec.ID{}
	s.Expire()
	return true
}

// deleteOldUploads bounds the uploads of branches that were abandoned.
func (s *state) deleteOldUploads(unixTime int64) {
	const maxAge, maxCount = 30 * 24 * 3600, 4096
	s.Unsaved = slices.DeleteFunc(s.Unsaved, func(u *upload.Upload) bool { return !u.IsReported && unixTime-u.UnixTime > maxAge })
	s.Unsaved = s.Unsaved[max(len(s.Unsaved)-maxCount, 0):]
}
