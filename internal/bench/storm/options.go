// Package storm measures many bkv processes that push at the same moment, and then checks from each
// server alone that nothing was lost. The same run can time another build of bkv, git, and a floor
// that sends the same bytes with no protocol.
package storm

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/packetfault"
	"github.com/cuvela/bkv/internal/bench/packetlink"
	"github.com/cuvela/bkv/internal/sshtest"
)

// Values of Options.ServerFault.
const (
	faultDead         = "dead"
	faultSilent       = "silent"
	faultPaused       = "paused"
	faultDying        = "dying"
	faultSilentAtPeak = "silent-at-peak"
	faultExternal     = "external"
)

var serverFaults = []string{faultDead, faultSilent, faultPaused, faultDying, faultSilentAtPeak, faultExternal}

// Options configure a storm. AddFlags describes each field and sets its default.
type Options struct {
	PusherCount, RoundCount            int
	CommitCount, ValueCount, ValueSize int
	CorpusDirectory, SetPattern        string
	Mix                                bench.Mix
	Small, Warm                        bool
	SharedBranch, TableRules           string
	Lazy                               bool
	Seed                               uint64

	SkipFloor, Git bool
	BaselinePath   string

	HTTP, SFTP         bool
	Link               bench.Link
	PacketLink         packetlink.Options
	ServerRoots        []string
	AccessLogDirectory string

	KillRate, PauseRate, ConnectionFaultRate float64
	PauseDuration, ConnectionLifetime        time.Duration
	ServerFault, PacketFaults                string
	FaultyServer                             int

	URLs, BaselineURLs, GitURLs []string
	Prefix                      string
	IdleDuration                time.Duration
	ResultsPath                 string
	bench.Machines

	flags *pflag.FlagSet
}

// AddFlags defines the command-line flags, and sets every field to its default.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	o.flags = flags
	o.addWorkloadFlags(flags)
	o.addServerFlags(flags)
	o.addFaultFlags(flags)
	o.addDistributionFlags(flags)
}

func (o *Options) addWorkloadFlags(flags *pflag.FlagSet) {
	flags.IntVar(&o.PusherCount, "pushers", 300, "number of processes that push at once")
	flags.IntVar(&o.RoundCount, "rounds", 3, "number of rounds; each pushes new data from the same clones")
	flags.IntVar(&o.CommitCount, "commits", 1, "commits in each push")
	flags.IntVar(&o.ValueCount, "values", bench.StandardValueCount, "new values in each commit")
	flags.IntVar(&o.ValueSize, "value-size", bench.StandardValueSize, "mean size of a value in bytes")
	flags.StringVar(&o.CorpusDirectory, "corpus", "",
		"take each value from the files of a random subdirectory of this directory, instead of generating random digits")
	flags.StringVar(&o.SetPattern, "sets", "*", "with --corpus, glob pattern of the subdirectories to use")
	flags.IntSliceVar((*[]int)(&o.Mix), "mix", nil,
		"percentages of new, edited and appended values, such as 60,20,20 (default: all are new)")
	flags.BoolVar(&o.Small, "small", false, "push 3 values of 2 KB")
	flags.BoolVar(&o.Warm, "warm", false, `log in before the timed phases; a build needs "bkv agent" for that`)
	// TCP restarts from its initial congestion window after that time, as it does between the pushes of a real lab.
	flags.DurationVar(&o.IdleDuration, "idle", 5*time.Second, "with --warm, the least time for which the connections are idle before a phase")
	flags.StringVar(&o.SharedBranch, "shared-branch", "",
		`run "bkv sync" on this one branch, instead of a push to a branch for each pusher`)
	flags.StringVar(&o.TableRules, "table-rules", "",
		`with --shared-branch, each pusher also edits its row of one table, under "stored" or "explicit" rules`)
	flags.BoolVar(&o.Lazy, "lazy", false, "use lazy clones")
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the data and the faults (0: random)")
	flags.BoolVar(&o.SkipFloor, "no-floor", false, "do not measure the floor")
	flags.BoolVar(&o.Git, "git", false, "also push the same values with git, to both servers concurrently")
	flags.StringVar(&o.BaselinePath, "baseline", "", "path of another bkv, which is timed alternately with --bkv")
}

func (o *Options) addServerFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&o.SFTP, "sftp", false, "push to two OpenSSH servers (default where sshd is installed)")
	flags.BoolVar(&o.HTTP, "http", false, "push to two bkv-fileserver processes")
	o.Link = bench.GetStandardLink()
	o.Link.AddFlags(flags)
	o.PacketLink.AddFlags(flags)
	flags.StringSliceVar(&o.ServerRoots, "server-roots", nil,
		"serve the existing remote in these directories; the run adds its pushes to it")
	flags.StringVar(&o.AccessLogDirectory, "access-log", "", "with --http, directory for the servers' access logs")
}

func (o *Options) addFaultFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&o.KillRate, "kill-rate", 0, "fraction of pushers that get SIGKILL during the push")
	flags.Float64Var(&o.PauseRate, "pause-rate", 0, "fraction of pushers that get SIGSTOP during the push")
	flags.DurationVar(&o.PauseDuration, "pause", 0, "how long paused pushers stay paused after the others have exited")
	flags.Float64Var(&o.ConnectionFaultRate, "connection-fault-rate", 0,
		"fraction of pushers that have one SSH connection reset or black-holed during the push")
	flags.StringVar(&o.PacketFaults, "packet-faults", "",
		`apply connection faults with nftables, to the "busiest" or to "all" of a lab's connections to one server`)
	flags.DurationVar(&o.ConnectionLifetime, "connection-lifetime", 0,
		"reset each SSH connection after a random time with this mean")
	flags.StringVar(&o.ServerFault, "server-fault", "", "failure of one server: "+strings.Join(serverFaults, ", "))
	flags.IntVar(&o.FaultyServer, "faulty-server", 0, "index of the server that fails: 0 or 1")
}

func (o *Options) addDistributionFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.URLs, "urls", nil, "push to the existing remote at these URLs, and start no server")
	flags.StringSliceVar(&o.BaselineURLs, "baseline-urls", nil, "with --urls, the existing remote for --baseline")
	flags.StringSliceVar(&o.GitURLs, "git-urls", nil, "with --urls, the existing repositories for --git")
	flags.StringVar(&o.Prefix, "prefix", "", "prefix of the pushers' branches and keys (default: lab/SEED-MACHINE-)")
	o.Machines.AddFlags(flags)
	flags.StringVar(&o.ResultsPath, "results", "", "file that receives one JSON line for each timed process")
}

// applyDefaults sets the fields whose values follow from other flags, or from the installed programs.
func (o *Options) applyDefaults() {
	if o.Small {
		o.ValueCount, o.ValueSize = bench.SmallValueCount, bench.SmallValueSize
	}
	if len(o.URLs) == 0 && !o.HTTP && !o.SFTP {
		_, err := sshtest.FindSSHD()
		o.SFTP = err == nil
		o.HTTP = !o.SFTP
	}
}

func (o *Options) validateRanges() error {
	rates := []float64{o.KillRate, o.PauseRate, o.ConnectionFaultRate}
	switch {
	case min(o.PusherCount, o.RoundCount, o.CommitCount, o.ValueCount, o.ValueSize) < 1:
		return errors.New("--pushers, --rounds, --commits, --values and --value-size must be at least 1")
	case slices.Min(rates) < 0 || slices.Max(rates) > 1:
		return errors.New("--kill-rate, --pause-rate and --connection-fault-rate must be between 0 and 1")
	case o.KillRate+o.PauseRate >= 1:
		return errors.New("the sum of --kill-rate and --pause-rate must be below 1")
	case o.ServerFault != "" && !slices.Contains(serverFaults, o.ServerFault):
		return fmt.Errorf("--server-fault is %q; expected one of %s", o.ServerFault, strings.Join(serverFaults, ", "))
	case !slices.Contains([]string{"", packetfault.ScopeBusiest, packetfault.ScopeAll}, o.PacketFaults):
		return fmt.Errorf("--packet-faults is %q; expected %s or %s",
			o.PacketFaults, packetfault.ScopeBusiest, packetfault.ScopeAll)
	case !slices.Contains([]string{"", rulesStored, rulesExplicit}, o.TableRules):
		return fmt.Errorf("--table-rules is %q; expected %s or %s", o.TableRules, rulesStored, rulesExplicit)
	case o.FaultyServer != 0 && o.FaultyServer != 1:
		return fmt.Errorf("--faulty-server is %d; expected 0 or 1", o.FaultyServer)
	case max(len(o.URLs), len(o.BaselineURLs), len(o.GitURLs), len(o.ServerRoots)) > 2:
		return errors.New("--urls, --baseline-urls, --git-urls and --server-roots take one or two values")
	}
	return nil
}

func (o *Options) validateCombinations() error {
	isExternal := len(o.URLs) > 0
	hasAnyFlag := func(names ...string) bool { return slices.ContainsFunc(names, o.flags.Changed) }
	switch {
	case o.Small && hasAnyFlag("values", "value-size"):
		return errors.New("--small excludes --values and --value-size")
	case o.PacketFaults != "" && o.ConnectionFaultRate == 0:
		return errors.New("--packet-faults requires --connection-fault-rate")
	case o.PacketLink.Preset != "" && (o.HTTP || o.ConnectionLifetime > 0):
		return errors.New("--packet-link requires --sftp, and excludes --connection-lifetime")
	case o.PacketLink.Preset != "" && !slices.Contains([]string{"", faultSilent, faultSilentAtPeak}, o.ServerFault):
		return fmt.Errorf("--server-fault is %q; with --packet-link, expected %s or %s",
			o.ServerFault, faultSilent, faultSilentAtPeak)
	case o.HTTP && o.SFTP:
		return errors.New("--http excludes --sftp")
	case isExternal && (o.HTTP || o.SFTP || len(o.ServerRoots) > 0 || o.ConnectionLifetime > 0):
		return errors.New("--urls excludes --http, --sftp, --server-roots and --connection-lifetime")
	case !o.HTTP && hasAnyFlag("abort-rate", "lost-reply-rate", "stall-rate", "access-log"):
		return errors.New("--abort-rate, --lost-reply-rate, --stall-rate and --access-log require --http")
	case o.HTTP && (o.Git || o.ConnectionLifetime > 0 || o.ConnectionFaultRate > 0):
		return errors.New("--git, --connection-lifetime and --connection-fault-rate require --sftp")
	case o.ServerFault != "" && isExternal != (o.ServerFault == faultExternal):
		return errors.New("--server-fault external requires --urls, and the other server faults exclude it")
	case o.ServerFault != "" && len(o.ServerRoots)+len(o.URLs) == 1:
		return errors.New("--server-fault requires two servers")
	case o.BaselinePath != "" && len(o.ServerRoots) > 0:
		return errors.New("--baseline excludes --server-roots")
	case (isExternal && o.BaselinePath != "") != (len(o.BaselineURLs) > 0):
		return errors.New("pass --baseline-urls if and only if you pass --baseline and --urls")
	case (isExternal && o.Git) != (len(o.GitURLs) > 0):
		return errors.New("pass --git-urls if and only if you pass --git and --urls")
	case o.TableRules != "" && (o.SharedBranch == "" || isExternal):
		return errors.New("--table-rules requires --shared-branch, and excludes --urls")
	case o.Git && o.SharedBranch != "":
		return errors.New("--git excludes --shared-branch")
	}
	return nil
}

// hasFaults reports whether the run injects faults. Each round then also times a control push without them.
func (o *Options) hasFaults() bool {
	return max(o.KillRate, o.PauseRate, o.ConnectionFaultRate, o.Link.StallRate) > 0 || o.ServerFault != ""
}

// failsServerBeforeRelease reports whether one server is known to be down for the whole of a faulty phase.
func (o *Options) failsServerBeforeRelease() bool {
	return slices.Contains([]string{faultDead, faultSilent, faultPaused}, o.ServerFault)
}
