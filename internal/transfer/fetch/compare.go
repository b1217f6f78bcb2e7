package fetch

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// comparison is what the usable servers show together.
type comparison struct {
	// refs are in name order, and common has, for each, the newest head that every usable server contains, or zero.
	refs    []backend.Ref
	common  []object.Hash
	missing []backend.MissingHead
	// serverCounts has, for each earlier head, the number of usable servers that contain it.
	serverCounts map[backend.Head]int
}

// compareHeads checks the servers for losses, and then compares their heads with each other, with expected and with the seen ones.
// A server whose history is needed for that, and has no intact copy, becomes unusable.
func (r *reading) compareHeads(ctx context.Context, expected []backend.Head) (result comparison, err error) {
	if err := r.CheckHeads(ctx, r.refs, r.ownHeads...); err != nil {
		return result, err
	}
	for usable := r.ListUsable(); len(usable) > 0; usable = r.ListUsable() {
		if result, err = (comparison{}), nil; !r.skipsServerComparison {
			err = r.combineRefs(ctx, usable, &result)
		}
		if err == nil {
			err = r.findMissingHeads(ctx, usable, expected, &result)
		}
		if len(r.ListUsable()) == len(usable) || errors.Is(err, replica.ErrChanged) {
			return result, err
		}
	}
	return result, r.GetFailure(ctx)
}

// excludeIfCorrupt makes m unusable if err says that its history has no intact copy.
func excludeIfCorrupt(ctx context.Context, m *replica.Member, err error) error {
	if err = m.ExplainCorruption(ctx, err); errors.Is(err, failure.ErrCorrupt) {
		m.SetError(err)
	}
	return err
}

func (r *reading) combineRefs(ctx context.Context, usable []*replica.Member, result *comparison) error {
	var differing []int
	for _, name := range r.refs.ListNames() {
		first, last := r.refs[usable[0]][name], r.refs[usable[len(usable)-1]][name]
		ref, common := backend.Ref{Name: name, Head: first.GetMove().Head}, object.Hash{}
		switch other := last.GetMove().Head; {
		case ref.Head.IsZero() && other.IsZero():
			continue
		case ref.Head == other:
			common = other
			ref.IsSavedTag = backend.IsTag(name) && r.isFinal(name)
		case ref.Head.IsZero():
			ref.Head = other
		case !other.IsZero():
			if ref.SplitHead = other; !backend.IsTag(name) {
				differing = append(differing, len(result.refs))
			}
		}
		result.refs, result.common = append(result.refs, ref), append(result.common, common)
	}
	return replica.RunParallel(ctx, differing, func(ctx context.Context, index int) error {
		ref := &result.refs[index]
		newer, older := usable[0], usable[1]
		if r.refs[newer][ref.Name].GetMove().Generation < r.refs[older][ref.Name].GetMove().Generation {
			newer, older = older, newer
		}
		move := r.refs[older][ref.Name].GetMove()
		isContained, err := r.history.IsAhead(ctx, newer, r.refs[newer][ref.Name], move)
		if isContained {
			ref.Head, ref.SplitHead, result.common[index] = r.refs[newer][ref.Name].GetMove().Head, object.Hash{}, move.Head
		}
		return excludeIfCorrupt(ctx, newer, err)
	})
}

// isFinal reports whether a tag that every usable server has can never name another commit. The second server of a pair gets an entry
// once that is durable on the first.
func (r *reading) isFinal(name string) bool {
	m := r.GetPrimary()
	return r.IsEveryServerUsable() && (len(r.GetSnapshot().Members) == 2 || m.IsDurable(r.refs[m][name], replica.Record{}))
}

// findMissingHeads checks expected, and the selected heads that every server has shown, against the current ones.
func (r *reading) findMissingHeads(ctx context.Context, usable []*replica.Member, expected []backend.Head, result *comparison) error {
	heads, isSelected := slices.Clone(expected), r.patterns.NewMatcher()
	for _, known := range []map[string]object.Hash{r.State.SavedHeads, r.State.CommonHeads, r.State.MissingHeads} {
		for name, commit := range known {
			heads = append(heads, backend.Head{Name: name, Commit: commit})
		}
	}
	heads = slices.DeleteFunc(heads, func(head backend.Head) bool { return !isSelected(head.Name) })
	slices.SortFunc(heads, backend.Head.Compare)
	heads = slices.Compact(heads)
	r.findFastForwards(ctx, usable[0], heads)
	counts := make([]int, len(heads))
	err := replica.RunParallel(ctx, sliceutil.ListIndexes(heads), func(ctx context.Context, index int) (err error) {
		isContained := false
		for position, m := range usable {
			if position == 0 || !r.hasOneHead(usable, heads[index].Name) {
				if isContained, err = r.history.Contains(ctx, m, r.refs[m][heads[index].Name], heads[index].Commit, 0); err != nil {
					return excludeIfCorrupt(ctx, m, err)
				}
			}
			if isContained {
				counts[index]++
			}
		}
		return nil
	})
	result.serverCounts = map[backend.Head]int{}
	for index, head := range heads {
		if result.serverCounts[head] = counts[index]; counts[index] == 0 {
			result.missing = append(result.missing, backend.MissingHead{Head: head, WasDurable: r.WasDurable(head)})
		}
	}
	if err == nil && len(result.missing) > 0 {
		r.addMissingTags(ctx, usable, result)
	}
	return err
}

// maxScannedMoveCount is the number of moves whose entries cost about as much as opening the ancestry indexes.
const maxScannedMoveCount = 64

// findFastForwards prepares r.history for the seen ones of heads, if a lazy clone would otherwise read many moves of m.
func (r *reading) findFastForwards(ctx context.Context, m *replica.Member, heads []backend.Head) {
	var pairs [][2]object.Hash
	var moveCount int64
	for _, head := range heads {
		seen, move := m.GetSeenMove(head.Name), r.refs[m][head.Name].GetMove()
		if r.Config.Local.IsLazy && seen.Head == head.Commit && move.Sequence > seen.Sequence+1 && !r.Config.Local.Graph.Contains(move.Head) {
			pairs, moveCount = append(pairs, [2]object.Hash{seen.Head, move.Head}), moveCount+move.Sequence-seen.Sequence
		}
	}
	if moveCount > cmp.Or(r.GetSizes().ScannedMoveCount, maxScannedMoveCount) {
		r.history.findFastForwards(ctx, pairs)
	}
}

// addMissingTags lets a lost partial push return with its tags. It adds each selected tag that a server has shown, whose name is free,
// and whose commit is in the history of a missing head.
func (r *reading) addMissingTags(ctx context.Context, usable []*replica.Member, result *comparison) {
	commits, isSelected := sliceutil.Map(result.missing, func(head backend.MissingHead) object.Hash { return head.Commit }), r.patterns.NewMatcher()
	for _, m := range r.Members {
		for name, seen := range m.ListSeenMoves() {
			tag := backend.Head{Name: name, Commit: seen.Head}
			_, isChecked := result.serverCounts[tag]
			if isChecked || !backend.IsTag(name) || !isSelected(name) || !r.hasOneHead(usable, name) || !r.refs[usable[0]][name].GetMove().Head.IsZero() {
				continue
			}
			// An unsaved tag is no loss, so a failure to read the history omits it.
			if isIncluded, _ := r.Config.Local.Graph.IsAncestorOfAny(ctx, tag.Commit, commits); isIncluded {
				result.serverCounts[tag], result.missing = 0, append(result.missing, backend.MissingHead{Head: tag})
			}
		}
	}
	slices.SortFunc(result.missing, func(a, b backend.MissingHead) int { return a.Compare(b.Head) })
}

// hasOneHead reports whether members have the same head of the ref name, or all lack it.
func (r *reading) hasOneHead(members []*replica.Member, name string) bool {
	return r.refs[members[0]][name].GetMove().Head == r.refs[members[len(members)-1]][name].GetMove().Head
}
