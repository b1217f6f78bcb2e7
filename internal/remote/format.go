package remote

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// LatestVersion is the newest format version that this program reads and writes.
const LatestVersion = 2

const maxFormatSize = 4 << 10

// errNoFormat marks a directory without a format file.
var errNoFormat = errors.New("no format file")

var errCorruptFormat = errors.New("the format file is corrupt")

// Format is what a server's format file says. Only Version and FirstEpoch ever change.
type Format struct {
	Version    int          `json:"bkv_format"`
	Repository lengthlog.ID `json:"repository"`
	// Index is the server's position in the commit order of the Count servers of its remote.
	Index int `json:"index"`
	Count int `json:"count"`
	// Server is a digest of Repository, Index and Count. It identifies checkpoints, locks, cursors and epochs.
	Server lengthlog.ID `json:"server"`
	// FirstEpoch is the first epoch whose slices may use format 2. It is 0 in format 1, and above 1 if an upgrade
	// starts that epoch with a fence.
	FirstEpoch int64 `json:"first_epoch,omitzero"`
}

// NewFormat returns the format of one server of a remote that is created with version.
func NewFormat(version int, repository lengthlog.ID, index, count int) Format {
	format := Format{Version: version, Repository: repository, Index: index, Count: count}
	format.Server = lengthlog.ComputeDigest(fmt.Appendf(nil, "1 %s %d %d", repository, index, count))
	if version > 1 {
		format.FirstEpoch = 1
	}
	return format
}

// WithVersion returns the format that the same server has if it is created with version.
func (f Format) WithVersion(version int) Format {
	return NewFormat(version, f.Repository, f.Index, f.Count)
}

// GetPeerFormat returns a format of the other server of f's pair.
func (f Format) GetPeerFormat() Format { return NewFormat(f.Version, f.Repository, 1-f.Index, f.Count) }

// IsSameServer reports whether f and other differ at most by an upgrade.
func (f Format) IsSameServer(other Format) bool { return f.Server == other.Server }

// PermitsFormat2 reports whether a slice that is committed in epoch may have a table digest and columnar records.
func (f Format) PermitsFormat2(epoch int64) bool { return f.Version > 1 && epoch >= f.FirstEpoch }

// IsZero reports whether f is the zero value.
func (f Format) IsZero() bool { return f == Format{} }

// HasAssumedIndex reports whether no format file at this URL has shown yet which server of its remote it is.
func (s *Server) HasAssumedIndex() bool { return s.State.IsFormatAssumed && s.view.format.IsZero() }

// ReadFormat reads the format file. A missing or corrupt one is a *LossError.
func (s *Server) ReadFormat(ctx context.Context) (format Format, err error) {
	for range 2 { // a corrupt reply is not a corrupt file
		var data []byte
		if data, err = s.Client.ReadReplaceable(ctx, FormatPath, 0, maxFormatSize); errors.Is(err, fs.ErrNotExist) {
			return Format{}, s.describeMissingFormat(ctx)
		} else if err != nil {
			return Format{}, err
		}
		format, err = decodeFormat(data)
		if other, isOther := errors.AsType[*backend.FormatError](err); err == nil || (isOther && other.Version == LatestVersion+1) {
			break
		}
	}
	if other, isOther := errors.AsType[*backend.FormatError](err); isOther && s.environment.OnOtherFormat != nil {
		s.environment.OnOtherFormat(other.Version)
	}
	return format, err
}

// CheckRequiredFeatures precedes the conclusion that an entry, a header or a pack record is corrupt. It fails if the
// format file cannot be read, or has gained an unknown feature since Load, as that data may use the feature.
func (s *Server) CheckRequiredFeatures(ctx context.Context) error {
	if _, err := s.ReadFormat(ctx); !IsLoss(err) {
		return err
	}
	return nil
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

// IsUninitialized reports whether err is the error of ReadFormat for a missing file.
func IsUninitialized(err error) bool { return errors.Is(err, errNoFormat) }

// ProbeStorage runs the probe, unless this client has run it before. A repair may use the reserve for it.
func (s *Server) ProbeStorage(ctx context.Context) error {
	if s.isRepairing {
		return s.ForceProbe(ctx)
	}
	return s.runProbe(ctx)
}

func (s *Server) runProbe(ctx context.Context) error {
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
