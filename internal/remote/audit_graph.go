package remote

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

// headerBatchSize is the number of headers that are in memory with their skip links.
const headerBatchSize = 16 << 10

// sliceGraph holds a server's slices with their dependencies.
type sliceGraph struct {
	nodes map[lengthlog.Slice]*sliceNode
	// committed are the committed slices, each after its dependencies.
	committed []*sliceNode
	// holders maps a commit's hash prefix to a complete slice that holds its closure.
	holders map[lengthlog.ID]lengthlog.Slice
	// sizes are the listed sizes of the pack files.
	sizes map[lengthlog.ID]lengthlog.Lengths
	// relayPushes identifies the uploads of this session whose records OnRecord has received.
	relayPushes map[uint64]bool
	// trustedOffsets maps each epoch in which a restore is evident to the offset after which entries are suspect.
	trustedOffsets map[int64]int64
	isCurrent      bool
}

type sliceNode struct {
	lengthlog.Slice
	dependencies []Link
	// original is set if the slice is the replacement of a damaged one.
	original *lengthlog.Slice
	// damage is what Scan found in the table and the records.
	damage []Problem
	// epoch is that of the entry that committed the slice, or 0.
	epoch int64
	// replacement is the latest intact replacement.
	replacement *sliceNode

	hasHeader, isScanned, isShort bool
	// isSuspect is set if a late truncate or delete may still remove the slice; see DistrustLateSlices.
	isSuspect bool
	// hasFailedCopy is set once a relay has found no intact copy of all of the records.
	hasFailedCopy atomic.Bool
	// isComplete is set if the slice and all that it depends on are committed, intact or replaced, and not suspect.
	isComplete bool
}

// isReadable reports whether n's header and extents are committed and present.
func (n *sliceNode) isReadable() bool { return n.epoch != 0 && n.hasHeader && !n.isShort }

func (n *sliceNode) isIntact() bool {
	return n.isReadable() && (len(n.damage) == 0 || n.replacement != nil)
}

// loadNodes reads the headers of roots and of all that they depend on, unless it has read them before.
func (a *Audit) loadNodes(ctx context.Context, roots []lengthlog.Slice) error {
	var pending []lengthlog.Slice
	isPending := map[lengthlog.Slice]bool{}
	enqueue := func(slice lengthlog.Slice) {
		if a.graph.nodes[slice] == nil && !isPending[slice] {
			isPending[slice], pending = true, append(pending, slice)
		}
	}
	for _, slice := range roots {
		enqueue(slice)
	}
	for len(pending) > 0 {
		batch := pending[:min(len(pending), headerBatchSize)]
		headers := make([]*Header, len(batch))
		err := a.readHeaders(ctx, batch, func(index int, header *Header, _ error) error {
			headers[index] = header
			return nil
		})
		if err != nil {
			return err
		}
		pending = pending[len(batch):]
		for index, header := range headers {
			node := &sliceNode{Slice: batch[index], hasHeader: header != nil}
			if a.graph.nodes[node.Slice] = node; !node.hasHeader {
				continue
			}
			node.dependencies, node.original = header.Dependencies, header.getOriginal()
			for _, link := range slices.Concat(header.Dependencies, header.Skips) {
				enqueue(link.Slice)
			}
		}
	}
	return nil
}

// sortNodes returns the nodes that roots lead to through links that isFollowed accepts, each after
// its dependencies.
func (g *sliceGraph) sortNodes(roots []lengthlog.Slice, isFollowed func(Link) bool) (sorted []*sliceNode) {
	type frame struct {
		node      *sliceNode
		linkIndex int
	}
	var stack []frame
	isVisited := map[*sliceNode]bool{}
	visit := func(slice lengthlog.Slice) {
		if node := g.nodes[slice]; !isVisited[node] {
			isVisited[node], stack = true, append(stack, frame{node: node})
		}
	}
	for _, root := range roots {
		for visit(root); len(stack) > 0; {
			top := &stack[len(stack)-1]
			if top.linkIndex == len(top.node.dependencies) {
				sorted, stack = append(sorted, top.node), stack[:len(stack)-1]
				continue
			}
			link := top.node.dependencies[top.linkIndex]
			if top.linkIndex++; isFollowed(link) {
				visit(link.Slice)
			}
		}
	}
	return sorted
}

func acceptLink(Link) bool { return true }

// LoadGraph reads the sizes of the packs and the headers of the slices, unless it has done so since
// Tables last changed.
func (a *Audit) LoadGraph(ctx context.Context) error {
	g := &a.graph
	if g.isCurrent {
		return nil
	}
	var named []lengthlog.Slice
	for index := range a.records {
		if record := &a.records[index]; a.Tables.HasCommitted(record) {
			named = append(named, record.Slices...)
		}
	}
	roots := append(named, a.listRefSlices()...)
	if err := a.loadNodes(ctx, roots); err != nil {
		return err
	}
	if _, err := a.ListShortFiles(ctx); err != nil {
		return err
	}
	for _, node := range g.nodes {
		node.epoch, node.isShort = 0, !g.sizes[node.Pack].Covers(node.GetLengths())
	}
	for index := range a.records {
		if record := &a.records[index]; a.Tables.HasCommitted(record) {
			for _, slice := range record.Slices {
				node := g.nodes[slice]
				node.epoch, node.isScanned = record.Epoch, node.isScanned || g.relayPushes[getPushNumber(record.Push)]
				node.isSuspect = g.isSuspect(record)
			}
		}
	}
	g.committed = slices.DeleteFunc(g.sortNodes(roots, acceptLink), func(node *sliceNode) bool { return node.epoch == 0 })
	a.findHolders()
	g.isCurrent = true
	return nil
}

func (a *Audit) listRefSlices() (roots []lengthlog.Slice) {
	for _, ref := range a.ListRefs() {
		roots = append(roots, ref.Slice)
	}
	return roots
}

// findHolders decides which slices are complete, and which commits they hold.
func (a *Audit) findHolders() {
	g := &a.graph
	for _, node := range g.nodes {
		node.replacement, node.isComplete = nil, false
	}
	for _, node := range g.committed {
		if node.original != nil && node.isReadable() && len(node.damage) == 0 {
			g.nodes[*node.original].replacement = node
		}
	}
	isIncomplete := func(link Link) bool { return !g.nodes[link.Slice].isComplete }
	for _, node := range g.committed {
		node.isComplete = node.isIntact() && !node.isSuspect && !slices.ContainsFunc(node.dependencies, isIncomplete)
	}
	g.holders = map[lengthlog.ID]lengthlog.Slice{}
	addHolder := func(link Link) {
		if node := g.nodes[link.Slice]; node != nil && node.isComplete && !link.Commit.IsZero() && !g.holds(link) {
			g.holders[link.Commit] = link.Slice
		}
	}
	// An update says where a closure is even if it is refused. The earliest holder has the least else.
	for index := range a.records {
		for _, update := range a.records[index].Updates {
			addHolder(NewLink(update.Slice, update.Head))
		}
	}
	for _, node := range g.committed {
		for _, link := range node.dependencies {
			addHolder(link)
		}
	}
}

func (g *sliceGraph) holds(link Link) bool {
	_, found := g.holders[link.Commit]
	return found
}

// FindHolder returns a complete slice that holds the closure of commit. It needs LoadGraph.
func (a *Audit) FindHolder(commit object.Hash) (lengthlog.Slice, bool) {
	slice, found := a.graph.holders[NewLink(lengthlog.Slice{}, commit).Commit]
	return slice, found
}

// Lacks reports whether no complete slice holds the closure of link's commit. It needs LoadGraph.
func (a *Audit) Lacks(link Link) bool { return !a.graph.holds(link) }

// IsComplete reports whether slice and all that it depends on are intact. It needs LoadGraph.
func (a *Audit) IsComplete(slice lengthlog.Slice) bool {
	node := a.graph.nodes[slice]
	return node != nil && node.isComplete
}

// listLive returns the slices that a client can still read or link to: those that a ref leads to,
// and then the others of this epoch.
func (a *Audit) listLive() (referenced, unreferenced []*sliceNode) {
	referenced = a.graph.sortNodes(a.listRefSlices(), acceptLink)
	isReferenced := make(map[*sliceNode]bool, len(referenced))
	for _, node := range referenced {
		isReferenced[node] = true
	}
	for _, node := range a.graph.committed {
		if node.epoch == a.epoch && node.original == nil && !isReferenced[node] {
			unreferenced = append(unreferenced, node)
		}
	}
	return referenced, unreferenced
}

// HasBrokenSlices reports damage that a replacement cannot undo. Clients may remember such slices
// and link to them, which only a new epoch prevents. It needs LoadGraph.
func (a *Audit) HasBrokenSlices() bool {
	referenced, unreferenced := a.listLive()
	hasLostTable := func(node *sliceNode) bool { return !node.isIntact() && node.damage[0].Object.IsZero() }
	return slices.ContainsFunc(referenced, func(node *sliceNode) bool { return !node.isReadable() || hasLostTable(node) }) ||
		slices.ContainsFunc(unreferenced, func(node *sliceNode) bool { return !node.isIntact() })
}

// listOrphanParts returns, newest first, the intact parts that no complete slice depends on.
func (a *Audit) listOrphanParts() (parts []Link) {
	isUsed := map[lengthlog.Slice]bool{}
	for _, slice := range a.graph.holders {
		isUsed[slice] = true
	}
	for _, node := range slices.Backward(a.graph.committed) {
		if isUsed[node.Slice] {
			for _, link := range node.dependencies {
				isUsed[link.Slice] = true
			}
		} else if node.isComplete && len(node.dependencies) == 0 && node.original == nil {
			parts = append(parts, Link{Slice: node.Slice, HasCommits: true})
		}
	}
	return parts
}
