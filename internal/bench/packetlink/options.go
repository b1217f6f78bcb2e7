// Package packetlink joins network namespaces by links with a delay, a rate limit, a finite queue and random loss.
// It forwards IP packets, so unlike a TCP proxy it acknowledges nothing, and both ends run their own congestion
// control. It requires Linux, root and the ip command. It uses TUN devices, because many kernels lack netem.
package packetlink

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/pflag"
)

// Config describes the link to each server. Both directions are alike.
type Config struct {
	RoundTripTime     time.Duration
	MegabitsPerSecond float64
	// IsRateShared applies MegabitsPerSecond to all servers together, instead of to each.
	IsRateShared bool
	// MaxQueueDelay is the size of the queue. A packet that would wait for longer is dropped.
	MaxQueueDelay time.Duration
	LossRate      float64
	MTU           int
	// CongestionControl names the TCP algorithm of both ends. The default is this machine's.
	CongestionControl string
}

var presets = map[string]Config{
	"standard": {
		RoundTripTime: 40 * time.Millisecond, MegabitsPerSecond: 2500, MaxQueueDelay: 100 * time.Millisecond, MTU: 9000,
	},
	"field": {
		RoundTripTime: 150 * time.Millisecond, MegabitsPerSecond: 300, IsRateShared: true,
		MaxQueueDelay: 150 * time.Millisecond, LossRate: 0.005, MTU: 1500,
	},
}

// Options select a preset, and override its settings.
type Options struct {
	// Preset is empty if the workload uses no packet link.
	Preset string

	overrides Config
	flags     *pflag.FlagSet
}

// AddFlags defines the command-line flags. The caller defines --latency, which overrides RoundTripTime.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	o.flags = flags
	flags.StringVar(&o.Preset, "packet-link", "",
		`reach the servers over the "standard" or the "field" packet link instead of a TCP proxy; requires root`)
	flags.Float64Var(&o.overrides.MegabitsPerSecond, "link-rate", 0, "override the packet link's Mbit/s")
	flags.DurationVar(&o.overrides.MaxQueueDelay, "link-queue", 0, "override the packet link's longest queueing delay")
	flags.Float64Var(&o.overrides.LossRate, "link-loss", 0, "override the packet link's fraction of packets lost at random")
	flags.IntVar(&o.overrides.MTU, "link-mtu", 0, "override the packet link's MTU")
	flags.StringVar(&o.overrides.CongestionControl, "congestion-control", "",
		"TCP algorithm on the packet link, such as cubic or bbr (default: this machine's)")
}

// IsolateProcess does nothing without a packet link. Otherwise it executes this program again in a new network
// namespace, and returns nil in that second execution. The run's links and firewall rules then affect nothing else.
func (o *Options) IsolateProcess() error {
	if o.Preset == "" {
		return nil
	}
	return isolateProcess()
}

// GetConfig returns the selected link, or nil if there is none.
func (o *Options) GetConfig() (*Config, error) {
	isSet := o.flags.Changed
	if o.Preset == "" {
		names := []string{"link-rate", "link-queue", "link-loss", "link-mtu", "congestion-control"}
		if index := slices.IndexFunc(names, isSet); index >= 0 {
			return nil, fmt.Errorf("--%s requires --packet-link", names[index])
		}
		return nil, nil
	}
	config, found := presets[o.Preset]
	if !found {
		return nil, fmt.Errorf("--packet-link is %q; expected standard or field", o.Preset)
	}
	if isSet("bandwidth") || isSet("urls") {
		return nil, errors.New("--packet-link excludes --bandwidth and --urls")
	}
	var err error
	if isSet("latency") {
		config.RoundTripTime, err = o.flags.GetDuration("latency")
	}
	if isSet("link-rate") {
		config.MegabitsPerSecond = o.overrides.MegabitsPerSecond
	}
	if isSet("link-queue") {
		config.MaxQueueDelay = o.overrides.MaxQueueDelay
	}
	if isSet("link-loss") {
		config.LossRate = o.overrides.LossRate
	}
	if isSet("link-mtu") {
		config.MTU = o.overrides.MTU
	}
	config.CongestionControl = o.overrides.CongestionControl
	return &config, errors.Join(err, config.validate())
}

func (c Config) validate() error {
	switch {
	case !(c.MegabitsPerSecond > 0) || c.MaxQueueDelay <= 0:
		return errors.New("--link-rate and --link-queue must be positive")
	case !(c.LossRate >= 0 && c.LossRate < 1):
		return fmt.Errorf("--link-loss is %g; expected at least 0 and less than 1", c.LossRate)
	case c.MTU < 576 || c.MTU > 65535:
		return fmt.Errorf("--link-mtu is %d; expected 576 to 65535", c.MTU)
	}
	return nil
}
