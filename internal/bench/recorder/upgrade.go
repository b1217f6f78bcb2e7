package recorder

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/history"
)

// upgradeKillCount is the number of attempts of upgradeUnderLoad that are killed, each upgradeKillStep later than
// the one before.
const (
	upgradeKillCount = 20
	upgradeKillStep  = 30 * time.Millisecond
)

// upgradeUnderLoad waits for a fifth of the load phase, and then repeats "bkv remote upgrade" until that succeeds or
// deadline has passed.
func (r *recorder) upgradeUnderLoad(ctx context.Context, deadline time.Time) error {
	operator := r.newClient(r.environment.Root, r.generateName())
	operator.BKVPath = r.environment.BKVPath
	if err := operator.initWithRemote(ctx); err != nil {
		return err
	}
	if err := bench.Sleep(ctx, r.Duration/5); err != nil {
		return err
	}
	transientCodes := []int{bench.ExitPartial, bench.ExitUnreachable}
	if r.DiskLoss || r.BitRot {
		transientCodes = append(transientCodes, bench.ExitCorrupt)
	}
	operation := &history.Operation{Kind: history.KindUpgrade, Servers: r.allServers}
	operator.begin(operation)
	defer r.endFault(operation)
	for attemptCount := 1; !r.isUpgraded.Load() && time.Now().Before(deadline) && ctx.Err() == nil; attemptCount++ {
		process := bench.StartProcess(operator.NewCommand(ctx, "remote", "upgrade"))
		isKilled := attemptCount <= upgradeKillCount &&
			bench.Sleep(ctx, time.Duration(attemptCount)*upgradeKillStep) == nil && process.Kill() == nil
		result := process.Wait()
		if result.ExitCode == bench.ExitOK {
			r.isUpgraded.Store(true)
			r.environment.Printf("upgrade: attempt %d succeeded in %s\n", attemptCount, result.GetDuration().Round(time.Millisecond))
		} else if !isKilled && !slices.Contains(transientCodes, result.ExitCode) {
			return fmt.Errorf("upgrade: %w", result.Err())
		}
	}
	return nil
}
