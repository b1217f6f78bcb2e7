package remote

import (
	"cmp"
	"encoding/binary"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// PushFlags state what the author of a commit entry knew about the other server of the pair.
type PushFlags uint64

// The flags of a commit entry.
const (
	// FlagSingleCopy means that the push did not reach the other server, which may lack its objects.
	FlagSingleCopy PushFlags = 1 << 1
	// FlagCatchUp means that the other server had moves of an updated ref that this record lacks.
	FlagCatchUp PushFlags = 1 << 2
)

// annotation is what a commit entry stores in its push ID, because format 1 has no field for it. As a
// big-endian integer, an annotated ID has these bits:
//
//	63-37  random, and equal in all entries of a push
//	36-4   clockOffset + clockOffsetBias
//	3      hasClockOffset
//	2-1    flags
//	0      0; it is 1 in an ID without an annotation
type annotation struct {
	flags PushFlags
	// clockOffset is the server's clock minus the entry's Time, in seconds.
	clockOffset    int64
	hasClockOffset bool
}

const (
	plainIDBit        = 1 << 0
	hasClockOffsetBit = 1 << 3
	clockOffsetShift  = 4
	clockOffsetMask   = 1<<33 - 1
	pushNumberShift   = 37
	// clockOffsetBias permits offsets from -181 to +90 years. It encodes small ones without zero bytes,
	// which a frame would have to escape.
	clockOffsetBias = 0x1_5555_5555
)

// annotateID returns the ID that has the push number of id, and a.
func (a annotation) annotateID(id lengthlog.ID) lengthlog.ID {
	biasedOffset := uint64(min(max(a.clockOffset+clockOffsetBias, 0), clockOffsetMask))
	bits := getPushNumber(id)<<pushNumberShift | biasedOffset<<clockOffsetShift | uint64(a.flags)
	if a.hasClockOffset {
		bits |= hasClockOffsetBit
	}
	binary.BigEndian.PutUint64(id[:], bits)
	return id
}

// decodeAnnotation returns the annotation in a push ID, and whether there is one.
func decodeAnnotation(id lengthlog.ID) (decoded annotation, found bool) {
	bits := binary.BigEndian.Uint64(id[:])
	if bits&plainIDBit != 0 {
		return annotation{}, false
	}
	decoded.flags = PushFlags(bits) & (FlagSingleCopy | FlagCatchUp)
	if bits&hasClockOffsetBit != 0 {
		decoded.hasClockOffset = true
		decoded.clockOffset = int64(bits>>clockOffsetShift&clockOffsetMask) - clockOffsetBias
	}
	return decoded, true
}

// getPushNumber returns the part of a push ID that an annotation does not change.
func getPushNumber(id lengthlog.ID) uint64 { return binary.BigEndian.Uint64(id[:]) >> pushNumberShift }

// isSamePush reports whether two IDs, with or without annotations, are those of one push.
func isSamePush(first, second lengthlog.ID) bool {
	return getPushNumber(first) == getPushNumber(second)
}

// stampEntry returns entry as a commit entry with its author, the client's time and, if this session has
// observed it, the server's.
func (s *Server) stampEntry(entry lengthlog.Entry) lengthlog.Entry {
	now := s.environment.Now()
	entry.Kind, entry.Time = lengthlog.KindCommit, max(now.Unix(), 0)
	entry.Author = cmp.Or(entry.Author, s.environment.Author)
	stamp, _ := decodeAnnotation(entry.Push)
	if offset := s.clockOffset.Load(); offset != nil {
		stamp.clockOffset, stamp.hasClockOffset = now.Add(*offset).Unix()-entry.Time, true
	}
	entry.Push = stamp.annotateID(entry.Push)
	return entry
}
