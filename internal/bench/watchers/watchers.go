// Package watchers measures the time from a commit until "bkv sync --watch" has saved it, while many labs
// commit at uneven rates. It then checks from each server alone that nothing was lost.
package watchers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/packetlink"
	"github.com/cuvela/bkv/internal/sshtest"
)

const (
	memoryInterval = 500 * time.Millisecond
	flushInterval  = time.Second
	logsInterval   = 15 * time.Second
)

// workload is the part of a run on one machine.
type workload struct {
	Options
	environment *bench.Environment
	// prefix begins the name of each of this machine's labs, and so each of their keys.
	prefix   string
	watchers []*watcher
	records  recordWriter
	logs     logSampler
	// getServerCPUTime returns the cumulative CPU time of the run's own servers.
	getServerCPUTime func() time.Duration
}

// Run runs the workload. It returns an error if a sync fails without external faults, or if a commit is not on every server.
func Run(ctx context.Context, environment *bench.Environment, options Options) error {
	if err := options.validate(); err != nil {
		return err
	}
	packetLink, err := options.PacketLink.GetConfig()
	if err != nil {
		return err
	}
	options.Seed = cmp.Or(options.Seed, uint64(rand.Uint32()))
	w := &workload{
		Options: options, environment: environment, prefix: fmt.Sprintf("lab/%x-%d-", options.Seed, options.MachineIndex),
		getServerCPUTime: func() time.Duration { return 0 },
	}
	environment.Printf("watchers: %d on %d machines, %g commits per second for %v, each with %d values of mean size %d; seed %d\n",
		w.WatcherCount, w.MachineCount, w.CommitRate, w.Duration, w.ValueCount, w.ValueSize, w.Seed)
	if len(w.URLs) == 0 {
		if err := w.startServers(ctx, packetLink); err != nil {
			return err
		}
	}
	return w.RunTogether(ctx, environment, func() string { return w.URLs[0] }, w.Seed, func() error { return w.runWatchers(ctx) })
}

func (w *workload) runWatchers(ctx context.Context) (err error) {
	if err := w.records.createFile(w.ResultsPath); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.records.close(), w.writeLogs()) }()
	faults, err := newFaultInjector(w)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, faults.close()) }()
	if err := w.startWatchers(ctx); err != nil {
		return err
	}
	w.environment.Printf("%d watchers have saved a first commit\n", len(w.watchers))
	if err := w.waitForStart(ctx); err != nil {
		return err
	}
	loadContext, stopLoad := context.WithTimeout(ctx, w.Duration)
	defer stopLoad()
	if w.HasExternalFaults {
		var cancel context.CancelFunc
		ctx, cancel = ignoreFirstSignal(ctx)
		defer cancel()
	}
	if err := w.measureCommits(ctx, loadContext, stopLoad, faults); err != nil {
		return err
	}
	w.checkServers(ctx)
	var results Results
	results.addMachine(w.records.listRecords())
	intervals, err := results.splitAtEvents(nil)
	results.printIntervals(w.environment.Output, intervals, nil)
	return errors.Join(err, printReport(w.environment.Output, results))
}

// ignoreFirstSignal returns a context that ends with the next signal after the one that has ended parent.
func ignoreFirstSignal(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	context.AfterFunc(parent, func() {
		second, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
		defer stop()
		<-second.Done()
		cancel()
	})
	return ctx, cancel
}

// recordError makes the run fail at its end, unless err is nil.
func (w *workload) recordError(err error) {
	if err != nil {
		w.records.add(record{Kind: kindError, Time: time.Now().UnixMilli(), Message: err.Error()})
	}
}

func (w *workload) startServers(ctx context.Context, packetLink *packetlink.Config) error {
	pair, err := w.environment.StartSSHPair(bench.SSHPairOptions{
		Roots: w.ServerRoots, PacketLink: packetLink,
		Proxy: sshtest.ProxyConfig{RoundTripTime: w.Latency, Bandwidth: w.Bandwidth},
	})
	if err != nil {
		return err
	}
	w.URLs, w.getServerCPUTime = pair.RootURLs, pair.GetCPUTime
	if len(w.ServerRoots) == 0 {
		_, err = w.environment.RunBKV(ctx, append([]string{"remote", "init"}, w.URLs...)...)
	}
	return err
}

// computeRates returns the commits per second of each watcher of this machine. Among the watchers of all
// machines, the rate of rank r is proportional to r^-ZipfExponent, and the machines get the ranks in turn.
func (o *Options) computeRates() (rates []float64) {
	getWeight := func(index int) float64 { return math.Pow(float64(index+1), -o.ZipfExponent) }
	var totalWeight float64
	for index := range o.WatcherCount {
		totalWeight += getWeight(index)
	}
	for index := o.MachineIndex; index < o.WatcherCount; index += o.MachineCount {
		rates = append(rates, o.CommitRate*getWeight(index)/totalWeight)
	}
	return rates
}

// startWatchers returns once each watcher has logged in and saved one untimed commit.
func (w *workload) startWatchers(ctx context.Context) error {
	if w.SharedBranch != "" {
		if err := bench.CreateSharedBranch(ctx, w.environment.NewClient("base"), w.URLs, w.SharedBranch); err != nil {
			return err
		}
	}
	for index, rate := range w.computeRates() {
		name := fmt.Sprint(w.prefix, index)
		lab := bench.NewLab(w.environment.NewClient(fmt.Sprint("lab-", index)), name, cmp.Or(w.SharedBranch, name))
		w.watchers = append(w.watchers, &watcher{Lab: lab, workload: w, index: index, commitRate: rate})
	}
	return w.runForEachWatcher(ctx, w.getConcurrency(), (*watcher).start)
}

func (w *workload) runForEachWatcher(ctx context.Context, concurrency int, run func(*watcher, context.Context) error) error {
	return bench.RunParallel(ctx, len(w.watchers), concurrency, func(ctx context.Context, index int) error {
		return run(w.watchers[index], ctx)
	})
}

// waitForStart waits until the start time that the machines share.
func (w *workload) waitForStart(ctx context.Context) error {
	start, err := w.WaitForMachines(ctx)
	if err != nil {
		return err
	}
	return bench.Sleep(ctx, time.Until(start))
}

// measureCommits runs the timed commits until loadContext is done, waits until they are saved, and stops the watchers.
func (w *workload) measureCommits(ctx, loadContext context.Context, stopLoad func(), faults *faultInjector) error {
	meter, start := w.startMeter(), time.Now()
	w.records.add(record{Kind: kindStart, Time: start.UnixMilli(), Message: w.prefix, WatcherCount: len(w.watchers)})
	w.environment.Printf("the commits start at Unix time %d\n", start.Unix())
	var background errgroup.Group
	backgroundContext, stopBackground := context.WithCancel(ctx)
	defer stopBackground()
	background.Go(func() error { return faults.expireFaults(backgroundContext) })
	background.Go(func() error { return repeatUntilDone(backgroundContext, memoryInterval, w.recordMemory) })
	background.Go(func() error { return repeatUntilDone(backgroundContext, flushInterval, w.records.flush) })
	background.Go(func() error { return repeatUntilDone(backgroundContext, logsInterval, w.writeLogs) })
	background.Go(func() error {
		return repeatUntilDone(backgroundContext, meterInterval, func() error { meter.readSentBytes(); return nil })
	})
	background.Go(func() error {
		for !w.hasStopFile() && loadContext.Err() == nil {
			_ = bench.Sleep(loadContext, flushInterval) // The condition handles cancellation.
		}
		stopLoad()
		w.records.add(record{Kind: kindLoadEnd, Time: time.Now().UnixMilli()})
		return nil
	})
	err := w.runForEachWatcher(ctx, len(w.watchers), func(current *watcher, ctx context.Context) error {
		if err := current.runCommits(ctx, loadContext, start, faults); err != nil { // The other labs go on.
			w.recordError(fmt.Errorf("%s: %w", current.Name, err))
		}
		return nil
	})
	stopLoad()
	stopBackground()
	w.recordError(background.Wait())
	if err != nil {
		return err
	}
	end, usage := time.Now(), meter.getUsage()
	for _, current := range w.watchers {
		current.process.Stop()
		current.addUsage(&usage, start)
	}
	w.records.add(record{Kind: kindDrainEnd, Time: end.UnixMilli(), Usage: &usage})
	return errors.Join(w.runForEachWatcher(ctx, w.getConcurrency(), (*watcher).countSavedCommits), w.records.flush())
}

// repeatUntilDone calls run at each interval, until it fails or ctx is done.
func repeatUntilDone(ctx context.Context, interval time.Duration, run func() error) (err error) {
	for err == nil && bench.Sleep(ctx, interval) == nil {
		err = run()
	}
	return err
}
