package glob

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/bmatcuk/doublestar/v4"
)

func TestMatchAcceptsEachConstruct(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ pattern, matching, other string }{
		{"lab/*/2026-12-2[3-9]/*", "lab/1/2026-12-23/a/b", "lab/1/2026-12-22/a"},
		{"day-{3,4*}/*", "day-41/run.csv", "day-5/run.csv"},
		{"[!a]?", "bé", "aé"},
		{"a/**/b", "a/b", "ab"},
		{"**/b", "b", "ab"},
		{`a\*`, "a*", "ab"},
		{"run[1].csv", "run[1].csv", "run[2].csv"},
		{"run[*", "run[1", "run1"},
	} {
		if !Match(test.pattern, test.matching) || Match(test.pattern, test.other) {
			t.Errorf("%q must match %q, and not %q", test.pattern, test.matching, test.other)
		}
	}
}

// Each pattern is compared with a regular expression of the same parts. It also matches whatever package doublestar does.
func TestMatchAgreesWithRegularExpressions(t *testing.T) {
	t.Parallel()
	parts := [][2]string{{"a", "a"}, {"b", "b"}, {"/", "/"}, {"a*", "a.*"}, {"*b", ".*b"}, {"?", "."}, {"[ab]", "[ab]"}, {"[!a]", "[^a]"}, {"{a,b/a}", "(a|b/a)"}, {"a/**/b", "a/(.*/)?b"}}
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		var pattern, expression string
		for range 1 + random.IntN(4) {
			part := parts[random.IntN(len(parts))]
			pattern, expression = pattern+part[0], expression+part[1]
		}
		oracle := regexp.MustCompile("^" + expression + "$")
		for range 20 {
			var text string
			for range 1 + random.IntN(6) {
				text += string("ab/"[random.IntN(3)])
			}
			isMatch := Match(pattern, text)
			if isMatch != oracle.MatchString(text) || isMatch && !strings.HasPrefix(text, GetLiteralPrefix(pattern)) || !isMatch && doublestar.MatchUnvalidated(pattern, text) {
				t.Fatalf("Match(%q, %q) = %t", pattern, text, isMatch)
			}
		}
	}
}

func TestMatchWildcardsAgreesWithRegularExpressions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func(alphabet []rune) string {
		text := make([]rune, random.IntN(7))
		for index := range text {
			text[index] = alphabet[random.IntN(len(alphabet))]
		}
		return string(text)
	}
	for range 20000 {
		pattern, name := generateText([]rune("aé/*?")), generateText([]rune("aéè/"))
		expression := "^" + strings.NewReplacer("*", ".*", "?", ".").Replace(pattern) + "$"
		if expected := regexp.MustCompile(expression).MatchString(name); MatchWildcards(pattern, name) != expected {
			t.Fatalf("MatchWildcards(%q, %q) = %t, expected %t", pattern, name, !expected, expected)
		}
	}
}

// A search through the combinations of the alternatives would not end.
func TestManyAlternativesAreNotExponential(t *testing.T) {
	t.Parallel()
	pattern := strings.Repeat("{,a}", 200) + "b"
	if text := strings.Repeat("a", 100); Match(pattern, text) || !Match(pattern, text+"b") {
		t.Errorf("%q must match only with a final b", text)
	}
}

func TestSetsEscapesAndBracesAgreeWithDoublestar(t *testing.T) {
	t.Parallel()
	parts, random := []string{"a", "é", ".", "-", ",", "?", `\{`, `\\`, `\a`, "[a-c]", "[^é]", `[\]a]`, "[a-]", "[-a]", "[.,]", "{a,}", "{a,{é,.}-}", "{[a-c],?.}"}, rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		pattern := parts[random.IntN(len(parts))] + parts[random.IntN(len(parts))]
		matches := Compile(pattern)
		for range 40 {
			var text string
			for range random.IntN(4) {
				text += string([]rune(`abé.-,{\]`)[random.IntN(9)])
			}
			if expected := doublestar.MatchUnvalidated(pattern, text) || MatchWildcards(pattern, text); matches(text) != expected {
				t.Fatalf("Match(%q, %q) = %t", pattern, text, !expected)
			}
		}
	}
}
