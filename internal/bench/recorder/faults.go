package recorder

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

// injectServerFaults fails the run's own servers at random until deadline, and leaves them running.
func (r *recorder) injectServerFaults(ctx context.Context, deadline time.Time) error {
	operator := r.newClient(r.environment.Root, r.Name+"-operator")
	for faultCount := 0; len(r.servers) > 0; faultCount++ {
		if err := operator.sleepRandomly(ctx, r.LockTimeout); err != nil || time.Now().After(deadline) {
			return err
		}
		injectFault := operator.injectOutage
		if r.DiskLoss && faultCount%3 == 1 {
			injectFault = operator.injectDiskLoss
		} else if r.BitRot && faultCount%3 == 0 {
			injectFault = operator.injectBitRot
		} else if r.PowerCommand != "" && operator.random.IntN(3) > 0 {
			injectFault = operator.injectPowerLoss
		} else if r.hasFeature(featurePartitions) && operator.random.IntN(2) == 0 {
			injectFault = operator.injectPartition
		}
		if err := injectFault(ctx, operator.random.IntN(len(r.servers))); err != nil {
			return err
		}
	}
	return nil
}

func (c *client) sleepRandomly(ctx context.Context, mean time.Duration) error {
	return bench.Sleep(ctx, time.Duration((0.1+1.8*c.random.Float64())*float64(mean)))
}

// endFault records the end of a fault.
func (r *recorder) endFault(fault *history.Operation) {
	fault.End = time.Now()
	r.writer.Write(fault)
}

// injectOutage pauses or kills a server for a while.
func (c *client) injectOutage(ctx context.Context, index int) error {
	server := c.recorder.servers[index]
	fault := &history.Operation{Kind: history.KindOutage, Servers: []int{index}}
	c.begin(fault)
	defer c.recorder.endFault(fault)
	if c.random.IntN(3) == 0 {
		fault.Fault = history.FaultPaused
		return errors.Join(server.Pause(), c.sleepRandomly(ctx, c.recorder.LockTimeout), server.Resume())
	}
	fault.Fault = history.FaultKilled
	server.Stop()
	return errors.Join(c.sleepRandomly(ctx, c.recorder.LockTimeout/2), server.Restart(ctx))
}

// injectPartition disconnects the first site from server index, and the second site from the other server, for longer than a command retries.
func (c *client) injectPartition(ctx context.Context, index int) error {
	fault := &history.Operation{Kind: history.KindOutage, Fault: history.FaultPartition, Servers: []int{index, 1 - index}}
	c.begin(fault)
	defer c.recorder.endFault(fault)
	first, second := c.recorder.servers[index].(*sftpServer).routes[0], c.recorder.servers[1-index].(*sftpServer).routes[1]
	first.Stop()
	second.Stop()
	return errors.Join(bench.Sleep(ctx, c.recorder.RetryTimeout), c.sleepRandomly(ctx, c.recorder.RetryTimeout), first.Restart(ctx), second.Restart(ctx))
}

// injectPowerLoss discards the unsynced writes of server index, or sometimes of every server.
func (c *client) injectPowerLoss(ctx context.Context, index int) (err error) {
	fault := &history.Operation{Kind: history.KindOutage, Fault: history.FaultPowerLoss, Servers: []int{index}}
	if c.random.IntN(3) == 0 {
		fault.Servers = c.recorder.allServers
	}
	c.begin(fault)
	defer c.recorder.endFault(fault)
	runStep := func(step string, server int) {
		err = errors.Join(err, bench.StartProcess(c.recorder.environment.NewCommand(ctx, c.recorder.PowerCommand, step, c.recorder.getServerRoot(server))).Wait().Err())
	}
	for _, server := range fault.Servers {
		runStep("hold", server)
	}
	err = errors.Join(err, c.sleepRandomly(ctx, c.recorder.LockTimeout/8))
	for _, server := range fault.Servers {
		c.recorder.servers[server].Stop()
		runStep("discard", server)
	}
	for _, server := range fault.Servers {
		err = errors.Join(err, c.recorder.servers[server].Restart(ctx))
	}
	return err
}

// selectLossServer returns the server that loses data next, which is index unless the losses are
// left to heal. They then all hit one server until the heal phase, as the other may have the only copy.
func (r *recorder) selectLossServer(index int) int {
	if r.SelfHeal {
		return int((r.Seed + uint64(r.healCount)) % uint64(len(r.servers)))
	}
	return index
}

func (c *client) injectBitRot(ctx context.Context, index int) error {
	index = c.recorder.selectLossServer(index)
	fault := &history.Operation{Kind: history.KindBitRot, Servers: []int{index}}
	c.begin(fault)
	c.recorder.servers[index].Stop()
	flipped, err := c.flipBits(c.recorder.getServerRoot(index))
	fault.Diagnostics = strings.Join(flipped, " ")
	if err := errors.Join(err, c.recorder.servers[index].Restart(ctx), c.sleepRandomly(ctx, c.recorder.LockTimeout)); err != nil {
		return err
	}
	return c.recoverFromLoss(ctx, fault)
}

// injectDiskLoss replaces a server's directory with, in turn, an empty one, an atomic backup and a
// non-atomic backup.
func (c *client) injectDiskLoss(ctx context.Context, index int) (err error) {
	index = c.recorder.selectLossServer(index)
	server, root := c.recorder.servers[index], c.recorder.getServerRoot(index)
	backup := c.recorder.environment.GetPath("backup")
	fault := &history.Operation{Kind: history.KindOldDisk, Servers: []int{index}}
	switch c.recorder.diskLossCount % 3 {
	case 0:
		fault.Kind = history.KindEmptyDisk
	case 1:
		fault.Fault = history.FaultAtomicBackup
		server.Stop()
		err = errors.Join(c.copyFiles(ctx, root, backup, 0), server.Restart(ctx), c.sleepRandomly(ctx, c.recorder.LockTimeout))
	default:
		fault.Fault = history.FaultNonAtomicBackup
		err = c.copyFiles(ctx, root, backup, 2*c.recorder.LockTimeout)
	}
	if err != nil {
		return err
	}
	c.recorder.diskLossCount++
	if fault.Kind == history.KindOldDisk && c.random.IntN(2) == 0 {
		fault.Diagnostics = announcedRestore
		if err := c.renameStore(backup); err != nil {
			return err
		}
	}
	c.begin(fault)
	server.Stop()
	err = errors.Join(replaceDirectory(ctx, root, backup), server.Restart(ctx), c.sleepRandomly(ctx, c.recorder.LockTimeout/2))
	if err != nil {
		return err
	}
	return c.recoverFromLoss(ctx, fault)
}
