package labservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// Service runs the jobs of one repository.
type Service struct {
	Repository *bkv.Repository
	Remote     bkv.Remote
	// Interval is the period of each export, and the shortest time between two imports of a file that keeps growing.
	Interval time.Duration
	Logger   *slog.Logger

	lastSync atomic.Pointer[syncOutcome]
	// syncRequestTime is when a job last stored something that only a later sync sends.
	syncRequestTime atomic.Pointer[time.Time]
	current         atomic.Pointer[generation]
	// branchesMutex serializes the changes of the file of bindBranch.
	branchesMutex sync.Mutex
}

type syncOutcome struct {
	startTime time.Time
	err       error
}

// A lazy clone keeps the entries of at most maxPrefetchedKeyCount keys under a prefix, and of one for each maxSizePerKey of max-size.
const maxPrefetchedKeyCount, maxSizePerKey = 1 << 20, 256

// FinishSync receives the result of each sync of the watcher. It downloads what the imports will need of a pulled commit during an outage.
func (s *Service) FinishSync(ctx context.Context, startTime time.Time, err error) {
	s.lastSync.Store(&syncOutcome{startTime, err})
	g := s.current.Load()
	if g == nil || isOutage(err) {
		return
	}
	config := g.config
	maxKeyCount := min(maxPrefetchedKeyCount, cmp.Or(config.maxSize/maxSizePerKey, maxPrefetchedKeyCount))
	for _, job := range config.Imports {
		_ = s.Repository.PrefetchKeys(ctx, job.Prefix, maxKeyCount) // a file that needs an absent entry is reported
	}
}

// isOutage reports whether syncErr shows that no server can be read.
func isOutage(syncErr error) bool {
	return !errors.Is(syncErr, bkv.ErrPartial) && (errors.Is(syncErr, bkv.ErrUnreachable) || errors.Is(syncErr, bkv.ErrRejected))
}

// NeedsSync reports whether a job waits for a sync, although the branch has no new commit.
func (s *Service) NeedsSync() bool {
	requestTime := s.syncRequestTime.Load()
	return requestTime != nil && !s.hasSyncedSince(*requestTime)
}

func (s *Service) hasSyncedSince(moment time.Time) bool {
	last := s.lastSync.Load()
	return last != nil && last.err == nil && last.startTime.After(moment)
}

// isSyncFailing is false before the first sync has ended.
func (s *Service) isSyncFailing() bool {
	last := s.lastSync.Load()
	return last != nil && last.err != nil
}

// generation runs the jobs of one version of watch.toml.
type generation struct {
	*Service
	config    Config
	configErr error
	states    *stateFile
	startTime time.Time
	stop      context.CancelFunc
	disk      diskBudget
}

// Run repeats each job until ctx is done. A failure is logged and stored, and the job is retried. The jobs restart whenever
// watch.toml changes, and none runs while it has a mistake.
func (s *Service) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	for ctx.Err() == nil {
		g := s.newGeneration()
		if previous := s.current.Swap(g); g.configErr != nil {
			s.Logger.Error("config failed", "error", g.configErr.Error())
		} else if previous != nil {
			s.Logger.Info("config reloaded")
			s.syncRequestTime.Store(&g.startTime) // a new prefix may need downloads
		}
		generationContext, stop := context.WithCancel(ctx)
		hasEnded := make(chan struct{})
		g.stop = stop
		jobs.Go(func() {
			defer close(hasEnded)
			g.runJobs(generationContext)
		})
		<-generationContext.Done()
		select {
		case <-hasEnded:
		case <-time.After(maxStopDelay):
		}
	}
}

// maxStopDelay bounds the wait for the jobs of the previous watch.toml. One that hangs, as on an unresponsive mount, stores no state and
// starts no commit afterwards.
const maxStopDelay = 10 * time.Second

func (s *Service) newGeneration() *generation {
	directory := s.Repository.Directory()
	g := &generation{Service: s, startTime: time.Now(), stop: func() {}}
	g.config, g.configErr = ReadConfig(directory)
	g.states = &stateFile{path: getStatePath(directory), jobs: g.config.ReadStates(directory)}
	g.disk.generation = g
	return g
}

func (g *generation) runJobs(ctx context.Context) {
	var runs []func(context.Context) runResult
	for _, config := range g.config.Imports {
		runs = append(runs, (&importJob{generation: g, config: config}).importFiles)
	}
	for _, config := range g.config.Exports {
		runs = append(runs, (&exportJob{generation: g, config: config, poller: Poller{Repository: g.Repository, RemoteName: g.Remote.Name}}).exportFiles)
	}
	if g.config.maxSize > 0 {
		runs = append(runs, g.disk.limitSize)
	}
	var jobs sync.WaitGroup
	for index, run := range runs {
		jobs.Go(func() { g.repeatJob(ctx, index, run) })
	}
	for reliable.Sleep(ctx, min(minScanDelay, g.Interval)) == nil {
		_ = g.checkConfig() // it ends ctx
	}
	jobs.Wait()
}

var errConfigChanged = errors.New("watch.toml has changed")

// checkConfig stops the jobs unless watch.toml is still the one that they run.
func (g *generation) checkConfig() error {
	if readConfigSource(g.Repository.Directory()) == g.config.source {
		return nil
	}
	g.stop()
	return errConfigChanged
}

// GetJobError returns the first reason for which `status` shows watch_healthy as false, or nil.
func (s *Service) GetJobError() error {
	g := s.current.Load()
	if g == nil {
		return nil
	} else if g.configErr != nil {
		return g.configErr
	}
	for _, job := range g.states.listJobs() {
		switch {
		case job.Error != "":
			return fmt.Errorf("the %s of %s fails: %s", job.Kind, job.Directory, job.Error)
		case job.IsStale(time.Now()) && time.Since(g.startTime) > missedRunCount*s.Interval:
			return fmt.Errorf("the %s of %s is stale", job.Kind, job.Directory)
		}
	}
	return nil
}

// runResult describes one run of a job.
type runResult struct {
	// commit is zero unless the run has imported into a new commit, or has exported that one.
	commit bkv.Hash
	delay  time.Duration
	err    error
	// failedFiles are the files behind err.
	failedFiles []bkv.SkippedFile
}

// errTemporary marks a failure that usually ends without a person.
var errTemporary = errors.New("temporary failure")

func (g *generation) repeatJob(ctx context.Context, index int, run func(context.Context) runResult) {
	job := g.states.listJobs()[index]
	job.Error = "" // a new generation logs a failure again
	logger := g.Logger.With("directory", job.Directory)
	for g.checkConfig() == nil {
		startTime := time.Now()
		result := run(ctx)
		if ctx.Err() != nil {
			return
		}
		previousError := job.Error
		job.recordRun(result, startTime, g.Interval)
		if job.Error != previousError && result.err != nil { // a failure that persists is logged once
			level := slog.LevelError
			if errors.Is(result.err, bkv.ErrPartial) || errors.Is(result.err, bkv.ErrUnreachable) || errors.Is(result.err, errTemporary) {
				level = slog.LevelWarn
			}
			logger.Log(ctx, level, job.Kind+" failed", "error", job.Error)
		} else if job.Error != previousError {
			logger.Info(job.Kind + " recovered")
		}
		if err := g.states.storeJob(index, job); err != nil {
			logger.Warn("warning", "detail", "cannot store the state for `bkv status`: "+err.Error())
		}
		if reliable.Sleep(ctx, result.delay) != nil {
			return
		}
	}
}
