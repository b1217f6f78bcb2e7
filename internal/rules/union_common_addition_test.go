package rules

import (
	"strings"
	"testing"
)

func TestLineThatBothSidesAddedToAReorderedListIsWrittenOnce(t *testing.T) {
	rule := &Rule{Strategy: Union}
	mergeWords := func(base, left, right string) (string, error) {
		merged, err := rule.Merge(joinLines(strings.Fields(base)), joinLines(strings.Fields(left)), joinLines(strings.Fields(right)))
		return strings.Join(strings.Fields(string(merged)), " "), err
	}
	// These are the bytes of release 0.3.
	if merged, err := mergeWords("114 107", "114 107 128 142", "107 114 128 150"); err != nil || merged != "107 114 128 150 142" {
		t.Errorf("the list merged to %q, %v", merged, err)
	}
	if merged, err := mergeWords("b=1 a=1", "b=1 a=1 x:1 y:1", "a=1 b=1 x:1 z:1"); err == nil || !strings.Contains(err.Error(), `both added "x:1"`) {
		t.Errorf("the settings merged to %q, %v; expected a conflict", merged, err)
	}
	for _, prefix := range []string{"S-", "S:", "usb://sensor/"} {
		addPrefix := strings.NewReplacer("#", prefix).Replace
		base := addPrefix("#767 #798 #595 #767")
		merged, err := mergeWords(base, base+addPrefix(" #156 #157"), addPrefix("#595 #767 #767 #798 #325 #156 #481"))
		if err == nil && strings.Count(merged, "156") != 1 {
			t.Errorf("the list with a repeated item merged to %q", merged)
		}
	}
}
