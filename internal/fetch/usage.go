package fetch

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// readUsage lists the packs and locks. It writes nothing, so it judges the age of a lock by this
// machine's clock, unless the server's is known to be later. The state must have been loaded.
// If a pack is short, it returns the usage with a *remote.LossError.
func readUsage(ctx context.Context, server *remote.Server) (usage Usage, err error) {
	state, err := server.Resolve(ctx, lengthlog.Selection{AllPacks: true})
	if err != nil {
		return usage, err
	}
	packInfos, now, err := server.ListPackFiles(ctx, true)
	if err != nil {
		return usage, err
	}
	if ownTime := server.GetClientTime(); ownTime.After(now) {
		now = ownTime
	}
	for _, packInfo := range packInfos {
		committed := state.Packs[packInfo.Pack].Lengths
		usage.UncommittedBytes += getExcess(packInfo.Sizes, committed)
		if usage.LockCount += len(packInfo.Locks); now.Sub(packInfo.LastProgress) > server.GetLockTimeout() {
			usage.StaleLockCount += len(packInfo.Locks)
		}
	}
	for _, pack := range state.Packs {
		if pack.Index > 0 {
			usage.PackCount, usage.CommittedBytes = usage.PackCount+1, usage.CommittedBytes+pack.Data+pack.Index
		}
	}
	index, err := download.OpenIndex(ctx, server)
	if err != nil {
		return usage, err
	}
	usage.CheckpointLagBytes = server.GetTailLength()
	usage.IndexLagBytes = max(server.GetSummary().Position.Offset-index.GetCursor().Offset, 0)
	usage.MissingBytes, err = server.CountMissingBytes(ctx, packInfos)
	return usage, err
}

// getExcess returns the number of bytes by which lengths exceed limits.
func getExcess(lengths, limits lengthlog.Lengths) int64 {
	return max(lengths.Data-limits.Data, 0) + max(lengths.Index-limits.Index, 0)
}
