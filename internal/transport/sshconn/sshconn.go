// Package sshconn opens SSH connections with OpenSSH's configuration, key and known_hosts files.
// It never prompts: it authenticates with public keys only, and always checks the host key.
package sshconn

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync/atomic"

	"golang.org/x/crypto/ssh"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/tcp"
)

// Target names a server. Host may be an alias from ~/.ssh/config, and User and Port may be empty.
type Target struct {
	User, Host, Port string
}

// NewTarget returns the target of a URL.
func NewTarget(location *url.URL) Target {
	return Target{User: location.User.Username(), Host: location.Hostname(), Port: location.Port()}
}

// String returns [USER@]HOST[:PORT].
func (t Target) String() string {
	text := t.Host
	if t.Port != "" {
		text = net.JoinHostPort(t.Host, t.Port)
	}
	return strings.TrimPrefix(t.User+"@"+text, "@")
}

// Dial connects and authenticates. The connection stays open until ctx is done, and the caller must
// cancel ctx even after an error. onReceive is called whenever bytes or a reset arrive from a server
// that has started the handshake. A wrong key or host key is transport.ErrRejected.
// A rejected login fails again without a connection until a delay has passed; see loginBackoff.
func (r *Route) Dial(ctx context.Context, onReceive func()) (ssh.Conn, error) {
	return r.server.dialHost(ctx, onReceive)
}

func (h *hop) dialHost(ctx context.Context, onReceive func()) (*ssh.Client, error) {
	clientConfig := &ssh.ClientConfig{User: h.config.user, Auth: []ssh.AuthMethod{ssh.PublicKeys(h.signers...)}}
	if err := configureHostKeys(ctx, clientConfig, h.config); err != nil {
		return nil, err
	}
	if err := rejectedLogins.checkLogin(h.login); err != nil {
		return nil, err
	}
	socket, err := h.openSocket(ctx, onReceive)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	observed := &observedSocket{Conn: socket, onReceive: onReceive}
	connection, channels, requests, err := ssh.NewClientConn(observed, h.login.address, clientConfig)
	if err != nil {
		err = classifyHandshakeError(err, h.config, len(h.signers), observed.hasVersion.Load())
	}
	rejectedLogins.recordResult(h.login, err)
	if err != nil {
		return nil, err
	}
	return ssh.NewClient(connection, channels, requests), nil
}

func (h *hop) openSocket(ctx context.Context, onReceive func()) (net.Conn, error) {
	address := h.login.address
	if h.jumpHost == nil {
		return tcp.Dial(ctx, address)
	}
	jumpClient, err := h.jumpHost.dialHost(ctx, onReceive)
	if err != nil {
		return nil, fmt.Errorf("jump host %s: %w", h.jumpHostName, err)
	}
	socket, err := jumpClient.DialContext(ctx, "tcp", address)
	if refusal := new(ssh.OpenChannelError); errors.As(err, &refusal) {
		return nil, failure.Errorf(transport.ErrNoConnection, "jump host %s cannot connect to %s: %w",
			h.jumpHostName, address, err)
	}
	return socket, err
}

// classifyHandshakeError leaves a closed connection transient: sshd sheds load that way (MaxStartups).
func classifyHandshakeError(err error, config *hostConfig, keyCount int, hasVersion bool) error {
	var negotiationError *ssh.AlgorithmNegotiationError
	// Package ssh has no error values for these two cases.
	message := err.Error()
	switch {
	case errors.Is(err, transport.ErrRejected):
		return err
	case !hasVersion && tcp.IsReset(err):
		return fmt.Errorf("the server closed the connection before the SSH handshake (%w); sshd probably blocks this "+
			"address after rejected logins from it (PerSourcePenalties), or has too many logins (MaxStartups)", err)
	case errors.As(err, &negotiationError):
		return failure.Errorf(transport.ErrRejected, "%w", err)
	case strings.Contains(message, "unable to authenticate"), strings.Contains(message, "Too many authentication failures"):
		return failure.Errorf(transport.ErrRejected, "the server accepted none of %d SSH keys for user %q; "+
			"add the public key to that user's authorized_keys, or set BKV_SSH_KEY", keyCount, config.user)
	}
	return err
}

// observedSocket reports each sign that the server is serving this client. A server that closes the
// connection before it sends its version is not: it may block the client's address for minutes.
type observedSocket struct {
	net.Conn
	onReceive  func()
	preamble   []byte // the bytes before the version, whose length package ssh limits
	hasVersion atomic.Bool
}

func (s *observedSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	if !s.hasVersion.Load() {
		s.preamble = append(s.preamble, buffer[:byteCount]...)
		s.hasVersion.Store(bytes.Contains(s.preamble, []byte("SSH-")))
	}
	if s.hasVersion.Load() && (byteCount > 0 || tcp.IsReset(err)) {
		s.onReceive()
	}
	return byteCount, err
}
