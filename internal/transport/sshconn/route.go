package sshconn

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/cuvela/bkv/internal/transport"
)

// maxJumpCount bounds a ProxyJump chain, which could be a cycle.
const maxJumpCount = 8

// Route is a target and its jump hosts, with the configuration and the keys for each.
type Route struct {
	server      *hop
	closeAgents context.CancelFunc
}

// hop is one host of a Route.
type hop struct {
	config *hostConfig
	keys   *keySet
	login  login
	// jumpHost is nil if the host is reached directly.
	jumpHost     *hop
	jumpHostName string
}

// ResolveRoute evaluates the configuration and loads the keys, without contacting a server. A wrong
// configuration or a missing key is transport.ErrRejected. The caller must close the Route.
func ResolveRoute(ctx context.Context, target Target, options transport.Options) (*Route, error) {
	lifetime, closeAgents := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, closeAgents)()
	server, err := resolveHop(lifetime, target, options, "", 0)
	if err != nil {
		closeAgents()
		return nil, err
	}
	return &Route{server: server, closeAgents: closeAgents}, nil
}

// resolveHop resolves a target that is reached through jumpHosts or, if that is empty, as the
// configuration says. jumpCount is the number of hops after it.
func resolveHop(
	ctx context.Context, target Target, options transport.Options, jumpHosts string, jumpCount int,
) (*hop, error) {
	config, err := resolveHostConfig(ctx, target, options)
	if err != nil {
		return nil, err
	}
	if jumpHosts != "" {
		config.jumpHosts = jumpHosts
	}
	keys, err := loadKeys(ctx, config)
	if err != nil {
		return nil, err
	}
	address := net.JoinHostPort(config.hostName, config.port)
	h := &hop{config: config, keys: keys, login: newLogin(config, address, keys.signers)}
	if config.jumpHosts == "" {
		return h, nil
	}
	separatorIndex := strings.LastIndex(config.jumpHosts, ",")
	location, err := url.Parse("ssh://" + strings.TrimPrefix(config.jumpHosts[separatorIndex+1:], "ssh://"))
	if err != nil || jumpCount >= maxJumpCount {
		return nil, newRejection("ProxyJump %q is malformed, or has more than %d hops", config.jumpHosts, maxJumpCount)
	}
	h.jumpHostName = location.Host
	earlierHosts := config.jumpHosts[:max(0, separatorIndex)]
	if h.jumpHost, err = resolveHop(ctx, NewTarget(location), options, earlierHosts, jumpCount+1); err != nil {
		return nil, fmt.Errorf("jump host %s: %w", location.Host, err)
	}
	return h, nil
}

// GetIdentity returns a digest of everything that decides the result of Dial: for each hop, the user,
// the address, the offered keys and certificates, and the known and revoked host keys.
func (r *Route) GetIdentity() string {
	digest := sha256.New()
	for h := r.server; h != nil; h = h.jumpHost {
		fmt.Fprintf(digest, "%q %q %x\n", h.login.user, h.login.address, h.login.credentials)
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// Close disconnects from ssh-agent. It does not affect a connection that Dial has returned.
func (r *Route) Close() { r.closeAgents() }
