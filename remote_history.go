package bkv

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// A lazy clone defers a long history, and fetches it in bulk when a command first needs it. The
// functions here decide whether a command does.

// maxSingleCommitCount is the number of commits that are quicker to download one by one than in bulk.
const maxSingleCommitCount = 8

// ensureHistory fetches the ancestors of commits that a lazy clone has deferred.
func (r *Repository) ensureHistory(ctx context.Context, commits ...Hash) error {
	if !r.isLazy() {
		return nil
	}
	commits = slices.DeleteFunc(slices.Clone(commits), func(commit Hash) bool { return commit.IsZero() || r.graph.Contains(commit) })
	if len(commits) == 0 || r.graph.Add(withoutDownloads(ctx), commits...) == nil {
		return nil
	}
	remotes, err := r.ListRemotes()
	for _, target := range remotes {
		session, openErr := r.openReadOnlySession(target.Name)
		if openErr != nil {
			return openErr
		}
		err = fetch.CompleteHistory(ctx, session, commits)
		session.Close()
		r.getLazyObjects().addCounters(session.GetCounters())
		if err == nil {
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("cannot download the history that this lazy clone has deferred: %w", err)
	}
	return nil
}

// ensureHistoryIfAbsent is ensureHistory for heads, if one of their ancestors needed is absent.
func (r *Repository) ensureHistoryIfAbsent(ctx context.Context, needed, heads []Hash) error {
	if !r.getLazyObjects().isProbablyLazy() {
		return nil
	}
	for _, commit := range needed {
		if found, err := r.store.Has(commit); err != nil {
			return err
		} else if !found {
			return r.ensureHistory(ctx, heads...)
		}
	}
	return nil
}

// ensureMergeHistory is ensureHistory, unless there are two heads whose only merge base follows from
// the commits that are here.
func (r *Repository) ensureMergeHistory(ctx context.Context, heads ...Hash) error {
	if len(heads) == 2 && r.isLazy() && (!r.graph.Contains(heads[0]) || !r.graph.Contains(heads[1])) {
		if bases, err := r.graph.FindMergeBases(withoutDownloads(ctx), heads[0], heads[1]); err == nil && len(bases) == 1 {
			return nil
		}
	}
	return r.ensureHistory(ctx, heads...)
}

// ensurePushHistory fetches the deferred history unless the new commits of heads lead to commits that
// the remote is known to have. A push would otherwise send the remote's own history back to it.
func (t *transfer) ensurePushHistory(ctx context.Context, heads []remote.Head) error {
	r := t.repository
	if !r.isLazy() {
		return nil
	}
	commits, known := make([]Hash, len(heads)), fetch.ListKnownHeads(t.Session)
	for index, head := range heads {
		commits[index] = head.Commit
	}
	if !slices.ContainsFunc(known, func(head Hash) bool { return !r.graph.Contains(head) }) {
		return nil
	}
	added, _, err := r.graph.ListNew(withoutDownloads(ctx), commits, known)
	if err == nil && len(added) > 0 {
		var oldest *object.Commit
		if oldest, err = object.ReadCommit(ctx, r.store, added[0]); err == nil && len(oldest.Parents) == 0 {
			err = object.ErrMissing // a root commit can lie behind any known head
		}
	}
	if !errors.Is(err, object.ErrMissing) {
		return err
	}
	err = r.ensureHistory(ctx, append(commits, known...)...)
	if errors.Is(err, ErrCorrupt) {
		// The history of known only shortens the upload, so corruption on another branch must not fail the push.
		return r.ensureHistory(ctx, commits...)
	}
	return err
}

// downloadCommit returns the commit with a full hash from the remotes of a lazy clone, or none.
func (r *Repository) downloadCommit(ctx context.Context, hash Hash) ([]Hash, error) {
	kind, _, err := r.objects.Read(ctx, hash)
	if errors.Is(err, object.ErrMissing) || (err == nil && kind != object.KindCommit) {
		return nil, nil
	}
	return []Hash{hash}, err
}
