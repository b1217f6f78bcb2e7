package storm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"time"

	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/bench"
)

// ResumeOptions configure RunResume. AddFlags describes each field and sets its default.
type ResumeOptions struct {
	Size, ValueSize, ServerCount int
	KillFraction                 float64
	Seed                         uint64
	Link                         bench.Link
}

// AddFlags defines the command-line flags, and sets every field to its default.
func (o *ResumeOptions) AddFlags(flags *pflag.FlagSet) {
	flags.IntVar(&o.Size, "megabytes", 2000, "total size of the values in MB, before compression")
	flags.IntVar(&o.ValueSize, "value-size", bench.StandardValueSize, "mean size of a value in bytes")
	flags.IntVar(&o.ServerCount, "servers", 2, "number of servers: 1 or 2")
	flags.Float64Var(&o.KillFraction, "kill-at", 0.6, "fraction of the bytes after which the command is killed")
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the data and the faults (0: random)")
	o.Link = bench.GetStandardLink()
	o.Link.AddFlags(flags)
}

// RunResume kills one large push and one large clone partway, restarts each, and compares the bytes
// in the servers' access logs with the stored size of the values.
func RunResume(ctx context.Context, environment *bench.Environment, options ResumeOptions) error {
	if min(options.Size, options.ValueSize) < 1 || options.KillFraction <= 0 || options.KillFraction >= 1 {
		return errors.New("--megabytes and --value-size must be at least 1, and --kill-at between 0 and 1")
	}
	seed := cmp.Or(options.Seed, uint64(rand.Uint32()))
	servers, err := environment.StartRemote(ctx, "server", options.ServerCount, bench.ServerOptions{Link: options.Link, Seed: seed, AccessLogDirectory: environment.Root})
	if err != nil {
		return err
	}
	urls := bench.GetURLs(servers)
	source := bench.NewLab(environment.NewClient("source"), "lab", "main")
	if err := bench.InitOnBranch(ctx, source.Client, urls, source.Branch); err != nil {
		return err
	}
	valueCount := max(1, int(int64(options.Size)*1e6/int64(options.ValueSize)))
	data := bench.Batch{Seed: seed, CommitCount: 1, ValueCount: valueCount, ValueSize: options.ValueSize}
	if err := source.CommitBatch(ctx, data); err != nil {
		return err
	}
	storedBytes, err := data.WriteStoredValues(io.Discard, source.Name)
	if err != nil {
		return err
	}
	environment.Printf("resume: %d values, %.1f MB stored; seed %d\n", valueCount, float64(storedBytes)/1e6, seed)

	meter := &transferMeter{ResumeOptions: options, environment: environment, servers: servers, offsets: make([]int64, len(servers)), storedBytes: storedBytes}
	if err := meter.measureTransfer(ctx, "push", len(servers), func() *exec.Cmd { return source.NewCommand(ctx, "push", "origin") }); err != nil {
		return err
	}
	clone := environment.NewClient("clone")
	if err := meter.measureTransfer(ctx, "clone", 1, func() *exec.Cmd { return clone.NewCloneCommand(ctx, urls) }); err != nil {
		return err
	}
	labs := []*bench.Lab{source}
	if err := errors.Join(bench.CheckCommits(ctx, clone, labs), bench.CheckValues(ctx, clone, labs, source.Name)); err != nil {
		return err
	}
	for _, server := range servers {
		server.Link = bench.Link{}
		if err := server.Restart(ctx); err != nil {
			return err
		}
		if err := bench.CheckClone(ctx, environment.NewClient("check"), server.URL, labs, source.Name); err != nil {
			return err
		}
	}
	environment.Printf("check: %d values are in the restarted clone and on each of %d servers, 0 lost\n", valueCount, len(servers))
	return nil
}

// transferMeter counts the body bytes in the servers' access logs.
type transferMeter struct {
	ResumeOptions
	environment            *bench.Environment
	servers                []*bench.Server
	offsets                []int64
	storedBytes, byteCount int64
}

func (m *transferMeter) updateByteCount() error {
	for index, server := range m.servers {
		requests, offset, err := server.ReadAccessLog(m.offsets[index])
		if err != nil {
			return err
		}
		m.offsets[index] = offset
		for _, request := range requests {
			m.byteCount += request.Bytes
		}
	}
	return nil
}

// measureTransfer runs a command that must move copyCount copies of the stored bytes.
func (m *transferMeter) measureTransfer(ctx context.Context, name string, copyCount int, newCommand func() *exec.Cmd) error {
	bench.SyncDisks()
	if err := errors.Join(m.environment.WaitForMaintenance(ctx), m.updateByteCount()); err != nil {
		return err
	}
	m.byteCount = 0
	expectedBytes := float64(m.storedBytes) * float64(copyCount)
	process := bench.StartProcess(newCommand())
	for float64(m.byteCount) < m.KillFraction*expectedBytes {
		select {
		case <-process.Done():
			return errors.Join(fmt.Errorf("%s exited before --kill-at; increase --megabytes", name), process.Wait().Err())
		case <-time.After(10 * time.Millisecond):
		}
		if err := m.updateByteCount(); err != nil {
			return err
		}
	}
	if err := process.Kill(); err != nil {
		return fmt.Errorf("kill %s: %w; increase --megabytes", name, err)
	}
	killedAt := float64(m.byteCount) / expectedBytes
	first := process.Wait()
	second := bench.StartProcess(newCommand()).Wait()
	if err := errors.Join(second.Err(), m.updateByteCount()); err != nil {
		return err
	}
	seconds := (first.GetDuration() + second.GetDuration()).Seconds()
	line := fmt.Sprintf("%-5s killed_at=%.2f seconds=%.1f moved_mb=%.1f byte_ratio=%.3f", name, killedAt, seconds, float64(m.byteCount)/1e6, float64(m.byteCount)/expectedBytes)
	if m.Link.Bandwidth > 0 {
		line += fmt.Sprintf(" link_fraction=%.3f", float64(m.storedBytes)/seconds/float64(m.Link.Bandwidth))
	}
	m.environment.Printf("%s\n", line)
	return nil
}
