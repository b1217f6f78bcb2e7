package push

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// state is what the pushes of a clone to one remote store. Without Unsaved, a push would trust what an earlier one has sent, so a
// durable copy precedes each entry and offer. Other changes get no fsync: without them, a push sends or reads more.
type state struct {
	// SyncCount is the number of durable copies so far, and SentHeads has the last head of each branch that preceded one.
	SyncCount int64                  `json:",omitzero"`
	SentHeads map[string]object.Hash `json:",omitempty"`
	Scope     scope
	upload.State
	// Partial has the refs whose last push was completed on one server only.
	Partial map[string]partialPush `json:",omitempty"`
	// AbsentSizes are those of each server's list of accepted losses when it was read. FoundDigest is that of the lost values which the
	// clone has, and which every server has returned.
	AbsentSizes [2]int64 `json:",omitzero"`
	FoundDigest codec.ID `json:",omitzero"`
	// StateEnds is the result of replica.Session.ListStateEnds after the last push.
	StateEnds [2]replica.StateEnd `json:",omitzero"`

	// OlderUploads is set only in the files. It has the result of upload.EncodeUploads for those that precede Unsaved there.
	OlderUploads []byte `json:",omitempty"`

	// isCompact permits OlderUploads. Release 0.5 ignores that field, and would save a push without reading those back, so the remote
	// must require a feature that it lacks.
	isCompact bool
	stored    []byte
}

// maxJSONUploadCount bounds the uploads that are stored as JSON. While a server is out of service, each push adds one.
const maxJSONUploadCount = 16

func (s *state) encode() ([]byte, error) {
	if !s.isCompact {
		return json.Marshal(s)
	}
	stored, olderCount := *s, max(0, len(s.Unsaved)-maxJSONUploadCount)
	stored.OlderUploads, stored.Unsaved = upload.EncodeUploads(s.Unsaved[:olderCount]), s.Unsaved[olderCount:]
	return json.Marshal(&stored)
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

// syncedSuffix is that of the durable copy. A power loss can tear or roll back the other file.
const syncedSuffix = "-synced"

// readState returns an empty state if both files are missing or corrupt.
func readState(config backend.Config) *state {
	if config.Files == nil || !config.IsExclusive {
		return &state{}
	}
	encoded, _ := config.Files.ReadFile(getStateName(config))
	encodedCopy, _ := config.Files.ReadFile(getStateName(config) + syncedSuffix)
	s := decodeState(encoded)
	if hasSameCount := bytes.HasPrefix(encodedCopy, fmt.Appendf(nil, `{"SyncCount":%d,`, s.SyncCount)); !hasSameCount {
		if synced := decodeState(encodedCopy); s.SyncCount < synced.SyncCount {
			if s.SyncCount == 0 { // Release 0.5 drops the count, so s may be the newer one.
				synced.addUploads(s)
			}
			s, synced.stored = synced, nil
		}
	}
	s.ConvertExpired()
	return s
}

func decodeState(encoded []byte) *state {
	s := &state{stored: encoded}
	if json.Unmarshal(encoded, s) != nil {
		return &state{}
	}
	older, err := upload.DecodeUploads(s.OlderUploads)
	if err != nil {
		return &state{}
	}
	s.OlderUploads, s.Unsaved, s.isCompact = nil, append(older, s.Unsaved...), len(older) > 0
	return s
}

// addUploads adds the unsaved uploads of other that s lacks.
func (s *state) addUploads(other *state) {
	if other.Scope != s.Scope {
		other.Expire()
	}
	s.Unsaved = append(s.Unsaved, slices.DeleteFunc(other.Unsaved, func(added *upload.Upload) bool {
		return slices.ContainsFunc(s.Unsaved, func(u *upload.Upload) bool { return u.Head == added.Head && u.UnixTime == added.UnixTime })
	})...)
}

// ListSentHeads returns the last head of each branch that the clone has sent to the remote of config, also before a power loss.
func ListSentHeads(config backend.Config) []object.Hash {
	config.IsExclusive = true // it only reads
	return slices.Collect(maps.Values(readState(config).SentHeads))
}

// saveDurably is save with a durable copy, and precedes the entries or offers of heads.
func (s *state) saveDurably(config backend.Config, heads []backend.Head) error {
	if config.Files == nil || !config.IsExclusive {
		return nil
	} else if s.SentHeads == nil {
		s.SentHeads = map[string]object.Hash{}
	}
	for _, head := range heads {
		if !backend.IsTag(head.Name) {
			s.SentHeads[head.Name] = head.Commit
		}
	}
	s.SyncCount++
	encoded, err := s.encode()
	if err != nil {
		return err
	}
	s.writeEncoded(config, encoded)
	return config.Files.WriteFile(getStateName(config)+syncedSuffix, encoded, true)
}

// save ignores a failure, since a clone whose disk fails must still be able to push.
func (s *state) save(config backend.Config) {
	if encoded, err := s.encode(); err == nil && config.Files != nil && config.IsExclusive {
		s.writeEncoded(config, encoded)
	}
}

func (s *state) writeEncoded(config backend.Config, encoded []byte) {
	if !bytes.Equal(encoded, s.stored) && config.Files.WriteFile(getStateName(config), encoded, false) == nil {
		s.stored = encoded
	}
}

// setSnapshot discards what does not count under snapshot.
func (s *state) setSnapshot(snapshot commitlog.Snapshot) (hasChanged bool) {
	next := scope{Repository: snapshot.Repository, CollectionCount: snapshot.CollectionCount}
	for index, member := range snapshot.Members {
		next.Epochs[index] = member.Epoch
	}
	if s.isCompact = snapshot.HasMarkFeature(); next == s.Scope {
		return false
	} else if next.Repository != s.Scope.Repository {
		s.Unsaved = nil
	}
	s.Scope, s.Partial, s.AbsentSizes, s.FoundDigest = next, nil, [2]int64{}, codec.ID{}
	s.Expire()
	return true
}

// deleteOldUploads bounds the uploads of branches that were abandoned. It keeps each that an entry or an offer may reach, as long as
// isStored accepts its head, since the push that saves it must read it back.
func (s *state) deleteOldUploads(unixTime int64, sentCommits []object.Hash, isStored func(object.Hash) bool) {
	const maxAge, maxCount = 30 * 24 * 3600, 4096
	excessCount := len(s.Unsaved) - maxCount
	s.Unsaved = slices.DeleteFunc(s.Unsaved, func(u *upload.Upload) bool {
		if excessCount <= 0 && unixTime-u.UnixTime <= maxAge {
			return false
		} else if (u.IsReported || u.MayBeNamed || len(u.Replaced) > 0 || slices.Contains(sentCommits, u.Head)) && isStored(u.Head) {
			return false
		}
		excessCount--
		return true
	})
}
