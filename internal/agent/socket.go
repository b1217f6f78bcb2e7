package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
)

// maxAddressLength is the longest path that the address of a Unix socket holds on every system.
const maxAddressLength = 103

// GetLockName returns the name of the store's lock that this user's agent holds.
func GetLockName() string { return "agent-" + strconv.Itoa(os.Geteuid()) }

// socketPath is the path of the agent's socket, in a directory that only its owner can enter.
type socketPath string

func getSocketPath(storeDirectory string) socketPath {
	return socketPath(filepath.Join(storeDirectory, GetLockName(), "socket"))
}

func (s socketPath) getDirectory() string { return filepath.Dir(string(s)) }

// useAddress calls use with an address of the socket. A long path gets a temporary symbolic link.
func (s socketPath) useAddress(use func(address string) error) error {
	if err := checkPrivateDirectory(s.getDirectory()); err != nil {
		return err
	}
	if len(s) <= maxAddressLength {
		return use(string(s))
	}
	temporaryDirectory, err := os.MkdirTemp("/tmp", "bkv-agent-") // $TMPDIR can be too long as well.
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	linkPath := filepath.Join(temporaryDirectory, "link")
	if err := os.Symlink(s.getDirectory(), linkPath); err != nil {
		return err
	}
	return use(filepath.Join(linkPath, filepath.Base(string(s))))
}

func (s socketPath) dialSocket(ctx context.Context) (socket net.Conn, err error) {
	err = s.useAddress(func(address string) error {
		socket, err = new(net.Dialer).DialContext(ctx, "unix", address)
		return err
	})
	return socket, err
}

// listenOnSocket replaces the socket that a killed agent may have left.
func (s socketPath) listenOnSocket() (listener *net.UnixListener, err error) {
	s.removeSocket()
	if err := os.Mkdir(s.getDirectory(), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("create the agent's socket: %w", err)
	}
	err = s.useAddress(func(address string) error {
		listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: address, Net: "unix"})
		return err
	})
	if err != nil {
		s.removeSocket()
		return nil, fmt.Errorf("create the agent's socket: %w", err)
	}
	listener.SetUnlinkOnClose(false) // The address may be a temporary one.
	return listener, nil
}

// removeSocket ignores errors, because a stale socket only refuses connections.
func (s socketPath) removeSocket() { _ = os.RemoveAll(s.getDirectory()) }
