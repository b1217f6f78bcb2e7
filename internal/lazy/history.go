package lazy

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
)

// A lazy clone defers a long history, and fetches it in bulk when a command first needs it. The
// functions here decide whether a command does.

// EnsureHistory fetches the ancestors of commits that a lazy clone has deferred, except under WithoutDownloads.
func (s *Store) EnsureHistory(ctx context.Context, commits ...object.Hash) error {
	if !s.IsLazy() || ctx.Value(offlineKey{}) != nil {
		return nil
	}
	commits = slices.DeleteFunc(slices.Clone(commits), func(commit object.Hash) bool { return commit.IsZero() || s.Graph.Contains(commit) })
	if len(commits) == 0 || s.Graph.Add(WithoutDownloads(ctx), commits...) == nil {
		return nil
	}
	return s.retryAfterRemoteChange(func() error { return s.completeHistory(ctx, commits) })
}

func (s *Store) completeHistory(ctx context.Context, commits []object.Hash) error {
	remotes, err := s.config.ListRemotes()
	for _, target := range remotes {
		session, openErr := s.config.OpenSession(target.Name)
		if openErr != nil {
			return openErr
		}
		err = session.CompleteHistory(ctx, commits)
		session.Close()
		s.addCounters(session.GetCounters())
		if err == nil {
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("cannot download the history that this lazy clone has deferred: %w", err)
	}
	return nil
}

// EnsureHistoryIfAbsent is EnsureHistory for heads, if one of their ancestors needed is absent.
func (s *Store) EnsureHistoryIfAbsent(ctx context.Context, needed, heads []object.Hash) error {
	if !s.isProbablyLazy() {
		return nil
	}
	for _, commit := range needed {
		if found, err := s.Has(commit); err != nil {
			return err
		} else if !found {
			return s.EnsureHistory(ctx, heads...)
		}
	}
	return nil
}

// EnsureMergeHistory is EnsureHistory, unless there are two heads whose only merge base follows from
// the commits that are here, or the remote's ancestry indexes answer.
func (s *Store) EnsureMergeHistory(ctx context.Context, heads ...object.Hash) error {
	if len(heads) == 2 && s.IsLazy() && (!s.Graph.Contains(heads[0]) || !s.Graph.Contains(heads[1])) {
		if bases, err := s.Graph.FindMergeBases(WithoutDownloads(ctx), heads[0], heads[1]); err == nil && len(bases) == 1 {
			return nil
		}
	}
	if s.IsLazy() && s.Graph.Add(WithoutDownloads(ctx), heads...) != nil && s.Graph.PrefetchMergeBases(ctx, heads) {
		return nil
	}
	return s.EnsureHistory(ctx, heads...)
}

var _ backend.DeferredHistory = (*Store)(nil)

// LacksHistoryUntil implements backend.DeferredHistory.
func (s *Store) LacksHistoryUntil(ctx context.Context, commits, known []object.Hash) (bool, error) {
	if !s.IsLazy() || !slices.ContainsFunc(known, func(head object.Hash) bool { return !s.Graph.Contains(head) }) {
		return false, nil
	}
	added, _, err := s.Graph.ListNew(WithoutDownloads(ctx), commits, known)
	if err == nil && len(added) > 0 {
		var oldest *object.Commit
		if oldest, err = object.ReadCommit(ctx, s.Local, added[0]); err == nil && len(oldest.Parents) == 0 && !s.isCheapToResend(ctx, added) {
			err = object.ErrMissing // a root commit can lie behind any known head
		}
	}
	// The deferred history of known may have an incomplete commit, which no push can send.
	if errors.Is(err, object.ErrMissing) || slices.ContainsFunc(added, s.Graph.GetLosses().IsIncomplete) {
		return true, nil
	}
	return false, err
}

// isCheapToResend reports whether commits are few, and the clone has all their objects, as it has those of a new lab's first
// commits. The deferred history could only show that a push need not send them, and costs far more.
func (s *Store) isCheapToResend(ctx context.Context, commits []object.Hash) bool {
	const maxCommitCount = 256
	return len(commits) <= maxCommitCount && !slices.ContainsFunc(commits, func(commit object.Hash) bool {
		isStored, err := objectwalk.HasAddedObjects(ctx, s.Local, commit)
		return !isStored || err != nil
	})
}

// EnsureHistoryUntil implements backend.DeferredHistory.
func (s *Store) EnsureHistoryUntil(ctx context.Context, commits, known []object.Hash) error {
	if isLacking, err := s.LacksHistoryUntil(ctx, commits, known); !isLacking {
		return err
	}
	if _, _, err := s.Graph.ListNew(WithoutDownloads(ctx), commits, known); errors.Is(err, object.ErrMissing) &&
		len(s.Graph.GetLosses().ListIncompleteCommits()) == 0 {
		if _, _, isAnswered := s.Graph.ListNewByIndexes(ctx, commits, known); isAnswered {
			return nil
		}
	}
	// A head that only a tracking ref or a server's reply has named may be absent.
	present := slices.DeleteFunc(slices.Clone(known), func(head object.Hash) bool {
		found, _ := s.Has(head)
		return !found
	})
	err := s.EnsureHistory(ctx, slices.Concat(commits, present)...)
	if errors.Is(err, failure.ErrCorrupt) {
		// The history of known only shortens the upload, so corruption on another branch must not fail the push.
		return s.EnsureHistory(ctx, commits...)
	}
	return err
}

// DownloadCommit returns the commit with a full hash from the remotes of a lazy clone, or none.
func (s *Store) DownloadCommit(ctx context.Context, hash object.Hash) ([]object.Hash, error) {
	kind, _, err := s.Read(ctx, hash)
	if errors.Is(err, object.ErrMissing) || (err == nil && kind != object.KindCommit) {
		return nil, nil
	}
	return []object.Hash{hash}, err
}

// IndexCommits adds durable commits to the commit graph, unless some of their history is deferred.
// The graph is derived data, so a failure only slows later queries.
func (s *Store) IndexCommits(ctx context.Context, heads ...object.Hash) {
	// A killed process can leave a commit visible but unsynced, and a fetch skips what the graph has.
	if s.Flush() == nil {
		_ = s.Graph.Add(WithoutDownloads(ctx), heads...)
	}
}

// IndexRefs adds to the commit graph whatever it has lost of the local refs.
func (s *Store) IndexRefs(ctx context.Context) {
	refs, _ := s.Local.ListRefs("") // the caller's next read of the store reports the error
	for _, ref := range refs {
		if !s.Graph.Contains(ref.Hash) {
			s.IndexCommits(ctx, ref.Hash)
		}
	}
}
