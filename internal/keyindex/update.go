package keyindex

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	// maxTaskCount commits are compared at once.
	maxTaskCount = 64
	// maxEntryCount ends an update early.
	maxEntryCount = 512 << 10
	// bulkBytesPerEntry, times that limit, is the tree nodes of large uploads that are read without lookups. A short key adds about 40 bytes.
	bulkBytesPerEntry = 128
)

// A commit beyond smallLimits is compared alone, and one beyond largeLimits is unlisted. largeLimits are part of the format, since a lookup
// combines the runs of all releases.
var smallLimits, largeLimits = commitLimits{nodeCount: 256, termCount: 8 << 10}, commitLimits{nodeCount: largeNodeLimit, termCount: math.MaxInt}

const largeNodeLimit = 16 << 10

// Source has the objects of the remote.
type Source interface {
	ancestry.CommitReader
	// FetchNodes downloads commits with the tree nodes of their small uploads, and returns their locations. It adds up to bulkSize bytes
	// of the nodes of the first large uploads.
	FetchNodes(ctx context.Context, commits []object.Hash, bulkSize int64) (map[object.Hash]objectindex.Location, error)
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
		if _, err := new(termList).addCommit(ctx, source, commits[0].Hash, smallLimits); err != nil {
			return false, err
		}
	}
	var b batch
	defer b.close()
	if err = b.addCommits(ctx, source, commits); err != nil && (len(b.commits) == 0 || !failure.IsUnavailable(err)) {
		return false, err
	}
	to, err := x.readCursor(ctx, gap.From.Offset+int64(len(b.commits)))
	if err != nil {
		return false, err
	}
	return true, x.runs.AddFrom(ctx, gap.From, to, b.entryCount, b.visitEntries)
}

// batch has the entries of consecutive commits.
type batch struct {
	commits    []listedCommit
	entryCount int
}

type listedCommit struct {
	// location has the position of the commit.
	location objectindex.Location
	terms    termList
}

func (b *batch) close() {
	for index := range b.commits {
		b.commits[index].terms.clear()
	}
}

func (b *batch) visitEntries(visit func(*objectindex.Entry)) (err error) {
	for index := 0; index < len(b.commits) && err == nil; index++ {
		entry := objectindex.Entry{Location: b.commits[index].location}
		err = b.commits[index].terms.visitTerms(func(hash []byte) {
			copy(entry.Hash[:], hash)
			visit(&entry)
		})
	}
	return err
}

func getEntryLimit() int { return pipeline.SelectBufferSize(maxEntryCount, maxEntryCount/4) }

func getTaskCount() int { return pipeline.SelectBufferSize(maxTaskCount, maxTaskCount/8) }

func (b *batch) isFull() bool { return b.entryCount >= getEntryLimit() }

// addCommits adds the first of commits, until b is full. An error is that of the next one. It downloads the nodes of no more commits
// at a time than fit in b at their mean size so far.
func (b *batch) addCommits(ctx context.Context, source Source, commits []ancestry.Commit) error {
	for count := maxTaskCount; len(commits) > 0 && !b.isFull(); {
		next := commits[:min(count, len(commits))]
		locations, err := fetchNodes(ctx, source, next)
		for chunk := range slices.Chunk(next, 8*getTaskCount()) {
			if err == nil && !b.isFull() {
				err = b.addChunk(ctx, source, chunk, locations)
			}
		}
		if err != nil {
			return err
		}
		commits, count = commits[len(next):], min(8*count, 1+len(b.commits)*(getEntryLimit()-b.entryCount)/max(b.entryCount, 1))
	}
	return nil
}

// fetchNodes calls FetchNodes for commits and their parents, and returns the locations of commits.
func fetchNodes(ctx context.Context, source Source, commits []ancestry.Commit) (map[object.Hash]objectindex.Location, error) {
	hashes := sliceutil.Map(commits, func(commit ancestry.Commit) object.Hash { return commit.Hash })
	locations, err := source.FetchNodes(ctx, hashes, int64(getEntryLimit())*bulkBytesPerEntry)
	if err != nil {
		return nil, err
	}
	var parents []object.Hash
	for _, hash := range hashes {
		if commit, err := object.ReadCommit(ctx, source, hash); err == nil {
			parents = append(parents, slices.DeleteFunc(commit.Parents, func(parent object.Hash) bool { return locations[parent].Length > 0 })...)
		} else if !failure.IsUnavailable(err) {
			return nil, err
		}
	}
	_, err = source.FetchNodes(ctx, sliceutil.RemoveDuplicates(parents), 0)
	return locations, err
}

// addChunk is addCommits after fetchNodes.
func (b *batch) addChunk(ctx context.Context, source Source, commits []ancestry.Commit, locations map[object.Hash]objectindex.Location) error {
	lists, isListed, errs := make([]termList, len(commits)), make([]bool, len(commits)), make([]error, len(commits))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(getTaskCount())
	// A large commit costs its limit of nodes twice, so a chunk of those is not compared to its end.
	var largeCount atomic.Int64
	for index := 0; index < len(commits) && largeCount.Load() < int64(getTaskCount()); index++ {
		group.Go(func() error {
			isListed[index], errs[index] = lists[index].addCommit(groupCtx, source, commits[index].Hash, smallLimits)
			if failure.IsUnavailable(errs[index]) {
				return nil
			} else if !isListed[index] {
				largeCount.Add(1)
			}
			return errs[index]
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index := 0; index < len(commits) && !b.isFull(); index++ {
		next, err := listedCommit{locations[commits[index].Hash], lists[index]}, errs[index]
		if err == nil && !isListed[index] {
			if isListed[index], err = next.terms.addCommit(ctx, source, commits[index].Hash, largeLimits); err == nil && !isListed[index] {
				next.terms.addToChecksum(unlisted)
				err = next.terms.addTerm(unlisted)
			}
		}
		if err != nil {
			return err
		}
		binary.BigEndian.PutUint32(next.location.Slice[3:], commits[index].Position)
		b.commits, b.entryCount = append(b.commits, next), b.entryCount+next.terms.getCount()
	}
	return nil
}
