//go:build unix

package agent

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestConformanceThroughTheAgent(t *testing.T) {
	t.Parallel()
	RunSuite(t, func(t *testing.T, onReceive func(int)) transport.Transport {
		f := newFixture(t)
		f.url += "/remote"
		f.startAgent()
		f.withdrawKey() // Only the agent's connection works.
		options := f.proxy.GetOptions()
		options.OnReceive = onReceive
		return f.openTransport(f.newPool(options), Foreground)
	})
}

// encodeRequest returns an SFTP request whose only field is the string argument.
func encodeRequest(packetType, id byte, argument string) []byte {
	packet := binary.BigEndian.AppendUint32(nil, uint32(9+len(argument)))
	packet = binary.BigEndian.AppendUint32(append(packet, packetType, 0, 0, 0, id), uint32(len(argument)))
	return append(packet, argument...)
}

func getOnlyKey(pool *Pool) poolKey {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return pool.connections[0].key
}

func TestCommandThatEndsAtAnyByteDoesNotAffectTheNext(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	agent, _ := f.startAgent()
	key := getOnlyKey(agent)
	const typeOpendir, typeClose = 11, 4
	requests := slices.Concat(encodeRequest(typeOpendir, 0, "/"), encodeRequest(typeClose, 1, "\x00\x00\x00\x00"))
	for length := range len(requests) + 1 {
		ctx, endCommand := context.WithCancel(t.Context())
		channel, err := f.newPool(f.proxy.GetOptions()).borrowChannel(ctx, key, func(transport.Signal) {})
		MustSucceed(t, err)
		_, err = channel.Write(requests[:length])
		MustSucceed(t, err)
		endCommand()
		if err := f.runCommand(); err != nil {
			t.Fatalf("after a command that sent %d of %d bytes: %v", length, len(requests), err)
		}
	}
}

func TestCommandNeverUsesTheCredentialsOfTheAgent(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startAgent()
	otherKeyPath, absentPath := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "absent")
	_, err := sshtest.WriteKey(otherKeyPath)
	MustSucceed(t, err)
	for expected, options := range map[string]transport.Options{
		"accepted none":     {SSHKeyPath: otherKeyPath, KnownHostsPath: f.proxy.KnownHostsPath},
		"no usable SSH key": {SSHKeyPath: absentPath, KnownHostsPath: f.proxy.KnownHostsPath},
		"unknown host key":  {SSHKeyPath: f.proxy.KeyPath, KnownHostsPath: absentPath},
	} {
		ExpectError(t, f.runOperation(f.newPool(options), Foreground), transport.ErrRejected, expected)
	}
	MustSucceed(t, f.runCommand())
	MustSucceed(t, os.Rename(otherKeyPath, f.proxy.KeyPath))
	err = f.runCommand()
	ExpectError(t, err, transport.ErrRejected, "accepted none")
	if !errors.Is(err, os.ErrPermission) {
		t.Errorf("error %q does not match os.ErrPermission", err)
	}
}

func TestSocketIsUsedOnlyWhileItIsPrivate(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	directory := getSocketPath(f.storeDirectory).getDirectory()
	MustSucceed(t, os.Mkdir(directory, 0o755))
	MustSucceed(t, os.WriteFile(filepath.Join(directory, "socket"), nil, 0o666))
	f.startAgent()
	MustSucceed(t, f.runCommand())
	f.expectLoginCount(1)
	MustSucceed(t, os.Chmod(directory, 0o710))
	MustSucceed(t, f.runCommand())
	f.expectLoginCount(2)
}

func TestAgentRefusesAnotherProtocolVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	agent, _ := f.startAgent()
	socket, err := agent.socket.dialSocket(t.Context())
	MustSucceed(t, err)
	defer socket.Close()
	MustSucceed(t, writeMessage(socket, leaseRequest{Version: protocolVersion + 1, Key: getOnlyKey(agent)}))
	if reply, err := io.ReadAll(socket); len(reply) > 0 || err != nil {
		t.Errorf("the agent replied %q, %v; expected it to close the socket", reply, err)
	}
}

func TestCommandLogsInItselfIfTheAgentIsUnusable(t *testing.T) {
	t.Parallel()
	for name, behavior := range map[string]struct {
		reply       string
		closesAfter bool
	}{
		"no reply":           {},
		"refusal":            {closesAfter: true},
		"another version":    {reply: "\x03"},
		"exit after a reply": {reply: "\x02\x00\x00", closesAfter: true},
		"oversized frame":    {reply: "\x02\xff\xff\xff\xff"},
		"malformed features": {reply: "\x02\x00\x00\x00\x01{"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.limits.agentTimeout = 100 * time.Millisecond
			listener, err := getSocketPath(f.storeDirectory).listenOnSocket()
			MustSucceed(t, err)
			defer listener.Close()
			var accepted atomic.Pointer[net.UnixConn]
			go func() {
				if socket, err := listener.AcceptUnix(); err == nil {
					_, _ = io.WriteString(socket, behavior.reply) // The command may have timed out.
					if behavior.closesAfter {
						socket.Close()
					}
					accepted.Store(socket)
				}
			}()
			MustSucceed(t, f.runCommand())
			f.waitUntil("the command has tried the socket", func() bool { return accepted.Load() != nil })
			accepted.Load().Close()
		})
	}
}
