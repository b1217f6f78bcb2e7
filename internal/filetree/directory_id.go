package filetree

// DirectoryID distinguishes a directory from another one that is later moved or copied to its path. A field is zero
// if the file system does not provide a stable value.
type DirectoryID struct {
	// BirthTime is in nanoseconds since the Unix epoch.
	BirthTime int64
	Inode     uint64
}

// DiffersFrom reports whether a field that both IDs have shows that they belong to different directories.
func (id DirectoryID) DiffersFrom(other DirectoryID) bool {
	return (id.BirthTime != 0 && other.BirthTime != 0 && id.BirthTime != other.BirthTime) ||
		(id.Inode != 0 && other.Inode != 0 && id.Inode != other.Inode)
}
