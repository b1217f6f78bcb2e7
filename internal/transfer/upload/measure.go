package upload

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/sliceutil"
)

var errLimitExceeded = errors.New("the count has exceeded its limit")

// byteCounter adds up sizes until they exceed limit.
type byteCounter struct{ byteCount, limit int64 }

func (c *byteCounter) addBytes(byteCount int64) error {
	if c.byteCount += byteCount; c.byteCount > c.limit {
		return errLimitExceeded
	}
	return nil
}

// BoundBytes returns about the size of the records that the commits of p add, which is at least that of their upload. It returns as soon
// as that exceeds limit, and sends no request for a value. A record that a lazy clone lacks exceeds every limit below math.MaxInt64.
func (p *Plan) BoundBytes(ctx context.Context, local backend.Local, limit int64) (_ int64, err error) {
	store, hasSizes := local.Store.(interface {
		GetRecordSize(object.Hash) (int, error)
	})
	counter := byteCounter{limit: limit}
	for _, next := range p.steps {
		counted := objectSet{}
		visit := func(hash object.Hash, _ object.Kind) error {
			if !hasSizes || counted.contains(hash) {
				return nil
			}
			counted.addObject(hash, object.Hash{})
			size, err := store.GetRecordSize(hash)
			if errors.Is(err, object.ErrMissing) && local.IsLazy && limit < math.MaxInt64 {
				return counter.addBytes(limit + 1 - counter.byteCount)
			}
			return counter.addBytes(int64(size)) // the upload reports any other error
		}
		err = prefetchNodes(ctx, local, next.commits)
		for index := 0; err == nil && index < len(next.commits); index++ {
			if err = visit(next.commits[index], object.KindCommit); err == nil {
				err = objectwalk.WalkCommit(ctx, local.Reader, next.commits[index], visit)
			}
		}
		if err != nil {
			break
		}
	}
	return counter.byteCount, failure.Ignore(err, errLimitExceeded)
}

// MeasureBytes returns a size that exceeds limit only if the records that Send has yet to write for plan do. If Plan.BoundBytes does not
// decide that, it selects the records as Send does, on the assumption that the servers can return each older object. It writes nothing.
func (u *Uploader) MeasureBytes(ctx context.Context, plan *Plan, limit int64) (int64, error) {
	if byteCount, err := plan.BoundBytes(ctx, u.Local, limit); err != nil || byteCount <= limit {
		return byteCount, err
	}
	counter := &byteCounter{limit: limit}
	for _, next := range plan.steps {
		builder := &sliceBuilder{Uploader: u, upload: &Upload{}, counter: counter}
		_, err := u.resumeParts(ctx, next, builder)
		if err == nil {
			err = u.newSelector(builder, true).addStep(ctx, next)
		}
		for _, part := range builder.upload.Slices { // Complete copies a resumed part to a server that lacks it.
			if err == nil && slices.ContainsFunc(u.targets, func(t *target) bool { return t.getError() == nil && !part.Acknowledged[t.index] }) {
				err = counter.addBytes(part.Address.Length)
			}
		}
		if err != nil {
			return counter.byteCount, failure.Ignore(err, errLimitExceeded)
		}
	}
	return counter.byteCount, nil
}

// ListNewCommits returns the commits of p that are not sent again, parents first.
func (p *Plan) ListNewCommits() (commits []object.Hash) {
	for _, next := range p.steps {
		commits = append(commits, next.commits[len(sliceutil.RemoveDuplicates(slices.Clone(next.resent))):]...)
	}
	return commits
}

// SelectCommits returns a plan that is only for measuring, and has just commits, which are among those of p, parents first.
func (p *Plan) SelectCommits(commits []object.Hash) *Plan {
	if len(commits) == 0 {
		return &Plan{}
	}
	return &Plan{steps: []*step{{Head: p.steps[0].Head, commits: commits}}}
}
