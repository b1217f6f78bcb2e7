package backend

import (
	"fmt"
	"testing"
)

func TestMatcherSelectsNamesAndGlobs(t *testing.T) {
	isSelected := Patterns{"heads/main", "heads/lab/*", "tags/v?"}.NewMatcher()
	for name, expected := range map[string]bool{
		"heads/main": true, "heads/lab/17": true, "tags/v1": true, "heads/main2": false, "tags/main": false, "tags/v10": false,
	} {
		if actual := isSelected(name); actual != expected {
			t.Errorf("isSelected(%q) = %t, expected %t", name, actual, expected)
		}
	}
}

// A fetch that pushes lost heads back names every ref that its clone knows.
func BenchmarkMatchNamedRefs(b *testing.B) {
	var names Patterns
	for index := range 10_000 {
		names = append(names, fmt.Sprint("tags/run/", index))
	}
	for b.Loop() {
		isSelected := names.NewMatcher()
		for _, name := range names {
			if !isSelected(name) {
				b.Fatalf("%s is not selected", name)
			}
		}
	}
}
