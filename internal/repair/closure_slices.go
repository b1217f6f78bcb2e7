package repair

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/closure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// closureSlice is a slice that holds a commit and, with its dependencies, that commit's closure. Only a slice
// that has passed the closure check gets one: from findClosureSlices, or from the sliceCopier that wrote it (I5b).
type closureSlice struct {
	slice  lengthlog.Slice
	header *remote.Header
}

// findSlices returns, newest first, the committed slices that the slice index has for each of keys.
func (r *replica) findSlices(ctx context.Context, keys []lengthlog.ID) (map[lengthlog.ID][]lengthlog.Slice, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	if err := r.index.LoadRecent(ctx, r.summary.Position.Offset); err != nil {
		return nil, err
	}
	found, err := r.index.Find(ctx, keys, r.tables)
	isUncommitted := func(slice lengthlog.Slice) bool { return !r.tables.Packs[slice.Pack].Covers(slice.GetLengths()) }
	for key := range found {
		found[key] = slices.DeleteFunc(found[key], isUncommitted)
	}
	return found, err
}

// listValues returns the distinct slices in found, in the order of keys.
func listValues(found map[lengthlog.ID][]lengthlog.Slice, keys []lengthlog.ID) (values []lengthlog.Slice) {
	for _, key := range keys {
		values = append(values, found[key]...)
	}
	return sliceutil.RemoveDuplicates(values)
}

// linkID identifies a link by its slice and its commit.
type linkID struct{ slice, commit lengthlog.ID }

func getLinkID(slice lengthlog.Slice, commit lengthlog.ID) linkID {
	return linkID{remote.GetSliceID(slice), commit}
}

// findClosureSlices returns, for each of commits that has one, the newest closure slice that passes the closure check.
func (r *replica) findClosureSlices(
	ctx context.Context, commits []lengthlog.ID,
) (map[lengthlog.ID]*closureSlice, error) {
	found, err := r.findSlices(ctx, commits)
	if err != nil {
		return nil, err
	}
	closureSlices := map[lengthlog.ID]*closureSlice{}
	for rank := 0; ; rank++ {
		var links []remote.Link
		for _, commit := range commits {
			if rank < len(found[commit]) && closureSlices[commit] == nil {
				links = append(links, remote.Link{Slice: found[commit][rank], Commit: commit})
			}
		}
		if len(links) == 0 {
			return closureSlices, nil
		}
		if err := r.addCompleteClosureSlices(ctx, links, closureSlices); err != nil {
			return nil, err
		}
	}
}

// addCompleteClosureSlices adds to closureSlices each of links whose upload contains its commit, and is complete.
func (r *replica) addCompleteClosureSlices(
	ctx context.Context, links []remote.Link, closureSlices map[lengthlog.ID]*closureSlice,
) error {
	var known []lengthlog.Slice
	var knownCommits []lengthlog.ID
	var unknown []remote.Link
	for _, link := range links {
		if r.completeLinks.contains(getLinkID(link.Slice, link.Commit)) {
			known = append(known, link.Slice)
			knownCommits = append(knownCommits, link.Commit)
		} else {
			unknown = append(unknown, link)
		}
	}
	headers, err := r.server.ReadHeaders(ctx, known)
	if err != nil {
		return err
	}
	for index, header := range headers {
		if header != nil {
			closureSlices[knownCommits[index]] = &closureSlice{known[index], header}
		}
	}
	checks, err := closure.NewChecks(ctx, r.server, unknown)
	if err != nil {
		return err
	}
	complete, err := r.selectCompleteUploads(ctx, checks)
	for _, link := range unknown {
		if info := complete[link.Slice]; info != nil && info.Contains(link.Commit) {
			closureSlices[link.Commit] = &closureSlice{link.Slice, info.Header}
		}
	}
	return err
}

// selectCompleteUploads runs checks, which are of r's uploads, and returns the readable and complete ones.
func (r *replica) selectCompleteUploads(ctx context.Context, checks []*closure.Check,
) (map[lengthlog.Slice]*download.SliceInfo, error) {
	var named, parts []lengthlog.Slice
	for _, check := range checks {
		named = append(named, check.Info.Slice)
		if r.isLargeUpload(check) {
			named = append(named, check.Info.Header.ListParts()...) // checkLargeUpload looks them up
			check.Objects = closure.ObjectList{Server: r.server, Unread: check.Info.ListSlices()}
		} else {
			parts = append(parts, check.Info.Header.ListParts()...)
		}
	}
	isLost, err := r.findLostSlices(ctx, named, parts)
	if err != nil {
		return nil, err
	}
	checks = slices.DeleteFunc(slices.Clone(checks), func(check *closure.Check) bool {
		return slices.ContainsFunc(check.Info.ListSlices(), isLost)
	})
	if err := r.runSmallChecks(ctx, checks); err != nil {
		return nil, err
	}
	complete := map[lengthlog.Slice]*download.SliceInfo{}
	for _, check := range checks {
		isComplete, err := r.finishCheck(ctx, check, check.Info.Header.ListParts())
		if err != nil {
			return nil, err
		}
		if isComplete {
			complete[check.Info.Slice] = check.Info
			r.addCompleteLinks(check.Info.Slice, check.Commits)
		}
	}
	return complete, nil
}

// runSmallChecks runs the checks of the uploads that are not large. finishCheck runs the others.
func (r *replica) runSmallChecks(ctx context.Context, checks []*closure.Check) error {
	return closure.RunChecks(ctx, r.step.metadata, slices.DeleteFunc(slices.Clone(checks), r.isLargeUpload))
}

// finishCheck completes check after runSmallChecks, and reports whether r can use the upload as a closure slice. Its
// parameters are those of checkLargeUpload.
func (r *replica) finishCheck(ctx context.Context, check *closure.Check, parts []lengthlog.Slice,
) (isComplete bool, err error) {
	if r.isLargeUpload(check) {
		if hasPassed, err := r.checkLargeUpload(ctx, check, parts); err != nil || !hasPassed {
			return false, err
		}
	}
	if len(check.Gaps) > 0 {
		if isAccepted, err := r.step.areLossesAccepted(ctx, check.Gaps); err != nil || !isAccepted {
			return false, err
		}
	}
	if hasLostLink, err := r.step.linksToLostCommit(ctx, check.Info); err != nil || hasLostLink {
		return false, err
	}
	// A parent without a link was either in a lost part, or a repair by release 0.1 omitted the link. The upload is
	// complete only if another slice holds that parent's closure.
	for _, parent := range check.UnlinkedParents {
		if isAccepted, err := r.step.isLostCommitAccepted(ctx, parent); err != nil {
			return false, err
		} else if isAccepted {
			continue
		}
		commit := remote.GetCommitID(parent)
		if r.isSearchingFor[commit] {
			return false, nil
		}
		r.isSearchingFor[commit] = true
		closureSlices, err := r.findClosureSlices(ctx, []lengthlog.ID{commit})
		delete(r.isSearchingFor, commit)
		if err != nil || len(closureSlices) == 0 {
			return false, err
		}
		r.scrub.addSubstitute(closureSlices[commit])
	}
	return true, nil
}

func (r *replica) addCompleteLinks(slice lengthlog.Slice, commits []object.Hash) {
	sliceID := remote.GetSliceID(slice)
	for _, commit := range commits {
		r.completeLinks.add(linkID{sliceID, remote.GetCommitID(commit)})
	}
}
