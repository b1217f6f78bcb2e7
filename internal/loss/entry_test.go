package loss

import (
	"reflect"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

func TestTornOrCorruptLineHidesNoOtherEntry(t *testing.T) {
	first := []Entry{{Object: object.Hash{1}, MaxGeneration: 2, Ancestors: []object.Hash{{2}}}}
	last := []Entry{{Commit: object.Hash{3}, Ref: "heads/main"}}
	line := EncodeEntries([]Entry{{Object: object.Hash{4}}})
	for index := 1; index < len(line); index++ {
		corrupt := slices.Clone(line)
		corrupt[index] ^= 1
		for _, invalid := range [][]byte{line[:index], corrupt} {
			actual := DecodeEntries(slices.Concat(EncodeEntries(first), invalid, EncodeEntries(last)))
			if expected := slices.Concat(first, last); !reflect.DeepEqual(actual, expected) {
				t.Errorf("the entries around %q are %v, expected %v", invalid, actual, expected)
			}
		}
	}
}
