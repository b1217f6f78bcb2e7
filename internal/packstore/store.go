// Package packstore writes, reads and rolls back the packs of one server of a remote.
//
// A slice has one address on both servers. Its bytes are in the pack's data file, in a side file if that append has
// failed, or in a range file that healing has written. Only the pack's owner appends to the data file, and only a
// rollback truncates it. Bytes that are readable there may not be durable: they count only for the writer whose append
// was acknowledged, or if an accepted move reaches them. docs/format/remote.md gives the rules.
package packstore

import (
	"fmt"
	"path"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// The directories of a Store, which exist from the creation of the remote.
const (
	PackDirectory = "packs"
	LockDirectory = "locks"
)

// The suffixes of a pack's files.
const (
	DataSuffix  = ".data"
	IndexSuffix = ".index"
	// RangesSuffix is that of the list of the names of range files. Each name is in a line that starts with its line feed.
	RangesSuffix = ".ranges"
	SealSuffix   = ".sealed"
)

// Store is the packs of one server. It is safe for concurrent use.
type Store struct {
	Client *reliable.Client
	// Directory is the remote's store directory.
	Directory string
	// DurableDirectory is the transport.Request.DurableDirectory of a new pack.
	DurableDirectory string
	// Ranges, if not nil, is the default of ReadOptions.Cache, and also gets the range files that are written.
	Ranges *RangeCache
}

// GetPackPath returns the path of the pack's file with suffix.
func (s Store) GetPackPath(packID codec.ID, suffix string) string {
	return path.Join(s.Directory, PackDirectory, GetDirectoryName(packID), packID.String()+suffix)
}

// GetDirectoryName returns the name of the directory with the files of a pack.
func GetDirectoryName(packID codec.ID) string { return packID.String()[:3] }

// GetSidePath returns the path of the side file of the slice at address. It needs only the pack, the offset and 4 bytes of the digest.
func (s Store) GetSidePath(address slice.Address) string {
	return s.GetPackPath(address.Pack, fmt.Sprintf(".%x-%x", address.Offset, address.Digest[:4]))
}

// GetLockPath returns the path of the file that marks a pack as open.
func (s Store) GetLockPath(packID codec.ID) string {
	return path.Join(s.Directory, LockDirectory, packID.String())
}
