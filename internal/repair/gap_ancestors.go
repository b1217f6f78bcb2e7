package repair

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// Clients follow the ancestors of a gap as if they were parents, so those must be certain. inferParents may also guess,
// because a wrong guess there only keeps one more commit.

// listGaps returns the gaps among commits. It omits a lost commit to which only a guess leads.
func (v *commitInventory) listGaps(commits []*inventoryCommit) (gaps []loss.Entry) {
	queue := slices.DeleteFunc(slices.Clone(commits), func(commit *inventoryCommit) bool { return !commit.isLost() || commit.maxGeneration == 0 })
	for ; len(queue) > 0; queue = queue[1:] {
		gap := queue[0].gap
		gap.MaxGeneration = queue[0].maxGeneration
		gaps = append(gaps, gap)
		for _, hash := range gap.Ancestors {
			if ancestor := v.getCommit(hash); ancestor.isLost() && ancestor.maxGeneration == 0 {
				ancestor.maxGeneration, queue = max(gap.MaxGeneration-1, 1), append(queue, ancestor)
			}
		}
	}
	return gaps
}

// describeGap returns the entry of lost, without MaxGeneration.
func (v *commitInventory) describeGap(ctx context.Context, lost *inventoryCommit) (gap loss.Entry, err error) {
	if err := v.step.readAcceptedLosses(ctx); err != nil {
		return gap, err
	}
	if listed, isListed := v.step.lossList.FindGap(lost.hash); isListed {
		return listed, nil
	}
	gap.Object = lost.hash
	ancestors := slices.Clone(lost.previousHeads)
	for _, upload := range lost.uploads {
		if gap.Witness.IsZero() {
			var parents []*inventoryCommit
			if parents, gap.Witness, err = v.readParentsFromUpload(ctx, lost, upload); err != nil {
				return gap, err
			}
			ancestors = append(ancestors, parents...)
		}
		for _, update := range upload.updates {
			head := v.getCommit(update.Head)
			for _, previous := range head.previousHeads {
				if !previous.isLost() && passesOnlyThrough(head, previous, lost) {
					ancestors = append(ancestors, previous)
				}
			}
		}
	}
	for _, ancestor := range sliceutil.RemoveDuplicates(ancestors) {
		if ancestor.hasFullHash() {
			gap.Ancestors = append(gap.Ancestors, ancestor.hash)
		} else {
			gap.Witness = object.Hash{}
		}
	}
	return gap, nil
}

func (c *inventoryCommit) hasFullHash() bool {
	return slices.ContainsFunc(c.hash[len(lengthlog.ID{}):], func(value byte) bool { return value != 0 })
}

// passesOnlyThrough reports whether every path from head to ancestor, which must be one of its ancestors, contains lost.
func passesOnlyThrough(head, ancestor, lost *inventoryCommit) bool {
	isVisited := map[*inventoryCommit]bool{}
	for stack := []*inventoryCommit{head}; len(stack) > 0; {
		commit := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; isVisited[commit] {
			continue
		}
		isVisited[commit] = true
		switch {
		case commit == ancestor:
			return false
		case commit == lost:
		case commit.isLost() && (commit.maxGeneration == 0 || commit.maxGeneration > ancestor.generation):
			return false
		case commit.generation > ancestor.generation:
			stack = append(stack, commit.parents...)
		}
	}
	return isVisited[lost]
}

// readParentsFromUpload returns parents of lost and its loss.Entry.Witness, if lost is the only unreadable commit of upload.
// Each commit and link of an upload, except for its head, has a child there. Without a readable one, that child is lost.
func (v *commitInventory) readParentsFromUpload(ctx context.Context, lost *inventoryCommit, upload *inventoryUpload,
) (parents []*inventoryCommit, witness object.Hash, err error) {
	members, err := v.readMembers(ctx, upload)
	isOtherLost := func(commit *inventoryCommit) bool { return commit != lost && commit.isLost() }
	wasRebuilt := v.step.lossList.Contains(loss.Entry{Commit: lost.hash}) // its links need not be its parents
	if err != nil || wasRebuilt || !slices.Contains(members, lost) || slices.ContainsFunc(members, isOtherLost) {
		return nil, witness, err
	}
	slices.SortStableFunc(members, compareGenerations)
	hasChild, isDescendant := map[*inventoryCommit]bool{}, map[*inventoryCommit]bool{lost: true}
	head, hasMerge := lost, false
	for _, commit := range members {
		if commit == lost {
			continue
		}
		for _, parent := range commit.parents {
			hasChild[parent], isDescendant[commit] = true, isDescendant[commit] || isDescendant[parent]
		}
		if hasMerge = hasMerge || len(commit.parents) > 1; isDescendant[commit] {
			head = commit
		}
	}
	parents = slices.DeleteFunc(slices.Concat(members, upload.linked), func(commit *inventoryCommit) bool {
		return hasChild[commit] || isDescendant[commit]
	})
	if !hasMerge {
		head = lost // no parent of lost has another child in the upload
	}
	return parents, head.hash, nil
}

func compareGenerations(a, b *inventoryCommit) int { return cmp.Compare(a.generation, b.generation) }

// readMembers returns all commits of upload, readable or not. It returns none if its header or its table is corrupt, or if
// a part has commits, since a reused part may have those of another push.
func (v *commitInventory) readMembers(ctx context.Context, upload *inventoryUpload) (members []*inventoryCommit, err error) {
	server, selected := upload.source.server, []lengthlog.Slice{upload.slice}
	headers, err := server.ReadHeaders(ctx, selected)
	isPartWithCommits := func(link remote.Link) bool { return link.Commit.IsZero() && link.HasCommits }
	if err != nil || headers[0] == nil || slices.ContainsFunc(headers[0].Dependencies, isPartWithCommits) {
		return nil, err
	}
	err = server.VisitTables(ctx, selected, remote.MaxIndexGap, func(_ int, table remote.Table, _ remote.Integrity) error {
		for _, entry := range table.Entries {
			if entry.Offset >= upload.slice.DataLength-headers[0].CommitLength {
				members = append(members, v.getCommit(entry.Hash))
			}
		}
		return nil
	})
	return members, err
}
