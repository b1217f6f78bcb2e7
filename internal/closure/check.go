package closure

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

const (
	// maxPendingCount bounds the objects that a check has visited and not yet looked up.
	maxPendingCount = 1 << 16
	// The concurrent checks have a total weight of maxCheckWeight. Each has 1, and 1 more for every
	// tableBytesPerWeight bytes of its tables.
	maxCheckWeight      = 64
	tableBytesPerWeight = 128 << 10
	// An upload's commits are prefetched in batches of commitBatchSize.
	commitBatchSize = 1024
	// MaxParallelWalkCount is the number of small commits that are walked concurrently.
	MaxParallelWalkCount = 16
)

// Check is the closure check of one upload.
type Check struct {
	Info *download.SliceInfo
	// Heads are the commits to check, with their ancestors in the upload.
	Heads []object.Hash
	// Objects are those that the upload's tables list.
	Objects ObjectList
	// ReusePaths lead to the objects that the upload omits.
	ReusePaths remote.ReusePaths
	// MaxGapCount, if not 0, is the length of Gaps from which only one gap is added for each commit.
	MaxGapCount int

	// Commits are the commits that the check has found in the upload, and Gaps what some of them lack.
	Commits []object.Hash
	Gaps    []Gap
	// UnlinkedParents are parents of Commits that are neither in the upload nor among its links.
	UnlinkedParents []object.Hash

	// mutex guards Objects, Gaps and pending, which are the objects to look up.
	mutex   sync.Mutex
	pending []Gap
}

// Gap is an object that Commit needs.
type Gap struct {
	Commit, Hash object.Hash
	// cause is set if the object could not be read, and nil if the upload does not list it.
	cause error
	// replaced are the blobs of the parents of Commit that a delta of Hash may have as its base.
	replaced value.BlobSet
}

// GetProblem describes g for a report.
func (g Gap) GetProblem() remote.Problem {
	cause := cmp.Or(g.cause, object.NewMissingError(g.Hash))
	return remote.Problem{Object: g.Hash, Message: fmt.Sprintf("commit %.12s: %v", g.Commit, cause)}
}

// RunChecks runs checks concurrently. reader supplies commits, tree nodes and chunk lists from any source,
// since only the tables decide what an upload has.
func RunChecks(ctx context.Context, reader object.Reader, checks []*Check) error {
	group, groupContext := errgroup.WithContext(ctx)
	capacity := semaphore.NewWeighted(maxCheckWeight)
	for _, check := range checks {
		weight := check.getWeight()
		if err := capacity.Acquire(groupContext, weight); err != nil {
			return cmp.Or(group.Wait(), context.Cause(ctx))
		}
		group.Go(func() error {
			defer capacity.Release(weight)
			return check.checkUpload(groupContext, reader)
		})
	}
	return group.Wait()
}

func (c *Check) getWeight() int64 {
	return min(1+c.GetTableBytes()/tableBytesPerWeight, maxCheckWeight)
}

// GetTableBytes returns the total length of the upload's object tables.
func (c *Check) GetTableBytes() int64 { return sumTableLengths(c.Info.ListSlices()) }

func (c *Check) checkUpload(ctx context.Context, reader object.Reader) error {
	if err := c.FindCommits(ctx, reader); err != nil {
		return err
	}
	if err := c.WalkCommits(ctx, reader, c.Commits); err != nil {
		return err
	}
	return c.LookUpCommits(ctx)
}

// WalkCommits walks the objects that commits add. Gaps is complete only after LookUpPending.
func (c *Check) WalkCommits(ctx context.Context, reader object.Reader, commits []object.Hash) error {
	walkCount := 1
	if c.GetTableBytes() < int64(len(c.Commits))*tableBytesPerWeight {
		walkCount = MaxParallelWalkCount
	}
	for batch := range slices.Chunk(commits, commitBatchSize) {
		if err := prefetchRoots(ctx, reader, batch); err != nil {
			return err
		}
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(walkCount)
		for _, commit := range batch {
			group.Go(func() error {
				_, err := c.WalkSegment(groupContext, reader, commit, tree.Segment{})
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// LookUpCommits looks up the commits themselves, which an upload stores last, and any pending objects.
func (c *Check) LookUpCommits(ctx context.Context) error {
	for _, commit := range c.Commits {
		c.pending = append(c.pending, Gap{Commit: commit, Hash: commit})
	}
	return c.LookUpPending(ctx)
}

// FindCommits sets Commits to Heads and their ancestors, up to those that the upload links to or lacks.
func (c *Check) FindCommits(ctx context.Context, reader object.Reader) error {
	isVisited := map[lengthlog.ID]bool{}
	for _, link := range c.Info.Header.ListCommitLinks() {
		isVisited[link.Commit] = true
	}
	generations := map[object.Hash]int64{}
	for queue := slices.Clone(c.Heads); len(queue) > 0; queue = queue[1:] {
		hash, id := queue[0], remote.GetCommitID(queue[0])
		if isVisited[id] {
			continue
		}
		isVisited[id] = true
		commit, isInUpload, err := c.describeCommit(ctx, reader, hash)
		if err != nil {
			return err
		}
		if isInUpload {
			c.Commits = append(c.Commits, hash)
			generations[hash] = commit.Generation
			queue = append(queue, commit.Parents...)
		} else {
			c.UnlinkedParents = append(c.UnlinkedParents, hash)
		}
	}
	// This is about the order in which the upload stores their objects.
	slices.SortFunc(c.Commits, func(a, b object.Hash) int {
		return cmp.Or(cmp.Compare(generations[a], generations[b]), a.Compare(b))
	})
	return nil
}

// describeCommit returns the parents and the generation of a commit in the upload, if they can be read.
func (c *Check) describeCommit(ctx context.Context, reader object.Reader, hash object.Hash,
) (commit *object.Commit, isInUpload bool, err error) {
	if commit := c.Info.DescribeCommit(remote.GetCommitID(hash)); commit != nil {
		return commit, true, nil
	}
	// A table still lists the commit if only its record is corrupt.
	if unlisted, err := c.Objects.selectUnlisted(ctx, []Gap{{Hash: hash}}); err != nil || len(unlisted) > 0 {
		return nil, false, err
	}
	if commit, err = object.ReadCommit(ctx, reader, hash); remote.IsUnavailable(err) {
		return &object.Commit{}, true, nil // WalkSegment records the gap
	}
	return commit, true, err
}

// prefetchRoots requests commits, and then the roots of their trees, each in one batch.
func prefetchRoots(ctx context.Context, reader object.Reader, commits []object.Hash) error {
	if len(commits) == 1 {
		return nil // its walk requests the root together with those of its parents
	}
	if err := reader.Prefetch(ctx, commits); err != nil {
		return err
	}
	var roots []object.Hash
	for _, hash := range commits {
		commit, err := object.ReadCommit(ctx, reader, hash)
		if err != nil && !remote.IsUnavailable(err) {
			return err
		}
		if err == nil && commit.Tree != tree.EmptyRoot {
			roots = append(roots, commit.Tree)
		}
	}
	return reader.Prefetch(ctx, roots)
}

// WalkSegment returns the results of tree.WalkAddedSegment. It is safe for concurrent use.
func (c *Check) WalkSegment(ctx context.Context, source object.Reader, commit object.Hash, segment tree.Segment,
) (lastKey []byte, err error) {
	requireObject := func(needed Gap) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.pending = append(c.pending, needed)
		if len(c.pending) < maxPendingCount {
			return nil
		}
		return c.LookUpPending(ctx)
	}
	reader := &missRecorder{Reader: source}
	filter := &reuseFilter{reader: reader, path: c.ReusePaths[remote.GetCommitID(commit)], requireObject: requireObject}
	lastKey, err = remote.WalkCommitSegment(ctx, reader, commit, segment, func(hash object.Hash, _ object.Kind, replaced value.BlobSet) error {
		return filter.addObject(ctx, Gap{Commit: commit, Hash: hash, replaced: replaced})
	})
	if err == nil {
		err = filter.flushPending(ctx)
	}
	if !remote.IsUnavailable(err) {
		return lastKey, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Gaps = append(c.Gaps, Gap{Commit: commit, Hash: *cmp.Or(reader.missing.Load(), &commit), cause: err})
	return nil, nil
}

// LookUpPending adds to Gaps those of the walked objects that the upload does not list.
func (c *Check) LookUpPending(ctx context.Context) error {
	unlisted, err := c.Objects.selectUnlisted(ctx, c.pending)
	hasGap := map[object.Hash]bool{}
	for _, next := range unlisted {
		if c.MaxGapCount == 0 || len(c.Gaps) < c.MaxGapCount || !hasGap[next.Commit] {
			c.Gaps = append(c.Gaps, next)
			hasGap[next.Commit] = true
		}
	}
	c.pending = nil
	return err
}

// missRecorder is a reader that records the first object that was missing.
type missRecorder struct {
	object.Reader
	missing atomic.Pointer[object.Hash]
}

// Read implements object.Reader.
func (r *missRecorder) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	kind, body, err := r.Reader.Read(ctx, hash)
	if errors.Is(err, object.ErrMissing) {
		r.missing.CompareAndSwap(nil, new(hash))
	}
	return kind, body, err
}

// NewChecks returns a check of each upload that links lead to, with those of their commits that it
// contains. It leaves out an upload that contains none, or whose header is corrupt.
func NewChecks(ctx context.Context, server *remote.Server, links []remote.Link) (checks []*Check, err error) {
	var linked []lengthlog.Slice
	commits := map[lengthlog.Slice][]lengthlog.ID{}
	for _, link := range links {
		linked = append(linked, link.Slice)
		commits[link.Slice] = append(commits[link.Slice], link.Commit)
	}
	infos, err := download.ReadSliceInfos(ctx, server, sliceutil.RemoveDuplicates(linked))
	for _, info := range infos {
		if heads := info.FindCommits(commits[info.Slice]); len(heads) > 0 {
			checks = append(checks, NewCheck(server, info, heads, nil))
		}
	}
	return checks, err
}

// NewCheck returns a check of the upload of info. tables has the objects of the slices that are in memory.
func NewCheck(server *remote.Server, info *download.SliceInfo, heads []object.Hash,
	tables map[lengthlog.Slice][]Entry,
) *Check {
	check := &Check{Info: info, Heads: heads, Objects: ObjectList{Server: server}, ReusePaths: info.Header.ReusePaths}
	for _, slice := range info.ListSlices() {
		check.Objects.addSlice(slice, tables)
	}
	return check
}

// GetCursorName returns a name that identifies the commits and the objects of c.
func (c *Check) GetCursorName() string {
	digest := sha256.New()
	for _, hash := range c.Commits {
		digest.Write(hash[:])
	}
	for _, entry := range c.Objects.Entries {
		digest.Write(entry.Hash[:])
	}
	for _, slice := range c.Objects.Unread {
		digest.Write(slice.Append(nil))
	}
	return fmt.Sprintf("closure-%.16x", digest.Sum(nil))
}
