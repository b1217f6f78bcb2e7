package dial

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
)

// The stored form of a location must address the same directory as the user's text. Nothing is dialed.
func FuzzParseLocation(f *testing.F) {
	for _, location := range []string{
		"sftp://user@host:22/data", "user@host:a b", "[::1]:~/data", "[0]:data", "https://host/a%20b", "file:///data", "./data",
	} {
		f.Add(location)
	}
	f.Fuzz(func(t *testing.T, location string) {
		parsed, err := ParseLocation(location)
		if errors.Is(err, failure.ErrInvalid) || IsPath(location) {
			return
		}
		normalized, err := NormalizeLocation(location)
		if err != nil {
			t.Fatalf("NormalizeLocation(%q): %v", location, err)
		}
		stored, err := ParseLocation(normalized)
		if err != nil || stored.Scheme != parsed.Scheme || stored.Host != parsed.Host || stored.Path != parsed.Path ||
			stored.User.Username() != parsed.User.Username() {
			t.Errorf("%q is %#v, but its stored form %q is %#v, %v", location, parsed, normalized, stored, err)
		}
	})
}
