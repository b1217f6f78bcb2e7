package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/closure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// errUncopyable means that a slice has been added to replica.uncopyable, so the copy must be planned again.
var errUncopyable = errors.New("a slice lacks an object")

// copyItem is one slice to copy: the closure slice of node, or else a part.
type copyItem struct {
	sourceSlice
	node    *planNode
	records []download.ObjectRecord
}

// sliceCopier executes a copyPlan.
type sliceCopier struct {
	step *step
	plan *copyPlan
	// parts maps the parts of the plan's nodes to equal ones on the target.
	parts map[sourceSlice]lengthlog.Slice
	// splitParts maps a slice that was too large for the link to the additional parts into which its copy was split.
	splitParts map[sourceSlice][]remote.Link
	sliceCount int
}

// copyNodes copies nodes, which are in dependency order, in batches. It reads each batch while it writes
// the one before.
func (c *sliceCopier) copyNodes(ctx context.Context, nodes []*planNode) error {
	items, err := c.listItems(ctx, nodes)
	if err != nil {
		return err
	}
	c.splitParts = map[sourceSlice][]remote.Link{}
	budget := &c.step.budget
	// The next step must plan again. To ensure progress, copy for at least as long as the planning took.
	earliestEnd := time.Now().Add(time.Since(c.plan.startTime))
	for previous := []copyItem(nil); len(previous)+len(items) > 0; {
		var batch []copyItem
		var byteCount int64
		for len(items) > 0 && byteCount < budget.batchSize && len(batch) < maxBatchCount {
			byteCount += items[0].slice.GetSize()
			batch, items = append(batch, items[0]), items[1:]
		}
		start := time.Now()
		var readErr error
		var read sync.WaitGroup
		permitsDeltas := c.plan.target.acceptsFormat2Copies()
		read.Go(func() { readErr = c.readBatch(ctx, batch, permitsDeltas) })
		writeErr := c.writeBatch(ctx, previous)
		read.Wait()
		if err := cmp.Or(writeErr, readErr); err != nil {
			return err
		}
		if err := excludeUnreadItems(batch); err != nil {
			return err
		}
		budget.recordBatch(byteCount, start)
		if err := budget.checkTime(); err != nil && len(items) > 0 && time.Now().After(earliestEnd) {
			return cmp.Or(c.writeBatch(ctx, batch), err)
		}
		previous = batch
	}
	return nil
}

// listItems returns the slices of nodes, each after its parts. It leaves out the parts that the target
// already has, as it does after an interrupted copy.
func (c *sliceCopier) listItems(ctx context.Context, nodes []*planNode) (items []copyItem, err error) {
	for _, source := range c.listSources() {
		var parts []lengthlog.Slice
		for _, node := range nodes {
			if node.source == source {
				parts = append(parts, node.info.Header.ListParts()...)
			}
		}
		for batch := range slices.Chunk(parts, maxBatchCount) {
			if err := c.findEqualParts(ctx, source, batch); err != nil {
				return nil, err
			}
		}
	}
	isListed := map[sourceSlice]bool{}
	for _, node := range nodes {
		for _, slice := range node.info.Header.ListParts() {
			part := sourceSlice{node.source, slice}
			if _, isOnTarget := c.parts[part]; !isOnTarget && !isListed[part] {
				isListed[part] = true
				items = append(items, copyItem{sourceSlice: part})
			}
		}
		items = append(items, copyItem{sourceSlice: sourceSlice{node.source, node.info.Slice}, node: node})
	}
	return items, nil
}

func (c *sliceCopier) listSources() []*replica {
	if target := c.plan.target; target.peer != nil {
		return []*replica{target.peer, target}
	}
	return []*replica{c.plan.target}
}

// findEqualParts adds to c.parts those of parts, which are on source, that the target has too.
func (c *sliceCopier) findEqualParts(ctx context.Context, source *replica, parts []lengthlog.Slice) error {
	target := c.plan.target
	if err := target.index.LoadRecentParts(ctx, target.summary.Position.Offset); err != nil {
		return err
	}
	keys, err := source.index.ReadPartKeys(ctx, parts)
	if err != nil {
		return err
	}
	found, err := target.findSlices(ctx, keys)
	if err != nil {
		return err
	}
	isLost, err := target.findLostSlices(ctx, nil, listValues(found, keys))
	if err != nil {
		return err
	}
	var originals, candidates, withCommits []lengthlog.Slice
	for index, part := range parts {
		if usable := slices.DeleteFunc(slices.Clone(found[keys[index]]), isLost); len(usable) > 0 && usable[0].DataLength == part.DataLength {
			originals = append(originals, part)
			candidates = append(candidates, usable[0])
		}
	}
	headers, err := target.server.ReadHeaders(ctx, candidates)
	if err != nil {
		return err
	}
	for index, header := range headers {
		if header != nil && header.CommitLength > 0 {
			withCommits = append(withCommits, candidates[index])
		}
	}
	// The slice index finds a copy by the commits in its parts, and ignores their replacements.
	corrupt, err := closure.ListCorruptSlices(ctx, target.server, withCommits, nil)
	if err != nil {
		return err
	}

	// Equal tables do not suffice, as an append to a short index file can give a part the table of another.
	expected, sourceErr := download.ReadDataSuffixes(ctx, source.server, originals)
	actual, targetErr := download.ReadDataSuffixes(ctx, target.server, candidates)
	if err := cmp.Or(sourceErr, targetErr); err != nil {
		return err
	}
	for index, part := range originals {
		if headers[index] != nil && actual[index] == expected[index] && !slices.Contains(corrupt, candidates[index]) {
			c.parts[sourceSlice{source, part}] = candidates[index]
		}
	}
	return nil
}

// readBatch sets the records of batch, all of them verified.
func (c *sliceCopier) readBatch(ctx context.Context, batch []copyItem, permitsDeltas bool) error {
	for _, source := range c.listSources() {
		var selected []lengthlog.Slice
		var items []*copyItem
		for index := range batch {
			if batch[index].source == source {
				selected = append(selected, batch[index].slice)
				items = append(items, &batch[index])
			}
		}
		err := download.CheckSlices(ctx, source.server, selected, func(index int, checked *download.CheckedSlice) (err error) {
			if items[index].records, err = c.step.completeRecords(ctx, source, checked, permitsDeltas); err != nil {
				return err
			}
			return closure.StoreMetadata(items[index].records, c.step.metadata.addRecord)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// excludeUnreadItems returns errUncopyable if readBatch has left some of batch without records.
func excludeUnreadItems(batch []copyItem) (err error) {
	for _, item := range batch {
		if item.records == nil {
			item.source.uncopyable[item.slice] = true
			err = errUncopyable
		}
	}
	return err
}

// checkBatch runs the closure check on the closure slices that the target would get from batch, and returns the check
// of each. The earlier batches must have been written.
func (c *sliceCopier) checkBatch(ctx context.Context, batch []copyItem) (map[*planNode]*closure.Check, error) {
	var checks []*closure.Check
	checksByNode := map[*planNode]*closure.Check{}
	unwritten := map[sourceSlice][]download.ObjectRecord{}
	for _, item := range batch {
		unwritten[item.sourceSlice] = item.records
		if item.node != nil {
			checksByNode[item.node] = c.newCopyCheck(item.node, unwritten)
			checks = append(checks, checksByNode[item.node])
		}
	}
	if err := c.plan.target.runSmallChecks(ctx, checks); err != nil {
		return nil, err
	}
	var batchErr error
	for _, item := range batch {
		if item.node == nil {
			continue
		}
		isComplete, err := c.plan.target.finishCheck(ctx, checksByNode[item.node], nil)
		if err != nil {
			return nil, err
		}
		if !isComplete {
			item.source.uncopyable[item.slice] = true
			batchErr = errUncopyable
		}
	}
	return checksByNode, batchErr
}

// newCopyCheck returns the check of the copy of node, which consists of unwritten slices and of parts on the target.
func (c *sliceCopier) newCopyCheck(node *planNode, unwritten map[sourceSlice][]download.ObjectRecord) *closure.Check {
	objects := closure.ObjectList{Server: c.plan.target.server}
	for _, slice := range node.info.ListSlices() {
		original := sourceSlice{node.source, slice}
		if records, isUnwritten := unwritten[original]; isUnwritten {
			objects.Entries = append(objects.Entries, closure.ListEntries(records)...)
			continue
		}
		for _, link := range c.splitParts[original] {
			objects.Unread = append(objects.Unread, link.Slice)
		}
		objects.Unread = append(objects.Unread, c.parts[original])
	}
	check := &closure.Check{Info: node.info, Heads: node.info.FindCommits(node.commits), Objects: objects}
	if c.plan.target.acceptsFormat2Copies() {
		check.ReusePaths = node.info.Header.ReusePaths
	}
	return check
}

func (c *sliceCopier) writeBatch(ctx context.Context, batch []copyItem) error {
	if len(batch) == 0 {
		return nil
	}
	checks, err := c.checkBatch(ctx, batch)
	if err != nil {
		return err
	}
	// WriteCopies reports a slice's offsets only when it requests the header of the next slice.
	setCopy := func(item copyItem, written lengthlog.Slice) {
		if item.node != nil {
			item.node.copied.slice = written
		} else {
			c.parts[item.sourceSlice] = written
		}
	}
	copies := make([]upload.SliceCopy, len(batch))
	for index, item := range batch {
		copies[index].Records = item.records
		copies[index].OnSplit = func(parts []remote.Link) {
			c.splitParts[item.sourceSlice] = append(c.splitParts[item.sourceSlice], parts...)
		}
		copies[index].GetHeader = func(earlier []lengthlog.Slice) *remote.Header {
			if index > 0 {
				setCopy(batch[index-1], earlier[index-1])
			}
			return c.translateHeader(item.node)
		}
		if item.node != nil {
			copies[index].Commit = item.node.commits[0]
		}
	}
	target := c.plan.target
	written, err := upload.WriteCopies(ctx, target.server, copies)
	if err != nil {
		return err
	}
	setCopy(batch[len(batch)-1], written[len(batch)-1])
	for _, item := range batch {
		if item.node == nil {
			continue
		}
		if err := target.recordCopy(ctx, checks[item.node], item.node.copied); err != nil {
			return err
		}
	}
	c.sliceCount += len(batch)
	return target.finishWrite(ctx)
}

// translateHeader returns the header of the copy of node, or of a part if node is nil.
func (c *sliceCopier) translateHeader(node *planNode) *remote.Header {
	if node == nil {
		return &remote.Header{}
	}
	header := node.info.Header.Translate(func(link remote.Link) (lengthlog.Slice, *remote.Header) {
		if link.Commit.IsZero() {
			return c.parts[sourceSlice{node.source, link.Slice}], nil
		}
		found := c.plan.getClosureSlice(link.Commit)
		return found.slice, found.header
	})
	node.copied = &closureSlice{header: header}
	for _, slice := range node.info.ListSlices() {
		header.Dependencies = append(header.Dependencies, c.splitParts[sourceSlice{node.source, slice}]...)
	}
	return header
}
