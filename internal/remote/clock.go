package remote

import (
	"context"
	"time"
)

// clockPath is an empty file, which a client replaces to read the server's clock from its modification time.
const clockPath = BucketsDirectory + "/clock"

// ObserveClock records the server's clock from modTime, the time of a file that this client has just
// written. It is safe for concurrent use.
func (s *Server) ObserveClock(modTime time.Time) {
	offset := modTime.Sub(s.environment.Now())
	s.clockOffset.Store(&offset)
}

// HasObservedClock reports whether ObserveClock has been called.
func (s *Server) HasObservedClock() bool { return s.clockOffset.Load() != nil }

// MeasureClock returns the server's current time. It needs write access, takes two round trips, and is
// safe for concurrent use.
func (s *Server) MeasureClock(ctx context.Context) (time.Time, error) {
	if err := s.Client.Replace(ctx, clockPath, nil); err != nil {
		return time.Time{}, err
	}
	info, err := s.Client.Stat(ctx, clockPath)
	if err != nil {
		return time.Time{}, err
	}
	s.ObserveClock(info.ModTime)
	return info.ModTime, nil
}
