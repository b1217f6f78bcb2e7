// Package dial selects the transport for a URL, and checks that its storage is safe for appends.
package dial

import (
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/httpfile"
	"github.com/cuvela/bkv/internal/transport/local"
	"github.com/cuvela/bkv/internal/transport/sftpfile"
	"github.com/cuvela/bkv/internal/vfs"
)

// An Opener is Open, or a function like it whose transports reuse connections.
type Opener func(location string, options transport.Options) (transport.Transport, error)

// Open returns the transport for a location in any form that ParseLocation accepts. It performs
// no I/O: the transport connects on first use. A malformed location is failure.ErrInvalid.
func Open(location string, options transport.Options) (transport.Transport, error) {
	parsed, err := ParseLocation(location)
	if err != nil {
		return nil, err
	}
	switch parsed.Scheme {
	case "http", "https":
		return convertResult(httpfile.New(parsed, options))
	case "sftp":
		return convertResult(sftpfile.New(parsed, options))
	case "file":
		directory, err := vfs.MakeAbsolute(parsed.Path)
		return convertResult(local.NewInterruptible(local.New(directory, options)), err)
	}
	return nil, newLocationError("unsupported URL scheme %q; expected %s", parsed.Scheme, supportedForms)
}

// CheckToken returns the error with which Open would reject the token settings of options for location.
func CheckToken(location string, options transport.Options) error {
	parsed, err := ParseLocation(location)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return err
	}
	opened, err := httpfile.New(parsed, options)
	if err != nil {
		return err
	}
	return opened.Close()
}

// convertResult returns a nil interface with an error, instead of one that holds a nil pointer.
func convertResult[T transport.Transport](opened T, err error) (transport.Transport, error) {
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// NeedsProbe reports whether the storage at location must pass Probe before the first write. It is
// false for bkv-fileserver, which checks its own file system.
func NeedsProbe(location string) bool {
	parsed, err := ParseLocation(location)
	return err != nil || parsed.Scheme != "http" && parsed.Scheme != "https"
}

// IsSerial reports whether all requests to location share one connection, on which they run in order.
func IsSerial(location string) bool {
	parsed, err := ParseLocation(location)
	return err == nil && parsed.Scheme == "sftp"
}
