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
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
)

const (
	// Up to maxTaskCount commits are compared at once, each with up to smallNodeLimit tree nodes. A larger one is compared alone,
	// and is unlisted beyond largeNodeLimit.
	maxTaskCount, smallNodeLimit, largeNodeLimit = 64, 256, 16 << 10
	// maxEntryCount ends an update early.
	maxEntryCount = 128 << 10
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
//
// It fails if the first of those commits needs an unavailable object. To mark that as unlisted would make its entries depend on the time of
// the build, and a lookup could then get the term from a run that has the mark, and the mark from a run that has the term.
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
	if gap.EndOffset-gap.From.Offset > maxLag { // The failure may be permanent, so it must be cheap.
		if _, err := listTerms(ctx, source, commits[0].Hash, smallNodeLimit); err != nil {
			return false, err
		}
	}
	entries, count, err := listEntries(ctx, source, commits)
	if err != nil && (count == 0 || !failure.IsUnavailable(err)) {
		return false, err
	}
	to, err := x.readCursor(ctx, gap.From.Offset+int64(count))
	if err != nil {
		return false, err
	}
	return true, x.runs.Add(ctx, gap.From, to, entries)
}

// listEntries returns the entries of the first count of commits, also with the error of the next one.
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
	taskCount, entryLimit := pipeline.SelectBufferSize(maxTaskCount, maxTaskCount/8), pipeline.SelectBufferSize(maxEntryCount, maxEntryCount/8)
	for chunk := range slices.Chunk(hashes, 8*taskCount) {
		lists, errs := make([][]termHash, len(chunk)), make([]error, len(chunk))
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(taskCount)
		for index, hash := range chunk {
			group.Go(func() error {
				if lists[index], errs[index] = listTerms(groupCtx, source, hash, smallNodeLimit); failure.IsUnavailable(errs[index]) {
					return nil
				}
				return errs[index]
			})
		}
		if err := group.Wait(); err != nil {
			return nil, 0, err
		}
		for index, hash := range chunk {
			if slices.Equal(lists[index], unlistedTerms) {
				lists[index], errs[index] = listTerms(ctx, source, hash, largeNodeLimit)
			}
			if errs[index] != nil || count > 0 && len(entries)+len(lists[index]) > entryLimit {
				return entries, count, errs[index]
			}
			entry := objectindex.Entry{Location: locations[hash]}
			binary.BigEndian.PutUint32(entry.Slice[3:], commits[count].Position)
			entries, count = slices.Grow(entries, len(lists[index])), count+1
			for _, term := range lists[index] {
				copy(entry.Hash[:], term[:])
				entries = append(entries, entry)
			}
		}
	}
	return entries, count, nil
}

// termHash is as much of the hash of a term as an entry has.
type termHash [8]byte

var unlistedTerms = appendTerm(nil, unlisted)

func appendTerm(terms []termHash, term Term) []termHash {
	hash := term.computeHash()
	return append(terms, termHash(hash[:]))
}

// listTerms returns unlistedTerms if the commit exceeds nodeLimit.
func listTerms(ctx context.Context, source Source, hash object.Hash, nodeLimit int) (terms []termHash, _ error) {
	commit, err := object.ReadCommit(ctx, source, hash)
	if err != nil {
		return nil, err
	}
	var roots []object.Hash
	for _, parentHash := range commit.Parents {
		parent, err := object.ReadCommit(ctx, source, parentHash)
		if err != nil {
			return nil, err
		}
		roots = append(roots, parent.Tree)
	}
	keys, isListed, err := tree.ListChangedKeys(ctx, source, commit.Tree, roots, nodeLimit)
	if err != nil {
		return nil, err
	} else if !isListed {
		return unlistedTerms, nil
	} else if len(roots) < 2 {
		terms = appendTerm(terms, Author+Term(commit.Author))
	}
	previous := ""
	for _, key := range keys {
		for end := range len(key) {
			if key[end] == '/' && (len(previous) <= end || previous[:end+1] != key[:end+1]) {
				terms = appendTerm(terms, Prefix+Term(key[:end+1]))
			}
		}
		terms, previous = appendTerm(terms, Key+Term(key)), key
	}
	return terms, nil
}
