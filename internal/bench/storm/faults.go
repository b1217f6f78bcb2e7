package storm

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/bench"
)

// Values of Sample.Fault.
const (
	signalKilled = "killed"
	signalPaused = "paused"
)

// faultInjector applies the faults of Options to one phase. A nil faultInjector applies none.
type faultInjector struct {
	*storm
	// typicalDuration is the median duration of a push without these faults.
	typicalDuration time.Duration
	releasePort     func()
}

func (f *faultInjector) setStallRate(ctx context.Context, rate float64) error {
	for _, server := range f.servers {
		if server.Link.StallRate != rate {
			server.Link.StallRate = rate
			if err := server.Restart(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepareServers applies the server faults that precede the release.
func (f *faultInjector) prepareServers(ctx context.Context) (err error) {
	if f == nil {
		return nil
	}
	if err := f.setStallRate(ctx, f.Link.StallRate); err != nil {
		return err
	}
	switch f.ServerFault {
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

func (f *faultInjector) restoreServers(ctx context.Context) (err error) {
	if f == nil {
		return nil
	}
	if f.releasePort != nil {
		f.releasePort()
	}
	if f.ServerFault == faultPaused {
		// The requests in its socket buffers are now applied, long after their senders exited.
		err = f.servers[f.FaultyServer].Resume()
	} else if f.failsOwnServer() {
		err = f.servers[f.FaultyServer].Restart(ctx)
	}
	if err != nil {
		return err
	}
	return f.setStallRate(ctx, 0)
}

// injectSignals signals random processes during their push, and kills a dying server. It resumes
// paused processes after all others have exited, and returns the signal that each process received.
func (f *faultInjector) injectSignals(ctx context.Context, processes []*bench.Process) []string {
	signals := make([]string, len(processes))
	if f == nil {
		return signals
	}
	var group sync.WaitGroup
	if f.ServerFault == faultDying {
		group.Go(func() {
			time.Sleep(f.typicalDuration / 2)
			f.servers[f.FaultyServer].Stop()
		})
	}
	random := bench.NewRandom(f.Seed, fmt.Sprint("signals ", f.phaseCount))
	killCount := int(math.Round(f.KillRate * float64(len(processes))))
	victimCount := min(len(processes), killCount+int(math.Round(f.PauseRate*float64(len(processes)))))
	for rank, index := range random.Perm(len(processes))[:victimCount] {
		delay := time.Duration((0.1 + 0.8*random.Float64()) * float64(f.typicalDuration))
		group.Go(func() {
			time.Sleep(delay)
			// A signal fails only if the push has already exited.
			if rank < killCount && processes[index].Kill() == nil {
				signals[index] = signalKilled
			} else if rank >= killCount && processes[index].Pause() == nil {
				signals[index] = signalPaused
			}
		})
	}
	group.Wait()
	for index, process := range processes {
		if signals[index] != signalPaused {
			process.Wait()
		}
	}
	_ = bench.Sleep(ctx, f.PauseDuration) // Cancellation kills the processes, and the caller reports it.
	for index, process := range processes {
		if signals[index] == signalPaused {
			_ = process.Resume() // An error means that the process exited before the pause took effect.
		}
	}
	return signals
}
