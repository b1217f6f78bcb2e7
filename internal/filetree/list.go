package filetree

import (
	"context"
	"errors"
	"hash/maphash"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/value"
)

// A walk misses an entry that moves from an unlisted directory to a listed one. So a Listing is complete only once no directory has
// changed since it was last listed. A file can also be copied over an examined one and deleted, so any change repeats the whole walk once.

// maxListingRoundCount bounds the rounds of a Listing whose directories keep changing.
const maxListingRoundCount = 10

var errChangingDirectory = &skipError{SkipChanging, "the entries of this directory keep changing, so any file under it may be missing from this list"}

// ListedFile is a regular file that a Listing has found.
type ListedFile struct {
	// Path is relative to the Source's directory.
	Path, Key string
	directory *listedDirectory
}

// Listing finds the files that Source.Read would open, and reports the other entries as Read does. It stores nothing.
type Listing struct {
	source *Source
	seed   maphash.Seed
	// mutex guards the values of directories against StatFile. Their keys are the path prefixes of walkDirectory.
	mutex       sync.Mutex
	directories map[string]*listedDirectory
}

type listedDirectory struct {
	keyPrefixes []string
	inode       uint64
	// version precedes the last listing. hasMissingFile is set if a file has disappeared since.
	version        directoryVersion
	hasMissingFile bool
	// fileVersions has the hash of the path of each visited entry, with that of its result of StatFile, or 0 if it needs no second look.
	fileVersions map[uint64]uint64
}

// directoryVersion changes with the entries of a directory. nameSum covers a directory that is too young for its times to show that.
type directoryVersion struct {
	digest  StatDigest
	isYoung bool
	nameSum uint64
}

// NewListing returns a Listing of s.
func (s *Source) NewListing() *Listing {
	return &Listing{source: s, seed: maphash.MakeSeed(), directories: map[string]*listedDirectory{}}
}

// VisitRounds passes all files to visit, and then repeatedly those that are new or have changed. It reports as skipped each
// subdirectory that still changes in the last round, and fails if the directory of the Source does.
func (l *Listing) VisitRounds(ctx context.Context, visit func(iter.Seq2[ListedFile, error]) error) error {
	changed, startTime := []string{""}, time.Now()
	l.directories[""] = &listedDirectory{keyPrefixes: []string{l.source.options.Prefix}}
	for round := 0; len(changed) > 0 && round < maxListingRoundCount; round++ {
		if err := visit(l.listDirectories(ctx, changed)); err != nil {
			return err
		}
		all, hasRecentChange := slices.Sorted(maps.Keys(l.directories)), false
		changed = slices.DeleteFunc(slices.Clone(all), func(pathPrefix string) bool {
			listed := l.directories[pathPrefix]
			info, _ := os.Stat(filepath.Join(l.source.directory, pathPrefix))
			hasRecentChange = hasRecentChange || (info != nil && getAge(info) < time.Since(startTime)+maxTimestampResolution)
			return !listed.hasMissingFile && l.readVersion(pathPrefix, info, listed.version.isYoung) == listed.version
		})
		if round == 0 && (hasRecentChange || len(changed) > 0) {
			changed = all
		}
	}
	for _, pathPrefix := range changed {
		if pathPrefix == "" { // no path of an entry covers its files
			return errChangingDirectory
		}
		l.skipDirectory(pathPrefix, errChangingDirectory)
	}
	return nil
}

func (l *Listing) skipDirectory(pathPrefix string, err error) (isSkipped bool) {
	return l.source.skipFile(sourceFile{path: strings.TrimSuffix(pathPrefix, "/"), key: l.directories[pathPrefix].keyPrefixes[0]}, err)
}

func (l *Listing) listDirectories(ctx context.Context, pathPrefixes []string) iter.Seq2[ListedFile, error] {
	return func(yield func(ListedFile, error) bool) {
		w := l.source.newWalker(func(file sourceFile, _ error) bool {
			pathPrefix, _ := path.Split(file.path)
			return yield(ListedFile{file.path, file.key, l.directories[pathPrefix]}, nil)
		})
		w.listing = l
		for _, pathPrefix := range pathPrefixes {
			if err := w.walkDirectory(ctx, pathPrefix, l.directories[pathPrefix].keyPrefixes...); errors.Is(err, errStopped) {
				return
			} else if err != nil && (pathPrefix == "" || !l.skipDirectory(pathPrefix, err)) {
				yield(ListedFile{}, err)
				return
			}
		}
	}
}

// readVersion returns the version of the directory that info, which is nil for a missing one, describes.
func (l *Listing) readVersion(pathPrefix string, info fs.FileInfo, isYoung bool) (version directoryVersion) {
	if info == nil {
		return version
	}
	if version.digest, version.isYoung = getStatDigest(info), isYoung; isYoung {
		for entry, err := range listDirectory(filepath.Join(l.source.directory, pathPrefix)) {
			if err == nil { // the walk reports an error
				version.nameSum += maphash.String(l.seed, entry.Name())
			}
		}
	}
	return version
}

// addDirectory precedes each listing of a directory. It does nothing if l is nil.
func (l *Listing) addDirectory(pathPrefix string, keyPrefixes []string, info fs.FileInfo) {
	if l == nil {
		return
	}
	var inode uint64
	var version directoryVersion
	if info != nil {
		inode, version = getInode(info), l.readVersion(pathPrefix, info, getAge(info) < maxTimestampResolution)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	listed := l.directories[pathPrefix]
	if listed == nil || listed.fileVersions == nil || listed.inode != inode {
		listed = &listedDirectory{keyPrefixes: keyPrefixes, inode: inode, fileVersions: map[uint64]uint64{}}
		l.directories[pathPrefix] = listed
	}
	listed.version, listed.hasMissingFile = version, false
}

// addEntry reports whether the walk must visit entry, which is always so if l is nil.
func (l *Listing) addEntry(pathPrefix string, entry fs.DirEntry) (isNew bool) {
	if l == nil {
		return true
	}
	entryPath := pathPrefix + entry.Name()
	if entry.IsDir() {
		entryPath += "/"
	}
	l.mutex.Lock()
	versions, hash := l.directories[pathPrefix].fileVersions, maphash.String(l.seed, entryPath)
	version, isVisited := versions[hash]
	versions[hash] = version
	l.mutex.Unlock()
	if version == 0 {
		return !isVisited
	}
	info, err := entry.Info() // another file may have replaced it
	return err != nil || maphash.Comparable(l.seed, getStatDigest(info)) != version
}

// StatFile returns the current size and StatDigest of file. If that is missing, the next round looks for it again.
func (l *Listing) StatFile(file ListedFile) (size int64, _ StatDigest, _ error) {
	info, err := os.Lstat(filepath.Join(l.source.directory, file.Path))
	hash := maphash.String(l.seed, file.Path)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if errors.Is(err, fs.ErrNotExist) {
		delete(file.directory.fileVersions, hash)
		file.directory.hasMissingFile = true
	}
	if err != nil {
		return 0, StatDigest{}, err
	}
	file.directory.fileVersions[hash] = maphash.Comparable(l.seed, getStatDigest(info))
	return info.Size(), getStatDigest(info), nil
}

// IgnoreChanges keeps later rounds from visiting the path of file again, once the caller has reported it.
func (l *Listing) IgnoreChanges(file ListedFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file.directory.fileVersions[maphash.String(l.seed, file.Path)] = 0
}

// HasContent reports whether file has the bytes of expected.
func (l *Listing) HasContent(ctx context.Context, file ListedFile, expected value.Ref) bool {
	return HasContent(ctx, l.source.directory, file.Path, expected)
}
