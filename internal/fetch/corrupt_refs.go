package fetch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/remote"
)

// maxReportedRefCount bounds the names in the message of a CorruptRefsError.
const maxReportedRefCount = 10

// CorruptRefsError is the failure of a fetch in which some heads lead to missing or corrupt objects.
type CorruptRefsError struct {
	// corrupt has the names of those refs, and intact those of the servers' other selected refs.
	corrupt, intact []string
	cause           error
}

// SelectIntact returns the patterns of the failed fetch as names, without those of the corrupt refs.
func (e *CorruptRefsError) SelectIntact(patterns Patterns) Patterns {
	names := slices.DeleteFunc(slices.Concat(patterns, e.intact), func(name string) bool {
		return refname.IsPattern(name) || slices.Contains(e.corrupt, name)
	})
	slices.Sort(names)
	return slices.Compact(names)
}

func (e *CorruptRefsError) Error() string {
	names := fmt.Sprintf("%q", e.corrupt[:min(len(e.corrupt), maxReportedRefCount)])
	if len(e.corrupt) > maxReportedRefCount {
		names += fmt.Sprintf(" and %d more", len(e.corrupt)-maxReportedRefCount)
	}
	return fmt.Sprintf("cannot fetch the refs %s: %v", names, e.cause)
}

func (e *CorruptRefsError) Unwrap() error { return e.cause }

// hasCorruptObject reports whether m has failed on a corrupt or missing object.
func hasCorruptObject(m *mirror.Member) bool {
	return errors.Is(m.GetError(), failure.ErrCorrupt) && !remote.IsLoss(m.GetError())
}

// diagnoseFetchFailure returns the error of a fetch of refs that has left no server usable.
func diagnoseFetchFailure(ctx context.Context, session *mirror.Session, refs serverRefs) error {
	result := &CorruptRefsError{cause: session.GetFailure(ctx)}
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
			result.corrupt = append(result.corrupt, name)
		} else {
			result.intact = append(result.intact, name)
		}
	}
	if len(result.corrupt) == 0 {
		return result.cause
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
