package sftpfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// The server blocks in the open of a FIFO between the append and its read, while a restore changes the path.
func TestRetainedHandleDoesNotHideARestore(t *testing.T) {
	endpoint := sshtest.MustStart(t, sshtest.Config{}).Endpoint
	for name, test := range map[string]struct {
		restore  func(store string) error
		expected transport.Reply
	}{
		"rename of the directory": {func(store string) error { return os.Rename(store, store+"-old") }, transport.Reply{IsAbsent: true}},
		"replace of the file": {func(store string) error {
			return errors.Join(os.Remove(filepath.Join(store, "file")), os.WriteFile(filepath.Join(store, "file"), []byte("old"), 0o600))
		}, transport.Reply{Data: []byte("old")}},
	} {
		directory := t.TempDir()
		store, fifoPaths := filepath.Join(directory, "store"), []string{filepath.Join(directory, "started"), filepath.Join(directory, "restored")}
		MustSucceed(t, errors.Join(os.Mkdir(store, 0o700), os.WriteFile(filepath.Join(store, "file"), []byte("old"), 0o600),
			syscall.Mkfifo(fifoPaths[0], 0o600), syscall.Mkfifo(fifoPaths[1], 0o600)))
		restored := make(chan error, 1)
		go func() {
			_, startErr := os.ReadFile(fifoPaths[0])
			restoreErr := test.restore(store)
			_, endErr := os.ReadFile(fifoPaths[1])
			restored <- errors.Join(startErr, restoreErr, endErr)
		}()
		checks := []transport.Request{transport.NewReadRequest("store/file", 0, 100), transport.NewStatRequest("store/file")}
		checks[0].IsOptional, checks[1].IsOptional = true, true
		replies, err := mustOpen(t, endpoint, directory, nil).RunPipeline(t.Context(), slices.Concat([]transport.Request{
			newExistingAppend("store/file", "new"), {Operation: transport.OperationCreateFile, Path: "started"}, {Operation: transport.OperationCreateFile, Path: "restored"},
		}, checks))
		MustSucceed(t, errors.Join(err, <-restored))
		if fmt.Sprint(replies[3]) != fmt.Sprint(test.expected) {
			t.Errorf("after the %s, the read returned %+v, expected %+v", name, replies[3], test.expected)
		}
	}
}
