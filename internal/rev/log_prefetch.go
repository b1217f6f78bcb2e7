package rev

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/repo"
)

const (
	// A walk downloads up to maxSingleDownloadCount times only the commits that it needs next. It then reads ahead by about the
	// rest of the expected ones.
	maxSingleDownloadCount = 12
	// It downloads the whole deferred history if it expects more than maxExpectedCount commits, or if a filter has made it visit
	// visitFactor times the expected ones.
	maxExpectedCount = 10_000
	visitFactor      = 4
)

type wholeHistoryKey struct{}

// forbidWholeHistory returns a context under which ensureHistory fails with errNeedsNextSource, instead of downloading.
func forbidWholeHistory(ctx context.Context) context.Context {
	return context.WithValue(ctx, wholeHistoryKey{}, true)
}

// ensureHistory downloads the ancestors of heads if one of needed is absent.
func ensureHistory(ctx context.Context, objects *lazy.Store, needed, heads []Hash) error {
	if ctx.Value(wholeHistoryKey{}) != nil && slices.ContainsFunc(needed, objects.NeedsDownload) {
		return errNeedsNextSource
	}
	return objects.EnsureHistoryIfAbsent(ctx, needed, heads)
}

// logPrefetcher downloads the deferred history of a lazy clone as a walk reaches it, so that a short log costs what it shows.
type logPrefetcher struct {
	objects       *lazy.Store
	heads         []Hash
	expectedCount int
	// generation is that of the last visited commit.
	generation int64
	// visitCount starts with the first download.
	downloadCount, visitCount int
}

// prefetch precedes the read of needed. frontier has the other commits that the walk has loaded and not visited, oldest first.
func (p *logPrefetcher) prefetch(ctx context.Context, needed []Hash, frontier []repo.Commit) error {
	if p.downloadCount > 0 {
		p.visitCount++
	}
	if p.expectedCount <= 0 || p.expectedCount > maxExpectedCount || p.visitCount > visitFactor*p.expectedCount {
		return ensureHistory(ctx, p.objects, needed, p.heads)
	} else if !slices.ContainsFunc(needed, p.objects.NeedsDownload) {
		return nil
	}
	if p.downloadCount++; p.downloadCount > maxSingleDownloadCount {
		ahead, next := slices.Clone(needed), frontier[max(len(frontier)-p.expectedCount, 0):]
		for _, commit := range next {
			ahead = append(ahead, commit.Parents...)
		}
		p.objects.PrefetchHistory(ctx, ahead, p.generation-1-int64(max(p.expectedCount-p.visitCount, p.visitCount)/(len(next)+1)))
	}
	// The walk skips a commit whose loss has been accepted, and reports any other without a copy.
	if err := p.objects.Prefetch(ctx, needed); !failure.IsUnavailable(err) {
		return err
	}
	return nil
}
