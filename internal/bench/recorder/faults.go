package recorder

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

// injectServerFaults fails the run's own servers at random until deadline, and leaves them running.
func (r *recorder) injectServerFaults(ctx context.Context, deadline time.Time) error {
	operator := r.newClient(r.environment.Root, r.Name+"-operator")
	random := operator.random
	sleepRandomly := func(mean time.Duration) error {
		return bench.Sleep(ctx, time.Duration((0.1+1.8*random.Float64())*float64(mean)))
	}
	for faultCount := 0; len(r.servers) > 0; faultCount++ {
		if err := sleepRandomly(r.LockTimeout); err != nil || time.Now().After(deadline) {
			return err
		}
		index := random.IntN(len(r.servers))
		server := r.servers[index]
		fault := &history.Operation{Kind: history.KindOutage, Servers: []int{index}}
		if r.DiskLoss && faultCount%3 == 1 {
			fault.Kind = []history.Kind{history.KindEmptyDisk, history.KindOldDisk}[faultCount/3%2]
		} else if r.BitRot && faultCount%3 == 0 {
			fault.Kind = history.KindBitRot
		}
		backup := r.environment.GetPath("backup")
		if fault.Kind == history.KindOldDisk {
			server.Stop()
			if err := errors.Join(os.CopyFS(backup, os.DirFS(server.Root)), server.Restart(ctx), sleepRandomly(r.LockTimeout)); err != nil {
				return err
			}
		}
		operator.begin(fault)
		var err error
		switch {
		case fault.Kind == history.KindBitRot:
			server.Stop()
			flipped, flipErr := operator.flipBits(server.Root)
			fault.Diagnostics = strings.Join(flipped, " ")
			err = errors.Join(flipErr, server.Restart(ctx), sleepRandomly(r.LockTimeout), operator.repairFromClones(ctx))
		case fault.Kind != history.KindOutage:
			server.Stop()
			err = errors.Join(os.MkdirAll(backup, 0o777), os.RemoveAll(server.Root), os.Rename(backup, server.Root), server.Restart(ctx),
				sleepRandomly(r.LockTimeout/2), operator.repair(ctx))
		case random.IntN(3) == 0:
			fault.Fault = history.FaultPaused
			err = errors.Join(server.Pause(), sleepRandomly(r.LockTimeout), server.Resume())
		default:
			fault.Fault = history.FaultKilled
			server.Stop()
			err = errors.Join(sleepRandomly(r.LockTimeout/2), server.Restart(ctx))
		}
		if err != nil {
			return err
		}
		fault.End = time.Now()
		r.writer.Write(fault)
	}
	return nil
}

// repair runs "bkv repair" from a new, empty repository until it succeeds.
func (c *client) repair(ctx context.Context) error {
	if err := errors.Join(os.RemoveAll(c.Directory), c.Init(ctx), c.runLocal(ctx, append([]string{"remote", "add", "origin"}, c.urls...)...)); err != nil {
		return err
	}
	return bench.WaitUntil(ctx, setupTimeout, func() error {
		operation := &history.Operation{Kind: history.KindRepair, Servers: c.allServers}
		defer c.writer.Write(operation)
		return c.execute(operation, c.newJSONCommand(ctx, "repair", "origin")).Err()
	})
}
