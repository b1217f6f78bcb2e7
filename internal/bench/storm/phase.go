package storm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

const (
	// warmIdleDuration is the least time for which warm connections are idle before a release. TCP
	// then restarts from its initial congestion window, as it does between the pushes of a real lab.
	warmIdleDuration = 5 * time.Second
	// maxReleaseDelay is how far a release may be behind the schedule that the machines share.
	maxReleaseDelay = 100 * time.Millisecond
)

// phase is one simultaneous release of a command for each pusher.
type phase struct {
	round int
	name  string
	// newCommand returns the command of one pusher, which must wait at the gate.
	newCommand func(index int) *exec.Cmd
	faults     *faultInjector // nil in a phase without faults
}

// getNextStartTime returns the scheduled start of the next timed phase, or zero without a schedule.
func (s *storm) getNextStartTime() time.Time {
	if s.StartTime == 0 {
		return time.Time{}
	}
	return time.Unix(s.StartTime, 0).Add(time.Duration(s.phaseCount) * s.PhaseInterval)
}

// getReleaseDelay returns how long the processes that have reached the gate must wait there.
func (s *storm) getReleaseDelay() time.Duration {
	delay := time.Until(s.getNextStartTime())
	if s.Warm {
		return max(delay, warmIdleDuration)
	}
	return delay
}

// waitForOtherMachines delays untimed work, so that it does not compete with the timed processes of slower
// machines. That work gets the last two fifths of the phase interval, not counting a warm run's idle time.
func (s *storm) waitForOtherMachines(ctx context.Context) error {
	interval := s.PhaseInterval
	if s.Warm {
		interval -= warmIdleDuration
	}
	lastStartTime := s.getNextStartTime().Add(-s.PhaseInterval)
	return bench.Sleep(ctx, time.Until(lastStartTime.Add(interval*3/5)))
}

// timePhase releases the commands of p, waits for all of them, and reports their samples.
func (s *storm) timePhase(ctx context.Context, p phase) ([]Sample, error) {
	var err error
	if s.StartTime == 0 { // A schedule cannot wait, so there the maintenance is part of the load.
		err = s.environment.WaitForMaintenance(ctx)
	}
	if err = errors.Join(err, p.faults.prepareServers(ctx)); err != nil {
		return nil, err
	}
	commands := make([]*exec.Cmd, s.PusherCount)
	for index := range commands {
		commands[index] = p.newCommand(index)
	}
	gate, err := startAtGate(commands)
	if err != nil {
		return nil, err
	}
	if err := bench.Sleep(ctx, s.getReleaseDelay()); err != nil {
		gate.killProcesses()
		return nil, err
	}

	initialCPUTime := s.getServerCPUTime()
	start := gate.releaseProcesses()
	faults, faultErr := p.faults.injectFaults(ctx, gate.processes)
	samples := make([]Sample, len(commands))
	for index, process := range gate.processes {
		samples[index] = s.newSample(p, process.Wait(), start, faults[index])
		samples[index].Lab = s.getLabName(index)
	}
	serverCPUTime := s.getServerCPUTime() - initialCPUTime
	s.phaseCount++

	if err := errors.Join(faultErr, p.faults.restoreServers(ctx), ctx.Err()); err != nil {
		return nil, err
	}
	if err := s.reportPhase(samples, serverCPUTime); err != nil {
		return nil, err
	}
	return samples, s.waitForOtherMachines(ctx)
}

func (s *storm) reportPhase(samples []Sample, serverCPUTime time.Duration) error {
	addServerCPUTime(samples, serverCPUTime.Seconds())
	for _, sample := range samples {
		if err := s.results.Encode(sample); err != nil {
			return err
		}
	}
	s.samples = append(s.samples, samples...)
	s.environment.Printf("%s\n", formatPhase(samples))
	return nil
}

func (s *storm) newSample(p phase, result bench.Result, start time.Time, fault string) Sample {
	var report bench.Report
	_ = json.Unmarshal(result.Stdout, &report) // git and killed processes print no counters.
	sample := Sample{
		Round: p.round, Phase: p.name, Start: start, Seconds: result.End.Sub(start).Seconds(),
		ExitCode: result.ExitCode, Fault: fault, CPUSeconds: result.CPUTime.Seconds(),
		RequestCount: report.RequestCount, RetryCount: report.RetryCount,
		DataBytes: report.DataBytes, IndexBytes: report.IndexBytes,
	}
	delay := start.Sub(s.getNextStartTime()).Round(time.Millisecond)
	switch {
	case !s.isExpectedExitCode(result.ExitCode, fault, p.faults != nil && s.ServerFault != ""):
		sample.Error = fmt.Sprintf("unexpected exit code %d: %.500s %.500s",
			result.ExitCode, result.Stderr, result.Stdout)
		sample.IsFalsePartial = result.ExitCode == bench.ExitPartial
	case s.StartTime != 0 && delay > maxReleaseDelay:
		sample.Error = fmt.Sprintf("released %v late; increase --start-time or --phase-interval", delay)
	}
	return sample
}

// isExpectedExitCode reports whether code is a right answer of a process that had fault, a value of Sample.Fault.
func (s *storm) isExpectedExitCode(code int, fault string, hasServerFault bool) bool {
	switch code {
	case bench.ExitOK:
		return !hasServerFault || !s.failsServerBeforeRelease()
	case bench.ExitPartial:
		return hasServerFault || fault == signalPaused
	case bench.ExitUnreachable:
		return fault == signalPaused
	case bench.ExitKilled:
		return fault == signalKilled
	}
	return false
}
