package dial

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestServerLocationsBecomeURLs(t *testing.T) {
	for location, expected := range map[string]string{
		"user@host:/srv/results":  "sftp://user@host/srv/results",
		"user@host:results":       "sftp://user@host/~/results",
		"user@host:~/results":     "sftp://user@host/~/results",
		"alias:/results":          "sftp://alias/results",
		"alias:./2027":            "sftp://alias/~/./2027",
		"user@sftp:/results":      "sftp://user@sftp/results",
		"user@[::1]:/results":     "sftp://user@[::1]/results",
		"a@example.org@host:/a":   "sftp://a%40example.org@host/a",
		"host:/50% of #1?/a://b":  "sftp://host/50%25%20of%20%231%3F/a://b",
		"ssh://user@host:2222/a":  "sftp://user@host:2222/a",
		"sftp://user@host/Zürich": "sftp://user@host/Zürich",
	} {
		actual, err := NormalizeLocation(location)
		if err != nil || actual != expected {
			t.Errorf("NormalizeLocation(%q) = %q, %v; expected %q", location, actual, err, expected)
		}
		if repeated, err := NormalizeLocation(expected); err != nil || repeated != expected {
			t.Errorf("NormalizeLocation(%q) = %q, %v; expected no change", expected, repeated, err)
		}
	}
}

func TestLocalPathsBecomeAbsolute(t *testing.T) {
	for _, location := range []string{"results", "./user@host:path", "/mnt/a:b", "a/b://c", "sftp/results", "./~"} {
		expected, err := filepath.Abs(location)
		MustSucceed(t, err)
		if actual, err := NormalizeLocation(location); err != nil || actual != expected {
			t.Errorf("NormalizeLocation(%q) = %q, %v; expected %q", location, actual, err, expected)
		}
	}
}

func TestAmbiguousLocationsAreRefused(t *testing.T) {
	for location, expectedText := range map[string]string{
		"user@host:2222/results":  "cannot name a port",
		"user@host:2222:/results": "cannot name a port",
		"host:8443":               "cannot name a port",
		"user:secret@host:/a":     "password",
		"host:~other/results":     "absolute path",
		"user@host:":              "malformed",
		":results":                "malformed",
		"sftp:/host/results":      "malformed",
		"https:host":              "malformed",
		"sftp//host/results":      "looks like a server",
		"user@host/results":       "looks like a server",
		"~/results":               "not expanded",
	} {
		_, err := NormalizeLocation(location)
		ExpectError(t, err, failure.ErrInvalid, expectedText)
		if err != nil && strings.Contains(err.Error(), "secret") {
			t.Errorf("error %q contains the password", err)
		}
	}
}
