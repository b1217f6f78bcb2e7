package heal

import (
	"errors"
	"iter"
	"math/rand/v2"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

// iterateCounts yields the hash with first byte i counts[i] times, and then err unless that is nil.
func iterateCounts(counts []int, err error) iter.Seq2[object.Hash, error] {
	return func(yield func(object.Hash, error) bool) {
		for index, count := range counts {
			for range count {
				if !yield(object.Hash{byte(index)}, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(object.Hash{}, err)
		}
	}
}

func TestCountDifferencesMatchesModel(t *testing.T) {
	random, errRead := rand.New(rand.NewPCG(1, 0)), errors.New("read error")
	for range 1000 {
		var first, second []int
		var expectedFirst, expectedSecond int64
		for index := range random.IntN(8) {
			first, second = append(first, random.IntN(3)), append(second, random.IntN(3))
			if first[index] > 0 && second[index] == 0 {
				expectedFirst++
			} else if first[index] == 0 && second[index] > 0 {
				expectedSecond++
			}
		}
		onlyFirst, onlySecond, err := countDifferences(iterateCounts(first, nil), iterateCounts(second, nil))
		if err != nil || onlyFirst != expectedFirst || onlySecond != expectedSecond {
			t.Fatalf("%v and %v give %d, %d, %v; expected %d, %d", first, second, onlyFirst, onlySecond, err, expectedFirst, expectedSecond)
		}
		if _, _, err := countDifferences(iterateCounts(first, nil), iterateCounts(second, errRead)); !errors.Is(err, errRead) {
			t.Fatalf("%v and %v give the error %v, expected %v", first, second, err, errRead)
		}
	}
}
