package remote

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	formatVersion = 1
	maxFormatSize = 4 << 10
)

// errNoFormat marks a directory without a format file.
var errNoFormat = errors.New("no format file")

var errCorruptFormat = errors.New("the format file is damaged")

// Format is the content of a server's format file.
type Format struct {
	Version    int          `json:"bkv_format"`
	Repository lengthlog.ID `json:"repository"`
	// Index is the server's place in the commit order of the Count servers of its remote.
	Index int `json:"index"`
	Count int `json:"count"`
	// Server is a digest of the fields above, so it is also their checksum.
	Server lengthlog.ID `json:"server"`
}

// NewFormat returns the format of one server of a remote.
func NewFormat(repository lengthlog.ID, index, count int) Format {
	format := Format{Version: formatVersion, Repository: repository, Index: index, Count: count}
	format.Server = format.computeDigest()
	return format
}

func (f Format) computeDigest() lengthlog.ID {
	return lengthlog.ComputeDigest(fmt.Appendf(nil, "%d %s %d %d", f.Version, f.Repository, f.Index, f.Count))
}

// IsZero reports whether f is the zero value.
func (f Format) IsZero() bool { return f == Format{} }

// ReadFormat reads the format file. A missing or corrupt one is a *LossError.
func (s *Server) ReadFormat(ctx context.Context) (format Format, err error) {
	for range 2 { // a corrupt reply is not a corrupt file
		var data []byte
		if data, err = s.Client.Read(ctx, FormatPath, 0, maxFormatSize); errors.Is(err, fs.ErrNotExist) {
			return Format{}, s.describeMissingFormat(ctx)
		} else if err != nil {
			return Format{}, err
		}
		if format, err = decodeFormat(data); err == nil {
			break
		}
	}
	return format, err
}

// describeMissingFormat returns the *LossError for a directory without a format file. An append in transit can
// create the length record in an empty directory, but no claim.
func (s *Server) describeMissingFormat(ctx context.Context) error {
	for _, path := range []string{ClaimsDirectory, LengthsPath} {
		if _, err := s.Client.Stat(ctx, path); errors.Is(err, fs.ErrNotExist) {
			return &LossError{Cause: errEmptyDirectory, IsVisibleToAll: true}
		} else if err != nil {
			return err
		}
	}
	return &LossError{Cause: errNoFormat, IsVisibleToAll: true}
}

var errEmptyDirectory = fmt.Errorf("%w", errNoFormat)

// IsEmptyDirectory reports whether err is the error of ReadFormat for a directory that shows no sign of a remote. It
// may be an unmounted volume.
func IsEmptyDirectory(err error) bool { return errors.Is(err, errEmptyDirectory) }

func decodeFormat(data []byte) (format Format, err error) {
	err = json.Unmarshal(data, &format)
	if err == nil && format == NewFormat(format.Repository, format.Index, format.Count) &&
		format.Index >= 0 && format.Index < format.Count && format.Count <= 2 {
		return format, nil
	}
	// Bit rot can raise the version, but it keeps the file's length and gives no matching digest.
	current, _ := json.Marshal(NewFormat(lengthlog.ID{}, 0, 1))
	if format.Version > formatVersion && (format.Server == format.computeDigest() || len(bytes.TrimSpace(data)) != len(current)) {
		return Format{}, failure.Errorf(transport.ErrRejected,
			"the remote has format version %d, and this program reads version %d; upgrade bkv", format.Version, formatVersion)
	}
	return Format{}, &LossError{Cause: errCorruptFormat, IsVisibleToAll: true}
}

// IsUninitialized reports whether err is the error of ReadFormat for a missing file.
func IsUninitialized(err error) bool { return errors.Is(err, errNoFormat) }

// Probe checks that a server's storage is safe for appends.
type Probe func(ctx context.Context, client *reliable.Client) error

// ProbeStorage runs the probe, unless this client has run it before.
func (s *Server) ProbeStorage(ctx context.Context) error {
	if probe := s.GetProbe(); probe != nil {
		if err := probe(ctx, s.Client); err != nil {
			return err
		}
		s.State.IsProbed = true
	}
	return nil
}

// GetProbe returns the probe that must pass before the next write, or nil.
func (s *Server) GetProbe() Probe {
	if s.State.IsProbed || s.environment.GetProbe == nil {
		return nil
	}
	return s.environment.GetProbe(s.URL)
}

// IsFormatLost reports whether err is the error of ReadFormat for a missing or corrupt file.
func IsFormatLost(err error) bool {
	return errors.Is(err, errNoFormat) || errors.Is(err, errCorruptFormat)
}
