package recorder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

// agent is the "bkv agent" or the watcher of one client's repository. Its methods must not be called concurrently.
type agent struct {
	// client has the repository's directory, but a name and a random source of its own.
	*client
	args     []string
	lifetime context.Context
	process  *bench.Process
}

// startAgents runs an agent for each client whose build has one, until the end of the run.
func (r *recorder) startAgents(ctx context.Context) {
	for _, owner := range r.clients {
		if r.getOldRelease(owner.BKVPath) != history.FirstRelease && !slices.Contains(r.services, owner) {
			r.agents = append(r.agents, owner.startAgent(ctx, "agent"))
		}
	}
}

func (c *client) startAgent(ctx context.Context, args ...string) *agent {
	a := &agent{client: c.recorder.newClient(c.recorder.RepositoryDirectory, c.name+"-agent"), args: args, lifetime: ctx}
	a.Directory, a.BKVPath = c.Directory, c.BKVPath
	a.startProcess()
	c.recorder.environment.AddCleanup(func() { a.process.Stop() })
	return a
}

func (a *agent) startProcess() { a.process = bench.StartProcess(a.NewCommand(a.lifetime, a.args...)) }

func (a *agent) checkRunning() error {
	if a.process.HasExited() {
		result := a.process.Wait()
		return fmt.Errorf("%s has exited by itself, with code %d: %s", a.name, result.ExitCode, result.Stderr)
	}
	return nil
}

// injectFaults kills and pauses the agent at random until deadline, and leaves it running.
func (a *agent) injectFaults(ctx context.Context, deadline time.Time) error {
	for {
		err := errors.Join(a.sleepRandomly(ctx, 2*a.recorder.LockTimeout), a.checkRunning())
		if err != nil || time.Now().After(deadline) {
			return err
		}
		if err := a.injectFault(ctx); err != nil {
			return errors.Join(fmt.Errorf("signal %s: %w", a.name, err), a.checkRunning())
		}
	}
}

// injectFault kills the agent for a while, or pauses it. Most pauses exceed the lock timeout, so that the
// agent then forwards the writes of a push that has ended, or has been rolled back.
func (a *agent) injectFault(ctx context.Context) error {
	fault := &history.Operation{Kind: history.KindAgent}
	a.begin(fault)
	defer a.recorder.endFault(fault)
	if a.random.IntN(2) == 0 {
		fault.Fault = history.FaultPaused
		return errors.Join(a.process.Pause(), a.sleepRandomly(ctx, 3*a.recorder.LockTimeout/2), a.process.Resume())
	}
	fault.Fault = history.FaultKilled
	a.process.Stop()
	defer a.startProcess()
	return a.sleepRandomly(ctx, a.recorder.LockTimeout/4)
}
