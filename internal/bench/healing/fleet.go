package healing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/sshtest"
)

// FleetOptions configure RunFleet.
type FleetOptions struct {
	// Cases are "backup" and "fill". Each begins with the generated state.
	Cases []string
	// LabCount labs have one branch each. The backup has StoredPushCount of their pushes, and lacks MissedPushCount.
	LabCount, StoredPushCount, MissedPushCount int
	// PushesPerSecond is the rate of all labs during a case, and ValueSize the size of each of a push's values.
	PushesPerSecond, ValueSize int
	// Healer is the command that heals after the admission.
	Healer string
	// StateDirectory, if not empty, keeps the generated state for later runs. It has the labs and the first server.
	StateDirectory string
	Link           sshtest.ProxyConfig
	Timeout        time.Duration
}

// AddFlags binds o to flags.
func (o *FleetOptions) AddFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.Cases, "cases", []string{"backup", "fill"}, "the cases to run")
	flags.IntVar(&o.LabCount, "labs", 3000, "number of labs, each with its own branch")
	flags.IntVar(&o.StoredPushCount, "stored-pushes", 15_000, "number of pushes in the backup")
	flags.IntVar(&o.MissedPushCount, "missed-pushes", 30_000, "number of pushes after the backup")
	flags.IntVar(&o.PushesPerSecond, "rate", 100, "pushes per second during a case")
	flags.IntVar(&o.ValueSize, "value-size", bench.SmallValueSize, "bytes in each of the three values of a push")
	flags.StringVar(&o.Healer, "healer", "sync --watch", "the bkv command that heals after the admission")
	flags.StringVar(&o.StateDirectory, "state-directory", "", "keep the generated labs and first server here, and reuse them; a tmpfs is fastest")
	flags.DurationVar(&o.Link.RoundTripTime, "latency", 40*time.Millisecond, "round-trip time of the healer")
	flags.Int64Var(&o.Link.Bandwidth, "bandwidth", 25_000_000, "bytes per second for each connection and direction")
	flags.DurationVar(&o.Timeout, "timeout", 15*time.Minute, "fail a case whose server is not in service after this time")
}

// fleetWorkload heals the second server of a pair with many refs of small pushes. Only the healer uses OpenSSH: the labs are
// repositories of this process, which push to the servers' directories.
type fleetWorkload struct {
	*bench.Environment
	FleetOptions
	*labFleet
	// secondRoot is the second server during a case. It is in the run's directory, whose fsyncs the healer waits for.
	secondRoot string
	urls       []string
}

// RunFleet generates a fleet's store, and times the healing of a restored or empty server while the labs push.
func RunFleet(ctx context.Context, environment *bench.Environment, options FleetOptions) error {
	if slices.ContainsFunc(options.Cases, func(name string) bool { return name != "backup" && name != "fill" }) {
		return fmt.Errorf("--cases is %q; expected backup or fill", options.Cases)
	} else if min(options.LabCount, options.PushesPerSecond, options.ValueSize) < 1 || options.StoredPushCount < options.LabCount {
		return errors.New("--labs, --rate and --value-size must be at least 1, and --stored-pushes at least --labs")
	}
	options.StateDirectory = cmp.Or(options.StateDirectory, environment.GetPath("state"))
	directory, err := filepath.Abs(filepath.Join(options.StateDirectory, "live"))
	if err != nil {
		return err
	}
	w := &fleetWorkload{Environment: environment, FleetOptions: options, labFleet: newLabFleet(directory, options), secondRoot: environment.GetPath("second")}
	if err := w.generateState(ctx); err != nil {
		return err
	}
	pair, err := w.StartSSHPair(bench.SSHPairOptions{Roots: []string{w.roots[0], w.secondRoot}, Proxy: w.Link, OmitsCPUTime: true})
	if err != nil {
		return err
	}
	w.urls = pair.RootURLs
	for _, name := range options.Cases {
		if err := w.runCase(ctx, name); err != nil {
			return fmt.Errorf("case %s: %w", name, err)
		}
	}
	return os.RemoveAll(directory)
}

func (w *fleetWorkload) copyDirectory(ctx context.Context, source, destination string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return bench.StartProcess(w.NewCommand(ctx, "cp", "-a", source, destination)).Wait().Err()
}

// generateState writes the directories "backup" and "template", unless an earlier run has.
func (w *fleetWorkload) generateState(ctx context.Context) error {
	template, start := filepath.Join(w.StateDirectory, "template"), time.Now()
	if _, err := os.Stat(template); err == nil {
		return nil
	}
	if err := errors.Join(os.RemoveAll(w.directory), os.MkdirAll(w.directory, 0o777)); err != nil {
		return err
	} else if err := bkv.InitRemote(ctx, w.roots, libraryOptions.Remote); err != nil {
		return err
	} else if err := w.createLabs(ctx); err != nil {
		return err
	} else if err := w.runPushes(ctx, w.StoredPushCount-w.LabCount); err != nil {
		return err
	} else if err := w.copyDirectory(ctx, w.roots[1], filepath.Join(w.StateDirectory, "backup")); err != nil {
		return err
	} else if err := w.runPushes(ctx, w.MissedPushCount); err != nil {
		return err
	}
	w.Printf("store: %d pushes of %d labs, generated in %.0f s\n", w.StoredPushCount+w.MissedPushCount, w.LabCount, time.Since(start).Seconds())
	return errors.Join(os.RemoveAll(w.roots[1]), os.Rename(w.directory, template))
}

// restoreState gives the first server and the labs the generated state, and the second server the backup or an empty disk.
func (w *fleetWorkload) restoreState(ctx context.Context, hasBackup bool) error {
	if err := w.copyDirectory(ctx, filepath.Join(w.StateDirectory, "template"), w.directory); err != nil {
		return err
	} else if err := errors.Join(os.RemoveAll(w.secondRoot), os.Symlink(w.secondRoot, w.roots[1])); err != nil {
		return err
	} else if !hasBackup {
		return os.Mkdir(w.secondRoot, 0o777)
	} else if err := w.copyDirectory(ctx, filepath.Join(w.StateDirectory, "backup"), w.secondRoot); err != nil {
		return err
	}
	paths, _ := filepath.Glob(filepath.Join(w.secondRoot, "store-*")) // the pattern is valid
	if len(paths) != 1 {
		return fmt.Errorf("the backup has the store directories %q, expected one", paths)
	}
	return cmp.Or(os.Rename(paths[0], filepath.Join(w.secondRoot, "store-restored")), bench.StartProcess(w.NewCommand(ctx, "sync", "-f", w.secondRoot)).Wait().Err())
}

func (w *fleetWorkload) runCase(ctx context.Context, name string) error {
	client := w.NewClient("healer-" + name)
	if err := errors.Join(os.RemoveAll(w.GetPath("healer-"+name)), w.restoreState(ctx, name == "backup")); err != nil {
		return err
	} else if err := bench.InitOnBranch(ctx, client, w.urls, "healer"); err != nil {
		return err
	}
	initialBytes, err := measurePacks(w.secondRoot)
	if err != nil {
		return err
	}
	start := time.Now()
	if _, err := client.Run(ctx, "repair", "origin", "--admit", "--start"); err != nil {
		return err
	}
	healingContext, stopHealing := context.WithTimeout(ctx, w.Timeout)
	defer stopHealing()
	command := client.NewCommand(healingContext, strings.Fields(w.Healer)...)
	command.Env, command.Cancel = append(command.Environ(), "BKV_TRACE=1"), func() error { return command.Process.Signal(os.Interrupt) }
	var healer bench.Result
	var peakBytes int64
	done := make(chan struct{})
	go func() {
		defer close(done)
		healer, peakBytes = bench.RunWithPeakMemory(command)
	}()
	pushCount, err := w.pushUntilSaved(healingContext, w.PushesPerSecond)
	elapsed := time.Since(start)
	stopHealing()
	<-done
	finalBytes, sizeErr := measurePacks(w.secondRoot)
	rate := float64(finalBytes-initialBytes) / elapsed.Seconds()
	w.Printf("%s: %.1f s; %d MB copied, %.0f%% of the link; %d partial pushes; the healer used %.1f s of CPU and %d MiB\n%s", name, elapsed.Seconds(),
		(finalBytes-initialBytes)/1e6, 100*rate/float64(w.Link.Bandwidth), pushCount, healer.CPUTime.Seconds(), peakBytes>>20, formatPhases(healer.Stderr, start.Add(elapsed)))
	if err = cmp.Or(err, sizeErr, os.WriteFile(w.GetPath("trace-"+name), healer.Stderr, 0o666)); err != nil {
		return err
	}
	valueCount, err := w.checkSavedValues(ctx, w.GetPath("check-"+name), w.secondRoot)
	if err == nil {
		w.Printf("check %s: the second server alone has all %d saved values\n", name, valueCount)
	}
	return err
}
