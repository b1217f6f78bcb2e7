package filetree

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestWaitForWritesOutlastsAWriteThatHasChangedTheTimes(t *testing.T) {
	const size = 64 << 20
	path, oldTime := filepath.Join(t.TempDir(), "scan.bin"), time.Unix(1e9, 0)
	var fileSystem unix.Statfs_t
	if err := cmp.Or(os.WriteFile(path, nil, 0o666), os.Truncate(path, size), os.Chtimes(path, oldTime, oldTime), unix.Statfs(path, &fileSystem)); err != nil {
		t.Fatal(err)
	} else if !slices.Contains([]uint32{unix.EXT4_SUPER_MAGIC, unix.TMPFS_MAGIC}, uint32(fileSystem.Type)) {
		t.Skip("the file system is neither ext4 nor tmpfs")
	}
	writer, writerErr := os.OpenFile(path, os.O_WRONLY, 0)
	reader, readerErr := os.Open(path)
	if err := cmp.Or(writerErr, readerErr); err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	writeResult := make(chan error, 1)
	go func() {
		_, err := writer.Write(bytes.Repeat([]byte{1}, size))
		writeResult <- err
	}()
	for info, err := reader.Stat(); err == nil && info.ModTime().Equal(oldTime) && len(writeResult) == 0; {
		info, err = reader.Stat()
	}
	waitForWrites(reader)
	lastByte := make([]byte, 1)
	_, readErr := reader.ReadAt(lastByte, size-1)
	if err := cmp.Or(readErr, <-writeResult); err != nil || lastByte[0] != 1 {
		t.Errorf("the last byte is %d, expected 1: %v", lastByte[0], err)
	}
}

// The kernel grants no lease on a device, as it grants none on another user's file.
func TestFileWithoutAVisibleWriterMayBeInAWriteThatItsSizeAllows(t *testing.T) {
	file, err := os.Open("/dev/zero")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader := &fileReader{sourceFile: sourceFile{path: "scan.bin"}, source: &Source{}, file: file}
	digest := StatDigest{1}
	if early, late := reader.allowForWrite(digest, 256<<20, time.Minute), reader.allowForWrite(digest, 256<<20, 5*time.Minute); early != digest.getProvisional() || early == digest || late != digest {
		t.Errorf("the digest of 256 MiB is %x after 1 minute and %x after 5, expected a provisional one and then %x", early, late, digest)
	}
}

func TestProvisionalDigestSparesOnlyTheScansWithinTheWriteDuration(t *testing.T) {
	directory := t.TempDir()
	for size, expectedCount := range map[int64]int{1 << 30: 0, 0: 1} {
		path := filepath.Join(directory, "scan.bin")
		err := cmp.Or(os.WriteFile(path, nil, 0o666), os.Truncate(path, size))
		info, statErr := os.Lstat(path)
		if err := cmp.Or(err, statErr); err != nil {
			t.Fatal(err)
		}
		source := &Source{directory: directory, options: ReadOptions{SelectUnchanged: func(_ context.Context, digests map[string]StatDigest) error {
			maps.DeleteFunc(digests, func(_ string, digest StatDigest) bool { return digest != getStatDigest(info).getProvisional() })
			return nil
		}}}
		if files, err := source.omitUnchangedFiles(t.Context(), []sourceFile{{path: "scan.bin", key: "scan.bin"}}); err != nil || len(files) != expectedCount {
			t.Errorf("with %d bytes, the scan reads %d files, expected %d: %v", size, len(files), expectedCount, err)
		}
	}
}
