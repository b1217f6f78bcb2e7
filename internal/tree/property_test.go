package tree

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

func mustMatchReference(t *testing.T, reader object.Reader, root object.Hash, contents model) {
	t.Helper()
	if expected := mustBuildReference(t, &object.Memory{}, contents); root != expected {
		t.Fatalf("root of %d keys is %s, expected %s", len(contents), root, expected)
	}
	mustListClosure(t, reader, root)
}

func TestApplyIsHistoryIndependent(t *testing.T) {
	runSeeds(t, 96, func(t *testing.T, random generator) {
		objects, root, contents := &object.Memory{}, EmptyRoot, model{}
		for range 8 {
			edits := random.generateEdits()
			root, contents = mustApply(t, objects, root, edits), contents.applyEdits(edits)
			mustMatchReference(t, objects, root, contents)
		}
		for key := range contents {
			contents[key] = value.Ref{}
		}
		if root = mustApply(t, objects, root, contents); root != EmptyRoot {
			t.Fatalf("root after deleting every key is %s, expected EmptyRoot", root)
		}
	})
}

func TestSingleEditsInShuffledOrder(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, random generator) {
		objects, root, contents := &object.Memory{}, EmptyRoot, model{}
		for _, ref := range []value.Ref{newRef(1), {}} {
			for _, index := range random.Perm(min(len(random.keys), 60)) {
				edits := model{random.keys[index]: ref}
				root, contents = mustApply(t, objects, root, edits), contents.applyEdits(edits)
				mustMatchReference(t, objects, root, contents)
			}
		}
	})
}

func TestGetScanAndDiffMatchModel(t *testing.T) {
	runSeeds(t, 96, func(t *testing.T, random generator) {
		objects, oldContents := &object.Memory{}, random.generateContents()
		newContents := oldContents.applyEdits(random.generateEdits())
		oldRoot, newRoot := mustBuildReference(t, objects, oldContents), mustBuildReference(t, objects, newContents)
		for range 30 {
			key := random.keys[random.IntN(len(random.keys))]
			refs, err := GetInTrees(t.Context(), objects, []object.Hash{oldRoot, EmptyRoot, newRoot, oldRoot}, []byte(key))
			if expected := []value.Ref{oldContents[key], {}, newContents[key], oldContents[key]}; err != nil || !slices.Equal(refs, expected) {
				t.Fatalf("GetInTrees(%q) = %v, %v, expected %v", key, refs, err, expected)
			}
			actual, found, err := Get(t.Context(), objects, newRoot, []byte(key))
			if expected := newContents[key]; err != nil || actual != expected || found == expected.IsZero() {
				t.Fatalf("Get(%q) = %v, %t, %v, expected %v", key, actual, found, err, expected)
			}
		}
		sample := random.keys[random.IntN(len(random.keys))]
		for _, prefix := range []string{"", sample, sample[:1], sample[:random.IntN(min(len(sample), 12))], sample + "\x00", "\x01", "\xff"} {
			var expectedChanges, actualChanges []Change
			var expectedEntries, actualEntries []Entry
			for _, key := range random.keys {
				if strings.HasPrefix(key, prefix) && oldContents[key] != newContents[key] {
					expectedChanges = append(expectedChanges, Change{[]byte(key), oldContents[key], newContents[key]})
				}
				if strings.HasPrefix(key, prefix) && !newContents[key].IsZero() {
					expectedEntries = append(expectedEntries, Entry{[]byte(key), newContents[key]})
				}
			}
			for change, err := range Diff(t.Context(), objects, oldRoot, newRoot, []byte(prefix)) {
				mustSucceed(t, err)
				actualChanges = append(actualChanges, change)
			}
			for entry, err := range Scan(t.Context(), objects, newRoot, []byte(prefix)) {
				mustSucceed(t, err)
				actualEntries = append(actualEntries, entry)
			}
			if !reflect.DeepEqual(actualChanges, expectedChanges) || !reflect.DeepEqual(actualEntries, expectedEntries) {
				t.Fatalf("prefix %.40q: %d changes and %d entries differ from the expected %d and %d",
					prefix, len(actualChanges), len(actualEntries), len(expectedChanges), len(expectedEntries))
			}
		}
	})
}

func TestMergeMatchesModel(t *testing.T) {
	// The result is symmetric in the sides, and is sometimes a deletion.
	resolveConflict := func(left, right value.Ref) value.Ref {
		return []value.Ref{{}, newRef(0)}[(left.Hash[0]^right.Hash[0])&1]
	}
	runSeeds(t, 360, func(t *testing.T, random generator) {
		objects, base := &object.Memory{}, model{}
		if random.IntN(8) > 0 {
			base = random.generateContents()
		}
		common := base
		if random.IntN(4) == 0 {
			common = base.applyEdits(random.generateEdits())
		}
		left, right := common.applyEdits(random.generateEdits()), common.applyEdits(random.generateEdits())
		edits, expectedConflicts := model{}, map[string]int{}
		for _, key := range random.keys {
			if left[key] == base[key] {
				edits[key] = right[key]
			} else if right[key] != base[key] && right[key] != left[key] {
				edits[key], expectedConflicts[key] = resolveConflict(left[key], right[key]), 1
			}
		}

		var mutex sync.Mutex
		actualConflicts := map[string]int{}
		root, err := Merge(t.Context(), objects, mustBuildReference(t, objects, base), mustBuildReference(t, objects, left), mustBuildReference(t, objects, right),
			func(key []byte, baseRef, leftRef, rightRef value.Ref) (value.Ref, error) {
				mutex.Lock()
				defer mutex.Unlock()
				if baseRef != base[string(key)] || leftRef != left[string(key)] || rightRef != right[string(key)] {
					t.Errorf("resolve received wrong values for key %.40q", key)
				}
				actualConflicts[string(key)]++
				return resolveConflict(leftRef, rightRef), nil
			})
		mustSucceed(t, err)
		if !maps.Equal(actualConflicts, expectedConflicts) {
			t.Fatalf("resolve calls for %d keys differ from the %d expected conflicts", len(actualConflicts), len(expectedConflicts))
		}
		mustMatchReference(t, objects, root, left.applyEdits(edits))

		// Patch and DiffFromBoth each report the keys that both sides have changed, equally or not.
		baseRoot, leftRoot, rightRoot := mustBuildReference(t, objects, base), mustBuildReference(t, objects, left), mustBuildReference(t, objects, right)
		var expectedKeys, patchedKeys, differentKeys []string
		for _, key := range random.keys {
			if left[key] != base[key] && right[key] != base[key] {
				expectedKeys, edits[key] = append(expectedKeys, key), base[key]
			}
		}
		root, err = Patch(t.Context(), objects, baseRoot, leftRoot, rightRoot, func(key []byte, baseRef, _, _ value.Ref) (value.Ref, error) {
			mutex.Lock()
			defer mutex.Unlock()
			patchedKeys = append(patchedKeys, string(key))
			return baseRef, nil
		})
		mustSucceed(t, err)
		mustMatchReference(t, objects, root, left.applyEdits(edits))
		for change, err := range DiffFromBoth(t.Context(), objects, leftRoot, rightRoot, baseRoot) {
			mustSucceed(t, err)
			if differentKeys = append(differentKeys, string(change.Key)); change.Old != left[string(change.Key)] || change.New != base[string(change.Key)] {
				t.Errorf("DiffFromBoth yields wrong values for key %.40q", change.Key)
			}
		}
		if slices.Sort(patchedKeys); !slices.Equal(patchedKeys, expectedKeys) || !slices.Equal(differentKeys, expectedKeys) {
			t.Fatalf("Patch reports %d keys and DiffFromBoth %d, expected %d", len(patchedKeys), len(differentKeys), len(expectedKeys))
		}
	})
}

func mustWalkAdded(t testing.TB, reader object.Reader, root object.Hash, bases ...object.Hash) (order []object.Hash, kinds map[object.Hash]object.Kind) {
	t.Helper()
	kinds = map[object.Hash]object.Kind{}
	mustSucceed(t, WalkAdded(t.Context(), reader, root, bases, func(hash object.Hash, kind object.Kind) error {
		order, kinds[hash] = append(order, hash), kind
		return nil
	}))
	return order, kinds
}

// No blob is stored in this test, so a read of one fails it.
func TestWalkAddedMatchesClosureDifference(t *testing.T) {
	runSeeds(t, 144, func(t *testing.T, random generator) {
		objects, contents := &object.Memory{}, random.generateContents()
		var bases []object.Hash
		var baseContents []model
		for range random.IntN(5) {
			baseContents = append(baseContents, contents)
			bases = append(bases, mustBuildReference(t, objects, contents))
			contents = contents.applyEdits(random.generateEdits())
		}
		root := mustBuildReference(t, objects, contents)

		// The walk visits exactly the added nodes, and the values that no base has under the same key.
		expected, known := mustListClosure(t, objects, root), mustListClosure(t, objects, bases...)
		maps.DeleteFunc(expected, func(hash object.Hash, _ object.Kind) bool { return known[hash] != 0 })
		for key, ref := range contents {
			if !slices.ContainsFunc(baseContents, func(base model) bool { return base[key] == ref }) {
				expected[ref.Hash] = object.KindBlob
			}
		}
		order, actual := mustWalkAdded(t, objects, root, bases...)
		if !maps.Equal(actual, expected) || len(order) != len(actual) {
			t.Fatalf("%d visits of %d objects differ from the %d expected objects", len(order), len(actual), len(expected))
		}
		if repeated, _ := mustWalkAdded(t, objects, root, bases...); !slices.Equal(order, repeated) {
			t.Fatal("the order of visits differs between two walks")
		}
	})
}
