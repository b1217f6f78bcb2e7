package remote

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/timeline"
)

// clockPath is an empty file, which a client replaces to read the server's clock from its modification time.
const clockPath = BucketsDirectory + "/clock"

// clockObservation bounds the server's clock minus the client's: it is from offset to offset + uncertainty.
type clockObservation struct{ offset, uncertainty time.Duration }

// ObserveClock records the server's clock from modTime, the time of a file that this client has written since startTime, by
// GetClientTime. It is safe for concurrent use.
func (s *Server) ObserveClock(modTime, startTime time.Time) {
	const maxSkew = timeline.MaxSkew * time.Second
	now := s.environment.Now()
	observed := clockObservation{offset: modTime.Sub(now)}
	// The monotonic clock omits a suspension of the machine.
	if duration := now.Round(0).Sub(startTime); duration > maxSkew && observed.offset.Abs() > maxSkew {
		observed.uncertainty = duration
		previous := s.clockOffset.Load()
		if previous != nil && previous.uncertainty < duration && (previous.offset-observed.offset).Abs() <= duration+maxSkew {
			return // it is more precise, and neither clock has been set since
		}
	}
	s.clockOffset.Store(&observed)
}

// getClockUncertainty returns by how much the server's clock may be ahead of the time that an entry states for it.
func (s *Server) getClockUncertainty() time.Duration {
	if observed := s.clockOffset.Load(); observed != nil {
		return observed.uncertainty
	}
	return 0
}

// HasObservedClock reports whether ObserveClock has been called.
func (s *Server) HasObservedClock() bool { return s.clockOffset.Load() != nil }

// MeasureClock returns the server's current time. It needs write access, takes two round trips, and is
// safe for concurrent use.
func (s *Server) MeasureClock(ctx context.Context) (time.Time, error) {
	startTime := s.GetClientTime()
	if err := s.Client.Replace(ctx, clockPath, nil); err != nil {
		return time.Time{}, err
	}
	info, err := s.Client.Stat(ctx, clockPath)
	if err != nil {
		return time.Time{}, err
	}
	s.ObserveClock(info.ModTime, startTime)
	return info.ModTime, nil
}
