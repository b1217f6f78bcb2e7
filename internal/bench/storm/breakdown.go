package storm

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// exitEvent names the end of a process among its events.
const exitEvent = "exit"

// parseEvents returns the seconds from start to the first occurrence of each event in stderr, which BKV_TRACE enables.
func parseEvents(stderr []byte, start time.Time) map[string]float64 {
	events := map[string]float64{}
	for line := range bytes.Lines(stderr) {
		var event struct {
			Time time.Time
			Msg  string
		}
		if json.Unmarshal(line, &event) == nil && event.Msg != "" {
			events[event.Msg] = cmp.Or(events[event.Msg], event.Time.Sub(start).Seconds())
		}
	}
	return events
}

// printEvents prints when the processes of one phase reached each event, and what the slowest 1% had in common.
func printEvents(output io.Writer, samples []Sample) {
	slowest := slices.SortedFunc(slices.Values(samples), func(left, right Sample) int { return cmp.Compare(right.Seconds, left.Seconds) })
	times, tailCounts := map[string][]float64{}, map[string]int{}
	for rank, sample := range slowest {
		times[exitEvent] = append(times[exitEvent], sample.Seconds)
		for name, seconds := range sample.Events {
			times[name] = append(times[name], seconds)
		}
		if rank*100 < len(slowest) {
			for _, name := range append(slices.Collect(maps.Keys(sample.Events)), exitEvent, sample.Fault) {
				tailCounts[name]++
			}
		}
	}
	compareMedians := func(left, right string) int {
		return cmp.Compare(bench.GetPercentile(times[left], 50), bench.GetPercentile(times[right], 50))
	}
	for _, name := range slices.SortedFunc(maps.Keys(times), compareMedians) {
		fmt.Fprintf(output, "  %-24s n=%-5d", name, len(times[name]))
		for _, percentile := range []float64{50, 90, 99, 100} {
			fmt.Fprintf(output, " p%g=%.3f", percentile, bench.GetPercentile(times[name], percentile))
		}
		fmt.Fprintf(output, " among_slowest=%d\n", tailCounts[name])
	}
	fmt.Fprintf(output, "  the slowest %d had %d resets and %d black holes\n", tailCounts[exitEvent], tailCounts[connectionReset], tailCounts[connectionBlackHoled])
}

// applyMachineLog returns a line for each of phases, with the machine's usage until 90% of the processes had exited.
// For a server, it also adds to the samples the CPU time until the last exit, and gives the disk writes until then.
func applyMachineLog(path string, isServer bool, phases [][]Sample) (lines []string, _ error) {
	log, err := bench.ReadMachineLog(path)
	if err != nil {
		return nil, err
	}
	for _, samples := range phases {
		start, _, end := getPhaseTimes(samples)
		usage, isCovered := log.GetUsage(start, end)
		var diskWrites string
		if !isCovered {
			return nil, fmt.Errorf("%s does not cover phase %s of round %d", path, samples[0].Phase, samples[0].Round)
		} else if isServer {
			addServerCPUTime(samples, usage.GetCPUSeconds())
			diskWrites = " disk_writes_per_push=" + usage.FormatDiskWrites(len(samples))
		}
		usage, _ = log.GetUsage(start, start.Add(bench.ConvertSeconds(bench.GetPercentile(summarizePhase(samples).seconds, 90))))
		lines = append(lines, fmt.Sprintf("  %-24s %s%s", filepath.Base(path), usage, diskWrites))
	}
	return lines, nil
}
