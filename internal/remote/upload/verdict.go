package upload

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// PackContents is what the packs must contain for an entry or a head to count as saved.
type PackContents struct {
	// Epoch is the epoch in which the entry took effect, or in which the head was read.
	Epoch int64
	// Lengths and samples are of durably committed slices.
	Lengths remote.PackLengths
	samples []remote.Sample
	// Uploads are earlier uploads on which those slices may depend.
	Uploads []remote.OwnUpload
	// ReadBack is required with Uploads.
	ReadBack ReadBack
	// isForReuse is set before a new slice is linked to Uploads. Every table is then read, and no copy counts.
	isForReuse bool
}

// Verdict is the result of ConfirmPacks.
type Verdict int

// The verdicts. Each but VerdictSaved comes with an error.
const (
	// VerdictUnknown means that a request has failed, or that a repair has overlapped the check.
	VerdictUnknown Verdict = iota
	// VerdictLost means that a pack is short, or has other bytes. The error is a *remote.LossError.
	VerdictLost
	// VerdictSaved means that the packs have the expected contents.
	VerdictSaved
)

// ConfirmPacks decides whether server has expected. It is the only source of VerdictSaved, without which no push
// succeeds (I8). It uses the replies of reads if that was started with the same contents, and otherwise restarts it.
func ConfirmPacks(ctx context.Context, server *remote.Server, expected PackContents, reads *PackReads) (Verdict, error) {
	if !maps.Equal(reads.lengths, expected.getAllLengths()) || !slices.Equal(reads.samples, expected.listAllSamples()) {
		StartPackReads(ctx, server, reads, expected)
	}
	if err := reads.task.Wait(ctx); err != nil {
		return VerdictUnknown, err
	}
	committed, corruptUploads, err := selectCommitted(ctx, server, expected, reads)
	if err != nil {
		return VerdictUnknown, err
	}
	reliesOnMarker, err := server.CompareSizes(ctx, committed, reads.sizes)
	switch err = cmp.Or(err, reads.mismatched.checkSamples(expected.samples)); {
	case err != nil || len(corruptUploads) == 0:
	case expected.isForReuse:
		err = reads.mismatched.checkSamples(corruptUploads[0].ListSamples(true))
	default:
		err = expected.ReadBack.requireReadable(ctx, corruptUploads, reads.mismatched)
	}
	if remote.IsLoss(err) {
		return VerdictLost, err
	} else if err != nil {
		return VerdictUnknown, err
	}

	// A repair starts an epoch, writes its markers, and only then restores the content. So a marker or a copy counts only
	// if the epoch is still the expected one after it has been read.
	if reliesOnMarker || len(corruptUploads) > 0 {
		if err := server.Refresh(ctx); err != nil {
			return VerdictUnknown, err
		}
		if server.GetSummary().Position.Epoch != expected.Epoch {
			return VerdictUnknown, remote.ErrPackSealed
		}
	}
	return VerdictSaved, nil
}

// selectCommitted returns the lengths that expected requires, and those of its uploads that have a mismatched sample. It
// omits what the length record has not committed: no ref can depend on that, and a rollback may have removed it.
func selectCommitted(
	ctx context.Context, server *remote.Server, expected PackContents, reads *PackReads,
) (lengths remote.PackLengths, corruptUploads []remote.OwnUpload, err error) {
	lengths = expected.getAllLengths()
	isIntact := len(reads.mismatched) == 0
	for id := range lengths {
		isIntact = isIntact && reads.sizes[id].Covers(lengths[id])
	}
	if isIntact || len(expected.Uploads) == 0 {
		return lengths, nil, nil
	}
	state, err := server.Resolve(ctx, lengthlog.Selection{AllPacks: true})
	if err != nil {
		return nil, nil, err
	}
	for id := range lengths {
		lengths[id] = remote.LimitLengths(lengths[id], state.Packs[id].Lengths)
	}
	lengths.AddLengths(expected.Lengths)
	for _, upload := range expected.Uploads {
		last := upload.GetLastSlice()
		isCommitted := state.Packs[last.Pack].Covers(last.GetLengths())
		isRepaired := upload.LossEpoch != 0 && upload.LossEpoch < expected.Epoch
		if isCommitted && !isRepaired && reads.mismatched.checkSamples(upload.ListSamples(expected.isForReuse)) != nil {
			corruptUploads = append(corruptUploads, upload)
		}
	}
	return lengths, corruptUploads, nil
}

// requireReadable returns a *remote.LossError unless the server returns every object of the commits of corruptUploads.
func (r ReadBack) requireReadable(ctx context.Context, corruptUploads []remote.OwnUpload, mismatched mismatchSet) error {
	// The commits of an upload of an earlier release are unknown.
	if index := slices.IndexFunc(corruptUploads, func(upload remote.OwnUpload) bool { return upload.Bases == nil }); index >= 0 {
		return mismatched.checkSamples(corruptUploads[index].ListSamples(false))
	}
	commits, err := r.listCommits(ctx, listRanges(corruptUploads), func(object.Hash) bool { return false })
	if err != nil {
		return err
	}
	check, err := r.newObjectCheck(ctx, nil)
	if err != nil {
		return err
	}
	if unreadable, err := check.listUnreadableIn(ctx, commits, nil); err != nil || len(unreadable) > 0 {
		return cmp.Or(err, mismatched.checkSamples(corruptUploads[0].ListSamples(false)))
	}
	r.Server.State.RecordVerified(commits)
	return nil
}
