// Package sshconn opens SSH connections with OpenSSH's configuration, key and known_hosts files.
// It never prompts: it authenticates with public keys only, and always checks the host key.
package sshconn

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"strings"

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

// keyExchanges are the defaults of package ssh, except that P-256 precedes X25519, which costs sshd more CPU time.
var keyExchanges = []string{
	ssh.KeyExchangeMLKEM768X25519, ssh.KeyExchangeECDHP256, ssh.KeyExchangeCurve25519, ssh.KeyExchangeECDHP384,
	ssh.KeyExchangeECDHP521, ssh.KeyExchangeDH14SHA256, ssh.InsecureKeyExchangeDH14SHA1,
}

// Dial connects and authenticates. The connection stays open until ctx is done, and the caller must
// cancel ctx even after an error. onSignal is called concurrently until then. A wrong key or host key is
// transport.ErrRejected. A rejected login fails again without a connection until a delay has passed; see loginBackoff.
func (r *Route) Dial(ctx context.Context, onSignal func(transport.Signal)) (*Connection, error) {
	for {
		c := &Connection{onSignal: onSignal, waitStarted: make(chan struct{}, 1)}
		c.SetWaiting(true)
		client, err := r.server.dialHost(ctx, c)
		if err == nil {
			c.Conn = client
			c.isLoggedIn.Store(true)
			return c, nil
		} else if !c.isIgnored.Load() || ctx.Err() != nil {
			return nil, err
		}
		// TCP would repeat the first segment at doubling intervals, and so rarely find room in the queue.
		onSignal(transport.SignalQueueFull)
	}
}

// dialHost logs in. If the server's limit on attempts leaves keys untried, it offers those on one more connection.
func (h *hop) dialHost(ctx context.Context, c *Connection) (*ssh.Client, error) {
	offer := &keyOffer{keySet: h.keys}
	clientConfig := &ssh.ClientConfig{User: h.config.user, AuthCallback: offer.selectNextKey}
	clientConfig.KeyExchanges = keyExchanges
	if err := configureHostKeys(ctx, clientConfig, h.config); err != nil {
		return nil, err
	}
	if err := rejectedLogins.checkLogin(h.login); err != nil {
		return nil, err
	}
	for ; ; offer.prefersAgent = true {
		socket, err := h.openSocket(ctx, c)
		if err != nil {
			return nil, err
		}
		observed := &observedSocket{Conn: socket, connection: c}
		connection, channels, requests, err := ssh.NewClientConn(observed, h.login.address, clientConfig)
		observed.isLoggedIn.Store(true)
		if isAttemptLimitError(err) && !offer.prefersAgent && offer.findNextSigner() != nil {
			continue
		}
		if err != nil {
			err = classifyHandshakeError(err, h.config, len(offer.offered), observed.hasVersion.Load())
		}
		rejectedLogins.recordResult(h.login, err)
		if err != nil {
			return nil, err
		}
		return ssh.NewClient(connection, channels, requests), nil
	}
}

func (h *hop) openSocket(ctx context.Context, c *Connection) (net.Conn, error) {
	address := h.login.address
	if h.jumpHost == nil {
		return c.openSocket(ctx, h.config.hostName, h.config.port)
	}
	jumpClient, err := h.jumpHost.dialHost(ctx, c)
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
	case strings.Contains(message, "agent: failed to sign challenge"):
		return newRejection("ssh-agent refused to sign with a key that the server accepts for user %q; "+
			"confirm the use of that key, or set BKV_SSH_KEY", config.user)
	case strings.Contains(message, "unable to authenticate"), isAttemptLimitError(err):
		err = failure.Errorf(fs.ErrPermission, "the server accepted none of %d SSH keys for user %q; "+
			"add the public key to that user's authorized_keys, or set BKV_SSH_KEY", keyCount, config.user)
		return failure.Errorf(transport.ErrRejected, "%w", err)
	}
	return err
}
