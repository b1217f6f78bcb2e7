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
	// peerClockTimeout bounds measurePeerClock.
	peerClockTimeout = 5 * time.Second
)

// clockOffset bounds a server's clock minus the client's. That clock can exceed high by the resolution of its file times.
type clockOffset struct{ low, high, resolution time.Duration }

func (c clockOffset) getWidth() time.Duration { return c.high - c.low }

// mayAgree reports whether the two clocks may agree. A slow reply admits that for a wide range of wrong clocks.
func (c clockOffset) mayAgree() bool { return c.low <= maxClockSkew && c.high >= -maxClockSkew }

func (c clockOffset) agrees() bool { return c.low >= -maxClockSkew && c.high <= maxClockSkew }

// instant is one moment on the client's wall clock and on its monotonic clock.
type instant struct{ wall, monotonic time.Time }

// getStep returns how far the wall clock has been set forward from i to end. A suspension of the machine looks the same.
func (i instant) getStep(end instant) time.Duration {
	return (end.wall.Sub(i.wall) - end.monotonic.Sub(i.monotonic)).Round(100 * time.Millisecond)
}

// clockReading is the time of a file that the client has written between sent and received.
type clockReading struct {
	modTime        time.Time
	sent, received instant
}

// getOffset returns the offset at now. Its bounds hold whether the wall clock has been set since, or the machine has been suspended.
func (r *clockReading) getOffset(now instant) clockOffset {
	step, resolution := r.received.getStep(now), time.Duration(0)
	if r.modTime.Nanosecond() == 0 {
		resolution = time.Second
	}
	return clockOffset{
		r.modTime.Sub(r.received.wall) - step,
		r.modTime.Sub(r.sent.wall) - min(r.sent.getStep(r.received), 0) - min(step, 0),
		resolution,
	}
}

// now omits the monotonic reading, which does not advance while the machine is suspended.
func (s *Session) now() time.Time { return s.Config.Environment.Now().Round(0) }

func (s *Session) getInstant() instant { return instant{s.now(), time.Now()} }

// StartClockReading precedes a write. The caller passes the file's time after that write to the result, which records the server's clock.
func (m *Member) StartClockReading() func(modTime time.Time) {
	sent := m.session.getInstant()
	return func(modTime time.Time) {
		if modTime.IsZero() {
			return
		}
		next := &clockReading{modTime, sent, m.session.getInstant()}
		defer m.Files.lock()()
		m.lastFileTime = modTime
		// An earlier reading is kept if it is more precise, and the server's clock has not been set since.
		if m.clock != nil {
			old, observed := m.clock.getOffset(next.received), next.getOffset(next.received)
			if observed.getWidth() >= old.getWidth() && observed.low <= old.high+maxClockSkew && observed.high >= old.low-maxClockSkew {
				return
			}
		}
		m.clock = next
	}
}

// getClock returns the offset of the server's clock, if that has been read.
func (m *Member) getClock() (_ clockOffset, isKnown bool) {
	defer m.Files.lock()()
	if m.clock == nil {
		return clockOffset{}, false
	}
	return m.clock.getOffset(m.session.getInstant()), true
}

// hasRecentAgreeingClock reports whether a reading that is younger than maxClockSkew shows the server's clock to agree with the client's.
func (m *Member) hasRecentAgreeingClock() bool {
	defer m.Files.lock()()
	now := m.session.getInstant()
	return m.clock != nil && now.monotonic.Sub(m.clock.sent.monotonic) < maxClockSkew && m.clock.getOffset(now).agrees()
}

// HasImpreciseClock reports whether the server's clock is known only from a slow reply, and disagrees with the client's.
func (m *Member) HasImpreciseClock() bool {
	clock, isKnown := m.getClock()
	return !slices.ContainsFunc(m.session.listServerClocks(), clockOffset.mayAgree) && (!isKnown || clock.getWidth() > maxClockSkew)
}

// MeasureClock observes the server's clock through a derived file, which needs write access.
func (m *Member) MeasureClock(ctx context.Context) error {
	_, err := m.readClock(ctx)
	return err
}

// measurePeerClock observes the other server's clock if that is unknown, and none agrees with the client's. A push reads both clocks
// through its appends, but healing dates a move on one server. A failure leaves the dispute to the clocks that are known.
func (m *Member) measurePeerClock(ctx context.Context) {
	peer := m.GetPeer()
	if peer == nil || peer.HasFailed() || m.session.isTimeConfirmed() {
		return
	} else if _, isKnown := peer.getClock(); !isKnown {
		ctx, cancel := context.WithTimeout(ctx, peerClockTimeout)
		defer cancel()
		_ = peer.MeasureClock(ctx)
	}
}

func (m *Member) readClock(ctx context.Context) (time.Time, error) {
	clockPath, observeClock := m.Files.GetPath(BucketDirectory+"/clock"), m.StartClockReading()
	if err := m.Client.Replace(ctx, clockPath, nil); err != nil {
		return time.Time{}, err
	}
	info, err := m.Client.Stat(ctx, clockPath)
	observeClock(info.ModTime)
	return info.ModTime, err
}

// ReadSharedTime returns the current time on the clock of m, for a schedule that all clients store there. It measures that clock once in
// a session, and again after a snapshot if it disagrees. The client's clock stands in if it agrees, or if the server's is unknown or has not
// advanced since it dated `state`.
func (m *Member) ReadSharedTime(ctx context.Context) time.Time {
	if clock, isKnown := m.getClock(); !isKnown || !clock.mayAgree() && !m.hasClockAdvanced() {
		_ = m.MeasureClock(ctx) // The write of the schedule reports a failure.
	}
	clock, isKnown := m.getClock()
	if !isKnown || clock.mayAgree() || !m.hasClockAdvanced() {
		return m.session.now()
	}
	return m.session.now().Add(clock.high)
}

// hasClockAdvanced reports whether the last reading of the server's clock follows the time of `state`.
func (m *Member) hasClockAdvanced() bool {
	defer m.Files.lock()()
	return m.lastFileTime.After(m.stateModTime)
}

// listServerClocks returns a server's clock that agrees with the client's, or else those that may agree, or else all that have been read.
func (s *Session) listServerClocks() (clocks []clockOffset) {
	for _, m := range s.Members {
		if clock, isKnown := m.getClock(); isKnown && clock.agrees() {
			return []clockOffset{clock}
		} else if isKnown {
			clocks = append(clocks, clock)
		}
	}
	if slices.ContainsFunc(clocks, clockOffset.mayAgree) {
		return slices.DeleteFunc(clocks, func(clock clockOffset) bool { return !clock.mayAgree() })
	}
	return clocks
}

func (s *Session) isTimeConfirmed() bool {
	return slices.ContainsFunc(s.listServerClocks(), clockOffset.agrees)
}

// getAgreedOffset returns the correction of a client's clock that may agree with c. File times are rounded down, so it can be 3 s slow.
func (c clockOffset) getAgreedOffset() time.Duration { return max(c.low, 0) * 3 / 4 }

// EstimateTime returns the current Unix time on a server's clock, if one has been observed. Clients with wrong clocks thus get the
// same result. It is safe for concurrent use.
func (s *Session) EstimateTime() int64 {
	clock := append(s.listServerClocks(), clockOffset{})[0]
	if clock.mayAgree() {
		clock.high = clock.getAgreedOffset()
	}
	return s.now().Add(clock.high).Unix()
}

// GetTimeBounds returns bounds of the current time in Unix seconds. They are equal if a prompt reply has shown a server's clock to agree with the
// client's, or if no server's clock has been observed. It is safe for concurrent use.
func (s *Session) GetTimeBounds() (earliest, latest int64) { return s.boundTime(commitlog.Move{}) }

// getExactTime returns the time of move, or 0 if that is disputed. All clocks of a dispute can be ahead, so it refutes no other clock.
func getExactTime(move commitlog.Move) int64 {
	if move.LatestTime == 0 || move.LatestTime-move.EarliestTime > MaxClockSkew {
		return 0
	}
	return move.EarliestTime
}

// mayRefuteClient reports whether the exact time of previous is evidence against the client's clock. If the clock of its own author was
// refuted, that time is only a server's, which cannot confirm itself. It then refutes only a client that is as far behind one of clocks.
func mayRefuteClient(previous commitlog.Move, clocks []clockOffset) bool {
	minLag := time.Duration(-previous.ClockLead+previous.ClockLead/leadToleranceDivisor-MaxClockSkew) * time.Second
	return previous.ClockLead >= -MaxClockSkew || slices.ContainsFunc(clocks, func(clock clockOffset) bool { return clock.high >= minLag })
}

// boundTime is GetTimeBounds without the clocks that precede the exact time of previous, unless all do.
func (s *Session) boundTime(previous commitlog.Move) (earliest, latest int64) {
	clocks, now := append(s.listServerClocks(), clockOffset{}), s.now()
	if clocks[0].agrees() {
		clocks = []clockOffset{{low: clocks[0].getAgreedOffset(), high: clocks[0].getAgreedOffset()}}
	}
	if remaining := slices.DeleteFunc(slices.Clone(clocks), func(clock clockOffset) bool {
		pastTime := s.pastTime.Load()
		if clock != (clockOffset{}) || mayRefuteClient(previous, clocks) {
			pastTime = max(pastTime, getExactTime(previous))
		}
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
// refuted by the newest saved push to any ref unless other labs confirm its clock, and a server by file times that never advance.
// A failure only leaves the bounds wide.
func (m *Member) SettleClocks(ctx context.Context, previous commitlog.Move) {
	s := m.session
	if earliest, latest := s.boundTime(previous); time.Duration(latest-earliest)*time.Second < minSettledDispute {
		return
	}
	own, isKnown := m.getClock()
	unlock := m.Files.lock()
	reading, check, stateTime := m.clock, m.check, m.stateModTime
	unlock()
	switch {
	case !isKnown || own.mayAgree():
	case own.low > 0 && check != nil && check.waitForRead(ctx) == nil && check.witness != nil:
		// If that push's own clock was refuted, its time is only a server's, which cannot confirm itself.
		if record, err := m.ReadRecord(ctx, check.witness.Ref); err == nil && record.GetMove().ClockLead >= -MaxClockSkew {
			pastTime, ownMove := getExactTime(record.GetMove()), commitlog.Move{Author: s.Config.Environment.Author}
			if pastTime > s.now().Unix()+MaxClockSkew {
				if isConfirmed, err := m.isLeadConfirmed(ctx, ownMove, -int64(own.high/time.Second)); isConfirmed || err != nil {
					return
				}
			}
			s.pastTime.Store(pastTime)
		}
	case own.low < 0 && reading.modTime.Equal(stateTime) && reliable.Sleep(ctx, clockTick) == nil:
		if modTime, err := m.readClock(ctx); err == nil && modTime.Equal(stateTime) {
			s.pastTime.Store(modTime.Add(minSettledDispute).Unix())
		}
	}
}

// GetArrivalTime returns an upper bound of the time of move, whose entry has been read. Unless isOwnMove is set, the bound needs two
// agreeing clocks that do not precede the author's, and is otherwise commitlog.UnknownTime: they may be equally slow.
func (s *Session) GetArrivalTime(move commitlog.Move, isOwnMove bool) int64 {
	if !isOwnMove && s.precedesAuthor(move) {
		return commitlog.UnknownTime
	}
	return s.boundArrival(move, isOwnMove)
}

// precedesAuthor reports whether the current time precedes the clock reading of the author of move.
func (s *Session) precedesAuthor(move commitlog.Move) bool {
	_, latest := s.GetTimeBounds()
	return latest+MaxClockSkew < move.EarliestTime+move.ClockLead
}

// boundArrival is GetArrivalTime, except that its result may refute the author's clock.
func (s *Session) boundArrival(move commitlog.Move, isOwnMove bool) int64 {
	if !isOwnMove && !s.isTimeConfirmed() {
		return commitlog.UnknownTime
	}
	_, latest := s.GetTimeBounds()
	// A clock that agrees can still be slow, and a date's tolerance is used up by the rounding of times to seconds.
	var serverTime int64
	for _, clock := range s.listServerClocks() {
		serverTime = max(serverTime, s.now().Add(clock.high+clock.resolution).Unix())
	}
	// Move.BoundTime may subtract the lead from such a time, and must not get less than a server's.
	if latest = max(latest, serverTime); move.ClockLead > MaxClockSkew && latest >= move.EarliestTime+move.ClockLead {
		latest = max(latest, serverTime+move.ClockLead)
	}
	return max(latest, 1)
}

// FindLatestTime returns the latest time of the last move of record, or 0 if that is unknown. The current time narrows that of a killed
// push, and of a client whose clock is ahead, unless other labs confirm it. That needs a reading of the server's clock, and so write access.
//
// The record's file time is no bound: a disk can hang between it and the data, and a server's clock can be slow for a while.
func (m *Member) FindLatestTime(ctx context.Context, record Record) (_ int64, err error) {
	move, now := record.GetMove(), m.session.now().Unix()
	if record.Name == "" || record.Ref.IsTag || move.LatestTime != 0 && move.LatestTime <= now+MaxClockSkew ||
		now+MaxClockSkew < max(move.EarliestTime, move.LatestTime-max(move.ClockLead, 0)) { // the author has read a later server time
		return move.LatestTime, nil
	}
	if !m.session.isTimeConfirmed() {
		err = m.MeasureClock(ctx)
	}
	if err == nil && m.session.isTimeConfirmed() && m.session.precedesAuthor(move) {
		// The two clocks may be equally slow, and a short dispute costs only the dates within it.
		if move.ClockLead < int64(minSettledDispute/time.Second) {
			return move.LatestTime, nil
		} else if isConfirmed, err := m.isLeadConfirmed(ctx, move, move.ClockLead); isConfirmed || err != nil {
			return move.LatestTime, err
		}
	}
	if err == nil {
		move.BoundTime(m.session.boundArrival(move, false))
	}
	return move.LatestTime, err
}

// NarrowTime appends the result of FindLatestTime in a receipt, if that narrows the time of the last move of record.
func (m *Member) NarrowTime(ctx context.Context, record Record) error {
	latest, err := m.FindLatestTime(ctx, record)
	if err != nil || latest == record.GetMove().LatestTime {
		return err
	} else if !m.IsDurable(record, Record{}) { // A receipt is readable before its own fsync.
		synced, err := m.TakeBase(ctx, record.Ref, false)
		if err != nil || synced.view.entry.Nonce != record.view.entry.Nonce {
			return err
		}
	}
	return m.appendCheckedReceipt(ctx, record, latest)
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
