package bkv

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/rev"
)

// Resolve returns the commit that revision names, or ErrRevisionNotFound. The package comment describes revisions.
func (r *Repository) Resolve(ctx context.Context, revision string) (Hash, error) {
	return readAtRevision(ctx, func(ctx context.Context) (Hash, error) { return r.revisions.ResolveRevision(ctx, revision, true) })
}

// Log yields the commits of revisions and all their ancestors, newest first: by descending
// generation, so that every commit precedes its parents, and then by descending time. A revision may
// be a pattern such as "origin/*". "^A" leaves out A and its ancestors, and "A..B" is "^A" with "B".
// An error ends the sequence.
func (r *Repository) Log(ctx context.Context, revisions ...string) iter.Seq2[Commit, error] {
	return r.LogFiltered(ctx, LogFilter{}, revisions...)
}

// LogKey is Log limited to the commits that added, changed or deleted key. A merge is included only
// if its value differs from that of each parent.
func (r *Repository) LogKey(ctx context.Context, key string, revisions ...string) iter.Seq2[Commit, error] {
	return r.LogFiltered(ctx, LogFilter{Key: &key}, revisions...)
}

// LogFilter selects commits. The zero value selects all.
type LogFilter struct {
	// Key, unless nil, selects the commits that LogKey does.
	Key *string
	// Author, unless empty, is a pattern for the whole author; see Snapshot.ListMatching. A merge has no author.
	Author string
	// Prefixes, unless empty, selects the commits that differ from each of their parents in a key that starts with one of them.
	Prefixes []string
	// Since and Until, unless zero, are inclusive bounds on a commit's time. A merge has no time, and is selected
	// if it can have been made within them: after its ancestors, and before its descendants in the log.
	Since, Until time.Time
	// ExpectedCount, if positive, is the number of commits after which the caller will stop. It selects nothing, but a lazy clone
	// then downloads about that many instead of its whole deferred history.
	ExpectedCount int
}

// LogFiltered is Log limited to the commits that filter selects.
func (r *Repository) LogFiltered(ctx context.Context, filter LogFilter, revisions ...string) iter.Seq2[Commit, error] {
	return listAtRevision(ctx, func(ctx context.Context) iter.Seq2[Commit, error] {
		return pipeline.Convert(r.revisions.Log(ctx, rev.LogFilter(filter), revisions), func(commit repo.Commit) Commit { return Commit(commit) })
	})
}

// FindMergeBases returns the best common ancestors of two revisions: those that are not ancestors of
// another common ancestor. Unrelated histories have none.
func (r *Repository) FindMergeBases(ctx context.Context, leftRevision, rightRevision string) ([]Hash, error) {
	return readAtRevision(ctx, func(ctx context.Context) ([]Hash, error) {
		_, _, bases, err := r.findMergeBases(ctx, leftRevision, rightRevision)
		return bases, err
	})
}

// ResolveMergeBase returns the commit against which a merge into leftRevision computes the changes of rightRevision. If they have several
// merge bases, it stores their merge as a commit that no ref reaches, and that only this Repository value is certain to read. A key on
// which those bases conflict has the value of leftRevision there. Unrelated histories are ErrInvalid.
func (r *Repository) ResolveMergeBase(ctx context.Context, leftRevision, rightRevision string) (Hash, error) {
	return readAtRevision(ctx, func(ctx context.Context) (Hash, error) {
		left, right, bases, err := r.findMergeBases(ctx, leftRevision, rightRevision)
		if err == nil && len(bases) == 0 {
			err = failure.Errorf(ErrInvalid, "%s and %s have 0 merge bases; name the two revisions to compare", leftRevision, rightRevision)
		}
		if err != nil || len(bases) == 1 {
			return cmp.Or(bases...), err
		}
		base, _, err := r.local.merger.WriteVirtualBase(ctx, left, right, merge.Options{})
		return base, err
	})
}

func (r *Repository) findMergeBases(ctx context.Context, leftRevision, rightRevision string) (left, right Hash, bases []Hash, err error) {
	if left, err = r.Resolve(ctx, leftRevision); err == nil {
		right, err = r.Resolve(ctx, rightRevision)
	}
	if err == nil {
		bases, err = r.revisions.FindMergeBases(ctx, left, right)
	}
	return left, right, bases, err
}

// checkComplete returns ErrRevisionNotFound for a commit that an interrupted fetch left without some of its
// objects, so that no branch is pointed at it. Only commits that no ref has reached are examined.
func (r *Repository) checkComplete(ctx context.Context, commit Hash) error {
	if r.graph.Contains(commit) || r.objects.IsLazy() {
		return nil
	}
	r.objects.IndexRefs(ctx)
	unindexed, err := r.graph.ListUnindexed(ctx, []Hash{commit})
	checker := &referenceChecker{repository: r}
	for index := 0; err == nil && index < len(unindexed); index++ {
		checked := version{hash: unindexed[index]}
		if checked.commit, err = object.ReadCommit(ctx, r.store, checked.hash); err == nil {
			var damage error
			err = checker.checkVersion(ctx, checked, func(_ Hash, cause error) { damage = cause })
			err = cmp.Or(err, damage)
		}
	}
	if errors.Is(err, object.ErrMissing) {
		return failure.Errorf(ErrRevisionNotFound, "commit %.12s is only partly here; run `bkv fetch` again to complete it", commit)
	}
	return err
}
