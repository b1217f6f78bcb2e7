package watchers

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

const (
	// memoryLimit is the anonymous memory in MiB that a watcher should not exceed.
	memoryLimit = 64
	// maxMessageCount bounds the distinct messages of an interval, apart from those that contain dataLossText.
	maxMessageCount = 8
	dataLossText    = "lost data"
)

// An interval includes its start, and excludes its end.
type interval struct {
	name       string
	start, end time.Time
}

func (i interval) contains(moment time.Time) bool {
	return !moment.Before(i.start) && moment.Before(i.end)
}

// splitAtEvents returns the intervals of the run. Each of events has the form NAME=UNIX_TIME, and is ignored if it follows the run.
func (r *Results) splitAtEvents(events []string) ([]interval, error) {
	end := r.End.Add(time.Millisecond)
	intervals := []interval{{"start", r.Start, end}}
	for _, text := range events {
		name, timeText, _ := strings.Cut(text, "=")
		seconds, err := strconv.ParseFloat(timeText, 64)
		start := time.UnixMilli(int64(math.Round(seconds * 1000)))
		if err != nil || start.Before(r.Start) {
			return nil, fmt.Errorf("--events has %q; expected NAME=UNIX_TIME, with a time after the start at %d", text, r.Start.Unix())
		} else if start.Before(end) {
			intervals = append(intervals, interval{name, start, end})
		}
	}
	slices.SortStableFunc(intervals, func(left, right interval) int { return left.start.Compare(right.start) })
	for index := 1; index < len(intervals); index++ {
		intervals[index-1].end = intervals[index].start
	}
	return intervals, nil
}

// intervalSummary describes the commits that were made, and the syncs that ended, in one interval.
type intervalSummary struct {
	delays                                []float64
	unsavedCount                          int
	savedCount, partialCount, failedCount int
	// messages has the occurrences of each normalized message.
	messages map[string][]labRecord
	// largest is the reading with the most memory, and exceedsLimit has the labs above memoryLimit.
	largest      labRecord
	exceedsLimit map[string]bool
	// For each lab with an outage in the interval, firstRecoveries has the seconds from the interval's start to the end
	// of the first one, and lastRecoveries to the end of the last one. An outage that never ends gives +Inf.
	firstRecoveries, lastRecoveries []float64
	// relapseCount counts the labs with several outages, and unavailableCount those with one at the interval's end.
	relapseCount, unavailableCount int
}

var (
	// requestText matches an operation with its quoted path.
	requestText = regexp.MustCompile(`\w+ "/[^"]*"`)
	// variableText matches a URL or an IPv4 address, which identify a server, or else a hash or a number that starts a word.
	variableText = regexp.MustCompile(`([a-z]+://\S+|\d+(?:\.\d+){3})|[0-9a-f]{8,}|\b\d+(?:\.\d+)?`)
)

// normalizeMessage replaces the requests, hashes and numbers of message, so that messages with one cause become equal.
func normalizeMessage(message string) string {
	message = requestText.ReplaceAllString(strings.Join(strings.Fields(message), " "), "REQUEST")
	return variableText.ReplaceAllStringFunc(message, func(match string) string {
		return cmp.Or(variableText.FindStringSubmatch(match)[1], "N")
	})
}

func (r *Results) summarizeInterval(period interval) intervalSummary {
	summary := intervalSummary{messages: map[string][]labRecord{}, exceedsLimit: map[string]bool{}}
	for _, sample := range r.Samples {
		if period.contains(sample.Time) {
			summary.delays = append(summary.delays, r.getDelay(sample))
			if !sample.IsSaved {
				summary.unsavedCount++
			}
		}
	}
	for _, observation := range r.observations {
		if period.contains(time.UnixMilli(observation.Time)) {
			summary.addObservation(observation)
		}
	}
	for _, outages := range r.outages {
		var recoveries []float64
		for _, next := range outages {
			if !next.start.Before(period.end) || !next.end.After(period.start) && !next.isOpen {
				continue
			}
			seconds := next.end.Sub(period.start).Seconds()
			if next.isOpen {
				seconds = math.Inf(1)
			}
			if next.isOpen || next.end.After(period.end) {
				summary.unavailableCount++
			}
			recoveries = append(recoveries, seconds)
		}
		if len(recoveries) > 0 {
			summary.firstRecoveries = append(summary.firstRecoveries, recoveries[0])
			summary.lastRecoveries = append(summary.lastRecoveries, recoveries[len(recoveries)-1])
		}
		if len(recoveries) > 1 {
			summary.relapseCount++
		}
	}
	return summary
}

func (s *intervalSummary) addObservation(observation labRecord) {
	message := observation.Message
	switch {
	case observation.Kind == kindMemory:
		if observation.Mebibytes > s.largest.Mebibytes {
			s.largest = observation
		}
		if observation.Mebibytes > memoryLimit {
			s.exceedsLimit[observation.labName] = true
		}
		return
	case observation.Kind == kindWarning:
	case observation.ExitCode == bench.ExitOK:
		s.savedCount++
		return
	default:
		if observation.ExitCode == bench.ExitPartial {
			s.partialCount++
		} else {
			s.failedCount++
		}
		message = fmt.Sprintf("exit %d: %s", observation.ExitCode, message)
	}
	s.messages[message] = append(s.messages[message], observation)
}

func formatRecoveries(seconds []float64) string {
	return strings.ReplaceAll(fmt.Sprintf("half=%.1f p90=%.1f p99=%.1f all=%.1f", bench.GetPercentile(seconds, 50),
		bench.GetPercentile(seconds, 90), bench.GetPercentile(seconds, 99), bench.GetPercentile(seconds, 100)), "+Inf", "unfinished")
}

func (r *Results) printIntervals(output io.Writer, intervals []interval, logs []machineLog) {
	for _, period := range intervals {
		summary := r.summarizeInterval(period)
		fmt.Fprintf(output, "interval %s from=%.0f to=%.0f\n", period.name, period.start.Sub(r.Start).Seconds(), period.end.Sub(r.Start).Seconds())
		fmt.Fprintf(output, "  commits n=%d unsaved=%d %s\n", len(summary.delays), summary.unsavedCount, formatPercentiles(summary.delays))
		if len(summary.firstRecoveries) > 0 {
			fmt.Fprintf(output, "  first_recovery labs=%d %s\n", len(summary.firstRecoveries), formatRecoveries(summary.firstRecoveries))
			fmt.Fprintf(output, "  last_recovery relapsed=%d %s\n", summary.relapseCount, formatRecoveries(summary.lastRecoveries))
		}
		fmt.Fprintf(output, "  memory max_mib=%.0f lab=%s over_%d_mib=%d\n", summary.largest.Mebibytes, summary.largest.labName, memoryLimit, len(summary.exceedsLimit))
		for _, log := range logs {
			if usage, _ := log.GetUsage(period.start, period.end); !usage.IsEmpty() {
				fmt.Fprintf(output, "  %s %s\n", log.name, usage)
			}
		}
		fmt.Fprintf(output, "  syncs saved=%d partial=%d failed=%d distinct_messages=%d\n",
			summary.savedCount, summary.partialCount, summary.failedCount, len(summary.messages))
		printMessages(output, summary.messages, period.start)
	}
}

// printMessages prints the most frequent messages, with the seconds from start to their first and last occurrence.
func printMessages(output io.Writer, messages map[string][]labRecord, start time.Time) {
	compareCounts := func(left, right string) int {
		return cmp.Or(cmp.Compare(len(messages[right]), len(messages[left])), cmp.Compare(left, right))
	}
	compareTimes := func(left, right labRecord) int { return cmp.Compare(left.Time, right.Time) }
	for rank, message := range slices.SortedFunc(maps.Keys(messages), compareCounts) {
		if rank < maxMessageCount || strings.Contains(message, dataLossText) {
			first, last := slices.MinFunc(messages[message], compareTimes), slices.MaxFunc(messages[message], compareTimes)
			fmt.Fprintf(output, "    n=%d from=%.0f to=%.0f %s\n", len(messages[message]),
				time.UnixMilli(first.Time).Sub(start).Seconds(), time.UnixMilli(last.Time).Sub(start).Seconds(), message)
		}
	}
}

// printTimeline prints a row for each step, with the names of the intervals that start in it.
func (r *Results) printTimeline(output io.Writer, step time.Duration, intervals []interval, serverLogs []machineLog) {
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "time\tcommits\tp50\tp99\tsaved\tpartial\tfailed\tlabs_out\tMiB\t")
	fmt.Fprintln(table, strings.Repeat("|\t"+bench.MachineColumnNames, len(serverLogs)))
	for start := r.Start; start.Before(r.End); start = start.Add(step) {
		period := interval{start: start, end: start.Add(step)}
		summary := r.summarizeInterval(period)
		fmt.Fprintf(table, "%.0f\t%d\t%.2f\t%.2f\t%d\t%d\t%d\t%d\t%.0f\t", start.Sub(r.Start).Seconds(), len(summary.delays),
			bench.GetPercentile(summary.delays, 50), bench.GetPercentile(summary.delays, 99),
			summary.savedCount, summary.partialCount, summary.failedCount, summary.unavailableCount, summary.largest.Mebibytes)
		for _, log := range serverLogs {
			usage, _ := log.GetUsage(period.start, period.end)
			fmt.Fprint(table, "|\t", usage.FormatColumns())
		}
		for _, event := range intervals {
			if period.contains(event.start) {
				fmt.Fprint(table, " ", event.name)
			}
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush() // Like the rest of the report, it ignores an error of output.
}
