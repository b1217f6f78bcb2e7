package bkv

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Difference is a cell, field or line that differs between two versions of a value.
type Difference struct {
	// Row and Column locate a cell. Row holds the cells of the key columns, or the row's number. Without Row,
	// Old and New are the names of a column: a key column with a new title, or one that a table without rows gained
	// or lost. Any other renamed column is deleted and added.
	Row    []string `json:"row,omitempty"`
	Column string   `json:"column,omitempty"`
	// Occurrence is 2 for the second row with the same key, and so on. It is 0 for the first.
	Occurrence int `json:"occurrence,omitempty"`
	// Field locates a JSON field, as a JSON Pointer. It is nil for a cell or a line.
	Field *string `json:"field,omitempty"`
	// Old and New are nil where the version lacks the cell, field or line. For a field they are JSON.
	Old *string `json:"old"`
	New *string `json:"new"`
}

// MarshalJSON implements json.Marshaler. It adds a base64 member for each text that is not UTF-8.
func (d Difference) MarshalJSON() ([]byte, error) { return rules.Difference(d).MarshalJSON() }

// ContentChange is a Change with the differences inside the value.
type ContentChange struct {
	Change
	// Differences is set for a modified key that a rule matches, or whose name ends in .json, .csv or
	// .tsv. It is empty, and not nil, if only order or formatting changed.
	Differences []Difference `json:"differences,omitzero"`
	// Note says why such a key has no Differences.
	Note string `json:"note,omitempty"`
}

// comparisonBatchSize bounds the bytes of the values that DiffContents prefetches together.
const comparisonBatchSize = 8 << 20

// ContentOptions configures DiffContents. The zero value is ready for use.
type ContentOptions struct {
	// Rules, if not nil, is used instead of the rules stored under RulesKey in the new revision.
	Rules *Rules
	// AvoidDownloads makes a lazy clone compare no value, and ListsKeysOnly any clone.
	AvoidDownloads, ListsKeysOnly bool
	// Match, if not empty, keeps only the keys that match one of these patterns; see Snapshot.ListMatching.
	Match []string
}

// DiffContents is Diff that also compares values by cell, field or line.
func (r *Repository) DiffContents(ctx context.Context, oldRevision, newRevision, prefix string, options ContentOptions) iter.Seq2[ContentChange, error] {
	return listAtRevision(ctx, func(ctx context.Context) iter.Seq2[ContentChange, error] {
		return r.diffContents(ctx, oldRevision, newRevision, prefix, options)
	})
}

func (r *Repository) diffContents(ctx context.Context, oldRevision, newRevision, prefix string, options ContentOptions) iter.Seq2[ContentChange, error] {
	selection, err := repo.NewKeySelection([]string{prefix}, options.Match)
	if err != nil {
		return pipeline.Fail[ContentChange](err)
	}
	roots, err := r.readRoots(ctx, oldRevision, newRevision)
	if options.ListsKeysOnly || options.AvoidDownloads && r.objects.IsLazy() {
		options.Rules = nil
	} else if err == nil && options.Rules == nil {
		options.Rules, err = r.local.readStoredRules(ctx, roots[1])
	}
	if err != nil {
		return pipeline.Fail[ContentChange](err)
	}
	comparison := contentComparison{readers: [2]*segment.Reader{segment.NewReader(r.objects, roots[0]), segment.NewReader(r.objects, roots[1])}, rules: options.Rules}
	changes := pipeline.Filter(pipeline.Concat(sliceutil.Map(selection.Prefixes, func(prefix string) iter.Seq2[tree.Change, error] {
		return tree.Diff(ctx, r.objects, roots[0], roots[1], []byte(prefix))
	})...), func(change tree.Change) bool { return selection.MatchesPatterns(string(change.Key)) })
	return comparison.compareChanges(ctx, segment.ResolveChanges(ctx, changes, comparison.readers[0], comparison.readers[1]))
}

// contentComparison compares the values of two trees.
type contentComparison struct {
	// readers are those of the old and the new tree.
	readers [2]*segment.Reader
	// rules is nil if no value is compared.
	rules          *Rules
	skipsSegmented bool
}

// findRule returns nil if the values of change are not compared.
func (c *contentComparison) findRule(change tree.Change) *rules.Rule {
	if c.rules == nil || change.Old.IsZero() || change.New.IsZero() || c.skipsSegmented && c.readers[1].IsJoined(change.New) {
		return nil
	}
	return c.rules.set.FindForComparison(string(change.Key))
}

// compareChanges describes changes, whose values the readers have resolved.
func (c *contentComparison) compareChanges(ctx context.Context, changes iter.Seq2[tree.Change, error]) iter.Seq2[ContentChange, error] {
	if c.rules == nil {
		return pipeline.Convert(changes, func(change tree.Change) ContentChange { return ContentChange{Change: describeChange(change)} })
	}
	getWeight := func(change tree.Change) int64 {
		if c.findRule(change) == nil {
			return 1024
		}
		return 1024 + change.Old.Size + change.New.Size
	}
	return func(yield func(ContentChange, error) bool) {
		for batch, err := range pipeline.Group(changes, comparisonBatchSize, getWeight) {
			var hashes []Hash
			for _, change := range batch {
				for side, ref := range []value.Ref{change.Old, change.New} {
					if c.findRule(change) != nil && !c.readers[side].IsJoined(ref) {
						hashes = append(hashes, ref.Hash)
					}
				}
			}
			if err == nil && len(hashes) > 0 {
				err = c.readers[1].Prefetch(ctx, hashes)
			}
			for index := 0; err == nil && index < len(batch); index++ {
				var compared ContentChange
				if compared, err = c.compareValues(ctx, batch[index]); err == nil && !yield(compared, nil) {
					return
				}
			}
			if err != nil {
				yield(ContentChange{}, err)
				return
			}
		}
	}
}

func (r *localRepository) readStoredRules(ctx context.Context, root Hash) (*Rules, error) {
	ref, _, err := tree.Get(ctx, r.objects, root, []byte(RulesKey))
	if err != nil {
		return nil, err
	}
	set, err := merge.ReadRules(ctx, r.objects, ref)
	if errors.Is(err, ErrInvalid) {
		return &Rules{}, nil // a diff must work on any history; a merge reports the mistake
	}
	return &Rules{set}, err
}

func (c *contentComparison) compareValues(ctx context.Context, change tree.Change) (ContentChange, error) {
	compared, rule := ContentChange{Change: describeChange(change)}, c.findRule(change)
	if rule == nil {
		return compared, nil
	}
	if max(change.Old.Size, change.New.Size) > rules.MaxValueSize {
		compared.Note = fmt.Sprintf("larger than %d bytes", rules.MaxValueSize)
		return compared, nil
	}
	var contents [2][]byte
	for index, ref := range []value.Ref{change.Old, change.New} {
		var err error
		if contents[index], err = c.readers[index].ReadAll(ctx, ref, rules.MaxValueSize); err != nil {
			return compared, err
		}
	}
	differences, err := rule.Compare(contents[0], contents[1])
	if err != nil {
		compared.Note = err.Error()
	} else {
		compared.Differences = make([]Difference, len(differences))
		for index, difference := range differences {
			compared.Differences[index] = Difference(difference)
		}
	}
	return compared, nil
}

// readRoots returns the trees of two revisions, either of which may be Staged.
func (r *Repository) readRoots(ctx context.Context, oldRevision, newRevision string) (roots [2]Hash, err error) {
	revisions := []string{oldRevision, newRevision}
	var head repo.Head
	hasStaged := slices.Contains(revisions, Staged)
	if hasStaged { // A pull between two reads would look like a staged change.
		if head, err = r.core.ReadHead(ctx); err != nil {
			return roots, err
		}
	}
	for index, revision := range revisions {
		if revision == Staged {
			roots[index] = head.StagedTree
			continue
		}
		if hasStaged && !head.Commit.IsZero() && slices.Contains([]string{"HEAD", "@", head.Branch, branchNamespace + head.Branch}, revision) {
			roots[index] = head.Tree
			continue
		}
		snapshot, err := r.OpenSnapshot(ctx, revision)
		if err != nil {
			return roots, err
		}
		roots[index] = snapshot.core.Root
	}
	return roots, nil
}
