package rules

import (
	"slices"
	"testing"
)

func TestMovedRecordMatchesItsEarlierLine(t *testing.T) {
	for _, test := range []struct {
		rule     Rule
		old, new string
		expected []int32
	}{
		{Rule{Strategy: Log}, "a\nb\nc\n", "c\nd\nb\na\n", []int32{2, -1, 1, 0}},
		{Rule{Strategy: RecordSet}, "a\nb\n", "b\na\n", []int32{1, 0}},
		{Rule{Strategy: Log, RecordStart: "^p"}, "p1\nok\np2\nok\n", "p2\nok\np1\nok\n", []int32{2, 3, 0, 1}},
		{Rule{Strategy: Settings, Separator: "=", RecordStart: `^\[`}, "[a]\nx=1\n[b]\nx=1\n", "[b]\nx=1\n[a]\nx=1\n", []int32{2, 3, 0, 1}},
	} {
		matches, err := test.rule.MatchElements([]byte(test.old), []byte(test.new))
		if actual := mapSlice(matches, func(match ElementMatch) int32 { return match.OldIndex }); err != nil || !slices.Equal(actual, test.expected) {
			t.Errorf("the lines of %q match %v of %q, %v; expected %v", test.new, actual, test.old, err, test.expected)
		}
	}
}
