package remote

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// formatFile is the JSON of a format file. All files of one version have the same length, unless they list a
// feature. Format 1 has only the embedded fields.
type formatFile struct {
	Format
	// EncodedEpoch is FirstEpoch as a big-endian integer, and replaces it in the JSON.
	EncodedEpoch lengthlog.ID `json:"first_epoch,omitzero"`
	Checksum     lengthlog.ID `json:"checksum,omitzero"`
	// RequiredFeatures are the extensions of format 2 that a client must implement. This program has none.
	RequiredFeatures []string `json:"required_features,omitzero"`
}

func newFormatFile(format Format) formatFile {
	file := formatFile{Format: format}
	if format.Version > 1 {
		binary.BigEndian.PutUint64(file.EncodedEpoch[:], uint64(format.FirstEpoch))
		file.Checksum = lengthlog.ComputeDigest(fmt.Appendf(nil, "%d %s %d", format.Version, format.Server, format.FirstEpoch))
		file.RequiredFeatures = []string{}
	}
	return file
}

func (f formatFile) encode() []byte {
	encoded, _ := json.Marshal(f) // no field can fail
	return append(encoded, '\n')
}

func encodeFormat(format Format) []byte { return newFormatFile(format).encode() }

// decodeFormat parses a format file. The error matches transport.ErrRejected if a later release has written the
// file, and is a *LossError if it is corrupt.
func decodeFormat(data []byte) (Format, error) {
	var file formatFile
	err := json.Unmarshal(data, &file)
	format := file.WithVersion(file.Version)
	if format.Version > 1 {
		format.FirstEpoch = int64(binary.BigEndian.Uint64(file.EncodedEpoch[:]))
	}
	hasKnownVersion := format.Version >= 1 && format.Version <= LatestVersion
	hasValidIndex := format.Index >= 0 && format.Index < format.Count && format.Count <= 2
	switch {
	case len(file.RequiredFeatures) > 0:
		return Format{}, failure.Errorf(transport.ErrRejected,
			"the remote requires the feature %.40q, which this program lacks; upgrade bkv", file.RequiredFeatures[0])
	case file.Version > LatestVersion && !hasKnownLength(data): // bit rot can raise the version, but keeps the length
		return Format{}, &backend.FormatError{Version: file.Version, Advice: fmt.Sprintf("this program reads up to version %d; upgrade bkv", LatestVersion)}
	case err != nil || !hasKnownVersion || !hasValidIndex || !bytes.Equal(file.encode(), encodeFormat(format)):
		return Format{}, &LossError{Cause: errCorruptFormat, IsVisibleToAll: true}
	}
	return format, nil
}

// hasKnownLength reports whether data is as long as a format file that this program writes.
func hasKnownLength(data []byte) bool {
	for version := 1; version <= LatestVersion; version++ {
		if len(data) == len(encodeFormat(NewFormat(version, lengthlog.ID{}, 0, 1))) {
			return true
		}
	}
	return false
}
