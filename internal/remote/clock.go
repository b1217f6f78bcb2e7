package remote

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// clockPath is an empty file, which a client replaces to read the server's clock from its modification time.
const clockPath = bucketsDirectory + "/clock"

// observeClock records the server's clock from modTime, the time of a file that this client has just
// written. It is safe for concurrent use.
func (s *Server) observeClock(modTime time.Time) {
	offset := modTime.Sub(s.environment.Now())
	s.clockOffset.Store(&offset)
}

// measureClock returns the server's current time. It needs write access, takes two round trips, and is
// safe for concurrent use.
func (s *Server) measureClock(ctx context.Context) (time.Time, error) {
	if err := s.Client.Replace(ctx, clockPath, nil); err != nil {
		return time.Time{}, err
	}
	info, err := s.Client.Stat(ctx, clockPath)
	if err != nil {
		return time.Time{}, err
	}
	s.observeClock(info.ModTime)
	return info.ModTime, nil
}

// measureClockForCopy reads the server's clock if entry copies heads, and no upload has observed it. The time
// of such an entry ends a gap in the record.
func (s *Server) measureClockForCopy(ctx context.Context, entry lengthlog.Entry) {
	if IsCopyAuthor(entry.Author) && len(entry.Updates) > 0 && s.clockOffset.Load() == nil {
		_, _ = s.measureClock(ctx) // the entry then states only the client's time
	}
}

// startClockMeasurement reads the server's clock, concurrently with the read of the tail, if the
// push will move a ref without an upload. An upload observes the clock in its size checks.
func (p *Push) startClockMeasurement(ctx context.Context) (wait func()) {
	s := p.server
	hasCommits := func(step *planStep) bool { return len(step.commits) > 0 }
	movesRef := func(head Head) bool { return s.Memory.Refs[head.Name].Head != head.Commit }
	hasNoUpload := p.current != nil && !slices.ContainsFunc(p.current.plan.steps, hasCommits)
	var measurement sync.WaitGroup
	if hasNoUpload && s.clockOffset.Load() == nil && slices.ContainsFunc(p.heads, movesRef) {
		measurement.Go(func() {
			_, _ = s.measureClock(ctx) // the entry then states only the client's time
		})
	}
	return measurement.Wait
}
