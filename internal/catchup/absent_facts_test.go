package catchup

import (
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/slice"
)

func FuzzDecodeFact(f *testing.F) {
	encoded, err := slice.Encode(slice.Header{}, nil)
	if err != nil {
		f.Fatal(err)
	}
	encoded.SetLocation(codec.ID{1}, 0)
	fact := Fact{Substitute, slice.Link{Address: encoded.Address, Ref: codec.ID{2}, IsTag: true, Sequence: 123}}
	line := fact.encode()
	if decoded, isValid := decodeFact(line); !isValid || decoded != fact || strings.Contains(line, " ") {
		f.Fatalf("%q decodes to %+v (valid: %t), expected %+v", line, decoded, isValid, fact)
	}
	for length := range len(line) {
		if _, isValid := decodeFact(line[:length]); isValid {
			f.Fatalf("the torn line %q is valid", line[:length])
		}
	}
	f.Add(line)
	f.Fuzz(func(t *testing.T, line string) {
		if fact, isValid := decodeFact(line); isValid && fact.encode() != line {
			t.Errorf("%q decodes to %+v", line, fact)
		}
	})
}
