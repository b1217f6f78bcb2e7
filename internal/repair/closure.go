package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// This file is the closure check, which scrubbing, copying and verification share.
//
// An upload is a slice with its parts. It is complete if it has every object that its commits add to their
// parents. By induction, a server has the closure of a head if each ancestor is in a complete upload whose
// slices match their tables. So the check needs one upload at a time, and trusts no link or position.

const (
	// maxPendingCount bounds the objects that a check has visited and not yet looked up.
	maxPendingCount = 1 << 16
	// maxTableReadSize is the number of table bytes after which a lookup reads no further table at once.
	maxTableReadSize = 2 << 20
	// The concurrent checks have a total weight of maxCheckWeight. Each has 1, and 1 more for every
	// tableBytesPerWeight bytes of its tables.
	maxCheckWeight      = 64
	tableBytesPerWeight = 128 << 10
	// maxGapCount bounds the missing objects that are recorded for one upload, beyond one for each commit.
	maxGapCount = 1000
)

// uploadCheck is the closure check of one upload.
type uploadCheck struct {
	info *remote.SliceInfo
	// heads are the commits to check, with their ancestors in the upload.
	heads []object.Hash
	// objects are those that the upload's tables list.
	objects objectList

	// commits are the commits that the check has found in the upload, and gaps what some of them lack.
	commits []object.Hash
	gaps    []gap
	// unlinkedParents are parents of commits that are neither in the upload nor among its links.
	unlinkedParents []object.Hash

	pending []gap
}

// gap is an object that commit needs.
type gap struct {
	commit, hash object.Hash
	// cause is set if the object could not be read, and nil if the upload does not list it.
	cause error
}

func (g gap) getProblem() remote.Problem {
	cause := cmp.Or(g.cause, object.NewMissingError(g.hash))
	return remote.Problem{Object: g.hash, Message: fmt.Sprintf("commit %.12s: %v", g.commit, cause)}
}

// runChecks runs checks concurrently. reader supplies commits, tree nodes and chunk lists from any source,
// since only the tables decide what an upload has.
func runChecks(ctx context.Context, reader object.Reader, checks []*uploadCheck) error {
	group, groupContext := errgroup.WithContext(ctx)
	capacity := semaphore.NewWeighted(maxCheckWeight)
	for _, check := range checks {
		weight := check.getWeight()
		if err := capacity.Acquire(groupContext, weight); err != nil {
			return cmp.Or(group.Wait(), context.Cause(ctx))
		}
		group.Go(func() error {
			defer capacity.Release(weight)
			return check.walkCommits(groupContext, reader)
		})
	}
	return group.Wait()
}

func (c *uploadCheck) getWeight() int64 {
	var tableBytes int64
	for _, slice := range c.info.ListSlices() {
		tableBytes += slice.TableLength
	}
	return min(1+tableBytes/tableBytesPerWeight, maxCheckWeight)
}

// walkCommits checks heads and their ancestors, up to the commits that the upload links to.
func (c *uploadCheck) walkCommits(ctx context.Context, reader object.Reader) error {
	isVisited := map[lengthlog.ID]bool{}
	for _, link := range c.info.Header.ListCommitLinks() {
		isVisited[link.Commit] = true
	}
	for queue := slices.Clone(c.heads); len(queue) > 0; queue = queue[1:] {
		hash, id := queue[0], remote.GetCommitID(queue[0])
		if isVisited[id] {
			continue
		}
		isVisited[id] = true
		if !c.info.Contains(id) { // a table may still list it, if only its record is corrupt
			unlisted, err := c.objects.selectUnlisted(ctx, []gap{{hash: hash}})
			if err != nil {
				return err
			}
			if len(unlisted) > 0 {
				c.unlinkedParents = append(c.unlinkedParents, hash)
				continue
			}
		}
		parents, err := c.walkCommit(ctx, reader, hash)
		if err != nil {
			return err
		}
		c.commits = append(c.commits, hash)
		queue = append(queue, parents...)
	}
	return c.lookUpPending(ctx)
}

func (c *uploadCheck) walkCommit(ctx context.Context, source object.Reader, hash object.Hash,
) (parents []object.Hash, err error) {
	reader := &missRecorder{Reader: source}
	c.pending = append(c.pending, gap{commit: hash, hash: hash})
	commit, err := object.ReadCommit(ctx, reader, hash)
	if err == nil {
		parents = commit.Parents
		err = remote.WalkCommit(ctx, reader, hash, func(added object.Hash, _ object.Kind) error {
			c.pending = append(c.pending, gap{commit: hash, hash: added})
			if len(c.pending) < maxPendingCount {
				return nil
			}
			return c.lookUpPending(ctx)
		})
	}
	if !remote.IsUnavailable(err) {
		return parents, err
	}
	c.gaps = append(c.gaps, gap{commit: hash, hash: *cmp.Or(reader.missing.Load(), &hash), cause: err})
	return parents, nil
}

func (c *uploadCheck) lookUpPending(ctx context.Context) error {
	unlisted, err := c.objects.selectUnlisted(ctx, c.pending)
	for _, next := range unlisted {
		if len(c.gaps) < maxGapCount || c.gaps[len(c.gaps)-1].commit != next.commit {
			c.gaps = append(c.gaps, next)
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

// objectList is the set of the objects in hashes and in the tables of unread, which are slices of server.
type objectList struct {
	hashes []object.Hash
	server *remote.Server
	unread []lengthlog.Slice
}

// addSlice adds the objects of slice, whose table is read unless tables has it.
func (l *objectList) addSlice(slice lengthlog.Slice, tables map[lengthlog.Slice][]object.Hash) {
	if hashes, isRead := tables[slice]; isRead {
		l.hashes = append(l.hashes, hashes...)
	} else {
		l.unread = append(l.unread, slice)
	}
}

// selectUnlisted removes from needed the objects that l has.
//
// An upload stores its objects in the order of a walk. So the tables that have none of needed move to the end of
// l.unread, and the calls of one walk together read each table about three times.
func (l *objectList) selectUnlisted(ctx context.Context, needed []gap) ([]gap, error) {
	isUnlisted := make(map[object.Hash]bool, len(needed))
	for _, next := range needed {
		isUnlisted[next.hash] = true
	}
	for _, hash := range l.hashes {
		delete(isUnlisted, hash)
	}
	var matching, others []lengthlog.Slice
	for len(l.unread) > 0 && len(isUnlisted) > 0 {
		count := 0
		for byteCount := int64(0); count < len(l.unread) && byteCount < maxTableReadSize; count++ {
			byteCount += l.unread[count].TableLength
		}
		entries, err := l.server.ReadTables(ctx, l.unread[:count])
		if err != nil {
			return nil, err
		}
		countBefore := len(isUnlisted)
		for _, entry := range entries {
			delete(isUnlisted, entry.Hash)
		}
		if len(isUnlisted) < countBefore {
			matching = append(matching, l.unread[:count]...)
		} else {
			others = append(others, l.unread[:count]...)
		}
		l.unread = l.unread[count:]
	}
	l.unread = slices.Concat(matching, l.unread, others)
	return slices.DeleteFunc(needed, func(next gap) bool { return !isUnlisted[next.hash] }), nil
}

func listHashes(records []remote.ObjectRecord) []object.Hash {
	hashes := make([]object.Hash, len(records))
	for index, next := range records {
		hashes[index] = next.Hash
	}
	return hashes
}

// newUploadChecks returns a check of each upload that links lead to, with those of their commits that it
// contains. It leaves out an upload that contains none, or whose header is corrupt.
func newUploadChecks(ctx context.Context, server *remote.Server, links []remote.Link) (checks []*uploadCheck, err error) {
	var linked []lengthlog.Slice
	commits := map[lengthlog.Slice][]lengthlog.ID{}
	for _, link := range links {
		linked = append(linked, link.Slice)
		commits[link.Slice] = append(commits[link.Slice], link.Commit)
	}
	infos, err := server.ReadSliceInfos(ctx, removeDuplicates(linked))
	for _, info := range infos {
		if heads := info.FindCommits(commits[info.Slice]); len(heads) > 0 {
			checks = append(checks, newUploadCheck(server, info, heads, nil))
		}
	}
	return checks, err
}

// newUploadCheck returns a check of the upload of info. tables has the objects of the slices that are in memory.
func newUploadCheck(server *remote.Server, info *remote.SliceInfo, heads []object.Hash,
	tables map[lengthlog.Slice][]object.Hash,
) *uploadCheck {
	check := &uploadCheck{info: info, heads: heads, objects: objectList{server: server}}
	for _, slice := range info.ListSlices() {
		check.objects.addSlice(slice, tables)
	}
	return check
}
