package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// restoreCommits gives r a readable holder of each commit in optional and required, as far as it can. It
// adds the others among required to the missing commits.
func (s *step) restoreCommits(ctx context.Context, r *replica, optional, required []reference) (copyResult, error) {
	result, err := s.copyClosures(ctx, r, slices.Concat(optional, required))
	r.report.ReplacedCount += result.sliceCount
	for _, needed := range required {
		if _, isHeld := result.holders[needed.Commit]; !isHeld && err == nil {
			r.scrub.addMissing(needed, result.causes[needed.Commit])
		}
	}
	return result, err
}

// restoreRefSlices moves each ref whose slice is unreadable to another holder of the same head.
func (s *step) restoreRefSlices(ctx context.Context, r *replica) error {
	refs := maps.Clone(r.tables.Refs)
	maps.DeleteFunc(refs, func(_ string, ref lengthlog.Ref) bool { return !r.scrub.isSuspect(ref.Slice) })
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
		if slice, isHeld := result.holders[remote.GetCommitID(ref.Head)]; isHeld && slice != ref.Slice {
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
	required := make([]reference, len(previous))
	for index, missing := range previous {
		required[index] = reference{missing.Link, r, missing.Hash}
	}
	r.scrub.Missing = nil
	if _, err := s.restoreCommits(ctx, r, nil, required); err != nil || len(r.scrub.Missing) == len(previous) {
		return err
	}
	if err := s.restoreRefSlices(ctx, r); err != nil {
		return err
	}
	return r.writeScrubCursor(ctx)
}
