package rules

import (
	"fmt"
	"strings"
	"testing"
)

func TestUnionMergesRecordsThatAreAppendedAfterASeparator(t *testing.T) {
	for _, format := range []string{
		"[channel%d]\ngain = 1.%d\n", "[[run]]\nid = %d\ngain = %d\n", "## Day %d\n- sample %d\n", "id: %d\ngain: %d\n",
		"Run %d started\n  gain %d\n", "- id: %d\n  gain: %d\n",
	} {
		for _, separator := range []string{"", "\n", "\n\n", " \n", "---\n", "\n=====\n\n"} {
			for _, title := range []string{"", "# Results\n\n"} {
				formatLog := func(ids ...int) string {
					return title + strings.Join(mapSlice(ids, func(id int) string { return fmt.Sprintf(format, id, id*7) }), separator)
				}
				for _, ids := range [][]int{{1, 2}, {1, 2, 3}} {
					merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, formatLog(ids...), formatLog(append(ids, 4)...), formatLog(append(ids, 5)...))
					if expected := formatLog(append(ids, 4, 5)...); merged != expected {
						t.Errorf("merged to %q, %v; expected %q", merged, err, expected)
					}
				}
			}
		}
	}
}

func TestUnionRefusesTwoValuesOfANewSetting(t *testing.T) {
	const settings = "[channel1]\ngain = 1.00\n\n[channel2]\ngain = 1.05\n"
	const mapping = "channel1:\n  gain: 1.00\nchannel2:\n  gain: 1.05\n"
	for _, test := range []struct{ base, left, right string }{
		{settings, settings + "%s = 0.1\n", settings + "%s = 0.2\n"},
		{mapping, mapping + "  %s: 0.1\n", mapping + "  %s: 0.2\n"},
		{mapping, mapping + "%s:\n  gain: 0.97\n", "%s:\n  gain: 1.20\n" + mapping},
		{settings + "\n", settings + "\n[%s]\ngain = 0.97\n\n", settings + "\n[%s]\ngain = 1.20\n\n"},
		{settings, settings + "\n[%s]\ngain = 0.97\n", "[%s]\ngain = 1.20\n\n" + settings},
	} {
		for _, name := range []string{"offset", "limit"} {
			merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, test.base, fmt.Sprintf(test.left, "offset"), fmt.Sprintf(test.right, name))
			if (err != nil) != (name == "offset") {
				t.Errorf("%q with offset and %s merged to %q, %v; expected a conflict only for equal names", test, name, merged, err)
			}
		}
	}
}
