package bkv

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/vfs"
)

// CloneOptions configures Clone.
type CloneOptions struct {
	Options
	// Branches limits the clone and its later plain fetches to these names and globs. The first name
	// becomes the current branch.
	Branches []string
	// Lazy fetches commits only. Tree nodes and values are downloaded when they are first read.
	Lazy bool
}

// Clone creates a repository in directory from one server, or the two of a pair, and opens it.
// If a clone fails or is killed after it has received objects, the same call continues it.
//
// If it reads only one server of a pair, it completes the clone and returns the open repository with
// ErrPartial, and the caller must close it. With any other error the repository is nil.
func Clone(ctx context.Context, urls []string, directory string, options CloneOptions) (*Repository, FetchResult, error) {
	urls, err := normalizeURLs(urls, options.Remote)
	if err = errors.Join(err, validateBranchPatterns(options.Branches)); err != nil {
		return nil, FetchResult{}, err
	}
	fileSystem := options.getFileSystem()
	_, statErr := fileSystem.Stat(directory)
	r, isResumed, err := openForClone(directory, urls, options.Options)
	if err != nil {
		return nil, FetchResult{}, err
	}
	result, err := r.clone(ctx, Remote{Name: DefaultRemote, URLs: urls, Branches: options.Branches, IsCloned: true}, options.Lazy)
	if err == nil || errors.Is(err, ErrPartial) {
		return r, result, err
	}
	var unlock func()
	if !isResumed && result.ObjectCount == 0 {
		unlock = r.local.lockIfUnused()
	}
	err = errors.Join(err, r.Close())
	if unlock == nil && errors.Is(err, ErrInvalid) {
		return nil, result, err
	} else if unlock == nil {
		return nil, result, fmt.Errorf("%w; the same command continues the clone", err)
	}
	// The first removal keeps waiting writers out. Where an open file cannot be deleted, it leaves the lock to the second.
	_ = vfs.RemoveAll(fileSystem, getStoreDirectory(directory))
	unlock()
	err = errors.Join(err, vfs.RemoveAll(fileSystem, getStoreDirectory(directory)))
	if statErr != nil {
		_ = fileSystem.Remove(directory) // fails only if someone has put files there meanwhile
	}
	return nil, result, err
}

// lockIfUnused takes the write lock, unless another command holds it or has stored a ref or a staged change. It then returns nil.
func (r *localRepository) lockIfUnused() (unlock func()) {
	unlock, err := r.store.TryLock(repo.WriteLock)
	if err != nil {
		return nil
	}
	if isEmpty, err := r.isEmpty(); err != nil || !isEmpty {
		unlock()
		return nil
	}
	return unlock
}

// isEmpty reports whether r has neither a ref nor a staged change.
func (r *localRepository) isEmpty() (bool, error) {
	refs, refsErr := r.store.ListRefs("")
	head, headErr := r.core.ReadHeadRef()
	return len(refs) == 0 && head.StagedTree.IsZero(), errors.Join(refsErr, headErr)
}

// checkCloneIsFinished fails while the branch may be empty only because Clone has not set it.
func (r *remoteAccess) checkCloneIsFinished() error {
	config, err := r.readConfig()
	if err == nil && config.IsCloning {
		return failure.Errorf(ErrInvalid, "the clone in %s is unfinished; wait for `bkv clone`, or run it again", r.directory)
	}
	return err
}

// openForClone creates a repository, or opens one that an interrupted Clone left. Once that has a branch or a staged
// change, only its own urls continue it.
func openForClone(directory string, urls []string, options Options) (r *Repository, isResumed bool, err error) {
	r, initErr := Init(directory, options)
	if initErr == nil {
		return r, false, nil
	}
	if r, err = Open(directory, options); err != nil {
		return nil, false, initErr
	}
	config, configErr := r.remotes.readConfig()
	isEmpty, stateErr := r.local.isEmpty()
	isUnused := len(config.Remotes) == 0 && isEmpty
	branches, branchesErr := r.store.ListRefs(branchNamespace)
	head, headErr := r.core.ReadHeadRef()
	index := config.findIndex(DefaultRemote)
	canContinue := config.IsCloning && (len(branches) == 0 && head.StagedTree.IsZero() || index >= 0 && slices.Equal(config.Remotes[index].URLs, urls))
	if errors.Join(configErr, stateErr, branchesErr, headErr) != nil || (!canContinue && !isUnused) {
		return nil, false, errors.Join(initErr, r.Close())
	}
	return r, true, nil
}

func (r *Repository) clone(ctx context.Context, origin Remote, isLazy bool) (result FetchResult, err error) {
	// The branch is set before the remote, so that an interrupted clone cannot push to another branch.
	branch := getCloneBranch(origin)
	if err := r.local.renameUnbornBranch(ctx, branch); err != nil {
		return result, err
	}
	err = r.remotes.updateConfig(ctx, func(config *remoteConfig) ([]store.RefUpdate, error) {
		if config.IsLazy && !isLazy {
			return nil, failure.Errorf(ErrInvalid, "%s holds an interrupted lazy clone, which cannot become a full one; "+
				"continue it with --lazy, or choose another directory", r.directory)
		}
		var previousURLs []string
		if index := config.findIndex(origin.Name); index >= 0 {
			previousURLs = config.Remotes[index].URLs // of an interrupted clone
			config.Remotes = slices.Delete(config.Remotes, index, index+1)
		}
		*config = remoteConfig{Remotes: append([]Remote{origin}, config.Remotes...), IsLazy: isLazy, IsCloning: true}
		return r.remotes.changeURLs(ctx, origin.Name, previousURLs, origin.URLs)
	})
	if err != nil {
		return result, err
	}
	result.TransferCounters, err = r.runRead(ctx, origin.Name, func(ctx context.Context, t *transfer) error {
		listing, updated, err := t.fetch(ctx, t.getPatterns(nil))
		if err != nil {
			return err
		}
		result.Updated = updated
		t.warnOfUnmatchedGlobs(origin.Branches, listing.Branches)
		if err := t.checkOutClone(ctx, branch, listing.Branches); err != nil {
			return err
		}
		return r.remotes.updateConfig(ctx, func(config *remoteConfig) ([]store.RefUpdate, error) {
			config.IsCloning = false
			return nil, nil
		})
	})
	return result, err
}

// getCloneBranch returns the first of origin.Branches that is not a glob, or else DefaultBranch.
func getCloneBranch(origin Remote) string {
	for _, branch := range origin.Branches {
		if !refname.IsPattern(branch) {
			return branch
		}
	}
	return DefaultBranch
}

// renameUnbornBranch makes name the current branch, unless the current branch has a commit.
func (r *localRepository) renameUnbornBranch(ctx context.Context, name string) error {
	head, unlock, err := r.core.LockHead(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if !head.Commit.IsZero() {
		return nil
	}
	return r.core.SetHead(ctx, head, name, Hash{})
}

// checkOutClone makes name the current branch, at its head among branches.
func (t *transfer) checkOutClone(ctx context.Context, name string, branches []RemoteRef) error {
	r := t.repository
	head, unlock, err := r.core.LockHead(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if !head.Commit.IsZero() {
		return nil // an interrupted clone has been used since
	}
	var commit Hash
	if index := slices.IndexFunc(branches, func(branch RemoteRef) bool { return branch.Name == name }); index >= 0 {
		commit = branches[index].Commit
	} else if name != DefaultBranch {
		r.options.Remote.warn(fmt.Sprintf("the remote has no branch %s yet, so it starts empty", name))
	}
	err = r.core.MoveHead(ctx, head, name, commit)
	servers := t.GetSeenState().Servers
	otherIndex := slices.IndexFunc(servers, func(heads map[string]Hash) bool { return heads[branchNamespace+name] != commit })
	if !errors.Is(err, ErrCorrupt) || otherIndex < 0 || !t.IsEveryServerUsable() || !r.objects.IsLazy() {
		return err
	}
	// The fetch of a full clone would have found the corruption, and used only the other server.
	r.options.Remote.warn(fmt.Sprintf("branch %s starts from the other server's head, "+
		"because its unsaved commit %.12s cannot be read: %v", name, commit, err))
	return r.core.MoveHead(ctx, head, name, servers[otherIndex][branchNamespace+name])
}
