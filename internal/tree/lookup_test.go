package tree

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

func TestReducePrefixes(t *testing.T) {
	actual := ReducePrefixes([]string{"lab/2/", "lab/1/a", "lab/1/", "lab/17/", "lab/2/"})
	if expected := []string{"lab/1/", "lab/17/", "lab/2/"}; !slices.Equal(actual, expected) {
		t.Errorf("ReducePrefixes = %q, expected %q", actual, expected)
	}
}

// TestLookupsAndCountsAgreeWithMap applies rounds of random edits to path-like keys.
func TestLookupsAndCountsAgreeWithMap(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	generateKey := func() string {
		key := fmt.Sprintf("%d/%d/%d", random.IntN(4), random.IntN(30), random.IntN(100))
		return key[:max(len(key)-random.IntN(2)*random.IntN(6), 1)]
	}
	objects, root, model := &object.Memory{}, EmptyRoot, map[string]value.Ref{}
	for _, editCount := range []int{0, 1, 10000, 3000, 10} {
		edits := map[string]value.Ref{}
		for range editCount {
			edits[generateKey()] = value.Ref{Hash: object.Hash{byte(random.IntN(3))}}
		}
		root = applyAndCheckCounts(t, objects, root, model, edits)

		var keys []string
		expectedRefs := map[string]value.Ref{}
		for range 500 {
			key := generateKey()
			keys = append(keys, key)
			if ref, found := model[key]; found {
				expectedRefs[key] = ref
			}
		}
		if refs, err := GetMany(t.Context(), objects, root, keys); err != nil || !maps.Equal(refs, expectedRefs) {
			t.Fatalf("GetMany = %d values, %v; expected %d values", len(refs), err, len(expectedRefs))
		}
		for _, prefix := range []string{"", "1/", "2/17/", "absent/"} {
			var names []string
			err := VisitNames(t.Context(), objects, root, prefix, func(name string) { names = append(names, name) })
			if expected := listModelNames(model, prefix); err != nil || !slices.Equal(names, expected) {
				t.Fatalf("VisitNames(%q) = %q, %v; expected %q", prefix, names, err, expected)
			}
		}
	}
}

func applyAndCheckCounts(t *testing.T, objects *object.Memory, root object.Hash,
	model, edits map[string]value.Ref) object.Hash {
	var actual, expected ChangeCounts
	for key, ref := range edits {
		switch old, found := model[key]; {
		case found && ref.IsZero():
			expected.Deleted.Add(1)
		case found && ref != old:
			expected.Modified.Add(1)
		case !found && !ref.IsZero():
			expected.Added.Add(1)
		}
		model[key] = ref
	}
	maps.DeleteFunc(model, func(_ string, ref value.Ref) bool { return ref.IsZero() })
	root, err := ApplyAndCount(t.Context(), objects, root, func(yield func(Entry, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(edits)) {
			if !yield(Entry{[]byte(key), edits[key]}, nil) {
				return
			}
		}
	}, &actual)
	if err != nil || actual != expected {
		t.Fatalf("ApplyAndCount = %v, %v; expected %v", &actual, err, &expected)
	}
	return root
}

func listModelNames(model map[string]value.Ref, prefix string) []string {
	names := map[string]bool{}
	for key := range model {
		if path, found := strings.CutPrefix(key, prefix); found && path != "" {
			names[strings.SplitAfter(path, "/")[0]] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}
