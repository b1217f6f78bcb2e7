package fetch

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
)

// comparison is what the usable servers show together.
type comparison struct {
	// refs are in name order, and common has, for each, the newest head that every usable server contains, or zero.
	refs    []backend.Ref
	common  []object.Hash
	missing []backend.MissingHead
	// isContained has the earlier heads that a usable server contains, and that are not current.
	isContained map[backend.Head]bool
}

// compareHeads checks the servers for losses, and then compares their heads with each other, with expected and with the seen ones.
// A server whose history is needed for that, and has no intact copy, becomes unusable.
func (r *reading) compareHeads(ctx context.Context, expected []backend.Head) (result comparison, err error) {
	if err := r.CheckLosses(ctx); err != nil {
		return result, err
	}
	for usable := r.ListUsable(); len(usable) > 0; usable = r.ListUsable() {
		result = comparison{}
		if err = r.combineRefs(ctx, usable, &result); err == nil {
			err = r.findMissingHeads(ctx, usable, expected, &result)
		}
		if len(r.ListUsable()) == len(usable) || errors.Is(err, replica.ErrChanged) {
			return result, err
		}
	}
	return result, r.GetFailure(ctx)
}

// containsHead is History.Contains for the ref of head on m.
func (r *reading) containsHead(ctx context.Context, m *replica.Member, head backend.Head, generation int64) (bool, error) {
	isContained, err := r.history.Contains(ctx, m, r.refs[m][head.Name], head.Commit, generation)
	if errors.Is(err, failure.ErrCorrupt) {
		m.SetError(err)
	}
	return isContained, err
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
			ref.IsSavedTag = backend.IsTag(name) && r.isSaved(name)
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
		isContained, err := r.containsHead(ctx, newer, backend.Head{Name: ref.Name, Commit: move.Head}, move.Generation)
		if isContained {
			ref.Head, ref.SplitHead, result.common[index] = r.refs[newer][ref.Name].GetMove().Head, object.Hash{}, move.Head
		}
		return err
	})
}

// isSaved reports whether a head that every usable server has for the ref name is saved. The second server of a pair gets an entry
// once that is durable on the first. On a single server, a receipt or an acknowledgement shows that.
func (r *reading) isSaved(name string) bool {
	record := r.refs[r.ListUsable()[0]][name]
	return r.IsEveryServerUsable() && (len(r.GetSnapshot().Members) == 2 || record.ArrivalTime != 0 || record.IsOwn)
}

// findMissingHeads checks expected, and the selected heads that every server has shown, against the current ones.
func (r *reading) findMissingHeads(ctx context.Context, usable []*replica.Member, expected []backend.Head, result *comparison) error {
	candidates, isSelected := map[backend.Head]backend.MissingHead{}, r.patterns.NewMatcher()
	addCandidate := func(next backend.MissingHead) {
		isCurrent := func(m *replica.Member) bool { return r.refs[m][next.Name].GetMove().Head == next.Commit }
		if !slices.ContainsFunc(usable, isCurrent) && isSelected(next.Name) {
			candidates[next.Head] = next
		}
	}
	for _, head := range expected {
		addCandidate(backend.MissingHead{Head: head})
	}
	for name, commit := range r.State.CommonHeads {
		addCandidate(backend.MissingHead{Head: backend.Head{Name: name, Commit: commit}, WasSaved: true, WasDurable: len(r.GetSnapshot().Members) == 2})
	}
	for name, commit := range r.State.SavedHeads {
		addCandidate(backend.MissingHead{Head: backend.Head{Name: name, Commit: commit}, WasSaved: true, WasDurable: true})
	}
	var mutex sync.Mutex
	heads := slices.SortedFunc(maps.Keys(candidates), backend.Head.Compare)
	result.isContained = map[backend.Head]bool{}
	err := replica.RunParallel(ctx, heads, func(ctx context.Context, head backend.Head) error {
		for index, m := range usable {
			if index > 0 && r.refs[m][head.Name].GetMove().Head == r.refs[usable[0]][head.Name].GetMove().Head {
				break
			}
			if isContained, err := r.containsHead(ctx, m, head, 0); err != nil || isContained {
				mutex.Lock()
				defer mutex.Unlock()
				result.isContained[head] = isContained
				return err
			}
		}
		return nil
	})
	for _, head := range heads {
		if !result.isContained[head] {
			result.missing = append(result.missing, candidates[head])
		}
	}
	return err
}
