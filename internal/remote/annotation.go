package remote

import (
	"cmp"
	"encoding/binary"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// LabelName is the ref name of a label: an update that only records which slice holds a commit. A label is always
// refused, so it creates no tag.
const LabelName = lengthlog.TagPrefix + "repair"

// PushFlags state what the author of a commit entry knew about the other server of the pair.
type PushFlags uint64

// The flags of a commit entry.
const (
	// FlagSingleCopy means that the push did not reach the other server, which may lack its objects.
	FlagSingleCopy PushFlags = 1 << 1
	// FlagCatchUp means that the other server had moves of an updated ref that this record lacks.
	FlagCatchUp PushFlags = 1 << 2
)

// Annotation is what a commit entry stores in its push ID, because format 1 has no field for it. As a
// big-endian integer, an annotated ID has these bits:
//
//	63-37  random, and equal in all entries of a push
//	36-4   ClockOffset + clockOffsetBias
//	3      HasClockOffset
//	2-1    flags
//	0      0; it is 1 in an ID without an annotation
type Annotation struct {
	Flags PushFlags
	// ClockOffset is the server's clock minus the entry's Time, in seconds.
	ClockOffset    int64
	HasClockOffset bool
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

// AnnotateID returns id with its annotation replaced by a. The push number stays the same.
func (a Annotation) AnnotateID(id lengthlog.ID) lengthlog.ID {
	biasedOffset := uint64(min(max(a.ClockOffset+clockOffsetBias, 0), clockOffsetMask))
	bits := GetPushNumber(id)<<pushNumberShift | biasedOffset<<clockOffsetShift | uint64(a.Flags)
	if a.HasClockOffset {
		bits |= hasClockOffsetBit
	}
	binary.BigEndian.PutUint64(id[:], bits)
	return id
}

// DecodeAnnotation returns the annotation in a push ID, and whether there is one.
func DecodeAnnotation(id lengthlog.ID) (decoded Annotation, found bool) {
	bits := binary.BigEndian.Uint64(id[:])
	if bits&plainIDBit != 0 {
		return Annotation{}, false
	}
	decoded.Flags = PushFlags(bits) & (FlagSingleCopy | FlagCatchUp)
	if bits&hasClockOffsetBit != 0 {
		decoded.HasClockOffset = true
		decoded.ClockOffset = int64(bits>>clockOffsetShift&clockOffsetMask) - clockOffsetBias
	}
	return decoded, true
}

// GetPushNumber returns the part of a push ID that an annotation does not change.
func GetPushNumber(id lengthlog.ID) uint64 { return binary.BigEndian.Uint64(id[:]) >> pushNumberShift }

// IsSamePush reports whether two IDs, with or without annotations, are those of one push.
func IsSamePush(first, second lengthlog.ID) bool {
	return GetPushNumber(first) == GetPushNumber(second)
}

// stampEntry returns entry as a commit entry with its author, the client's time and, if this session has
// observed it, the server's.
func (s *Server) stampEntry(entry lengthlog.Entry) lengthlog.Entry {
	now := s.environment.Now()
	entry.Kind, entry.Time = lengthlog.KindCommit, max(now.Unix(), 0)
	entry.Author = cmp.Or(entry.Author, s.environment.Author)
	stamp, _ := DecodeAnnotation(entry.Push)
	if observed := s.clockOffset.Load(); observed != nil {
		offset := observed.offset
		if strings.HasPrefix(entry.Author, delayAuthorPrefix) {
			offset += observed.uncertainty // a delay marker is an upper bound
		}
		stamp.ClockOffset, stamp.HasClockOffset = now.Add(offset).Unix()-entry.Time, true
	}
	entry.Push = stamp.AnnotateID(entry.Push)
	return entry
}

// IsLabel reports whether update only says which slice holds a commit. Its Head is then a hash prefix.
func IsLabel(update lengthlog.Update) bool {
	return update.Name == LabelName && lengthlog.ID(update.Head[len(lengthlog.ID{}):]).IsZero()
}

// IsOldEntry reports whether a commit entry is older than the lock timeout, by its author's clock and this client's.
func (s *Server) IsOldEntry(record *lengthlog.Record) bool {
	return s.isExpired(time.Unix(record.Time, 0), s.GetClientTime())
}

// DescribePush reports whether the push that set ref is recent enough to be committing on the other
// server still, and whether it has stated that it did not reach that server.
func (s *Server) DescribePush(ref lengthlog.Ref) (isRecent, isSingleCopy bool) {
	count := s.CountRecordsBefore(ref.End)
	if count == 0 {
		return false, false
	}
	record := &s.GetRecords()[count-1]
	stamp, _ := DecodeAnnotation(record.Push)
	return !s.IsOldEntry(record), stamp.Flags&FlagSingleCopy != 0
}

// HasRepairLabel reports whether record is an entry of a repair that has a label.
func HasRepairLabel(record *lengthlog.Record) bool {
	return record.Mergeable && len(record.Updates) > 0 && record.Updates[0].Name == LabelName
}

// IsCopyAuthor reports whether an entry of author copies heads, so that its time is not that of their push.
func IsCopyAuthor(author string) bool { return strings.HasPrefix(author, lengthlog.CopyAuthor) }
