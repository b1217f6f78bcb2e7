package bkv

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
)

// RemoteGCOptions configures CollectRemoteGarbage.
type RemoteGCOptions struct {
	Remote string
	// DryRun only counts the bytes.
	DryRun bool
	// OlderThan keeps the uploads that were written more recently, such as those of pushes in progress.
	OlderThan time.Duration
}

// CollectRemoteGarbage deletes the uploads that were never saved, and returns their bytes on all servers. It needs every server
// in service. It never removes a saved object: a push whose upload it deletes sends that again.
func (r *Repository) CollectRemoteGarbage(ctx context.Context, options RemoteGCOptions) (freedBytes int64, err error) {
	if options.OlderThan < 0 {
		return 0, failure.Errorf(ErrInvalid, "OlderThan is %s; it must not be negative", options.OlderThan)
	}
	err = r.administer(ctx, options.Remote, func(ctx context.Context, remote backend.Administrator) (err error) {
		freedBytes, err = remote.CollectGarbage(ctx, backend.CollectRequest{IsDryRun: options.DryRun, MinAge: options.OlderThan})
		return err
	})
	return freedBytes, err
}

// ConfigureRemote returns the settings that a remote stores for all of its clients. Unless value is empty, it first sets the one with name.
func (r *Repository) ConfigureRemote(ctx context.Context, remoteName, name, value string) (settings map[string]string, err error) {
	err = r.administer(ctx, remoteName, func(ctx context.Context, remote backend.Administrator) (err error) {
		settings, err = remote.Configure(ctx, name, value)
		return err
	})
	return settings, err
}

func (r *Repository) administer(ctx context.Context, remoteName string, run func(context.Context, backend.Administrator) error) error {
	return r.runSession(ctx, remoteName, agent.Background, func(ctx context.Context, session backend.Session) error {
		if remote, isSupported := session.(backend.Administrator); isSupported {
			return run(ctx, remote)
		}
		// The clone learns of another format from a request.
		if _, err := session.ListRefs(ctx, backend.Patterns{backend.BranchPrefix + "main"}); err != nil {
			return err
		}
		return failure.Errorf(ErrInvalid, "this command needs a remote of format 3")
	})
}
