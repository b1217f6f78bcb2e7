package storm

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/bench/packetfault"
)

// Values of Sample.Fault.
const (
	signalKilled         = "killed"
	signalPaused         = "paused"
	connectionReset      = packetfault.Reset
	connectionBlackHoled = packetfault.BlackHole
)

// faultInjector applies the faults of Options to one phase. A nil faultInjector applies none.
type faultInjector struct {
	*build
	// typicalDuration is the median duration of a push without these faults.
	typicalDuration time.Duration
	releasePort     func()
	packetFaults    *packetFaults // nil without Options.PacketFaults
}

func (f *faultInjector) setStallRate(ctx context.Context, rate float64) error {
	for _, candidate := range f.servers {
		httpServer, isHTTP := candidate.(*bench.Server)
		if isHTTP && httpServer.Link.StallRate != rate {
			httpServer.Link.StallRate = rate
			if err := httpServer.Restart(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// getServerFault returns the server fault to apply.
func (f *faultInjector) getServerFault() string {
	if f.ServerFault == faultSilent && f.Warm {
		// Stopping the server would reset the warm connections, which a silent server does not do.
		return faultPaused
	}
	return f.ServerFault
}

// prepareServers applies the server faults that precede the release.
func (f *faultInjector) prepareServers(ctx context.Context) (err error) {
	if f == nil {
		return nil
	}
	if err := f.setStallRate(ctx, f.Link.StallRate); err != nil {
		return err
	}
	if f.firewall != nil {
		if f.packetFaults, err = newPacketFaults(f.build); err != nil {
			return err
		}
	}
	if len(f.hosts) > 0 {
		f.hosts[f.FaultyServer].IsSilent.Store(f.ServerFault == faultSilent)
		return nil
	}
	switch f.getServerFault() {
	case faultDead:
		f.servers[f.FaultyServer].Stop()
	case faultSilent:
		f.servers[f.FaultyServer].Stop()
		f.releasePort, err = dropPackets(f.servers[f.FaultyServer].GetAddress())
	case faultPaused:
		err = f.servers[f.FaultyServer].Pause()
	}
	return err
}

// failServerAtPeak applies the server faults that follow the release.
func (f *faultInjector) failServerAtPeak() {
	time.Sleep(f.typicalDuration / 2)
	if len(f.hosts) > 0 {
		f.hosts[f.FaultyServer].IsSilent.Store(f.ServerFault != "")
		return
	}
	switch f.getServerFault() {
	case faultDying:
		f.servers[f.FaultyServer].Stop()
	case faultSilentAtPeak:
		_ = f.servers[f.FaultyServer].Pause() // It fails only if the server has exited, which Resume reports.
	}
}

func (f *faultInjector) restoreServers(ctx context.Context) (err error) {
	if f == nil {
		return nil
	}
	if f.firewall != nil {
		if err := f.firewall.RemoveFaults(); err != nil {
			return err
		}
	}
	if len(f.hosts) > 0 {
		f.hosts[f.FaultyServer].IsSilent.Store(false)
		return nil
	}
	if f.releasePort != nil {
		f.releasePort()
	}
	switch f.getServerFault() {
	case faultPaused, faultSilentAtPeak:
		// The requests in its socket buffers are now applied, long after their senders exited.
		err = f.servers[f.FaultyServer].Resume()
	case faultDead, faultSilent, faultDying:
		err = f.servers[f.FaultyServer].Restart(ctx)
	}
	if err != nil {
		return err
	}
	return f.setStallRate(ctx, 0)
}

// injectFaults applies the faults that follow the release of processes. It returns the value of
// Sample.Fault for each process.
func (f *faultInjector) injectFaults(ctx context.Context, processes []*bench.Process) ([]string, error) {
	faults := make([]string, len(processes))
	if f == nil {
		return faults, nil
	}
	errs := make([]error, len(processes))
	var group sync.WaitGroup
	group.Go(f.failServerAtPeak)
	random := bench.NewRandom(f.Seed, fmt.Sprint("faults ", f.Prefix, f.phaseCount))
	intendedFaults := f.chooseFaults(random)
	substitutes := f.listSubstitutes(intendedFaults)
	for index, fault := range intendedFaults {
		if fault == "" {
			continue
		}
		delay := time.Duration((0.1 + 0.8*random.Float64()) * float64(f.typicalDuration))
		serverIndex := random.IntN(len(f.urls))
		group.Go(func() {
			time.Sleep(delay)
			for target, hasTarget := index, true; hasTarget; target, hasTarget = <-substitutes {
				var isInjected bool
				if isInjected, errs[target] = f.injectFault(fault, processes[target], target, serverIndex); isInjected {
					faults[target] = fault
					return
				}
			}
		})
	}
	group.Wait()
	f.resumeProcesses(ctx, processes, faults)
	return faults, errors.Join(errs...)
}

// chooseFaults returns the intended fault of each lab, or "". A signal replaces a connection fault.
func (f *faultInjector) chooseFaults(random *rand.Rand) []string {
	faults := make([]string, len(f.labs))
	connectionFaults := []string{connectionReset, connectionBlackHoled}
	offset := random.IntN(len(connectionFaults))
	for index := range f.getConnectionFaultCount() {
		faults[index] = connectionFaults[(offset+index)%len(connectionFaults)]
	}
	killCount := int(math.Round(f.KillRate * float64(len(faults))))
	pauseCount := int(math.Round(f.PauseRate * float64(len(faults))))
	for rank, index := range random.Perm(len(faults)) {
		if rank < killCount {
			faults[index] = signalKilled
		} else if rank < killCount+pauseCount {
			faults[index] = signalPaused
		}
	}
	return faults
}

// listSubstitutes returns the labs that get a fault in place of a push that has ended before it, so that the rate holds.
// Without packet faults there are none, as only the chosen labs have proxies.
func (f *faultInjector) listSubstitutes(intendedFaults []string) <-chan int {
	substitutes := make(chan int, len(intendedFaults))
	defer close(substitutes)
	for index, fault := range intendedFaults {
		if fault == "" && f.packetFaults != nil {
			substitutes <- index
		}
	}
	return substitutes
}

// injectFault applies fault to the push of one lab, and reports whether its process was still running.
func (f *faultInjector) injectFault(fault string, process *bench.Process, labIndex, serverIndex int) (bool, error) {
	switch {
	case process.HasExited():
		return false, nil
	case fault == signalKilled:
		return process.Kill() == nil, nil
	case fault == signalPaused:
		return process.Pause() == nil, nil
	case f.packetFaults != nil:
		return f.packetFaults.injectFault(fault, process, labIndex, serverIndex)
	case fault == connectionReset:
		f.labs[labIndex].Proxies[serverIndex].KillConnections()
	case fault == connectionBlackHoled:
		f.labs[labIndex].Proxies[serverIndex].DropTraffic()
	}
	return true, nil
}

// resumeProcesses resumes the paused processes, Options.PauseDuration after all others have exited.
func (f *faultInjector) resumeProcesses(ctx context.Context, processes []*bench.Process, faults []string) {
	for index, process := range processes {
		if faults[index] != signalPaused {
			process.Wait()
		}
	}
	_ = bench.Sleep(ctx, f.PauseDuration) // Cancellation kills the processes, and the caller reports it.
	for index, process := range processes {
		if faults[index] == signalPaused {
			_ = process.Resume() // An error means that the process exited before the pause took effect.
		}
	}
}
