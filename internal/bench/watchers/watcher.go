package watchers

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/bench"
)

var errNotSaved = errors.New("the last commit is not saved, or the last sync has failed")

// watcher is one lab with its "bkv sync --watch" process.
type watcher struct {
	*bench.Lab
	workload   *workload
	index      int
	commitRate float64
	process    *bench.Process
	log        eventLog
	// firstDiagnostic is the first line of standard error that is no event. Read it only after the exit.
	firstDiagnostic string
	// headTime is when the command that committed Head exited.
	headTime time.Time
	// savedCount is the number of Commits that were saved when the process was stopped.
	savedCount int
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
	logFile, err := os.Create(w.Directory + ".log")
	if err != nil {
		return err
	}
	command := w.NewCommand(context.WithoutCancel(ctx), "--json", "sync", "--watch", "--verbose")
	command.Env = append(command.Env, "BKV_ALLOW_PARTIAL=0") // as in a lab
	command.Stdout = io.MultiWriter(logFile, &lineWriter{handleLine: w.recordEvent})
	command.Stderr = io.MultiWriter(logFile, &lineWriter{handleLine: w.recordDiagnostic})
	w.process = bench.StartProcess(command)
	w.workload.environment.AddCleanup(func() { w.process.Stop(); logFile.Close() })
	if err := w.waitUntilSaved(ctx); err != nil {
		return fmt.Errorf("%s: %w; its failed syncs: %q", w.Name, err, listFailures(w.log.listSyncs()))
	}
	return nil
}

func (w *watcher) addRecord(moment time.Time, next record) {
	next.Time, next.Lab = moment.UnixMilli(), w.index
	w.workload.records.add(next)
}

// recordEvent handles a line of the process's standard output.
func (w *watcher) recordEvent(line []byte) error {
	decoded, err := w.log.addLine(line)
	w.workload.logs.addLine(w.Name, decoded.LogMessage, line)
	message := fmt.Sprintf("%.1000s", cmp.Or(decoded.Error, decoded.Detail))
	if decoded.LogMessage == messageSynced || decoded.LogMessage == messageFailed {
		w.addRecord(decoded.Time, record{Kind: kindSync, Commit: decoded.Commit, Seconds: decoded.DurationSeconds, ExitCode: decoded.ExitCode, Message: message})
	} else if message != "" {
		w.addRecord(decoded.Time, record{Kind: kindWarning, Message: decoded.LogMessage + ": " + message})
	}
	return err
}

// recordDiagnostic handles a line of the process's standard error, which has the events of BKV_TRACE and any panic.
func (w *watcher) recordDiagnostic(line []byte) error {
	var decoded event
	if json.Unmarshal(line, &decoded) != nil && w.firstDiagnostic == "" {
		w.firstDiagnostic = string(line)
	}
	w.workload.logs.addLine(w.Name, decoded.LogMessage, line)
	return nil
}

// getBatch returns the data of the commit with index.
func (w *watcher) getBatch(index int) bench.Batch {
	return bench.Batch{
		Seed: w.workload.Seed, Name: fmt.Sprint("batch=", index),
		CommitCount: 1, ValueCount: w.workload.ValueCount, ValueSize: w.workload.ValueSize,
	}
}

func (w *watcher) commitValues(ctx context.Context) error {
	result, err := w.ImportBatch(ctx, w.getBatch(len(w.Commits)))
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

// waitUntilSaved returns errNotSaved unless the last sync has succeeded and saved Head, within Options.SaveTimeout.
func (w *watcher) waitUntilSaved(ctx context.Context) error {
	err := bench.WaitUntil(ctx, w.workload.SaveTimeout, func() error {
		if w.log.hasSaved(w.Head, w.headTime) && !w.log.isFailing() || w.process.HasExited() {
			return nil
		}
		return errNotSaved
	})
	if exitErr := bench.CheckRunning(w.process); exitErr != nil {
		return fmt.Errorf("%w%s", exitErr, w.firstDiagnostic)
	}
	return err
}

// runCommits commits at the times of a Poisson process until loadContext is done, whether or not the earlier commits
// are saved. It then waits for the last commit.
func (w *watcher) runCommits(ctx, loadContext context.Context, start time.Time, faults *faultInjector) (err error) {
	var injections errgroup.Group
	defer func() { err = errors.Join(err, injections.Wait()) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	commits := make(chan pendingCommit, maxPendingCommitCount)
	injections.Go(func() error { return faults.injectFaults(ctx, w, commits) })
	random := bench.NewRandom(w.workload.Seed, "schedule "+w.Name)
	drawInterval := func() float64 { return random.ExpFloat64() / w.commitRate }
	// A lab that commits more slowly than its rate stops on time too. The report has the achieved rate.
	for offset := drawInterval(); offset < w.workload.Duration.Seconds(); offset += drawInterval() {
		if bench.Sleep(loadContext, time.Until(start.Add(bench.ConvertSeconds(offset)))) != nil || loadContext.Err() != nil {
			break
		}
		pending := make(pendingCommit, 1)
		select {
		case commits <- pending:
		default:
		}
		if err := w.commitValues(ctx); err != nil {
			return err
		}
		w.addRecord(w.headTime, record{Kind: kindCommit, Commit: w.Head})
		pending <- &Sample{Commit: w.Head, Time: w.headTime}
	}
	<-loadContext.Done()
	return w.waitUntilSaved(ctx)
}

// countSavedCommits sets savedCount. On a shared branch, it also records which merge saved each commit. The process must have exited.
func (w *watcher) countSavedCommits(ctx context.Context) error {
	history, err := w.List(ctx, "log")
	if err != nil {
		return err
	}
	parents := map[string][]string{}
	for _, commit := range history {
		parents[commit.Commit] = commit.Parents
	}
	saveTimes := computeSaveTimes(w.log.listSyncs(), parents)
	for index, commit := range w.Commits {
		if saveTime, isSaved := saveTimes[commit]; isSaved {
			w.savedCount = index + 1
			if w.workload.SharedBranch != "" {
				w.addRecord(saveTime, record{Kind: kindSave, Commit: commit})
			}
		}
	}
	if w.savedCount == 0 {
		return fmt.Errorf("%s: no sync has named a commit of the lab's history", w.Name)
	}
	if w.savedCount < len(w.Commits) && w.workload.SharedBranch != "" { // The check of the servers would report the timeout as a data loss.
		_, err = w.Run(ctx, "sync")
	}
	return err
}

// addUsage adds the syncs of w since start to usage. Without external faults, it records each failed one as an error.
func (w *watcher) addUsage(usage *Usage, start time.Time) {
	usage.FaultCount += w.faultCount
	var timed []event
	for _, sync := range w.log.listSyncs() {
		if sync.Time.After(start) {
			timed = append(timed, sync)
			usage.add(Usage{SyncCount: 1, RetryCount: sync.RetryCount, DataBytes: sync.DataBytes, IndexBytes: sync.IndexBytes})
			if sync.DataBytes > 0 {
				usage.TransferCount++
			}
		}
	}
	if !w.workload.HasExternalFaults {
		for _, failure := range listFailures(timed) {
			w.workload.recordError(fmt.Errorf("%s: %s", w.Name, failure))
		}
	}
}
