package bkv

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/segment"
)

const (
	// MaxSummarizedKeys bounds the keys with differences that a BranchSummary lists, and separately the others.
	MaxSummarizedKeys = 1000
	// MaxSummarizedDifferences bounds the differences that a BranchSummary lists.
	MaxSummarizedDifferences = 10_000
	// concurrentSummaryCount is the number of branches whose downloads overlap.
	concurrentSummaryCount = 64
)

// BranchSummary describes what one merged revision has changed since it diverged from the current branch.
type BranchSummary struct {
	Ref
	AddedCount    int64 `json:"added_count"`
	ModifiedCount int64 `json:"modified_count"`
	DeletedCount  int64 `json:"deleted_count"`
	// AddedBytes is the growth of the values, and may be negative.
	AddedBytes int64 `json:"added_bytes"`
	// DifferenceCount is the number of changed cells, fields and lines. Append-only files are not compared.
	DifferenceCount int64 `json:"difference_count"`
	// Changes is in key order. See MaxSummarizedKeys and MaxSummarizedDifferences.
	Changes []ContentChange `json:"changes"`
}

// summarizeBranches returns a summary for each of heads that has changes that the commit of s, which may be zero, lacks.
func (s *Snapshot) summarizeBranches(ctx context.Context, heads []Ref, options MergeOptions) ([]BranchSummary, error) {
	summaries := make([]BranchSummary, len(heads))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentSummaryCount)
	for index, head := range heads {
		summaries[index].Ref = head
		group.Go(func() error { return s.summarizeBranch(ctx, &summaries[index], options) })
	}
	err := group.Wait()
	return slices.DeleteFunc(summaries, func(summary BranchSummary) bool { return len(summary.Changes) == 0 }), err
}

func (s *Snapshot) summarizeBranch(ctx context.Context, summary *BranchSummary, options MergeOptions) (err error) {
	r, bases := s.repository, []Hash(nil)
	if !s.core.Commit.IsZero() {
		if bases, err = r.revisions.FindMergeBases(ctx, s.core.Commit, summary.Commit); err != nil {
			return err
		}
	}
	var roots [2]Hash
	for index, commit := range []Hash{append(bases, Hash{})[0], summary.Commit} {
		if roots[index], err = r.core.ReadTree(ctx, commit); err != nil {
			return err
		}
	}
	var objects object.Reader = r.objects
	if len(bases) > 1 { // the difference from one base has the changes of the others
		mergeOptions := merge.Options{Rules: options.Rules.getSet(), DryRun: true, IsLazy: r.objects.IsLazy(), Files: r.store}
		base, err := merge.ComputeVirtualBase(ctx, r.objects, r.graph, s.core.Commit, summary.Commit, mergeOptions)
		if err != nil {
			return err
		}
		objects, roots[0] = base.Objects, base.Tree
	}
	if options.Rules == nil {
		if options.Rules, err = r.local.readStoredRules(ctx, s.core.Root); err != nil {
			return err
		}
	}
	comparison := contentComparison{readers: [2]*segment.Reader{segment.NewReader(objects, roots[0]), segment.NewReader(objects, roots[1])}, rules: options.Rules, skipsSegmented: true}
	listedCounts := map[bool]int{} // by whether the keys have differences
	for change, err := range comparison.compareChanges(ctx, segment.Diff(ctx, comparison.readers[0], comparison.readers[1], "")) {
		if err != nil {
			return err
		}
		switch summary.AddedBytes += change.NewSize - change.OldSize; change.Kind {
		case Added:
			summary.AddedCount++
		case Modified:
			summary.ModifiedCount++
		case Deleted:
			summary.DeletedCount++
		}
		count, freeCount := int64(len(change.Differences)), max(MaxSummarizedDifferences-summary.DifferenceCount, 0)
		summary.DifferenceCount += count
		if count > freeCount {
			change.Differences, change.Note = slices.Clone(change.Differences[:freeCount]), "not all differences are listed"
		}
		if listedCounts[count > 0]++; listedCounts[count > 0] <= MaxSummarizedKeys {
			summary.Changes = append(summary.Changes, change)
		}
	}
	return nil
}
