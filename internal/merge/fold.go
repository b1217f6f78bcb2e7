package merge

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// sentinelPrefix starts the hash of a placeholder that addresses no object.
const sentinelPrefix = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"

// newSentinel returns the placeholder for the contended keys of a fold. Each fold has its own, so a
// conflict in a base equals no value on either side.
func (m *merger) newSentinel() value.Ref {
	m.foldCount++
	return value.Ref{Hash: object.Hash(binary.BigEndian.AppendUint64([]byte(sentinelPrefix), m.foldCount))}
}

func isSentinel(ref value.Ref) bool { return string(ref.Hash[:len(sentinelPrefix)]) == sentinelPrefix }

// change is what one step does to a contended key.
type change struct {
	head        object.Hash
	base, value value.Ref
}

// contendedKey is a key that two heads changed differently.
type contendedKey struct {
	key string
	// initial is its value before the first of changes, which are in step order.
	initial value.Ref
	changes []change

	isSettled bool
	result    value.Ref
	// isResolved is set if a Resolution gave the result, and source if that took a head's value.
	isResolved bool
	source     object.Hash
	// reason says why the key is not settled.
	reason string
	// rule is set if one was tried, and rejected then lists the changes that it could not merge.
	rule     *rules.Rule
	rejected []change
}

// fold is the structural merge of some heads.
type fold struct {
	steps []step
	// root holds a sentinel for each of keys, which are sorted.
	root object.Hash
	keys []*contendedKey
	// rules is nil unless a rule was applied.
	rules rules.Set
}

func (m *merger) foldTrees(ctx context.Context, steps []step) (*fold, error) {
	var mutex sync.Mutex
	contended, sentinel := map[string]*contendedKey{}, m.newSentinel()
	root := m.commits[steps[0].head].Tree
	for _, step := range steps[1:] {
		base, err := m.getBaseTree(ctx, step.bases)
		if err != nil {
			return nil, err
		}
		root, err = tree.Merge(ctx, m.objects, base, root, m.commits[step.head].Tree, func(key []byte, base, left, right value.Ref) (value.Ref, error) {
			mutex.Lock()
			defer mutex.Unlock()
			entry := contended[string(key)]
			if entry == nil {
				entry = &contendedKey{key: string(key), initial: left}
				contended[entry.key] = entry
			}
			entry.changes = append(entry.changes, change{head: step.head, base: base, value: right})
			return sentinel, nil
		})
		if err != nil {
			return nil, err
		}
	}
	keys := slices.SortedFunc(maps.Values(contended), func(a, b *contendedKey) int { return strings.Compare(a.key, b.key) })
	return &fold{steps: steps, root: root, keys: keys}, nil
}

// getBaseTree returns the tree of the only base, or the merge of several, in which a conflict stays
// a sentinel.
func (m *merger) getBaseTree(ctx context.Context, bases []object.Hash) (object.Hash, error) {
	switch len(bases) {
	case 0:
		return tree.EmptyRoot, nil
	case 1:
		return m.commits[bases[0]].Tree, nil
	}
	var name []byte
	for _, base := range bases {
		name = append(name, base[:]...)
	}
	if root, found := m.virtualBases[string(name)]; found {
		return root, nil
	}
	steps, err := m.planSteps(ctx, bases)
	if err != nil {
		return object.Hash{}, err
	}
	folded, err := m.foldTrees(ctx, steps)
	if err != nil {
		return object.Hash{}, err
	}
	if err := m.applyRules(ctx, folded); err != nil {
		return object.Hash{}, err
	}
	root, err := m.writeSettledKeys(ctx, folded)
	m.virtualBases[string(name)] = root
	return root, err
}

// writeSettledKeys replaces the sentinels of the settled keys.
func (m *merger) writeSettledKeys(ctx context.Context, folded *fold) (object.Hash, error) {
	if len(folded.keys) == 0 {
		return folded.root, nil
	}
	return tree.Apply(ctx, m.objects, folded.root, func(yield func(tree.Entry, error) bool) {
		for _, entry := range folded.keys {
			if entry.isSettled && !yield(tree.Entry{Key: []byte(entry.key), Value: entry.result}, nil) {
				return
			}
		}
	})
}
