package storm

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// The timed phases of a round.
const (
	phaseFloor           = "floor"
	phaseGit             = "git"
	phaseControl         = "control"
	phasePush            = "push"
	phaseBaselineControl = "baseline_control"
	phaseBaseline        = "baseline"
)

// Sample describes one timed process. A results file holds one for each line.
type Sample struct {
	Round int    `json:"round"`
	Phase string `json:"phase"`
	Lab   string `json:"lab"`
	// Start is the time of the release, and Seconds runs from there to the exit.
	Start    time.Time `json:"start"`
	Seconds  float64   `json:"seconds"`
	ExitCode int       `json:"exit_code"`
	// Fault is "killed" or "paused" if the process received that signal before its exit, and "reset"
	// or "black-holed" if that was done to its connection to one server.
	Fault string `json:"fault,omitempty"`
	// IsFalsePartial is set if the process reported a partial push although both servers were up.
	IsFalsePartial bool `json:"is_false_partial,omitempty"`
	// Error is set if the process failed.
	Error        string  `json:"error,omitempty"`
	CPUSeconds   float64 `json:"cpu_seconds"`
	RequestCount int64   `json:"request_count"`
	RetryCount   int64   `json:"retry_count"`
	DataBytes    int64   `json:"data_bytes"`
	IndexBytes   int64   `json:"index_bytes"`
	// ServerCPUSeconds is this process's equal share of the servers' CPU time, if that is known.
	ServerCPUSeconds float64 `json:"server_cpu_seconds"`
	// Events has the seconds from Start to each event that the process has traced.
	Events map[string]float64 `json:"events,omitempty"`
}

// addServerCPUTime divides seconds equally among the samples of one phase.
func addServerCPUTime(samples []Sample, seconds float64) {
	for index := range samples {
		samples[index].ServerCPUSeconds += seconds / float64(len(samples))
	}
}

// phaseSummary aggregates the samples of one phase of one round.
type phaseSummary struct {
	total Sample
	// seconds omits the processes that got a signal. It includes those that failed, since a build
	// would otherwise improve its percentiles by giving up.
	seconds []float64

	failureCount, partialCount, falsePartialCount int
	signalCount, connectionFaultCount             int
}

func summarizePhase(samples []Sample) (summary phaseSummary) {
	for _, sample := range samples {
		if sample.Error != "" {
			summary.failureCount++
		}
		if sample.Fault == signalKilled || sample.Fault == signalPaused {
			summary.signalCount++
		} else {
			summary.seconds = append(summary.seconds, sample.Seconds)
		}
		if sample.Fault == connectionReset || sample.Fault == connectionBlackHoled {
			summary.connectionFaultCount++
		}
		if sample.IsFalsePartial {
			summary.falsePartialCount++
		} else if sample.ExitCode == bench.ExitPartial {
			summary.partialCount++
		}
		summary.total.CPUSeconds += sample.CPUSeconds
		summary.total.ServerCPUSeconds += sample.ServerCPUSeconds
		summary.total.RequestCount += sample.RequestCount
		summary.total.RetryCount += sample.RetryCount
		summary.total.DataBytes += sample.DataBytes
		summary.total.IndexBytes += sample.IndexBytes
	}
	return summary
}

func formatPhase(samples []Sample) string {
	summary := summarizePhase(samples)
	seconds, total := summary.seconds, summary.total
	line := fmt.Sprintf("round %d %-8s n=%d", samples[0].Round, samples[0].Phase, len(samples))
	line += fmt.Sprintf(" p50=%.3f p99=%.3f max=%.3f",
		bench.GetPercentile(seconds, 50), bench.GetPercentile(seconds, 99), bench.GetPercentile(seconds, 100))
	line += fmt.Sprintf(" failures=%d false_partials=%d", summary.failureCount, summary.falsePartialCount)
	line += fmt.Sprintf(" retries=%d requests=%d", total.RetryCount, total.RequestCount)
	line += fmt.Sprintf(" data_mb=%.1f index_mb=%.1f", float64(total.DataBytes)/1e6, float64(total.IndexBytes)/1e6)
	line += fmt.Sprintf(" client_cpu=%.1f server_cpu=%.2f", total.CPUSeconds, total.ServerCPUSeconds)
	if summary.signalCount > 0 {
		line += fmt.Sprintf(" signalled=%d", summary.signalCount)
	}
	if summary.connectionFaultCount > 0 {
		line += fmt.Sprintf(" connection_faults=%d", summary.connectionFaultCount)
	}
	if summary.partialCount > 0 {
		line += fmt.Sprintf(" partial=%d", summary.partialCount)
	}
	return line
}

// groupByPhase returns the samples of each phase of each round, ordered by round and phase name.
func groupByPhase(samples []Sample) [][]Sample {
	groups := map[string][]Sample{}
	for _, sample := range samples {
		key := fmt.Sprint(sample.Round, sample.Phase)
		groups[key] = append(groups[key], sample)
	}
	return slices.SortedFunc(maps.Values(groups), func(left, right []Sample) int {
		return cmp.Or(cmp.Compare(left[0].Round, right[0].Round), cmp.Compare(left[0].Phase, right[0].Phase))
	})
}

// formatSummary returns the last line of a report: the median over the rounds of each phase's p99,
// and the ratios of those medians. The error describes the first failed process, if there is one.
func formatSummary(samples []Sample) (string, error) {
	percentiles := map[string][]float64{}
	var slowest float64
	for _, group := range groupByPhase(samples) {
		if group[0].Round == setupRound {
			continue
		}
		seconds := summarizePhase(group).seconds
		percentiles[group[0].Phase] = append(percentiles[group[0].Phase], bench.GetPercentile(seconds, 99))
		if group[0].Phase == phasePush {
			slowest = max(slowest, bench.GetPercentile(seconds, 100))
		}
	}
	median := bench.GetPercentile(percentiles[phasePush], 50)
	failureCount := summarizePhase(samples).failureCount
	line := fmt.Sprintf("summary rounds=%d failures=%d max=%.3f worst_p99=%.3f median_p99=%.3f",
		len(percentiles[phasePush]), failureCount, slowest, bench.GetPercentile(percentiles[phasePush], 100), median)
	for _, phase := range []string{phaseControl, phaseBaseline, phaseBaselineControl, phaseGit, phaseFloor} {
		if reference := bench.GetPercentile(percentiles[phase], 50); reference > 0 {
			line += fmt.Sprintf(" %s_p99=%.3f %s_ratio=%.2f", phase, reference, phase, median/reference)
		}
	}
	if index := slices.IndexFunc(samples, func(sample Sample) bool { return sample.Error != "" }); index >= 0 {
		first := samples[index]
		return line, fmt.Errorf("%d processes failed; the first was %s in phase %s: %s",
			failureCount, first.Lab, first.Phase, first.Error)
	}
	return line, nil
}

// getPhaseTimes returns the first release, the last release and the last exit among samples.
func getPhaseTimes(samples []Sample) (firstStart, lastStart, end time.Time) {
	var starts, ends []time.Time
	for _, sample := range samples {
		starts = append(starts, sample.Start)
		ends = append(ends, sample.Start.Add(bench.ConvertSeconds(sample.Seconds)))
	}
	compare := time.Time.Compare
	return slices.MinFunc(starts, compare), slices.MaxFunc(starts, compare), slices.MaxFunc(ends, compare)
}

// MergeResults prints one report for the results files of runs that started together. serverLogPaths
// and clientLogPaths name machine logs, and may be empty.
func MergeResults(output io.Writer, paths, serverLogPaths, clientLogPaths []string) error {
	var samples []Sample
	for _, path := range paths {
		decoded, err := bench.ReadResults[Sample](path)
		if err != nil {
			return err
		}
		samples = append(samples, decoded...)
	}
	phases := groupByPhase(samples)
	var machineLines [][]string
	for index, path := range slices.Concat(serverLogPaths, clientLogPaths) {
		lines, err := applyMachineLog(path, index < len(serverLogPaths), phases)
		if err != nil {
			return err
		}
		machineLines = append(machineLines, lines)
	}
	for index, group := range phases {
		firstStart, lastStart, _ := getPhaseTimes(group)
		fmt.Fprintf(output, "%s start_spread=%.3f\n", formatPhase(group), lastStart.Sub(firstStart).Seconds())
		printEvents(output, group)
		for _, lines := range machineLines {
			fmt.Fprintln(output, lines[index])
		}
	}
	line, err := formatSummary(samples)
	fmt.Fprintln(output, line)
	return err
}
