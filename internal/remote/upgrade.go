package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// The upgrade of a server has two steps. The new format file refuses every operation that an earlier release
// begins. The fence then stops those in progress, and starts the first epoch whose slices may use format 2.

// HasBegunUpgrade reports whether the format file or the last fence has the latest version. Only the fence has it in a
// backup that was taken during an upgrade, or after an earlier release's delayed replacement of the file.
func (s *Server) HasBegunUpgrade() bool {
	return s.view.format.Version == LatestVersion || s.hasFormat2FenceMark()
}

func (s *Server) hasFormat2FenceMark() bool {
	summary := s.GetDurableSummary()
	return summary.Mark == lengthlog.GetFormat2FenceNonce(summary.Position.Epoch)
}

// IsUpgraded reports whether the server has the latest format and, if an upgrade gave it that, a durable fence.
func (s *Server) IsUpgraded() bool {
	format := s.view.format
	if format.FirstEpoch <= 1 {
		return format.Version == LatestVersion
	}
	return format.PermitsFormat2(s.GetDurableSummary().Position.Epoch) && s.hasFormat2FenceMark()
}

// BeginUpgrade replaces the format file with one of the latest version, whose FirstEpoch is that of the next Fence.
// A delayed copy of that request is harmless, as epochs only grow.
func (s *Server) BeginUpgrade(ctx context.Context) error {
	if err := s.ProbeStorage(ctx); err != nil {
		return err
	}
	format := s.view.format.WithVersion(LatestVersion)
	format.FirstEpoch = s.GetDurableSummary().Position.Epoch + 1
	return s.useReserve(ctx, func() error { return s.replaceFormat(ctx, format) })
}

// findRecordedVersion returns the lowest format version that the records in the view permit.
func (s *Server) findRecordedVersion() int {
	for _, record := range s.view.replay.Records {
		if record.Kind == lengthlog.KindEpoch && record.Nonce == lengthlog.GetFormat2FenceNonce(record.Epoch) {
			return 2
		}
	}
	return 1
}
