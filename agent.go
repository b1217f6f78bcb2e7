package bkv

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/vfs"
)

// AgentOptions configures RunAgent. The zero value is ready for use.
type AgentOptions struct {
	// OnConnection, if not nil, is called concurrently with the result of the first login to each server,
	// and whenever logins to it start or stop failing. server is [USER@]HOST[:PORT].
	OnConnection func(server string, err error)
	// OnReady, if not nil, is called once, when each server's first login has succeeded or failed.
	OnReady func()
}

// RunAgent keeps a connection open to each SFTP server of the repository's remotes until ctx is done. This
// user's other processes then use the connections instead of logging in, if they have the same credentials.
// RunAgent fails only at the start: with ErrInvalid if the repository already has an agent, or on Windows.
func (r *Repository) RunAgent(ctx context.Context, options AgentOptions) error {
	unlock, err := r.store.TryLock(agent.GetLockName())
	if errors.Is(err, vfs.ErrLocked) {
		return failure.Errorf(ErrInvalid, "`bkv agent` or `bkv sync --watch` is already running in %s", r.directory)
	} else if err != nil {
		return err
	}
	defer unlock()
	config := agent.Config{ListURLs: r.remotes.listServerURLs, OnConnection: options.OnConnection, OnReady: options.OnReady}
	if config.OnConnection == nil {
		config.OnConnection = func(string, error) {}
	}
	if config.OnReady == nil {
		config.OnReady = func() {}
	}
	return r.remotes.connections.RunAgent(ctx, config)
}

func (r *remoteAccess) listServerURLs() (urls []string, _ error) {
	remotes, err := r.listRemotes()
	for _, target := range remotes {
		urls = append(urls, target.URLs...)
	}
	return urls, err
}
