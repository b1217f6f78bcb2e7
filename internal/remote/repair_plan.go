package remote

import (
	"cmp"
	"math/big"
	"math/bits"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// relayGroup is a set of the source's slices that becomes one chain on the target.
type relayGroup struct {
	// members have commits of their own. content also has their parts.
	members []*sliceNode
	content []lengthlog.Slice
	size    int64
	// previous is the group before this one in its class.
	previous *relayGroup
	// labels are the commits for which a ref or another group needs this one.
	labels []lengthlog.ID

	// done is closed once the group is written, which sets slice and header, or has failed.
	done   chan struct{}
	slice  lengthlog.Slice
	header *Header
}

// relayClass is the set of the slices that the same roots lead to. A client that fetches any of the
// roots needs all of a class or none of it, so its slices can be merged.
type relayClass struct {
	roots     *big.Int
	rootCount int
	groups    []*relayGroup
}

// relayClasses interns classes by their sets of roots.
type relayClasses struct {
	byRoots map[string]*relayClass
	unions  map[[2]*relayClass]*relayClass
}

func (c *relayClasses) getClass(roots *big.Int) *relayClass {
	key := string(roots.Bytes())
	if c.byRoots[key] == nil {
		class := &relayClass{roots: roots}
		for _, word := range roots.Bits() {
			class.rootCount += bits.OnesCount(uint(word))
		}
		c.byRoots[key] = class
	}
	return c.byRoots[key]
}

// getUnion returns the class of the roots of both. first may be nil.
func (c *relayClasses) getUnion(first, second *relayClass) *relayClass {
	if first == nil || first == second {
		return second
	}
	key := [2]*relayClass{first, second}
	if c.unions[key] == nil {
		c.unions[key] = c.getClass(new(big.Int).Or(first.roots, second.roots))
	}
	return c.unions[key]
}

// relayPlan says how the slices of a source are regrouped.
type relayPlan struct {
	// groups has each group after those that it depends on.
	groups  []*relayGroup
	groupOf map[lengthlog.Slice]*relayGroup
}

// planRelay groups the slices of source that roots lead to, as far as target lacks their commits, in
// groups of about groupSize bytes. It leaves out the slices that depend on an unreadable one.
func planRelay(source, target *sliceGraph, roots []Link, groupSize int64) relayPlan {
	isNeeded := func(link Link) bool { return !link.Commit.IsZero() && !target.holds(link) }
	rootSlices := make([]lengthlog.Slice, len(roots))
	for index, root := range roots {
		rootSlices[index] = root.Slice
	}
	sorted := source.sortNodes(rootSlices, isNeeded)

	classes := relayClasses{byRoots: map[string]*relayClass{}, unions: map[[2]*relayClass]*relayClass{}}
	classOf := make(map[lengthlog.Slice]*relayClass, len(sorted))
	for index, slice := range rootSlices {
		classOf[slice] = classes.getUnion(classOf[slice], classes.getClass(new(big.Int).SetBit(new(big.Int), index, 1)))
	}
	for _, node := range slices.Backward(sorted) {
		for _, link := range node.dependencies {
			if isNeeded(link) && classOf[node.Slice] != nil {
				classOf[link.Slice] = classes.getUnion(classOf[link.Slice], classOf[node.Slice])
			}
		}
	}

	plan := relayPlan{groupOf: make(map[lengthlog.Slice]*relayGroup, len(sorted))}
	isBlocked := func(link Link) bool { return isNeeded(link) && plan.groupOf[link.Slice] == nil }
	var usedClasses []*relayClass
	for _, node := range sorted {
		if !source.isRelayable(node) || slices.ContainsFunc(node.dependencies, isBlocked) {
			continue
		}
		class := classOf[node.Slice]
		if len(class.groups) == 0 {
			usedClasses = append(usedClasses, class)
		}
		group := class.addMember(source, node, groupSize)
		plan.groupOf[node.Slice] = group
		for _, link := range node.dependencies {
			if other := plan.groupOf[link.Slice]; isNeeded(link) && other != group {
				other.labels = append(other.labels, link.Commit)
			}
		}
	}
	for _, root := range roots {
		if group := plan.groupOf[root.Slice]; group != nil {
			group.labels = append(group.labels, root.Commit)
		}
	}
	// A class depends only on classes with more roots.
	slices.SortStableFunc(usedClasses, func(a, b *relayClass) int { return cmp.Compare(b.rootCount, a.rootCount) })
	for _, class := range usedClasses {
		plan.groups = append(plan.groups, class.groups...)
	}
	return plan
}

// isRelayable reports whether node has its header, and whether it and its parts can be copied, as far
// as that has been tried.
func (g *sliceGraph) isRelayable(node *sliceNode) bool {
	return node.hasHeader && !slices.ContainsFunc(g.listContent(node), func(copied *sliceNode) bool { return copied.hasFailedCopy.Load() })
}

// listContent returns node and its parts, or their replacements.
func (g *sliceGraph) listContent(node *sliceNode) []*sliceNode {
	content := []*sliceNode{cmp.Or(node.replacement, node)}
	for _, link := range node.dependencies {
		if part := g.nodes[link.Slice]; link.Commit.IsZero() {
			content = append(content, cmp.Or(part.replacement, part))
		}
	}
	return content
}

// addMember adds node to the last group, or to a new one if that would exceed groupSize.
func (c *relayClass) addMember(source *sliceGraph, node *sliceNode, groupSize int64) *relayGroup {
	var content []lengthlog.Slice
	var size int64
	for _, copied := range source.listContent(node) {
		content, size = append(content, copied.Slice), size+copied.DataLength
	}
	var group *relayGroup
	if len(c.groups) > 0 {
		group = c.groups[len(c.groups)-1]
	}
	if group == nil || group.size+size > groupSize {
		group = &relayGroup{previous: group, done: make(chan struct{})}
		c.groups = append(c.groups, group)
	}
	group.members, group.content, group.size = append(group.members, node), append(group.content, content...), group.size+size
	return group
}
