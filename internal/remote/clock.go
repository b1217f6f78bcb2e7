package remote

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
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

// measureClockForCopy reads the server's clock if entry copies heads, and no upload has observed it. The time
// of such an entry ends a gap in the record.
func (s *Server) measureClockForCopy(ctx context.Context, entry lengthlog.Entry) {
	if IsCopyAuthor(entry.Author) && len(entry.Updates) > 0 && !s.HasObservedClock() {
		_, _ = s.MeasureClock(ctx) // the entry then states only the client's time
	}
}
