package commitlog

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
)

// StaleReasons is a set of reasons why a member is out of service.
type StaleReasons uint8

// The elements of StaleReasons.
const (
	StaleLoss        StaleReasons = 1 << iota // it lacks acknowledged bytes
	StaleSyncFailure                          // an fsync has failed, so its readable bytes may not be on its disk
	StaleAdmission                            // its directory is new, restored or seeded
)

// Membership is what a snapshot says about one server.
type Membership struct {
	// Directory is the name of its store directory, which is its identity.
	Directory string
	// Epoch is random, and changes when the member enters service. EpochCount counts those changes, but not an admission.
	Epoch        codec.ID
	EpochCount   int64
	StaleReasons StaleReasons
}

// Loss says that pushes from before UnixTime may be missing from a member's records.
type Loss struct {
	// StartTime is 0, or a time up to which the records have every push.
	StartTime, UnixTime int64
	// Order is at least that of each move that the repair has read.
	Order int64
	// HadIntactPeer is set if the other member has supplied every saved push.
	HadIntactPeer bool
}

// Snapshot is the payload of an entry in the record "state". The zero value is none, and precedes every snapshot.
type Snapshot struct {
	// Generation and Version order the snapshots, in that priority. Only an admission raises Generation.
	Generation, Version int64
	ID, Repository      codec.ID
	// Members are one or two, in commit order.
	Members                         []Membership
	FeedGeneration, CollectionCount int64
	// RepairCount is raised at the start and at the end of a full repair of a single server in service, so it is odd between the two.
	RepairCount int64
	// Losses has an element for each return to service, oldest first.
	Losses           []Loss
	Settings         map[string]string
	RequiredFeatures []string
}

// Compare orders snapshots by age. Two different ones can be equally old.
func (s Snapshot) Compare(other Snapshot) int {
	return cmp.Or(cmp.Compare(s.Generation, other.Generation), cmp.Compare(s.Version, other.Version))
}

// FindMember returns the index of the member in directory, or -1.
func (s Snapshot) FindMember(directory string) int {
	return slices.IndexFunc(s.Members, func(m Membership) bool { return m.Directory == directory })
}

// NewVersion returns a successor of s that shares no memory with it.
func (s Snapshot) NewVersion(id codec.ID) Snapshot {
	settings := map[string]string{}
	maps.Copy(settings, s.Settings)
	s.Version, s.ID, s.Settings = s.Version+1, id, settings
	s.Members, s.Losses, s.RequiredFeatures = slices.Clone(s.Members), slices.Clone(s.Losses), slices.Clone(s.RequiredFeatures)
	return s
}

// MayOverwrite reports whether any client may copy s over the older snapshot. Otherwise older may be the only evidence
// of a restore, and its server is stale.
func (s Snapshot) MayOverwrite(older Snapshot) bool {
	return s.Generation == older.Generation && slices.EqualFunc(s.Members, older.Members, func(next, previous Membership) bool {
		return next.Directory == previous.Directory && next.Epoch == previous.Epoch && previous.StaleReasons&^next.StaleReasons == 0
	})
}

// Merge returns the successor of two different snapshots of equal age, which is the same for every client. They have
// none if their directories differ.
func (s Snapshot) Merge(other Snapshot) (merged Snapshot, hasSuccessor bool) {
	if bytes.Compare(s.ID[:], other.ID[:]) > 0 {
		s, other = other, s
	}
	if !slices.EqualFunc(s.Members, other.Members, func(a, b Membership) bool { return a.Directory == b.Directory }) {
		return Snapshot{}, false
	}
	merged = s.NewVersion(codec.ComputeDigest(slices.Concat(s.ID[:], other.ID[:])))
	merged.FeedGeneration, merged.CollectionCount = max(s.FeedGeneration, other.FeedGeneration), max(s.CollectionCount, other.CollectionCount)
	merged.RequiredFeatures = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.RequiredFeatures, other.RequiredFeatures))))
	if len(other.Losses) > len(s.Losses) {
		merged.Losses = slices.Clone(other.Losses)
	}
	for index, member := range other.Members {
		if merged.Members[index].StaleReasons |= member.StaleReasons; member.Epoch != s.Members[index].Epoch {
			merged.Members[index].StaleReasons |= StaleLoss
		}
	}
	return merged, true
}

// Encode returns the payload for EncodeEntry.
func (s Snapshot) Encode() []byte {
	buffer := slices.Concat(codec.AppendInt(codec.AppendInt(nil, s.Generation), s.Version), s.ID[:], s.Repository[:])
	buffer = codec.AppendInt(buffer, len(s.Members))
	for _, member := range s.Members {
		buffer = append(codec.AppendBytes(buffer, member.Directory), member.Epoch[:]...)
		buffer = append(codec.AppendInt(buffer, member.EpochCount), byte(member.StaleReasons))
	}
	buffer = codec.AppendInt(codec.AppendInt(codec.AppendInt(codec.AppendInt(buffer, s.FeedGeneration), s.CollectionCount), s.RepairCount), len(s.Losses))
	for _, loss := range s.Losses {
		buffer = codec.AppendBool(codec.AppendInt(codec.AppendInt(codec.AppendInt(buffer, loss.StartTime), loss.UnixTime), loss.Order), loss.HadIntactPeer)
	}
	buffer = codec.AppendInt(buffer, len(s.Settings))
	for _, name := range slices.Sorted(maps.Keys(s.Settings)) {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, name), s.Settings[name])
	}
	buffer = codec.AppendInt(buffer, len(s.RequiredFeatures))
	for _, name := range s.RequiredFeatures {
		buffer = codec.AppendBytes(buffer, name)
	}
	return buffer
}

// maxCounter bounds the counters of a snapshot far above any real value, so that an accepted snapshot has successors.
const maxCounter = 1 << 48

// DecodeSnapshot decodes the result of Snapshot.Encode. It ignores the fields that a required feature has appended.
func DecodeSnapshot(payload []byte) (Snapshot, error) {
	decoder := codec.NewDecoder(payload)
	s := Snapshot{Generation: decoder.ReadInt(), Version: decoder.ReadInt(), ID: decoder.ReadID(), Repository: decoder.ReadID()}
	for range decoder.ReadBounded(2) {
		s.Members = append(s.Members, Membership{string(decoder.ReadBytes()), decoder.ReadID(), decoder.ReadInt(), StaleReasons(decoder.ReadUint8())})
	}
	s.FeedGeneration, s.CollectionCount, s.RepairCount, s.Settings = decoder.ReadInt(), decoder.ReadInt(), decoder.ReadInt(), map[string]string{}
	for range decoder.ReadCount(2) {
		s.Losses = append(s.Losses, Loss{decoder.ReadInt(), decoder.ReadInt(), decoder.ReadInt(), decoder.ReadBool()})
	}
	for range decoder.ReadCount(2) {
		name := string(decoder.ReadBytes())
		s.Settings[name] = string(decoder.ReadBytes())
	}
	for range decoder.ReadCount(1) {
		s.RequiredFeatures = append(s.RequiredFeatures, string(decoder.ReadBytes()))
	}
	if len(s.RequiredFeatures) > 0 {
		decoder.ReadRaw(decoder.Len())
	}
	highest := max(s.Generation, s.Version, s.FeedGeneration, s.CollectionCount, s.RepairCount)
	for _, member := range s.Members {
		highest = max(highest, member.EpochCount)
	}
	if highest > maxCounter || s.Generation == 0 || len(s.Members) == 0 || (len(s.Members) == 2 && s.Members[0].Directory == s.Members[1].Directory) {
		decoder.Fail()
	}
	return s, decoder.Finish("snapshot")
}
