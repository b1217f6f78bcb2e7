// Package legacy implements package backend for formats 1 and 2. It is the only package outside that protocol which imports
// the protocol's packages: remote, mirror, push, fetch, mergequeue, repair, verify and their helpers.
package legacy

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// Protocol is the backend.Protocol of formats 1 and 2. A Config.Local, if set, must have a *lazy.Store as its Reader.
type Protocol struct{}

var _ backend.Protocol = Protocol{}

// Session implements backend.Session.
type Session struct {
	// Servers is the session of the protocol's own packages.
	Servers *mirror.Session

	config backend.Config
	// store is nil in a session without a repository.
	store *lazy.Store
	// lastRepair describes the last call of Repair, for AdoptRepair.
	lastRepair repairOutcome
}

// Open implements backend.Protocol.
func (Protocol) Open(config backend.Config) (backend.Session, error) {
	var files mirror.Files = config.Files
	if files != nil && !config.IsExclusive {
		files = mirror.ReadOnlyFiles{Files: files}
	}
	servers, err := mirror.Open(mirror.Config{
		URLs: config.URLs, Environment: config.Environment, Files: files, Name: config.Name,
		AllowPartial: config.AllowPartial, Local: convertLocal(config.Local),
	})
	if err != nil {
		return nil, err
	}
	servers.Replicate = config.RunStep
	objects, _ := config.Local.Reader.(*lazy.Store)
	return &Session{Servers: servers, config: config, store: objects}, nil
}

func convertLocal(local backend.Local) remote.Local {
	return remote.Local{Store: local.Store, Graph: local.Graph, Reader: local.Reader, IsLazy: local.IsLazy}
}

// Create implements backend.Session.
func (s *Session) Create(ctx context.Context, version int) error {
	return s.Servers.Create(ctx, version)
}

// GetURLs implements backend.Session.
func (s *Session) GetURLs() []string { return s.config.URLs }

// IsEveryServerUsable implements backend.Session.
func (s *Session) IsEveryServerUsable() bool { return s.Servers.IsEveryServerUsable() }

// CheckReadComplete implements backend.Session.
func (s *Session) CheckReadComplete() error { return s.Servers.CheckReadComplete() }

// GetCounters implements backend.Session.
func (s *Session) GetCounters() backend.Counters { return s.Servers.GetCounters() }

// Close implements backend.Session.
func (s *Session) Close() { s.Servers.Close() }

// NewDownloader implements backend.ObjectSource.
func (s *Session) NewDownloader(cache backend.Cache) backend.Downloader {
	return formatCheckingDownloader{fetch.NewDownloader(s.Servers, cache), s.Servers}
}

// formatCheckingDownloader reads the format file once a download has failed. A download reads none, so the remote could also have another format,
// or have been upgraded.
type formatCheckingDownloader struct {
	*fetch.Downloader
	servers *mirror.Session
}

func (d formatCheckingDownloader) Prefetch(ctx context.Context, hashes []object.Hash) error {
	err := d.Downloader.Prefetch(ctx, hashes)
	for _, m := range d.servers.Members {
		// Another request to a silent server would double the wait of an outage.
		if err == nil || !errors.Is(err, object.ErrMissing) && !m.Client.GetTiming().HasReplied() {
			continue
		}
		_, formatErr := m.ReadFormat(ctx)
		if other, isOther := errors.AsType[*backend.FormatError](formatErr); isOther {
			return other
		}
	}
	return err
}

// CompleteHistory implements backend.ObjectSource.
func (s *Session) CompleteHistory(ctx context.Context, commits []object.Hash) error {
	return fetch.CompleteHistory(ctx, s.Servers, commits)
}

// NewCommitLocator implements backend.ObjectSource. A session that is not exclusive must serve nothing else.
func (s *Session) NewCommitLocator() backend.CommitLocator {
	if s.config.IsExclusive {
		return fetch.NewCommitLocator(s.Servers.ForkReader())
	}
	return fetch.NewCommitLocator(s.Servers)
}
