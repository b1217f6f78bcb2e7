package bkv

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"

	"github.com/cuvela/bkv/internal/lazy"
)

// droppedCommitsFile is the side file with the stored commits that no server has, and that a lazy clone has dropped from a branch. A
// collection cannot otherwise tell them from the downloaded parts of a deferred history, which it keeps.
const droppedCommitsFile = "dropped-commits"

func (r *remoteAccess) readDroppedCommits() (commits []Hash, _ error) {
	encoded, err := r.store.ReadFile(droppedCommitsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(encoded, &commits)
	}
	return slices.DeleteFunc(commits, r.store.IsAbsent), err
}

// addDroppedCommits requires the lock of the head.
func (r *remoteAccess) addDroppedCommits(commits []Hash) error {
	if len(commits) == 0 || !r.objects.IsLazy() {
		return nil
	}
	earlier, _ := r.readDroppedCommits() // a collection keeps those of a corrupt file
	encoded, err := json.Marshal(append(earlier, commits...))
	if err != nil {
		return err
	}
	return r.store.WriteFile(droppedCommitsFile, encoded, true)
}

// addUnpublishedCommits adds head and those of its ancestors that the clone has neither fetched nor sent. It downloads nothing.
func (r *remoteAccess) addUnpublishedCommits(ctx context.Context, head Hash) error {
	if !r.objects.IsLazy() {
		return nil
	}
	_, published, err := r.listOwnAndPublishedHeads()
	if err != nil {
		return err
	}
	r.objects.IndexCommits(ctx, published...)
	commits, _, err := r.graph.ListNew(lazy.WithoutDownloads(ctx), []Hash{head}, published)
	if err != nil {
		return err
	}
	return r.addDroppedCommits(commits)
}
