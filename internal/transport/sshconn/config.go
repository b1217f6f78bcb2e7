package sshconn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"

	"github.com/kevinburke/ssh_config"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

const systemConfigPath = "/etc/ssh/ssh_config"

// hostConfig is a Target with ssh_config(5) and the transport options applied.
type hostConfig struct {
	user, hostName, port string
	hostKeyAddress       string // the HOST:PORT under which known_hosts lists the server
	knownHostsPaths      []string
	keyPaths             []string
	hasDefaultKeyPaths   bool
	identitiesOnly       bool
	agentSocketPath      string
	jumpHosts            string
}

// configFiles are parsed files in order of precedence, and the host alias to look up in them.
type configFiles struct {
	files []*ssh_config.Config
	alias string
}

func (c configFiles) getValues(key string) []string {
	var values []string
	for _, file := range c.files {
		fileValues, _ := file.GetAll(c.alias, key) // It fails only on a node type that the parser does not produce.
		values = append(values, fileValues...)
	}
	return values
}

func (c configFiles) getValue(key string) string {
	if values := c.getValues(key); len(values) > 0 {
		return values[0]
	}
	return ""
}

// loadConfigFile returns nil for a missing file. A file with directives that the parser lacks,
// such as "Match exec", is evaluated by OpenSSH.
func loadConfigFile(ctx context.Context, configPath string, target Target) (*ssh_config.Config, error) {
	text, err := os.ReadFile(configPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	file, parseErr := ssh_config.DecodeBytes(text)
	if parseErr == nil {
		return file, nil
	}
	arguments := []string{"-G", "-F", configPath}
	if target.User != "" {
		arguments = append(arguments, "-l", target.User)
	}
	if target.Port != "" {
		arguments = append(arguments, "-p", target.Port)
	}
	evaluated, err := exec.CommandContext(ctx, "ssh", append(arguments, "--", target.Host)...).Output()
	if err != nil {
		return nil, fmt.Errorf("%w; `ssh -G` failed too: %w", parseErr, err)
	}
	return ssh_config.Decode(bytes.NewReader(evaluated))
}

func resolveHostConfig(ctx context.Context, target Target, options transport.Options) (*hostConfig, error) {
	homeDirectory, _ := os.UserHomeDir() // A service may have no HOME.
	localUserName := ""
	if localUser, err := user.Current(); err == nil {
		localUserName = localUser.Username[strings.LastIndex(localUser.Username, `\`)+1:]
		homeDirectory = cmp.Or(homeDirectory, localUser.HomeDir)
	}
	files := configFiles{alias: target.Host}
	for _, configPath := range []string{filepath.Join(cmp.Or(homeDirectory, "/"), ".ssh", "config"), systemConfigPath} {
		file, err := loadConfigFile(ctx, configPath, target)
		if err != nil {
			return nil, failure.Errorf(transport.ErrRejected, "read %s: %w", configPath, err)
		}
		if file != nil {
			files.files = append(files.files, file)
		}
	}
	if command := files.getValue("ProxyCommand"); command != "" && command != "none" {
		return nil, failure.Errorf(transport.ErrRejected, "the ssh configuration of %q uses ProxyCommand, which is not supported; use ProxyJump", target.Host)
	}

	config := &hostConfig{
		user:           cmp.Or(target.User, files.getValue("User"), localUserName),
		hostName:       strings.ReplaceAll(cmp.Or(files.getValue("HostName"), target.Host), "%h", target.Host),
		port:           cmp.Or(target.Port, files.getValue("Port"), "22"),
		identitiesOnly: files.getValue("IdentitiesOnly") == "yes",
	}
	if jumpHosts := files.getValue("ProxyJump"); jumpHosts != "none" {
		config.jumpHosts = jumpHosts
	}
	config.hostKeyAddress = net.JoinHostPort(strings.ToLower(config.hostName), config.port)
	if alias := files.getValue("HostKeyAlias"); alias != "" {
		config.hostKeyAddress = net.JoinHostPort(alias, "22")
	}
	tokens := strings.NewReplacer("%%", "%", "%d", homeDirectory, "%h", config.hostName, "%n", target.Host,
		"%p", config.port, "%r", config.user, "%u", localUserName)
	expandPaths := func(paths ...string) []string {
		for pathIndex, text := range paths {
			if rest, isInHome := strings.CutPrefix(text, "~/"); isInHome {
				text = "%d/" + rest
			}
			paths[pathIndex] = tokens.Replace(os.ExpandEnv(text))
		}
		return paths
	}

	config.knownHostsPaths = expandPaths(strings.Fields(
		cmp.Or(files.getValue("UserKnownHostsFile"), "~/.ssh/known_hosts ~/.ssh/known_hosts2") + " " +
			cmp.Or(files.getValue("GlobalKnownHostsFile"), "/etc/ssh/ssh_known_hosts /etc/ssh/ssh_known_hosts2"))...)
	if options.KnownHostsPath != "" {
		config.knownHostsPaths = []string{options.KnownHostsPath}
	}
	config.keyPaths = expandPaths(files.getValues("IdentityFile")...)
	if options.SSHKeyPath != "" {
		config.keyPaths, config.identitiesOnly = []string{options.SSHKeyPath}, true
	} else if len(config.keyPaths) == 0 {
		config.keyPaths, config.hasDefaultKeyPaths = expandPaths("~/.ssh/id_ed25519", "~/.ssh/id_ecdsa", "~/.ssh/id_rsa"), true
	}
	switch agent := files.getValue("IdentityAgent"); agent {
	case "", "SSH_AUTH_SOCK":
		config.agentSocketPath = os.Getenv("SSH_AUTH_SOCK")
	case "none":
	default:
		config.agentSocketPath = expandPaths(agent)[0]
	}
	return config, nil
}
