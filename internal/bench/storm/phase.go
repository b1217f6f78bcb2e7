package storm

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// phase is one simultaneous release of a command for each pusher.
type phase struct {
	round int
	name  string
	// newCommand returns the command of one pusher, which must wait at the gate.
	newCommand func(index int) *exec.Cmd
	faults     *faultInjector // nil in a phase without faults
}

// waitForRelease waits until the start time of a phase. A report shows the spread of the machines' releases.
func (s *storm) waitForRelease(ctx context.Context) error {
	start, err := s.WaitForMachines(ctx)
	if err != nil {
		return err
	} else if s.Warm {
		start = start.Add(s.IdleDuration)
	}
	return bench.Sleep(ctx, time.Until(start))
}

// timePhase releases the commands of p, waits for all of them, and reports their samples.
func (s *storm) timePhase(ctx context.Context, p phase) ([]Sample, error) {
	var err error
	if s.MachineCount == 1 { // Across machines, the maintenance is part of the load.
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
	if err := s.waitForRelease(ctx); err != nil {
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
	_, err = s.WaitForMachines(ctx) // Untimed work must not compete with the timed processes of slower machines.
	return samples, err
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
		DataBytes: report.DataBytes, IndexBytes: report.IndexBytes, Events: parseEvents(result.Stderr, start),
	}
	sample.Seconds = cmp.Or(sample.Events[floorEndEvent], sample.Seconds)
	if !s.isExpectedExitCode(result.ExitCode, fault, p.faults != nil && s.ServerFault != "") {
		sample.Error = fmt.Sprintf("unexpected exit code %d: %.500s %.500s",
			result.ExitCode, result.Stderr, result.Stdout)
		sample.IsFalsePartial = result.ExitCode == bench.ExitPartial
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
