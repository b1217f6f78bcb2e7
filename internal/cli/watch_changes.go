package cli

import (
	"context"
	"path/filepath"

	"github.com/fsnotify/fsnotify"

	"github.com/cuvela/bkv/internal/filetree"
)

// watchStoreChanges returns a channel that is ready after any process of this machine has written to the
// store of the repository in directory, as each commit does. It stops when ctx is done.
func watchStoreChanges(ctx context.Context, directory string) (<-chan struct{}, error) {
	notifier, err := fsnotify.NewWatcher()
	if err != nil {
		return nil, err
	}
	if err := notifier.Add(filepath.Join(directory, filetree.RepositoryDirectory)); err != nil {
		notifier.Close()
		return nil, err
	}
	changes := make(chan struct{}, 1)
	go func() {
		defer notifier.Close()
		for {
			select {
			case <-notifier.Events:
			case <-notifier.Errors: //nolint:errcheck // Events may have been lost, so any error counts as a change.
			case <-ctx.Done():
				return
			}
			select {
			case changes <- struct{}{}:
			default:
			}
		}
	}()
	return changes, nil
}
