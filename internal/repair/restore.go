package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// restoreCommits gives r a complete closure slice of each commit in optional and required, as far as it can. It adds
// the others among required to the missing commits. The result leaves out the references that need no other closure
// slice.
func (s *step) restoreCommits(ctx context.Context, r *replica, optional, required []reference) (copyResult, error) {
	broken, err := r.selectBrokenLinks(ctx, slices.Concat(optional, required))
	if err != nil || len(broken) == 0 {
		return copyResult{}, err
	}
	result, err := s.copyClosures(ctx, r, broken)
	r.report.ReplacedCount += result.sliceCount
	if err != nil {
		return result, err
	}
	isRequired := map[remote.Link]bool{}
	for _, needed := range required {
		isRequired[needed.Link] = true
	}
	for _, needed := range broken {
		if !isRequired[needed.Link] {
			continue
		}
		if substitute, isHeld := result.closureSlices[needed.Commit]; isHeld {
			r.scrub.SubstitutePacks[substitute.Pack] = true
		} else {
			r.scrub.addMissing(needed, result.causes[needed.Commit])
		}
	}
	return result, nil
}

// selectBrokenLinks removes from references, whose slices the scrub has passed, each whose slice is a complete
// closure slice of its commit. The scrub has checked every indexed closure slice, and has recorded the packs of those
// that failed.
func (r *replica) selectBrokenLinks(ctx context.Context, references []reference) ([]reference, error) {
	references = slices.DeleteFunc(references, func(next reference) bool {
		return r.completeLinks.contains(getLinkID(next.Slice, next.Commit))
	})
	undecided := slices.DeleteFunc(slices.Clone(references), func(next reference) bool { return r.scrub.CorruptPacks[next.Pack] })
	indexed, err := r.findSlices(ctx, listCommitIDs(undecided))
	if err != nil {
		return nil, err
	}
	var closureSlices []lengthlog.Slice
	for _, next := range undecided {
		if slices.Contains(indexed[next.Commit], next.Slice) {
			closureSlices = append(closureSlices, next.Slice)
		}
		r.scrub.IsRecordCorrupt = r.scrub.IsRecordCorrupt || (len(indexed[next.Commit]) == 0 && r.server.IsStale())
	}
	// Another upload may have filled the ranges of a closure slice since it was indexed.
	infos, err := download.ReadSliceInfos(ctx, r.server, sliceutil.RemoveDuplicates(closureSlices))
	infosBySlice := map[lengthlog.Slice]*download.SliceInfo{}
	for _, info := range infos {
		infosBySlice[info.Slice] = info
	}
	return slices.DeleteFunc(references, func(next reference) bool {
		return infosBySlice[next.Slice] != nil && infosBySlice[next.Slice].Contains(next.Commit)
	}), err
}

// restoreRefSlices moves each ref whose slice is no complete closure slice of its head to one that is.
func (s *step) restoreRefSlices(ctx context.Context, r *replica) error {
	refs := maps.Clone(r.tables.Refs)
	var heads []reference
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		heads = append(heads, newReference(r, refs[name].Slice, refs[name].Head))
	}
	result, err := s.restoreCommits(ctx, r, nil, heads)
	if err != nil {
		return err
	}
	updates := map[string]lengthlog.Update{}
	for name, ref := range refs {
		if slice, isHeld := result.closureSlices[remote.GetCommitID(ref.Head)]; isHeld && slice != ref.Slice {
			updates[name] = lengthlog.Update{Name: name, Expected: ref.Token, Head: ref.Head, Slice: slice}
		}
	}
	_, err = r.moveRefs(ctx, updates, lengthlog.CopyAuthor)
	return err
}

// retryMissing tries again to restore the missing commits, which this clone may have.
func (s *step) retryMissing(ctx context.Context, r *replica) error {
	previous := r.scrub.Missing
	if len(previous) == 0 {
		return nil
	}
	r.scrub.Missing = nil
	if _, err := s.restoreCommits(ctx, r, nil, s.listMissingReferences(ctx, r, previous)); err != nil {
		return err
	}
	isSameCommit := func(a, b missingCommit) bool { return a.Link.Commit == b.Link.Commit }
	if slices.EqualFunc(r.scrub.Missing, previous, isSameCommit) {
		return nil
	}
	if err := s.restoreRefSlices(ctx, r); err != nil {
		return err
	}
	return r.writeScrubCursor(ctx)
}

// listMissingReferences returns a reference to each of missing, and then to the parents of those that are merges in
// this clone. A leader's clone lacks the objects of the parents, whose authors restore only what is listed as missing.
func (s *step) listMissingReferences(ctx context.Context, r *replica, missing []missingCommit) []reference {
	var commits, parents []reference
	for _, next := range missing {
		commits = append(commits, reference{next.Link, r, next.Hash})
		commit, err := object.ReadCommit(ctx, s.local.Store, next.Hash)
		if err != nil || len(commit.Parents) < 2 {
			continue
		}
		for _, parent := range commit.Parents {
			parents = append(parents, newReference(r, next.Link.Slice, parent))
		}
	}
	return append(commits, parents...)
}
