package oldformat

import (
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/cuvela/bkv/internal/codec"
)

// The authors of the commit entries that a repair writes.
const (
	// CopyAuthor starts the author of every entry that copies heads, and whose time is thus not that of their push.
	CopyAuthor = "bkv repair"
	// RestoreMarker is the author for the start of a loss. The pushes that precede it, back to the last one that compared the
	// servers, may have followed an unnoticed restore.
	RestoreMarker = CopyAuthor + " (restore)"
	// GapMarker is the author for the end of a loss whose entries no intact server has supplied.
	GapMarker = CopyAuthor + " (gap)"

	restoreTimePrefix  = CopyAuthor + " (restored at) "
	replayAuthorPrefix = CopyAuthor + " of "
)

// PushFlags state what the author of a commit entry knew about the other server.
type PushFlags uint64

// The flags of a commit entry.
const (
	// FlagSingleCopy means that the push did not reach the other server.
	FlagSingleCopy PushFlags = 1 << 1
	// FlagCatchUp means that the other server had moves of an updated ref that this record lacks.
	FlagCatchUp PushFlags = 1 << 2
)

// Annotation is what a commit entry stores in its push ID.
type Annotation struct {
	Flags PushFlags
	// ClockOffset is the server's clock minus the entry's Time, in seconds.
	ClockOffset    int64
	HasClockOffset bool
}

// DecodeAnnotation returns the annotation in a push ID, and whether there is one.
func DecodeAnnotation(id codec.ID) (decoded Annotation, found bool) {
	bits := binary.BigEndian.Uint64(id[:])
	if bits&1 != 0 {
		return decoded, false
	}
	decoded.Flags = PushFlags(bits) & (FlagSingleCopy | FlagCatchUp)
	if decoded.HasClockOffset = bits&(1<<3) != 0; decoded.HasClockOffset {
		decoded.ClockOffset = int64(bits>>4&(1<<33-1)) - 0x1_5555_5555
	}
	return decoded, true
}

// ReceiptFlags are the statements of a receipt.
type ReceiptFlags byte

// The flags of a receipt, of which it has at least one.
const (
	// ReceiptPrompt means that the entry has arrived within 2 s of its time.
	ReceiptPrompt ReceiptFlags = 1 << iota
	// ReceiptSaved means that every server has saved the push.
	ReceiptSaved
)

// ExpectsReceipt reports whether the author of the entry with the nonce token has announced a receipt.
func ExpectsReceipt(token codec.ID) bool { return binary.BigEndian.Uint64(token[:])&(1<<17|1) == 1<<17 }

// ListReceiptNonces returns the nonces of those receipts for token that have flag.
func ListReceiptNonces(token codec.ID, flag ReceiptFlags) []codec.ID {
	return []codec.ID{codec.ComputeDigest(append(token[:], byte(flag))), codec.ComputeDigest(append(token[:], byte(ReceiptPrompt|ReceiptSaved)))}
}

// Origin describes the entry in which a move of refs was first recorded.
type Origin struct {
	Author string
	Time   int64
	// Annotation has FlagCatchUp if moves may be missing just before this one, and FlagSingleCopy unless the push has compared both servers.
	Annotation
	// MaxDelay bounds the seconds after Time for which a replayed push may have been in transit.
	MaxDelay int64
	// IsReplayed is set if that entry was in another record.
	IsReplayed bool
}

// FollowsGap reports whether the refs may have had other heads between their previous ones and those of this move.
func (o Origin) FollowsGap() bool { return o.Flags&FlagCatchUp != 0 }

// HasComparedServers reports whether the push would have noticed an earlier restore of one server.
func (o Origin) HasComparedServers() bool { return o.Flags&FlagSingleCopy == 0 }

// GetOrigin returns the origin of record, which is a commit entry.
func GetOrigin(record *Record) Origin {
	if text, found := strings.CutPrefix(record.Author, replayAuthorPrefix); found {
		idText, text, _ := strings.Cut(text, " ")
		timeText, author, _ := strings.Cut(text, " ")
		id, isValid := codec.ParseID(idText)
		if seconds, err := strconv.ParseUint(timeText, 10, 63); isValid && err == nil {
			annotation, _ := DecodeAnnotation(id)
			return Origin{Author: author, Time: int64(seconds), Annotation: annotation, MaxDelay: int64(binary.BigEndian.Uint64(id[:]) >> 37), IsReplayed: true}
		}
	}
	annotation, isAnnotated := DecodeAnnotation(record.Push)
	isCopy := strings.HasPrefix(record.Author, CopyAuthor)
	if isCopy || record.After.IsStale() {
		annotation.Flags |= FlagCatchUp
	}
	// A clone's first push knows no durable position, so only its flag tells whether it has reached the other server.
	isFirstPush := isAnnotated && len(record.Updates) > 0 && record.Durable.Offset == 0
	if record.Peer.Offset > 0 && !isCopy {
		annotation.Flags &^= FlagSingleCopy
	} else if isCopy || !isFirstPush {
		annotation.Flags |= FlagSingleCopy
	}
	return Origin{Author: record.Author, Time: record.Time, Annotation: annotation}
}

// GetLossMarker returns the author of the loss marker that record is or stands for, or "".
func GetLossMarker(record *Record) string {
	switch isChanged := record.Before.Mark != record.After.Mark || record.Kind == KindEpoch; {
	case isChanged && !record.Before.IsStale() && record.After.IsStale():
		return RestoreMarker
	case isChanged && record.Before.IsStale() && !record.After.IsStale() && record.Peer.Offset == 0:
		return GapMarker
	case !record.Void && (record.Author == RestoreMarker || record.Author == GapMarker || strings.HasPrefix(record.Author, restoreTimePrefix)):
		return record.Author
	}
	return ""
}

// ParseRestoreTime returns the Unix time of the restore that marker, a result of GetLossMarker, states, or 0.
func ParseRestoreTime(marker string) int64 {
	seconds, _ := strconv.ParseUint(strings.TrimPrefix(marker, restoreTimePrefix), 10, 63)
	return int64(seconds)
}
