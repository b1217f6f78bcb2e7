package bkv

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/fetch"
)

// unknownBranch is the first branch of a commit if the servers' records do not determine one. It is no valid branch name.
const unknownBranch = "an unknown branch"

// readFirstBranches returns the remote branch that first contained each pushed commit that heads contain and
// acceptedHeads lack. It is empty if there is no remote of that name, and fails unless it reads every server.
func (r *Repository) readFirstBranches(ctx context.Context, remoteName string, heads, acceptedHeads []Hash) (map[Hash]string, error) {
	if _, err := r.GetRemote(remoteName); err != nil {
		return nil, nil //nolint:nilerr // Without a remote, nothing was pushed.
	}
	newCommits, _, err := r.graph.ListNew(ctx, heads, acceptedHeads)
	if err != nil {
		return nil, err
	}
	isNew := make(map[Hash]bool, len(newCommits))
	for _, commit := range newCommits {
		isNew[commit] = true
	}
	session, err := r.openReadOnlySession(remoteName)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	lists, _, err := fetch.ListMovesByServer(ctx, session, fetch.Patterns{branchNamespace + "*", tagNamespace + "*"})
	if err = cmp.Or(err, session.CheckReadComplete()); err != nil {
		return nil, err
	}
	firstBranches := map[Hash]string{}
	for _, moves := range lists {
		moves = slices.DeleteFunc(moves, func(move fetch.ServerRefMove) bool { return !isNew[move.Commit] })
		serverBranches, err := r.findFirstBranches(ctx, moves, acceptedHeads)
		if err != nil {
			return nil, err
		}
		for commit, branch := range serverBranches {
			if other, found := firstBranches[commit]; found && other != branch {
				branch = unknownBranch
			}
			firstBranches[commit] = branch
		}
	}
	return firstBranches, nil
}

// findFirstBranches is readFirstBranches for the moves of one server, oldest first. A commit has no known branch if
// it first arrived with a tag alone, after a gap in the record, or with two branches at once, or if
// another branch got it without the head with which it first arrived.
func (r *Repository) findFirstBranches(ctx context.Context, moves []fetch.ServerRefMove, acceptedHeads []Hash) (map[Hash]string, error) {
	firstBranches, firstMoves := map[Hash]string{}, map[Hash]*fetch.ServerRefMove{}
	for index := range moves {
		move := &moves[index]
		added, _, err := r.graph.ListNew(ctx, []Hash{move.Commit}, append(slices.Clone(acceptedHeads), move.Previous))
		if err != nil {
			return nil, err
		}
		branch, isBranch := strings.CutPrefix(move.Name, branchNamespace)
		if !isBranch || move.FollowsGap {
			branch = unknownBranch
		}
		isAdded := make(map[Hash]bool, len(added))
		for _, commit := range added {
			isAdded[commit] = true
		}
		for _, commit := range added {
			switch first := firstMoves[commit]; {
			case first == nil || first.EntryID == move.EntryID && !strings.HasPrefix(first.Name, branchNamespace):
				firstBranches[commit], firstMoves[commit] = branch, move
			case !isBranch:
			case first.EntryID == move.EntryID, !isAdded[first.Commit], move.Time < first.Time:
				// This branch need not have pulled the commit. Its own push may have reached this server late.
				firstBranches[commit] = unknownBranch
			}
		}
	}
	return firstBranches, nil
}
