package fetch

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// maxListingHistorySize bounds the bytes of history that a listing reads to find merged recovered branches.
const maxListingHistorySize = 1 << 20

// ListRefs implements backend.Fetcher.
func (c Client) ListRefs(ctx context.Context, patterns backend.Patterns) (refs []backend.Ref, err error) {
	err = c.readRefs(ctx, patterns, func(ctx context.Context, r *reading) error {
		compared, err := r.compareHeads(ctx, nil)
		if err != nil {
			return err
		}
		for _, head := range compared.missing {
			for _, m := range r.ListUsable() {
				m.Files.Warnf("%q no longer has commit %s; run `bkv fetch` to push it back", head.Name, head.Commit)
			}
		}
		refs, err = r.omitMergedRecoveredRefs(ctx, compared.refs)
		return err
	})
	return refs, err
}

// omitMergedRecoveredRefs returns listing without each branch recovered/BRANCH-HASH that BRANCH contains, unless the patterns name it.
// A branch stays if the history that shows this is corrupt or too long. An outage is an error, since it must not change the listing.
func (r *reading) omitMergedRecoveredRefs(ctx context.Context, listing []backend.Ref) ([]backend.Ref, error) {
	originals, all := map[string]backend.Ref{}, backend.FetchResult{Refs: listing}
	var names []string
	var minGeneration int64
	for _, ref := range listing {
		branch, isRecovered := backend.GetOriginalBranch(strings.TrimPrefix(ref.Name, backend.BranchPrefix), ref.Head)
		if original := all.GetRef(backend.BranchPrefix + branch); isRecovered && !original.Head.IsZero() && !slices.Contains(r.patterns, ref.Name) {
			generation := r.listHeads(r.ListUsable(), []string{ref.Name})[0].Generation
			if len(originals) == 0 || generation < minGeneration {
				minGeneration = generation
			}
			originals[ref.Name], names = original, append(names, original.Name, ref.Name)
		}
	}
	if len(originals) == 0 {
		return listing, nil
	}
	isPartial := len(r.ListUsable()) < len(r.Members)
	d := download.NewDownloader(r.Session, r.history.overlay, download.Options{IsQuiet: true, IsOperation: isPartial})
	var readErr error
	recordError := func(err error) {
		// For corrupt bytes, a reader returns the error of a server that had failed before. With IsOperation, a new failure leaves none usable.
		isEarlierOutage := errors.Is(err, failure.ErrUnreachable) && isPartial && len(r.ListUsable()) > 0
		if readErr == nil && !isEarlierOutage && !errors.Is(err, failure.ErrCorrupt) && !errors.Is(err, object.ErrMissing) {
			readErr = err
		}
	}
	fetchCommits := func(passesCached bool) bool {
		limits := download.CommitLimits{MinGeneration: minGeneration, Size: maxListingHistorySize, PassesCached: passesCached}
		isWithinLimit, err := d.FetchCommits(ctx, r.listHeads(r.ListUsable(), names), limits)
		recordError(err)
		return isWithinLimit
	}
	// The first walk ends at a cached commit, which can lack its parents. After the second, only parents below minGeneration are missing.
	isWithinLimit := fetchCommits(false)
	hasRecentHistory := sync.OnceValue(func() bool { return isWithinLimit && fetchCommits(true) })
	local, remote := r.history.getGraphs()
	listing = slices.DeleteFunc(listing, func(ref backend.Ref) bool {
		original, isRecovered := originals[ref.Name]
		if !isRecovered {
			return false
		}
		isAncestor, err := local.IsAncestor(ctx, ref.Head, original.Head)
		if err != nil && hasRecentHistory() {
			isAncestor, err = remote.IsAncestor(ctx, ref.Head, original.Head)
			recordError(err)
		}
		return err == nil && isAncestor
	})
	if readErr != nil {
		return nil, readErr
	}
	return listing, nil
}
