package bkv

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/tree"
)

// ListMatching is List for the keys that also match one of patterns, if there are any. A pattern
// covers the whole key: * matches any characters, including "/", and ? matches one.
func (s *Snapshot) ListMatching(ctx context.Context, prefix string, patterns ...string) iter.Seq2[Entry, error] {
	selection, err := newKeySelection([]string{prefix}, patterns)
	if err != nil {
		return pipeline.Fail[Entry](err)
	}
	return pipeline.Convert(s.scanSelection(ctx, selection), describeEntry)
}

// keySelection selects the keys that start with one of prefixes and, unless patterns is empty, match
// one of patterns.
type keySelection struct {
	// prefixes is ascending, and none starts with another.
	prefixes []string
	patterns []string
}

func newKeySelection(prefixes, patterns []string) (keySelection, error) {
	if len(patterns) == 0 {
		return keySelection{prefixes: tree.ReducePrefixes(prefixes)}, nil
	}
	// The text before a pattern's first wildcard limits the keys to scan, as a prefix does.
	var intersections []string
	for _, pattern := range patterns {
		if pattern == "" {
			return keySelection{}, failure.Errorf(ErrInvalid, `a key pattern is empty; "*" matches every key`)
		}
		literal := pattern
		if index := strings.IndexAny(pattern, "*?"); index >= 0 {
			literal = pattern[:index]
		}
		for _, prefix := range prefixes {
			if strings.HasPrefix(literal, prefix) {
				intersections = append(intersections, literal)
			} else if strings.HasPrefix(prefix, literal) {
				intersections = append(intersections, prefix)
			}
		}
	}
	return keySelection{prefixes: tree.ReducePrefixes(intersections), patterns: patterns}, nil
}

// matchesPatterns reports whether key, which starts with one of the prefixes, is selected.
func (k keySelection) matchesPatterns(key string) bool {
	matchesKey := func(pattern string) bool { return refname.Match(pattern, key) }
	return len(k.patterns) == 0 || slices.ContainsFunc(k.patterns, matchesKey)
}

// scanSelection yields the selected entries in byte order.
func (s *Snapshot) scanSelection(ctx context.Context, selection keySelection) iter.Seq2[tree.Entry, error] {
	scans := make([]iter.Seq2[tree.Entry, error], len(selection.prefixes))
	for index, prefix := range selection.prefixes {
		scans[index] = s.scanEntries(ctx, prefix)
	}
	entries := pipeline.Concat(scans...)
	if len(selection.patterns) == 0 {
		return entries
	}
	return pipeline.Filter(entries, func(entry tree.Entry) bool { return selection.matchesPatterns(string(entry.Key)) })
}
