package upgrade

import (
	"cmp"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/upgrade/spill"
)

// Only the order of a length record of format 1 or 2 is certain. This file derives the possible times of each entry from that order,
// and from the two clocks that an entry may state. The rules are those by which release 0.4 answers a date.

const (
	maxSkew = commitlog.MaxClockSkew
	// maxAppendDelay is the disorder in seconds up to which an entry counts as delayed, and not a clock as wrong.
	maxAppendDelay = 600
	// maxCountedClockCount bounds the contradicting clocks that are counted for one sample.
	maxCountedClockCount = 32
)

// interval is a closed range of Unix seconds.
type interval struct{ earliest, latest int64 }

var unbounded = interval{0, math.MaxInt64}

func (i interval) extend(unixTime int64) interval {
	return interval{min(i.earliest, unixTime), max(i.latest, unixTime)}
}

func (i interval) admitsTime(unixTime int64) bool {
	return i.earliest-unixTime <= maxSkew && unixTime-maxSkew <= i.latest
}

// clockSample has the times that clocks have shown for one entry.
type clockSample struct {
	// clock names the machine that clientTime is from.
	clock                  string
	clientTime, serverTime int64
	// hasServerTime is set if serverTime is valid, and isInferred if its offset was observed for another entry of the client.
	hasServerTime, isInferred bool
}

func (s *clockSample) setOffset(offset int64, isInferred bool) {
	s.serverTime, s.hasServerTime, s.isInferred = max(s.clientTime+offset, 0), true, isInferred
}

func (s clockSample) isDisputed() bool {
	return s.hasServerTime && max(s.serverTime-s.clientTime, s.clientTime-s.serverTime) > maxSkew
}

// boundTimes returns the interval in which each of samples, which are in record order, was really taken.
func boundTimes(arena *spill.Arena, samples []clockSample) []interval {
	intervals := selectTrusted(arena, samples)
	// Clients' clocks alone never settle a dispute, as any number of them may be wrong.
	agreedBounds := boundByNeighbors(arena, intervals, func(index int) bool { return samples[index].hasServerTime })
	for index, sample := range samples {
		if bounds, server := agreedBounds[index], (interval{sample.serverTime, sample.serverTime + 1}); sample.isDisputed() {
			switch isClientAdmitted, isServerAdmitted := bounds.admitsTime(sample.clientTime), bounds.admitsTime(sample.serverTime); {
			case isClientAdmitted && isServerAdmitted:
				intervals[index] = server.extend(sample.clientTime)
			case isClientAdmitted:
				intervals[index] = interval{sample.clientTime, sample.clientTime}
			case isServerAdmitted && !sample.isInferred:
				intervals[index] = server
			default:
				intervals[index] = bounds
			}
		}
	}
	for index, bounds := range boundByNeighbors(arena, intervals, nil) {
		if intervals[index] == unbounded {
			intervals[index] = interval{bounds.earliest, bounds.earliest}.extend(bounds.latest)
		}
	}
	return intervals
}

// selectTrusted returns the clientTime of each of samples if that is taken as true, and otherwise unbounded.
func selectTrusted(arena *spill.Arena, samples []clockSample) []interval {
	intervals := spill.Make[interval](arena, len(samples))
	var confirmed, unconfirmed []int
	for index, sample := range samples {
		if intervals[index] = unbounded; sample.isDisputed() {
			continue
		} else if sample.hasServerTime && !sample.isInferred {
			confirmed = spill.Append(arena, confirmed, index)
		} else {
			unconfirmed = spill.Append(arena, unconfirmed, index)
		}
	}
	// An entry that follows one with a later server time was delayed, so only its neighbors date it.
	var latestTime int64
	for _, index := range removeContradicted(arena, samples, confirmed, maxAppendDelay) {
		if latestTime = max(latestTime, samples[index].serverTime); latestTime-samples[index].serverTime <= maxSkew {
			intervals[index] = interval{samples[index].clientTime, samples[index].clientTime}
		}
	}
	bounds := boundByNeighbors(arena, intervals, nil)
	unconfirmed = slices.DeleteFunc(unconfirmed, func(index int) bool { return !bounds[index].admitsTime(samples[index].clientTime) })
	for _, index := range removeContradicted(arena, samples, unconfirmed, maxSkew) {
		intervals[index] = interval{samples[index].clientTime, samples[index].clientTime}
	}
	return intervals
}

// boundByNeighbors returns, for each of intervals, the range that the earlier and the later ones leave. isCounted may be nil for all.
func boundByNeighbors(arena *spill.Arena, intervals []interval, isCounted func(index int) bool) []interval {
	bounds, current := spill.Make[interval](arena, len(intervals)), unbounded
	for index, next := range intervals {
		if bounds[index].earliest = current.earliest; isCounted == nil || isCounted(index) {
			current.earliest = max(current.earliest, next.earliest)
		}
	}
	for index, next := range slices.Backward(intervals) {
		if bounds[index].latest = current.latest; isCounted == nil || isCounted(index) {
			current.latest = min(current.latest, next.latest)
		}
	}
	return bounds
}

// removeContradicted removes members of indexes until the clientTime of none exceeds that of a later one by more than tolerance. It
// begins with those that the most clocks contradict, and removes both sides of a tie.
func removeContradicted(arena *spill.Arena, samples []clockSample, indexes []int, tolerance int64) []int {
	for counts := spill.Make[int](arena, len(indexes)); len(indexes) > 0; clear(counts) {
		var before, after clockMaxima
		for position, index := range indexes {
			counts[position] += before.addTime(samples[index].clock, samples[index].clientTime, tolerance)
		}
		for position, index := range slices.Backward(indexes) {
			counts[position] += after.addTime(samples[index].clock, -samples[index].clientTime, tolerance)
		}
		maxCount, kept := slices.Max(counts), indexes[:0]
		if maxCount == 0 {
			break
		}
		for position, index := range indexes {
			if counts[position] <= maxCount/2 {
				kept = append(kept, index)
			}
		}
		indexes = kept
	}
	return indexes
}

// clockMaxima holds the greatest time of each clock, in descending order.
type clockMaxima []clockMaximum

type clockMaximum struct {
	clock    string
	unixTime int64
}

// addTime records unixTime of clock, and returns the number of clocks that had exceeded it by more than tolerance.
func (m *clockMaxima) addTime(clock string, unixTime, tolerance int64) (count int) {
	maxima := *m
	for count < len(maxima) && maxima[count].unixTime-unixTime > tolerance {
		count++
	}
	if index := slices.IndexFunc(maxima, func(known clockMaximum) bool { return known.clock == clock }); index >= 0 {
		unixTime = max(unixTime, maxima[index].unixTime)
		maxima = slices.Delete(maxima, index, index+1)
	}
	index, _ := slices.BinarySearchFunc(maxima, unixTime, func(known clockMaximum, target int64) int { return cmp.Compare(target, known.unixTime) })
	maxima = slices.Insert(maxima, index, clockMaximum{clock, unixTime})
	*m = maxima[:min(len(maxima), maxCountedClockCount)]
	return count
}
