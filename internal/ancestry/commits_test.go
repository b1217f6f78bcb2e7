package ancestry

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestRunStartsGiveTheParentsOfEveryCommit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 5))
		h := newRandomHistory(random, 2+random.IntN(200))
		s, heads := newServer(t, random, h, random.IntN(len(h.hashes))), h.drawCommits(random, 3)
		x := Open(s.manifest, s.readFile, &lazyReader{Memory: &h.objects})
		ancestors, err := x.FindAncestors(t.Context(), heads)
		MustSucceed(t, err)
		starts, err := x.ReadRunStarts(t.Context(), ancestors, 1)
		MustSucceed(t, err)
		commits, err := x.ReadCommits(t.Context(), sliceutil.Map(sliceutil.ListIndexes(make([]bool, ancestors.LastPosition)), func(index int) uint32 { return uint32(index + 1) }))
		MustSucceed(t, err)
		isAncestor, tips, times := h.listAncestors(heads...), map[uint32]object.Hash{}, map[object.Hash]int64{}
		for _, commit := range commits {
			expected, parents := h.commits[commit.Hash], []object.Hash{tips[commit.Chain]}
			if len(starts) > 0 && starts[0].Ref == commit.Ref {
				parents, starts = sliceutil.Map(starts[0].Parents, func(parent Ref) object.Hash { return commits[parent.Position-1].Hash }), starts[1:]
			}
			tips[commit.Chain], times[commit.Hash] = commit.Hash, expected.Time
			for index := 0; expected.Time == 0 && index < len(expected.Parents); index++ {
				times[commit.Hash] = max(times[commit.Hash], times[expected.Parents[index]])
			}
			if ancestors.Contains(commit.Ref) != isAncestor[commit.Hash] || commit.Time != times[commit.Hash] || isAncestor[commit.Hash] && !slices.Equal(parents, expected.Parents) {
				t.Fatalf("seed %d: commit %+v has the parents %.8s, expected %.8s and the time %d", seed, commit, parents, expected.Parents, times[commit.Hash])
			}
		}
	}
}

func FuzzReadRunStarts(f *testing.F) {
	f.Add(appendRunStart(nil, &node{position: 9, chain: 1}, []*node{{position: 3}, {position: 8, chain: 1}}))
	f.Fuzz(func(t *testing.T, column []byte) {
		x := Open(nil, nil, nil)
		x.addedStarts = column
		starts, _ := x.ReadRunStarts(t.Context(), &Ancestors{clock: clock{100, 100}}, 1)
		for _, start := range starts {
			if start.Position > 100 || len(start.Parents) > len(column) || slices.ContainsFunc(start.Parents, func(parent Ref) bool { return parent.Position > start.Position }) {
				t.Errorf("the decoder has accepted %+v", start)
			}
		}
	})
}
