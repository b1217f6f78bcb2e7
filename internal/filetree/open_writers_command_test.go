//go:build unix

package filetree

import (
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"
)

func TestLsofFindsOnlyCurrentWriters(t *testing.T) {
	if _, err := exec.LookPath("lsof"); err != nil {
		t.Skip(err)
	}
	lister := openFileLister{[]string{"lsof", "-nPw", "-F", "fai", "-a", "-p", strconv.Itoa(os.Getpid())}, lsofWriterPattern}
	for _, flags := range []int{os.O_RDONLY, os.O_WRONLY | os.O_APPEND, os.O_RDWR} {
		file, err := os.OpenFile(filepath.Join(t.TempDir(), "-run 1.csv"), flags|os.O_CREATE, 0o666)
		mustSucceed(t, err)
		info, err := file.Stat()
		mustSucceed(t, err)
		list := lister.listWriters()
		if hasWriter := list(file, info, ""); hasWriter != (flags != os.O_RDONLY) {
			t.Errorf("open with flags %#x: hasWriter is %t", flags, hasWriter)
		}
		if mustSucceed(t, file.Close()); list(file, info, "") {
			t.Errorf("open with flags %#x: the closed file still has a writer", flags)
		}
	}
}

// The lines follow the columns that the manuals of FreeBSD and OpenBSD describe.
func TestFstatOutputGivesTheWrittenInodes(t *testing.T) {
	const output = `USER     CMD          PID   FD MOUNT      INUM MODE         SZ|DV R/W
lab      logger       811   wd /             2 drwxr-xr-x    1024  r
lab      logger       811    0 /dev         93 crw--w----   pts/0 rw
lab      logger       811    3 /data        11 -rw-r--r--      18  w
lab      my logger    812    4 /data        12 -rw-------   40960 rw  run.csv
lab      viewer       813    3 /data        13 -rw-rw-rw-      18  r
lab      viewer       813    4* local stream fffff80003a1b000
USER     CMD          PID   FD MOUNT        INUM  MODE         R/W    SZ|DV
lab      logger     90811    3 /data          21  -rw-r--r--    we       18
lab      logger     90811    4 /data          22* -rw-r--r--    rw        0
lab      viewer     90813    3 /data          23  -rw-r--r--    re       18
`
	inodes := slices.Sorted(maps.Keys(openFileLister{[]string{"echo", output}, fstatWriterPattern}.listWrittenInodes()))
	if expected := []uint64{11, 12, 21, 22}; !slices.Equal(inodes, expected) {
		t.Errorf("the written inodes are %v, expected %v", inodes, expected)
	}
}

func TestWriterListIsRenewedForAFileThatChangedWhileItWasMade(t *testing.T) {
	var finder writerFinder
	var modificationTime time.Time
	listCount := 0
	listWriters := func() writerList {
		listCount++
		time.Sleep(time.Millisecond)
		modificationTime = time.Now()
		time.Sleep(time.Millisecond)
		return func(*os.File, fs.FileInfo, string) bool { return false }
	}
	finder.getList(modificationTime, listWriters)
	if finder.getList(modificationTime, listWriters); listCount != 2 {
		t.Errorf("made %d lists, expected 2", listCount)
	}
}
