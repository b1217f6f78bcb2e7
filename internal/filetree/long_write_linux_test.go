package filetree

import (
	"bytes"
	"cmp"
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
	if isEarly, isLate := reader.mayBeInWrite(256<<20, time.Minute), reader.mayBeInWrite(256<<20, 5*time.Minute); !isEarly || isLate {
		t.Errorf("mayBeInWrite of 256 MiB is %v after 1 minute and %v after 5, expected true and false", isEarly, isLate)
	}
}
