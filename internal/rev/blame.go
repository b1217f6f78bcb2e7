package rev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/rules"
)

// Attribution is the value of an element, and the commit that gave it. Value is nil after a deletion.
type Attribution struct {
	rules.Location
	Commit repo.Commit
	Value  *string
}

// checkSelector returns ErrInvalid if a value of key under rule cannot have the elements that selector names.
func checkSelector(key string, rule *rules.Rule, selector rules.Location) error {
	isCell, keyCount := len(selector.Row) > 0 || selector.Column != "", max(len(rule.KeyColumns), 1)
	switch {
	case isCell && !rule.IsTable():
		return failure.Errorf(failure.ErrInvalid, "key %q has no rows and columns: no csv or tsv rule matches it, and it does not end in .csv or .tsv", key)
	case selector.Field != nil && rule.Strategy != rules.JSON:
		return failure.Errorf(failure.ErrInvalid, "key %q has no fields: no json rule matches it, and it does not end in .json", key)
	case selector.Field != nil && *selector.Field != "" && !strings.HasPrefix(*selector.Field, "/"):
		return failure.Errorf(failure.ErrInvalid, "field %q is no JSON Pointer, such as /limits/maximum", *selector.Field)
	case len(selector.Row) > 0 && len(selector.Row) != keyCount:
		return failure.Errorf(failure.ErrInvalid, "row %q has %d cells, but the rows of %q are named by %d; give one for each key column", selector.Row, len(selector.Row), key, keyCount)
	case selector.Occurrence < 0 || selector.Occurrence > 0 && len(selector.Row) == 0:
		return failure.Errorf(failure.ErrInvalid, "occurrence %d must be positive, and needs a row", selector.Occurrence)
	}
	return nil
}

// isSelected reports whether location is, or lies within, the row, column or field of selector.
func isSelected(rule *rules.Rule, selector, location rules.Location) bool {
	if selector.Field != nil {
		return strings.HasPrefix(*location.Field+"/", *selector.Field+"/")
	}
	if selector.Occurrence == 0 {
		location.Occurrence = 0
	}
	return (selector.Column == "" || selector.Column == location.Column) && (len(selector.Row) == 0 || rule.IsSameRow(selector, location))
}

// RuleFinder returns the rule that divides a key's value.
type RuleFinder func() (*rules.Rule, error)

// readRuleAndHistory overlaps the round trips of both. An error of the rule or of selector comes first.
func (r *Resolver) readRuleAndHistory(
	ctx context.Context, heads []Hash, key string, findRule RuleFinder, selector rules.Location,
) (rule *rules.Rule, history *keyHistory, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	group.Go(func() (err error) {
		history, err = r.readKeyHistory(ctx, key, heads)
		return err
	})
	if rule, err = findRule(); err == nil {
		err = checkSelector(key, rule, selector)
	}
	if err != nil {
		cancel()
	}
	err = cmp.Or(err, group.Wait())
	return rule, history, err
}

// Blame attributes the selected elements that key has in the commit head, in their order.
func (r *Resolver) Blame(ctx context.Context, head Hash, key string, findRule RuleFinder, selector rules.Location) (attributions []Attribution, _ error) {
	rule, history, err := r.readRuleAndHistory(ctx, []Hash{head}, key, findRule, selector)
	if err != nil {
		return nil, err
	}
	newest := history.versions[len(history.versions)-1]
	data, err := history.readContent(ctx, newest)
	// elementIndexes has the index of each attribution among all elements.
	elementIndexes, elementCount := []int(nil), 0
	if err == nil {
		err = rule.VisitElements(data, func(element rules.Element) {
			if elementCount++; isSelected(rule, selector, element.Location) {
				attributions = append(attributions, Attribution{Location: element.Location, Value: new(element.Value)})
				elementIndexes = append(elementIndexes, elementCount-1)
			}
		})
	} else if !errors.As(err, new(unreadableError)) {
		return nil, err
	}
	if err != nil {
		return nil, failure.Errorf(failure.ErrInvalid, "cannot divide key %q into cells, fields or lines (%v); `bkv log --key` lists its changes", key, err)
	}
	prefixes, err := history.findLinePrefixes(ctx, rule)
	if err != nil {
		return nil, err
	}
	// The newest value is known to be readable, even if an older tree with it has lost the node of a segment.
	others := slices.DeleteFunc(slices.Clone(history.distinct), func(v version) bool { return prefixes[v.stored].lineCount > 0 || v.stored == newest.stored })
	elementCounts, err := mapContents(ctx, history, append(others, newest), func(data []byte) (int, error) {
		matches, err := rule.MatchElements(nil, data)
		return len(matches), err
	})
	if err != nil {
		return nil, err
	}
	for stored, prefix := range prefixes {
		elementCounts[stored] = prefix.lineCount
	}
	trace := tracer{keyHistory: history, reportChange: func(version) {}}
	trace.isReadable = func(v version) bool {
		_, found := elementCounts[v.stored]
		return found
	}
	comparer := versionComparer{keyHistory: history, rule: rule, isReadable: trace.isReadable, prefixes: prefixes}
	trace.countAppended = comparer.countAppendedLines
	trace.matchElements = func(older, current version) ([]rules.ElementMatch, error) {
		if older.stored == current.stored {
			matches := make([]rules.ElementMatch, elementCounts[current.stored])
			for index := range matches {
				matches[index] = rules.ElementMatch{OldIndex: int32(index), IsEqual: true}
			}
			return matches, nil
		}
		compared, err := comparer.compareVersions(ctx, older, current)
		if err != nil {
			return nil, err
		}
		// Two readable versions may be incomparable, or divide differently when they are read together. Every element is then new.
		matches, err := compared.matches, compared.problem
		isOutOfRange := func(match rules.ElementMatch) bool { return int(match.OldIndex) >= elementCounts[older.stored] }
		if count := elementCounts[current.stored]; err != nil || len(matches) != count || slices.ContainsFunc(matches, isOutOfRange) {
			r.Warn(fmt.Sprintf("commit %.12s counts as rewriting %q, which cannot be compared with its version in commit %.12s", current.Hash, key, older.Hash))
			matches = slices.Repeat([]rules.ElementMatch{{OldIndex: -1}}, count)
		}
		return matches, nil
	}
	state, err := trace.traceChanges()
	if err != nil {
		return nil, err
	} else if state == nil || len(state.changes) != elementCount {
		return nil, failure.Errorf(failure.ErrInvalid, "key %q is too large to compare with its earlier versions", key)
	}
	for index, elementIndex := range elementIndexes {
		attributions[index].Commit = history.versions[state.changes[elementIndex].getSourceIndex()].Commit
	}
	if len(attributions) == 0 && !selector.IsZero() {
		return nil, failure.Errorf(failure.ErrKeyNotFound, "key %q has no such row, column or field in commit %.12s; `bkv blame` without them lists all. "+
			"Without a rule, the first column names the rows", key, head)
	}
	return attributions, nil
}

// LogElement returns the changes of one cell or field of key among the commits that Log yields for filter and revisions, in that order.
func (r *Resolver) LogElement(
	ctx context.Context, key string, findRule RuleFinder, location rules.Location, filter LogFilter, revisions []string,
) (attributions []Attribution, _ error) {
	if location.Field == nil && (len(location.Row) == 0 || location.Column == "") {
		return nil, failure.Errorf(failure.ErrInvalid, "the history of a cell needs both a row and a column")
	}
	span, err := r.resolveRange(ctx, revisions)
	if err != nil {
		return nil, err
	}
	rule, history, err := r.readRuleAndHistory(ctx, span.heads, key, findRule, location)
	if err != nil {
		return nil, err
	}
	type cell struct {
		value    *string
		identity string
	}
	cells, err := mapContents(ctx, history, history.distinct, func(data []byte) (found cell, err error) {
		found.value, found.identity, err = rule.FindElement(data, location)
		return found, err
	})
	if err != nil {
		return nil, err
	}
	changes, hashes := map[Hash]Attribution{}, []Hash(nil)
	trace := tracer{
		keyHistory:    history,
		countAppended: func(_, _ version) int { return 0 },
		isReadable: func(v version) bool {
			_, found := cells[v.stored]
			return found
		},
		matchElements: func(older, current version) ([]rules.ElementMatch, error) {
			return []rules.ElementMatch{{IsEqual: cells[older.stored].identity == cells[current.stored].identity}}, nil
		},
		reportChange: func(v version) {
			changes[v.Hash], hashes = Attribution{location, v.Commit, cells[v.stored].value}, append(hashes, v.Hash)
		},
	}
	if _, err := trace.traceChanges(); err != nil {
		return nil, err
	}
	for commit, err := range r.filterSubset(ctx, filter, span, hashes, len(span.excluded) == 0) {
		if err != nil {
			return nil, err
		}
		attributions = append(attributions, changes[commit.Hash])
	}
	return attributions, nil
}
