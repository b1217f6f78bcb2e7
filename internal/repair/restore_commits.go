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

// restoreCommits calls copyClosures for the broken links among optional and required, and returns its result. It adds
// each commit in required that cannot be restored to the scrub's missing commits.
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
			r.scrub.addSubstitute(substitute)
		} else {
			r.scrub.addMissing(needed, result.causes[needed.Commit])
		}
	}
	return result, nil
}

// selectBrokenLinks returns the references whose slices are not closure slices of their commits. The scrub must have
// passed those slices. It has then added the pack of each incomplete upload to CorruptPacks, so in any other pack a
// slice is a closure slice if the slice index lists it as one.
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

// restoreRefSlices gives each ref whose own slice is broken a closure slice of the same head.
func (s *step) restoreRefSlices(ctx context.Context, r *replica) error {
	plan := newRefPlan(r, lengthlog.CopyAuthor)
	var heads []reference
	for _, name := range slices.Sorted(maps.Keys(plan.refs)) {
		heads = append(heads, newReference(r, plan.refs[name].Slice, plan.refs[name].Head))
	}
	result, err := s.restoreCommits(ctx, r, nil, heads)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(plan.refs)) {
		ref := plan.refs[name]
		if held := result.closureSlices[remote.GetCommitID(ref.Head)]; held != nil && held.slice != ref.Slice {
			plan.moveRef(remote.Head{Name: name, Commit: ref.Head}, held)
		}
	}
	_, err = plan.commitUpdates(ctx)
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
	isUnchanged := slices.EqualFunc(r.scrub.Missing, previous, isSameCommit)
	reachabilities := map[lengthlog.ID]reachability{}
	for _, missing := range previous {
		// A restored commit can show that no ref needs another one. It has its closure, so it makes no other one needed.
		if isUnchanged || missing.Reachability == unreachableCommit {
			reachabilities[missing.Link.Commit] = missing.Reachability
		}
	}
	for index, missing := range r.scrub.Missing {
		r.scrub.Missing[index].Reachability = reachabilities[missing.Link.Commit]
	}
	if isUnchanged {
		return nil
	}
	if err := s.restoreRefSlices(ctx, r); err != nil {
		return err
	}
	return r.writeScrubCursor(ctx)
}

// listMissingReferences returns a reference to each of missing, and to the parents of each merge among them that this
// clone has. The clone of a merge's leader lacks the objects of those parents. Once they are listed as missing, their
// authors' clones restore them.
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
