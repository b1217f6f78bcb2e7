package storm

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

const completionTimeout = 3 * time.Minute

type storm struct {
	Options
	environment *bench.Environment
	urls        []string
	servers     []*bench.Server // empty with external or SFTP servers
	gitURL      string
	labs        []*lab
	batch       batch
	phaseCount  int
	samples     []Sample
	results     *json.Encoder
}

// Run runs a storm. It returns an error if a push fails or if saved data is missing.
func Run(ctx context.Context, environment *bench.Environment, options Options) error {
	if err := options.validate(); err != nil {
		return err
	}
	options.Seed = cmp.Or(options.Seed, uint64(rand.Uint32()))
	options.Prefix = cmp.Or(options.Prefix, fmt.Sprintf("lab/%x-", options.Seed))
	s := &storm{Options: options, environment: environment, results: json.NewEncoder(io.Discard)}
	s.batch = batch{seed: s.Seed, commitCount: s.CommitCount, valueCount: s.ValueCount, valueSize: s.ValueSize}
	if s.ResultsPath != "" {
		file, err := os.Create(s.ResultsPath)
		if err != nil {
			return err
		}
		defer file.Close()
		s.results = json.NewEncoder(file)
	}
	environment.Printf("storm: %d pushers, each with %d commits of %d values of mean size %d; seed %d; times in seconds\n",
		s.PusherCount, s.CommitCount, s.ValueCount, s.ValueSize, s.Seed)
	if err := s.startServers(ctx); err != nil {
		return err
	}
	if err := s.createLabs(ctx); err != nil {
		return err
	}
	for round := 1; round <= s.RoundCount; round++ {
		if err := s.runRound(ctx, round); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
	}
	// The check must not overlap the last phase of another machine.
	if err := bench.Sleep(ctx, time.Until(s.getNextStartTime())); err != nil {
		return err
	}
	if !s.SkipFloor {
		if err := s.deleteFloorFiles(ctx); err != nil {
			return err
		}
	}
	if err := s.checkData(ctx); err != nil {
		return err
	}
	line, err := formatSummary(s.samples)
	environment.Printf("%s\n", line)
	return err
}

func (s *storm) startServers(ctx context.Context) (err error) {
	options := bench.ServerOptions{Link: s.Link, Seed: s.Seed, AccessLogDirectory: s.AccessLogDirectory}
	options.Link.StallRate = 0
	switch {
	case len(s.URLs) > 0:
		s.urls = s.URLs
		return nil
	case s.SFTP:
		return s.startSSHServers(ctx)
	case len(s.ServerRoots) == 0:
		s.servers, err = s.environment.StartRemote(ctx, "server", 2, options)
	}
	for index, root := range s.ServerRoots {
		options.Root, options.Seed = root, s.Seed+uint64(index)<<32
		server, err := s.environment.StartServer(fmt.Sprint("server-", index), options)
		if err != nil {
			return err
		}
		s.servers = append(s.servers, server)
	}
	s.urls = bench.GetURLs(s.servers)
	return err
}

func (s *storm) runRound(ctx context.Context, round int) error {
	// typicalDuration is the time scale of the injected faults.
	var typicalDuration time.Duration
	if s.hasControl() {
		if err := s.commitNextBatch(ctx); err != nil {
			return err
		}
		if err := s.runPushPhase(ctx, round, phaseControl, nil); err != nil {
			return err
		}
		control := summarizePhase(s.samples[len(s.samples)-len(s.labs):])
		typicalDuration = time.Duration(bench.GetPercentile(control.seconds, 50) * float64(time.Second))
	}
	if err := s.commitNextBatch(ctx); err != nil {
		return err
	}
	runPush := func(ctx context.Context, round int) error {
		return s.runPushPhase(ctx, round, phasePush, &faultInjector{storm: s, typicalDuration: typicalDuration})
	}
	// The order alternates, so that neither the floor nor the push always runs first.
	phases := []func(context.Context, int) error{s.runFloorPhase, s.runGitPhase, runPush}
	for index := range phases {
		if round%2 == 0 {
			index = len(phases) - 1 - index
		}
		if err := phases[index](ctx, round); err != nil {
			return err
		}
	}
	return nil
}

func (s *storm) runFloorPhase(ctx context.Context, round int) error {
	if s.SkipFloor {
		return nil
	}
	if err := s.createFloorDirectory(ctx); err != nil {
		return err
	}
	commands, err := s.newFloorCommands(ctx, round)
	if err != nil {
		return err
	}
	_, err = s.timePhase(ctx, round, phaseFloor, commands, nil)
	return err
}

func (s *storm) newPushCommand(ctx context.Context, lab *lab) *exec.Cmd {
	if s.SharedBranch != "" {
		return lab.NewCommand(ctx, "--json", "sync", "origin")
	}
	return lab.NewCommand(ctx, "--json", "push", "origin")
}

// runPushPhase times one push of every lab, checks the heads, and then completes the pushes that
// were not saved. faults may be nil.
func (s *storm) runPushPhase(ctx context.Context, round int, phase string, faults *faultInjector) error {
	commands := make([]*exec.Cmd, len(s.labs))
	for index, lab := range s.labs {
		commands[index] = s.newPushCommand(ctx, lab)
	}
	samples, err := s.timePhase(ctx, round, phase, commands, faults)
	if err != nil {
		return err
	}
	for serverIndex, url := range s.urls {
		var saved []*lab
		for index, lab := range s.labs {
			isOnSurvivor := samples[index].ExitCode == bench.ExitPartial && s.failsOwnServer() && serverIndex != s.FaultyServer
			if samples[index].ExitCode == bench.ExitOK || isOnSurvivor {
				saved = append(saved, lab)
			}
		}
		if len(saved) == 0 || s.ServerFault == faultExternal {
			continue
		}
		if err := s.checkHeads(ctx, url, saved); err != nil {
			return err
		}
	}
	return bench.RunParallel(ctx, len(s.labs), s.getConcurrency(), func(ctx context.Context, index int) error {
		if samples[index].ExitCode == bench.ExitOK {
			return nil
		}
		// After an injected fault, one more push must suffice. A push that already counts as a failure
		// is repeated for longer, so that the run still reaches the check of the data.
		var timeout time.Duration
		if s.ServerFault == faultExternal || samples[index].Error != "" {
			timeout = completionTimeout
		}
		return bench.WaitUntil(ctx, timeout, func() error { return bench.StartProcess(s.newPushCommand(ctx, s.labs[index])).Wait().Err() })
	})
}

// getNextStartTime returns the scheduled start of the next timed phase, or zero without a schedule.
func (s *storm) getNextStartTime() time.Time {
	if s.StartTime == 0 {
		return time.Time{}
	}
	return time.Unix(s.StartTime, 0).Add(time.Duration(s.phaseCount) * s.PhaseInterval)
}

func (s *storm) getServerCPUTimes() map[*bench.Process]time.Duration {
	times := map[*bench.Process]time.Duration{}
	for _, server := range s.servers {
		times[server.Process] = server.GetCPUTime()
	}
	return times
}

// timePhase releases one command for each lab, waits for all of them, and reports their samples.
func (s *storm) timePhase(ctx context.Context, round int, phase string, commands []*exec.Cmd, faults *faultInjector) ([]Sample, error) {
	if err := errors.Join(s.environment.WaitForMaintenance(ctx), faults.prepareServers(ctx)); err != nil {
		return nil, err
	}
	initialCPUTimes := s.getServerCPUTimes()
	processes, start, err := releaseTogether(ctx, commands, s.getNextStartTime())
	if err != nil {
		return nil, err
	}
	s.phaseCount++
	signals := faults.injectSignals(ctx, processes)
	samples := make([]Sample, len(processes))
	for index, process := range processes {
		samples[index] = s.newSample(process.Wait(), start, signals[index], faults != nil)
		samples[index].Round, samples[index].Phase, samples[index].Lab = round, phase, s.labs[index].name
	}
	var serverCPUTime time.Duration
	for process, cpuTime := range s.getServerCPUTimes() {
		serverCPUTime += cpuTime - initialCPUTimes[process]
	}
	for index := range samples {
		samples[index].ServerCPUSeconds = serverCPUTime.Seconds() / float64(len(samples))
		if err := s.results.Encode(samples[index]); err != nil {
			return nil, err
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	s.samples = append(s.samples, samples...)
	s.environment.Printf("%s\n", formatPhase(samples))
	return samples, faults.restoreServers(ctx)
}

func (s *storm) newSample(result bench.Result, start time.Time, signal string, hasFaults bool) Sample {
	var report bench.Report
	_ = json.Unmarshal(result.Stdout, &report) // git and killed processes print no counters.
	sample := Sample{
		Start: start, Seconds: result.End.Sub(start).Seconds(), ExitCode: result.ExitCode, Fault: signal, CPUSeconds: result.CPUTime.Seconds(),
		RequestCount: report.RequestCount, RetryCount: report.RetryCount, DataBytes: report.DataBytes, IndexBytes: report.IndexBytes,
	}
	switch code := result.ExitCode; {
	case code == bench.ExitOK:
		if hasFaults && s.failsOwnServer() && s.ServerFault != faultDying {
			sample.Error = "exit code 0 although one server was down"
		}
	case code == bench.ExitPartial && hasFaults && s.ServerFault != "":
	case code == bench.ExitKilled && signal == signalKilled:
	case (code == bench.ExitPartial || code == bench.ExitUnreachable) && signal == signalPaused:
	default:
		sample.Error = fmt.Sprintf("exit code %d: %.500s %.500s", code, result.Stderr, result.Stdout)
	}
	return sample
}
