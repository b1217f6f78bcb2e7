package remote

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// Replication repeats each push of the other server in a replayed entry. That entry has the time of the copy, and
// stores the Origin of the push in its Author. Releases 0.1 and 0.2 take it for any other copy.
const replayAuthorPrefix = lengthlog.CopyAuthor + " of "

// A loss marker is a commit entry without slices or updates, which repeats a loss from the other server's record.
const (
	// RestoreMarker is the Author for the start of a loss. The pushes that precede it, back to the last one that compared
	// the servers, may have followed an unnoticed restore.
	RestoreMarker = lengthlog.CopyAuthor + " (restore)"
	// GapMarker is the Author for the end of a loss whose entries no intact server has supplied.
	GapMarker = lengthlog.CopyAuthor + " (gap)"
	// restoreTimePrefix, followed by the server's time in Unix seconds, is the Author for a restore that no client noticed.
	restoreTimePrefix = lengthlog.CopyAuthor + " (restored at) "
)

// ParseRestoreTime returns the time of the restore that marker, a result of GetLossMarker, states.
func ParseRestoreTime(marker string) (restoreTime int64, found bool) {
	text, found := strings.CutPrefix(marker, restoreTimePrefix)
	if !found {
		return 0, false
	}
	seconds, _ := strconv.ParseUint(text, 10, 63)
	return int64(seconds), true
}

// UnknownDelay is the largest Origin.MaxDelay. A replayed entry stores that in place of a push number.
const UnknownDelay = 1<<(64-pushNumberShift) - 1

// Origin describes the entry in which a move of refs was first recorded.
type Origin struct {
	Author string
	Time   int64
	// Annotation has FlagCatchUp if moves may be missing just before this one, and FlagSingleCopy unless the push has
	// compared both servers.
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

// FormatReplayAuthor returns the Author of a replayed entry with the origin o.
func (o Origin) FormatReplayAuthor() string {
	var id lengthlog.ID
	binary.BigEndian.PutUint64(id[:], uint64(o.MaxDelay)<<pushNumberShift)
	return fmt.Sprintf("%s%s %d %s", replayAuthorPrefix, o.AnnotateID(id), o.Time, o.Author)
}

// GetOrigin returns the origin of record, which is a commit entry.
func GetOrigin(record *lengthlog.Record) Origin {
	if origin := parseReplayAuthor(record.Author); origin.IsReplayed {
		return origin
	}
	annotation, isAnnotated := DecodeAnnotation(record.Push)
	isCopy := IsCopyAuthor(record.Author)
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

// parseReplayAuthor returns the zero Origin unless author is from FormatReplayAuthor.
func parseReplayAuthor(author string) Origin {
	text, found := strings.CutPrefix(author, replayAuthorPrefix)
	if !found {
		return Origin{}
	}
	idText, text, _ := strings.Cut(text, " ")
	timeText, author, _ := strings.Cut(text, " ")
	id, idErr := hex.DecodeString(idText)
	seconds, timeErr := strconv.ParseUint(timeText, 10, 63)
	if idErr != nil || timeErr != nil || len(id) != len(lengthlog.ID{}) {
		return Origin{}
	}
	annotation, _ := DecodeAnnotation(lengthlog.ID(id))
	maxDelay := int64(GetPushNumber(lengthlog.ID(id)))
	return Origin{Author: author, Time: int64(seconds), Annotation: annotation, MaxDelay: maxDelay, IsReplayed: true}
}

// GetLossMarker returns the loss marker that record is or stands for, or "". before is the state before record.
func GetLossMarker(before lengthlog.Summary, record *lengthlog.Record) string {
	switch wasStale, isStale := before.IsStale(), record.After.IsStale(); {
	case !wasStale && isStale:
		return RestoreMarker
	case wasStale && !isStale && record.Peer.Offset == 0: // see ClearStaleFlag
		return GapMarker
	case !record.Void && (record.Author == RestoreMarker || record.Author == GapMarker || strings.HasPrefix(record.Author, restoreTimePrefix)):
		return record.Author
	}
	return ""
}
