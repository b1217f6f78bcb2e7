package recorder

import (
	"context"
	"errors"
	"os"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

// healingClientCount is the number of clients that sync in the heal phase. The branches of all others
// can return to a server only by maintenance.
const healingClientCount = 2

// recoverFromLoss does what an operator does after a server has lost data. With SelfHeal that is
// nothing, except to admit an empty or renamed directory, and the fault lasts until the end of the heal phase.
func (c *client) recoverFromLoss(ctx context.Context, fault *history.Operation) error {
	if c.recorder.SelfHeal {
		c.recorder.unhealedLosses = append(c.recorder.unhealedLosses, fault)
		if fault.Kind == history.KindEmptyDisk || fault.Diagnostics == announcedRestore {
			return c.runFromNewRepository(ctx, history.KindAdmit, "repair", "origin", "--start")
		}
		return nil
	}
	defer c.recorder.endFault(fault)
	if fault.Kind == history.KindBitRot {
		return c.repairFromClones(ctx)
	}
	return c.runFromNewRepository(ctx, history.KindRepair, "repair", "origin", "--admit", "--rolled-back")
}

// runFromNewRepository repeats a command in a new, empty repository until it succeeds.
func (c *client) runFromNewRepository(ctx context.Context, kind history.Kind, args ...string) error {
	if err := errors.Join(os.RemoveAll(c.Directory), c.initWithRemote(ctx)); err != nil {
		return err
	}
	return bench.WaitUntil(ctx, setupTimeout, func() error { return c.runOnRemote(ctx, kind, args...).Err() })
}

// runOnRemote records a command that uses all servers and moves no local branch.
func (c *client) runOnRemote(ctx context.Context, kind history.Kind, args ...string) bench.Result {
	operation := &history.Operation{Kind: kind, Servers: c.recorder.allServers}
	defer c.recorder.writer.Write(operation)
	return c.execute(operation, c.newJSONCommand(ctx, args...))
}

// runHeal ends the losses that no operator has repaired, with ordinary syncs and "bkv maintain" only.
func (r *recorder) runHeal(ctx context.Context) error {
	if err := r.openClients(ctx); err != nil {
		return err
	}
	for _, c := range r.clients[:min(healingClientCount, len(r.clients))] {
		if err := c.syncBranches(ctx, anyExitCode); err != nil {
			return err
		}
	}
	if err := r.runMaintenance(ctx); err != nil {
		return err
	}
	for _, fault := range r.unhealedLosses {
		r.endFault(fault)
	}
	r.unhealedLosses = nil
	r.healCount++
	return nil
}

// runMaintenance runs "bkv maintain" once, in a repository that has no data of its own to contribute.
func (r *recorder) runMaintenance(ctx context.Context) error {
	if err := r.environment.WaitForMaintenance(ctx); err != nil {
		return err
	}
	maintainer := r.newClient(r.environment.Root, r.generateName())
	if err := maintainer.initWithRemote(ctx); err != nil {
		return err
	}
	maintainer.runOnRemote(ctx, history.KindMaintain, "maintain", "origin") // The checker requires exit code 0.
	return nil
}
