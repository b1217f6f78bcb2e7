package commitlog

import (
	"bytes"
	"math/rand"
	"slices"
	"testing"
	"testing/quick"
)

func TestMarksAndWitnessesShareAFileWithTornAppends(t *testing.T) {
	property := func(mark Mark, witness Witness, torn []byte) bool {
		if mark.Generation, mark.WitnessEnd = mark.Generation&(1<<56-1), mark.WitnessEnd&(1<<56-1); mark.IsRelease {
			mark.Generation = 0
		} else {
			mark.WitnessEnd = 0
		}
		witness.Positions[0].Offset, witness.Positions[1].Offset = witness.Positions[0].Offset&(1<<56-1), 0
		data := slices.Concat(torn, mark.Encode(), witness.Encode(), mark.Encode()[:len(torn)%MarkSize], mark.Encode(), witness.Encode())
		var marks []Mark
		var witnesses []Witness
		for _, next := range IterateMarks(data) {
			marks = append(marks, next)
		}
		for _, next := range IterateWitnesses(data) {
			witnesses = append(witnesses, next)
		}
		return slices.Equal(marks, []Mark{mark, mark}) && slices.Equal(witnesses, []Witness{witness, witness})
	}
	if err := quick.Check(property, &quick.Config{Rand: rand.New(rand.NewSource(1))}); err != nil {
		t.Error(err)
	}
}

func FuzzIterateMarks(f *testing.F) {
	f.Add(slices.Concat([]byte("torn"), Mark{Generation: 1}.Encode(), Witness{}.Encode(), Mark{IsRelease: true, WitnessEnd: 128}.Encode()))
	f.Fuzz(func(t *testing.T, data []byte) {
		// A digest of the input lets the fuzzer reach the fields.
		data = slices.Concat(data, appendDigest(bytes.Clone(data[:min(len(data), MarkSize-8)])))
		for _, mark := range IterateMarks(data) {
			for _, decoded := range IterateMarks(mark.Encode()) {
				if decoded != mark {
					t.Errorf("%+v is decoded as %+v", mark, decoded)
				}
			}
		}
	})
}
