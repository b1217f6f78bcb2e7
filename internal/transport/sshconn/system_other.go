//go:build !windows

package sshconn

import (
	"context"
	"net"
)

// defaultAgentPath is empty, because only SSH_AUTH_SOCK names an agent.
const defaultAgentPath = ""

func getSystemConfigPath() string { return "/etc/ssh/ssh_config" }

func dialAgent(ctx context.Context, socketPath string) (agentConnection, error) {
	return new(net.Dialer).DialContext(ctx, "unix", socketPath)
}
