package remote

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/transport"
)

// A LossMarker is a directory, or a file, whose existence says that the server has lost data. After the first two, some commit lacks
// an object, so a push of release 0.3, which reads nothing back, relies on no object of an ancestor. The markers are not
// derived data, so they are outside BucketsDirectory (I7).
type LossMarker string

const (
	// AcceptedLossMarker is permanent. It is created when an administrator accepts a loss.
	AcceptedLossMarker LossMarker = PacksDirectory + "/accepted-loss"
	// UnrepairedLossMarker exists from when a scrub cannot restore a commit until a whole pass lacks none.
	UnrepairedLossMarker LossMarker = PacksDirectory + "/unrepaired-loss"
	// SyncFailureMarker is a file that exists from a failed fsync of the length record until the next repair command. The
	// server may return bytes that its disk lacks, so nothing returns it to service meanwhile.
	SyncFailureMarker LossMarker = PacksDirectory + "/" + transport.SyncFailureName
)

// HasLossMarker reports whether marker exists. It is safe for concurrent use.
func (s *Server) HasLossMarker(ctx context.Context, marker LossMarker) (bool, error) {
	_, err := s.Client.Stat(ctx, string(marker))
	return err == nil, IgnoreAbsence(err)
}

// CreateLossMarker creates marker, unless it exists.
func (s *Server) CreateLossMarker(ctx context.Context, marker LossMarker) error {
	return s.makeDirectory(ctx, string(marker))
}

// DeleteLossMarker deletes marker, if it exists.
func (s *Server) DeleteLossMarker(ctx context.Context, marker LossMarker) error {
	if exists, err := s.HasLossMarker(ctx, marker); !exists {
		return err
	}
	return s.deleteMarker(ctx, string(marker))
}

// deleteMarker only warns of a refusal, so that healing continues if PacksDirectory is append-only.
func (s *Server) deleteMarker(ctx context.Context, path string) error {
	err := s.Client.Delete(ctx, path)
	if errors.Is(err, transport.ErrRejected) {
		s.Warnf("%s is outdated, and the server's administrator must delete it: %v", path, err)
		return nil
	}
	return err
}
