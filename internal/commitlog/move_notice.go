package commitlog

import (
	"strings"

	"github.com/cuvela/bkv/internal/codec"
)

// RetiredPrefix precedes the name of a directory in the snapshot that tells it of its replacement. No store directory has such a name.
const RetiredPrefix = "retired:"

// IsRetired reports whether m is the member that a notice retires.
func (m Membership) IsRetired() bool { return strings.HasPrefix(m.Directory, RetiredPrefix) }

// movedSetting is in a move notice only. Its value is the ID of the snapshot that the notice has replaced.
const movedSetting = "moved-snapshot"

// NewMoveNotice returns the snapshot that retires every member of s, because the remote has moved. It is the same for every client.
func (s Snapshot) NewMoveNotice() Snapshot {
	notice := s.NewVersion(codec.ComputeDigest([]byte(RetiredPrefix + s.ID.String())))
	notice.Generation, notice.Settings[movedSetting] = s.Generation+1, s.ID.String()
	for index := range notice.Members {
		notice.Members[index].Directory = RetiredPrefix + s.Members[index].Directory
	}
	return notice
}

// UndoMoveNotice returns the snapshot whose NewMoveNotice is s. It returns s itself if that is no move notice.
func (s Snapshot) UndoMoveNotice() Snapshot {
	var id codec.ID
	if value, isNotice := s.Settings[movedSetting]; !isNotice || id.UnmarshalText([]byte(value)) != nil || s.Generation < 2 || s.Version < 1 {
		return s
	}
	previous := s.NewVersion(id)
	previous.Generation, previous.Version = s.Generation-1, s.Version-1
	delete(previous.Settings, movedSetting)
	for index, member := range s.Members {
		var isRetired bool
		if previous.Members[index].Directory, isRetired = strings.CutPrefix(member.Directory, RetiredPrefix); !isRetired {
			return s
		}
	}
	return previous
}
