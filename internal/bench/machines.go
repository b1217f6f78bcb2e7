package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/cuvela/bkv/internal/transport"
)

const (
	barrierPollInterval = 250 * time.Millisecond
	barrierTimeout      = 10 * time.Minute
	// barrierLeadTime lets every machine see the last arrival before the common start.
	barrierLeadTime = 2 * time.Second
	// failedBarrierIndex is the barrier index in the line of a machine that has failed.
	failedBarrierIndex = -1
)

// Machines are the clients that run one workload together. They meet at barriers in a file on one server, with a line
// for each arrival: the barrier's index, the machine's index, and its Unix time in nanoseconds.
type Machines struct {
	MachineIndex, MachineCount int

	server       transport.Transport // nil if there is one machine
	path         string
	barrierIndex int
	content      string
}

// AddFlags defines the command-line flags.
func (m *Machines) AddFlags(flags *pflag.FlagSet) {
	flags.IntVar(&m.MachineCount, "machines", 1, "number of machines that run together, with the same --urls and a new --seed")
	flags.IntVar(&m.MachineIndex, "machine-index", 0, "index of this machine, from 0")
}

// ValidateMachines checks the flags against the run's --urls and --seed.
func (m *Machines) ValidateMachines(urls []string, seed uint64) error {
	switch {
	case m.MachineIndex < 0 || m.MachineIndex >= m.MachineCount:
		return fmt.Errorf("--machine-index is %d; expected 0 to %d", m.MachineIndex, m.MachineCount-1)
	case m.MachineCount > 1 && (len(urls) == 0 || seed == 0):
		return errors.New("--machines requires --urls and --seed")
	}
	return nil
}

// RunTogether calls run, in which WaitForMachines uses the server at url. If run fails, so do the other machines' waits.
func (m *Machines) RunTogether(ctx context.Context, environment *Environment, url func() string, seed uint64, run func() error) (err error) {
	if m.MachineCount == 1 {
		return run()
	}
	if m.server, err = OpenTransport(url(), environment.GetVariable); err != nil {
		return err
	}
	defer m.server.Close()
	m.path = fmt.Sprintf("barriers-%x", seed)
	if err = run(); err != nil {
		err = errors.Join(err, m.appendArrival(context.WithoutCancel(ctx), failedBarrierIndex))
	}
	return err
}

func (m *Machines) appendArrival(ctx context.Context, barrierIndex int) error {
	line := fmt.Appendln(nil, barrierIndex, m.MachineIndex, time.Now().UnixNano())
	return WaitUntil(ctx, time.Minute, func() error { return m.server.Append(ctx, m.path, line) })
}

// WaitForMachines waits until every machine has called it as often. All then get the same start time, in the near future.
func (m *Machines) WaitForMachines(ctx context.Context) (time.Time, error) {
	if m.server == nil {
		return time.Now(), nil
	}
	m.barrierIndex++
	m.content = "" // A restore of the server may have removed the file since the last barrier.
	if err := m.appendArrival(ctx, m.barrierIndex); err != nil {
		return time.Time{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	for {
		data, readErr := m.server.Read(ctx, m.path, int64(len(m.content)), 1<<16)
		m.content += string(data)
		hasArrived, lastArrival := map[int]bool{}, int64(0)
		for line := range strings.Lines(m.content) {
			var barrierIndex, machineIndex int
			var arrival int64
			if _, err := fmt.Sscanln(line, &barrierIndex, &machineIndex, &arrival); err != nil || !strings.HasSuffix(line, "\n") {
				continue
			} else if barrierIndex == failedBarrierIndex {
				return time.Time{}, fmt.Errorf("machine %d has failed", machineIndex)
			} else if barrierIndex == m.barrierIndex {
				hasArrived[machineIndex], lastArrival = true, max(lastArrival, arrival)
			}
		}
		if len(hasArrived) == m.MachineCount {
			return time.Unix(0, lastArrival).Add(barrierLeadTime), nil
		}
		if err := Sleep(ctx, barrierPollInterval); err != nil {
			return time.Time{}, errors.Join(fmt.Errorf("only %d of %d machines are ready: %w", len(hasArrived), m.MachineCount, err), readErr)
		}
	}
}
