package heal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/transfer/download"
	"github.com/cuvela/bkv/internal/tree"
)

// ErrOnlyAcceptedLosses is the error of a verification that has found nothing else. It matches failure.ErrCorrupt.
var ErrOnlyAcceptedLosses = failure.Errorf(failure.ErrCorrupt, "the only problems are accepted losses")

// Verify implements backend.Inspector.
func (h *Healer) Verify(ctx context.Context, request backend.VerifyRequest) (result backend.VerifyResult, _ error) {
	defer h.session.ForbidFlags()()
	t, err := h.runTask(ctx, func(ctx context.Context, t *task) (err error) {
		result = backend.VerifyResult{}
		if err = t.runOn(ctx, t.ListUsable(), checkWitnesses); isFatal(ctx, err) {
			return err
		} else if request.IsQuick {
			result.Comparison, err = t.compareQuickly(ctx)
		} else {
			err = t.verifyObjects(ctx, request, &result)
		}
		if err == nil && t.IsEveryServerUsable() {
			err = t.verifyExpectedHeads(ctx, request.ExpectedHeads)
		}
		if err == nil && len(t.problems) > 0 { // `remote gc` may have deleted the upload of a provisional head that has vanished.
			err = t.runOn(ctx, t.ListUsable(), func(ctx context.Context, m *replica.Member) error { return m.CheckSnapshot(ctx) })
		}
		return err
	})
	h.CheckCorruptions(ctx, false)
	t.reportUnusable()
	result.Problems, err = t.finish(ctx, err, "checked")
	if count := len(result.Problems); count > 0 && count == t.acceptedCount && errors.Is(err, failure.ErrCorrupt) {
		err = fmt.Errorf("%w, %d in all; `bkv repair` in a clone that has those objects restores them", ErrOnlyAcceptedLosses, count)
	}
	if len(t.Members) == 1 && errors.Is(err, failure.ErrPartial) {
		err = nil // The caller has named only this server.
	}
	return result, err
}

func (t *task) verifyObjects(ctx context.Context, request backend.VerifyRequest, result *backend.VerifyResult) error {
	usable := t.ListUsable()
	checks := make([]*serverCheck, len(usable))
	err := t.runOn(ctx, usable, func(ctx context.Context, m *replica.Member) (err error) {
		checks[slices.Index(usable, m)], err = t.checkServer(ctx, m, request.TemporaryDirectory, nil)
		return err
	})
	var sets []objectindex.Set
	for _, check := range checks {
		if check != nil {
			defer check.objects.Remove()
			check.report()
			result.ObjectCount, result.CommitCount = result.ObjectCount+check.objectCount.Load(), result.CommitCount+check.commitCount
			sets = append(sets, objectindex.NewSortedSet(iterateHashes(ctx, check.objects.Store)))
		}
	}
	if err != nil || !t.IsEveryServerUsable() || (len(sets) == 1 && request.LocalHashes == nil) {
		return err
	}
	result.Comparison = &backend.Comparison{First: usable[0].URL}
	if len(sets) == 1 {
		sets = append(sets, objectindex.NewSortedSet(request.LocalHashes))
	} else {
		result.Comparison.Second = usable[1].URL
	}
	return objectindex.Compare(ctx, sets[0], sets[1], func(difference objectindex.Difference) error {
		if difference.IsInLeft {
			result.Comparison.OnlyFirstCount++
		} else {
			result.Comparison.OnlySecondCount++
		}
		return nil
	})
}

var errIterationEnded = errors.New("the caller has ended the iteration")

func iterateHashes(ctx context.Context, objects *store.Store) iter.Seq2[object.Hash, error] {
	return func(yield func(object.Hash, error) bool) {
		if err := objects.WalkHashes(ctx, func(hash object.Hash) error {
			if !yield(hash, nil) {
				return errIterationEnded
			}
			return nil
		}); err != nil && !errors.Is(err, errIterationEnded) {
			yield(object.Hash{}, err)
		}
	}
}

// verifyExpectedHeads adds a problem for each saved head that no server has, and warns of any other of expected.
func (t *task) verifyExpectedHeads(ctx context.Context, expected []backend.Head) error {
	heads, usable := slices.Clone(expected), t.ListUsable()
	for _, saved := range []map[string]object.Hash{t.State.SavedHeads, t.State.CommonHeads, t.State.MissingHeads} {
		for name, commit := range saved {
			heads = append(heads, backend.Head{Name: name, Commit: commit})
		}
	}
	slices.SortFunc(heads, backend.Head.Compare)
	lost, err := t.selectLost(ctx, usable, slices.Compact(heads))
	for _, head := range lost {
		if t.WasDurable(head) {
			t.addProblem(usable[0], usable[0].GetRecordPath(commitlog.GetRefID(head.Name)), head.Commit,
				"no server has commit %.12s, which was saved on %s; `bkv sync` in this clone pushes it back", head.Commit, head.Name)
		} else {
			usable[0].Warnf("no server has commit %.12s, which this clone has seen on %s", head.Commit, head.Name)
		}
	}
	return err
}

// serverCheck is the hash of every slice that a move on one server reaches, and the closure check of its heads. That check
// trusts no link: each object that an ancestor of a head adds to its parents must be among the intact ones.
type serverCheck struct {
	*task
	member  *replica.Member
	absent  *catchup.Absent
	restore restorer
	// objects has the commits, tree nodes and chunk lists, and a placeholder for each blob.
	objects     *store.Temporary
	objectCount atomic.Int64
	commitCount int64

	mutex sync.Mutex
	// deltas are those whose base has not been found. damage has the slices that are not intact.
	deltas []pack.Entry
	damage []sliceDamage
	gaps   []gap
}

type restorer = func(context.Context, object.Hash) ([]byte, error)

type sliceDamage struct {
	address slice.Address
	// isUnreadable is set if the header or the table is lost. lost are the records that are.
	isUnreadable bool
	lost         []pack.Entry
}

// gap is an object that commit adds, and that the server lacks.
type gap struct {
	commit, hash object.Hash
}

// checkServer returns the check of m, whose objects the caller removes. If restore is not nil, a damaged slice
// counts as empty, and restore is called concurrently for each missing object. It returns the object's record, or nil.
func (t *task) checkServer(ctx context.Context, m *replica.Member, temporaryDirectory string, restore restorer) (_ *serverCheck, err error) {
	check := &serverCheck{task: t, member: m, restore: restore}
	if check.absent, err = catchup.ReadAbsent(ctx, m); err != nil {
		return nil, err
	}
	records, err := listRecords(ctx, m)
	if err != nil {
		return nil, err
	}
	if check.objects, err = store.OpenTemporary(temporaryDirectory); err != nil {
		return nil, err
	}
	walk := storeWalk{member: m, absent: check.absent, visit: check.addSlices}
	if err = walk.run(ctx, records); err == nil {
		err = check.resolveDeltas()
	}
	if err == nil {
		err = check.findGaps(ctx, records)
	}
	if err != nil {
		check.objects.Remove()
		return nil, err
	}
	return check, nil
}

func (c *serverCheck) addSlices(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
	headers, err := c.hashSlices(ctx, c.member, addresses, func(address slice.Address, data []byte) error { return c.addRecords(address, data, nil) })
	if err != nil || c.restore != nil {
		return headers, err
	}
	var pacer catchup.Pacer
	return headers, pacer.ForEachRun(ctx, catchup.SplitRuns(addresses, func(index int) bool { return headers[index] != nil }), func(run catchup.Run) error {
		for offset, address := range run.Addresses {
			data, lost, err := c.reassemble(ctx, []*replica.Member{c.member}, address, false)
			if err == nil && data != nil {
				headers[run.Index+offset], _ = slice.DecodeHeader(address, data) // reassemble has verified it
				err = c.addRecords(address, data, lost)
			}
			if err != nil {
				return err
			}
			c.mutex.Lock()
			c.damage = append(c.damage, sliceDamage{address, data == nil, lost})
			c.mutex.Unlock()
		}
		return nil
	})
}

var blobPlaceholder = pack.AppendPlainRecord(nil, object.KindBlob, nil)

// addRecords stores the objects of the verified slice data, except for lost.
func (c *serverCheck) addRecords(address slice.Address, data []byte, lost []pack.Entry) error {
	_, entries, records, err := slice.Decode(address, data)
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
		} else if pack.GetRecordKind(record) == object.KindBlob {
			record = blobPlaceholder
		}
		err = c.objects.AddRecord(entry.Hash, record)
	}
	return err
}

// resolveDeltas adds the target of each delta whose chain of bases is intact.
func (c *serverCheck) resolveDeltas() (err error) {
	for previousCount := -1; len(c.deltas) != previousCount && err == nil; {
		previousCount = len(c.deltas)
		c.deltas = slices.DeleteFunc(c.deltas, func(delta pack.Entry) bool {
			hasBase, hasErr := c.objects.Has(delta.Base)
			if err = cmp.Or(err, hasErr); hasBase && err == nil {
				err = c.objects.AddRecord(delta.Hash, blobPlaceholder)
			}
			return hasBase
		})
	}
	return cmp.Or(err, c.objects.Flush())
}

// findGaps walks what each ancestor of the heads of records adds to its parents.
func (c *serverCheck) findGaps(ctx context.Context, records []replica.Record) error {
	addGap := func(next gap) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.gaps = append(c.gaps, next)
	}
	commits := func(yield func(object.Hash, error) bool) {
		isVisited := map[codec.ID]bool{}
		var stack []object.Hash
		for _, record := range records {
			stack = append(stack, record.GetMove().Head)
		}
		for len(stack) > 0 {
			hash := stack[len(stack)-1]
			if stack = stack[:len(stack)-1]; isVisited[slice.Abbreviate(hash)] {
				continue
			}
			isVisited[slice.Abbreviate(hash)] = true
			commit, err := object.ReadCommit(ctx, c, hash)
			if errors.Is(err, object.ErrMissing) {
				addGap(gap{hash, hash})
				stack = append(stack, c.listKnownAncestors(hash)...)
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
		for _, hash := range append(hashes, decoded.Parents...) {
			err = cmp.Or(err, visit(hash, 0))
		}
		return err
	})
}

// listKnownAncestors returns the ancestors that an accepted loss states for commit.
func (c *serverCheck) listKnownAncestors(commit object.Hash) []object.Hash {
	for _, entry := range c.absent.ListEntries() {
		if entry.Object == commit && entry.IsGap() {
			return entry.Ancestors
		}
	}
	return nil
}

func (c *serverCheck) hasObject(ctx context.Context, hash object.Hash) (bool, error) {
	if found, err := c.objects.Has(hash); found || err != nil || c.restore == nil {
		return found, err
	}
	record, err := c.restore(ctx, hash)
	if err != nil || record == nil {
		return false, err
	} else if pack.GetRecordKind(record) == object.KindBlob {
		record = blobPlaceholder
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

// report adds the problems of c to its task, one for each object.
func (c *serverCheck) report() {
	isReported := map[object.Hash]bool{}
	reportObject := func(path string, hash object.Hash, message string) {
		if isReported[hash] {
			return
		} else if isReported[hash] = true; c.absent.HasValue(hash) {
			message, c.acceptedCount = fmt.Sprintf("object %s is an accepted loss", hash), c.acceptedCount+1
		}
		c.addProblem(c.member, path, hash, "%s", message)
	}
	var corruptions []replica.Corruption
	defer func() { c.UpdateCorruptions(corruptions, nil) }()
	for _, damage := range c.damage {
		corruptions = append(corruptions, replica.Corruption{URL: c.member.URL, Address: damage.address})
		path := getDataPath(c.member, damage.address)
		if damage.isUnreadable || len(damage.lost) == 0 {
			c.addProblem(c.member, path, object.Hash{}, "%s is corrupt or missing; run `bkv repair`", damage.address)
		}
		for _, entry := range damage.lost {
			reportObject(path, entry.Hash, fmt.Sprintf("object %s in %s is corrupt or missing; run `bkv repair`", entry.Hash, damage.address))
		}
	}
	slices.SortFunc(c.gaps, func(a, b gap) int { return cmp.Or(a.hash.Compare(b.hash), a.commit.Compare(b.commit)) })
	for _, next := range c.gaps {
		reportObject("", next.hash, fmt.Sprintf("commit %.12s needs object %s, which the server lacks; run `bkv repair`", next.commit, next.hash))
	}
}

// maxListedDirectoryCount is the number of pack directories up to which a quick verification lists all.
const maxListedDirectoryCount = 256

// compareQuickly counts the objects in the slices that only one server has. It lists the directories whose bucket digests differ.
func (t *task) compareQuickly(ctx context.Context) (*backend.Comparison, error) {
	usable := t.ListUsable()
	if len(usable) < 2 {
		return nil, t.runOn(ctx, usable, t.checkLastSlices)
	}
	var names [2][]string
	var digests [2]map[string]codec.ID
	if err := t.runOn(ctx, usable, func(ctx context.Context, m *replica.Member) (err error) {
		if names[m.GetIndex()], err = m.GetPacks().ListDirectoryNames(ctx); err == nil && len(names[m.GetIndex()]) > maxListedDirectoryCount {
			digests[m.GetIndex()], err = readDerivedFile[map[string]codec.ID](ctx, m, digestsFileName)
		}
		return err
	}); err != nil {
		return nil, err
	}
	var counts [2]int64
	err := t.runOn(ctx, usable, func(ctx context.Context, m *replica.Member) error {
		peer := m.GetPeer()
		differing := slices.DeleteFunc(names[peer.GetIndex()], func(name string) bool {
			return !digests[0][name].IsZero() && digests[0][name] == digests[1][name]
		})
		result, err := t.compareDirectories(ctx, m, differing, nil)
		if err != nil || len(result.missing) == 0 {
			return err
		}
		reader := download.NewReader(t.Session, peer)
		tables, err := reader.ReadHeaders(ctx, result.missing)
		if err = cmp.Or(err, reader.ReadEntries(ctx, tables)); err != nil {
			return catchup.WrapSourceError(err)
		}
		for _, table := range tables {
			counts[peer.GetIndex()] += int64(len(table.Entries))
		}
		reached, err := t.markReached(ctx, m, true)
		if err == nil && reached == nil {
			m.Warnf("%d slices are only on the other server; `bkv repair --quick` copies them", len(result.missing))
		}
		for _, address := range result.missing {
			if reached != nil && reached.isQueued[getKey(address)] {
				t.addProblem(m, getDataPath(m, address), object.Hash{}, "%s is missing; run `bkv repair --quick`", address)
			}
		}
		return err
	})
	return &backend.Comparison{First: usable[0].URL, Second: usable[1].URL, OnlyFirstCount: counts[0], OnlySecondCount: counts[1]}, err
}
