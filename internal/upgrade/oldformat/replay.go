package oldformat

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/upgrade/spill"
)

const (
	// maxEpochStep bounds what one entry adds to the highest epoch.
	maxEpochStep = 1 << 19
	// readWindow is the length of one read of the length record. The old clients compare a quoted position only within that distance.
	readWindow = 1 << 20
)

// Summary is the replayed state, apart from refs and packs.
type Summary struct {
	Position Position
	// IsDamaged is set once an entry of this epoch cannot be decoded, or contradicts the entries before it.
	IsDamaged bool
	// Mark is the nonce of the latest entry that has marked this server and has not been cleared.
	Mark codec.ID
	// Peer is the latest position that an author has called durable on the other server, and PeerStaleEpoch the latest epoch in
	// which that server has lost data.
	Peer           Position
	PeerStaleEpoch int64
}

// IsStale reports whether the server has any mark but that of a fence of format 1 or 2.
func (s Summary) IsStale() bool {
	isFence := func(layout string) bool {
		return s.Mark == codec.ComputeDigest(fmt.Appendf(nil, layout, s.Position.Epoch))
	}
	return !s.Mark.IsZero() && !isFence("fence %d") && !isFence("format 2 fence %d")
}

// Outcome is the effect of a commit entry.
type Outcome int

// The outcomes. Any other kind of entry is Voided.
const (
	// Voided means that a pack was sealed, or that the entry is of another epoch.
	Voided Outcome = iota
	// Refused means that the slices were committed, and that no ref has moved.
	Refused
	// Accepted means that the slices were committed, and that every ref has moved.
	Accepted
)

// Record is a replayed entry.
type Record struct {
	Entry
	// Start and End delimit its first valid frame.
	Start, End int64
	// Void is set if the entry is of another epoch, or cannot be decoded.
	Void          bool
	Outcome       Outcome
	Before, After Summary
}

// packState has the epoch of a pack's commits. A later epoch seals the pack too.
type packState struct {
	epoch    int64
	isSealed bool
}

// Replay applies the length record from offset 0. The zero value is ready for use.
type Replay struct {
	Summary
	// Arena, which may be nil, has the memory that grows with the records.
	Arena *spill.Arena
	// Length is the number of bytes that Feed has consumed, and pending the unfinished frame at their end.
	Length       int64
	pending      []byte
	lastChecksum codec.ID
	tokens       map[string]codec.ID
	packs        map[codec.ID]packState
	// ends and hashes have Record.End and the running hash of each record.
	ends   []int64
	hashes [][4]byte
}

// Feed consumes the next bytes, and skips torn frames. It calls visit for each record, and returns false as soon as visit does.
func (r *Replay) Feed(data []byte, visit func(*Record) bool) bool {
	if r.tokens == nil {
		r.tokens, r.packs = map[string]codec.ID{}, map[codec.ID]packState{}
	}
	r.Length += int64(len(data))
	data = append(r.pending, data...)
	var previous []byte
	for length := bytes.IndexByte(data, frameEnd) + 1; length > 0; length = bytes.IndexByte(data, frameEnd) + 1 {
		frame := data[max(bytes.LastIndexByte(data[:length], frameStart), 0):length]
		data = data[length:]
		end := r.Length - int64(len(data))
		if bytes.Equal(frame, previous) {
			r.Position.Offset = end
			continue
		}
		payload, checksum, isValid := decodeFrame(frame)
		if !isValid {
			continue
		} else if previous = frame; checksum == r.lastChecksum {
			r.Position.Offset = end
			continue
		}
		record := &Record{Start: end - int64(len(frame)), End: end, Before: r.Summary}
		if record.Entry, isValid = decodeEntry(payload); !isValid {
			record.Entry, record.Void, r.IsDamaged = Entry{}, true, true
		} else if record.Kind != KindBarrier {
			r.applyEntry(record)
		}
		hash := codec.ComputeDigest(append(r.Position.Hash[:], checksum[:]...))
		r.Position.Offset, r.Position.Hash, r.Position.Anchor = end, [4]byte(hash[:]), [4]byte(frame[len(frame)-5:])
		r.lastChecksum, r.ends, r.hashes = checksum, spill.Append(r.Arena, r.ends, end), spill.Append(r.Arena, r.hashes, r.Position.Hash)
		if record.After = r.Summary; !visit(record) {
			return false
		}
	}
	r.pending = nil
	if start := bytes.LastIndexByte(data, frameStart); start >= 0 && len(data)-start < maxFrameSize {
		r.pending = bytes.Clone(data[start:])
	}
	return true
}

func (r *Replay) applyEntry(record *Record) {
	epoch := r.Position.Epoch
	epochLimit := max(epoch, r.Peer.Epoch, r.PeerStaleEpoch) + maxEpochStep
	if record.Kind == KindEpoch && record.Epoch > epoch {
		if r.Position.Epoch, r.IsDamaged = min(record.Epoch, epochLimit), false; record.Epoch > 1 {
			r.Mark = record.Nonce
		}
		return
	} else if record.Kind == KindEpoch || record.Epoch != epoch {
		record.Void, r.IsDamaged = true, r.IsDamaged || record.Epoch > epoch
		return
	}
	if quoted := record.Durable; quoted.Offset > record.Start || quoted.Offset > record.Start-readWindow && r.Contradicts(quoted) {
		r.IsDamaged = true
	}
	peer := record.Peer
	if peer.Epoch = min(peer.Epoch, epochLimit); r.Peer.isBefore(peer) {
		r.Peer = peer
	}
	switch record.Kind {
	case KindCommit:
		record.Outcome = r.applyCommit(record)
	case KindSeal:
		for _, id := range record.Packs {
			r.packs[id] = packState{isSealed: true}
		}
	case KindStale:
		r.Mark = record.Nonce
	case KindPeerStale:
		r.PeerStaleEpoch = max(r.PeerStaleEpoch, min(record.PeerEpoch, epochLimit))
	case KindRestored:
		if r.Mark == record.Mark {
			r.Mark = codec.ID{}
		}
	}
}

func (r *Replay) applyCommit(record *Record) Outcome {
	if slices.ContainsFunc(record.Slices, func(next Slice) bool {
		state := r.packs[next.Pack]
		return state.isSealed || state.epoch != 0 && state.epoch < record.Epoch
	}) {
		return Voided
	}
	for _, next := range record.Slices {
		r.packs[next.Pack] = packState{epoch: record.Epoch}
	}
	if slices.ContainsFunc(record.Updates, func(update Update) bool { return r.tokens[update.Name] != update.Expected }) {
		return Refused
	}
	for _, update := range record.Updates {
		r.tokens[update.Name] = record.Nonce
	}
	return Accepted
}

// Contradicts reports whether the bytes so far lack the prefix claim. A later epoch supersedes every claim.
func (r *Replay) Contradicts(claim Position) bool {
	return claim.Epoch >= r.Position.Epoch && r.LacksPrefix(claim)
}

// LacksPrefix is Contradicts for a claim of any epoch.
func (r *Replay) LacksPrefix(claim Position) bool {
	count := sort.Search(len(r.ends), func(index int) bool { return r.ends[index] > claim.Offset })
	return claim.Offset > 0 && (claim.Epoch > r.Position.Epoch || claim.Offset > r.Length || count == 0 || r.hashes[count-1] != claim.Hash)
}
