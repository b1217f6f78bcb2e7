package sshconn

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	defaultPort             = "22"
	defaultUserKnownHosts   = "~/.ssh/known_hosts ~/.ssh/known_hosts2"
	defaultGlobalKnownHosts = "/etc/ssh/ssh_known_hosts /etc/ssh/ssh_known_hosts2"
)

// hostConfig is a Target with ssh_config(5) and the transport options applied.
type hostConfig struct {
	user, hostName, port string
	hostKeyAddress       string // the HOST:PORT under which known_hosts lists the server
	knownHostsPaths      []string
	revokedKeysPaths     []string
	keyPaths             []string
	certificatePaths     []string
	identitiesOnly       bool
	agentSocketPath      string
	jumpHosts            string
}

// newRejection returns a transport.ErrRejected. It wraps no cause, because callers would take the
// fs.ErrNotExist of a local file for the server's answer.
func newRejection(format string, arguments ...any) error {
	return failure.Errorf(transport.ErrRejected, "%s", fmt.Sprintf(format, arguments...))
}

func resolveHostConfig(ctx context.Context, target Target, options transport.Options) (*hostConfig, error) {
	account := getLocalAccount()
	values, err := loadSettings(ctx, target, account)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), newRejection("evaluate the ssh configuration: %v", err))
	}
	if values.getValue("proxycommand") != "" {
		return nil, newRejection("the ssh configuration of %q uses ProxyCommand, which is not supported; use ProxyJump",
			target.Host)
	}
	config := &hostConfig{
		user:           cmp.Or(values.getValue("user"), target.User, account.name),
		hostName:       cmp.Or(values.getValue("hostname"), target.Host),
		port:           cmp.Or(values.getValue("port"), target.Port, defaultPort),
		identitiesOnly: values.getValue("identitiesonly") == "yes",
		jumpHosts:      values.getValue("proxyjump"),
	}
	config.hostKeyAddress = net.JoinHostPort(strings.ToLower(config.hostName), config.port)
	if alias := values.getValue("hostkeyalias"); alias != "" {
		config.hostKeyAddress = net.JoinHostPort(alias, defaultPort)
	}
	expansions := newTokens(config, account, target.Host, values)
	config.jumpHosts = expansions.expandJumpHosts(config.jumpHosts)
	config.setPaths(values, expansions)
	if options.KnownHostsPath != "" {
		config.knownHostsPaths = []string{options.KnownHostsPath}
	}
	if options.SSHKeyPath != "" {
		config.keyPaths = []string{options.SSHKeyPath}
		config.identitiesOnly = true
	}
	return config, nil
}

// setPaths sets the file paths. `ssh -G` leaves ~, variables and tokens in some of them unexpanded.
func (c *hostConfig) setPaths(values settings, expansions tokens) {
	expandPaths := func(paths ...string) (expanded []string) {
		for _, text := range paths {
			if text != "none" {
				expanded = append(expanded, expansions.expandPath(text))
			}
		}
		return expanded
	}
	userPaths := splitPaths(cmp.Or(values.getValue("userknownhostsfile"), defaultUserKnownHosts))
	globalPaths := splitPaths(cmp.Or(values.getValue("globalknownhostsfile"), defaultGlobalKnownHosts))
	c.knownHostsPaths = expandPaths(append(userPaths, globalPaths...)...)
	c.revokedKeysPaths = expandPaths(splitPaths(values.getValue("revokedhostkeys"))...)
	c.certificatePaths = expandPaths(values["certificatefile"]...)
	c.keyPaths = expandPaths(values["identityfile"]...)
	if values == nil {
		c.keyPaths = expandPaths("~/.ssh/id_ed25519", "~/.ssh/id_ecdsa", "~/.ssh/id_rsa")
	}
	switch agent := values.getValue("identityagent"); agent {
	case "", "SSH_AUTH_SOCK":
		c.agentSocketPath = cmp.Or(os.Getenv("SSH_AUTH_SOCK"), defaultAgentPath)
	case "none":
	default:
		c.agentSocketPath = expandPaths(agent)[0]
	}
}

// splitPaths splits a list that `ssh -G` has joined with spaces and without quotes. A space separates
// two paths only if an absolute path follows it.
func splitPaths(list string) (paths []string) {
	if list == "" {
		return nil
	}
	for word := range strings.SplitSeq(list, " ") {
		if len(paths) == 0 || filepath.IsAbs(word) || strings.HasPrefix(word, "/") || strings.HasPrefix(word, "~/") {
			paths = append(paths, word)
		} else {
			paths[len(paths)-1] += " " + word
		}
	}
	return paths
}
