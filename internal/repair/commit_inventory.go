package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// commitInventory is the graph of the commits of which a server or the clone has a copy. It reads every slice header, and
// its memory grows with the history, so a step builds it only after a scrub has found missing commits.
type commitInventory struct {
	step    *step
	commits map[lengthlog.ID]*inventoryCommit
	uploads map[sourceSlice]*inventoryUpload
	// readSlices has the keys of uploads, in the order of the length records.
	readSlices []sourceSlice
}

type inventoryCommit struct {
	// hash is only a prefix, padded with zeros, as long as only a link or a label has named the commit.
	hash object.Hash
	// generation is 0 if the commit object is unreadable, and parents are then those that inferParents has found.
	generation int64
	parents    []*inventoryCommit
	// maxGeneration, unless it is 0, is the highest generation that the readable children permit.
	maxGeneration int64
	// disputedParents are the hashes of parents that the inventory has with another end. A corrupt record can decode to a
	// commit that names such a parent, so they count only once a walk from a head has reached this commit.
	disputedParents []object.Hash
	// gap has the certain ancestors of a lost commit.
	gap loss.Entry
	// isResolved is set once parents is final.
	isResolved bool
	// uploads contain the commit, or an entry or a link says that they do.
	uploads []*inventoryUpload
	// holders are the servers that have a closure slice of the commit in packs without known corruption.
	holders []*replica
	// previousHeads are the heads from which entries have moved a ref to the commit.
	previousHeads []*inventoryCommit
}

func (c *inventoryCommit) isLost() bool { return c.generation == 0 }

func (c *inventoryCommit) addUpload(upload *inventoryUpload) {
	if !slices.Contains(c.uploads, upload) {
		c.uploads = append(c.uploads, upload)
	}
}

// inventoryUpload is a slice with its parts.
type inventoryUpload struct {
	sourceSlice
	// isCommitted is set if an entry of the length record commits the slice.
	isCommitted bool
	// push is the ID of the push of that entry.
	push lengthlog.ID
	// updates are those that name the slice, and previousHeads the heads that they have replaced.
	updates       []lengthlog.Update
	previousHeads []*inventoryCommit
	hasHeader     bool
	parts         []lengthlog.Slice
	// contained are its readable commits, and linked those on which it depends.
	contained, linked []*inventoryCommit
}

// listSlices returns the slice of u and its parts.
func (u *inventoryUpload) listSlices() []sourceSlice {
	keys := []sourceSlice{u.sourceSlice}
	for _, part := range u.parts {
		keys = append(keys, sourceSlice{u.source, part})
	}
	return keys
}

// registerCommits adds u to the uploads of its commits, and of their parents to which it has no link. It ignores a part.
func (u *inventoryUpload) registerCommits() {
	if len(u.updates) == 0 && len(u.linked) == 0 {
		return
	}
	for _, commit := range u.contained {
		commit.addUpload(u)
		for _, parent := range commit.parents {
			if !slices.Contains(u.linked, parent) {
				parent.addUpload(u)
			}
		}
	}
}

func (s *step) readInventory(ctx context.Context) (*commitInventory, error) {
	v := &commitInventory{step: s, commits: map[lengthlog.ID]*inventoryCommit{}, uploads: map[sourceSlice]*inventoryUpload{}}
	for _, r := range slices.Backward(s.replicas) {
		start := len(v.readSlices)
		if err := v.addRecord(ctx, r); err != nil {
			return nil, err
		}
		for _, link := range r.lostHeadLinks {
			v.addLink(r, link)
		}
		// Links add the slices whose entries are lost.
		for start < len(v.readSlices) {
			batch := v.readSlices[start:min(start+maxBatchCount, len(v.readSlices))]
			start += len(batch)
			infos, err := download.ReadSliceInfos(ctx, r.server, listSourceSlices(batch))
			for index := 0; err == nil && index < len(infos); index++ {
				err = v.addSliceInfo(v.uploads[batch[index]], infos[index])
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return v, nil
}

func listSourceSlices(sources []sourceSlice) (selected []lengthlog.Slice) {
	for _, next := range sources {
		selected = append(selected, next.slice)
	}
	return selected
}

func (v *commitInventory) getCommit(hash object.Hash) *inventoryCommit {
	commit := v.getCommitByID(remote.GetCommitID(hash))
	if (&inventoryCommit{hash: hash}).hasFullHash() { // the head of a label is only a prefix
		commit.hash = hash
	}
	return commit
}

func (v *commitInventory) getCommitByID(id lengthlog.ID) *inventoryCommit {
	if v.commits[id] == nil {
		v.commits[id] = &inventoryCommit{}
		copy(v.commits[id].hash[:], id[:])
	}
	return v.commits[id]
}

func (v *commitInventory) getUpload(r *replica, slice lengthlog.Slice) *inventoryUpload {
	key := sourceSlice{r, slice}
	if v.uploads[key] == nil {
		v.uploads[key], v.readSlices = &inventoryUpload{sourceSlice: key}, append(v.readSlices, key)
	}
	return v.uploads[key]
}

func (v *commitInventory) addLink(r *replica, link remote.Link) *inventoryCommit {
	commit := v.getCommitByID(link.Commit)
	if !link.Pack.IsZero() {
		commit.addUpload(v.getUpload(r, link.Slice))
	}
	return commit
}

// addRecord adds the slices and the heads that the length record of r names.
func (v *commitInventory) addRecord(ctx context.Context, r *replica) error {
	tables := lengthlog.NewTables()
	return r.server.ScanRecords(ctx, lengthlog.Position{}, r.summary.Position.Offset, func(record *lengthlog.Record) error {
		previousHeads := make([]object.Hash, len(record.Updates))
		for index, update := range record.Updates {
			previousHeads[index] = tables.Refs[update.Name].Head
		}
		isFastForward := tables.Apply(record) == lengthlog.Accepted && record.Author != lossAuthor && record.Author != replacementAuthor
		if !r.tables.HasCommitted(record) {
			return nil
		}
		for _, slice := range record.Slices {
			upload := v.getUpload(r, slice)
			upload.isCommitted, upload.push = true, record.Push
		}
		for index, update := range record.Updates {
			if update.Slice.Pack.IsZero() {
				continue
			}
			head, upload := v.addLink(r, remote.NewLink(update.Slice, update.Head)), v.getUpload(r, update.Slice)
			v.getCommit(update.Head)
			upload.updates = append(upload.updates, update)
			if previous := previousHeads[index]; isFastForward && !previous.IsZero() && previous != update.Head {
				head.previousHeads = append(head.previousHeads, v.getCommit(previous))
				upload.previousHeads = append(upload.previousHeads, v.getCommit(previous))
			}
		}
		return nil
	})
}

func (v *commitInventory) addSliceInfo(upload *inventoryUpload, info *download.SliceInfo) error {
	if info.Header == nil {
		return nil
	}
	r := upload.source
	upload.hasHeader, upload.parts = true, info.Header.ListParts()
	for _, part := range upload.parts {
		v.getUpload(r, part)
	}
	for _, link := range info.Header.ListCommitLinks() {
		upload.linked = append(upload.linked, v.addLink(r, link))
	}
	for _, hash := range info.ListCommits() {
		upload.contained = append(upload.contained, v.setCommit(hash, info.DescribeCommit(remote.GetCommitID(hash))))
	}
	upload.registerCommits()
	if !v.isSuspect(upload) {
		for _, hash := range info.ListHeldCommits(upload.updates) {
			commit := v.getCommit(hash)
			commit.holders = append(commit.holders, r)
		}
	}
	return v.storeEmbeddedCommits(info.Header)
}

// isSuspect reports whether a slice of upload has no entry, or is in a pack in which a scrub has found corruption.
func (v *commitInventory) isSuspect(upload *inventoryUpload) bool {
	return slices.ContainsFunc(upload.listSlices(), func(key sourceSlice) bool {
		return !v.uploads[key].isCommitted || key.source.scrub.CorruptPacks[key.slice.Pack]
	})
}

// storeEmbeddedCommits stores in the clone those commits of header that may have no other copy. No download by hash finds
// them in the header.
func (v *commitInventory) storeEmbeddedCommits(header *remote.Header) error {
	for record, rest, _ := pack.SplitRecord(header.Commits); record != nil; record, rest, _ = pack.SplitRecord(rest) {
		hash, _ := pack.IdentifyRecord(record)
		if hash.IsZero() || len(v.getCommit(hash).holders) > 0 {
			continue
		}
		if err := v.step.local.Store.WriteRecord(hash, record); err != nil {
			return err
		}
	}
	return nil
}

// setCommit records the parents and the generation of the commit hash.
func (v *commitInventory) setCommit(hash object.Hash, decoded *object.Commit) *inventoryCommit {
	commit := v.getCommit(hash)
	if !commit.isLost() {
		return commit
	}
	commit.generation, commit.parents, commit.isResolved = decoded.Generation, nil, true
	for _, parentHash := range decoded.Parents {
		parent := v.getCommitByID(remote.GetCommitID(parentHash))
		if !parent.hasFullHash() {
			parent.hash = parentHash
		} else if parent.hash != parentHash {
			commit.disputedParents = append(commit.disputedParents, parentHash)
		}
		if parent.maxGeneration == 0 || parent.maxGeneration >= decoded.Generation {
			parent.maxGeneration = decoded.Generation - 1
		}
		commit.parents = append(commit.parents, parent)
	}
	return commit
}

// resolveParents sets the parents of a commit that no upload has shown.
func (v *commitInventory) resolveParents(ctx context.Context, commit *inventoryCommit) error {
	if commit.isResolved {
		return nil
	}
	decoded, err := object.ReadCommit(ctx, v.step.local.Reader, commit.hash)
	if err == nil {
		v.setCommit(commit.hash, decoded)
	} else if remote.IsUnavailable(err) {
		commit.isResolved = true
		if commit.gap, err = v.describeGap(ctx, commit); err != nil {
			return err
		}
		commit.parents = inferParents(commit)
		for _, hash := range commit.gap.Ancestors {
			commit.parents = append(commit.parents, v.getCommit(hash))
		}
		commit.parents = sliceutil.RemoveDuplicates(commit.parents)
	}
	return err
}

// inferParents returns ancestors of lost: the previous heads of its ref, and those commits and links of its uploads that
// have no readable child there.
func inferParents(lost *inventoryCommit) []*inventoryCommit {
	ancestors := slices.Clone(lost.previousHeads)
	for _, upload := range lost.uploads {
		hasChild := map[*inventoryCommit]bool{}
		for _, commit := range upload.contained {
			for _, parent := range commit.parents {
				hasChild[parent] = true
			}
		}
		ancestors = append(ancestors, slices.DeleteFunc(slices.Concat(upload.contained, upload.linked),
			func(commit *inventoryCommit) bool { return hasChild[commit] })...)
		if len(lost.previousHeads) == 0 {
			ancestors = append(ancestors, upload.previousHeads...)
		}
	}
	return slices.DeleteFunc(sliceutil.RemoveDuplicates(ancestors), func(commit *inventoryCommit) bool {
		return commit == lost || (lost.maxGeneration > 0 && commit.generation >= lost.maxGeneration)
	})
}

// listPossibleAncestors returns the readable commits to which the lost headers of uploads may have led: those of the same
// pushes, and those that precede them in their packs or, with includesOtherPacks, on their servers. They may also belong to another
// branch, or to an abandoned push.
func (v *commitInventory) listPossibleAncestors(uploads []*inventoryUpload, includesOtherPacks bool) (commits []*inventoryCommit) {
	if len(uploads) == 0 {
		return nil
	}
	endOffsets, isOfPush, isListed := map[lengthlog.ID]int64{}, map[lengthlog.ID]bool{}, map[sourceSlice]bool{}
	for _, upload := range uploads {
		endOffsets[upload.slice.Pack] = max(endOffsets[upload.slice.Pack], upload.slice.IndexOffset)
		isOfPush[upload.push], isListed[upload.sourceSlice] = !upload.push.IsZero(), true
	}
	endIndexes := map[*replica]int{}
	for index, key := range v.readSlices {
		if includesOtherPacks && isListed[key] {
			endIndexes[key.source] = index
		}
	}
	for index, key := range v.readSlices {
		if upload := v.uploads[key]; isOfPush[upload.push] || key.slice.IndexOffset < endOffsets[key.slice.Pack] || index < endIndexes[key.source] {
			commits = append(commits, upload.contained...)
		}
	}
	return slices.DeleteFunc(commits, func(commit *inventoryCommit) bool { return v.step.lossList.IsAccepted(commit.hash) })
}

// listAncestors returns heads and their ancestors, each after its parents. It ends at the lost commits.
func (v *commitInventory) listAncestors(ctx context.Context, heads []*inventoryCommit) ([]*inventoryCommit, error) {
	return v.walkAncestors(ctx, heads, func(*inventoryCommit) []*inventoryCommit { return nil })
}

// listInferredAncestors is listAncestors, and continues with the inferred parents of a lost commit.
func (v *commitInventory) listInferredAncestors(ctx context.Context, heads []*inventoryCommit) ([]*inventoryCommit, error) {
	return v.walkAncestors(ctx, heads, func(lost *inventoryCommit) []*inventoryCommit { return lost.parents })
}

// listNeededAncestors is listAncestors, and crosses the accepted gaps as a clone does.
func (v *commitInventory) listNeededAncestors(ctx context.Context, heads []*inventoryCommit) ([]*inventoryCommit, error) {
	return v.walkAncestors(ctx, heads, func(lost *inventoryCommit) (ancestors []*inventoryCommit) {
		gap, _ := v.step.lossList.FindGap(lost.hash)
		for _, hash := range gap.Ancestors {
			ancestors = append(ancestors, v.getCommit(hash))
		}
		return ancestors
	})
}

func (v *commitInventory) walkAncestors(ctx context.Context, heads []*inventoryCommit,
	listLostParents func(*inventoryCommit) []*inventoryCommit,
) (ancestors []*inventoryCommit, err error) {
	isListed := map[*inventoryCommit]bool{} // false while the parents of the commit are on the stack
	for stack := slices.Clone(heads); len(stack) > 0; {
		commit := stack[len(stack)-1]
		if wasListed, isExpanded := isListed[commit]; isExpanded {
			if !wasListed {
				ancestors = append(ancestors, commit)
			}
			isListed[commit], stack = true, stack[:len(stack)-1]
			continue
		}
		isListed[commit] = false
		for _, hash := range commit.disputedParents {
			v.getCommit(hash)
		}
		if err := v.resolveParents(ctx, commit); err != nil {
			return nil, err
		}
		parents := commit.parents
		if commit.isLost() {
			parents = listLostParents(commit)
		}
		for _, parent := range parents {
			if _, isExpanded := isListed[parent]; !isExpanded {
				stack = append(stack, parent)
			}
		}
	}
	return ancestors, nil
}

// listHeads returns the heads of the refs of r.
func (v *commitInventory) listHeads(r *replica) (heads []*inventoryCommit) {
	for _, name := range slices.Sorted(maps.Keys(r.tables.Refs)) {
		heads = append(heads, v.getCommit(r.tables.Refs[name].Head))
	}
	return heads
}
