package closure

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/reuse"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// commitHistory writes commits whose trees are one leaf.
type commitHistory struct {
	t       *testing.T
	objects object.Memory
}

type testCommit struct {
	hash, leaf object.Hash
	generation int64
}

func (h *commitHistory) requireSuccess(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

// addCommit writes a commit with values. parent is zero for a root.
func (h *commitHistory) addCommit(parent testCommit, values map[string]string) testCommit {
	var entries []tree.Entry
	for _, key := range slices.Sorted(maps.Keys(values)) {
		ref, err := value.WriteBytes(&h.objects, []byte(values[key]))
		h.requireSuccess(err)
		entries = append(entries, tree.Entry{Key: []byte(key), Value: ref})
	}
	root, err := tree.Apply(h.t.Context(), &h.objects, tree.EmptyRoot, pipeline.IterateSlice(entries))
	h.requireSuccess(err)
	commit := object.Commit{Tree: root, Generation: parent.generation + 1}
	if parent.generation > 0 {
		commit.Parents = []object.Hash{parent.hash}
	}
	hash, err := h.objects.Write(object.KindCommit, commit.Encode())
	h.requireSuccess(err)
	return testCommit{hash, root, commit.Generation}
}

// listGaps returns the objects, other than its leaf, that an upload of commit with path must list.
func (h *commitHistory) listGaps(commit testCommit, path reuse.Path) []Gap {
	check := &Check{ReusePaths: remote.ReusePaths{remote.GetCommitID(commit.hash): path}}
	_, err := check.WalkSegment(h.t.Context(), &h.objects, commit.hash, tree.Segment{})
	h.requireSuccess(err)
	return slices.DeleteFunc(append(check.Gaps, check.pending...), func(gap Gap) bool { return gap.Hash == commit.leaf })
}

func TestReusePathExcusesOnlyTheObjectsThatItLeadsTo(t *testing.T) {
	h := &commitHistory{t: t}
	first := h.addCommit(testCommit{}, map[string]string{"a": "reverted"})
	second := h.addCommit(first, map[string]string{"a": "other"})
	revert := h.addCommit(second, map[string]string{"b": "reverted"})
	if gaps := h.listGaps(revert, reuse.Path{second.hash, first.hash, first.leaf}); len(gaps) > 0 {
		t.Errorf("a valid path leaves the gaps %v", gaps)
	}
	for name, path := range map[string]reuse.Path{
		"no path":           nil,
		"no parent":         {first.hash, first.leaf},
		"no second commit":  {second.hash, first.leaf},
		"no leaf":           {second.hash, first.hash},
		"another leaf":      {second.hash, second.leaf},
		"the commit itself": {revert.hash, revert.leaf},
		"a missing object":  {{1}},
	} {
		if gaps := h.listGaps(revert, path); len(gaps) != 1 {
			t.Errorf("%s: the gaps are %v, expected the value", name, gaps)
		}
	}
}

func TestNoReusePathExcusesAnObjectThatNoAncestorHas(t *testing.T) {
	h := &commitHistory{t: t}
	root := h.addCommit(testCommit{}, map[string]string{"a": "old"})
	commit := h.addCommit(root, map[string]string{"a": "new"})
	members := []object.Hash{root.hash, root.leaf, commit.hash, commit.leaf}
	for index, parent := range []testCommit{root, commit} {
		other := h.addCommit(parent, map[string]string{fmt.Sprint(index): "new"})
		members = append(members, other.hash, other.leaf)
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		path := make(reuse.Path, random.IntN(16))
		for index := range path {
			path[index] = members[random.IntN(len(members))]
		}
		if gaps := h.listGaps(commit, path); len(gaps) != 1 {
			t.Fatalf("the path %v leaves the gaps %v, expected the value", path, gaps)
		}
	}
}
