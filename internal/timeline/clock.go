package timeline

import (
	"cmp"
	"math"
	"slices"
)

// MaxSkew is the difference in seconds up to which two clocks agree.
const MaxSkew = 2

const (
	// maxAppendDelay is the disorder in seconds up to which an entry counts as delayed, and not a clock as wrong.
	maxAppendDelay = 600
	// NeighborCount is the number of samples on each side of a move that a Record should include.
	NeighborCount = 16
	// maxCountedClockCount bounds the contradicting clocks that are counted for one sample.
	maxCountedClockCount = 32
)

// Interval is a closed range of Unix seconds.
type Interval struct{ Earliest, Latest int64 }

var unbounded = Interval{0, math.MaxInt64}

// NewInstant returns the interval that contains only time.
func NewInstant(time int64) Interval { return Interval{time, time} }

// Extend returns the smallest interval that contains i and time.
func (i Interval) Extend(time int64) Interval {
	return Interval{min(i.Earliest, time), max(i.Latest, time)}
}

func (i Interval) admitsTime(time int64) bool {
	return i.Earliest-time <= MaxSkew && time-MaxSkew <= i.Latest
}

// Source says how a ClockSample's ServerTime was obtained.
type Source uint8

// The sources of a server's time.
const (
	// Unknown means that there is no ServerTime.
	Unknown Source = iota
	// Inferred means that the difference between the two clocks was observed for another entry of the client.
	Inferred
	// Observed means that it was observed for this entry.
	Observed
)

// ClockSample holds the times that clocks showed for one entry, in non-negative Unix seconds.
type ClockSample struct {
	// Clock names the machine that ClientTime is from.
	Clock                  string
	ClientTime, ServerTime int64
	Source                 Source
}

func (r ClockSample) getOffset() int64 { return r.ServerTime - r.ClientTime }

func isWithin(difference, limit int64) bool { return -limit <= difference && difference <= limit }

func (r ClockSample) isAgreed() bool { return r.Source != Unknown && isWithin(r.getOffset(), MaxSkew) }

// IsDisputed reports whether r has two times that differ by more than MaxSkew.
func (r ClockSample) IsDisputed() bool { return r.Source != Unknown && !r.isAgreed() }

// boundTimes returns the interval in which each of samples, which are in record order, was really taken.
func boundTimes(samples []ClockSample) []Interval {
	isTrusted := selectTrusted(samples)

	// Clients' clocks alone never settle a dispute, as any number of them may be wrong.
	agreedBounds := boundByNeighbors(len(samples), func(index int) (Interval, bool) {
		return NewInstant(samples[index].ClientTime), isTrusted[index] && samples[index].isAgreed()
	})
	intervals := make([]Interval, len(samples))
	for index, sample := range samples {
		switch {
		case isTrusted[index]:
			intervals[index] = NewInstant(sample.ClientTime)
		case sample.IsDisputed():
			intervals[index] = settleDispute(sample, agreedBounds[index])
		default:
			intervals[index] = unbounded
		}
	}

	bounds := boundByNeighbors(len(samples), func(index int) (Interval, bool) { return intervals[index], true })
	for index, bound := range bounds {
		if intervals[index] == unbounded {
			intervals[index] = NewInstant(bound.Earliest).Extend(bound.Latest)
		}
	}
	return intervals
}

// selectTrusted reports for each of samples whether its ClientTime is taken as true.
func selectTrusted(samples []ClockSample) []bool {
	isTrusted := make([]bool, len(samples))
	var confirmed, unconfirmed []int
	for index, sample := range samples {
		if sample.isAgreed() && sample.Source == Observed {
			confirmed = append(confirmed, index)
		} else if !sample.IsDisputed() {
			unconfirmed = append(unconfirmed, index)
		}
	}
	// An entry that follows one with a later server time was delayed, so only its neighbors date it.
	var latestTime int64
	for _, index := range removeContradicted(samples, confirmed, maxAppendDelay) {
		isTrusted[index] = latestTime-samples[index].ServerTime <= MaxSkew
		latestTime = max(latestTime, samples[index].ServerTime)
	}
	bounds := boundByNeighbors(len(samples), func(index int) (Interval, bool) {
		return NewInstant(samples[index].ClientTime), isTrusted[index]
	})
	unconfirmed = slices.DeleteFunc(unconfirmed, func(index int) bool {
		return !bounds[index].admitsTime(samples[index].ClientTime)
	})
	for _, index := range removeContradicted(samples, unconfirmed, MaxSkew) {
		isTrusted[index] = true
	}
	return isTrusted
}

// settleDispute returns the interval that spans those of sample's two times that bounds admits.
func settleDispute(sample ClockSample, bounds Interval) Interval {
	server := Interval{sample.ServerTime, sample.ServerTime + 1} // a file's time may be rounded down
	isClientAdmitted, isServerAdmitted := bounds.admitsTime(sample.ClientTime), bounds.admitsTime(sample.ServerTime)
	switch {
	case isClientAdmitted && isServerAdmitted:
		return server.Extend(sample.ClientTime)
	case isClientAdmitted:
		return NewInstant(sample.ClientTime)
	case isServerAdmitted && sample.Source == Observed:
		return server
	}
	return bounds
}

// boundByNeighbors returns, for each index below count, the interval that the earlier and the later indexes
// leave for it. getInterval returns the interval of an index, and whether it has one.
func boundByNeighbors(count int, getInterval func(index int) (Interval, bool)) []Interval {
	bounds := make([]Interval, count)
	current := unbounded
	for index := range count {
		bounds[index].Earliest = current.Earliest
		if interval, found := getInterval(index); found {
			current.Earliest = max(current.Earliest, interval.Earliest)
		}
	}
	for index := count - 1; index >= 0; index-- {
		bounds[index].Latest = current.Latest
		if interval, found := getInterval(index); found {
			current.Latest = min(current.Latest, interval.Latest)
		}
	}
	return bounds
}

// removeContradicted removes members of indexes until the ClientTime of none exceeds that of a later one by
// more than tolerance. It begins with those that the most clocks contradict, and removes both sides of a tie.
func removeContradicted(samples []ClockSample, indexes []int, tolerance int64) []int {
	for len(indexes) > 0 {
		counts := countContradictions(samples, indexes, tolerance)
		maxCount := slices.Max(counts)
		if maxCount == 0 {
			break
		}
		var kept []int
		for position, index := range indexes {
			if counts[position] <= maxCount/2 {
				kept = append(kept, index)
			}
		}
		indexes = kept
	}
	return indexes
}

// countContradictions returns, for each of indexes, the number of clocks that showed a later time before
// it, plus the number that showed an earlier time after it.
func countContradictions(samples []ClockSample, indexes []int, tolerance int64) []int {
	counts := make([]int, len(indexes))
	var before, after clockMaxima
	for position, index := range indexes {
		counts[position] += before.addTime(samples[index].Clock, samples[index].ClientTime, tolerance)
	}
	for position, index := range slices.Backward(indexes) {
		counts[position] += after.addTime(samples[index].Clock, -samples[index].ClientTime, tolerance)
	}
	return counts
}

// clockMaxima holds the greatest time of each clock, in descending order.
type clockMaxima []clockMaximum

type clockMaximum struct {
	clock string
	time  int64
}

// addTime records a time of clock, and returns the number of clocks that had exceeded it by more than tolerance.
func (m *clockMaxima) addTime(clock string, time, tolerance int64) (count int) {
	maxima := *m
	for count < len(maxima) && maxima[count].time-time > tolerance {
		count++
	}
	if index := slices.IndexFunc(maxima, func(known clockMaximum) bool { return known.clock == clock }); index >= 0 {
		time = max(time, maxima[index].time)
		maxima = slices.Delete(maxima, index, index+1)
	}
	index, _ := slices.BinarySearchFunc(maxima, time, func(known clockMaximum, time int64) int {
		return cmp.Compare(time, known.time)
	})
	maxima = slices.Insert(maxima, index, clockMaximum{clock, time})
	*m = maxima[:min(len(maxima), maxCountedClockCount)]
	return count
}
