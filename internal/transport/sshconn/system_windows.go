package sshconn

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/windows"
)

const (
	namedPipePrefix = `\\.\pipe\`
	// defaultAgentPath is where the ssh-agent service of Windows listens.
	defaultAgentPath = namedPipePrefix + "openssh-ssh-agent"
)

func getSystemConfigPath() string {
	return filepath.Join(os.Getenv("ProgramData"), "ssh", "ssh_config")
}

func dialAgent(ctx context.Context, socketPath string) (agentConnection, error) {
	if pipePath := filepath.FromSlash(socketPath); strings.HasPrefix(pipePath, namedPipePrefix) {
		// Only an overlapped handle supports deadlines.
		return os.OpenFile(pipePath, os.O_RDWR|windows.O_FILE_FLAG_OVERLAPPED, 0)
	}
	return new(net.Dialer).DialContext(ctx, "unix", socketPath)
}
