// Package healing is the workload that damages the second server of a pair while labs push, and times its healing. After each case it
// compares every value on that server alone. docs/benchmarks.md describes the cases.
package healing

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/sshtest"
)

// Options configure Run.
type Options struct {
	// Cases are run in order, on one store. Those that are joined by "+" share one check of the values.
	Cases                                  []string
	Megabytes, LostMegabytes, MissedPushes int
	BranchCount, LabCount                  int
	// Link is that of each connection to a server, except for the cases beside the servers.
	Link sshtest.ProxyConfig
	// Window, unless it is 0, ends the timing of a copy over Link. Baseline is how long the labs push before the first case.
	Window, Baseline time.Duration
	// MaxPause precedes each push of a lab.
	MaxPause time.Duration
}

// storedValueCount is that of a mean push.
const storedValueCount = 8

type workload struct {
	*bench.Environment
	Options
	// roots are the directories of the servers, and urls their locations behind Link.
	roots, urls []string
	far         []*bench.SSHServer
	// near reaches the second server without a delay. It and shell, which is behind Link, also admit rsync.
	near, shell *bench.SSHServer
	branches    []branch
	labs        []*bench.Lab
	clientCount int

	// mutex guards pushes.
	mutex  sync.Mutex
	pushes []bench.Result
}

// measurement is the timed part of a case.
type measurement struct {
	start, end time.Time
	details    string
}

// Run generates a store, and runs the cases.
func Run(ctx context.Context, environment *bench.Environment, options Options) error {
	for _, name := range splitCases(strings.Join(options.Cases, "+")) {
		if cases[name] == nil {
			return fmt.Errorf("--cases has %q; expected any of %q", name, DefaultCases)
		}
	}
	if min(options.Megabytes, options.BranchCount, options.LabCount) < 1 || options.MaxPause < 0 {
		return errors.New("--megabytes, --branches and --labs must be at least 1, and --max-pause at least 0")
	}
	w := &workload{Environment: environment, Options: options}
	if err := w.prepare(ctx); err != nil {
		return err
	}
	if err := w.runCase(ctx, "baseline", func(_ *workload, ctx context.Context) (measurement, error) {
		start := time.Now()
		return measurement{start: start, end: start.Add(w.Baseline)}, bench.Sleep(ctx, w.Baseline)
	}); err != nil {
		return err
	}
	for _, name := range options.Cases {
		for _, part := range splitCases(name) {
			if err := w.runCase(ctx, part, cases[part]); err != nil {
				return fmt.Errorf("case %s: %w", part, err)
			}
		}
		if err := w.checkValues(ctx, w.roots[1]); err != nil {
			return fmt.Errorf("after case %s: %w", name, err)
		}
		if err := w.CheckLabs(ctx, name, w.roots[1:], w.labs, "lab"); err != nil {
			return err
		}
	}
	return nil
}

func splitCases(names string) []string {
	return strings.FieldsFunc(names, func(r rune) bool { return r == '+' })
}

func (w *workload) prepare(ctx context.Context) (err error) {
	if w.roots, err = w.CreateServerRoots(nil); err != nil {
		return err
	}
	pair, err := w.StartSSHPair(bench.SSHPairOptions{Roots: w.roots, Proxy: w.Link, OmitsCPUTime: true})
	if err != nil {
		return err
	}
	w.urls, w.far = pair.RootURLs, pair.ProxiedServers
	if w.near, err = w.StartSSHServer(nil, sshtest.ProxyConfig{}); err != nil {
		return err
	} else if w.shell, err = w.StartSSHServer(nil, w.Link); err != nil {
		return err
	} else if _, err := w.RunBKV(ctx, "remote", "init", w.roots[0], w.roots[1]); err != nil {
		return err
	}
	start := time.Now()
	byteCount, err := w.addStoredBranches(ctx, w.BranchCount, w.Megabytes)
	if err != nil {
		return err
	}
	// A new remote starts a scrub at once, which would compete with every case.
	if err := w.runOperator(ctx, w.roots, "remote config origin scrub-bytes-per-day 0", "maintain origin"); err != nil {
		return err
	}
	w.Printf("store: %d MB of values in %d branches, generated in %.0f s\n", byteCount/1e6, w.BranchCount, time.Since(start).Seconds())
	for index := range w.LabCount {
		name := fmt.Sprint("lab", index)
		w.labs = append(w.labs, bench.NewLab(w.NewClient(name), name, name))
	}
	return bench.RunParallel(ctx, len(w.labs), len(w.labs), func(ctx context.Context, index int) error {
		if err := w.labs[index].InitOwnBranch(ctx, w.urls); err != nil {
			return err
		}
		return w.pushCommit(ctx, w.labs[index])
	})
}

func (w *workload) addStoredBranches(ctx context.Context, count, megabytes int) (byteCount int64, _ error) {
	pushCount := max(1, megabytes*1e6/(count*storedValueCount*bench.StandardValueSize))
	return w.addBranches(ctx, w.roots, count, branch{pushCount: pushCount, valueCount: storedValueCount, valueSize: bench.StandardValueSize})
}

// newOperator returns a repository without objects whose remote is urls.
func (w *workload) newOperator(ctx context.Context, urls []string) (*bench.Client, error) {
	w.clientCount++
	client := w.NewClient(fmt.Sprint("operator-", w.clientCount))
	return client, bench.InitOnBranch(ctx, client, urls, "main")
}

// runOperator runs commands, whose arguments are separated by spaces, in a new operator.
func (w *workload) runOperator(ctx context.Context, urls []string, commands ...string) error {
	client, err := w.newOperator(ctx, urls)
	for index := 0; err == nil && index < len(commands); index++ {
		_, err = client.Run(ctx, strings.Fields(commands[index])...)
	}
	return err
}

// pushCommit makes one small push, which may be partial.
func (w *workload) pushCommit(ctx context.Context, lab *bench.Lab) error {
	batch := bench.Batch{Name: fmt.Sprint(len(lab.Commits)), CommitCount: 1, ValueCount: bench.SmallValueCount, ValueSize: bench.SmallValueSize}
	if err := lab.CommitBatch(ctx, batch); err != nil {
		return err
	}
	result, err := lab.Run(ctx, "push", "origin")
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.pushes = append(w.pushes, result); result.ExitCode == bench.ExitPartial {
		return nil
	}
	return err
}

// runCase calls run while the labs push, and reports the pushes during its measurement and in two pauses after it. Those read back the
// lab's partial pushes. Each lab's next push must then be saved.
func (w *workload) runCase(ctx context.Context, name string, run func(*workload, context.Context) (measurement, error)) error {
	w.pushes = nil
	var result measurement
	pauseContext, stopLabs := context.WithCancel(ctx)
	defer stopLabs()
	if err := bench.RunParallel(ctx, len(w.labs)+1, len(w.labs)+1, func(ctx context.Context, index int) (err error) {
		if index == len(w.labs) {
			defer stopLabs()
			if result, err = run(w, ctx); err != nil {
				return err
			}
			return bench.Sleep(ctx, time.Until(result.end.Add(2*w.MaxPause)))
		}
		for random := bench.NewRandom(uint64(index), name); err == nil && bench.Sleep(pauseContext, time.Duration(random.Int64N(int64(w.MaxPause)+1))) == nil; {
			err = w.pushCommit(ctx, w.labs[index])
		}
		return err
	}); err != nil {
		return err
	}
	var durations []float64
	for _, push := range w.pushes {
		if push.End.After(result.start) && push.Start.Before(result.end.Add(2*w.MaxPause)) {
			durations = append(durations, push.GetDuration().Seconds())
		}
	}
	load, _ := os.ReadFile("/proc/loadavg") // only Linux has it
	w.Printf("%s: %s\n", name, strings.Join(slices.DeleteFunc([]string{
		fmt.Sprintf("%.1f s", result.end.Sub(result.start).Seconds()), result.details,
		fmt.Sprintf("%d pushes, p50 %.2f s, p99 %.2f s, max %.2f s", len(durations),
			bench.GetPercentile(durations, 50), bench.GetPercentile(durations, 99), bench.GetPercentile(durations, 100)),
		"load " + strings.Split(string(load), " ")[0],
	}, func(field string) bool { return field == "" }), "; "))
	return bench.RunParallel(ctx, len(w.labs), len(w.labs), func(ctx context.Context, index int) error {
		_, err := w.labs[index].Run(ctx, "push", "origin")
		return err
	})
}
