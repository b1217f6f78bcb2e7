package mergecommand

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/tracking"
)

// Remotes is all that the merge commands know of remotes.
type Remotes interface {
	// ListNames returns the names of the remotes, and that of the default one, which may be empty.
	ListNames() (names []string, defaultName string, err error)
	// ReadRecords describes each server of remote, and returns nil if there is no remote of that name. If isOldest is nil, it
	// contacts no server, and each ReadErr is set. Only the moves of branches, and of new branches, are certain to include a push that was killed.
	ReadRecords(ctx context.Context, remote string, branches []string, isOldest IsOldestFunc) ([]ServerRecord, error)
}

// IsOldestFunc reports whether no earlier move of a ref is needed. generation is that of move.Commit, and hasLoss is set if a
// server has ever lost data. It is called concurrently.
type IsOldestFunc func(move Move, generation int64, hasLoss bool) bool

// findMinGeneration returns a generation below which no head contains one of commits.
func (m *Merger) findMinGeneration(ctx context.Context, commits []Hash) int64 {
	minGeneration := int64(math.MaxInt64)
	for _, hash := range commits {
		commit, err := object.ReadCommit(ctx, m.Objects, hash)
		if err != nil {
			return 0 // findOwners meets any other error than an accepted loss again
		}
		minGeneration = min(minGeneration, commit.Generation)
	}
	return minGeneration
}

// ServerRecord is what one server has recorded about the refs.
type ServerRecord struct {
	URL string
	// LastSeenHeads, by branch, and HasSeenLoss are what the clone has stored. HasSeenLoss is set if a server of the remote has ever lost data.
	LastSeenHeads map[string]Hash
	HasSeenLoss   bool
	// ReadErr is set if the server was not read. The fields below are then empty.
	ReadErr error
	// Moves has the moves of all refs, by ascending Order.
	Moves []Move
	// LossCount is 0 unless the record shows that a server of the remote has lost data.
	LossCount int
}

// Move is one accepted change of a ref.
type Move struct {
	// Branch is empty for a tag.
	Branch string
	Commit Hash
	// Order is less for an earlier move of any ref. It is equal if the record does not show which of two refs moved first.
	Order int
	// LossCount is 0 only if every lost push to the ref follows the move, which a push to one server does not show. It is
	// ServerRecord.LossCount if the move follows every loss of data, and otherwise less.
	LossCount int
}

func (m Move) hasSameHead(other Move) bool {
	return m.Branch == other.Branch && m.Commit == other.Commit
}

// remoteBranch is a branch of a remote. remote may also be the first component of a local branch's name.
type remoteBranch struct{ remote, name string }

func parseBranch(revision string) remoteBranch {
	revision = strings.TrimPrefix(strings.TrimPrefix(revision, "refs/"), repo.RemoteNamespace)
	remote, name, _ := strings.Cut(strings.TrimSuffix(revision, tracking.SplitSuffix), "/")
	return remoteBranch{remote, name}
}

// listBranches returns the names of the branches of remote among heads.
func listBranches(remote string, heads []repo.Ref) (names []string) {
	for _, head := range heads {
		if branch := parseBranch(head.Name); branch.remote == remote && refname.Validate(branch.name) == nil {
			names = append(names, branch.name)
		}
	}
	return names
}

// describeUnreadServer returns "" if every server of records was read.
func describeUnreadServer(records []ServerRecord) string {
	for _, record := range records {
		if record.ReadErr != nil {
			return fmt.Sprintf("the server %s cannot be read (%v)", record.URL, record.ReadErr)
		}
	}
	return ""
}

// listHeads returns the heads of branch whose moves have at most maxLossCount, oldest first.
func (r ServerRecord) listHeads(branch string, maxLossCount int) (heads []Hash) {
	for _, move := range r.Moves {
		if move.Branch == branch && move.LossCount <= maxLossCount && !move.Commit.IsZero() {
			heads = append(heads, move.Commit)
		}
	}
	return heads
}

// findLossRange returns the number of moves that precede every loss, and the index such that Moves[end:] follow every loss.
func (r ServerRecord) findLossRange() (earlyCount, end int) {
	for _, move := range r.Moves {
		if move.LossCount == 0 {
			earlyCount++
		}
		if move.LossCount < r.LossCount {
			end++
		}
	}
	return earlyCount, end
}

// findRecordOfLosses returns the one of records that shows a loss, and has the most moves before it. That is the surviving server's.
func findRecordOfLosses(records []ServerRecord) (best ServerRecord, found bool) {
	bestCount := -1
	for _, record := range records {
		if count, _ := record.findLossRange(); record.LossCount > 0 && count > bestCount {
			best, bestCount = record, count
		}
	}
	return best, bestCount >= 0
}

// findHeadsAfterLosses returns the first head of each branch after the last loss. A clone pulls a push only before that push is
// lost, so this head has each lost push that the branch has pulled directly.
func (r ServerRecord) findHeadsAfterLosses() map[string]Hash {
	heads := map[string]Hash{}
	_, end := r.findLossRange()
	for _, move := range slices.Backward(r.Moves[end:]) {
		heads[move.Branch] = move.Commit
	}
	return heads
}

// unknownBranch stands for any branch among the possible owners of a commit. It is no valid branch name.
const unknownBranch = "an unknown branch"

// findOwners returns, for each of commits that a fetched head in records contains, the branches that may have been the first to contain
// it. commits lists parents first. Every server of records was read.
func (m *Merger) findOwners(ctx context.Context, records []ServerRecord, commits []Hash) (map[Hash][]string, error) {
	firstMoves := map[Hash][][]Move{}
	for _, record := range records {
		if err := m.addFirstMoves(ctx, firstMoves, record, commits); err != nil {
			return nil, err
		}
	}
	lossRecord, hasLoss := findRecordOfLosses(records)
	headsAfterLosses, owners := lossRecord.findHeadsAfterLosses(), map[Hash][]string{}
	for commit, movesByServer := range firstMoves {
		moves := slices.Concat(movesByServer...)
		for _, move := range moves {
			// A pull takes a whole head. So of two servers' first moves, the one whose head descends from the other's has pulled the commit.
			// Two first moves of one server may be one push, of branches that have merged each other locally.
			var otherHeads []Hash
			for _, other := range moves {
				isTied := slices.ContainsFunc(movesByServer, func(tied []Move) bool {
					return slices.ContainsFunc(tied, move.hasSameHead) && slices.ContainsFunc(tied, other.hasSameHead)
				})
				if other.Branch != "" && other.Commit != move.Commit && !isTied {
					otherHeads = append(otherHeads, other.Commit)
				}
			}
			hasPulled, err := m.containsAny(ctx, move.Commit, otherHeads)
			if err != nil {
				return nil, err
			} else if hasPulled {
				continue
			}
			mayFollowLostPush := hasLoss
			if limit := headsAfterLosses[move.Branch]; m.Graph.Contains(limit) {
				if mayFollowLostPush, err = m.Graph.IsAncestor(ctx, commit, limit); err != nil {
					return nil, err
				}
			}
			if owners[commit] = append(owners[commit], cmp.Or(move.Branch, unknownBranch)); mayFollowLostPush {
				owners[commit] = append(owners[commit], unknownBranch)
			}
		}
		slices.Sort(owners[commit])
		owners[commit] = slices.Compact(owners[commit])
	}
	return owners, nil
}

// listRoots returns those of commits, which lists parents first, that have no parent among them. A head contains one of commits only
// if it contains one of those.
func (m *Merger) listRoots(ctx context.Context, commits []Hash) (roots []Hash, _ error) {
	isListed := map[Hash]bool{}
	for _, hash := range commits {
		commit, err := m.LoadCommit(ctx, hash)
		if err != nil && !errors.Is(err, object.ErrMissing) { // an accepted loss
			return nil, err
		}
		if isListed[hash] = true; !slices.ContainsFunc(commit.Parents, func(parent Hash) bool { return isListed[parent] }) {
			roots = append(roots, hash)
		}
	}
	return roots, nil
}

// newOwnerFilter returns the test for a move that contains none of commits. Without a loss, no earlier move of its ref does either.
func (m *Merger) newOwnerFilter(ctx context.Context, commits []Hash) func(move Move, generation int64) bool {
	minGeneration := m.findMinGeneration(ctx, commits)
	roots, rootsErr := m.listRoots(ctx, commits)
	return func(move Move, generation int64) bool {
		if generation < minGeneration || rootsErr != nil || !m.Graph.Contains(move.Commit) {
			return generation < minGeneration
		}
		hasRoot, err := m.containsAny(ctx, move.Commit, roots)
		return !hasRoot && err == nil // findOwners meets any error again
	}
}

// addFirstMoves adds to firstMoves the earliest moves of record whose heads contain each of commits. A tag counts only without a branch.
func (m *Merger) addFirstMoves(ctx context.Context, firstMoves map[Hash][][]Move, record ServerRecord, commits []Hash) error {
	roots, err := m.listRoots(ctx, commits)
	if err != nil {
		return err
	}
	found := map[Hash][]Move{}
	for _, move := range record.Moves {
		if !m.Graph.Contains(move.Commit) {
			continue
		}
		hasRoot, err := m.containsAny(ctx, move.Commit, roots)
		for index := 0; hasRoot && err == nil && index < len(commits); index++ {
			if earlier := found[commits[index]]; len(earlier) == 0 || earlier[0].Order == move.Order {
				var isContained bool
				if isContained, err = m.Graph.IsAncestor(ctx, commits[index], move.Commit); isContained {
					found[commits[index]] = append(earlier, move)
				}
			}
		}
		if err != nil {
			return err
		}
	}
	for commit, moves := range found {
		if slices.ContainsFunc(moves, func(move Move) bool { return move.Branch != "" }) {
			moves = slices.DeleteFunc(moves, func(move Move) bool { return move.Branch == "" })
		}
		firstMoves[commit] = append(firstMoves[commit], moves)
	}
	return nil
}

// containsAny reports whether one of commits is head or an ancestor of head.
func (m *Merger) containsAny(ctx context.Context, head Hash, commits []Hash) (bool, error) {
	for _, commit := range commits {
		if isAncestor, err := m.Graph.IsAncestor(ctx, commit, head); isAncestor || err != nil {
			return isAncestor, err
		}
	}
	return false, nil
}
