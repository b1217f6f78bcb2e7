package rules

import "testing"

func TestUnionWithAnEmptiedSideKeepsTheLineEndings(t *testing.T) {
	for _, test := range []struct{ base, appended, expected string }{
		{"a\n", "a\nb\n", "b\n"}, {"a\r\n", "a\r\nb\r\n", "b\r\n"}, {"a\n", "a\nb", "b"}, {"a", "a\nb", "b"}, {"a", "a\nb\n", "b\n"},
	} {
		if merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, test.base, "", test.appended); err != nil || merged != test.expected {
			t.Errorf("%q merged to %q, %v", test, merged, err)
		}
	}
}
