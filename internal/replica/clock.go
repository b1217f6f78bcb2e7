package replica

import (
	"context"
	"time"
)

// MaxClockSkew is the difference in seconds up to which two clocks agree.
const MaxClockSkew = 2

// clockOffset bounds a server's clock minus the client's.
type clockOffset struct{ low, high time.Duration }

// now omits the monotonic reading, which does not advance while the machine is suspended.
func (s *Session) now() time.Time { return s.Config.Environment.Now().Round(0) }

// ObserveClock records the server's clock from modTime, the time of a file to which this client has written since sentAt, which is
// by Environment.Now.
func (m *Member) ObserveClock(modTime, sentAt time.Time) {
	if modTime.IsZero() {
		return
	}
	observed := clockOffset{modTime.Sub(m.session.now()), modTime.Sub(sentAt.Round(0))}
	observed.high = max(observed.high, observed.low)
	defer m.lock()()
	// An earlier observation is kept if it is more precise, and neither clock has been set since.
	const skew = MaxClockSkew * time.Second
	if old := m.clock; old == nil || observed.high-observed.low < old.high-old.low || observed.low > old.high+skew || observed.high < old.low-skew {
		m.clock = &observed
	}
}

// MeasureClock observes the server's clock through a derived file, which needs write access.
func (m *Member) MeasureClock(ctx context.Context) error {
	clockPath, sentAt := m.GetPath(BucketDirectory+"/clock"), m.session.now()
	if err := m.Client.Replace(ctx, clockPath, nil); err != nil {
		return err
	}
	info, err := m.Client.Stat(ctx, clockPath)
	m.ObserveClock(info.ModTime, sentAt)
	return err
}

// GetTimeBounds returns bounds of the current time in Unix seconds. They are equal if two clocks agree, or if no server's clock has
// been observed. Otherwise they span all clocks. It is safe for concurrent use.
func (s *Session) GetTimeBounds() (earliest, latest int64) {
	const skew = MaxClockSkew * time.Second
	now := s.now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clocks, span := []clockOffset{{}}, clockOffset{}
	for _, m := range s.Members {
		if m.clock == nil {
			continue
		}
		for _, other := range clocks {
			if m.clock.low <= other.high+skew && other.low <= m.clock.high+skew {
				return now.Add(other.low).Unix(), now.Add(other.high).Unix()
			}
		}
		clocks, span = append(clocks, *m.clock), clockOffset{min(span.low, m.clock.low), max(span.high, m.clock.high)}
	}
	return now.Add(span.low).Unix(), now.Add(span.high).Unix()
}

// getOrder returns the Move.Order of the current attempt at an operation. It exceeds that of every move and loss that the clone has seen.
func (s *Session) getOrder() int64 {
	_, latest := s.GetTimeBounds()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.order == 0 {
		s.order = max(1, latest*1000+int64(s.now().Nanosecond()/1e6))
		for _, loss := range s.snapshot.Losses {
			s.order = max(s.order, loss.Order+1)
		}
		for _, m := range s.Members {
			for _, seen := range m.seen {
				s.order = max(s.order, seen.Order+1)
			}
		}
	}
	return s.order
}
