package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// The upgrade of a server has two steps. The new format file refuses every operation that an earlier release
// begins. The fence then stops those in progress, and starts the first epoch whose slices may use format 2.

// IsUpgraded reports whether the server has the latest format and, if an upgrade gave it that, a durable fence.
func (s *Server) IsUpgraded() bool {
	format, summary := s.view.format, s.GetDurableSummary()
	if format.FirstEpoch <= 1 {
		return format.Version == LatestVersion
	}
	epoch := summary.Position.Epoch
	return format.PermitsFormat2(epoch) && summary.Mark == lengthlog.GetFormat2FenceNonce(epoch)
}

// BeginUpgrade replaces the format file with one of the latest version, whose FirstEpoch is that of the next Fence.
// A delayed copy of that request is harmless, as epochs only grow.
func (s *Server) BeginUpgrade(ctx context.Context) error {
	if err := s.ProbeStorage(ctx); err != nil {
		return err
	}
	format := s.view.format.WithVersion(LatestVersion)
	format.FirstEpoch = s.GetDurableSummary().Position.Epoch + 1
	if err := s.useReserve(ctx, func() error { return s.Client.Replace(ctx, FormatPath, encodeFormat(format)) }); err != nil {
		return err
	}
	s.view.format = format
	return nil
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
