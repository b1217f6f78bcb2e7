package filetree

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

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

// IsCopyWithTimes reports whether the file at path was modified before it was created, as after cp -a, rsync -a or tar.
// A file system without stable inodes may round the two times differently, so there the result is false.
func IsCopyWithTimes(path string) bool {
	id := GetDirectoryID(path)
	info, err := os.Stat(path)
	return err == nil && id.Inode != 0 && info.ModTime().UnixNano() < id.BirthTime
}

// GetLastWriteTime returns the later of the birth and modification times of the file at path, in nanoseconds since the Unix epoch, or 0.
func GetLastWriteTime(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return max(GetDirectoryID(path).BirthTime, info.ModTime().UnixNano())
}

// HasFileBornBetween reports whether a regular file under root was created after the last write of the file at firstPath, and before the one at
// lastPath. It ignores the directory of those two.
func HasFileBornBetween(root, firstPath, lastPath string) (found bool) {
	firstTime, lastTime := GetLastWriteTime(firstPath), GetDirectoryID(lastPath).BirthTime
	_ = filepath.WalkDir(root+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error { // it returns no error
		if path == filepath.Dir(firstPath) {
			return fs.SkipDir
		}
		if err == nil && entry.Type().IsRegular() {
			birthTime := GetDirectoryID(path).BirthTime
			found = found || (0 < firstTime && firstTime < birthTime && birthTime < lastTime)
		}
		return nil
	})
	return found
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
