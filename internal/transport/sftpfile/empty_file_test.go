package sftpfile

import (
	"io/fs"
	"testing"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest"
)

func TestPipelineCreatesAndDeletesAnEmptyFile(t *testing.T) {
	client := mustOpen(t, sshtest.MustStart(t, sshtest.Config{}).Endpoint, t.TempDir(), nil)
	creation := transport.Request{Operation: transport.OperationCreateFile, Path: "lock"}
	deletion := transport.Request{Operation: transport.OperationDeleteFile, Path: "lock"}
	replies, err := client.RunPipeline(t.Context(), []transport.Request{
		creation, creation, transport.NewStatRequest("lock"), deletion, deletion,
	})
	ExpectError(t, err, fs.ErrNotExist)
	if len(replies) != 4 || replies[2].Info.IsDir || replies[2].Info.Size != 0 {
		t.Errorf("RunPipeline returned %+v, expected 4 replies and an empty file", replies)
	}
}
