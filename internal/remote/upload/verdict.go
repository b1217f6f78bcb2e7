package upload

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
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
		err = requireCopies(ctx, server, corruptUploads, reads.mismatched)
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

// requireCopies returns a *remote.LossError unless readers find the objects of each of corruptUploads elsewhere: in a
// replacement of each corrupt slice, or in another upload of its head.
func requireCopies(ctx context.Context, server *remote.Server, corruptUploads []remote.OwnUpload, mismatched mismatchSet) error {
	var keys []lengthlog.ID
	search := copySearch{server: server, losses: map[lengthlog.Slice]error{}, results: map[lengthlog.ID]bool{}}
	for _, upload := range corruptUploads {
		keys = append(keys, remote.GetCommitID(upload.Head))
		for _, slice := range upload.Slices {
			if loss := mismatched.checkSamples(slice.ListSamples(false)); loss != nil {
				keys, search.losses[slice.Slice] = append(keys, remote.GetSliceID(slice.Slice)), loss
			}
		}
	}
	var err error
	if search.slicesByKey, err = download.FindCommittedSlices(ctx, server, keys); err != nil {
		return err
	}
	maps.DeleteFunc(search.losses, func(slice lengthlog.Slice, _ error) bool {
		return len(search.slicesByKey[remote.GetSliceID(slice)]) > 0
	})
	for _, upload := range corruptUploads {
		var loss error
		for _, slice := range upload.Slices {
			loss = cmp.Or(loss, search.losses[slice.Slice])
		}
		if loss == nil {
			continue
		}
		if found, err := search.hasCopy(ctx, remote.GetCommitID(upload.Head)); !found {
			return cmp.Or(err, loss)
		}
	}
	return nil
}

// copySearch looks for uploads that need no lost slice.
type copySearch struct {
	server *remote.Server
	// losses has the error of each corrupt slice that has no replacement.
	losses map[lengthlog.Slice]error
	// slicesByKey has the entries of the slice index that were read in advance.
	slicesByKey map[lengthlog.ID][]lengthlog.Slice
	// results has the result of hasCopy for each commit. It is false during the call, which ends a cycle of links.
	results map[lengthlog.ID]bool
}

// hasCopy reports whether some upload holds commit, and needs no lost slice. A link to a lost slice is harmless if the
// commit that it names has a copy too. A link to a part, as in a resumed upload, names none.
func (c copySearch) hasCopy(ctx context.Context, commit lengthlog.ID) (found bool, err error) {
	if result, isVisited := c.results[commit]; isVisited || commit.IsZero() {
		return result, nil
	}
	c.results[commit] = false
	slicesByKey := c.slicesByKey
	if len(slicesByKey[commit]) == 0 {
		if slicesByKey, err = download.FindCommittedSlices(ctx, c.server, []lengthlog.ID{commit}); err != nil {
			return false, err
		}
	}
	isLost := func(slice lengthlog.Slice) bool { return c.losses[slice] != nil }
	headers, err := c.server.ReadHeaders(ctx, slices.DeleteFunc(slices.Clone(slicesByKey[commit]), isLost))
	if err != nil {
		return false, err
	}
	isBroken := func(link remote.Link) bool {
		if !isLost(link.Slice) {
			return false
		}
		hasCopy, searchErr := c.hasCopy(ctx, link.Commit)
		err = cmp.Or(err, searchErr)
		return !hasCopy
	}
	c.results[commit] = slices.ContainsFunc(headers, func(header *remote.Header) bool {
		return header != nil && !slices.ContainsFunc(header.Dependencies, isBroken)
	})
	return c.results[commit], err
}
