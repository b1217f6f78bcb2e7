package lengthlog

import (
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/refname"
)

// Kind is an entry's type.
type Kind uint8

// The kinds of entry.
const (
	// KindBarrier has no effect. Its author appends it to obtain a durable prefix.
	KindBarrier Kind = 1
	// KindCommit commits Slices, and applies Updates if all of their expectations hold.
	KindCommit Kind = 2
	// KindSeal makes the committed lengths of Packs final.
	KindSeal Kind = 3
	// KindStale marks this server as having lost data.
	KindStale Kind = 4
	// KindPeerStale marks the other server as having lost data in PeerEpoch.
	KindPeerStale Kind = 5
	// KindEpoch starts Epoch. After the first epoch it also marks this server, until KindRestored.
	KindEpoch Kind = 6
	// KindRestored clears the mark that the entry with nonce Mark set, if that is the latest mark.
	KindRestored Kind = 7
)

// Update moves one ref.
type Update struct {
	Name string
	// Expected is the Token that the ref must have, and zero if the ref must be absent.
	Expected ID
	Head     object.Hash
	// Slice, with its transitive dependencies, holds the closure of Head.
	Slice Slice
}

// Entry is one statement in the record. Which fields after Peer are stored depends on Kind.
type Entry struct {
	Kind Kind
	// Nonce is new in each attempt to append the entry.
	Nonce ID
	// Epoch is the epoch in which the entry applies. A barrier stores nothing from here on.
	Epoch int64
	// Durable and Peer are the author's last durable positions on this server and on the other.
	Durable Position
	Peer    Position

	Push    ID
	Time    int64 // Unix seconds on the author's clock, which may be wrong
	Author  string
	Slices  []Slice
	Updates []Update
	// Mergeable permits any client to merge the heads of Updates if they are refused.
	Mergeable bool

	Packs     []ID
	PeerEpoch int64
	Mark      ID
}

func (e *Entry) encode() []byte {
	buffer := append(append(make([]byte, 0, 256), byte(e.Kind)), e.Nonce[:]...)
	if e.Kind == KindBarrier {
		return buffer
	}
	buffer = e.Peer.append(e.Durable.append(codec.AppendInt(buffer, e.Epoch)))
	switch e.Kind {
	case KindCommit:
		return e.appendCommit(buffer)
	case KindSeal:
		buffer = codec.AppendInt(buffer, len(e.Packs))
		for _, pack := range e.Packs {
			buffer = append(buffer, pack[:]...)
		}
	case KindPeerStale:
		buffer = codec.AppendInt(buffer, e.PeerEpoch)
	case KindRestored:
		buffer = append(buffer, e.Mark[:]...)
	}
	return buffer
}

func (e *Entry) appendCommit(buffer []byte) []byte {
	buffer = codec.AppendInt(append(buffer, e.Push[:]...), max(e.Time, 0))
	buffer = codec.AppendBool(codec.AppendBytes(buffer, e.Author), e.Mergeable)
	buffer = codec.AppendInt(buffer, len(e.Slices))
	for _, slice := range e.Slices {
		buffer = slice.Append(buffer)
	}
	buffer = codec.AppendInt(buffer, len(e.Updates))
	for _, update := range e.Updates {
		buffer = codec.AppendBytes(buffer, update.Name)
		buffer = append(append(buffer, update.Expected[:]...), update.Head[:]...)
		// A slice that the entry commits is named by its 1-based index; 0 precedes any other.
		index := slices.Index(e.Slices, update.Slice) + 1
		if buffer = codec.AppendInt(buffer, index); index == 0 {
			buffer = update.Slice.Append(buffer)
		}
	}
	return buffer
}

func decodeEntry(payload []byte) (*Entry, error) {
	decoder := codec.NewDecoder(payload)
	entry := &Entry{Kind: Kind(decoder.ReadUint8())}
	decoder.ReadInto(entry.Nonce[:])
	if entry.Nonce.IsZero() {
		decoder.Fail()
	}
	if entry.Kind != KindBarrier {
		entry.Epoch = decoder.ReadInt()
		entry.Durable = readPosition(decoder)
		entry.Peer = readPosition(decoder)
	}
	switch entry.Kind {
	case KindBarrier, KindStale, KindEpoch:
	case KindCommit:
		entry.readCommit(decoder)
	case KindSeal:
		entry.Packs = make([]ID, decoder.ReadCount(len(ID{})))
		for index := range entry.Packs {
			decoder.ReadInto(entry.Packs[index][:])
		}
	case KindPeerStale:
		entry.PeerEpoch = decoder.ReadInt()
	case KindRestored:
		decoder.ReadInto(entry.Mark[:])
	default:
		decoder.Fail()
	}
	return entry, decoder.Finish("length record entry")
}

func (e *Entry) readCommit(decoder *codec.Decoder) {
	decoder.ReadInto(e.Push[:])
	e.Time = decoder.ReadInt()
	e.Author = string(decoder.ReadBytes())
	e.Mergeable = decoder.ReadBool()
	e.Slices = make([]Slice, decoder.ReadCount(MinSliceSize))
	for index := range e.Slices {
		e.Slices[index] = ReadSlice(decoder)
	}
	e.Updates = make([]Update, decoder.ReadCount(object.HashSize))
	for index := range e.Updates {
		update := &e.Updates[index]
		update.Name = readRefName(decoder)
		decoder.ReadInto(update.Expected[:])
		decoder.ReadInto(update.Head[:])
		if sliceIndex := decoder.ReadBounded(len(e.Slices)); sliceIndex > 0 {
			update.Slice = e.Slices[sliceIndex-1]
		} else {
			update.Slice = ReadSlice(decoder)
		}
	}
}

// Prefixes of the two namespaces of refs.
const (
	BranchPrefix = "heads/"
	TagPrefix    = "tags/"
)

// IsTag reports whether name, the full name of a ref, is that of a tag.
func IsTag(name string) bool { return strings.HasPrefix(name, TagPrefix) }

func readRefName(decoder *codec.Decoder) string {
	name := string(decoder.ReadBytes())
	shortName, found := strings.CutPrefix(name, BranchPrefix)
	if !found {
		shortName, found = strings.CutPrefix(name, TagPrefix)
	}
	if !found || refname.Validate(shortName) != nil {
		decoder.Fail()
	}
	return name
}

// CopyAuthor is the Author of an entry that gives refs the heads that the other server or a clone has.
// Such an entry may stand for many pushes, and its Time is that of the copy.
const CopyAuthor = "bkv repair"
