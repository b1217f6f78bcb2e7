package filetree

import "sync"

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

// DirectoryLog holds the ID that each directory had before a command first accessed a file in it. It is safe for concurrent use.
type DirectoryLog struct{ idsByPath sync.Map }

// AddDirectory stores the ID of the directory at the clean, absolute path, unless l is nil or has one.
func (l *DirectoryLog) AddDirectory(path string) {
	if l == nil {
		return
	}
	if _, found := l.idsByPath.Load(path); !found {
		l.idsByPath.LoadOrStore(path, GetDirectoryID(path))
	}
}

// GetID returns the ID that was stored for path. l may be nil.
func (l *DirectoryLog) GetID(path string) (_ DirectoryID, found bool) {
	if l != nil {
		if id, found := l.idsByPath.Load(path); found {
			return id.(DirectoryID), true
		}
	}
	return DirectoryID{}, false
}
