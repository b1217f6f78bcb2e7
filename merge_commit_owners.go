package bkv

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/object"
)

// unknownBranch stands for any branch among the possible owners of a commit. It is no valid branch name.
const unknownBranch = "an unknown branch"

// commitOwners has, for each pushed commit, the remote branches that may have contained it first.
type commitOwners map[Hash][]string

// getOwner returns the only possible owner of commit, unknownBranch if it has several, or "" if it was not pushed.
func (o commitOwners) getOwner(commit Hash) string {
	switch len(o[commit]) {
	case 0:
		return ""
	case 1:
		return o[commit][0]
	}
	return unknownBranch
}

// mayBelongTo reports whether no other branch than branch is known to own commit.
func (o commitOwners) mayBelongTo(commit Hash, branch string) bool {
	return len(o[commit]) == 0 || slices.Contains(o[commit], branch) || slices.Contains(o[commit], unknownBranch)
}

// readCommitOwners returns the owners of the commits that heads contain and acceptedHeads lack. It is empty if there
// is no remote of that name, and fails unless it reads every server.
func (r *Repository) readCommitOwners(ctx context.Context, remoteName string, heads, acceptedHeads []Hash) (commitOwners, error) {
	if _, err := r.GetRemote(remoteName); err != nil {
		return nil, nil //nolint:nilerr // Without a remote, nothing was pushed.
	}
	session, err := r.openReadOnlySession(remoteName)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	arrivals, err := fetch.ListArrivals(ctx, session, heads, acceptedHeads)
	if err = cmp.Or(err, session.CheckReadComplete()); err != nil {
		return nil, err
	}
	owners := commitOwners{}
	for hash, byServer := range arrivals {
		var author string
		if hasLostRecord(byServer) {
			commit, err := object.ReadCommit(ctx, r.objects, hash)
			if err != nil {
				return nil, err
			}
			author = r.options.Remote.getEnvironment(commit.Author, nil).Author // as in an entry
		}
		owners[hash] = listPossibleOwners(byServer, author)
	}
	return owners, nil
}

// hasLostRecord reports whether a server may have lost its first entries about a commit. If both have, only a gap
// on each shows it.
func hasLostRecord(byServer [][]fetch.Arrival) bool {
	return slices.ContainsFunc(byServer, func(arrivals []fetch.Arrival) bool { return len(arrivals) > 0 && arrivals[0].FollowsLoss }) ||
		!slices.ContainsFunc(byServer, func(arrivals []fetch.Arrival) bool { return len(arrivals) > 0 && !arrivals[0].FollowsGap })
}

// listPossibleOwners returns the branches that may have been the first to contain a commit.
//
// The first push of a commit is the first arrival on the server that it reached first. If that entry is lost, the
// branch has only copies left, or no arrival at all. In the last case only the commit's author, if not empty, can
// show that the first remaining push came from the branch that made the commit.
func listPossibleOwners(byServer [][]fetch.Arrival, author string) (owners []string) {
	originals, hasCopy, isLost := map[string]*fetch.ServerRefMove{}, false, hasLostRecord(byServer)
	for _, arrivals := range byServer {
		for _, arrival := range arrivals {
			if !arrival.IsCopy && !arrival.FollowsGap {
				originals[arrival.Name] = arrival.ServerRefMove
			}
		}
		hasCopy = hasCopy || len(arrivals) == 0 || arrivals[0].IsCopy || isLost
	}
	for _, arrivals := range byServer {
		hasFirstBranch := slices.ContainsFunc(arrivals, func(arrival fetch.Arrival) bool {
			return arrival.EntryID == arrivals[0].EntryID && strings.HasPrefix(arrival.Name, branchNamespace)
		})
		for _, arrival := range arrivals {
			first, original := arrivals[0], originals[arrival.Name]
			branch, isBranch := strings.CutPrefix(arrival.Name, branchNamespace)
			isFirst := arrival.EntryID == first.EntryID
			hasOtherAuthor := author != "" && (author != arrival.Author || arrival.HasSharedAuthor)
			switch {
			case arrival.IsCopy && original != nil && (original.Commit != arrival.Commit || original.Time < arrival.Time):
				// An earlier push brought the commit to this ref, and the other server has its position.
			case isFirst && !hasFirstBranch, isFirst && hasOtherAuthor && (!arrival.IsCopy || original == nil):
				owners = append(owners, unknownBranch)
			case !isBranch:
			case isFirst, hasCopy && original == nil, isLost && (!arrival.HasFirstHead || arrival.Time < first.Time):
				// Neither a delayed entry nor one of release 0.1 or 0.2 is marked as a copy.
				owners = append(owners, branch)
			}
		}
	}
	if slices.Contains(owners, unknownBranch) { // which includes each branch that has received the commit
		for _, arrival := range slices.Concat(byServer...) {
			if branch, isBranch := strings.CutPrefix(arrival.Name, branchNamespace); isBranch {
				owners = append(owners, branch)
			}
		}
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}
