package dial

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// The filter stands for a file system that ignores O_APPEND. A clone that has written before runs no Probe.
func TestKnownIssueAppendOverwritesBehindOpenSSH(t *testing.T) {
	const serverPath = "/usr/lib/openssh/sftp-server"
	if _, err := os.Stat(serverPath); err != nil {
		t.Skip(err)
	}
	executable, err := os.Executable()
	MustSucceed(t, err)
	server, directory := sshtest.MustStart(t, sshtest.Config{Subsystem: executable + " " + overwriteArgument + " | " + serverPath}), t.TempDir()
	ExpectError(t, probeLocation(t, server.GetURL(directory), server.GetOptions()), transport.ErrRejected, "would lose data")
	MustSucceed(t, os.WriteFile(filepath.Join(directory, "file"), []byte("saved"), 0o666))
	appendErr := mustOpen(t, server.GetURL(directory), server.GetOptions()).Append(t.Context(), "file", []byte("new"))
	data, err := os.ReadFile(filepath.Join(directory, "file"))
	if MustSucceed(t, err); string(data) != "saved" {
		err = fmt.Errorf("the append returned %v, and has overwritten the file to %q", appendErr, data) //nolint:errorlint // appendErr is nil
	}
	knownissue.ExpectFailure(t, "N22", "has overwritten", err)
}
