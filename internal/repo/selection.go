package repo

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/glob"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
)

// KeySelection selects the keys that start with one of prefixes and, unless matchers is empty, match
// one of those.
type KeySelection struct {
	// Prefixes is ascending, and none starts with another.
	Prefixes []string
	matchers []func(key string) bool
}

// NewKeySelection returns ErrInvalid for a malformed pattern.
func NewKeySelection(prefixes, patterns []string) (KeySelection, error) {
	if len(patterns) == 0 {
		return KeySelection{Prefixes: tree.ReducePrefixes(prefixes)}, nil
	}
	// The text before a pattern's first wildcard limits the keys to scan, as a prefix does.
	var intersections []string
	for _, pattern := range patterns {
		if pattern == "" {
			return KeySelection{}, failure.Errorf(failure.ErrInvalid, `a key pattern is empty; "*" matches every key`)
		}
		literal := glob.GetLiteralPrefix(pattern)
		for _, prefix := range prefixes {
			if strings.HasPrefix(literal, prefix) {
				intersections = append(intersections, literal)
			} else if strings.HasPrefix(prefix, literal) {
				intersections = append(intersections, prefix)
			}
		}
	}
	return KeySelection{Prefixes: tree.ReducePrefixes(intersections), matchers: sliceutil.Map(patterns, glob.Compile)}, nil
}

// MatchesPatterns reports whether key, which starts with one of the prefixes, is selected.
func (k KeySelection) MatchesPatterns(key string) bool {
	return len(k.matchers) == 0 || slices.ContainsFunc(k.matchers, func(matchKey func(string) bool) bool { return matchKey(key) })
}

// ScanSelection yields the selected entries in byte order, without the segments of segmented keys.
func (s *Snapshot) ScanSelection(ctx context.Context, selection KeySelection) iter.Seq2[tree.Entry, error] {
	scans := sliceutil.Map(selection.Prefixes, func(prefix string) iter.Seq2[tree.Entry, error] { return s.ScanEntries(ctx, prefix) })
	entries := segment.OmitSegments(pipeline.Concat(scans...))
	if len(selection.matchers) == 0 {
		return entries
	}
	return pipeline.Filter(entries, func(entry tree.Entry) bool { return selection.MatchesPatterns(string(entry.Key)) })
}
