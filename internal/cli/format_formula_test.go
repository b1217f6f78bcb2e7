package cli

import "testing"

func TestEachPossibleCellOfAFieldIsEscaped(t *testing.T) {
	for field, expected := range map[string]string{
		"=1+1": "'=1+1", "-1.5": "-1.5", "'a": "''a", "a=1; b=2": "a=1; b=2", "1;-2;3": "1;-2;3", "-1;2": "'-1;2", "1;-2": "1;'-2",
		"gain;=2+2;see\r\n=3+3\t@a": "gain;'=2+2;see\r\n'=3+3\t'@a", `a; "=1"`: `a;' "=1"`, "a;'b": "a;''b",
	} {
		if actual := escapeFormulas(field); actual != expected {
			t.Errorf("escapeFormulas(%q) = %q, expected %q", field, actual, expected)
		}
	}
}
