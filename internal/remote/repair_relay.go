package remote

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/pack"
)

const (
	// partsPerGroup is the size, in parts, up to which small slices are merged. A client that has most
	// of a group downloads all of it.
	partsPerGroup = 4
	// maxRunningGroupCount bounds the groups in progress, each of which holds about 20 MiB.
	maxRunningGroupCount = 6
)

// relay copies slices from one server to another, or within one.
type relay struct {
	*repairUpload
	relayPlan
	source, target *Audit
}

// Relay copies the closures that roots name on source, as far as this server lacks them, verifies
// every record and commits the copies. It moves no ref, and leaves out what it cannot read: FindHolder
// tells which roots are complete afterwards. It needs LoadGraph on both servers.
func (a *Audit) Relay(ctx context.Context, local Local, source *Audit, roots []Link) error {
	roots = slices.DeleteFunc(slices.Clone(roots), a.graph.holds)
	var rootSlices []lengthlog.Slice
	for _, root := range roots {
		rootSlices = append(rootSlices, root.Slice)
	}
	if err := source.loadNodes(ctx, rootSlices); err != nil {
		return err
	}
	plan := planRelay(&source.graph, &a.graph, roots, partsPerGroup*int64(a.environment.Sizes.Part))
	if len(plan.groups) == 0 {
		return nil
	}
	return a.runUpload(ctx, local, func(u *repairUpload) error {
		a.graph.relayPushes[getPushNumber(u.upload.pushID)] = true
		if err := u.readParts(ctx); err != nil {
			return err
		}
		// The total is known here, so the upload does not announce each slice.
		u.upload.isAnnounced = true
		for _, group := range plan.groups {
			a.environment.OnProgress(0, group.size)
		}
		r := &relay{repairUpload: u, relayPlan: plan, source: source, target: a}
		running, groupContext := errgroup.WithContext(ctx)
		running.SetLimit(maxRunningGroupCount)
		for _, group := range plan.groups {
			running.Go(func() error { return r.sendGroup(groupContext, group) })
		}
		return running.Wait()
	})
}

// Bridge is a push whose slices are too damaged for a relay to get past them.
type Bridge struct {
	Head
	// Previous leads to the ref's latest earlier slice that can be relayed, if there is one.
	Previous []Link
}

// ListBridges returns, oldest first, the last push of each run of such pushes on a ref. Once a target
// has the closure of such a head, the later slices can be relayed. It needs LoadGraph.
func (a *Audit) ListBridges() (bridges []Bridge) {
	previous, runIndexes := map[string][]Link{}, map[string]int{}
	for index := range a.records {
		for _, update := range a.records[index].Updates {
			node := a.graph.nodes[update.Slice]
			if node == nil || update.Name == labelName {
				continue
			}
			if a.graph.isRelayable(node) {
				previous[update.Name] = []Link{NewLink(update.Slice, update.Head)}
				delete(runIndexes, update.Name)
				continue
			}
			if runIndex, found := runIndexes[update.Name]; found {
				bridges[runIndex] = Bridge{}
			}
			runIndexes[update.Name], bridges = len(bridges), append(bridges, Bridge{Head{update.Name, update.Head}, previous[update.Name]})
		}
	}
	return slices.DeleteFunc(bridges, func(bridge Bridge) bool { return bridge.Name == "" })
}

func (r *relay) sendGroup(ctx context.Context, group *relayGroup) error {
	header := &Header{}
	source := func(ctx context.Context, chain *chainWriter) error {
		// A group that cannot be completed any more is not read.
		if err := r.linkDependencies(ctx, group, &Header{}, false); err != nil {
			return err
		}
		if err := r.copyContent(ctx, group, chain, header); err != nil {
			return err
		}
		return r.linkDependencies(ctx, group, header, true)
	}
	slice, _, err := r.upload.writeChain(ctx, source, func() Header { return *header })
	if err == nil {
		group.slice, group.header = slice, &Header{Depth: header.Depth, Skips: header.Skips}
	}
	if close(group.done); IsUnavailable(err) {
		return nil
	} else if err != nil {
		return err
	}
	slices.SortFunc(group.labels, lengthlog.ID.Compare)
	var labels []Link
	for _, commit := range slices.Compact(group.labels) {
		labels = append(labels, Link{Slice: slice, Commit: commit})
	}
	return r.addLabels(ctx, labels...)
}

// copyContent adds the group's records to chain, and to header the links to the orphan parts that
// have some of them already.
func (r *relay) copyContent(ctx context.Context, group *relayGroup, chain *chainWriter, header *Header) error {
	usedParts := map[int32]bool{}
	isResumed := func(entry pack.Entry) bool {
		index, found := r.resumed[shortHash(entry.Hash[:])]
		if found {
			usedParts[index] = true
			r.target.environment.OnProgress(0, -int64(entry.Length))
		}
		return found
	}
	chainSlot := make(chan struct{}, 1)
	err := r.source.readSlices(ctx, group.content, isResumed, func(checked *checkedSlice) error {
		err := r.source.confirmRecords(ctx, checked)
		if err == nil {
			err = checked.completeRecords(ctx, r.upload.local)
		}
		if IsUnavailable(err) {
			r.source.graph.nodes[checked.Slice].hasFailedCopy.Store(true)
		}
		if err := cmp.Or(err, r.target.reportRecords(checked.records)); err != nil {
			return err
		}
		chainSlot <- struct{}{}
		defer func() { <-chainSlot }()
		return chain.addRecords(checked.records)
	})
	for _, index := range slices.Sorted(maps.Keys(usedParts)) {
		header.Dependencies = append(header.Dependencies, r.parts[index])
	}
	return err
}

// linkDependencies adds to header the members' links to other groups and to the target's slices. Unless
// isWaiting, it passes over the groups that are still in progress.
func (r *relay) linkDependencies(ctx context.Context, group *relayGroup, header *Header, isWaiting bool) error {
	isLinked := map[Link]bool{}
	var parent *Link
	for _, member := range group.members {
		for _, link := range member.dependencies {
			other := r.groupOf[link.Slice]
			if holder, found := r.target.graph.holders[link.Commit]; found {
				link.Slice = holder
			} else if link.Commit.IsZero() || other == group || (!isWaiting && !isClosed(other.done)) {
				continue
			} else {
				select {
				case <-other.done:
				case <-ctx.Done():
					return context.Cause(ctx)
				}
				if other.header == nil {
					return failure.Errorf(failure.ErrCorrupt, "the slices of commit %s could not be copied", link.Commit)
				}
				if link.Slice = other.slice; other == group.previous {
					parent = &link
				}
			}
			if !isLinked[link] {
				isLinked[link], header.Dependencies = true, append(header.Dependencies, link)
			}
		}
	}
	if parent != nil {
		header.extendChain(*parent, group.previous.header)
	}
	return nil
}

func isClosed(done chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
