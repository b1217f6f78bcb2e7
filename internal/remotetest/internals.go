package remotetest

import (
	"path/filepath"
	"reflect"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/vfs"
)

// getField returns a pointer to an unexported field, so that the public API needs no injection points.
func getField[T any](structPointer any, name string) *T {
	field := reflect.ValueOf(structPointer).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

// AdjustEnvironment makes the sessions of options apply adjust to their environment, after any earlier adjustments.
func AdjustEnvironment(options *bkv.RemoteOptions, adjust func(*backend.Environment)) {
	field := getField[func(*backend.Environment)](options, "adjustEnvironment")
	earlier := *field
	*field = func(environment *backend.Environment) {
		if earlier != nil {
			earlier(environment)
		}
		adjust(environment)
	}
}

// WithFileSystem returns options for a repository on fileSystem. Nil is the operating system's.
func WithFileSystem(options bkv.Options, fileSystem vfs.FS) bkv.Options {
	*getField[vfs.FS](&options, "fileSystem") = fileSystem
	return options
}

// CopyFileSystem returns a copy of the in-memory file system of options.
func CopyFileSystem(options bkv.Options) vfs.FS {
	return (*getField[vfs.FS](&options, "fileSystem")).(*vfs.Memory).Clone()
}

// GetOptions returns the options of repository, which a test may change between two operations.
func GetOptions(repository *bkv.Repository) *bkv.Options {
	return getField[bkv.Options](repository, "options")
}

// GetStore returns the store of repository, with its commit graph.
func GetStore(repository *bkv.Repository) *lazy.Store {
	return *getField[*lazy.Store](repository, "objects")
}

// OpenBackend returns a session with the named remote of repository, which takes no lock and stores no state.
func OpenBackend(repository *bkv.Repository, remoteName string) (backend.Session, error) {
	return getField[lazy.Config](GetStore(repository), "config").OpenSession(remoteName)
}

// GetStoreDirectory returns the directory that holds the store of repository.
func GetStoreDirectory(repository *bkv.Repository) string {
	return filepath.Join(repository.Directory(), filetree.RepositoryDirectory)
}

// GetBackendConfig returns the configuration of a session with the named local remote of repository.
func GetBackendConfig(repository *bkv.Repository, remoteName string) backend.Config {
	options, objects := GetOptions(repository), GetStore(repository)
	config := backend.Config{
		Name: remoteName, URLs: MustReturn(repository.GetRemote(remoteName)).URLs, Files: objects.Local, AllowPartial: options.Remote.AllowPartial,
		Local:       backend.Local{Store: objects.Local, Graph: objects.Graph, Reader: objects, IsLazy: objects.IsLazy()},
		Environment: backend.Environment{Author: options.Author, RetryTimeout: options.Remote.RetryTimeout, OnWarning: options.Remote.OnWarning},
	}
	(*getField[func(*backend.Environment)](&options.Remote, "adjustEnvironment"))(&config.Environment)
	return config
}
