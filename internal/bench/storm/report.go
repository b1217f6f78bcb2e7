package storm

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// The timed phases of a round.
const (
	phaseFloor   = "floor"
	phaseGit     = "git"
	phaseControl = "control"
	phasePush    = "push"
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
	// Fault is "killed" or "paused" if the process received that signal before its exit.
	Fault string `json:"fault,omitempty"`
	// Error is set if the process failed.
	Error        string  `json:"error,omitempty"`
	CPUSeconds   float64 `json:"cpu_seconds"`
	RequestCount int64   `json:"request_count"`
	RetryCount   int64   `json:"retry_count"`
	DataBytes    int64   `json:"data_bytes"`
	IndexBytes   int64   `json:"index_bytes"`
	// ServerCPUSeconds is this process's equal share of the servers' CPU time, if that is known.
	ServerCPUSeconds float64 `json:"server_cpu_seconds"`
}

// phaseSummary aggregates the samples of one phase of one round.
type phaseSummary struct {
	total                                  Sample
	seconds                                []float64 // of the processes that neither failed nor got a signal
	failureCount, faultCount, partialCount int
}

func summarizePhase(samples []Sample) (summary phaseSummary) {
	for _, sample := range samples {
		switch {
		case sample.Error != "":
			summary.failureCount++
		case sample.Fault != "":
			summary.faultCount++
		default:
			summary.seconds = append(summary.seconds, sample.Seconds)
		}
		if sample.ExitCode == bench.ExitPartial {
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
	line := fmt.Sprintf("round %d %-7s n=%d p50=%.3f p99=%.3f max=%.3f failures=%d retries=%d requests=%d data_mb=%.1f index_mb=%.1f client_cpu=%.1f server_cpu=%.1f",
		samples[0].Round, samples[0].Phase, len(samples),
		bench.GetPercentile(summary.seconds, 50), bench.GetPercentile(summary.seconds, 99), bench.GetPercentile(summary.seconds, 100),
		summary.failureCount, summary.total.RetryCount, summary.total.RequestCount,
		float64(summary.total.DataBytes)/1e6, float64(summary.total.IndexBytes)/1e6, summary.total.CPUSeconds, summary.total.ServerCPUSeconds)
	if summary.faultCount > 0 {
		line += fmt.Sprintf(" signalled=%d", summary.faultCount)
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
	for _, phase := range []string{phaseControl, phaseGit, phaseFloor} {
		if reference := bench.GetPercentile(percentiles[phase], 50); reference > 0 {
			line += fmt.Sprintf(" %s_p99=%.3f %s_ratio=%.2f", phase, reference, phase, median/reference)
		}
	}
	if index := slices.IndexFunc(samples, func(sample Sample) bool { return sample.Error != "" }); index >= 0 {
		return line, fmt.Errorf("%d processes failed; the first was %s: %s", failureCount, samples[index].Lab, samples[index].Error)
	}
	return line, nil
}

// MergeResults prints one report for the results files of runs that started together.
func MergeResults(output io.Writer, paths []string) error {
	var samples []Sample
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		decoded, err := bench.DecodeJSONLines[Sample](data)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if len(decoded) == 0 {
			return fmt.Errorf("%s has no results", path)
		}
		samples = append(samples, decoded...)
	}
	for _, group := range groupByPhase(samples) {
		compareStarts := func(left, right Sample) int { return left.Start.Compare(right.Start) }
		spread := slices.MaxFunc(group, compareStarts).Start.Sub(slices.MinFunc(group, compareStarts).Start)
		fmt.Fprintf(output, "%s start_spread=%.3f\n", formatPhase(group), spread.Seconds())
	}
	line, err := formatSummary(samples)
	fmt.Fprintln(output, line)
	return err
}
