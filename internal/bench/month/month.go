// Package month runs labs unattended for a simulated month. Each has only a watcher and its watch.toml, on unreliable links to two
// OpenSSH servers. An analyst merges their branches and approves a calibration each day. Every byte is checked at the end.
package month

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/sshtest"
)

const (
	// runsPerDay is the number of files that an instrument writes in a day.
	runsPerDay = 4
	// killRate is the probability that a watcher is killed between two runs.
	killRate = 0.03
	// settleTimeout bounds the wait for the watchers after the last day.
	settleTimeout = 3 * time.Minute
)

// Options configure a run. AddFlags describes each field.
type Options struct {
	LabCount, DayCount int
	HistoryCount       int
	DayDuration        time.Duration
	MaxSize            int64
	Turnover           float64
	FaultRate          float64
	Seed               uint64
}

// AddFlags defines the command-line flags, with the current values as their defaults.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.IntVar(&o.LabCount, "labs", o.LabCount, "number of labs")
	flags.IntVar(&o.DayCount, "days", o.DayCount, "number of simulated days")
	flags.IntVar(&o.HistoryCount, "history", o.HistoryCount, "number of earlier commits, from which the branch of each lab starts")
	flags.DurationVar(&o.DayDuration, "day", o.DayDuration, "duration of a simulated day")
	flags.Int64Var(&o.MaxSize, "max-size", o.MaxSize, "max-size of each watch.toml, in bytes")
	flags.Float64Var(&o.Turnover, "turnover", o.Turnover, "incompressible bytes that each instrument writes, as a multiple of --max-size")
	flags.Float64Var(&o.FaultRate, "fault-rate", 0.0002, "probability that a TCP segment resets its connection, or turns it into a black hole")
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the data and the faults (0: random)")
}

type workload struct {
	Options
	environment *bench.Environment
	pair        *bench.SSHPair
	labs        []*lab
	analyst     *bench.Client
	// calibration is the last value that the analyst has committed.
	calibration string
	faultCount  atomic.Int64
}

// Run runs the workload. It returns an error if a watcher needs a person, or if any byte differs.
func Run(ctx context.Context, environment *bench.Environment, options Options) error {
	if options.LabCount < 1 || options.DayCount < 1 || options.DayDuration <= 0 || options.MaxSize <= 0 || options.Turnover <= 0 {
		return errors.New("--labs, --days, --day, --max-size and --turnover must be positive")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options.Seed = cmp.Or(options.Seed, uint64(rand.Uint32()))
	w := &workload{Options: options, environment: environment, analyst: environment.NewClient("analyst")}
	for index, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{fmt.Sprintf("Start two OpenSSH servers, on links of 40 ms whose connections die (seed %d)", w.Seed), w.startServers},
		{fmt.Sprintf("Start `bkv sync --watch` in %d labs", w.LabCount), w.startLabs},
		{fmt.Sprintf("For %d days, instruments write files, watchers are killed, and an analyst merges and approves", w.DayCount), w.runDays},
		{"Every lab has saved its files, has the last calibration, and is within max-size", w.stopLabs},
		{"Each server alone has every file on main", w.checkServers},
	} {
		environment.Printf("\n%d. %s\n", index+1, step.title)
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
	}
	return w.printSummary()
}

func (w *workload) startServers(ctx context.Context) (err error) {
	if w.pair, err = w.environment.StartSSHPair(bench.SSHPairOptions{Proxy: sshtest.ProxyConfig{
		RoundTripTime: bench.GetStandardLink().Latency, Seed: w.Seed, FaultRate: w.FaultRate,
		Faults: []sshtest.Fault{sshtest.FaultReset, sshtest.FaultBlackHole}, OnFault: func(sshtest.Fault) { w.faultCount.Add(1) },
	}}); err != nil {
		return err
	}
	go func() {
		for bench.Sleep(ctx, time.Second) == nil {
			w.pair.GetCPUTime() // it also reaps the processes of closed connections
		}
	}()
	// A simulated day is shorter than the default, which a command waits for a server that is down.
	w.environment.Variables = append(w.environment.Variables, "BKV_RETRY_TIMEOUT=10s")
	if _, err := w.environment.RunBKV(ctx, append([]string{"remote", "init"}, w.pair.RootURLs...)...); err != nil {
		return err
	}
	if _, err := w.analyst.Clone(ctx, w.pair.RootURLs, "--lazy"); err != nil {
		return err
	}
	if err := w.pushHistory(ctx); err != nil {
		return err
	}
	return w.approveCalibration(ctx, 0)
}

// historyBranch has the HistoryCount earlier commits, of which the last has no key.
const historyBranch = "history"

func (w *workload) pushHistory(ctx context.Context) error {
	if w.HistoryCount <= 0 {
		return nil
	}
	var lines []byte
	for index := range w.HistoryCount - 1 {
		lines = fmt.Appendf(lines, `{"key":"counter","value":"%d"}`+"\n"+`{"commit":"Count"}`+"\n", index)
	}
	lines = append(lines, `{"key":"counter","delete":true}`+"\n"+`{"commit":"Delete the counter"}`+"\n"...)
	path := filepath.Join(w.analyst.Directory, "history.jsonl")
	err := os.WriteFile(path, lines, 0o666)
	for _, args := range [][]string{{"import", path}, {"push", "origin", "main:" + historyBranch}, {"maintain"}} {
		if err == nil {
			_, err = w.analyst.Run(ctx, args...)
		}
	}
	return err
}

func (w *workload) startLabs(ctx context.Context) error {
	for index := range w.LabCount {
		name := fmt.Sprint("lab/", index+1)
		w.labs = append(w.labs, &lab{Client: w.environment.NewClient(name + "/clone"), workload: w, name: name, random: bench.NewRandom(w.Seed, name)})
	}
	w.environment.Printf("   lab/1$ cat .bkv/watch.toml\n%s", w.labs[0].formatConfig("   "))
	return w.runInEachLab(ctx, (*lab).enroll)
}

func (w *workload) runInEachLab(ctx context.Context, run func(*lab, context.Context) error) error {
	return bench.RunParallel(ctx, len(w.labs), len(w.labs), func(ctx context.Context, index int) error { return run(w.labs[index], ctx) })
}

// runDays takes the first server down after a third of the days, and the second after two thirds, each for a fifteenth.
func (w *workload) runDays(ctx context.Context) error {
	start, duration := time.Now(), time.Duration(w.DayCount)*w.DayDuration
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return w.runInEachLab(ctx, func(l *lab, ctx context.Context) error { return l.runInstrument(ctx, start) })
	})
	group.Go(func() error {
		for index, server := range w.pair.ProxiedServers {
			if err := bench.Sleep(ctx, time.Until(start.Add(duration*time.Duration(index+1)/3))); err != nil {
				return err
			}
			server.Stop()
			w.environment.Printf("   server %d is down\n", index+1)
			if err := cmp.Or(bench.Sleep(ctx, duration/15), server.Restart(ctx)); err != nil {
				return err
			}
			w.environment.Printf("   server %d is back\n", index+1)
		}
		return nil
	})
	group.Go(func() error {
		for day := 1; day < w.DayCount; day = int(time.Since(start)/w.DayDuration) + 1 { // a slow day takes the next one's turn
			if err := bench.Sleep(ctx, time.Until(start.Add(time.Duration(day)*w.DayDuration))); err != nil {
				return err
			} else if err := w.approveCalibration(ctx, day); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// approveCalibration is the analyst's day. A command may end with only one server.
func (w *workload) approveCalibration(ctx context.Context, day int) error {
	w.calibration = fmt.Sprintf("gain = 1.%03d\n", day)
	commands := [][]string{
		{"fetch"}, {"merge", "origin/lab/*"}, {"put", "calibration/gain", w.calibration}, {"commit", "-m", fmt.Sprint("Calibration of day ", day)},
		{"push", "origin", "main", "main:approved"},
	}
	if day == 0 {
		commands = commands[2:]
	}
	start, status := time.Now(), "saved"
	for _, args := range commands {
		result, err := w.analyst.Run(ctx, args...)
		if result.ExitCode == bench.ExitPartial {
			status = "on one server"
		} else if err != nil && (args[0] != "merge" || result.ExitCode != bench.ExitNotFound) { // no lab may have saved a file yet
			return err
		}
	}
	if day > 0 {
		w.environment.Printf("   day %2d  analyst$ bkv fetch; bkv merge 'origin/lab/*'; ...; bkv push origin main main:approved  ->  %s in %.1f s\n",
			day, status, time.Since(start).Seconds())
	}
	return nil
}

func (w *workload) stopLabs(ctx context.Context) error {
	start := time.Now()
	waitForLabs := func() error {
		return w.runInEachLab(ctx, func(l *lab, ctx context.Context) error {
			return bench.WaitUntil(ctx, settleTimeout, func() error { return l.checkSettled(ctx) })
		})
	}
	if err := waitForLabs(); err != nil {
		return err
	}
	w.environment.Printf("   after %.1f s\n", time.Since(start).Seconds())
	if err := w.approveCalibration(ctx, w.DayCount); err != nil {
		return err
	} else if err := waitForLabs(); err != nil {
		return err
	}
	return w.runInEachLab(ctx, func(l *lab, ctx context.Context) error {
		if err := l.killWatcher(); err != nil {
			return err
		}
		_, err := l.Run(ctx, "verify")
		return err
	})
}
