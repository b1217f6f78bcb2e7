package bkv

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/protocol"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tracking"
	"github.com/cuvela/bkv/internal/transport/dial"
	"github.com/cuvela/bkv/internal/upgrade"
)

// DefaultRemote is the name that Clone gives its remote.
const DefaultRemote = "origin"

const (
	configMetadata = "remotes"
	configLock     = "config"
	// remoteListLock is held to add a remote, or to hold the lock of every remote.
	remoteListLock = "remote-list"
)

// Remote is a named server, or mirrored pair of servers.
type Remote struct {
	Name string   `json:"name"`
	URLs []string `json:"urls"`
	// Branches, if not empty, are the names and globs that a plain fetch is limited to.
	Branches []string `json:"branches,omitempty"`
	// IsCloned is set if the repository is a clone of this remote. Its branches then belong to the same
	// data set, and are merged even without a common ancestor, as clones of an empty remote have none.
	IsCloned bool `json:"cloned,omitempty"`
}

type remoteConfig struct {
	Remotes []Remote `json:"remotes"`
	// IsLazy is never cleared, as a commit no longer implies that its values are here.
	IsLazy bool `json:"lazy,omitempty"`
	// IsCloning is set until Clone has finished.
	IsCloning bool `json:"cloning,omitempty"`
}

func (c *remoteConfig) findIndex(name string) int {
	return slices.IndexFunc(c.Remotes, func(remote Remote) bool { return remote.Name == name })
}

func (r *remoteAccess) readConfig() (config remoteConfig, err error) {
	encoded, err := r.store.GetMetadata(configMetadata)
	if err == nil && encoded != nil {
		err = json.Unmarshal(encoded, &config)
	}
	return config, err
}

// updateConfig applies change, and the ref updates that it returns, in one durable step.
func (r *remoteAccess) updateConfig(ctx context.Context, change func(*remoteConfig) ([]store.RefUpdate, error)) error {
	unlock, err := r.core.AcquireLock(ctx, configLock)
	if err != nil {
		return err
	}
	defer unlock()
	config, err := r.readConfig()
	if err != nil {
		return err
	}
	updates, err := change(&config)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(config)
	if err != nil {
		return err
	}
	return r.store.UpdateRefs(updates, store.WithMetadata(configMetadata, encoded))
}

// ListRemotes returns the remotes in the order in which they were added.
func (r *Repository) ListRemotes() ([]Remote, error) { return r.remotes.listRemotes() }

func (r *remoteAccess) listRemotes() ([]Remote, error) {
	config, err := r.readConfig()
	return config.Remotes, err
}

// newLazyStore returns the reader and writer that all of the repository's objects go through.
func (r *remoteAccess) newLazyStore() *lazy.Store {
	return lazy.NewStore(r.store, lazy.Config{
		IsLazy: func() bool {
			config, _ := r.readConfig() // the caller's next read of the store reports the error
			return config.IsLazy
		},
		ListRemotes: func() (sources []lazy.Remote, err error) {
			remotes, err := r.listRemotes()
			for _, source := range remotes {
				sources = append(sources, lazy.Remote{Name: source.Name, URLs: source.URLs})
			}
			return sources, err
		},
		OpenSession: func(name string) (backend.Session, error) { return r.openSession(name, agent.Foreground) },
		ReadSeenState: func(source lazy.Remote) (backend.SeenState, error) {
			return r.readSeenState(Remote{Name: source.Name, URLs: source.URLs})
		},
		ListOwnHeads: tracking.ListOwnHeads,
	})
}

// GetRemote returns the named remote. The empty name stands for DefaultRemote, or for the only remote.
func (r *Repository) GetRemote(name string) (Remote, error) { return r.remotes.getRemote(name) }

func (r *remoteAccess) getRemote(name string) (Remote, error) {
	config, err := r.readConfig()
	if err != nil {
		return Remote{}, err
	}
	if name == "" {
		if name = DefaultRemote; len(config.Remotes) == 1 {
			return config.Remotes[0], nil
		}
	}
	index := config.findIndex(name)
	if index < 0 {
		return Remote{}, newUnknownRemoteError(name)
	}
	return config.Remotes[index], nil
}

func newUnknownRemoteError(name string) error {
	return failure.Errorf(ErrInvalid, "there is no remote %q; `bkv remote` lists the remotes, and `bkv remote add NAME URL [URL]` adds one", name)
}

// normalizeURLs validates the one or two URLs of a remote, and makes local paths absolute.
func normalizeURLs(urls []string, options RemoteOptions) (normalized []string, err error) {
	for _, url := range urls {
		if url, err = dial.NormalizeLocation(url); err != nil {
			return nil, err
		}
		normalized = append(normalized, url)
	}
	session, err := protocol.Open(backend.Config{URLs: normalized, Environment: options.getEnvironment("", dial.Open)})
	if err != nil {
		return nil, err
	}
	session.Close()
	return normalized, nil
}

// AddRemote names one server, or the two of a pair. It does not contact them.
func (r *Repository) AddRemote(ctx context.Context, name string, urls ...string) error {
	if err := refname.Validate(name); err != nil {
		return err
	}
	if strings.Contains(name, "/") {
		return failure.Errorf(ErrInvalid, "remote name %q must not contain a slash", name)
	}
	urls, err := normalizeURLs(urls, r.options.Remote)
	if err != nil {
		return err
	}
	unlock, err := r.core.AcquireLock(ctx, remoteListLock)
	if err != nil {
		return err
	}
	defer unlock()
	return r.remotes.updateConfig(ctx, func(config *remoteConfig) ([]store.RefUpdate, error) {
		if config.findIndex(name) >= 0 {
			return nil, failure.Errorf(ErrExists, "remote %q already exists; change its URLs with `bkv remote set-url`", name)
		}
		config.Remotes = append(config.Remotes, Remote{Name: name, URLs: urls})
		return r.remotes.changeURLs(ctx, name, nil, urls)
	})
}

// SetRemoteURLs changes where the servers of a remote are. A new URL must hold a server of the same remote.
// It may be a copy of that server, so a commit that was seen only at the old URL does not count as lost at the new one.
func (r *Repository) SetRemoteURLs(ctx context.Context, name string, urls ...string) error {
	urls, err := normalizeURLs(urls, r.options.Remote)
	if err != nil {
		return err
	}
	return r.remotes.changeRemote(ctx, name, func(config *remoteConfig, index int) ([]store.RefUpdate, error) {
		previous := config.Remotes[index].URLs
		config.Remotes[index].URLs = urls
		return r.remotes.changeURLs(ctx, name, previous, urls)
	})
}

// RemoveRemote forgets a remote and its remote branches. It changes nothing on the servers. A head that no local branch or
// tag includes stays as the revision kept/REMOTE/heads/BRANCH-HASH.
func (r *Repository) RemoveRemote(ctx context.Context, name string) error {
	return r.remotes.changeRemote(ctx, name, func(config *remoteConfig, index int) (updates []store.RefUpdate, err error) {
		if config.IsLazy && len(config.Remotes) == 1 {
			return nil, failure.Errorf(ErrInvalid, "this lazy clone reads its values from %q; add another remote first, or use `bkv remote set-url`", name)
		}
		updates, keptCount, err := tracking.ListDeletions(ctx, r.objects, name)
		if err != nil {
			return nil, err
		}
		if keptCount > 0 {
			r.options.Remote.warn(fmt.Sprintf("%d heads of %s are on no local branch, and stay as revisions that begin with kept/%[2]s/", keptCount, name))
		}
		if err := r.remotes.storePublishedHeads(); errors.Is(err, ErrCorrupt) { // a remote with a corrupt state must remain removable
			r.options.Remote.warn(fmt.Sprintf("`bkv reset` cannot tell which commits were pushed to %s: %v", name, err))
		} else if err != nil {
			return nil, err
		}
		removed := r.remotes.getBackendConfig(config.Remotes[index])
		_, err = upgrade.ChangeURLs(ctx, removed, nil)
		config.Remotes = slices.Delete(config.Remotes, index, index+1)
		return updates, err
	})
}

// changeURLs prepares the change of a remote's URLs from previous to next, and returns the ref updates that go with it.
func (r *remoteAccess) changeURLs(ctx context.Context, name string, previous, next []string) ([]store.RefUpdate, error) {
	config := r.getBackendConfig(Remote{Name: name, URLs: previous})
	change, err := upgrade.ChangeURLs(ctx, config, next)
	isRemoved := func(url string) bool { return !slices.Contains(next, url) }
	if err != nil || !slices.ContainsFunc(previous, isRemoved) {
		return nil, err
	}
	return tracking.ListURLChangeUpdates(r.store, name, change)
}

func (r *remoteAccess) readSeenState(target Remote) (backend.SeenState, error) {
	config := r.getBackendConfig(target)
	return upgrade.ReadSeenState(config)
}

// changeRemote is updateConfig for an existing remote, once its transfers have ended.
func (r *remoteAccess) changeRemote(ctx context.Context, name string, change func(*remoteConfig, int) ([]store.RefUpdate, error)) error {
	unlock, err := r.lockRemote(ctx, name)
	if err != nil {
		return err
	}
	defer unlock()
	return r.updateConfig(ctx, func(config *remoteConfig) ([]store.RefUpdate, error) {
		index := config.findIndex(name)
		if index < 0 {
			return nil, newUnknownRemoteError(name)
		}
		return change(config, index)
	})
}
