package heal

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// returnProgress is the file from which a step continues a return to service. It is on the stale member, so a restore removes it too.
// It is stored after each batch, as a step may yield to a transfer at any time. Without it, the return begins again.
type returnProgress struct {
	// SnapshotID is that of step 1. Epoch is the member's, which lasts until it returns or is admitted again.
	SnapshotID, Epoch codec.ID
	// HashReason says why any file of the member may differ from what was written, and is otherwise empty. Only it, a full repair, or a
	// lost slice that the scrub has stored makes a return hash the whole store. It lasts for the epoch.
	HashReason string
	// PreparedRef, if not nil, is the last ref that prepareStale has completed.
	PreparedRef *commitlog.RefID
	IsPrepared  bool
	returnComparison
	returnHash

	isHashed bool
}

// returnFileName is outside the derived files, since the file decides what is checked before a member returns.
const returnFileName = "../return"

// The batches of prepareStale double from their limit divided by firstBatchDivisor, so that a slow link completes one.
const firstBatchDivisor = 8

// The values of returnProgress.HashReason.
const (
	reasonSeeded      = "the directory was seeded by a file copy"
	reasonSyncFailure = "an fsync has failed"
	reasonNoPeer      = "no member is intact"
	reasonLostSlice   = "a move reaches a slice without an intact copy"
)

// store writes p, unless m is in service.
func (p *returnProgress) store(ctx context.Context, m *replica.Member) error {
	if !isStale(m) {
		return nil
	}
	return writeDerivedFile(ctx, m, returnFileName, p)
}

// hasKeptIdentity reports whether a request from before the loss can still reach m. After a restore under a new name, each one fails.
func hasKeptIdentity(m *replica.Member) bool {
	return m.GetMembership().StaleReasons != commitlog.StaleAdmission
}

// prepareMember returns the refs of m with moves that reach a lost slice. It looks at all of them if it hashes m, and otherwise at
// those of a stale member that the other one lacks.
func (t *task) prepareMember(ctx context.Context, m *replica.Member, snapshotID codec.ID, progress *returnProgress) (broken []brokenRef, err error) {
	if isStale(m) {
		if *progress, err = readDerivedFile[returnProgress](ctx, m, returnFileName); err != nil {
			return nil, err
		}
		if epoch := m.GetMembership().Epoch; progress.Epoch != epoch {
			*progress = returnProgress{SnapshotID: snapshotID, Epoch: epoch}
		} else if progress.SnapshotID != snapshotID {
			*progress = returnProgress{SnapshotID: snapshotID, Epoch: epoch, HashReason: progress.HashReason}
		} else if t.duration == 0 { // The member may have lost more since a step has compared it.
			progress.returnComparison = returnComparison{}
		}
	}
	if err := errors.Join(m.Files.RestoreFormat(ctx), m.RestoreLayout(ctx)); err != nil {
		return nil, err
	}
	c, err := t.getCopier(ctx, m)
	if err == nil && m.GetMembership().StaleReasons&commitlog.StaleAdmission != 0 {
		err = m.Files.RestoreReserve(ctx) // A fill must leave room for the snapshots.
	}
	if err == nil && isStale(m) {
		err = c.Absent.Sync(ctx, m)
	}
	if err == nil {
		err = copyAbsent(ctx, m, c)
	}
	wasPrepared := progress.IsPrepared || progress.PreparedRef != nil
	if err == nil && (isStale(m) || t.isRestoredInPlace) && !progress.IsPrepared {
		broken, err = t.prepareStale(ctx, m, c, progress)
	}
	if err == nil && progress.HadPacks {
		c.HashesFound = true
	}
	if err == nil && t.isSingleWithLoss(m) && progress.HashReason == "" && t.request.Mode != backend.RepairFull {
		var mayLack bool
		if mayLack, err = t.mayLackSlice(ctx, m, c, progress); mayLack && err == nil {
			progress.HashReason = reasonNoPeer
			err = progress.store(ctx, m)
		}
	}
	var pass scrubProgress // A quick repair must not succeed while a slice is known to be lost.
	lacksPack := false
	if err == nil && t.isChecked != nil && t.request.Mode != backend.RepairFull {
		if pass, err = readScrubProgress(ctx, m); err == nil && !pass.hasLosses() && progress.HashReason == "" {
			lacksPack, err = t.lacksPack(ctx, m)
		}
	}
	if err != nil || (progress.HashReason == "" && t.request.Mode != backend.RepairFull && !pass.hasLosses() && !lacksPack) {
		return broken, err
	}
	// The member can lose files after the pass of an earlier step, which only the listings then show.
	progress.isHashed = !wasPrepared || t.request.Mode == backend.RepairFull
	return t.hashMember(ctx, m)
}

// prepareStale keeps the requests from before the loss from changing m, and checks the heads that only m has. A bounded step does that
// for one batch of refs after the other, and stores its position up to the first that is broken.
func (t *task) prepareStale(ctx context.Context, m *replica.Member, c *catchup.Copier, progress *returnProgress) (broken []brokenRef, _ error) {
	sizes, err := listRecordSizes(ctx, m)
	refs, origin, peer := sortRefs(sizes), replica.OriginOwn, getSource(m)
	if err == nil && progress.PreparedRef != nil {
		refs = slices.DeleteFunc(refs, func(ref commitlog.RefID) bool { return ref.Compare(*progress.PreparedRef) <= 0 })
	} else if err == nil {
		var names []string
		names, err = m.Files.GetPacks().ListDirectoryNames(ctx)
		progress.returnComparison, progress.returnHash = returnComparison{}, returnHash{HadPacks: len(names) > 0}
		if err == nil {
			err = m.CancelLostNotes(ctx)
		}
	}
	reasons := m.GetMembership().StaleReasons
	if err == nil && peer != nil && reasons&commitlog.StaleAdmission != 0 {
		origin, err = m.ReadOrigin(ctx, peer)
	}
	isPeerTrusted := peer != nil && !isStale(peer)
	if err == nil && peer != nil && !isPeerTrusted && progress.HashReason == "" && reasons|peer.GetMembership().StaleReasons == commitlog.StaleLoss {
		isPeerTrusted, err = t.hasInventoryOnEither(ctx, m, sizes)
	}
	switch {
	case err != nil:
		return nil, err
	case origin == replica.OriginPeer:
		progress.HashReason = reasonSeeded
	case reasons&commitlog.StaleSyncFailure != 0:
		progress.HashReason = reasonSyncFailure
	case (!isPeerTrusted && !t.isSingleWithLoss(m)) || t.isRestoredInPlace:
		progress.HashReason = reasonNoPeer
	}
	isExpired, batchSize, maxBatchSize := t.startReturnTimer(), len(refs), len(refs)
	if t.duration > 0 {
		maxBatchSize = cmp.Or(t.session.GetSizes().PreparedRefCount, replica.MaxParallelCount)
		c.ShouldStop, batchSize = isExpired, min(max(maxBatchSize/firstBatchDivisor, 2), maxBatchSize)
		defer func() { c.ShouldStop = nil }()
	}
	for getMaxBatchSize := t.newBatchSizer(maxBatchSize); ; batchSize *= 2 {
		batchSize = min(batchSize, getMaxBatchSize())
		batch := refs[:min(batchSize, len(refs))]
		found, err := t.prepareRecords(ctx, m, c, batch, origin, progress)
		if err != nil {
			return nil, err
		}
		if refs, broken = refs[len(batch):], append(broken, found...); len(broken) > 0 {
			c.ShouldStop = nil // Only this task can settle them.
		} else if progress.IsPrepared = len(refs) == 0; progress.IsPrepared {
			progress.PreparedRef = nil
		} else {
			progress.PreparedRef = &batch[len(batch)-1]
		}
		if err := progress.store(ctx, m); err != nil || len(refs) == 0 {
			return broken, err
		} else if len(broken) == 0 && isExpired() {
			return nil, catchup.ErrStopped
		}
	}
}

// prepareRecords is prepareStale for refs.
func (t *task) prepareRecords(ctx context.Context, m *replica.Member, c *catchup.Copier, refs []commitlog.RefID, origin replica.Origin, progress *returnProgress,
) (broken []brokenRef, _ error) {
	if hasKeptIdentity(m) && isStale(m) {
		if err := m.FenceRecords(ctx, refs); err != nil {
			return nil, err
		}
	}
	records, err := readRecords(ctx, m, refs)
	for _, record := range records {
		progress.NewestOrder = max(progress.NewestOrder, record.GetMove().Order)
		// Without the record "state", only an entry with the other member's epoch shows a file copy.
		if origin == replica.OriginUnknown && record.Epoch == m.GetPeer().GetMembership().Epoch {
			progress.HashReason = reasonSeeded
		}
	}
	var rewritten catchup.Closure
	if err == nil && hasKeptIdentity(m) {
		rewritten, err = rewriteLastUploads(ctx, m, c, records)
	}
	if err == nil && progress.HashReason == "" && !t.isSingleWithLoss(m) {
		broken, err = t.findBroken(ctx, m, records, getSource(m), t.newRewritingVisitor(m, c))
	}
	// findBroken trusts a move that the other member has too, but both may have lost its upload before the entries arrived.
	if slices.ContainsFunc(records, func(record replica.Record) bool {
		address := record.GetMove().Slice
		return !rewritten.IsComplete(address) && !t.broken[m][address]
	}) {
		progress.HashReason = cmp.Or(progress.HashReason, reasonLostSlice)
	}
	return broken, err
}

// rewriteLastUploads writes the slices of the last moves of records again. After a rollback in place, a paused entry may have arrived
// whose upload is unsynced, or awaits a late truncate. A push checks the witness after its entry, so such an entry has no confirmation.
// The parts of a confirmed or converted upload, which can be most of the store, therefore stay.
func rewriteLastUploads(ctx context.Context, m *replica.Member, c *catchup.Copier, records []replica.Record) (catchup.Closure, error) {
	var roots []slice.Link
	isSettled := map[slice.Address]bool{}
	for _, record := range records {
		move := record.GetMove()
		roots = append(roots, slice.Link{Address: move.Slice})
		isSettled[move.Slice] = isSettled[move.Slice] || record.IsConfirmed || move.Kind == commitlog.MoveUpgrade
	}
	return catchup.Walk{
		SelectLinks: func(ctx context.Context, links []slice.Link) ([]slice.Link, error) {
			return catchup.SelectUnproven(ctx, m, c.Absent, links)
		},
		Visit: func(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
			headers, err := c.CopySlices(ctx, addresses)
			for index := range headers {
				if isSettled[addresses[index]] && headers[index] != nil {
					headers[index] = &slice.Header{}
				}
			}
			return headers, err
		},
	}.Run(ctx, roots)
}
