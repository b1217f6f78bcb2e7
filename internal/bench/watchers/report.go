package watchers

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// Sample describes one timed commit.
type Sample struct {
	Lab    string `json:"lab"`
	Commit string `json:"commit"`
	// Time is the exit of the command that committed, and Seconds runs from there to the end of the sync
	// that saved the commit on every server.
	Time    time.Time `json:"time"`
	Seconds float64   `json:"seconds"`
	IsSaved bool      `json:"is_saved"`
	// Fault is "reset" or "black-holed" if that was done to a connection before the commit was saved.
	Fault string `json:"fault,omitempty"`
}

// Results describes the run of one machine, as its results file does, or of several.
type Results struct {
	WatcherCount int `json:"watcher_count"`
	// The labs commit for DurationSeconds from Start. End is when the last commit was saved or timed out.
	Start           time.Time `json:"start"`
	End             time.Time `json:"end"`
	DurationSeconds float64   `json:"duration_seconds"`
	Usage           Usage     `json:"usage"`
	// Errors describes a failed check of the servers, and each failed sync.
	Errors  []string  `json:"errors"`
	Samples []*Sample `json:"samples"`
}

// writeFile does nothing if path is empty.
func (r *Results) writeFile(path string) error {
	if path == "" {
		return nil
	}
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o666)
}

func (r *Results) add(other Results) {
	if r.Start.IsZero() || other.Start.Before(r.Start) {
		r.Start = other.Start
	}
	if other.End.After(r.End) {
		r.End = other.End
	}
	r.WatcherCount += other.WatcherCount
	r.DurationSeconds = max(r.DurationSeconds, other.DurationSeconds)
	r.Usage.add(other.Usage)
	r.Errors = append(r.Errors, other.Errors...)
	r.Samples = append(r.Samples, other.Samples...)
}

func formatPercentiles(seconds []float64) string {
	return fmt.Sprintf("p50=%.3f p99=%.3f max=%.3f",
		bench.GetPercentile(seconds, 50), bench.GetPercentile(seconds, 99), bench.GetPercentile(seconds, 100))
}

// printReport returns an error if results has one, or a commit that was not saved.
func printReport(output io.Writer, results Results) error {
	var seconds, faultSeconds []float64
	failures := results.Errors
	for _, sample := range results.Samples {
		delay := sample.Seconds
		if !sample.IsSaved {
			// A build must not improve its percentiles by leaving commits unsaved.
			delay = results.End.Sub(sample.Time).Seconds()
			failures = append(failures, fmt.Sprintf("%s: commit %s was not saved", sample.Lab, sample.Commit))
		}
		seconds = append(seconds, delay)
		if sample.Fault != "" {
			faultSeconds = append(faultSeconds, delay)
		}
	}
	usage := results.Usage
	fmt.Fprintf(output,
		"usage syncs=%d retries=%d logins=%d data_mb=%.1f index_mb=%.1f sent_mb=%.1f watcher_cpu=%.1f server_cpu=%.1f\n",
		usage.SyncCount, usage.RetryCount, usage.LoginCount, float64(usage.DataBytes)/1e6, float64(usage.IndexBytes)/1e6,
		float64(usage.SentBytes)/1e6, usage.WatcherCPUSeconds, usage.ServerCPUSeconds)
	if len(faultSeconds) > 0 {
		fmt.Fprintf(output, "connection_faults n=%d share_of_syncs=%.3f %s\n", usage.FaultCount,
			float64(usage.FaultCount)/float64(max(usage.TransferCount, 1)), formatPercentiles(faultSeconds))
	}
	fmt.Fprintf(output, "summary watchers=%d commits=%d rate=%.1f failures=%d %s\n", results.WatcherCount,
		len(seconds), float64(len(seconds))/results.DurationSeconds, len(failures), formatPercentiles(seconds))
	if len(failures) > 0 {
		return fmt.Errorf("%d failures; the first: %s", len(failures), failures[0])
	}
	return nil
}

// MergeResults prints one report for the results files of machines that ran together. serverLogPaths names the
// machine log of each server, and may be empty.
func MergeResults(output io.Writer, paths, serverLogPaths, clientLogPaths []string) error {
	var total Results
	for _, path := range paths {
		decoded, err := bench.ReadResults[Results](path)
		if err != nil {
			return err
		}
		if len(decoded) != 1 || decoded[0].WatcherCount == 0 {
			return fmt.Errorf("%s is not a --results file of the watchers workload", path)
		}
		total.add(decoded[0])
	}
	for index, path := range slices.Concat(serverLogPaths, clientLogPaths) {
		log, err := bench.ReadMachineLog(path)
		if err != nil {
			return err
		}
		usage, isCovered := log.GetUsage(total.Start, total.End)
		if !isCovered {
			return fmt.Errorf("%s does not cover the run from %v to %v", path, total.Start, total.End)
		} else if index < len(serverLogPaths) {
			total.Usage.ServerCPUSeconds += usage.GetCPUSeconds()
		}
		fmt.Fprintln(output, filepath.Base(path), usage)
	}
	return printReport(output, total)
}
