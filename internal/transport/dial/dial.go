// Package dial selects the transport for a URL, and checks that its storage is safe for appends.
package dial

import (
	"net/url"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/httpfile"
	"github.com/cuvela/bkv/internal/transport/local"
	"github.com/cuvela/bkv/internal/transport/sftpfile"
)

const supportedForms = "http://HOST:PORT/PATH, https://HOST:PORT/PATH, sftp://USER@HOST:PORT/PATH or a local path"

// Open returns the transport for an http, https, sftp or file URL, or for a local path. It performs
// no I/O: the transport connects on first use. A malformed location is failure.ErrInvalid.
func Open(location string, options transport.Options) (transport.Transport, error) {
	parsed, err := parseLocation(location)
	if err != nil {
		return nil, err
	}
	switch parsed.Scheme {
	case "http", "https":
		return convertResult(httpfile.New(parsed, options))
	case "sftp":
		return convertResult(sftpfile.New(parsed, options))
	case "file":
		directory, err := filepath.Abs(parsed.Path)
		return convertResult(local.New(directory, options), err)
	}
	return nil, failure.Errorf(failure.ErrInvalid, "unsupported URL scheme %q; expected %s", parsed.Scheme, supportedForms)
}

// convertResult returns a nil interface with an error, instead of one that holds a nil pointer.
func convertResult[T transport.Transport](opened T, err error) (transport.Transport, error) {
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// parseLocation returns a local path as a file URL. Its errors omit the location, which may contain a password.
func parseLocation(location string) (*url.URL, error) {
	if location == "" {
		return nil, failure.Errorf(failure.ErrInvalid, "the URL is empty; expected %s", supportedForms)
	}
	if !strings.Contains(location, "://") {
		if prefix, _, hasColon := strings.Cut(location, ":"); hasColon && strings.Contains(prefix, "@") && !strings.ContainsAny(prefix, `/\`) {
			return nil, failure.Errorf(failure.ErrInvalid, "USER@HOST:PATH is not supported; write sftp://USER@HOST/PATH, or ./ before a local path")
		}
		return &url.URL{Scheme: "file", Path: location}, nil
	}
	parsed, err := url.Parse(location)
	if err != nil || strings.ContainsAny(location, "?#") {
		return nil, failure.Errorf(failure.ErrInvalid, "malformed URL; expected %s, with %%, ? and # percent-encoded", supportedForms)
	}
	if parsed.Scheme == "file" {
		if parsed.Host != "" || parsed.Path == "" {
			return nil, failure.Errorf(failure.ErrInvalid, "malformed file URL; expected file:///PATH")
		}
		return parsed, nil
	}
	port, portErr := strconv.ParseUint(parsed.Port(), 10, 16)
	if parsed.Hostname() == "" || parsed.Port() != "" && (portErr != nil || port == 0) {
		return nil, failure.Errorf(failure.ErrInvalid, "the URL needs a host, and a port from 1 to 65535 if it has one; expected %s", supportedForms)
	}
	return parsed, nil
}

// NeedsProbe reports whether the storage at location must pass Probe before the first write. It is
// false for bkv-fileserver, which checks its own file system.
func NeedsProbe(location string) bool {
	parsed, err := parseLocation(location)
	return err != nil || parsed.Scheme != "http" && parsed.Scheme != "https"
}

// IsSerial reports whether all requests to location share one connection, on which they run in order.
func IsSerial(location string) bool {
	parsed, err := parseLocation(location)
	return err == nil && parsed.Scheme == "sftp"
}
