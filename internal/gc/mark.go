package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// The flags of a store.InventoryEntry. An object without any is garbage. Each walk visits only the objects that lack its flag.
const (
	flagSaved    = 1 << iota // a commit that is saved on every remote leads to it
	flagLive                 // another root leads to it
	flagOrdered              // it is in marking.order
	flagOffline              // it is in a tree that commands read offline
	flagOrigins              // it is in a tree of baseline origins
	flagLost                 // a remote has lost it, or an object that leads to it
	flagRetained             // it is not evictable
	flagEvicted
)

// The indexes of InventoryEntry.Counts. Each saved object has one owner: the object through which the newest commit leads to it. An
// owner is evicted only together with all that it owns, so every remaining object stays reachable.
const (
	ownerIndex = iota // holds the owner's index plus one, or 0
	ownedCount
)

// maxRetainedValueSize is the store.InventoryEntry.Size up to which a value of an offline tree is retained, like the manifest of a
// segmented file. Evicting it would free little more than its index entry.
const maxRetainedValueSize = 200

func isRemoved(entry store.InventoryEntry) bool {
	return entry.Flags == 0 || entry.Flags&flagEvicted != 0
}

// marking is the classification of the objects at one moment.
type marking struct {
	*repo.Repository
	roots     Roots
	inventory store.Inventory
	// order has the indexes of the saved objects by the oldest commit that leads to them, each after the objects that it refers to.
	order []int32
	// isComplete makes an absent tree node or chunk list an error, because it would hide objects that are in use.
	isComplete bool
}

// commitNode is a stored commit.
type commitNode struct {
	index      int
	generation int64
	tree       object.Hash
}

// markObjects classifies every flushed object. Without isOverLimit none is evictable. isLocked states that nothing changes meanwhile.
func (c Collector) markObjects(ctx context.Context, isOverLimit, isLocked bool) (m *marking, err error) {
	m = &marking{Repository: c.Repository}
	if isLocked {
		if err := c.Store.Flush(); err != nil {
			return nil, err
		}
	}
	c.Graph.GetLosses().Invalidate()
	head, headErr := c.ReadHeadRef()
	refs, refsErr := c.ListRefs("")
	if m.roots, err = c.ReadRoots(ctx); cmp.Or(headErr, refsErr, err) != nil {
		return nil, cmp.Or(headErr, refsErr, err)
	}
	losses, err := c.Graph.GetLosses().ListEntries()
	if err != nil {
		return nil, err
	}
	if m.inventory, err = c.Store.ReadInventory(ctx); err != nil {
		return nil, err
	}
	isLazy, heads := c.Objects.IsLazy(), repo.CollectCommits(refs)
	m.isComplete = isLocked && !isLazy && len(losses) == 0
	if err := m.markSaved(ctx, isOverLimit); err != nil {
		return nil, err
	}
	if err := m.markUnsaved(ctx, heads, isOverLimit); err != nil {
		return nil, err
	}
	if err := m.markStaged(ctx, head); err != nil {
		return nil, err
	}
	m.isComplete = false // the other roots may be partly stored
	origins, err := m.markBaseline(ctx, isOverLimit)
	if err != nil {
		return nil, err
	}
	if err := m.markUnsaved(ctx, slices.Concat(m.roots.Commits, origins), isOverLimit); err != nil {
		return nil, err
	}
	for _, ref := range refs {
		if _, found := m.inventory.FindIndex(ref.Commit); found && isOverLimit && !strings.HasPrefix(ref.Name, repo.TagNamespace) {
			commit, err := object.ReadCommit(ctx, c.Store, ref.Commit)
			if err != nil {
				return nil, err
			} else if err := m.markOffline(ctx, commit.Tree); err != nil {
				return nil, err
			}
		}
	}
	return m, m.markUnreferenced(ctx, isLazy, len(losses) > 0 || m.roots.HasCorruption, isOverLimit)
}

// walkObjects gives flag to each stored object that next leads to, and calls visit, unless that is nil, after those that it refers to.
func (m *marking) walkObjects(ctx context.Context, next object.Reference, owner int, flag uint32, visit func(index, owner int, kind object.Kind)) error {
	index, found := m.inventory.FindIndex(next.Hash)
	if !found && m.isComplete && next.Kind != object.KindBlob && next.Hash != tree.EmptyRoot {
		return newUnreadableError(object.NewMissingError(next.Hash))
	} else if !found || m.inventory[index].Flags&flag != 0 {
		return nil
	}
	m.inventory[index].Flags |= flag
	if next.Kind != object.KindBlob {
		listReferences := tree.ListReferences
		if next.Kind == object.KindChunkList {
			listReferences = value.ListReferences
		}
		body, err := object.ReadBody(ctx, m.Store, next.Hash, next.Kind)
		if err != nil {
			return newUnreadableError(err)
		}
		references, err := listReferences(body)
		for position := 0; err == nil && position < len(references); position++ {
			err = m.walkObjects(ctx, references[position], index, flag, visit)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	if visit != nil {
		visit(index, owner, next.Kind)
	}
	return nil
}

func (m *marking) walkTree(ctx context.Context, root object.Hash, flag uint32, visit func(index, owner int, kind object.Kind)) error {
	return m.walkObjects(ctx, object.Reference{Hash: root, Kind: object.KindNode}, -1, flag, visit)
}

func newUnreadableError(cause error) error {
	return fmt.Errorf("nothing was freed, because the objects in use cannot be listed; run `bkv repair`: %w", cause)
}

// visitCommits calls visit for heads and their stored ancestors. It does not continue beyond a commit for which isVisited is true.
// In a lazy clone it also continues below a deferred history.
func (m *marking) visitCommits(ctx context.Context, heads []object.Hash, isVisited func(index int) bool, visit func(int, *object.Commit) error) error {
	for pending := slices.Clone(heads); len(pending) > 0; {
		hash := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		index, found := m.inventory.FindIndex(hash)
		if !found && m.isComplete {
			return newUnreadableError(object.NewMissingError(hash))
		} else if !found || isVisited(index) {
			continue
		}
		commit, err := object.ReadCommit(ctx, m.Store, hash)
		if err != nil {
			return newUnreadableError(err)
		} else if err := cmp.Or(visit(index, commit), ctx.Err()); err != nil {
			return err
		}
		pending = append(pending, commit.Parents...)
		if ancestor, found := m.roots.DeferredAncestors[hash]; found && m.Objects.IsLazy() {
			pending = append(pending, ancestor)
		}
	}
	return nil
}

// markSaved marks the closures of the commits that are saved on every remote. With needsOrder it also sets m.order.
func (m *marking) markSaved(ctx context.Context, needsOrder bool) error {
	if !needsOrder {
		return nil // markUnsaved covers them
	}
	var saved []commitNode
	wasComplete := m.isComplete
	m.isComplete = false // a head that has only been listed is absent, or partly stored
	defer func() { m.isComplete = wasComplete }()
	for remoteIndex, heads := range m.roots.SavedHeads {
		// The Counts of a commit are the number of the last remote that has it, and how many do.
		isVisited := func(index int) bool { return m.inventory[index].Counts[ownerIndex] > int32(remoteIndex) }
		if err := m.visitCommits(ctx, heads, isVisited, func(index int, commit *object.Commit) error {
			counts := &m.inventory[index].Counts
			if counts[ownerIndex], counts[ownedCount] = int32(remoteIndex+1), counts[ownedCount]+1; int(counts[ownedCount]) == len(m.roots.SavedHeads) {
				saved = append(saved, commitNode{index, commit.Generation, commit.Tree})
			}
			return nil
		}); err != nil {
			return err
		}
	}
	slices.SortFunc(saved, func(a, b commitNode) int { return cmp.Or(cmp.Compare(a.generation, b.generation), a.index-b.index) })
	for _, commit := range slices.Backward(saved) {
		m.inventory[commit.index].Flags |= flagSaved
		m.isComplete = wasComplete && m.Graph.Contains(m.inventory[commit.index].Hash)
		if err := m.walkTree(ctx, commit.tree, flagSaved, func(index, owner int, _ object.Kind) {
			if m.inventory[index].Counts[ownerIndex] = int32(owner + 1); owner >= 0 {
				m.inventory[owner].Counts[ownedCount]++
			}
		}); err != nil {
			return err
		}
	}
	m.isComplete = false
	for _, commit := range saved {
		if err := m.walkTree(ctx, commit.tree, flagOrdered, func(index, _ int, _ object.Kind) { m.order = append(m.order, int32(index)) }); err != nil {
			return err
		}
	}
	return nil
}

// markUnsaved marks the closures of those of heads and their ancestors that markSaved has not. With isEvicting it retains every
// object of the values that they change, even if a saved commit has it too.
func (m *marking) markUnsaved(ctx context.Context, heads []object.Hash, isEvicting bool) error {
	isVisited := func(index int) bool { return m.inventory[index].Flags&(flagSaved|flagLive) != 0 }
	return m.visitCommits(ctx, heads, isVisited, func(index int, commit *object.Commit) error {
		m.inventory[index].Flags |= flagLive
		if err := m.walkTree(ctx, commit.Tree, flagLive, nil); err != nil || !isEvicting {
			return err
		}
		return m.retainChanges(ctx, commit.Tree, commit.Parents)
	})
}

// retainChanges retains what the tree root adds to that of the first of parents.
func (m *marking) retainChanges(ctx context.Context, root object.Hash, parents []object.Hash) error {
	base := tree.EmptyRoot
	if len(parents) > 0 {
		if parent, err := object.ReadCommit(ctx, m.Store, parents[0]); err == nil { // without it, the whole tree is retained
			base = parent.Tree
		}
	}
	hashes, err := objectwalk.ListReadableObjects(ctx, m.Store, root, base)
	for _, hash := range hashes {
		if index, found := m.inventory.FindIndex(hash); found {
			m.inventory[index].Flags |= flagRetained
		}
	}
	return err
}

func (m *marking) markStaged(ctx context.Context, head repo.Head) error {
	if head.StagedTree.IsZero() {
		return nil
	}
	if err := cmp.Or(m.walkTree(ctx, head.StagedTree, flagLive, nil), m.markOffline(ctx, head.StagedTree)); err != nil {
		return err
	}
	return m.retainChanges(ctx, head.StagedTree, []object.Hash{head.Commit})
}

// markOffline marks the tree root, and retains its nodes and its smallest values.
func (m *marking) markOffline(ctx context.Context, root object.Hash) error {
	return m.walkTree(ctx, root, flagOffline, func(index, _ int, kind object.Kind) {
		if entry := &m.inventory[index]; kind == object.KindNode || (kind == object.KindBlob && entry.Size <= maxRetainedValueSize) {
			entry.Flags |= flagRetained
		}
	})
}

// markBaseline marks the recorded versions of files, and returns the commits to which those refer. With isOverLimit it omits the
// versions before an import that is saved, which only an import on another branch reads.
func (m *marking) markBaseline(ctx context.Context, isOverLimit bool) (commits []object.Hash, _ error) {
	index := baseline.Index{Objects: m.Store, Root: m.roots.Baseline}
	references, err := index.ListReferences(ctx)
	if err == nil {
		err = m.walkTree(ctx, index.Root, flagOffline, func(index, _ int, _ object.Kind) { m.inventory[index].Flags |= flagRetained })
	}
	for pending := references.OriginTrees; err == nil && len(pending) > 0; pending = pending[1:] {
		var addresses []object.Hash
		err = m.walkTree(ctx, pending[0], flagOrigins, func(index, _ int, kind object.Kind) {
			if m.inventory[index].Flags |= flagRetained; kind == object.KindBlob {
				addresses = append(addresses, m.inventory[index].Hash)
			}
		})
		for _, address := range addresses {
			origin, readErr := baseline.ReadOrigin(ctx, m.Store, address)
			index, found := m.inventory.FindIndex(origin.Commit)
			if err = cmp.Or(err, readErr); !isOverLimit || !found || m.inventory[index].Flags&flagSaved == 0 {
				pending, references.Trees = append(pending, origin.PreviousOrigins), append(references.Trees, origin.PreviousFiles)
				references.Commits = append(references.Commits, origin.Commit)
			}
		}
	}
	for _, root := range references.Trees {
		err = cmp.Or(err, m.markOffline(ctx, root))
	}
	return references.Commits, err
}

// markUnreferenced keeps what no root leads to, but of which the clone may have the last copy. A lazy clone keeps every commit but the dropped ones, since
// it may lack the history that leads to it. A full one keeps the closure of each merge, which it may have pushed as the leader of other
// clones' syncs. After a loss, both keep every commit's closure and the lost objects.
func (m *marking) markUnreferenced(ctx context.Context, isLazy, hasLosses, isEvicting bool) error {
	dropped := slices.SortedFunc(slices.Values(m.roots.Dropped), object.Hash.Compare)
	for index, entry := range m.inventory {
		isLost := hasLosses && m.Graph.GetLosses().IsLost(entry.Hash)
		if m.inventory[index].Flags != 0 && !isLost {
			continue
		}
		record, err := m.Store.ReadRecord(entry.Hash)
		if errors.Is(err, failure.ErrCorrupt) {
			continue
		} else if err != nil {
			return err
		}
		switch kind := pack.GetRecordKind(record); {
		case kind == object.KindCommit && (hasLosses || (!isLazy && m.isMerge(ctx, entry.Hash))):
			err = m.markUnsaved(ctx, []object.Hash{entry.Hash}, isEvicting)
		case kind == object.KindCommit && isLazy && !containsHash(dropped, entry.Hash):
			m.inventory[index].Flags |= flagRetained
		case isLost:
			err = m.walkObjects(ctx, object.Reference{Hash: entry.Hash, Kind: kind}, -1, flagLost, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *marking) isMerge(ctx context.Context, hash object.Hash) bool {
	commit, err := object.ReadCommit(ctx, m.Store, hash)
	return err == nil && len(commit.Parents) > 1
}
