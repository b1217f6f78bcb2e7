package heal

import (
	"context"
	"encoding/json"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transport"
)

// Each batch of a pass replaces the file of the scrub, so a step that overlaps a repair can undo what that has written. A second file is
// therefore written only by a client that has changed the lost slices, and each reader combines the two.

// lostFileName is that copy of scrubProgress. It is outside the derived files, so that their deletion hides no lost slice from the status.
const lostFileName = "../lost-slices"

// hasLosses reports whether this pass or the previous one has found a slice without an intact copy.
func (p *scrubProgress) hasLosses() bool { return p.LostCount > 0 || p.LastLostCount > 0 }

// listLost returns the lost slices of both passes.
func (p *scrubProgress) listLost() []slice.Address {
	return sliceutil.RemoveDuplicates(slices.Concat(p.Lost, p.LastLost))
}

// computeLossDigest returns a digest of what p says about the lost slices, or zero without any.
func (p *scrubProgress) computeLossDigest() codec.ID {
	if !p.hasLosses() {
		return codec.ID{}
	}
	encoded, _ := json.Marshal([]any{p.Epoch, p.IsInService, p.NeedsRetry, p.LostCount, p.LastLostCount, // no field can fail
		append([]slice.Address{}, p.Lost...), append([]slice.Address{}, p.LastLost...)})
	return codec.ComputeDigest(encoded)
}

// write stores p, and its copy if the lost slices have changed.
func (p *scrubProgress) write(ctx context.Context, m *replica.Member) error {
	p.IsInService, p.HasLostFile = !isStale(m), true
	if digest := p.computeLossDigest(); digest != p.storedDigest {
		err := writeCheckedFile(ctx, m, lostFileName, p)
		if p.HasLostFile = err == nil; p.HasLostFile {
			p.storedDigest = digest
		} else if failure.Ignore(failure.Ignore(err, transport.ErrNoSpace), errTooLarge) != nil {
			return err
		}
	}
	return writeDerivedFile(ctx, m, scrubFileName, p)
}

func readScrubProgress(ctx context.Context, m *replica.Member) (progress scrubProgress, _ error) {
	var copied scrubProgress
	var group errgroup.Group
	group.Go(func() (err error) {
		copied, err = readDerivedFile[scrubProgress](ctx, m, lostFileName)
		return err
	})
	group.Go(func() (err error) {
		progress, err = readDerivedFile[scrubProgress](ctx, m, scrubFileName)
		return err
	})
	err, storedDigest := group.Wait(), copied.computeLossDigest()
	usesCopy := progress.HasLostFile && !copied.Epoch.IsZero()
	if progress.Epoch.IsZero() {
		progress = copied
	}
	if progress = progress.adaptToEpoch(m); usesCopy {
		// The position of a pass is valid only with all that it has found, so Lost only grows.
		copied = copied.adaptToEpoch(m)
		for _, address := range copied.Lost {
			progress.addLost(address)
		}
		progress.LastLost, progress.LastLostCount = copied.LastLost, copied.LastLostCount
		progress.NeedsRetry = progress.NeedsRetry || copied.NeedsRetry || progress.LostCount > copied.LostCount
		progress.updateLastLost()
	}
	progress.storedDigest = storedDigest
	return progress, err
}

// adaptToEpoch returns what counts of p, an untrusted file, in the current epoch of m.
func (p scrubProgress) adaptToEpoch(m *replica.Member) scrubProgress {
	next := scrubProgress{Epoch: m.GetMembership().Epoch}
	if !p.hasWellFormedAddresses() || slices.ContainsFunc(p.LastLost, isMalformedAddress) {
		return next
	} else if p.updateLastLost(); p.Epoch == next.Epoch {
		return p
	} else if !isStale(m) && p.IsInService {
		next.Lost, next.LostCount, next.NeedsRetry = p.Lost, p.LostCount, p.NeedsRetry
		next.LastLost, next.LastLostCount = p.LastLost, p.LastLostCount
		next.keepLost()
	}
	return next
}

// updateLastLost makes the lost slices those of the previous pass, if that has ended. The listings can add some between two passes.
func (p *scrubProgress) updateLastLost() {
	if !p.IsHashing && !p.HashStart.IsZero() {
		p.LastLost, p.LastLostCount = slices.Clone(p.Lost), p.LostCount
	}
}

// keepLost adds the lost slices to those of the previous pass. It precedes a new pass or a retry, which may be interrupted before them.
func (p *scrubProgress) keepLost() {
	unlistedCount := max(p.LostCount-len(p.Lost), p.LastLostCount-len(p.LastLost), 0)
	p.LastLost = p.listLost()
	p.LastLostCount = len(p.LastLost) + unlistedCount
}

// removeLastLost ends the previous pass's report of address, which is intact.
func (p *scrubProgress) removeLastLost(address slice.Address) {
	if index := slices.Index(p.LastLost, address); index >= 0 {
		p.LastLost, p.LastLostCount = slices.Delete(p.LastLost, index, index+1), p.LastLostCount-1
	}
}

// retryReported is retryLost, also for those of the previous pass that absent does not list.
func (p *scrubProgress) retryReported(absent *catchup.Absent) {
	earlier := slices.DeleteFunc(slices.Clone(p.LastLost), func(address slice.Address) bool {
		return absent.HasSlice(address) || slices.Contains(p.Lost, address) || slices.Contains(p.Pending, address)
	})
	p.retryLost()
	p.Pending, p.IsHashing, p.NeedsRetry = append(p.Pending, earlier...), p.IsHashing || len(earlier) > 0, false
}
