// Package filetree converts between a directory of files and keys with values. A key is a file's
// relative path with "/" as the separator. Other programs may use the directory at the same time.
package filetree

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

const (
	// filesPerTask is the number of files that one goroutine reads.
	filesPerTask = 16
	// filesPerLookup is the number of files whose current values are looked up together.
	filesPerLookup = 4096
)

// ReadOptions configures a Source.
type ReadOptions struct {
	// Prefix is added to each key.
	Prefix string
	// Exclude holds the patterns of the files and directories to skip; see excludePattern.
	Exclude []string
	// MinAge skips the files that were modified more recently.
	MinAge time.Duration
	// MaxSize, unless it is 0, skips the files with more bytes.
	MaxSize int64
	// ReportSkipped receives each entry that is not imported. Calls are sequential.
	ReportSkipped func(SkippedFile)
	// ReportWarning receives each warning, on the goroutine that iterates over Read.
	ReportWarning func(message string)
	// AddProgress receives the size of each file that was read, concurrently.
	AddProgress func(byteCount int64)
}

// Source is a directory that is imported once.
type Source struct {
	directory string
	target    staging.Target
	options   ReadOptions
	excludes  excludeList
	startTime time.Time

	// mutex guards the fields below, and the calls of options.ReportSkipped.
	mutex sync.Mutex
	// skippedKeys holds the keys of the skipped files and directories, except the excluded ones.
	skippedKeys map[string]bool
	// emptyDirectories holds the keys of the subdirectories that have only hidden entries, or none.
	emptyDirectories map[string]bool
	// unstableFiles were being modified during the first pass.
	unstableFiles []sourceFile
}

// sourceFile is an entry of a Source.
type sourceFile struct {
	// path is relative to the Source's directory.
	path string
	key  string
	// knownValue, unless it is zero, is a value that need not be stored for key.
	knownValue value.Ref
}

// NewSource validates options, and returns the Source that imports directory into target.
func NewSource(directory string, target staging.Target, options ReadOptions) (*Source, error) {
	if directory == "" {
		return nil, failure.Errorf(failure.ErrInvalid, "the path of the directory is empty")
	}
	if options.MinAge < 0 {
		return nil, failure.Errorf(failure.ErrInvalid, "the minimum age %v is negative", options.MinAge)
	}
	if options.MaxSize < 0 {
		return nil, failure.Errorf(failure.ErrInvalid, "the maximum size %d is negative", options.MaxSize)
	}
	excludes, err := parseExcludeList(directory, options.Exclude)
	if err != nil {
		return nil, err
	}
	return &Source{
		directory:        directory,
		target:           target,
		options:          options,
		excludes:         excludes,
		startTime:        time.Now(),
		skippedKeys:      map[string]bool{},
		emptyDirectories: map[string]bool{},
	}, nil
}

// Read stores the regular files of s, on all cores, and yields their entries in no particular order.
func (s *Source) Read(ctx context.Context) iter.Seq2[tree.Entry, error] {
	files := s.listFiles(ctx)
	if s.target.IsLazy {
		lookups := pipeline.Group(files, filesPerLookup, pipeline.CountOne)
		files = pipeline.Flatten(pipeline.Map(ctx, lookups, s.setKnownValues))
	}
	firstPass := pipeline.Map(ctx, pipeline.Group(files, filesPerTask, pipeline.CountOne), s.readStableFiles)

	// The second pass has one goroutine for each file, so that the waits overlap.
	unstableFiles := func(yield func(sourceFile, error) bool) { pipeline.IterateSlice(s.unstableFiles)(yield) }
	secondPass := pipeline.Map(ctx, unstableFiles, s.readUnstableFile)
	return pipeline.Flatten(pipeline.Concat(firstPass, secondPass))
}

func (s *Source) setKnownValues(ctx context.Context, files []sourceFile) ([]sourceFile, error) {
	keys := make([]string, len(files))
	for index, file := range files {
		keys[index] = file.key
	}
	knownValues, err := s.target.GetKnownValues(ctx, keys)
	for index, key := range keys {
		files[index].knownValue = knownValues[key]
	}
	return files, err
}

// readStableFiles reads files without waiting, and adds those that are being modified to s.unstableFiles.
func (s *Source) readStableFiles(ctx context.Context, files []sourceFile) ([]tree.Entry, error) {
	entries := make([]tree.Entry, 0, len(files))
	for _, file := range files {
		entry, err := s.readFile(ctx, file, (*fileReader).readIfStable)
		switch {
		case err == nil:
			entries = append(entries, entry)
		case errors.Is(err, errChanging):
			s.mutex.Lock()
			s.unstableFiles = append(s.unstableFiles, file)
			s.mutex.Unlock()
		case !s.skipFile(file, err):
			return nil, err
		}
	}
	return entries, nil
}

// readUnstableFile returns the entry of file, or no entry if file is skipped.
func (s *Source) readUnstableFile(ctx context.Context, file sourceFile) ([]tree.Entry, error) {
	entry, err := s.readFile(ctx, file, (*fileReader).readWhenStable)
	if s.skipFile(file, err) {
		return nil, nil
	}
	return []tree.Entry{entry}, err
}

// readMethod stores the content of an open file.
type readMethod func(*fileReader, context.Context) (value.Ref, error)

func (s *Source) readFile(ctx context.Context, file sourceFile, read readMethod) (tree.Entry, error) {
	handle, err := openForReading(ctx, os.OpenFile, filepath.Join(s.directory, file.path))
	if err != nil {
		return tree.Entry{}, newAccessError(err)
	}
	defer handle.Close()
	ref, err := read(&fileReader{source: s, file: handle, knownValue: file.knownValue}, ctx)
	if err != nil {
		return tree.Entry{}, fmt.Errorf("import %q: %w", handle.Name(), err)
	}
	s.options.AddProgress(ref.Size)
	return tree.Entry{Key: []byte(file.key), Value: ref}, nil
}

// skipFile records file as skipped and returns true, if err is a skipError.
func (s *Source) skipFile(file sourceFile, err error) bool {
	skip, isSkipped := errors.AsType[*skipError](err)
	if !isSkipped {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if skip.cause != SkipExcluded {
		s.skippedKeys[file.key] = true
	}
	s.options.ReportSkipped(SkippedFile{Path: file.path, Cause: skip.cause, Reason: skip.reason})
	return true
}

// IsMissing reports whether s is known to have no file for key, which starts with the prefix and was
// not yielded by Read. That is unknown for anything that Read skipped, or would skip by its path.
// It is also unknown below an empty subdirectory, which IsMissing then reports as skipped.
func (s *Source) IsMissing(key string) bool {
	filePath := strings.TrimPrefix(key, s.options.Prefix)
	for end := 1; end <= len(filePath); end++ {
		isDirectory := end < len(filePath)
		if isDirectory && filePath[end] != '/' {
			continue
		}
		entryPath := filePath[:end]
		if s.skippedKeys[s.options.Prefix+entryPath] || isReservedName(path.Base(entryPath)) ||
			s.excludes.findMatch(entryPath, isDirectory) != "" {
			return false
		}
		if directoryKey := s.options.Prefix + entryPath; isDirectory && s.emptyDirectories[directoryKey] {
			s.skipFile(sourceFile{path: entryPath, key: directoryKey}, errEmptyDirectory)
			return false
		}
	}
	// A directory listing can miss a file that is replaced while it runs.
	info, err := os.Lstat(filepath.Join(s.directory, filePath))
	return err != nil || info.IsDir() || getChangeTime(info).Before(s.startTime.Add(-minStablePeriod))
}
