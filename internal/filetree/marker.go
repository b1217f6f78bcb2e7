package filetree

import (
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/vfs"
)

// Marker is a random token that a clone stores in a directory, and replaces whenever it records a file there. The zero
// value stands for a directory without one.
//
// A marker is an extended attribute of the directory, so listings and comparisons of the files are unaffected. On a file
// system without such attributes, it is the file markerFileName.
type Marker [12]byte

// markerFileName starts with temporaryPrefix, so no release imports or exports it. Its second "." distinguishes it from a lock file.
const markerFileName = temporaryPrefix + "import.marker"

// DirectoryState identifies the directory that is at a path during one command.
type DirectoryState struct {
	Info   fs.FileInfo
	Marker Marker
	// StatErr is set if the path could not be examined, so that a directory may still be there.
	StatErr error
}

// ReadDirectoryState returns false if path is not a directory. An unreadable or malformed marker is zero.
func ReadDirectoryState(path string) (state DirectoryState, exists bool) {
	info, err := os.Stat(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return DirectoryState{StatErr: err}, false
	} else if err != nil || !info.IsDir() {
		return state, false
	}
	os.SameFile(info, info) // on Windows, the first comparison reads the file index by path
	state.Info = info
	text := make([]byte, hex.EncodedLen(len(state.Marker)))
	if err = readMarkerAttribute(path, text); errors.Is(err, errors.ErrUnsupported) {
		err = readMarkerFile(path, text)
	}
	if marker, decodeErr := hex.AppendDecode(nil, text); err == nil && decodeErr == nil {
		state.Marker = Marker(marker)
	}
	return state, true
}

func readMarkerFile(directory string, text []byte) error {
	file, err := os.OpenFile(filepath.Join(directory, markerFileName), readOpenFlags, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(text, 0)
	return err
}

// WriteMarkers durably stores the marker of each directory of markersByPath. It returns the error of each one that has kept its old marker.
// A failed sync is no such error: the new marker is in place, and a power loss that undoes it only makes the directory count as replaced.
func WriteMarkers(ctx context.Context, markersByPath map[string]Marker) (errorsByPath map[string]error, _ error) {
	paths := slices.Collect(maps.Keys(markersByPath))
	var syncer fileSystemSyncer
	if len(paths) > maxSeparateSyncCount {
		syncer = openFileSystemSyncer(paths[0])
		defer syncer.close()
	}
	var mutex sync.Mutex
	errorsByPath = map[string]error{}
	err := pipeline.ForEach(ctx, pipeline.IterateSlice(paths), func(_ context.Context, path string) error {
		if err := writeMarker(path, markersByPath[path], &syncer); err != nil {
			if state, _ := ReadDirectoryState(path); state.Marker == markersByPath[path] {
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			errorsByPath[path] = err
		}
		return nil
	})
	return errorsByPath, errors.Join(err, syncer.syncAll())
}

func writeMarker(directory string, marker Marker, syncer *fileSystemSyncer) error {
	text := hex.AppendEncode(nil, marker[:])
	if err := writeMarkerAttribute(directory, text); errors.Is(err, errors.ErrUnsupported) {
		return writeMarkerFile(directory, text)
	} else if err != nil {
		return err
	}
	if info, err := os.Stat(directory); err == nil && syncer.covers(info) {
		return nil
	}
	return ignoreUnsupportedSync(vfs.OS.SyncDirectory(directory))
}

// CanWriteMarker reports whether this process has the access that WriteMarkers needs for directory. It leaves the marker as it is.
func CanWriteMarker(directory string) bool {
	if err := probeMarkerAttribute(directory); !errors.Is(err, errors.ErrUnsupported) {
		return err == nil
	}
	path := filepath.Join(directory, markerFileName+".probe")
	_ = os.Remove(path) // only a kill leaves one
	file, err := os.OpenFile(path, createOpenFlags, 0o666)
	return err == nil && errors.Join(file.Close(), os.Remove(path)) == nil
}

// writeMarkerFile follows no symbolic link, because other users may write to directory.
func writeMarkerFile(directory string, text []byte) error {
	path := filepath.Join(directory, markerFileName)
	temporaryPath := path + ".tmp"
	_ = os.Remove(temporaryPath) // only a kill leaves one
	file, err := os.OpenFile(temporaryPath, createOpenFlags, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return err
	}
	return ignoreUnsupportedSync(vfs.OS.SyncDirectory(directory))
}

// removeLoneMarkerFile deletes the marker file of directory if that is its only entry.
func removeLoneMarkerFile(directory string) {
	for entry, err := range listDirectory(directory) {
		if err != nil || entry.Name() != markerFileName {
			return
		}
	}
	_ = os.Remove(filepath.Join(directory, markerFileName)) // the directory then remains
}

// DirectoryLog holds the state that each directory had before a command first accessed a file in it. It is safe for concurrent use.
type DirectoryLog struct{ statesByPath sync.Map }

// AddDirectory stores the state of the directory at the clean, absolute path, unless l is nil or has one.
func (l *DirectoryLog) AddDirectory(path string) {
	if _, found := l.GetState(path); l != nil && !found {
		if state, exists := ReadDirectoryState(path); exists {
			l.statesByPath.LoadOrStore(path, state)
		}
	}
}

// GetState returns the state that was stored for path. l may be nil.
func (l *DirectoryLog) GetState(path string) (_ DirectoryState, found bool) {
	if l != nil {
		if state, found := l.statesByPath.Load(path); found {
			return state.(DirectoryState), true
		}
	}
	return DirectoryState{}, false
}

// ListStates yields each path of l with its state.
func (l *DirectoryLog) ListStates(yield func(string, DirectoryState) bool) {
	l.statesByPath.Range(func(path, state any) bool { return yield(path.(string), state.(DirectoryState)) })
}
