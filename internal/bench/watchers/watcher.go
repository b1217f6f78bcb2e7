package watchers

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/bench"
)

var errNotSaved = errors.New("the last commit is not saved")

// watcher is one lab with its "bkv sync --watch" process.
type watcher struct {
	*bench.Lab
	workload   *workload
	commitRate float64
	process    *bench.Process
	log        eventLog
	// headTime is when the command that committed Head exited.
	headTime time.Time
	samples  []*Sample
	// faultCount is the number of syncs that had a connection fault.
	faultCount int64
}

func (w *watcher) createRepository(ctx context.Context) error {
	if w.workload.SharedBranch == "" {
		return w.InitOwnBranch(ctx, w.workload.URLs)
	}
	if _, err := w.Clone(ctx, w.workload.URLs, "--branch", w.Branch, fmt.Sprint("--lazy=", w.workload.Lazy)); err != nil {
		return err
	}
	_, err := w.Run(ctx, "switch", w.Branch)
	return err
}

// start returns once the process has saved an untimed commit.
func (w *watcher) start(ctx context.Context) error {
	if err := w.createRepository(ctx); err != nil {
		return err
	}
	if err := w.commitValues(ctx); err != nil {
		return err
	}
	command := w.NewCommand(context.WithoutCancel(ctx), "--json", "sync", "--watch", "--verbose")
	command.Stdout = &w.log
	w.process = bench.StartProcess(command)
	w.workload.environment.AddCleanup(w.process.Stop)
	if err := w.waitUntilSaved(ctx); err != nil {
		return fmt.Errorf("%s: %w; its failed syncs: %q", w.Name, err, listFailures(w.log.listSyncs()))
	}
	return nil
}

func (w *watcher) commitValues(ctx context.Context) error {
	result, err := w.ImportBatch(ctx, bench.Batch{
		Seed: w.workload.Seed, Name: fmt.Sprint("batch=", len(w.Commits)),
		CommitCount: 1, ValueCount: w.workload.ValueCount, ValueSize: w.workload.ValueSize,
	})
	if err != nil {
		return err
	}
	var report bench.Report
	if err := json.Unmarshal(result.Stdout, &report); err != nil {
		return fmt.Errorf("decode the output of %v: %w", result.Args, err)
	}
	w.Head, w.headTime = report.Commit, result.End
	w.Commits = append(w.Commits, w.Head)
	return nil
}

// waitUntilSaved returns errNotSaved unless a sync saves Head within Options.SaveTimeout.
func (w *watcher) waitUntilSaved(ctx context.Context) error {
	err := bench.WaitUntil(ctx, w.workload.SaveTimeout, func() error {
		if w.log.hasSaved(w.Head, w.headTime) || w.process.HasExited() {
			return nil
		}
		return errNotSaved
	})
	return errors.Join(err, bench.CheckRunning(w.process))
}

// runCommits commits at the times of a Poisson process, whether or not the earlier commits are saved. It
// then waits for the last commit, whose sample shows a timeout.
func (w *watcher) runCommits(ctx context.Context, start time.Time, faults *faultInjector) (err error) {
	var injections errgroup.Group
	defer func() { err = errors.Join(err, injections.Wait()) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	commits := make(chan pendingCommit, maxPendingCommitCount)
	injections.Go(func() error { return faults.injectFaults(ctx, w, commits) })
	random := bench.NewRandom(w.workload.Seed, "schedule "+w.Name)
	drawInterval := func() float64 { return random.ExpFloat64() / w.commitRate }
	end := start.Add(w.workload.Duration)
	// A lab that commits more slowly than its rate stops at end too. The report has the achieved rate.
	for offset := drawInterval(); offset < w.workload.Duration.Seconds() && time.Now().Before(end); offset += drawInterval() {
		if err := bench.Sleep(ctx, time.Until(start.Add(bench.ConvertSeconds(offset)))); err != nil {
			return err
		}
		pending := make(pendingCommit, 1)
		select {
		case commits <- pending:
		default:
		}
		if err := w.commitValues(ctx); err != nil {
			return err
		}
		sample := &Sample{Lab: w.Name, Commit: w.Head, Time: w.headTime}
		w.samples = append(w.samples, sample)
		pending <- sample
	}
	if err := bench.Sleep(ctx, time.Until(end)); err != nil {
		return err
	}
	if err := w.waitUntilSaved(ctx); !errors.Is(err, errNotSaved) {
		return err
	}
	return nil
}

// stopAndResolveSamples kills the process, and finds the sync that saved each sample.
func (w *watcher) stopAndResolveSamples(ctx context.Context) error {
	w.process.Stop()
	history, err := w.List(ctx, "log")
	if err != nil {
		return err
	}
	parents := map[string][]string{}
	for _, commit := range history {
		parents[commit.Commit] = commit.Parents
	}
	saveTimes := computeSaveTimes(w.log.listSyncs(), parents)
	for _, sample := range w.samples {
		if saveTime, found := saveTimes[sample.Commit]; found {
			sample.IsSaved, sample.Seconds = true, max(saveTime.Sub(sample.Time).Seconds(), 0)
		}
	}
	if _, isSaved := saveTimes[w.Head]; !isSaved { // The check of the servers would report the timeout as a data loss.
		_, err = w.Run(ctx, "sync")
	}
	return err
}

// addResults adds the samples of w, and its syncs since results.Start.
func (w *watcher) addResults(results *Results) {
	results.Samples = append(results.Samples, w.samples...)
	results.Usage.FaultCount += w.faultCount
	var timed []event
	for _, sync := range w.log.listSyncs() {
		if sync.Time.After(results.Start) {
			timed = append(timed, sync)
			results.Usage.add(Usage{SyncCount: 1, RetryCount: sync.RetryCount, DataBytes: sync.DataBytes, IndexBytes: sync.IndexBytes})
			if sync.DataBytes > 0 {
				results.Usage.TransferCount++
			}
		}
	}
	for _, failure := range listFailures(timed) {
		results.Errors = append(results.Errors, w.Name+": "+failure)
	}
}
