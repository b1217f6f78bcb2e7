package mirror

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

// repairTarget is the repair of one server.
type repairTarget struct {
	*repair
	*auditedMember
	report *ServerRepair
	// inventory exists during restore, unless the repair is quick.
	inventory *inventory
	// checksSlices is set unless only the heads have to be compared.
	checksSlices bool
	// hasNewEpoch is set once the repair has started or continued an epoch.
	hasNewEpoch bool
	// unrestored are the heads that the last catch-up could not give the server, and gaps the objects
	// that its heads lack.
	unrestored, gaps []remote.Problem
	// failures holds the cause for each head whose closure could not be copied.
	failures map[object.Hash]error
}

func (t *repairTarget) getPeerAudit() *remote.Audit {
	if t.peer == nil {
		return nil
	}
	return t.peer.Audit
}

// begin marks a server that has lost data, before any long step.
func (t *repairTarget) begin(ctx context.Context) error {
	if t.Loss == nil {
		return t.Update(ctx)
	}
	t.hasNewEpoch, t.report.IsInService = true, false
	return t.StartEpoch(ctx, t.getPeerAudit())
}

// restore gives the server every head with its closure, and then clears its mark.
func (t *repairTarget) restore(ctx context.Context) error {
	t.DistrustLateSlices(t.getPeerAudit())
	shortFiles, err := t.ListShortFiles(ctx)
	if err != nil {
		return err
	}
	t.checksSlices = !t.request.IsQuick || t.Loss != nil || len(shortFiles) > 0
	if !t.request.IsQuick {
		if t.inventory, err = openInventory(t.request.TemporaryDirectory); err != nil {
			return err
		}
		defer t.inventory.remove()
	}
	t.OnRecord = t.addRecord
	if t.checksSlices {
		if err := t.replaceDamaged(ctx); err != nil {
			return err
		}
	}
	// The second pass copies what was pushed during the first, which may have taken hours.
	for range 2 {
		if err := t.retireBrokenSlices(ctx); err != nil {
			return err
		}
		if err := t.catchUp(ctx); err != nil {
			return err
		}
	}
	if t.inventory != nil {
		if err := t.fillClosures(ctx); err != nil {
			return err
		}
	}
	if t.Loss != nil && len(t.unrestored) > 0 && !t.request.AcceptsLoss {
		return nil
	}
	if err := t.AcceptShortPacks(ctx); err != nil || !t.hasNewEpoch {
		return err
	}
	if err := t.ClearMark(ctx, t.getPeerAudit()); err != nil {
		return err
	}
	t.report.IsInService = true
	return t.catchUp(ctx)
}

func (t *repairTarget) addRecord(hash object.Hash, record []byte) error {
	if pack.GetRecordKind(record) == object.KindCommit {
		if err := pack.CopyRecord(t.commits, record); err != nil {
			return err
		}
	}
	if t.inventory == nil {
		return nil
	}
	return t.inventory.addRecord(hash, record)
}

// scan checks the slices that have not been checked yet, unless the repair is quick.
func (t *repairTarget) scan(ctx context.Context) error {
	if err := t.LoadGraph(ctx); err != nil || t.inventory == nil {
		return err
	}
	_, byteCount, err := t.Scan(ctx)
	t.report.CheckedBytes += byteCount
	return err
}

func (t *repairTarget) replaceDamaged(ctx context.Context) error {
	if err := t.scan(ctx); err != nil {
		return err
	}
	count, err := t.ReplaceDamaged(ctx, t.objects)
	t.report.ReplacedCount += count
	return err
}

// retireBrokenSlices starts an epoch if clients might link to slices that are broken for good. It does
// not take the last server of a pair out of service for that.
func (t *repairTarget) retireBrokenSlices(ctx context.Context) error {
	if !t.checksSlices || t.hasNewEpoch || (t.GetFormat().Count == 2 && (t.peer == nil || t.peer.IsMarked())) {
		return nil
	}
	if err := t.LoadGraph(ctx); err != nil || !t.HasBrokenSlices() {
		return err
	}
	t.hasNewEpoch, t.report.IsInService = true, false
	return t.StartEpoch(ctx, t.getPeerAudit())
}

// fillClosures adds the objects that the heads need and that no intact slice has. An added node can
// reveal further gaps.
func (t *repairTarget) fillClosures(ctx context.Context) (err error) {
	for isTried := map[object.Hash]bool{}; ; {
		if err := t.scan(ctx); err != nil {
			return err
		}
		if t.gaps, _, err = t.inventory.checkClosures(ctx, t.listHeads()); err != nil {
			return err
		}
		var hashes []object.Hash
		for _, gap := range t.gaps {
			if found, _ := t.inventory.Has(gap.Object); !found && !isTried[gap.Object] {
				isTried[gap.Object], hashes = true, append(hashes, gap.Object)
			}
		}
		if len(hashes) == 0 {
			return nil
		}
		unavailable, err := t.SendObjects(ctx, t.objects, hashes)
		if t.report.ReplacedCount += len(hashes) - len(unavailable); err != nil || len(unavailable) == len(hashes) {
			return err
		}
	}
}

// finish reports what remains, and does the upkeep of a server that is in service. Uncommitted bytes
// of any other stay, since they may be all that is left of a saved push.
func (t *repairTarget) finish(ctx context.Context) error {
	if t.request.AcceptsLoss {
		for _, problem := range t.unrestored {
			t.Warnf("given up: %s", problem.Message)
		}
		t.unrestored = nil
	}
	if t.checksSlices {
		if err := t.LoadGraph(ctx); err != nil {
			return err
		}
		t.result.Problems = append(t.result.Problems, t.listProblems(t.gaps)...)
	}
	for _, problem := range slices.Backward(t.unrestored) {
		t.result.Problems = slices.Insert(t.result.Problems, 0, Problem{t.URL, problem})
	}
	switch {
	case !t.report.IsInService:
		return nil
	case t.request.IsQuick && !t.hasNewEpoch:
		if err := t.Update(ctx); err != nil {
			return err
		}
		if err := t.RollBackAbandoned(ctx, true); err != nil {
			return err
		}
		return t.Audit.Maintain(ctx, false)
	}
	return t.Audit.Maintain(ctx, true)
}
