package graph

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

// The histories span several pages, and have old, unrelated and repeated heads, up to more than two words of a set.
func TestSweepEqualsASearchForEachHead(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		random, objects := rand.New(rand.NewPCG(seed, 0)), &object.Memory{}
		var commits []object.Hash
		branches, generations := make([]object.Hash, 2+random.IntN(40)), map[object.Hash]int64{}
		for index := range random.IntN(5*pageLength) + 1 {
			branch := &branches[min(random.IntN(len(branches)), random.IntN(len(branches)))]
			commit := object.Commit{Parents: []object.Hash{*branch}, Time: int64(index), Message: fmt.Sprint(index)}
			if random.IntN(2+int(seed)*10) == 0 {
				commit.Parents = append(commit.Parents, branches[random.IntN(len(branches))])
			}
			commit.Parents = slices.Compact(slices.DeleteFunc(commit.Parents, object.Hash.IsZero))
			for _, parent := range commit.Parents {
				commit.Generation = max(commit.Generation, generations[parent])
			}
			commit.Generation++
			*branch, _ = objects.Write(object.KindCommit, commit.Encode())
			commits, generations[*branch] = append(commits, *branch), commit.Generation
		}
		g := New(objects)
		mustAdd(t, g, commits...)
		for _, headCount := range []int{1, 2, 2, 3, 3, 3, 5, 10, 130} {
			heads := make([]object.Hash, headCount)
			for index := range heads {
				heads[index] = commits[len(commits)-1-random.IntN(1+len(commits)>>(1+random.IntN(12)))]
			}
			for _, opponents := range []Opponents{AllOthers, EarlierHeads, FirstHead} {
				expected, err := findEach(heads, opponents, func(head, others []object.Hash) ([]object.Hash, error) {
					return g.FindMergeBasesOfSets(t.Context(), head, others)
				})
				if bases := g.getSnapshot().sweepBases(heads, opponents); err != nil || !slices.EqualFunc(bases, expected, slices.Equal) {
					t.Fatalf("seed %d, opponents %v: the bases are %.6s, expected %.6s, %v", seed, opponents, bases, expected, err)
				}
			}
		}
	}
}
