package dial

import (
	"net/url"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/vfs"
)

const supportedForms = "http://HOST:PORT/PATH, https://HOST:PORT/PATH, sftp://USER@HOST:PORT/PATH, " +
	"USER@HOST:PATH or a local path"

// IsPath reports whether location is written as a local path. As in git, it is unless a colon
// precedes its first path separator.
func IsPath(location string) bool {
	return location != "" && (filepath.VolumeName(location) != "" || !strings.Contains(getFirstElement(location), ":"))
}

func getFirstElement(location string) string {
	element, _, _ := strings.Cut(filepath.ToSlash(location), "/")
	return element
}

// ParseLocation returns the URL of a location. A local path becomes a file URL, and [USER@]HOST:PATH
// an sftp URL. Errors are failure.ErrInvalid, and omit the location, which may contain a password.
func ParseLocation(location string) (*url.URL, error) {
	_, afterColon, _ := strings.Cut(location, ":")
	switch {
	case location == "":
		return nil, newLocationError("the URL is empty; expected %s", supportedForms)
	case IsPath(location):
		return parsePath(location)
	case strings.HasPrefix(afterColon, "//"):
		return parseURL(location)
	}
	return parseSCPLocation(location)
}

// NormalizeLocation returns the form in which a location is stored: an absolute path, or a URL.
func NormalizeLocation(location string) (string, error) {
	parsed, err := ParseLocation(location)
	switch {
	case err != nil:
		return "", err
	case IsPath(location):
		return vfs.MakeAbsolute(location)
	case strings.HasPrefix(location, parsed.Scheme+"://"):
		return location, nil
	}
	return parsed.String(), nil
}

func newLocationError(format string, arguments ...any) error {
	return failure.Errorf(failure.ErrInvalid, format, arguments...)
}

func isScheme(name string) bool {
	switch strings.ToLower(name) {
	case "http", "https", "sftp", "ssh", "file":
		return true
	}
	return false
}

// parsePath refuses a relative path that is more likely a mistyped URL, because a remote that is
// created there would keep the only copy on the client's disk.
func parsePath(location string) (*url.URL, error) {
	first := getFirstElement(location)
	if strings.HasPrefix(first, "~") {
		return nil, newLocationError("the shell has not expanded %q; write the full path, or ./ before it", first)
	}
	lacksColon := strings.Contains(first, "@") || isScheme(first) && strings.HasPrefix(location, first+"//")
	if lacksColon || strings.HasPrefix(first, `\\`) {
		return nil, newLocationError("%q looks like a server, but the URL is malformed; expected %s that starts with ./",
			first, supportedForms)
	}
	return &url.URL{Scheme: "file", Path: location}, nil
}

func parseURL(location string) (*url.URL, error) {
	parsed, err := url.Parse(location)
	if err != nil || strings.ContainsAny(location, "?#") {
		return nil, newLocationError("malformed URL; expected %s, with %%, ? and # percent-encoded", supportedForms)
	}
	switch parsed.Scheme {
	case "file":
		if parsed.Host != "" || parsed.Path == "" {
			return nil, newLocationError("malformed file URL; expected file:///PATH")
		}
		return parsed, nil
	case "ssh":
		parsed.Scheme = "sftp"
	}
	port, portErr := strconv.ParseUint(parsed.Port(), 10, 16)
	if parsed.Hostname() == "" || parsed.Port() != "" && (portErr != nil || port == 0) {
		return nil, newLocationError("the URL needs a host, and a port from 1 to 65535 if it has one; expected %s",
			supportedForms)
	}
	return parsed, nil
}

// parseSCPLocation parses [USER@]HOST:PATH. HOST may be an IPv6 address in brackets. PATH is literal
// text, and a relative one starts at the login directory.
func parseSCPLocation(location string) (*url.URL, error) {
	// The patterns are compiled here, so that they add nothing to the start of other commands.
	scpPattern := regexp.MustCompile(`(?s)^(?:([^:/\s]+)@)?(\[[[:xdigit:]:.]+\]|[\pL\d._-]+):(.+)$`)
	parts := scpPattern.FindStringSubmatch(location)
	if parts == nil || isScheme(parts[2]) && parts[1] == "" {
		return nil, newLocationError("malformed URL; expected %s that starts with ./", supportedForms)
	}
	user, host, directory := parts[1], parts[2], parts[3]
	first := getFirstElement(directory)
	switch {
	case regexp.MustCompile(`^\d+(:|$)`).MatchString(first):
		return nil, newLocationError("HOST:PATH cannot name a port; write sftp://USER@HOST:PORT/PATH or " +
			"https://HOST:PORT/PATH, or HOST:./PATH for a directory whose name is a number")
	case strings.Contains(first, "@"):
		return nil, newLocationError("USER@HOST:PATH must not contain a password; use a key (BKV_SSH_KEY or " +
			"ssh-agent), or write HOST:./PATH for a directory with @ in its name")
	case first == "~":
		directory = "/" + directory
	case strings.HasPrefix(first, "~"):
		return nil, newLocationError("SFTP does not expand %q; write the absolute path", first)
	case first != "":
		directory = "/~/" + directory
	}
	parsed := &url.URL{Scheme: "sftp", Host: host, Path: directory}
	if user != "" {
		parsed.User = url.User(user)
	}
	if _, err := url.Parse(parsed.String()); err != nil {
		return nil, newLocationError("the host %q is neither a name nor an IPv6 address in brackets", host)
	}
	return parsed, nil
}
