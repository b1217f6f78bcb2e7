package watchers

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// maxSaveDelay is the time from a commit to its save above which the lab counts as unavailable, even if no sync fails.
const maxSaveDelay = 5 * time.Second

// Sample describes one timed commit.
type Sample struct {
	Lab, Commit string
	// Time is the exit of the command that committed, and Seconds runs from there to the end of the sync
	// that saved the commit on every server.
	Time    time.Time
	Seconds float64
	IsSaved bool
	// Fault is "reset" or "black-holed" if that was done to a connection before the commit was saved.
	Fault string
}

// An outage is a period in which one lab is not saved. It runs from the start of a failed sync to the end of the next
// successful one, or from a commit to its save if that takes more than maxSaveDelay.
type outage struct {
	start, end time.Time
	// isOpen is set if the outage lasts beyond end, where the records stop.
	isOpen bool
}

// labRecord is a record with the name of its lab.
type labRecord struct {
	record
	labName string
}

// Results describes the run of one machine, or of several.
type Results struct {
	WatcherCount int
	// The labs commit for DurationSeconds from Start. End is when the last commit was saved or timed out.
	Start, End      time.Time
	DurationSeconds float64
	Usage           Usage
	Errors          []string
	Samples         []*Sample

	// unfinishedCount is the number of machines that have not checked the servers yet.
	unfinishedCount, cloneRetryCount int
	// outages has the disjoint outages of each lab, in order.
	outages [][]outage
	// observations has the timed records of syncs, warnings and memory, with normalized messages.
	observations []labRecord
}

// getDelay returns the seconds until sample was saved. A build must not improve its percentiles by leaving commits unsaved.
func (r *Results) getDelay(sample *Sample) float64 {
	if !sample.IsSaved {
		return r.End.Sub(sample.Time).Seconds()
	}
	return sample.Seconds
}

// addMachine adds the records of one machine, and reports whether its timed run has started.
func (r *Results) addMachine(records []record) (hasStarted bool) {
	startIndex := slices.IndexFunc(records, func(next record) bool { return next.Kind == kindStart })
	if startIndex < 0 {
		return false
	}
	start := records[startIndex]
	var end, loadEnd, drainEnd int64
	labs, normalized := map[int][]record{}, map[string]string{}
	r.unfinishedCount++
	for _, next := range records[startIndex:] {
		end = max(end, next.Time)
		switch next.Kind {
		case kindError:
			r.Errors = append(r.Errors, next.Message)
		case kindLoadEnd:
			loadEnd = next.Time
		case kindDrainEnd:
			drainEnd = next.Time
			r.Usage.add(*cmp.Or(next.Usage, &Usage{}))
		case kindCheck:
			r.unfinishedCount--
			r.cloneRetryCount += next.CloneRetryCount
			if next.Message != "" { // A report prints only the first errors, and a loss is the worst.
				r.Errors = slices.Insert(r.Errors, 0, next.Message)
			}
		case kindSync, kindWarning, kindMemory:
			if normalized[next.Message] == "" {
				normalized[next.Message] = normalizeMessage(next.Message)
			}
			next.Message = normalized[next.Message]
			r.observations = append(r.observations, labRecord{next, fmt.Sprint(start.Message, next.Lab)})
		}
		labs[next.Lab] = append(labs[next.Lab], next)
	}
	end = cmp.Or(drainEnd, end)
	if r.Start.IsZero() || start.Time < r.Start.UnixMilli() {
		r.Start = time.UnixMilli(start.Time)
	}
	r.End = time.UnixMilli(max(end, r.End.UnixMilli()))
	r.WatcherCount += start.WatcherCount
	r.DurationSeconds = max(r.DurationSeconds, float64(cmp.Or(loadEnd, end)-start.Time)/1000)
	for _, index := range slices.Sorted(maps.Keys(labs)) {
		samples := resolveSamples(fmt.Sprint(start.Message, index), labs[index])
		r.Samples = append(r.Samples, samples...)
		r.outages = append(r.outages, computeOutages(samples, labs[index], time.UnixMilli(end)))
	}
	return true
}

// resolveSamples returns the commits in the records of one lab. The record of a commit may follow that of its sync.
func resolveSamples(labName string, records []record) (samples []*Sample) {
	saveTimes, faults := map[string]int64{}, map[string]string{}
	for _, next := range records {
		switch next.Kind {
		case kindCommit:
			samples = append(samples, &Sample{Lab: labName, Commit: next.Commit, Time: time.UnixMilli(next.Time)})
		case kindSync, kindSave:
			if next.ExitCode == bench.ExitOK {
				saveTimes[next.Commit] = getEarlierTime(saveTimes[next.Commit], next.Time)
			}
		case kindFault:
			faults[next.Commit] = next.Message
		}
	}
	var saveTime int64
	for _, sample := range slices.Backward(samples) { // Each commit contains the earlier ones.
		saveTime = getEarlierTime(saveTime, saveTimes[sample.Commit])
		sample.IsSaved, sample.Fault = saveTime != 0, faults[sample.Commit]
		sample.Seconds = max(time.UnixMilli(saveTime).Sub(sample.Time).Seconds(), 0)
	}
	return samples
}

// getEarlierTime ignores a time of 0.
func getEarlierTime(left, right int64) int64 { return cmp.Or(min(left, right), max(left, right)) }

// computeOutages returns the disjoint outages of one lab whose records stop at end.
func computeOutages(samples []*Sample, records []record, end time.Time) (merged []outage) {
	var outages []outage
	for _, next := range records {
		isFailing := len(outages) > 0 && outages[len(outages)-1].isOpen
		if next.Kind != kindSync {
			continue
		} else if next.ExitCode != bench.ExitOK && !isFailing {
			outages = append(outages, outage{time.UnixMilli(next.Time).Add(-bench.ConvertSeconds(next.Seconds)), end, true})
		} else if next.ExitCode == bench.ExitOK && isFailing {
			outages[len(outages)-1].end, outages[len(outages)-1].isOpen = time.UnixMilli(next.Time), false
		}
	}
	for _, sample := range samples {
		next := outage{sample.Time, end, true}
		if sample.IsSaved {
			next = outage{sample.Time, sample.Time.Add(bench.ConvertSeconds(sample.Seconds)), false}
		}
		if next.end.Sub(next.start) > maxSaveDelay {
			outages = append(outages, next)
		}
	}
	slices.SortFunc(outages, func(left, right outage) int { return left.start.Compare(right.start) })
	for _, next := range outages {
		last := len(merged) - 1
		if last < 0 || next.start.After(merged[last].end) {
			merged = append(merged, next)
		} else if !next.end.Before(merged[last].end) {
			merged[last].end, merged[last].isOpen = next.end, next.isOpen || merged[last].isOpen
		}
	}
	return merged
}
