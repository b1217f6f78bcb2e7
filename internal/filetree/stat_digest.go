package filetree

import (
	"context"
	"encoding/binary"
	"io/fs"
	"maps"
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
	if age < maxTimestampResolution {
		return StatDigest{}
	}
	return r.allowForWrite(digest, info.Size(), age)
}

// allowForWrite returns digest unless the write that has set the times of the file, age ago, may still be running. waitForWrites does not
// wait for direct I/O, or on every file system.
func (r *fileReader) allowForWrite(digest StatDigest, size int64, age time.Duration) StatDigest {
	if age >= maxWriteDuration || r.isAppendOnly() {
		return digest
	}
	hasWriter, isKnown := queryWriter(r.file)
	if !isKnown && isWithinWriteDuration(size, age) { // the list of writers lacks those of other users and of other machines
		return digest.getProvisional()
	} else if hasWriter || (!isKnown && r.source.writers.hasWriter(r.file, "")) {
		return StatDigest{}
	}
	return digest
}

func isWithinWriteDuration(size int64, age time.Duration) bool {
	return age >= 0 && age < maxWriteDuration && age.Seconds() < float64(size)/minWriteBytesPerSecond
}

// getProvisional returns a digest that only a scan matches, while isWithinWriteDuration is true. The file is then read once more.
func (d StatDigest) getProvisional() StatDigest {
	d[7] |= 0x80 // no size has this bit
	return d
}

// omitUnchangedFiles returns those of files that must be read.
func (s *Source) omitUnchangedFiles(ctx context.Context, files []sourceFile) ([]sourceFile, error) {
	digests, provisional := make(map[string]StatDigest, len(files)), map[string]StatDigest{}
	for _, file := range files {
		if info, err := os.Lstat(filepath.Join(s.directory, file.path)); err == nil { // the read reports an error
			if digests[file.key] = getStatDigest(info); isWithinWriteDuration(info.Size(), getAge(info)) {
				provisional[file.key] = digests[file.key].getProvisional()
			}
		}
	}
	err := s.options.SelectUnchanged(ctx, digests)
	if err == nil && len(provisional) > 0 { // a key has one entry, so at most one of its digests matches
		err = s.options.SelectUnchanged(ctx, provisional)
		maps.Copy(digests, provisional)
	}
	return slices.DeleteFunc(files, func(file sourceFile) bool {
		_, isUnchanged := digests[file.key]
		return isUnchanged
	}), err
}
