package watchers

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/packetfault"
	"github.com/cuvela/bkv/internal/bench/packetlink"
)

// Options configure a run. AddFlags describes each field and sets its default.
type Options struct {
	WatcherCount             int
	CommitRate, ZipfExponent float64
	Duration, SaveTimeout    time.Duration
	ValueCount, ValueSize    int
	SharedBranch             string
	Lazy                     bool
	Seed                     uint64

	Latency     time.Duration
	Bandwidth   int64
	PacketLink  packetlink.Options
	ServerRoots []string

	ConnectionFaultRate float64
	PacketFaults        string

	URLs                            []string
	HasExternalFaults               bool
	StopPath, ResultsPath, LogsPath string
	bench.Machines

	flags *pflag.FlagSet
}

// AddFlags defines the command-line flags, and sets every field to its default.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	o.flags = flags
	flags.IntVar(&o.WatcherCount, "watchers", 100, `number of "bkv sync --watch" processes on all machines together`)
	flags.Float64Var(&o.CommitRate, "rate", 10, "commits per second of all watchers together")
	flags.Float64Var(&o.ZipfExponent, "zipf-exponent", 1, "exponent of the distribution of --rate (0: equal rates)")
	flags.DurationVar(&o.Duration, "duration", time.Minute, "how long the labs commit")
	flags.DurationVar(&o.SaveTimeout, "save-timeout", 2*time.Minute, "how long the last commits may take to be saved")
	flags.IntVar(&o.ValueCount, "values", bench.SmallValueCount, "new values in each commit")
	flags.IntVar(&o.ValueSize, "value-size", bench.SmallValueSize, "mean size of a value in bytes")
	flags.StringVar(&o.SharedBranch, "shared-branch", "", "sync this one branch, instead of a branch for each watcher")
	flags.BoolVar(&o.Lazy, "lazy", false, "with --shared-branch, use lazy clones")
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the data, the commit times and the faults (0: random)")

	link := bench.GetStandardLink()
	flags.DurationVar(&o.Latency, "latency", link.Latency, "round-trip time to the run's own servers")
	flags.Int64Var(&o.Bandwidth, "bandwidth", link.Bandwidth, "bytes per second for each connection (0: unlimited)")
	o.PacketLink.AddFlags(flags)
	flags.StringSliceVar(&o.ServerRoots, "server-roots", nil,
		"serve the existing remote in these directories; the run adds its commits to it")

	flags.Float64Var(&o.ConnectionFaultRate, "connection-fault-rate", 0,
		"fraction of syncs whose connection to one server is reset or black-holed, with nftables")
	flags.StringVar(&o.PacketFaults, "packet-faults", packetfault.ScopeBusiest,
		`apply each fault to the "busiest" or to "all" of a watcher's connections to one server`)

	flags.StringSliceVar(&o.URLs, "urls", nil, "sync with the existing remote at these URLs, and start no server")
	o.Machines.AddFlags(flags)
	flags.BoolVar(&o.HasExternalFaults, "external-faults", false,
		"you inject server faults: a failed sync is only recorded, and the first signal only ends the commits")
	flags.StringVar(&o.StopPath, "stop-file", "", "end the commits before --duration once this file exists")
	flags.StringVar(&o.ResultsPath, "results", "", "file that receives the results during the run, for watchers-report; compressed if it ends in .gz")
	flags.StringVar(&o.LogsPath, "logs", "", "gzip file for the watchers' output; frequent messages are sampled, so that it and --results take 3 MB")
}

func (o *Options) hasStopFile() bool {
	_, err := os.Stat(o.StopPath)
	return err == nil
}

// getConcurrency returns the number of labs of this machine that start at once. All machines share the servers' accept queues.
func (o *Options) getConcurrency() int { return max(8, bench.GetConcurrency()/o.MachineCount) }

func (o *Options) validate() error {
	switch {
	case min(o.MachineCount, o.ValueCount, o.ValueSize) < 1:
		return errors.New("--machines, --values and --value-size must be at least 1")
	case o.WatcherCount < o.MachineCount:
		return fmt.Errorf("--watchers is %d; expected at least %d, one for each machine", o.WatcherCount, o.MachineCount)
	case !(o.CommitRate > 0) || o.Duration <= 0 || o.SaveTimeout <= 0:
		return errors.New("--rate, --duration and --save-timeout must be positive")
	case !(o.ZipfExponent >= 0):
		return fmt.Errorf("--zipf-exponent is %g; expected at least 0", o.ZipfExponent)
	case o.ConnectionFaultRate < 0 || o.ConnectionFaultRate > 1:
		return fmt.Errorf("--connection-fault-rate is %g; expected 0 to 1", o.ConnectionFaultRate)
	case o.PacketFaults != packetfault.ScopeBusiest && o.PacketFaults != packetfault.ScopeAll:
		return fmt.Errorf("--packet-faults is %q; expected busiest or all", o.PacketFaults)
	case o.flags.Changed("packet-faults") && o.ConnectionFaultRate == 0:
		return errors.New("--packet-faults requires --connection-fault-rate")
	case o.Lazy && o.SharedBranch == "":
		return errors.New("--lazy requires --shared-branch")
	case o.HasExternalFaults && (len(o.URLs) == 0 || o.SharedBranch != ""):
		return errors.New("--external-faults requires --urls, and excludes --shared-branch")
	case o.hasStopFile():
		return fmt.Errorf("--stop-file %s already exists", o.StopPath)
	case max(len(o.URLs), len(o.ServerRoots)) > 2:
		return errors.New("--urls and --server-roots take one or two values")
	case len(o.URLs) > 0 && slices.ContainsFunc([]string{"latency", "bandwidth", "server-roots"}, o.flags.Changed):
		return errors.New("--urls excludes --latency, --bandwidth and --server-roots")
	}
	return o.ValidateMachines(o.URLs, o.Seed)
}
