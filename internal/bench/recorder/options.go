// Package recorder drives bkv clients under faults, and records what each sends and receives for
// package history to check.
package recorder

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

// Values of Options.Phases.
const (
	phaseLoad  = "load"
	phaseHeal  = "heal"
	phaseDrain = "drain"
	phaseAudit = "audit"
)

// Values of Options.Features.
const (
	featurePartitions = "partitions"
	featureCollection = "gc"
	featureServices   = "services"
	featureCopy       = "copy"
	featureDates      = "dates"
	featurePatterns   = "patterns"
)

var allFeatures = []string{featurePartitions, featureCollection, featureServices, featureCopy, featureDates, featurePatterns}

// Options configure a recording. AddFlags describes each field and sets its default.
type Options struct {
	ClientCount, ServerCount  int
	Duration                  time.Duration
	LockTimeout, RetryTimeout time.Duration
	KillRate, PauseRate       float64
	CorpusDirectory           string
	DiskLoss, BitRot          bool
	SelfHeal, Upgrade         bool
	SFTP, Agents              bool
	ConnectionFaultRate       float64
	OldBKVPath, OldRelease    string
	Link                      bench.Link
	Seed                      uint64
	OutputPath                string
	Features, ServerRoots     []string
	PowerCommand              string

	URLs                []string
	Name                string
	RepositoryDirectory string
	Phases              []string
}

// AddFlags defines the command-line flags, and sets every field to its default.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.IntVar(&o.ClientCount, "clients", 16, "number of clients; every fourth is a lazy clone")
	flags.IntVar(&o.ServerCount, "servers", 2, "number of servers: 1 or 2")
	flags.DurationVar(&o.Duration, "duration", time.Minute, "duration of the load phase")
	flags.DurationVar(&o.LockTimeout, "lock-timeout", 2*time.Second, "BKV_LOCK_TIMEOUT of the clients")
	flags.DurationVar(&o.RetryTimeout, "retry-timeout", 4*time.Second, "BKV_RETRY_TIMEOUT of the clients during the load phase")
	flags.Float64Var(&o.KillRate, "kill-rate", 0.1, "fraction of remote commands that get SIGKILL")
	flags.Float64Var(&o.PauseRate, "pause-rate", 0.05, "fraction of remote commands that get SIGSTOP for longer than the lock timeout")
	flags.BoolVar(&o.DiskLoss, "disk-loss", false,
		"also restart a server with an empty disk or a backup, and repair it under load")
	flags.StringVar(&o.CorpusDirectory, "corpus", "", "take each value from the files of a random subdirectory of this directory")
	flags.BoolVar(&o.BitRot, "bit-rot", false, "also flip bits in a server's files, and repair it under load")
	flags.BoolVar(&o.SelfHeal, "self-heal", false, "repair no loss: only admit an empty disk, then sync and maintain")
	flags.BoolVar(&o.Upgrade, "upgrade", false, "begin with --old-bkv on every client, upgrade the remote during the load, and then each client")
	flags.BoolVar(&o.SFTP, "sftp", false, "use OpenSSH servers, behind proxies that inject connection faults")
	flags.BoolVar(&o.Agents, "agents", false, `run "bkv agent" for each client, and kill and pause it during the load`)
	flags.Float64Var(&o.ConnectionFaultRate, "connection-fault-rate", 0.003,
		"with --sftp, fraction of TCP segments at which a connection is reset, half-closed, held or black-holed")
	flags.StringSliceVar(&o.Features, "with", nil, "further commands and faults: any of "+strings.Join(allFeatures, ", "))
	flags.StringSliceVar(&o.ServerRoots, "server-roots", nil, "a new directory for each server (default: in the run's directory)")
	flags.StringVar(&o.PowerCommand, "power-command", "", `program that cuts a server's power: it is run with "hold ROOT" before the server `+
		`stops, to delay its fsyncs, and then with "discard ROOT", to discard its unsynced writes`)
	flags.StringVar(&o.OldBKVPath, "old-bkv", "", "bkv program of an earlier release; without --upgrade, half of the clients use it throughout")
	flags.StringVar(&o.OldRelease, "old-release", history.FirstRelease, "release of --old-bkv: one of "+strings.Join(history.OldReleases, ", "))
	o.Link = bench.GetStandardLink()
	o.Link.Latency, o.Link.StallRate, o.Link.Stall = 10*time.Millisecond, 0.003, 3*time.Second
	o.Link.AddFlags(flags)
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the data and the faults (0: random)")
	flags.StringVar(&o.OutputPath, "output", "", "file to which the record is appended (default: in the run's directory)")
	flags.StringSliceVar(&o.URLs, "urls", nil, "record against the remote at these URLs; start no server and check nothing")
	flags.StringVar(&o.Name, "name", "c", "prefix of the client names; unique to each machine")
	flags.StringVar(&o.RepositoryDirectory, "repositories", "", "with --urls, directory in which the clients' repositories persist between runs")
	flags.StringSliceVar(&o.Phases, "phases", nil, "phases to run, in order (default: load,audit,drain,audit; "+
		"with --self-heal, load,heal,audit for each server and then drain,audit)")
}

func (o *Options) getDefaultPhases() []string {
	if o.SelfHeal {
		return append(slices.Repeat([]string{phaseLoad, phaseHeal, phaseAudit}, o.ServerCount), phaseDrain, phaseAudit)
	}
	return []string{phaseLoad, phaseAudit, phaseDrain, phaseAudit}
}

func (o *Options) hasFeature(name string) bool { return slices.Contains(o.Features, name) }

func (o *Options) validate() error {
	for _, phase := range o.Phases {
		if !slices.Contains([]string{phaseLoad, phaseHeal, phaseDrain, phaseAudit}, phase) {
			return fmt.Errorf("--phases has %q; expected load, heal, drain or audit", phase)
		}
	}
	switch {
	case slices.ContainsFunc(o.Features, func(name string) bool { return !slices.Contains(allFeatures, name) }):
		return fmt.Errorf("--with is %q; expected any of %q", o.Features, allFeatures)
	case o.hasFeature(featurePartitions) && (!o.SFTP || o.ServerCount < 2):
		return errors.New("--with partitions requires --sftp and --servers 2")
	case o.hasFeature(featureServices) && (o.OldBKVPath != "" || o.ClientCount < 2*serviceCount):
		return fmt.Errorf("--with services requires --clients of at least %d, and cannot be applied with --old-bkv", 2*serviceCount)
	case o.ServerRoots != nil && len(o.ServerRoots) != o.ServerCount:
		return fmt.Errorf("--server-roots has %d directories; expected %d", len(o.ServerRoots), o.ServerCount)
	case o.ClientCount < 1 || o.ServerCount < 1 || o.ServerCount > 2 || len(o.URLs) > 2:
		return errors.New("--clients must be at least 1, and there must be 1 or 2 servers")
	case o.LockTimeout <= 0 || o.RetryTimeout <= 0:
		return errors.New("--lock-timeout and --retry-timeout must be positive")
	case (o.DiskLoss || o.BitRot) && (o.ServerCount < 2 || len(o.URLs) > 0):
		return errors.New("--disk-loss or --bit-rot requires --servers 2, and cannot be applied with --urls")
	case o.OldBKVPath != "" && !slices.Contains(history.OldReleases, o.OldRelease):
		return fmt.Errorf("--old-release is %q; expected one of %q", o.OldRelease, history.OldReleases)
	case o.Upgrade && (o.OldBKVPath == "" || len(o.URLs) > 0 || o.DiskLoss || o.BitRot || o.Agents):
		return errors.New("--upgrade requires --old-bkv, and cannot be applied with --urls, --disk-loss, --bit-rot or --agents")
	case o.OldBKVPath != "" && o.BitRot && o.ClientCount < 2:
		return errors.New("--bit-rot with --old-bkv requires --clients of at least 2, as repair runs in a clone of --bkv")
	case o.SelfHeal && !o.DiskLoss && !o.BitRot:
		return errors.New("--self-heal requires --disk-loss or --bit-rot")
	case o.Agents && !o.SFTP && len(o.URLs) == 0:
		return errors.New("--agents requires --sftp or --urls, because an agent keeps only SSH connections")
	case o.SFTP && len(o.URLs) > 0:
		return errors.New("--sftp starts servers, and cannot be applied with --urls")
	case len(o.URLs) > 0 && o.OutputPath == "":
		return errors.New("--urls requires --output, whose file \"bkv-bench check\" reads")
	case len(o.URLs) == 0 && o.RepositoryDirectory != "":
		return errors.New("--repositories requires --urls")
	}
	return nil
}
