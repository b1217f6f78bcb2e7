package keyindex

import (
	"context"
	"encoding/binary"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
)

const (
	// Up to maxTaskCount commits are compared at once, each with up to smallNodeLimit tree nodes. A larger one is compared alone,
	// and is unlisted beyond largeNodeLimit.
	maxTaskCount, smallNodeLimit, largeNodeLimit = 64, 256, 16 << 10
	// maxEntryCount ends an update early.
	maxEntryCount = 256 << 10
)

// Source has the objects of the remote.
type Source interface {
	object.Reader
	// FetchNodes downloads commits with most of the tree nodes that they add, and returns their locations.
	FetchNodes(ctx context.Context, commits []object.Hash) (map[object.Hash]objectindex.Location, error)
}

// Verify reads every run, so that Update replaces those that are corrupt.
func (x *Index) Verify(ctx context.Context) error {
	_, err := x.runs.Verify(ctx)
	return err
}

// Update does a merge that is due, or else adds up to limit commits: first those of a gap, and then those beyond the cursor.
// It calls prepareWrite before either, and reports whether it has found work.
func (x *Index) Update(ctx context.Context, source Source, limit int, prepareWrite func(context.Context) error) (hasWorked bool, _ error) {
	gap, hasGap, err := x.runs.FindGap(ctx)
	if !hasGap {
		gap = objectindex.Gap{From: x.runs.GetCursor(), EndOffset: x.GetCommitCount()}
	}
	if err != nil || gap.From.Offset == gap.EndOffset && !x.runs.IsMergeDue() {
		return false, err
	} else if err := prepareWrite(ctx); err != nil {
		return false, err
	} else if !hasGap && x.runs.IsMergeDue() {
		return true, x.runs.MergeStep(ctx)
	}
	var positions []uint32
	for position := gap.From.Offset + 1; position <= gap.EndOffset && len(positions) < limit; position++ {
		positions = append(positions, uint32(position))
	}
	commits, err := x.ReadCommits(ctx, positions)
	if err != nil {
		return false, err
	}
	entries, count, err := listEntries(ctx, source, commits)
	if err != nil {
		return false, err
	}
	to, err := x.readCursor(ctx, gap.From.Offset+int64(count))
	if err != nil {
		return false, err
	}
	return true, x.runs.Add(ctx, gap.From, to, entries)
}

// listEntries returns the entries of the first count of commits.
func listEntries(ctx context.Context, source Source, commits []ancestry.Commit) (entries []objectindex.Entry, count int, _ error) {
	hashes := sliceutil.Map(commits, func(commit ancestry.Commit) object.Hash { return commit.Hash })
	locations, err := source.FetchNodes(ctx, hashes)
	if err != nil {
		return nil, 0, err
	}
	var parents []object.Hash
	for _, hash := range hashes {
		if commit, err := object.ReadCommit(ctx, source, hash); err == nil {
			parents = append(parents, slices.DeleteFunc(commit.Parents, func(parent object.Hash) bool { return locations[parent].Length > 0 })...)
		} else if !failure.IsUnavailable(err) {
			return nil, 0, err
		}
	}
	if _, err := source.FetchNodes(ctx, sliceutil.RemoveDuplicates(parents)); err != nil {
		return nil, 0, err
	}
	for chunk := range slices.Chunk(hashes, 8*maxTaskCount) {
		lists := make([][]Term, len(chunk))
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(maxTaskCount)
		for index, hash := range chunk {
			group.Go(func() (err error) {
				lists[index], err = listTerms(groupCtx, source, hash, smallNodeLimit)
				return err
			})
		}
		err := group.Wait()
		for index := 0; index < len(chunk) && err == nil && len(entries) < maxEntryCount; index, count = index+1, count+1 {
			if slices.Contains(lists[index], unlisted) {
				lists[index], err = listTerms(ctx, source, chunk[index], largeNodeLimit)
			}
			location := locations[chunk[index]]
			binary.BigEndian.PutUint32(location.Slice[3:], commits[count].Position)
			for _, term := range lists[index] {
				entries = append(entries, objectindex.Entry{Hash: term.computeHash(), Location: location})
			}
		}
		if err != nil || len(entries) >= maxEntryCount {
			return entries, count, err
		}
	}
	return entries, count, nil
}

// listTerms returns only unlisted if the commit exceeds nodeLimit, or if no server has one of its objects.
func listTerms(ctx context.Context, source Source, hash object.Hash, nodeLimit int) (terms []Term, _ error) {
	commit, err := object.ReadCommit(ctx, source, hash)
	var roots []object.Hash
	for index := 0; err == nil && index < len(commit.Parents); index++ {
		var parent *object.Commit
		if parent, err = object.ReadCommit(ctx, source, commit.Parents[index]); err == nil {
			roots = append(roots, parent.Tree)
		}
	}
	var keys []string
	var isListed bool
	if err == nil {
		keys, isListed, err = tree.ListChangedKeys(ctx, source, commit.Tree, roots, nodeLimit)
	}
	if err != nil && !failure.IsUnavailable(err) {
		return nil, err
	} else if !isListed {
		return []Term{unlisted}, nil
	} else if len(roots) < 2 {
		terms = append(terms, Author+Term(commit.Author))
	}
	previous := ""
	for _, key := range keys {
		for end := range len(key) {
			if key[end] == '/' && (len(previous) <= end || previous[:end+1] != key[:end+1]) {
				terms = append(terms, Prefix+Term(key[:end+1]))
			}
		}
		terms, previous = append(terms, Key+Term(key)), key
	}
	return terms, nil
}
