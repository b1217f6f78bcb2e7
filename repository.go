package bkv

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/agent"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/maintenance"
	"github.com/cuvela/bkv/internal/mergecommand"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/rev"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tracking"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/vfs"
	"github.com/cuvela/bkv/internal/worktree"
)

// MaxKeySize is the longest key in bytes.
const MaxKeySize = tree.MaxKeySize

// DefaultBranch, "main", is the current branch of a new repository.
const DefaultBranch = repo.DefaultBranch

// Hash is the address of a commit or a value: a SHA-256 digest in a [32]byte. It is printed and marshalled as 64
// hexadecimal digits. Its methods are String, IsZero, Compare, MarshalText and UnmarshalText.
type Hash = object.Hash

// ErrReplaced marks a Repository whose directory was replaced after Open, as by the restore of a backup, or whose
// disk has lost objects that were not committed yet, as to a failed sync, or is full after over 64 KiB of such objects.
// Close it, which frees their space, and open it again.
var ErrReplaced = store.ErrReplaced

// Options configures a Repository. The zero value is ready for use.
type Options struct {
	// Author is recorded in new commits. The default is USER@HOST.
	Author string
	// GetTime returns the time that is recorded in a new commit. The default is time.Now.
	GetTime func() time.Time
	// Remote configures the methods that contact servers.
	Remote RemoteOptions

	fileSystem vfs.FS // nil is the operating system's
}

func (o Options) getFileSystem() vfs.FS { return cmp.Or[vfs.FS](o.fileSystem, vfs.OS) }

// Repository is an open local repository. It is safe for concurrent use.
type Repository struct {
	components
	local   localRepository
	remotes remoteAccess
}

// components are the objects, refs and staged changes of a Repository.
type components struct {
	directory string
	store     *store.Store
	graph     *graph.Graph
	objects   *lazy.Store
	options   Options
	// core has the four fields above. revisions, worktree and merger build on it.
	core      *repo.Repository
	revisions *rev.Resolver
	worktree  *worktree.Worktree
	merger    *mergecommand.Merger
}

// localRepository has the steps of a Repository's operations that do not know the remotes.
type localRepository struct{ *components }

// remoteAccess has the remotes of a Repository: their configuration, sessions and maintenance.
type remoteAccess struct {
	localRepository
	scheduler *maintenance.Scheduler
	// connections outlive the operations that opened them.
	connections *agent.Pool
	// removalCount is that of the store when graph was last refreshed.
	removalCount atomic.Uint64
}

func getStoreDirectory(directory string) string { return repo.GetStoreDirectory(directory) }

// Init creates an empty repository in directory, which need not exist and may hold other files, and
// opens it. If directory is already a repository, it returns ErrExists.
func Init(directory string, options Options) (*Repository, error) {
	err := store.Init(options.getFileSystem(), getStoreDirectory(directory))
	if errors.Is(err, fs.ErrExist) {
		return nil, failure.Errorf(ErrExists, "%w; use it as it is, or choose another directory", err)
	} else if err != nil {
		return nil, err
	}
	return Open(directory, options)
}

// Open opens the repository in directory. It takes the same time at any size.
func Open(directory string, options Options) (*Repository, error) {
	directory, err := vfs.MakeAbsolute(directory)
	if err != nil {
		return nil, err
	}
	localStore, err := store.Open(options.getFileSystem(), getStoreDirectory(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, failure.Errorf(ErrInvalid, "%s is not a repository; create one with `bkv init` or `bkv clone`: %w", directory, err)
	} else if err != nil {
		return nil, err
	}
	if options.GetTime == nil {
		options.GetTime = time.Now
	}
	r := &Repository{}
	r.directory, r.store, r.options = directory, localStore, options
	r.local = localRepository{&r.components}
	r.remotes = remoteAccess{localRepository: r.local, scheduler: maintenance.NewScheduler()}
	lock := tracking.Lock{Store: localStore, Directory: directory, RetryTimeout: options.Remote.RetryTimeout}
	localStore.SetWaitOptions(lock.GetWaitOptions("a write"))
	r.remotes.connections = agent.NewPool(getStoreDirectory(directory), options.Remote.getTransportOptions(nil))
	r.objects = r.remotes.newLazyStore()
	r.graph = graph.Open(options.getFileSystem(), getStoreDirectory(directory), r.objects, localStore.IsAbsent)
	r.graph.WithLosses(loss.OpenSet(localStore, r.graph.Contains)).WithOwnChanges(r.remotes.selectUnpublished)
	r.objects.Graph = r.graph
	r.core = &repo.Repository{
		Directory: directory, Store: localStore, Graph: r.graph, Objects: r.objects, Lock: lock,
		GetAuthor: r.local.getAuthor, GetTime: options.GetTime, Warn: options.Remote.warn,
	}
	r.revisions = &rev.Resolver{Repository: r.core, ResolveDate: r.resolveDate, CheckComplete: r.checkComplete, IsRemote: r.isRemote}
	r.worktree = &worktree.Worktree{Resolver: r.revisions}
	r.merger = &mergecommand.Merger{Resolver: r.revisions, Remotes: mergeRemotes{r}}
	return r, nil
}

// FindRepository returns the nearest directory, at or above start, that holds a repository.
func FindRepository(start string) (string, error) {
	start, err := vfs.MakeAbsolute(start)
	if err != nil {
		return "", err
	}
	for directory := start; ; directory = filepath.Dir(directory) {
		if _, err := os.Stat(getStoreDirectory(directory)); !errors.Is(err, fs.ErrNotExist) {
			return directory, err
		}
		if directory == filepath.Dir(directory) {
			return "", failure.Errorf(ErrInvalid, "%s is not in a repository; create one with `bkv init` or `bkv clone`, or name one with -C", start)
		}
	}
}

// Directory returns the absolute path of the repository's directory.
func (r *Repository) Directory() string { return r.directory }

// Close cancels background maintenance, and releases the repository's files and connections.
// No other call may be in progress.
func (r *Repository) Close() error {
	r.remotes.scheduler.Close()
	err := r.objects.Disconnect()
	r.remotes.connections.Close()
	r.graph.Close()
	return errors.Join(err, r.store.Close())
}
