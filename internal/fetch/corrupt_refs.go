package fetch

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// hasCorruptObject reports whether m has failed on a corrupt or missing object.
func hasCorruptObject(m *mirror.Member) bool {
	return errors.Is(m.GetError(), failure.ErrCorrupt) && !remote.IsLoss(m.GetError())
}

// diagnoseFetchFailure returns the error of a fetch of refs that has left no server usable.
func diagnoseFetchFailure(ctx context.Context, session *mirror.Session, refs serverRefs) error {
	result := &CorruptRefsError{Cause: session.GetFailure(ctx)}
	downloader := NewQuietDownloader(session, session.Local.Store)
	isCorrupt := map[string]bool{}
	for _, m := range session.Members {
		names := slices.Sorted(maps.Keys(refs[m]))
		var corrupt []string
		if hasCorruptObject(m) {
			corrupt = findCorruptRefs(ctx, session, m, refs[m], names, downloader)
		}
		for _, name := range names {
			isCorrupt[name] = isCorrupt[name] || slices.Contains(corrupt, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(isCorrupt)) {
		if isCorrupt[name] {
			result.Corrupt = append(result.Corrupt, name)
		} else {
			result.Intact = append(result.Intact, name)
		}
	}
	if len(result.Corrupt) == 0 {
		return result.Cause
	}
	return result
}

// findCorruptRefs returns those of names whose heads cannot be stored from m because of corruption. It bisects
// names, so that the intact refs are still fetched in bulk.
func findCorruptRefs(
	ctx context.Context, session *mirror.Session, m *mirror.Member, refs map[string]lengthlog.Ref, names []string, downloader *Downloader,
) []string {
	selected := map[string]lengthlog.Ref{}
	for _, name := range names {
		selected[name] = refs[name]
	}
	if err := storeHeads(ctx, session, m, serverRefs{m: selected}, downloader); !errors.Is(err, failure.ErrCorrupt) {
		return nil
	}
	if len(names) <= 1 {
		return names
	}
	middle := len(names) / 2
	return slices.Concat(
		findCorruptRefs(ctx, session, m, refs, names[:middle], downloader),
		findCorruptRefs(ctx, session, m, refs, names[middle:], downloader),
	)
}
