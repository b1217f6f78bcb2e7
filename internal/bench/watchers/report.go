package watchers

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/bench"
)

// ReportOptions configure MergeResults. AddFlags describes each field.
type ReportOptions struct {
	Events       []string
	TimelineStep time.Duration
}

// AddFlags defines the command-line flags.
func (o *ReportOptions) AddFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.Events, "events", nil, "NAME=UNIX_TIME of each event; the report has an interval from each to the next")
	flags.DurationVar(&o.TimelineStep, "timeline-step", 15*time.Second, "time between the rows of the timeline (0: no timeline)")
}

// machineLog is the log of one machine, with the name of its file.
type machineLog struct {
	bench.MachineLog
	name string
}

func formatPercentiles(seconds []float64) string {
	return fmt.Sprintf("p50=%.3f p99=%.3f max=%.3f",
		bench.GetPercentile(seconds, 50), bench.GetPercentile(seconds, 99), bench.GetPercentile(seconds, 100))
}

// printReport returns an error if results has one, has a commit that was not saved, or is of a run that has not ended.
func printReport(output io.Writer, results Results) error {
	var seconds, faultSeconds []float64
	failures := results.Errors
	for _, sample := range results.Samples {
		if !sample.IsSaved && results.unfinishedCount == 0 {
			failures = append(failures, fmt.Sprintf("%s: commit %s was not saved", sample.Lab, sample.Commit))
		}
		seconds = append(seconds, results.getDelay(sample))
		if sample.Fault != "" {
			faultSeconds = append(faultSeconds, results.getDelay(sample))
		}
	}
	for _, failure := range results.Errors[:min(len(results.Errors), maxMessageCount)] {
		fmt.Fprintln(output, "error:", failure)
	}
	if usage := results.Usage; results.unfinishedCount == 0 {
		fmt.Fprintf(output,
			"usage syncs=%d retries=%d logins=%d data_mb=%.1f index_mb=%.1f sent_mb=%.1f watcher_cpu=%.1f server_cpu=%.1f clone_retries=%d\n",
			usage.SyncCount, usage.RetryCount, usage.LoginCount, float64(usage.DataBytes)/1e6, float64(usage.IndexBytes)/1e6,
			float64(usage.SentBytes)/1e6, usage.WatcherCPUSeconds, usage.ServerCPUSeconds, results.cloneRetryCount)
		if len(faultSeconds) > 0 {
			fmt.Fprintf(output, "connection_faults n=%d share_of_syncs=%.3f %s\n", usage.FaultCount,
				float64(usage.FaultCount)/float64(max(usage.TransferCount, 1)), formatPercentiles(faultSeconds))
		}
	}
	fmt.Fprintf(output, "summary watchers=%d commits=%d rate=%.1f failures=%d %s\n", results.WatcherCount,
		len(seconds), float64(len(seconds))/results.DurationSeconds, len(failures), formatPercentiles(seconds))
	var err error
	if len(failures) > 0 {
		err = fmt.Errorf("%d failures; the first: %s", len(failures), failures[0])
	}
	if results.unfinishedCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d machines have not checked the servers yet", results.unfinishedCount))
	}
	return err
}

// MergeResults prints one report for the results files of machines that run together. serverLogPaths and
// clientLogPaths name machine logs, and may be empty.
func (o *ReportOptions) MergeResults(output io.Writer, paths, serverLogPaths, clientLogPaths []string) error {
	var total Results
	for _, path := range paths {
		records, err := readRecords(path)
		if err != nil {
			return err
		}
		if !total.addMachine(records) {
			return fmt.Errorf("%s is not the --results file of a watchers workload that has started", path)
		}
	}
	intervals, err := total.splitAtEvents(o.Events)
	if err != nil {
		return err
	}
	var logs []machineLog
	for index, path := range slices.Concat(serverLogPaths, clientLogPaths) {
		log, err := bench.ReadMachineLog(path)
		if err != nil {
			return err
		}
		// An event may have stopped the machine, and the log of an unfinished run may be older than its results.
		usage, isCovered := log.GetUsage(total.Start, total.End)
		if usage.IsEmpty() || (!isCovered && len(o.Events) == 0 && total.unfinishedCount == 0) {
			return fmt.Errorf("%s does not cover the run from %v to %v", path, total.Start, total.End)
		} else if index < len(serverLogPaths) {
			total.Usage.ServerCPUSeconds += usage.GetCPUSeconds()
		}
		logs = append(logs, machineLog{log, filepath.Base(path)})
	}
	if o.TimelineStep > 0 {
		total.printTimeline(output, o.TimelineStep, intervals, logs[:len(serverLogPaths)])
	}
	total.printIntervals(output, intervals, logs)
	return printReport(output, total)
}
