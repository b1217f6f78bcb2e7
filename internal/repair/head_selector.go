package repair

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// headSelector chooses the heads that refs have after an accepted loss. A commit is incomplete if an object that it adds
// has no copy, and lost if its commit object has none.
//
//   - An incomplete or lost head is replaced by its nearest ancestors that are neither.
//   - An incomplete or lost ancestor stays. Its descendants are never written again under other hashes, because a merge
//     with a clone of the originals would then apply their changes twice.
//
// Its choices depend only on what is readable, so a repeated command makes the same ones.
type headSelector struct {
	*commitInventory
	// omitsIncomplete also omits the descendants of such a commit. It is set if they were never saved, so that the intact
	// server stays complete (I5b).
	omitsIncomplete bool
	// isCorrupt has the suspect slices that lack an object or their table.
	isCorrupt map[sourceSlice]bool
	// intactObjects has the intact objects, other than commits, of each suspect slice.
	intactObjects map[sourceSlice][]object.Hash
	// corruptObjects has the other objects in its table.
	corruptObjects map[sourceSlice][]object.Hash
	// isOmitted has the commits that no ref may include.
	isOmitted map[*inventoryCommit]bool
}

// newHeadSelector returns a selector for the heads of all refs, and for earlierHeads.
func (s *step) newHeadSelector(ctx context.Context, earlierHeads []remote.Head) (h *headSelector, err error) {
	h = &headSelector{
		isCorrupt: map[sourceSlice]bool{}, intactObjects: map[sourceSlice][]object.Hash{}, isOmitted: map[*inventoryCommit]bool{},
		corruptObjects: map[sourceSlice][]object.Hash{},
	}
	if h.commitInventory, err = s.readInventory(ctx); err != nil {
		return nil, err
	}
	var heads, intactHeads []*inventoryCommit
	for _, head := range earlierHeads {
		heads = append(heads, h.getCommit(head.Commit))
	}
	for _, r := range s.replicas {
		heads = append(heads, h.listHeads(r)...)
		hasAllSaved, err := r.hasAllSavedCommits(ctx)
		if err == nil {
			err = h.checkSuspectUploads(ctx, r)
		}
		if err != nil {
			return nil, err
		}
		// A saved head that every server lacks shows that each has lost data, even if a repair has returned it to service.
		h.omitsIncomplete = h.omitsIncomplete || (hasAllSaved && len(earlierHeads) == 0)
		if hasAllSaved {
			intactHeads = append(intactHeads, h.listHeads(r)...)
		}
	}
	ancestors, err := h.listInferredAncestors(ctx, heads)
	for index := 0; err == nil && h.omitsIncomplete && index < len(ancestors); index++ {
		h.isOmitted[ancestors[index]], err = h.lacksClosure(ctx, ancestors[index])
	}
	// A server whose own head lacks its closure has lost data too, although its scrub has listed no needed commit.
	if slices.ContainsFunc(intactHeads, func(head *inventoryCommit) bool { return h.isOmitted[head] }) {
		h.omitsIncomplete = false
		clear(h.isOmitted)
	}
	return h, err
}

// hasAllSavedCommits reports whether r is a server of a pair that is in service, and whose heads have always had their
// closures. A commit that it lacks was then never saved (I8).
func (r *replica) hasAllSavedCommits(ctx context.Context) (bool, error) {
	if r.peer == nil || r.server.IsStale() || r.scrub.countNeeded() > 0 {
		return false, nil
	}
	hasAcceptedLoss, err := r.server.HasLossMarker(ctx, remote.AcceptedLossMarker)
	return !hasAcceptedLoss, err
}

// checkSuspectUploads hashes the suspect uploads of r, and sets their commits to those that the hashes confirm. A corrupt
// record can decode to another commit, or hide the following ones.
func (h *headSelector) checkSuspectUploads(ctx context.Context, r *replica) error {
	var uploads []*inventoryUpload
	var suspects []sourceSlice
	for _, key := range h.readSlices {
		if upload := h.uploads[key]; key.source == r && h.isSuspect(upload) {
			uploads, suspects = append(uploads, upload), append(suspects, upload.listSlices()...)
		}
	}
	var mutex sync.Mutex
	commits := map[sourceSlice][]*inventoryCommit{}
	for batch := range slices.Chunk(sliceutil.RemoveDuplicates(suspects), maxBatchCount) {
		err := download.CheckSlices(ctx, r.server, listSourceSlices(batch), func(index int, checked *download.CheckedSlice) (err error) {
			mutex.Lock()
			defer mutex.Unlock()
			h.isCorrupt[batch[index]], h.corruptObjects[batch[index]] = !checked.IsIntact(), checked.ListCorrupt()
			commits[batch[index]], err = h.addCheckedSlice(h.uploads[batch[index]], checked)
			return err
		})
		if err != nil {
			return err
		}
	}
	for _, upload := range uploads {
		contained := slices.DeleteFunc(upload.contained, func(commit *inventoryCommit) bool { return !h.step.local.Has(commit.hash) })
		for _, key := range upload.listSlices() {
			contained = append(contained, commits[key]...)
		}
		upload.contained = sliceutil.RemoveDuplicates(contained)
		upload.registerCommits()
	}
	return nil
}

// addCheckedSlice returns the commits of checked, which is the slice of upload. It stores in the clone the intact objects
// that no download by hash finds, because the slice lacks its entry, its header or its table.
func (h *headSelector) addCheckedSlice(upload *inventoryUpload, checked *download.CheckedSlice) (commits []*inventoryCommit, err error) {
	isIndexed := upload.isCommitted && upload.hasHeader && checked.HasTable
	for _, next := range checked.Records {
		if next.Record == nil {
			continue
		}
		if !isIndexed { // this also replaces a corrupt record
			if err := h.step.local.Store.WriteRecord(next.Hash, next.Record); err != nil {
				return nil, err
			}
		}
		if pack.GetRecordKind(next.Record) != object.KindCommit {
			h.intactObjects[upload.sourceSlice] = append(h.intactObjects[upload.sourceSlice], next.Hash)
			continue
		}
		_, body, _ := pack.DecodeRecord(next.Record)
		if decoded, err := object.DecodeCommit(body); err == nil {
			commits = append(commits, h.setCommit(next.Hash, decoded))
		}
	}
	return commits, nil
}

// listUploadedObjects returns the intact objects of the corrupt uploads of commit.
func (h *headSelector) listUploadedObjects(commit *inventoryCommit) (hashes []object.Hash) {
	for _, upload := range slices.DeleteFunc(slices.Clone(commit.uploads), h.isIntact) {
		for _, key := range upload.listSlices() {
			hashes = append(hashes, h.intactObjects[key]...)
		}
	}
	return hashes
}

// listLostObjects returns the objects without a copy that commit adds. For a lost commit, it returns listLostUploadedObjects.
func (h *headSelector) listLostObjects(ctx context.Context, commit *inventoryCommit) ([]object.Hash, error) {
	if !commit.isLost() {
		added, err := h.readAddedObjects(ctx, commit)
		return added.lost, err
	}
	return h.listLostUploadedObjects(ctx, commit)
}

// listLostUploadedObjects returns the objects without a copy in the uploads of commit that no earlier call has returned, except
// for the parents of other commits, which would otherwise pass the closure check without a gap.
func (h *headSelector) listLostUploadedObjects(ctx context.Context, commit *inventoryCommit) ([]object.Hash, error) {
	var hashes []object.Hash
	for _, upload := range commit.uploads {
		for _, key := range upload.listSlices() {
			hashes = append(hashes, h.corruptObjects[key]...)
			delete(h.corruptObjects, key)
		}
	}
	isParent := func(hash object.Hash) bool {
		known := h.commits[remote.GetCommitID(hash)]
		return known != nil && known.maxGeneration > 0
	}
	_, lost, err := h.step.downloadObjects(ctx, slices.DeleteFunc(hashes, isParent))
	return lost, err
}

func (h *headSelector) isIntact(upload *inventoryUpload) bool {
	return upload.hasHeader && !slices.ContainsFunc(upload.listSlices(), func(key sourceSlice) bool { return h.isCorrupt[key] })
}

// lacksClosure reports whether commit is lost or incomplete, or has a parent in isOmitted.
func (h *headSelector) lacksClosure(ctx context.Context, commit *inventoryCommit) (bool, error) {
	if commit.isLost() || slices.ContainsFunc(commit.parents, func(parent *inventoryCommit) bool { return h.isOmitted[parent] }) {
		return true, nil
	}
	if len(commit.holders) > 0 {
		return false, nil
	}
	added, err := h.readAddedObjects(ctx, commit)
	return len(added.lost) > 0, err
}

// writeCommit stores a new commit with parents in the clone.
func (h *headSelector) writeCommit(commit *object.Commit, parents []*inventoryCommit) (*inventoryCommit, error) {
	commit.Parents, commit.Generation = nil, 1
	for _, parent := range parents {
		commit.Parents, commit.Generation = append(commit.Parents, parent.hash), max(commit.Generation, parent.generation+1)
	}
	hash, err := localWriter{h.step.local.Reader, h.step.local.Store}.Write(object.KindCommit, commit.Encode())
	return h.setCommit(hash, commit), err
}

// localWriter is an object.ReadWriter that writes to the clone.
type localWriter struct {
	object.Reader
	store remote.Store
}

// Write implements object.Writer.
func (w localWriter) Write(kind object.Kind, body []byte) (object.Hash, error) {
	hash := object.ComputeHash(kind, body)
	return hash, w.store.WriteRecord(hash, pack.AppendRecord(nil, kind, body))
}

// isUsableHead reports whether commit is not omitted, and has lost neither its root node nor an object of its own.
func (h *headSelector) isUsableHead(ctx context.Context, commit *inventoryCommit) (bool, error) {
	if commit.isLost() || h.isOmitted[commit] {
		return false, nil
	}
	if h.omitsIncomplete {
		return true, nil
	}
	if _, isReadable, err := h.step.readRoot(ctx, commit); err != nil || !isReadable {
		return false, err
	}
	// The commit of an intact upload can lack only what it shares with an ancestor.
	isInIntactUpload := func(upload *inventoryUpload) bool {
		return h.isIntact(upload) && slices.Contains(upload.contained, commit)
	}
	if len(commit.holders) > 0 || slices.ContainsFunc(commit.uploads, isInIntactUpload) {
		return true, nil
	}
	added, err := h.readAddedObjects(ctx, commit)
	return len(added.lost) == 0, err
}

// selectHeads returns the nearest usable ancestors of head, inclusive, and the commits before those.
func (h *headSelector) selectHeads(ctx context.Context, head *inventoryCommit) (heads, omitted []*inventoryCommit, err error) {
	isQueued := map[*inventoryCommit]bool{head: true}
	for queue := []*inventoryCommit{head}; len(queue) > 0; queue = queue[1:] {
		if isUsable, err := h.isUsableHead(ctx, queue[0]); err != nil {
			return nil, nil, err
		} else if isUsable {
			heads = append(heads, queue[0])
			continue
		}
		omitted = append(omitted, queue[0])
		for _, parent := range queue[0].parents {
			if !isQueued[parent] {
				isQueued[parent], queue = true, append(queue, parent)
			}
		}
	}
	if heads, err = h.selectTips(ctx, heads, nil); err != nil || len(heads) < 2 {
		return heads, omitted, err
	}
	// A ref keeps what it had before a lost merge, so the side with its previous head comes first.
	var previousHeads []*inventoryCommit
	for _, commit := range omitted {
		previousHeads = append(previousHeads, commit.previousHeads...)
	}
	lackedCounts := map[*inventoryCommit]int{}
	for _, next := range heads {
		ancestors, err := h.listInferredAncestors(ctx, []*inventoryCommit{next})
		if err != nil {
			return nil, nil, err
		}
		isIncluded := func(previous *inventoryCommit) bool { return slices.Contains(ancestors, previous) }
		lackedCounts[next] = len(slices.DeleteFunc(slices.Clone(previousHeads), isIncluded))
	}
	slices.SortFunc(heads, func(a, b *inventoryCommit) int {
		return cmp.Or(cmp.Compare(lackedCounts[a], lackedCounts[b]), cmp.Compare(b.generation, a.generation), a.hash.Compare(b.hash))
	})
	return heads, omitted, nil
}

// selectTips returns those of commits that are neither ancestors of the others, nor included in heads.
func (h *headSelector) selectTips(ctx context.Context, commits, heads []*inventoryCommit) ([]*inventoryCommit, error) {
	if len(commits) == 0 || len(commits)+len(heads) == 1 {
		return commits, nil
	}
	heads = slices.Clone(heads)
	for _, commit := range commits {
		if !commit.isLost() {
			heads = append(heads, commit.parents...)
		}
	}
	ancestors, err := h.listAncestors(ctx, heads)
	return slices.DeleteFunc(slices.Clone(commits), func(commit *inventoryCommit) bool { return slices.Contains(ancestors, commit) }), err
}

// salvageValues returns a child of base, which may be nil, with the intact values that the commits in omitted add or change.
// omitted has descendants first. The result is nil if there are no such values.
func (h *headSelector) salvageValues(ctx context.Context, omitted []*inventoryCommit, base *inventoryCommit) (*inventoryCommit, error) {
	objects := localWriter{h.step.local.Reader, h.step.local.Store}
	baseRoot, parents := tree.EmptyRoot, []*inventoryCommit(nil)
	if base != nil {
		decoded, err := object.ReadCommit(ctx, objects, base.hash)
		if err != nil {
			return nil, err
		}
		baseRoot, parents = decoded.Tree, []*inventoryCommit{base}
	}
	for _, commit := range omitted {
		root, isReadable, err := h.step.readRoot(ctx, commit)
		if err != nil {
			return nil, err
		} else if !isReadable {
			continue
		}
		root, err = h.applyIntactValues(ctx, objects, baseRoot, root)
		if err != nil || root == baseRoot {
			return nil, err
		}
		return h.writeCommit(&object.Commit{
			Tree: root, Author: lossAuthor, Message: fmt.Sprintf("Keep the intact values of commit %s", commit.hash),
		}, parents)
	}
	return nil, nil
}

// applyIntactValues returns the tree base with the intact values of the readable leaves that root adds to it. It leaves
// out a leaf whose keys belong in an unreadable node of base.
func (h *headSelector) applyIntactValues(ctx context.Context, objects localWriter, base, root object.Hash) (object.Hash, error) {
	result := base
	err := tree.VisitReadableLeaves(ctx, objects, root, base, func(nodes []object.Hash, values []value.Ref) error {
		var hashes []object.Hash
		objectsByValue := map[value.Ref][]object.Hash{}
		for _, next := range values {
			valueObjects, err := fetch.AppendValueObjects(ctx, objects, nil, object.Reference{Hash: next.Hash, Kind: next.GetKind()})
			if err != nil {
				return err
			}
			objectsByValue[next], hashes = valueObjects, append(hashes, valueObjects...)
		}
		_, lost, err := h.step.downloadObjects(ctx, hashes)
		if err != nil {
			return err
		}
		edited, err := tree.Apply(ctx, objects, result, func(yield func(tree.Entry, error) bool) {
			for entry, err := range tree.Scan(ctx, objects, nodes[len(nodes)-1], nil) {
				valueObjects, isAdded := objectsByValue[entry.Value]
				if slices.ContainsFunc(valueObjects, func(hash object.Hash) bool { return slices.Contains(lost, hash) }) {
					h.step.session.Members[0].Warnf("loss accepted: the value %s of the key %q", entry.Value.Hash, entry.Key)
				} else if (isAdded || err != nil) && !yield(entry, err) {
					return
				}
			}
		})
		if err == nil {
			result = edited
		} else if !remote.IsUnavailable(err) {
			return err
		}
		return nil
	})
	return result, err
}
