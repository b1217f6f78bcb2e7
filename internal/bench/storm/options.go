// Package storm measures many bkv processes that push at the same moment, beside a floor that sends
// the same bytes with no protocol, and then checks from each server alone that nothing was lost.
package storm

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/bench"
)

// Values of Options.ServerFault.
const (
	faultDead     = "dead"
	faultSilent   = "silent"
	faultPaused   = "paused"
	faultDying    = "dying"
	faultExternal = "external"
)

// Options configure a storm. AddFlags describes each field and sets its default.
type Options struct {
	PusherCount, RoundCount            int
	CommitCount, ValueCount, ValueSize int
	Seed                               uint64
	Link                               bench.Link
	SkipFloor                          bool

	SharedBranch string
	Lazy         bool

	KillRate, PauseRate float64
	PauseDuration       time.Duration
	ServerFault         string
	FaultyServer        int

	SFTP, Git          bool
	ConnectionLifetime time.Duration
	ServerRoots, URLs  []string
	Prefix             string
	StartTime          int64
	PhaseInterval      time.Duration
	AccessLogDirectory string
	ResultsPath        string
}

// AddFlags defines the command-line flags, and sets every field to its default.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.IntVar(&o.PusherCount, "pushers", 300, "number of processes that push at once")
	flags.IntVar(&o.RoundCount, "rounds", 3, "number of rounds; each pushes new data from the same clones")
	flags.IntVar(&o.CommitCount, "commits", 1, "commits in each push")
	flags.IntVar(&o.ValueCount, "values", bench.StandardValueCount, "new values in each commit")
	flags.IntVar(&o.ValueSize, "value-size", bench.StandardValueSize, "mean size of a value in bytes")
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the data and the faults (0: random)")
	o.Link = bench.GetStandardLink()
	o.Link.AddFlags(flags)
	flags.BoolVar(&o.SkipFloor, "no-floor", false, "do not measure the floor")
	flags.StringVar(&o.SharedBranch, "shared-branch", "", "run \"bkv sync\" on this one branch, instead of a push to a branch for each pusher")
	flags.BoolVar(&o.Lazy, "lazy", false, "use lazy clones")
	flags.Float64Var(&o.KillRate, "kill-rate", 0, "fraction of pushers that get SIGKILL during the push")
	flags.Float64Var(&o.PauseRate, "pause-rate", 0, "fraction of pushers that get SIGSTOP during the push")
	flags.DurationVar(&o.PauseDuration, "pause", 0, "how long paused pushers stay paused after the others have exited")
	flags.StringVar(&o.ServerFault, "server-fault", "", "one server is dead, silent (drops packets), paused, dying (killed at the peak), or external (failed by the operator)")
	flags.IntVar(&o.FaultyServer, "faulty-server", 0, "index of the server that fails: 0 or 1")
	flags.BoolVar(&o.SFTP, "sftp", false, "push to two OpenSSH servers, through a proxy that applies --latency and --bandwidth")
	flags.BoolVar(&o.Git, "git", false, "with --sftp, also push the same values with git to the first sshd")
	flags.DurationVar(&o.ConnectionLifetime, "connection-lifetime", 0, "with --sftp, reset each connection after a random time with this mean")
	flags.StringSliceVar(&o.ServerRoots, "server-roots", nil, "serve the existing remote in these directories; the run adds its pushes to it")
	flags.StringSliceVar(&o.URLs, "urls", nil, "push to the existing remote at these URLs, and start no server")
	flags.StringVar(&o.Prefix, "prefix", "", "prefix of the pushers' branches and keys (default: lab/SEED-)")
	flags.Int64Var(&o.StartTime, "start-time", 0, "Unix time of the first timed phase, to start together with other machines")
	flags.DurationVar(&o.PhaseInterval, "phase-interval", 20*time.Second, "with --start-time, time between the starts of timed phases")
	flags.StringVar(&o.AccessLogDirectory, "access-log", "", "directory for the servers' access logs")
	flags.StringVar(&o.ResultsPath, "results", "", "file that receives one JSON line for each timed process")
}

func (o *Options) validate() error {
	hasOwnServers := len(o.URLs) == 0 && !o.SFTP
	switch {
	case min(o.PusherCount, o.RoundCount, o.CommitCount, o.ValueCount, o.ValueSize) < 1:
		return errors.New("--pushers, --rounds, --commits, --values and --value-size must be at least 1")
	case min(o.KillRate, o.PauseRate) < 0 || o.KillRate+o.PauseRate >= 1:
		return errors.New("--kill-rate and --pause-rate must be at least 0, and their sum below 1")
	case !slices.Contains([]string{"", faultDead, faultSilent, faultPaused, faultDying, faultExternal}, o.ServerFault):
		return fmt.Errorf("--server-fault is %q; expected dead, silent, paused, dying or external", o.ServerFault)
	case o.FaultyServer != 0 && o.FaultyServer != 1:
		return fmt.Errorf("--faulty-server is %d; expected 0 or 1", o.FaultyServer)
	case len(o.URLs) > 2 || len(o.ServerRoots) > 2:
		return errors.New("--urls and --server-roots take one or two values")
	case !hasOwnServers && len(o.ServerRoots) > 0, o.SFTP && len(o.URLs) > 0:
		return errors.New("--urls, --server-roots and --sftp exclude each other")
	case !hasOwnServers && (o.Link.StallRate > 0 || o.failsOwnServer() || o.AccessLogDirectory != ""):
		return errors.New("--stall-rate, --server-fault and --access-log cannot be applied with --urls or --sftp")
	case o.failsOwnServer() && len(o.ServerRoots) == 1:
		return errors.New("--server-fault requires two servers")
	case !o.SFTP && (o.Git || o.ConnectionLifetime > 0):
		return errors.New("--git and --connection-lifetime require --sftp")
	}
	return nil
}

func (o *Options) failsOwnServer() bool { return o.ServerFault != "" && o.ServerFault != faultExternal }

// hasControl reports whether each round also times a push without the injected faults.
func (o *Options) hasControl() bool {
	return o.KillRate > 0 || o.PauseRate > 0 || o.Link.StallRate > 0 || o.failsOwnServer()
}
