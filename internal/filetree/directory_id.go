package filetree

// DirectoryID is the file system's identity of a directory. It substitutes for a Marker that cannot be written, and
// is all that a record of release 0.4 has. A field is zero if the file system does not provide a stable value.
type DirectoryID struct {
	// BirthTime is in nanoseconds since the Unix epoch.
	BirthTime int64
	Inode     uint64
	// Subvolume distinguishes a Btrfs snapshot, which has the other fields of its origin.
	Subvolume uint64
}

// DiffersFrom reports whether the birth times or inodes that both IDs have belong to different directories.
func (id DirectoryID) DiffersFrom(other DirectoryID) bool {
	return (id.BirthTime != 0 && other.BirthTime != 0 && id.BirthTime != other.BirthTime) ||
		(id.Inode != 0 && other.Inode != 0 && id.Inode != other.Inode)
}
