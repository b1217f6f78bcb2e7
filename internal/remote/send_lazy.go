package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
)

// maxParallelRelayCount bounds the commits whose nodes a lazy clone downloads at once.
const maxParallelRelayCount = 32

// prefetchRelayed downloads the new nodes of those of commits whose trees a lazy clone lacks. It sends
// such commits to a server that is behind, and the ordered walk would wait for one node after another.
func prefetchRelayed(ctx context.Context, local Local, commits []object.Hash) error {
	if !local.IsLazy || len(commits) < 2 {
		return nil
	}
	var relayed, roots []object.Hash
	for _, hash := range commits {
		commit, err := object.ReadCommit(ctx, local.Reader, hash)
		if err != nil {
			return err
		}
		if commit.Tree != tree.EmptyRoot && !local.has(commit.Tree) {
			relayed, roots = append(relayed, hash), append(roots, commit.Tree)
		}
	}
	if err := local.Reader.Prefetch(ctx, roots); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRelayCount)
	for _, hash := range relayed {
		group.Go(func() error {
			return WalkCommit(ctx, local.Reader, hash, func(object.Hash, object.Kind) error { return nil })
		})
	}
	return group.Wait()
}

// commitLocalObjects commits, as parts and without a ref update, the tree objects of steps that are in the
// local store. It runs after a lazy clone's upload has failed with object.ErrMissing: the clone that has
// the missing object may need these for its own push, and can then download them by hash.
func (u *upload) commitLocalObjects(ctx context.Context, steps []*planStep) error {
	if u.waitForPermit(ctx) != nil {
		return context.Cause(ctx) // nil if the push was withdrawn
	}
	// This adds the parts of the failed upload to Memory.Parts, so that they are not sent again.
	if err := u.commitProvedSlices(ctx); err != nil {
		return err
	}
	s := &sender{upload: u, parts: slices.Clone(u.server.Memory.Parts)}
	if err := s.readParts(ctx); err != nil {
		return err
	}
	chain := &chainWriter{upload: u}
	chain.group, chain.ctx = errgroup.WithContext(ctx)
	chain.startContent()
	err := s.addLocalObjects(chain.ctx, chain, steps)
	if err == nil && len(chain.content.entries) > 0 {
		err = chain.startPart()
	}
	if err := cmp.Or(chain.group.Wait(), err); err != nil {
		return err
	}
	return u.commitProvedSlices(ctx)
}

// commitProvedSlices commits the uncommitted slices, if there are any. No writer may be running.
func (u *upload) commitProvedSlices(ctx context.Context) error {
	if len(u.uncommitted) == 0 {
		return nil
	}
	_, err := u.commit(ctx, lengthlog.Entry{}, func() {})
	return err
}

// addLocalObjects adds the tree objects of steps that are in the local store and in none of s.parts.
// A missing node ends the walk of its commit only.
func (s *sender) addLocalObjects(ctx context.Context, chain *chainWriter, steps []*planStep) error {
	local, sent := s.upload.local, map[shortHash]bool{}
	visit := func(hash object.Hash, kind object.Kind) error {
		key := shortHash(hash[:])
		if _, isResumed := s.resumed[key]; isResumed || sent[key] || !local.has(hash) {
			return nil
		}
		if len(sent) == maxSentCount {
			clear(sent)
		}
		sent[key] = true
		return chain.add(hash, kind, func(buffer []byte) ([]byte, error) { return local.Store.AppendRecord(buffer, hash) })
	}
	for _, step := range steps {
		for _, commit := range step.commits {
			if err := WalkCommit(ctx, local.Reader, commit, visit); err != nil && !errors.Is(err, object.ErrMissing) {
				return err
			}
		}
	}
	return nil
}
