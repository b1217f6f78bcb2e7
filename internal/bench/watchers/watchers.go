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
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/packetlink"
	"github.com/cuvela/bkv/internal/sshtest"
)

// workload is the part of a run on one machine.
type workload struct {
	Options
	environment *bench.Environment
	// prefix begins the name of each of this machine's labs, and so each of their keys.
	prefix   string
	watchers []*watcher
	// getServerCPUTime returns the cumulative CPU time of the run's own servers.
	getServerCPUTime func() time.Duration
}

// Run runs the workload. It returns an error if a sync fails, or if a commit is not on every server.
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

func (w *workload) runWatchers(ctx context.Context) error {
	if err := w.startWatchers(ctx); err != nil {
		return err
	}
	results, err := w.measureCommits(ctx)
	if err != nil {
		return err
	}
	if err := w.checkServers(ctx); err != nil {
		results.Errors = append([]string{err.Error()}, results.Errors...)
	}
	return errors.Join(results.writeFile(w.ResultsPath), printReport(w.environment.Output, results))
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
		w.watchers = append(w.watchers, &watcher{Lab: lab, workload: w, commitRate: rate})
	}
	return w.runForEachWatcher(ctx, bench.GetConcurrency(), (*watcher).start)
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

// measureCommits runs the timed commits, waits until they are saved, and stops the watchers.
func (w *workload) measureCommits(ctx context.Context) (results Results, err error) {
	faults, err := newFaultInjector(w)
	if err != nil {
		return results, err
	}
	defer func() { err = errors.Join(err, faults.close()) }()
	if err := w.waitForStart(ctx); err != nil {
		return results, err
	}
	meter := w.startMeter()
	results.Start = time.Now()
	group, groupContext := errgroup.WithContext(ctx)
	backgroundContext, stopBackground := context.WithCancel(groupContext)
	group.Go(func() error { return faults.expireFaults(backgroundContext) })
	group.Go(func() error {
		return repeatUntilDone(backgroundContext, meterInterval, func() error { meter.readSentBytes(); return nil })
	})
	group.Go(func() error {
		defer stopBackground()
		return w.runForEachWatcher(groupContext, len(w.watchers), func(current *watcher, ctx context.Context) error {
			return current.runCommits(ctx, results.Start, faults)
		})
	})
	if err := group.Wait(); err != nil {
		return results, err
	}
	results.End, results.Usage = time.Now(), meter.getUsage()
	results.WatcherCount, results.DurationSeconds = len(w.watchers), w.Duration.Seconds()
	if err := w.runForEachWatcher(ctx, bench.GetConcurrency(), (*watcher).stopAndResolveSamples); err != nil {
		return results, err
	}
	for _, current := range w.watchers {
		current.addResults(&results)
	}
	return results, nil
}

// repeatUntilDone calls run at each interval, until it fails or ctx is done.
func repeatUntilDone(ctx context.Context, interval time.Duration, run func() error) (err error) {
	for err == nil && bench.Sleep(ctx, interval) == nil {
		err = run()
	}
	return err
}

func (w *workload) checkServers(ctx context.Context) error {
	if _, err := w.WaitForMachines(ctx); err != nil { // The check must not compete with the last syncs of other machines.
		return err
	}
	var labs []*bench.Lab
	for _, current := range w.watchers {
		labs = append(labs, current.Lab)
	}
	return w.environment.CheckLabs(ctx, "watchers", w.URLs, labs, w.prefix)
}
