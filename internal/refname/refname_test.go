package refname

import (
	"errors"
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
