package local

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/transporttest"
)

func TestNetworkFileSystemTypes(t *testing.T) {
	// The numbers are from statfs(2); the last two are ext4 and tmpfs.
	for magicNumber, expected := range map[uint32]string{0x6969: "NFS", 0xff534d42: "SMB", 0xfe534d42: "SMB", 0xef53: "", 0x01021994: ""} {
		if actual := getNetworkTypeName(magicNumber); actual != expected {
			t.Errorf("type %#x is %q, expected %q", magicNumber, actual, expected)
		}
	}
}

func TestFullDiskIsErrNoSpace(t *testing.T) {
	for _, errno := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		transporttest.ExpectError(t, classifyError("append", "file", &fs.PathError{Op: "write", Err: errno}), transport.ErrNoSpace)
	}
}

func TestFIFOIsRejectedWithoutBlocking(t *testing.T) {
	root := t.TempDir()
	transporttest.MustSucceed(t, syscall.Mkfifo(filepath.Join(root, "fifo"), 0o666))
	storage := New(root, transport.Options{})
	_, err := storage.Read(t.Context(), "fifo", 0, 1)
	transporttest.ExpectError(t, err, transport.ErrRejected)
	transporttest.ExpectError(t, storage.Append(t.Context(), "fifo", nil), transport.ErrRejected)
}
