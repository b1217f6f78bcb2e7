// Package traffic is the bytes workload: it measures small pushes, pushes of values that the server already has, and
// a pull of scattered edits.
package traffic

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/cuvela/bkv/internal/bench"
)

// Options configure Run.
type Options struct {
	// Cases lists the measurements: "small", "stored" and "scattered".
	Cases []string
	// Format is the format version of the remotes, or empty for the default.
	Format                            string
	PushCount, KeyCount, EditCount    int
	StoredValueCount, StoredValueSize int
}

// measurement is one case, with its own server and the clone that writes to it.
type measurement struct {
	Options
	name        string
	environment *bench.Environment
	server      *bench.Server
	writer      *bench.Client
}

// Run prints the figures of each case.
func Run(ctx context.Context, environment *bench.Environment, options Options) error {
	if min(options.PushCount, options.KeyCount, options.EditCount, options.StoredValueCount, options.StoredValueSize) < 1 {
		return errors.New("--pushes, --keys, --edits, --values and --value-size must be positive")
	}
	for _, name := range options.Cases {
		m := &measurement{Options: options, name: name, environment: environment}
		runCase := map[string]func(context.Context) error{
			"small": m.measureSmallPushes, "stored": m.measureStoredValues, "scattered": m.measureScatteredPull,
		}[name]
		if runCase == nil {
			return fmt.Errorf("unknown case %q; expected small, stored or scattered", name)
		}
		err := m.startRemote(ctx)
		if err == nil {
			err = runCase(ctx)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (m *measurement) startRemote(ctx context.Context) error {
	options := bench.ServerOptions{AccessLogDirectory: m.environment.GetPath()}
	var flags []string
	if m.Format != "" {
		flags = []string{"--format", m.Format}
	}
	servers, err := m.environment.StartRemote(ctx, m.name+"-server", 1, options, flags...)
	if err != nil {
		return err
	}
	m.server = servers[0]
	m.writer, err = m.cloneRemote(ctx, "writer")
	return err
}

func (m *measurement) cloneRemote(ctx context.Context, name string, flags ...string) (*bench.Client, error) {
	client := m.environment.NewClient(m.name + "-" + name)
	_, err := client.Clone(ctx, []string{m.server.URL}, flags...)
	return client, err
}

// measureTraffic returns the bytes that run, and the maintenance that it starts, read from and write to the server.
func (m *measurement) measureTraffic(ctx context.Context, run func() error) (byteCount int64, err error) {
	if err := m.environment.WaitForMaintenance(ctx); err != nil {
		return 0, err
	}
	_, offset, err := m.server.ReadAccessLog(0)
	if err := errors.Join(err, run(), m.environment.WaitForMaintenance(ctx)); err != nil {
		return 0, err
	}
	requests, _, err := m.server.ReadAccessLog(offset)
	for _, request := range requests {
		byteCount += request.Bytes
	}
	return byteCount, err
}

func runCommands(ctx context.Context, client *bench.Client, commands ...[]string) error {
	for _, args := range commands {
		if _, err := client.Run(ctx, args...); err != nil {
			return err
		}
	}
	return nil
}

// pushValues commits and pushes each of values under prefix and its key.
func pushValues(ctx context.Context, client *bench.Client, message, prefix string, values map[string]string) error {
	var records []bench.Record
	for key, content := range values {
		records = append(records, bench.Record{Key: prefix + key, Value: content})
	}
	if err := client.Commit(ctx, message, records...); err != nil {
		return err
	}
	return runCommands(ctx, client, []string{"push"})
}

// checkValues checks that the keys with prefix are those of pushValues.
func checkValues(ctx context.Context, client *bench.Client, prefix string, expected map[string]string) error {
	actual := map[string]string{}
	err := client.Export(ctx, func(record bench.Record) error {
		actual[record.Key[len(prefix):]] = record.Value
		return nil
	}, "--prefix", prefix)
	if err == nil && !maps.Equal(actual, expected) {
		err = fmt.Errorf("the %d values under %q differ from the %d that were pushed", len(actual), prefix, len(expected))
	}
	return err
}

// checkNewClone is checkValues in a new clone, for each of prefixes. It also verifies the remote.
func (m *measurement) checkNewClone(ctx context.Context, expected map[string]string, prefixes ...string) error {
	reader, err := m.cloneRemote(ctx, "reader")
	if err != nil {
		return err
	}
	for _, prefix := range prefixes {
		if err := checkValues(ctx, reader, prefix, expected); err != nil {
			return err
		}
	}
	return runCommands(ctx, reader, []string{"verify", "origin"})
}
