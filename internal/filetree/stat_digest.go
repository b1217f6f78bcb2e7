package filetree

import (
	"context"
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// maxTimestampResolution exceeds that of every file system; FAT has 2 s. A file that is older cannot be
// written again without a change of its times.
const maxTimestampResolution = 3 * time.Second

// maxWriteDuration is how long one system call may write to a file. An older file that is still open is not read in each scan.
const maxWriteDuration = time.Hour

// minWriteBytesPerSecond is assumed for a writer that may be invisible.
const minWriteBytesPerSecond = 1 << 20

// StatDigest holds the metadata of a file that changes with its content. The zero value matches no file.
type StatDigest [32]byte

func getStatDigest(info fs.FileInfo) (digest StatDigest) {
	fields := [...]uint64{uint64(info.Size()), uint64(info.ModTime().UnixNano()), uint64(getChangeTime(info).UnixNano()), getInode(info)}
	for index, field := range fields {
		binary.LittleEndian.PutUint64(digest[8*index:], field)
	}
	return digest
}

// getReliableStatDigest must precede the read of the file. It returns zero if a later write could leave the metadata unchanged.
func (r *fileReader) getReliableStatDigest(info fs.FileInfo) StatDigest {
	if r.source.options.SelectUnchanged == nil {
		return StatDigest{}
	}
	digest, age := getStatDigest(info), getAge(info)
	if age < 0 { // its times are those of another clock
		if previous := r.getPreviousSighting(info); previous.digest == digest {
			age = time.Since(previous.digestSince)
		}
	}
	if age < maxTimestampResolution || r.mayBeInWrite(info.Size(), age) {
		return StatDigest{}
	}
	return digest
}

// mayBeInWrite reports whether the write that has set the times of the file, age ago, may still be running. waitForWrites does not wait
// for direct I/O, or on every file system.
func (r *fileReader) mayBeInWrite(size int64, age time.Duration) bool {
	if age >= maxWriteDuration || r.isAppendOnly() {
		return false
	} else if hasWriter, isKnown := queryWriter(r.file); isKnown {
		return hasWriter
	}
	// The list of writers lacks those of other users and of other machines.
	return age.Seconds() < float64(size)/minWriteBytesPerSecond || r.source.writers.hasWriter(r.file, "")
}

// omitUnchangedFiles returns those of files that must be read.
func (s *Source) omitUnchangedFiles(ctx context.Context, files []sourceFile) ([]sourceFile, error) {
	digests := make(map[string]StatDigest, len(files))
	for _, file := range files {
		if info, err := os.Lstat(filepath.Join(s.directory, file.path)); err == nil { // the read reports an error
			digests[file.key] = getStatDigest(info)
		}
	}
	err := s.options.SelectUnchanged(ctx, digests)
	return slices.DeleteFunc(files, func(file sourceFile) bool {
		_, isUnchanged := digests[file.key]
		return isUnchanged
	}), err
}
