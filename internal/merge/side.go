package merge

import (
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// selectSide returns the side that name selects. The head of the base is zero.
func (m *merger) selectSide(
	ctx context.Context, folded *fold, entry *contendedKey, name string, theirs []Side,
) (change, error) {
	refuse := func(reason string) (change, error) {
		return change{}, failure.Errorf(failure.ErrInvalid, "key %q: cannot take %q: %s", entry.key, name, reason)
	}
	index := slices.IndexFunc(m.others, func(head Head) bool { return head.Name == name })
	if commit, err := object.ParseHash(name); err == nil {
		index = slices.IndexFunc(m.others, func(head Head) bool { return head.Commit == commit })
	}
	switch {
	case name == TakeTheirs:
		differsFromFirst := func(side Side) bool { return side.Value != theirs[0].Value }
		if len(theirs) == 0 || slices.ContainsFunc(theirs, differsFromFirst) {
			return refuse(fmt.Sprintf("it is ambiguous, because %d branches changed the key; name one", len(theirs)))
		}
		first := slices.MinFunc(theirs, func(a, b Side) int { return a.Commit.Compare(b.Commit) })
		return m.readSide(ctx, folded, entry, first.Commit)
	case index >= 0 && (name == TakeOurs || name == TakeBase):
		return refuse("it is ambiguous, because a merged revision has that name; merge that revision by its hash")
	case name == TakeBase && isSentinel(entry.changes[0].base):
		return refuse("the common ancestors conflict on the key")
	case name == TakeBase:
		return change{base: entry.changes[0].base, value: entry.changes[0].base}, nil
	case index >= 0:
		return m.readSide(ctx, folded, entry, m.others[index].Commit)
	case name == TakeOurs || name == m.ours.String():
		return m.readSide(ctx, folded, entry, m.ours)
	}
	return refuse("expected ours, theirs, base, or the name or full hash of a merged head")
}

// readSide returns what head has done to the key of entry since it diverged from ours.
func (m *merger) readSide(ctx context.Context, folded *fold, entry *contendedKey, head object.Hash) (change, error) {
	baseTree, headTree, err := m.findSideTrees(ctx, folded, head)
	if err != nil {
		return change{}, err
	}
	side := change{head: head, base: entry.changes[0].base}
	if side.value, err = m.cache.readContendedKey(ctx, folded, entry, headTree); err != nil || baseTree.IsZero() {
		return side, err
	}
	side.base, err = m.cache.readContendedKey(ctx, folded, entry, baseTree)
	return side, err
}

// readContendedKey returns the value of entry's key in the tree root, without a lookup if the fold has seen it.
func (m *commitCache) readContendedKey(
	ctx context.Context, folded *fold, entry *contendedKey, root object.Hash,
) (value.Ref, error) {
	if len(folded.steps) == 2 {
		switch root {
		case folded.firstTree:
			return entry.initial, nil
		case folded.trees[0].Base:
			return entry.changes[0].base, nil
		case folded.trees[0].Side:
			return entry.changes[0].value, nil
		}
	}
	ref, _, err := tree.Get(ctx, m.objects, root, []byte(entry.key))
	return ref, err
}

// findSideTrees returns the base tree of head against ours, and the tree of head. baseTree is zero if
// the bases of the fold apply instead.
func (m *merger) findSideTrees(
	ctx context.Context, folded *fold, head object.Hash,
) (baseTree, headTree object.Hash, err error) {
	m.sideMutex.Lock()
	defer m.sideMutex.Unlock()
	if err := m.cache.readCommits(ctx, []object.Hash{head}); err != nil {
		return baseTree, headTree, err
	}
	if usesFoldBases := m.ours.IsZero() || len(folded.steps) == 2 && folded.hasHead(m.ours); !usesFoldBases {
		baseTree, err = m.findBaseTree(ctx, head, m.ours)
	}
	return baseTree, m.cache.getTree(head), err
}
