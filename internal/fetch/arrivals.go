package fetch

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// Arrival is the move by which a ref came to contain a commit on one server.
type Arrival struct {
	*ServerRefMove
	// HasFirstHead is set if the move also added the head with which the commit first reached that server.
	HasFirstHead bool
	// HasSharedAuthor is set if Author has pushed several branches.
	HasSharedAuthor bool
}

// ListArrivals returns the arrivals of each pushed commit that heads contain and acceptedHeads lack: for each of
// session.Members, oldest first. It reads the history of unfetched refs into an Overlay. It succeeds if one server
// can be read; see CheckReadComplete.
func ListArrivals(ctx context.Context, session *mirror.Session, heads, acceptedHeads []object.Hash) (map[object.Hash][][]Arrival, error) {
	lists, _, err := ListMovesByServer(ctx, session, Patterns{lengthlog.BranchPrefix + "*", lengthlog.TagPrefix + "*"})
	if err != nil {
		return nil, err
	}
	overlay := NewOverlay(session.Local.Store)
	defer overlay.Close()
	history := session.Local.Graph.Fork(NewQuietDownloader(session, overlay))
	if err := history.Add(ctx, slices.Concat(heads, acceptedHeads)...); err != nil {
		return nil, err
	}
	commits, _, err := history.ListNew(ctx, heads, acceptedHeads)
	if err != nil {
		return nil, err
	}
	isSelected, arrivals := makeSet(commits), map[object.Hash][][]Arrival{}
	isSharedAuthor := findSharedAuthors(slices.Concat(lists...))
	for serverIndex, moves := range lists {
		if moves, err = selectContainingMoves(ctx, history, moves, heads, isSelected); err != nil {
			return nil, err
		}
		for index, move := range moves {
			added, _, err := history.ListNew(ctx, []object.Hash{move.Commit}, append(slices.Clone(acceptedHeads), move.Previous))
			if err != nil {
				return nil, err
			}
			isAdded := makeSet(added)
			for _, commit := range added {
				if !isSelected[commit] {
					continue
				} else if arrivals[commit] == nil {
					arrivals[commit] = make([][]Arrival, len(lists))
				}
				earlier := arrivals[commit][serverIndex]
				hasFirstHead := len(earlier) == 0 || isAdded[earlier[0].Commit]
				arrivals[commit][serverIndex] = append(earlier, Arrival{&moves[index], hasFirstHead, isSharedAuthor[move.Author]})
			}
		}
	}
	return arrivals, nil
}

// selectContainingMoves returns the moves whose head contains a selected ancestor of heads, and adds those heads to
// history. A head that no server can supply counts as containing none.
func selectContainingMoves(
	ctx context.Context, history *graph.Graph, moves []ServerRefMove, heads []object.Hash, isSelected map[object.Hash]bool,
) (selected []ServerRefMove, _ error) {
	// A ref is excluded from the newest head without a selected commit back to its previous forced move.
	isExcluded := map[string]bool{}
	for _, move := range slices.Backward(moves) {
		if !isExcluded[move.Name] && !move.Commit.IsZero() {
			var err error
			isContaining := isSelected[move.Commit]
			if !isContaining {
				var bases []object.Hash
				bases, err = history.FindMergeBasesOfSets(ctx, heads, []object.Hash{move.Commit})
				if isContaining = slices.ContainsFunc(bases, func(base object.Hash) bool { return isSelected[base] }); isContaining {
					err = history.Add(ctx, move.Commit)
				}
			}
			if err != nil && !errors.Is(err, object.ErrMissing) {
				return nil, err
			} else if err == nil && isContaining {
				selected = append(selected, move)
			}
			isExcluded[move.Name] = err == nil && !isContaining
		}
		if move.Author == remote.LossAuthor || move.Author == remote.ReplacementAuthor || move.Commit.IsZero() {
			delete(isExcluded, move.Name)
		}
	}
	slices.Reverse(selected)
	return selected, nil
}

// findSharedAuthors returns the authors who have moved several branches. A copy may restore the branch of another.
func findSharedAuthors(moves []ServerRefMove) map[string]bool {
	branches, isShared := map[string]string{}, map[string]bool{}
	for _, move := range moves {
		if !move.FollowsGap && strings.HasPrefix(move.Name, lengthlog.BranchPrefix) {
			branch, isFound := branches[move.Author]
			branches[move.Author], isShared[move.Author] = move.Name, isShared[move.Author] || isFound && branch != move.Name
		}
	}
	return isShared
}

func makeSet(commits []object.Hash) map[object.Hash]bool {
	set := make(map[object.Hash]bool, len(commits))
	for _, commit := range commits {
		set[commit] = true
	}
	return set
}
