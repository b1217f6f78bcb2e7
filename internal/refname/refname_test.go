package refname

import (
	"errors"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
)

func TestValidate(t *testing.T) {
	for _, name := range []string{"main", "lab/017", "Lab/Zürich", "v1.2", "a@b", strings.Repeat("x", MaxLength)} {
		if err := Validate(name); err != nil {
			t.Errorf("Validate(%q) = %v, expected nil", name, err)
		}
	}
	for _, name := range []string{
		"", "HEAD", "-x", "a b", "a\tb", "a\x00", "a\u202e", "\xff", "a~1", "a^", "a:b", "a*", "a?", "a[", `a\b`,
		"a..b", "a@{1}", "/a", "a/", "a//b", "a/.b", "a.", strings.Repeat("x", MaxLength+1),
	} {
		if err := Validate(name); !errors.Is(err, failure.ErrInvalid) {
			t.Errorf("Validate(%q) = %v, expected ErrInvalid", name, err)
		}
	}
}

func TestMatchAgreesWithRegexp(t *testing.T) {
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
		if expected := regexp.MustCompile(expression).MatchString(name); Match(pattern, name) != expected {
			t.Fatalf("Match(%q, %q) = %t, expected %t", pattern, name, !expected, expected)
		}
	}
}
