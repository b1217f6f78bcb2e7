package cli

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/glob"
	"github.com/cuvela/bkv/internal/pipeline"
)

func addMatchFlag(command *cobra.Command, patterns *[]string) {
	command.Flags().StringArrayVar(patterns, "match", nil,
		"select only the keys that match `GLOB`, with *, ?, [a-z] and {a,b}; * also matches /; repeatable")
}

// hasItem reports whether items yields an item or an error. A warning then does not apply.
func hasItem[T any](items iter.Seq2[T, error]) bool {
	_, found, err := pipeline.FindFirst(items)
	return found || err != nil
}

// warnOfUnmatchedPrefixes warns of each of prefixes that starts no key in any of snapshots, and reports whether there is one.
func (a *app) warnOfUnmatchedPrefixes(ctx context.Context, prefixes []string, snapshots ...*bkv.Snapshot) (hasWarned bool) {
	for _, prefix := range prefixes {
		if prefix == "" || slices.ContainsFunc(snapshots, func(snapshot *bkv.Snapshot) bool { return hasItem(snapshot.List(ctx, prefix)) }) {
			continue
		}
		message := fmt.Sprintf("found no key that starts with %q", prefix)
		if glob.IsPattern(prefix) {
			message += "; a prefix is plain text, so for a pattern use --match of `ls` or `export`"
		}
		a.printWarning(message)
		hasWarned = true
	}
	return hasWarned
}

// warnOfUnmatchedSelection follows a command that has selected keys of snapshot, or none if isEmpty is set. It warns of each
// prefix and pattern that has selected no key.
func (a *app) warnOfUnmatchedSelection(ctx context.Context, snapshot *bkv.Snapshot, prefixes, patterns []string, isEmpty bool) {
	if a.expectsEmptySelection || !isEmpty && len(prefixes) <= 1 && len(patterns) <= 1 || a.warnOfUnmatchedPrefixes(ctx, prefixes, snapshot) && isEmpty {
		return
	}
	if len(prefixes) == 0 {
		prefixes = []string{""}
	}
	for _, pattern := range patterns {
		hasMatch := func(prefix string) bool { return hasItem(snapshot.ListMatching(ctx, prefix, pattern)) }
		if isEmpty || len(patterns) > 1 && !slices.ContainsFunc(prefixes, hasMatch) {
			a.printWarning(fmt.Sprintf("found no key that matches %q; a pattern covers the whole key", pattern))
		}
	}
}

// warnOfUnmatchedPrefixesAt is warnOfUnmatchedPrefixes for the snapshots of revisions. It warns of nothing if one cannot be opened.
func (a *app) warnOfUnmatchedPrefixesAt(ctx context.Context, repository *bkv.Repository, prefixes []string, revisions ...string) {
	if !slices.ContainsFunc(prefixes, func(prefix string) bool { return prefix != "" }) {
		return
	}
	var snapshots []*bkv.Snapshot
	for _, revision := range revisions {
		snapshot, err := repository.OpenSnapshot(ctx, revision)
		if err != nil {
			return // the command reports it
		}
		snapshots = append(snapshots, snapshot)
	}
	a.warnOfUnmatchedPrefixes(ctx, prefixes, snapshots...)
}

// observeItems yields items, and sets *isEmpty to whether the sequence has neither an item nor an error.
func observeItems[T any](items iter.Seq2[T, error], isEmpty *bool) iter.Seq2[T, error] {
	*isEmpty = true
	return func(yield func(T, error) bool) {
		items(func(item T, err error) bool {
			*isEmpty = false
			return yield(item, err)
		})
	}
}
