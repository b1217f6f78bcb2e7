package repair

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// maxTailIntervalCount is the number of checkpoint intervals that a step appends between two checkpoints.
const maxTailIntervalCount = 4

// replica is one server during a step.
type replica struct {
	step   *step
	server *remote.Server
	// peer is the other server, or nil if there is none that the step can use.
	peer   *replica
	report *ServerRepair
	// tables is the durable state at summary.
	tables  lengthlog.Tables
	summary lengthlog.Summary
	index   *download.SliceIndex
	scrub   scrubCursor
	// wasStale is set if the server was out of service when the step began.
	wasStale bool
	// isUpgrading is set if the step replaces the format file, after which the server needs a fence.
	isUpgrading bool
	// failsReplay is set if a replay of the whole record has shown a loss that the checkpoint hides.
	failsReplay bool
	// isReadable caches the results of hashSlicesOfCorruptPacks, and of the last call of scrubSlices.
	isReadable map[lengthlog.Slice]bool
	// completeLinks are the links that have passed the closure check. partsWithEntry are the parts whose commit
	// entries the scrub has read.
	completeLinks  recentSet[linkID]
	partsWithEntry recentSet[lengthlog.Slice]
	// isSearchingFor has the parents that finishCheck is looking up. It ends the recursion if uploads depend on each other.
	isSearchingFor map[lengthlog.ID]bool
	// acceptedLossCount is the number of losses in the server's acceptedLossesName file.
	acceptedLossCount int
	// The server's remote.LossListPath has lossList, and the first listedLossCount entries of that of the step.
	lossList        *loss.Set
	listedLossCount int
	// uncopyable has the slices that cannot be the source of a copy: an object has no intact copy, or the upload is
	// incomplete.
	uncopyable map[lengthlog.Slice]bool
	// wrongDeltas has the targets of the deltas that pass their checksums, and have been found not to decode.
	wrongDeltas map[lengthlog.Slice][]object.Hash
	// lostHeads are the heads that the step could not give the server.
	lostHeads map[remote.Head]error
	// storedLostHeads is the content of the file lostHeadsName.
	storedLostHeads []lostHead
	// requestedCommits is the content of the file requestedCommitsName, and unavailableCommits are those that the
	// rebuilds of this step could not write.
	requestedCommits, unavailableCommits []object.Hash
	// lostHeadLinks lead to the slices on this server that were said to hold a lost head of either server.
	lostHeadLinks []remote.Link
}

func (s *step) openReplica(ctx context.Context, server *remote.Server) (r *replica, err error) {
	r = &replica{
		step: s, server: server, report: s.result.getReport(server.URL), summary: server.GetSummary(), wasStale: server.IsStale(),
		isReadable: map[lengthlog.Slice]bool{}, uncopyable: map[lengthlog.Slice]bool{},
		wrongDeltas: map[lengthlog.Slice][]object.Hash{},
		lostHeads:   map[remote.Head]error{}, isSearchingFor: map[lengthlog.ID]bool{},
	}
	server.PinCopyEpoch()
	// The index and the cursor are read first, so that the durable prefix includes their positions.
	if r.index, err = download.OpenSliceIndex(ctx, server); err != nil {
		return nil, err
	}
	if r.scrub, err = readScrubCursor(ctx, server); err != nil {
		return nil, err
	}
	if err := r.readLostHeads(ctx); err != nil {
		return nil, err
	}
	return r, r.refresh(ctx)
}

// refresh reads the server's new entries, and then calls updateTables.
func (r *replica) refresh(ctx context.Context) error {
	if err := r.server.Refresh(ctx); err != nil {
		return err
	}
	return r.updateTables(ctx)
}

// updateTables sets tables and summary to the durable state after the entries read so far. It returns a
// *remote.LossError if another client has begun a repair.
func (r *replica) updateTables(ctx context.Context) (err error) {
	if r.tables, err = r.server.ResolveDurable(ctx); err != nil {
		return err
	}
	if epoch := r.server.GetSummary().Position.Epoch; r.server.IsStale() && epoch != r.summary.Position.Epoch {
		return &remote.LossError{Cause: fmt.Errorf("another repair has started epoch %d", epoch), IsVisibleToAll: true}
	}
	r.summary = r.server.GetDurableSummary()
	return nil
}

// finishWrite follows the commit of new slices. It keeps the checkpoint and the indexes close to the end
// of the record, as nobody else maintains a stale server.
func (r *replica) finishWrite(ctx context.Context) error {
	if err := r.updateTables(ctx); err != nil {
		return err
	}
	if err := r.server.AdvanceCheckpoint(ctx, maxTailIntervalCount*r.server.GetSizes().CheckpointInterval); err != nil {
		return err
	}
	hasExtended, err := r.index.Extend(ctx)
	if err != nil || !hasExtended {
		return err
	}
	return download.MaintainIndex(ctx, r.server, false)
}

// hasIntactPeer reports whether the other server has lost nothing, and so has every saved head (I8).
func (r *replica) hasIntactPeer() bool { return r.peer != nil && !r.peer.wasStale }

// mayLeaveService reports whether the step may set the stale flag of r although clients can use r. Maintenance may if the
// other server is intact, and the repair command unless that is stale.
func (r *replica) mayLeaveService() bool {
	isPeerStale := r.peer != nil && r.peer.server.IsStale()
	return !isPeerStale && (r.step.mode.isCommand() || r.hasIntactPeer())
}

// mayFence reports whether r is in service, and any other server can record its next epoch. That epoch could
// otherwise be chosen again after a loss.
func (r *replica) mayFence() bool {
	return !r.server.IsStale() && (r.peer != nil || r.server.GetFormat().Count == 1)
}

// fence starts an epoch on a server that stays in service, and records it on the other server.
func (r *replica) fence(ctx context.Context) error {
	var peer *remote.Server
	if r.peer != nil {
		peer = r.peer.server
	}
	if err := r.server.Fence(ctx, peer); err != nil {
		return err
	}
	if err := r.updateTables(ctx); err != nil {
		return err
	}
	return r.recordFenceOnPeer(ctx)
}

// recordFenceOnPeer stores the epoch of r, if r is in service, in the other server's length record. Until then only an
// epoch marker, which earlier releases ignore, keeps a repair of r from using that epoch again.
func (r *replica) recordFenceOnPeer(ctx context.Context) error {
	if r.peer == nil || r.server.IsStale() || r.summary.Position.Epoch <= max(r.peer.summary.Peer.Epoch, 1) {
		return nil
	}
	return r.peer.server.AppendPeerPosition(ctx, r.summary.Position)
}

func (r *replica) reportEpochToPeer(ctx context.Context) error {
	if r.peer == nil {
		return nil
	}
	if err := r.peer.server.RecordPeerEpoch(ctx, r.summary.Position); err != nil {
		return fmt.Errorf("%s: %w", r.peer.server.URL, err)
	}
	return r.peer.updateTables(ctx)
}

func (r *replica) rollBackAbandoned(ctx context.Context) error {
	// RollBackAbandoned takes the server's time from the last append, which may precede a long scrub.
	if err := r.server.AppendPeerPosition(ctx, lengthlog.Position{}); err != nil {
		return err
	}
	err := r.server.RollBackAbandoned(ctx, true)
	if err == nil {
		err = r.server.RollBackUndecided(ctx)
	}
	return r.server.FlagLoss(ctx, err)
}
