package upgrade

import (
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
)

// maxTime, the end of the year 9999, bounds the times in entries, so that their sums cannot overflow.
const maxTime = 253402300799

// arrival describes the entry of a move.
type arrival struct {
	author string
	// earliest and latest bound the time at which the entry has arrived. latest is 0 if nothing shows it.
	earliest, latest int64
	// isGuess is set if no server's clock was compared with the author's, so that earliest may be too late.
	isGuess bool

	// end is that of the entry in the length record, and stamp the later of its two clocks.
	end, stamp int64
}

// logClock dates the entries of one length record.
type logClock struct {
	// confirmedTime is the latest time on which two clocks have agreed. It precedes the arrival of every later entry.
	confirmedTime int64
	// unbounded are the arrivals without an upper bound, in record order.
	unbounded []*arrival
	// byReceipt has the arrivals that expect a receipt, by the nonces of their prompt receipts.
	byReceipt map[codec.ID]*arrival
}

// boundClocks returns the time of a commit entry if its two clocks agree or it has only one, and otherwise both times.
func boundClocks(record *oldformat.Record) (earliest, latest int64) {
	annotation, _ := oldformat.DecodeAnnotation(record.Push)
	return spanClocks(record.Time, annotation)
}

func spanClocks(clientTime int64, annotation oldformat.Annotation) (earliest, latest int64) {
	clientTime, offset := min(clientTime, maxTime), annotation.ClockOffset
	if !annotation.HasClockOffset || max(offset, -offset) <= replica.MaxClockSkew {
		return clientTime, clientTime
	}
	return max(min(clientTime, clientTime+offset), 0), max(clientTime, clientTime+offset+1) // a file's time may be rounded down
}

// addRecord takes the next record, and returns its arrival if it is an accepted entry. Later records may bound that.
func (c *logClock) addRecord(record *oldformat.Record, isAccepted bool) *arrival {
	if prompt := c.byReceipt[record.Nonce]; prompt != nil && record.Kind == oldformat.KindBarrier {
		delete(c.byReceipt, record.Nonce)
		c.boundArrivals(prompt.end, prompt.stamp)
		prompt.latest = prompt.stamp
	}
	if record.Kind != oldformat.KindCommit || record.Void {
		return nil
	}
	annotation, _ := oldformat.DecodeAnnotation(record.Push)
	earliest, latest := spanClocks(record.Time, annotation)
	if annotation.HasClockOffset {
		// Its author had read the record up to there.
		if c.boundArrivals(record.Durable.Offset, latest); earliest == latest {
			c.confirmedTime = max(c.confirmedTime, earliest)
		}
	}
	if !isAccepted || len(record.Updates) == 0 {
		return nil
	}
	origin := oldformat.GetOrigin(record)
	next := &arrival{author: origin.Author, isGuess: !origin.HasClockOffset, end: record.End, stamp: latest}
	next.earliest, _ = spanClocks(origin.Time, origin.Annotation)
	if (earliest != latest || next.isGuess) && !origin.IsReplayed {
		next.earliest = max(next.earliest, c.confirmedTime)
	}
	c.unbounded = append(c.unbounded, next)
	if annotation.HasClockOffset && oldformat.ExpectsReceipt(record.Nonce) {
		if c.byReceipt == nil {
			c.byReceipt = map[codec.ID]*arrival{}
		}
		for _, nonce := range oldformat.ListReceiptNonces(record.Nonce, oldformat.ReceiptPrompt) {
			c.byReceipt[nonce] = next
		}
	}
	return next
}

// boundArrivals records that the entries up to endOffset had arrived by unixTime.
func (c *logClock) boundArrivals(endOffset, unixTime int64) {
	for ; len(c.unbounded) > 0 && c.unbounded[0].end <= endOffset; c.unbounded = c.unbounded[1:] {
		c.unbounded[0].latest = unixTime
	}
}

// setTimes gives each of converted the bounds of the same index of moves, which are those of one ref. The lower bounds ascend, so the
// record is one run. A date that the bounds do not decide is refused.
func setTimes(converted []commitlog.Move, moves []*move) {
	isExact := func(m commitlog.Move) bool {
		return m.LatestTime != 0 && m.LatestTime-m.EarliestTime <= replica.MaxClockSkew
	}
	for index, source := range moves {
		next := &converted[index]
		next.EarliestTime, next.LatestTime = source.earliest, source.latest
		if index == 0 {
			continue
		}
		previous := &converted[index-1]
		if source.isGuess {
			previous.LatestTime = 0 // its successor may have come at any earlier time
		}
		// A reader takes the next lower bound for an upper bound, so two close ones would pass for an exact time.
		isClose := next.EarliestTime-previous.EarliestTime <= replica.MaxClockSkew
		if isClose && (source.isGuess || !isExact(*next) && !isExact(*previous) && next.EarliestTime > previous.EarliestTime) {
			next.EarliestTime = previous.EarliestTime
		}
	}
	for index := len(moves) - 1; index >= 0; index-- {
		next := &converted[index]
		if index+1 < len(moves) {
			next.EarliestTime = min(next.EarliestTime, converted[index+1].EarliestTime)
		}
		if next.LatestTime != 0 {
			next.LatestTime = max(next.LatestTime, next.EarliestTime)
		}
	}
}
