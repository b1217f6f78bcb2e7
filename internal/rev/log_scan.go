package rev

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/keyindex"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	// A commit costs a walk about nodesPerCommit times the bytes that it costs a scan, and a short scan reads up to shortScanCount nodes.
	nodesPerCommit, shortScanCount = 10, 1 << 17
	// A sequence of minSequenceLength commits is downloaded by its links, and up to maxSequenceCount of those at once.
	minSequenceLength, maxSequenceCount = 4, 128
)

// timeScan applies the times of a filter to the nodes of an ancestry index, with the result of filterByTime.
type timeScan struct {
	filter LogFilter
	span   commitRange
	// selected is in no order. warnings has those of its contradictory merges.
	selected []keyindex.Candidate
	warnings map[Hash]string
	// assumedDated has the commits whose nodes do not show whether they have a time, although that matters.
	assumedDated []Hash
	// foundCount is the number of visited commits of span.subset.
	foundCount int
}

// visitSegment continues scan.
func (s *timeScan) visitSegment(ctx context.Context, index *ancestry.Index, scan *ancestry.Scan[descendantTimes]) error {
	var contradictory []ancestry.ScannedCommit
	var contradictoryBounds []descendantTimes
	var parentPositions []uint32
	if err := scan.VisitSegment(ctx, func(commit ancestry.ScannedCommit, inherited descendantTimes) descendantTimes {
		earliest, isDated := repo.ConvertTime(commit.Time), len(commit.Parents) < 2 && commit.Time != 0
		bounds, match := s.filter.matchTimes(inherited, earliest, isDated)
		if other, otherMatch := s.filter.matchTimes(inherited, earliest, false); isDated && commit.MayInheritTime && (otherMatch != match || !other.lastEarly.Equal(bounds.lastEarly)) {
			s.assumedDated = append(s.assumedDated, commit.Hash)
		}
		if !s.span.isInSubset(commit.Hash) {
			return bounds
		} else if s.foundCount++; match == isInside {
			s.selected = append(s.selected, keyindex.Candidate{Commit: commit.Commit})
		} else if match == isContradictory {
			contradictory, contradictoryBounds = append(contradictory, commit), append(contradictoryBounds, bounds)
			parentPositions = append(parentPositions, sliceutil.Map(commit.Parents, func(parent ancestry.Ref) uint32 { return parent.Position })...)
		}
		return bounds
	}); err != nil {
		return err
	}
	parents, err := index.ReadCommits(ctx, parentPositions)
	for number := 0; number < len(contradictory) && err == nil; number++ {
		merge := contradictory[number]
		times := sliceutil.Map(parents[:len(merge.Parents)], func(parent ancestry.Commit) time.Time { return repo.ConvertTime(parent.Time) })
		if warning := s.filter.explainContradiction(merge.Hash, contradictoryBounds[number], times); warning != "" {
			s.selected, s.warnings[merge.Hash] = append(s.selected, keyindex.Candidate{Commit: merge.Commit}), warning
		}
		parents = parents[len(merge.Parents):]
	}
	return err
}

// run selects all commits or, with a positive minCount, at least that many of those that the log lists first. It fails with
// errNeedsNextSource if a walk is cheaper.
func (s *timeScan) run(ctx context.Context, index *ancestry.Index, currentTime time.Time, minCount int) (isComplete bool, _ error) {
	included, err := index.FindAncestors(ctx, s.span.heads)
	if err != nil {
		return false, err
	}
	excluded, err := index.FindAncestors(ctx, s.span.excluded)
	if err != nil {
		return false, err
	} else if nodesPerCommit*int64(included.CountChains())*included.MaxGeneration < min(index.GetCommitCount(), shortScanCount) {
		return false, errNeedsNextSource
	}
	for scan := ancestry.NewScan(index, included, excluded, descendantTimes{first: currentTime}, descendantTimes.combine); ; {
		if err := s.visitSegment(ctx, index, scan); err != nil {
			return false, err
		} else if s.filter.ExpectedCount <= 0 && len(s.selected) > maxRangeCount {
			return false, errNeedsNextSource
		}
		// If no remaining commit is dated after an early descendant, none of the ancestors of that is selected.
		maxGeneration, maxTime := scan.GetBounds()
		isCovered, err := scan.IsCovered(ctx, func(bounds descendantTimes) bool {
			return !bounds.lastEarly.IsZero() && !bounds.lastEarly.Before(repo.ConvertTime(maxTime))
		})
		if err != nil || isCovered || s.span.subset != nil && s.foundCount == len(s.span.subset) {
			return true, err
		}
		if minCount > 0 {
			first := slices.DeleteFunc(slices.Clone(s.selected), func(c keyindex.Candidate) bool { return int64(c.Generation) <= maxGeneration })
			if len(first) >= minCount {
				s.selected = first
				return false, nil
			}
		}
	}
}

// logByScan is logRange for a filter with times, from the ancestry index of a server. With a positive minCount, it may end with
// errNeedsNextSource after that many commits.
func (r *Resolver) logByScan(ctx context.Context, filter LogFilter, span commitRange, minCount int) iter.Seq2[repo.Commit, error] {
	var scan *timeScan
	var isComplete, prefersWalk bool
	if r.hasGap() || !r.Objects.QueryKeys(ctx, func(ctx context.Context, index *keyindex.Index) (err error) {
		if index.GetCommitCount() == 0 {
			return errNeedsNextSource
		}
		scan = &timeScan{filter: filter, span: span, warnings: map[Hash]string{}}
		isComplete, err = scan.run(ctx, index.Index, r.GetTime(), minCount)
		if prefersWalk = errors.Is(err, errNeedsNextSource); prefersWalk {
			return nil // The other index would give the same.
		}
		return err
	}) || prefersWalk {
		return pipeline.Fail[repo.Commit](errNeedsNextSource)
	}
	if commits, err := r.loadCommits(ctx, scan.assumedDated); err != nil || slices.ContainsFunc(commits, func(c repo.Commit) bool { return c.Time.IsZero() }) {
		return pipeline.Fail[repo.Commit](errNeedsNextSource)
	}
	rest := filter
	rest.Since, rest.Until = time.Time{}, time.Time{}
	return func(yield func(repo.Commit, error) bool) {
		for _, batch := range splitBatches(scan.selected, filter.ExpectedCount) {
			r.prefetchSequences(ctx, batch)
			for commit, err := range r.filterSubset(ctx, rest, span, listHashes(batch), true) {
				if warning := scan.warnings[commit.Hash]; warning != "" {
					clear(scan.warnings)
					r.Warn(warning)
				}
				if !yield(commit, err) || err != nil {
					return
				}
			}
		}
		if !isComplete {
			yield(repo.Commit{}, errNeedsNextSource)
		}
	}
}

// prefetchSequences downloads those of commits that follow each other on a chain, without a lookup for each. commits are by descending generation.
func (r *Resolver) prefetchSequences(ctx context.Context, commits []keyindex.Candidate) {
	type sequence struct{ newest, oldest ancestry.Commit }
	var sequences []*sequence
	lastByChain := map[uint32]*sequence{}
	for _, commit := range commits {
		if last := lastByChain[commit.Chain]; last != nil && last.oldest.Generation == commit.Generation+1 && !last.oldest.IsMerge {
			last.oldest = commit.Commit
		} else {
			lastByChain[commit.Chain] = &sequence{commit.Commit, commit.Commit}
			sequences = append(sequences, lastByChain[commit.Chain])
		}
	}
	var group errgroup.Group
	group.SetLimit(maxSequenceCount)
	for _, s := range sequences {
		if s.newest.Generation-s.oldest.Generation+1 >= minSequenceLength {
			group.Go(func() error {
				r.Objects.PrefetchHistory(ctx, []Hash{s.newest.Hash}, int64(s.oldest.Generation))
				return nil
			})
		}
	}
	_ = group.Wait() // No call fails.
}
