package bkv

import (
	"cmp"
	"context"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/rev"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// Attribution is the value of a cell, JSON field or line, and the commit that gave it.
type Attribution struct {
	Commit Hash `json:"commit"`
	// Author is empty for a merge, whose Time is that of its newest ancestor.
	Author  string    `json:"author"`
	Time    time.Time `json:"time"`
	Message string    `json:"message"`
	CellLocation
	// Value is nil if the commit deleted the cell or field. For a field it is JSON.
	Value *string `json:"value"`
}

// MarshalJSON implements json.Marshaler. It adds a base64 member for each text that is not UTF-8.
func (a Attribution) MarshalJSON() ([]byte, error) {
	type members Attribution
	return rules.MarshalReport(struct {
		members
		rules.LegacyNames
		ValueBytes []byte `json:"value_base64,omitzero"`
	}{members(a), rules.Location(a.CellLocation).GetLegacyNames(), rules.GetLegacyBytes(a.Value)})
}

// CellQuery selects parts of a value.
type CellQuery struct {
	Key string
	// CellLocation has a row, a column, both, or a field. Its Lines are ignored.
	CellLocation
	// Rules, if not nil, is used instead of the rules stored under RulesKey. A key without a rule is read as DiffContents reads
	// it, or else as lines.
	Rules *Rules
}

// Blame returns, for each selected cell, field or line of the key, the commit that gave it that value. That
// is a merge only if the value is none of those that the merge decided between. A zero location selects all. If the key or the
// location does not exist, Blame returns ErrKeyNotFound.
func (s *Snapshot) Blame(ctx context.Context, query CellQuery) ([]Attribution, error) {
	if !s.core.CommittedRoot.IsZero() {
		return nil, failure.Errorf(ErrInvalid, "the staged state has no commit to attribute a value to; open the snapshot of HEAD")
	}
	findRule := func() (*rules.Rule, error) {
		if _, err := s.core.FindValue(ctx, query.Key); err != nil {
			return nil, err
		}
		return query.findRule(ctx, s.repository, s.core.Root)
	}
	return publishAttributions(s.repository.revisions.Blame(ctx, s.core.Commit, query.Key, findRule, rules.Location(query.CellLocation)))
}

// LogCell returns the changes of one cell or field among the commits of LogFiltered, in that order. A merge is a change only if it
// decides between different values, or has a new one. The stored rules are those of the first commit of Log.
func (r *Repository) LogCell(ctx context.Context, query CellQuery, filter LogFilter, revisions ...string) ([]Attribution, error) {
	return readAtRevision(ctx, func(ctx context.Context) ([]Attribution, error) {
		for newest, err := range r.revisions.Log(ctx, rev.LogFilter{}, revisions) {
			if err != nil {
				return nil, err
			}
			findRule := func() (*rules.Rule, error) { return query.findRule(ctx, r, newest.Tree) }
			return publishAttributions(r.revisions.LogElement(ctx, query.Key, findRule, rules.Location(query.CellLocation), rev.LogFilter(filter), revisions))
		}
		return nil, nil
	})
}

// findRule returns the rule that divides the key's value. root is the tree that has the stored rules.
func (q CellQuery) findRule(ctx context.Context, r *Repository, root Hash) (_ *rules.Rule, err error) {
	if q.Rules == nil {
		if q.Rules, err = r.local.readStoredRules(ctx, root); err != nil {
			return nil, err
		}
	}
	return cmp.Or(q.Rules.set.FindForComparison(q.Key), &rules.Rule{}), nil
}

func publishAttributions(attributions []rev.Attribution, err error) ([]Attribution, error) {
	return sliceutil.Map(attributions, func(a rev.Attribution) Attribution {
		return Attribution{a.Commit.Hash, a.Commit.Author, a.Commit.Time, a.Commit.Message, CellLocation(a.Location), a.Value}
	}), err
}
