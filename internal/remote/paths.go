package remote

import (
	"errors"
	"io/fs"

	"github.com/cuvela/bkv/internal/lengthlog"
)

// Paths on a server.
const (
	FormatPath       = "format"
	LengthsPath      = "lengths"
	ReservePath      = "reserve"
	PacksDirectory   = "packs"
	locksDirectory   = "locks"
	BucketsDirectory = "buckets"
)

// IgnoreAbsence returns nil if err matches fs.ErrNotExist, and otherwise err.
func IgnoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// GetDataPath returns the path of the data file of pack.
func GetDataPath(pack lengthlog.ID) string { return PacksDirectory + "/" + pack.String() + ".data" }

// GetIndexPath returns the path of the index file of pack.
func GetIndexPath(pack lengthlog.ID) string { return PacksDirectory + "/" + pack.String() + ".index" }
