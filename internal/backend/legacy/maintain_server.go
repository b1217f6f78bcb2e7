package legacy

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/transport"
)

// sweepPeriod is the mean number of maintenance steps between two listings of all packs.
const sweepPeriod = 16

// errReadOnly means that the server does not let this client write at all.
var errReadOnly = errors.New("maintenance needs write access")

// Scope says how much maintainServer does.
type Scope struct {
	// IsComplete does all the work. Otherwise the index gets about Duration of this client's link.
	IsComplete bool
	Duration   time.Duration
	// OnlyCheckpoint renews a checkpoint that lags by minMissedCount intervals, and does nothing else.
	OnlyCheckpoint bool
	// MayWait permits a wait for the lock timeout, on a server whose file times do not advance.
	MayWait bool
}

// maintainServer writes a checkpoint, rolls back abandoned pushes and extends the object index. The state must
// have been loaded.
func maintainServer(ctx context.Context, server *remote.Server, scope Scope) error {
	// Less growth than this means that another client has just run a step.
	minGrowth := server.GetSizes().CheckpointInterval / 2
	budget := download.NewLinkBudget(server, scope.Duration)
	if scope.IsComplete {
		minGrowth, budget = 0, nil
	} else if scope.OnlyCheckpoint {
		minGrowth = minMissedCount * server.GetSizes().CheckpointInterval
	}
	isCheckpointDue := server.GetTailLength() >= minGrowth
	if scope.OnlyCheckpoint && !isCheckpointDue {
		return nil
	}
	if err := beginWrites(ctx, server); err != nil {
		return err
	}

	// The checkpoint comes first, as every client gains from it.
	var err error
	if scope.OnlyCheckpoint {
		err = loadStateAndCatchUp(ctx, server)
	}
	if isCheckpointDue && err == nil {
		err = server.RenewCheckpoint(ctx)
	}
	// A full disk must not prevent the rollbacks that free space.
	isDiskFull := errors.Is(err, transport.ErrNoSpace)
	if isDiskFull {
		server.RecordFullDisk()
	} else if err != nil || scope.OnlyCheckpoint {
		return err
	}
	if err := server.RollBackAbandoned(ctx, scope.IsComplete || isDiskFull || server.GenerateUint64()%sweepPeriod == 0); err != nil {
		return err
	}
	if err == nil {
		err = server.RestoreReserve(ctx)
	}
	if err == nil {
		err = download.UpdateIndex(ctx, server, minGrowth, budget)
	}
	if scope.MayWait && (err == nil || errors.Is(err, transport.ErrNoSpace)) {
		return errors.Join(server.RollBackUndecided(ctx), err)
	}
	return err
}

// loadStateAndCatchUp reads all buckets, and then extends the durable prefix over the entries that arrived meanwhile.
func loadStateAndCatchUp(ctx context.Context, server *remote.Server) error {
	if _, err := server.ResolveDurablePrefix(ctx, lengthlog.Selection{AllRefs: true, AllPacks: true}); err != nil {
		return err
	}
	return server.ForceBarrier(ctx)
}

// beginWrites makes the loaded records durable (I4).
func beginWrites(ctx context.Context, server *remote.Server) error {
	err := server.ForceProbe(ctx)
	if err == nil {
		err = server.ForceBarrier(ctx)
	}
	if errors.Is(err, transport.ErrRejected) {
		return fmt.Errorf("%w: %w", errReadOnly, err)
	}
	return err
}

// minMissedCount is the number of checkpoint intervals after which a checkpoint is overdue.
const minMissedCount = 3
