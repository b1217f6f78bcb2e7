package replica

import (
	"context"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// A time is exact only if the client's clock and a server's agree. Two servers can share a fault of their host or time source, so
// they do not outvote the client. In a dispute, the time spans every clock that no stored fact has refuted.

// MaxClockSkew is the difference in seconds up to which two clocks agree.
const MaxClockSkew = commitlog.MaxClockSkew

const (
	maxClockSkew = MaxClockSkew * time.Second
	// minSettledDispute is the difference of clocks from which a narrower date is worth further requests.
	minSettledDispute = time.Minute
	// clockTick exceeds the resolution of file times in SFTP.
	clockTick = 1100 * time.Millisecond
)

// clockOffset bounds a server's clock minus the client's.
type clockOffset struct {
	low, high time.Duration
	// modTime is the file time that has shown the offset.
	modTime time.Time
}

// now omits the monotonic reading, which does not advance while the machine is suspended.
func (s *Session) now() time.Time { return s.Config.Environment.Now().Round(0) }

// ObserveClock records the server's clock from modTime, the time of a file to which this client has written since sentAt, which is
// by Environment.Now.
func (m *Member) ObserveClock(modTime, sentAt time.Time) {
	if modTime.IsZero() {
		return
	}
	observed := clockOffset{modTime.Sub(m.session.now()), modTime.Sub(sentAt.Round(0)), modTime}
	observed.high = max(observed.high, observed.low)
	defer m.lock()()
	// An earlier observation is kept if it is more precise, and neither clock has been set since.
	if old := m.clock; old == nil || observed.high-observed.low < old.high-old.low || observed.low > old.high+maxClockSkew || observed.high < old.low-maxClockSkew {
		m.clock = &observed
	}
}

// HasImpreciseClock reports whether the server's clock is known only from a slow reply, and disagrees with the client's.
func (m *Member) HasImpreciseClock() bool {
	isAgreed := m.session.isTimeAgreed()
	defer m.lock()()
	return !isAgreed && (m.clock == nil || m.clock.high-m.clock.low > maxClockSkew)
}

// MeasureClock observes the server's clock through a derived file, which needs write access.
func (m *Member) MeasureClock(ctx context.Context) error {
	_, err := m.readClock(ctx)
	return err
}

func (m *Member) readClock(ctx context.Context) (time.Time, error) {
	clockPath, sentAt := m.GetPath(BucketDirectory+"/clock"), m.session.now()
	if err := m.Client.Replace(ctx, clockPath, nil); err != nil {
		return time.Time{}, err
	}
	info, err := m.Client.Stat(ctx, clockPath)
	m.ObserveClock(info.ModTime, sentAt)
	return info.ModTime, err
}

// listClocks returns the client's clock if a server's agrees with it, and otherwise the client's and then each observed server's.
func (s *Session) listClocks() (clocks []clockOffset, isAgreed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clocks = []clockOffset{{}}
	for _, m := range s.Members {
		if m.clock != nil && m.clock.low <= maxClockSkew && m.clock.high >= -maxClockSkew {
			// File times are rounded down, so a client that agrees can be 3 s slow. Its time moves towards the server's.
			shift := max(m.clock.low, 0) * 3 / 4
			return []clockOffset{{low: shift, high: shift}}, true
		} else if m.clock != nil {
			clocks = append(clocks, *m.clock)
		}
	}
	return clocks, false
}

func (s *Session) isTimeAgreed() bool {
	_, isAgreed := s.listClocks()
	return isAgreed
}

// isTimeConfirmed is isTimeAgreed without the slow replies, which agree with a wide range of wrong clocks.
func (s *Session) isTimeConfirmed() bool {
	return slices.ContainsFunc(s.Members, (*Member).confirmsTime)
}

func (m *Member) confirmsTime() bool {
	defer m.lock()()
	return m.clock != nil && m.clock.low >= -maxClockSkew && m.clock.high <= maxClockSkew
}

// EstimateTime returns the current Unix time on a server's clock, if one has been observed. Clients with wrong clocks thus get the
// same result. It is safe for concurrent use.
func (s *Session) EstimateTime() int64 {
	clocks, _ := s.listClocks()
	return s.now().Add(clocks[min(1, len(clocks)-1)].high).Unix()
}

// GetTimeBounds returns bounds of the current time in Unix seconds. They are equal if the client's clock agrees with a server's, or if
// no server's clock has been observed. It is safe for concurrent use.
func (s *Session) GetTimeBounds() (earliest, latest int64) { return s.boundTime(commitlog.Move{}) }

// getExactTime returns the time of move, or 0 if that is disputed. All clocks of a dispute can be ahead, so it refutes no other clock.
func getExactTime(move commitlog.Move) int64 {
	if move.LatestTime == 0 || move.LatestTime-move.EarliestTime > MaxClockSkew {
		return 0
	}
	return move.EarliestTime
}

// boundTime is GetTimeBounds without the clocks that precede the exact time of previous, unless all do.
func (s *Session) boundTime(previous commitlog.Move) (earliest, latest int64) {
	clocks, isAgreed := s.listClocks()
	now := s.now()
	// Move.BoundTime subtracts the client's lead, which is by an earlier reading, and must not get less than a server's upper bound.
	if !isAgreed {
		s.mutex.Lock()
		for _, clock := range clocks {
			s.maxUncertainty = max(s.maxUncertainty, clock.high-clock.low)
		}
		clocks[0].high += s.maxUncertainty
		s.mutex.Unlock()
	}
	pastTime := max(getExactTime(previous), s.pastTime.Load())
	if remaining := slices.DeleteFunc(slices.Clone(clocks), func(clock clockOffset) bool {
		return now.Add(clock.high).Unix()+MaxClockSkew < pastTime
	}); len(remaining) > 0 {
		clocks = remaining
	}
	low, high := clocks[0].low, clocks[0].high
	for _, clock := range clocks {
		low, high = min(low, clock.low), max(high, clock.high)
	}
	return max(0, now.Add(low).Unix()), max(0, now.Add(high).Unix())
}

// SettleClocks tries to refute the lower clock of a wide dispute that previous, which may be zero, leaves open. A slow client is
// refuted by the newest saved push to any ref, and a server by file times that never advance. A failure only leaves the bounds wide.
func (m *Member) SettleClocks(ctx context.Context, previous commitlog.Move) {
	s := m.session
	if earliest, latest := s.boundTime(previous); time.Duration(latest-earliest)*time.Second < minSettledDispute {
		return
	}
	unlock := m.lock()
	own, check, stateTime := m.clock, m.check, m.stateModTime
	unlock()
	switch {
	case own == nil:
	case own.low > 0 && check != nil && check.read.wait(ctx) == nil && check.witness != nil:
		// If that push's own clock was refuted, its time is only a server's, which cannot confirm itself.
		if record, err := m.ReadRecord(ctx, check.witness.Ref); err == nil && record.GetMove().ClockLead >= -MaxClockSkew {
			s.pastTime.Store(getExactTime(record.GetMove()))
		}
	case own.low < 0 && own.modTime.Equal(stateTime) && reliable.Sleep(ctx, clockTick) == nil:
		if modTime, err := m.readClock(ctx); err == nil && modTime.Equal(stateTime) {
			s.pastTime.Store(modTime.Add(minSettledDispute).Unix())
		}
	}
}

// GetArrivalTime returns an upper bound of the time of an entry that has been read. Unless isOwnMove is set, the bound needs two
// agreeing clocks, and is otherwise commitlog.UnknownTime: all clocks of a later command may be below the author's.
func (s *Session) GetArrivalTime(isOwnMove bool) int64 {
	if _, latest := s.GetTimeBounds(); isOwnMove || s.isTimeConfirmed() {
		return max(latest, 1)
	}
	return commitlog.UnknownTime
}

// mayNarrowTime reports whether the last move of record is that of a killed push, or of a client whose clock is ahead.
func (m *Member) mayNarrowTime(record Record) bool {
	move, now := record.GetMove(), m.session.now().Unix()
	return record.Name != "" && !record.Ref.IsTag && (move.LatestTime == 0 || move.LatestTime > now+MaxClockSkew) &&
		now+MaxClockSkew >= max(move.EarliestTime, move.LatestTime-max(move.ClockLead, 0)) // otherwise the author has read a later server time
}

// boundLatestTime returns the latest time of the last move of record, narrowed by those clocks that another one confirms: the server's
// by the record's file time, and this client's by its read. The result is 0 if it is unknown.
func (m *Member) boundLatestTime(record Record) int64 {
	move, stat := record.GetMove(), record.view.firstStat
	if !m.mayNarrowTime(record) {
		return move.LatestTime
	}
	// The server's clock may have been corrected since, so its time does not refute the author's lead. File times are rounded down.
	if fileTime := stat.ModTime.Unix() + 1; move.LatestTime == 0 && stat.Size >= record.End && fileTime+MaxClockSkew > move.EarliestTime && m.confirmsTime() {
		move.LatestTime = max(fileTime, move.EarliestTime) + max(move.ClockLead, 0)
	}
	if m.session.isTimeConfirmed() {
		move.BoundTime(m.session.now().Unix())
	}
	return move.LatestTime
}

// FindLatestTime is boundLatestTime after any measurement of the server's clock that it needs. That needs write access.
func (m *Member) FindLatestTime(ctx context.Context, record Record) (_ int64, err error) {
	if m.mayNarrowTime(record) && !m.confirmsTime() {
		err = m.MeasureClock(ctx)
	}
	return m.boundLatestTime(record), err
}

// NarrowTime appends the result of FindLatestTime in a receipt, if that narrows the time of the last move of record.
func (m *Member) NarrowTime(ctx context.Context, record Record) error {
	latest, err := m.FindLatestTime(ctx, record)
	if err == nil && latest != record.GetMove().LatestTime {
		_, err = m.appendReceipt(ctx, record, latest)
	}
	return err
}

// getOrder returns the Move.Order of the current attempt at an operation. It exceeds that of every move and loss that the clone has seen.
func (s *Session) getOrder() int64 {
	now := s.EstimateTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.order == 0 {
		s.order = max(1, now*1000+int64(s.now().Nanosecond()/1e6))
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
