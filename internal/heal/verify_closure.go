package heal

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/transfer/download"
	"github.com/cuvela/bkv/internal/tree"
)

// serverCheck is the hash of every slice that a move on one server reaches, and the closure check of its heads. That check
// trusts no link: each object that an ancestor of a head adds to its parents must be among the intact ones.
type serverCheck struct {
	*task
	member *replica.Member
	absent *catchup.Absent
	walk   storeWalk
	// records are those whose moves walk follows.
	records []replica.Record
	// salvage is nil unless the missing objects are to be restored.
	salvage *salvage
	// objects has the commits, tree nodes and chunk lists, and a placeholder for each blob.
	objects     *store.Temporary
	objectCount atomic.Int64
	commitCount int64
	isVisited   map[codec.ID]bool

	mutex sync.Mutex
	// deltas are those whose base has not been found. damage has the slices that are not intact.
	deltas []pack.Entry
	damage []sliceDamage
	gaps   []gap
}

type sliceDamage struct {
	address slice.Address
	// isUnreadable is set if the header or the table is lost. lost are the records that are.
	isUnreadable bool
	lost         []pack.Entry
}

// gap is an object that commit adds, and that the server lacks. For a missing commit, both fields are equal.
type gap struct {
	commit, hash object.Hash
}

// checkServer returns the check of m, which fills the empty store objects. s may be nil.
func (t *task) checkServer(ctx context.Context, m *replica.Member, objects *store.Temporary, s *salvage) (_ *serverCheck, err error) {
	check := &serverCheck{task: t, member: m, salvage: s, objects: objects, isVisited: map[codec.ID]bool{}}
	if check.absent, err = catchup.ReadAbsent(ctx, m); err != nil {
		return nil, err
	} else if s != nil { // The check skips a slice that another healer has listed meanwhile, so no new move may link to that.
		s.copier.Absent = check.absent
	}
	records, err := listRecords(ctx, m)
	if err != nil {
		return nil, err
	}
	check.records, check.walk = records, storeWalk{member: m, absent: check.absent, visit: check.addSlices}
	if s != nil {
		check.walk.visit = visitOnce(check.addSlices)
	}
	if err = check.walk.run(ctx, records); err == nil {
		err = check.resolveDeltas(ctx, records)
	}
	if err == nil && s == nil {
		err = check.findGaps(ctx, listHeads(records))
	}
	if err != nil {
		return nil, err
	}
	return check, nil
}

func listHeads(records []replica.Record) []object.Hash {
	return sliceutil.Map(records, func(record replica.Record) object.Hash { return record.GetMove().Head })
}

func listTargets(records []replica.Record) []download.Target {
	return sliceutil.Map(records, func(record replica.Record) download.Target { return download.NewTarget(record.Ref, record.GetMove()) })
}

func (c *serverCheck) addSlices(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
	addIntact := func(address slice.Address, data []byte) error { return c.addRecords(address, data, nil) }
	headers, err := c.hashSlices(ctx, c.member, addresses, addIntact)
	if err != nil {
		return nil, err
	}
	var pacer catchup.Pacer
	return headers, pacer.ForEachRun(ctx, catchup.SplitRuns(addresses, func(index int) bool { return headers[index] != nil }), func(run catchup.Run) (err error) {
		for offset := 0; err == nil && offset < len(run.Addresses); offset++ {
			if c.salvage != nil {
				headers[run.Index+offset], err = c.salvage.addDamaged(ctx, run.Addresses[offset], addIntact)
			} else {
				headers[run.Index+offset], err = c.addDamaged(ctx, run.Addresses[offset])
			}
		}
		return err
	})
}

// addDamaged stores the intact objects of the damaged slice at address, and returns its header or nil.
func (c *serverCheck) addDamaged(ctx context.Context, address slice.Address) (header *slice.Header, _ error) {
	data, lost, err := c.reassemble(ctx, []*replica.Member{c.member}, address, false)
	if err == nil && data != nil {
		header, _ = slice.DecodeHeader(address, data) // reassemble has verified it
		err = c.addRecords(address, data, lost)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.damage = append(c.damage, sliceDamage{address, data == nil, lost})
	return header, err
}

// addRecords stores the objects of the verified slice data, except for lost.
func (c *serverCheck) addRecords(address slice.Address, data []byte, lost []pack.Entry) error {
	header, entries, records, err := slice.Decode(address, data)
	if err == nil && c.salvage != nil {
		c.salvage.addIntact(address, header, entries)
	}
	isLost := map[int64]bool{}
	for _, entry := range lost {
		isLost[entry.Offset] = true
	}
	for _, entry := range entries {
		record := records[entry.Offset:][:entry.Length]
		if err != nil || isLost[entry.Offset] {
			continue
		} else if c.objectCount.Add(1); !entry.Base.IsZero() {
			c.mutex.Lock()
			c.deltas = append(c.deltas, entry)
			c.mutex.Unlock()
			continue
		}
		err = c.objects.AddRecord(entry.Hash, record)
	}
	return err
}

// resolveDeltas adds the target of each delta whose chain of bases is intact, and decodes to that target.
func (c *serverCheck) resolveDeltas(ctx context.Context, records []replica.Record) (err error) {
	var targets []object.Hash
	isResolved := map[object.Hash]bool{}
	for previousCount := -1; len(c.deltas) != previousCount && err == nil; {
		previousCount = len(c.deltas)
		c.deltas = slices.DeleteFunc(c.deltas, func(delta pack.Entry) bool {
			hasBase, hasErr := c.objects.Has(delta.Base)
			if err, hasBase = cmp.Or(err, hasErr), hasBase || isResolved[delta.Base]; hasBase && !isResolved[delta.Hash] {
				isResolved[delta.Hash], targets = true, append(targets, delta.Hash)
			}
			return hasBase
		})
	}
	var undecodable []object.Hash
	if err == nil {
		undecodable, err = download.ListUnreadable(ctx, c.session, c.member, listTargets(records), targets)
	}
	for _, hash := range undecodable {
		isResolved[hash] = false
	}
	for _, hash := range targets {
		if err == nil && isResolved[hash] {
			err = c.objects.AddPlaceholder(hash)
		}
	}
	return cmp.Or(err, c.objects.Flush())
}

// findGaps walks what each ancestor of heads adds to its parents. It skips the commits of earlier calls.
func (c *serverCheck) findGaps(ctx context.Context, heads []object.Hash) error {
	addGap := func(next gap) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.gaps = append(c.gaps, next)
	}
	commits := func(yield func(object.Hash, error) bool) {
		for stack := slices.Clone(heads); len(stack) > 0; {
			hash := stack[len(stack)-1]
			if stack = stack[:len(stack)-1]; c.isVisited[slice.Abbreviate(hash)] {
				continue
			}
			c.isVisited[slice.Abbreviate(hash)] = true
			commit, err := object.ReadCommit(ctx, c, hash)
			if c.salvage != nil {
				c.salvage.commits[hash] = commit
			}
			if errors.Is(err, object.ErrMissing) {
				addGap(gap{hash, hash})
				stack = append(stack, c.findListedGap(hash).Ancestors...)
				continue
			} else if !yield(hash, err) || err != nil {
				return
			}
			c.commitCount, stack = c.commitCount+1, append(stack, commit.Parents...)
		}
	}
	return pipeline.ForEach(ctx, commits, func(ctx context.Context, commit object.Hash) error {
		visit := func(hash object.Hash, _ object.Kind) error {
			found, err := c.hasObject(ctx, hash)
			if err == nil && !found {
				addGap(gap{commit, hash})
			}
			return err
		}
		err := objectwalk.WalkCommit(ctx, c, commit, visit)
		if !errors.Is(err, object.ErrMissing) {
			return err
		}
		// A parent or a tree node is missing. What a lost parent has added is in this tree too.
		decoded, err := object.ReadCommit(ctx, c, commit)
		if err != nil {
			return err
		}
		base := tree.EmptyRoot
		for _, hash := range slices.Backward(decoded.Parents) {
			if parent, err := object.ReadCommit(ctx, c, hash); err == nil {
				base = parent.Tree
			}
		}
		hashes, err := objectwalk.ListReadableObjects(ctx, c, decoded.Tree, base)
		for _, hash := range hashes {
			err = cmp.Or(err, visit(hash, 0))
		}
		return err
	})
}

// findListedGap returns the accepted loss of commit, or zero.
func (c *serverCheck) findListedGap(commit object.Hash) loss.Entry {
	for _, entry := range c.absent.ListEntries() {
		if entry.Object == commit && entry.IsGap() {
			return entry
		}
	}
	return loss.Entry{}
}

func (c *serverCheck) hasObject(ctx context.Context, hash object.Hash) (bool, error) {
	if found, err := c.objects.Has(hash); found || err != nil || c.salvage == nil {
		return found, err
	}
	record, err := c.salvage.restoreObject(ctx, hash)
	if err != nil || record == nil {
		return false, err
	}
	return true, c.objects.AddRecord(hash, record)
}

// Prefetch implements object.Reader.
func (c *serverCheck) Prefetch(context.Context, []object.Hash) error { return nil }

// Read implements object.Reader.
func (c *serverCheck) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	if _, err := c.hasObject(ctx, hash); err != nil {
		return 0, nil, err
	}
	return c.objects.Read(ctx, hash)
}
