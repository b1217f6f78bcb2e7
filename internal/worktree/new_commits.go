package worktree

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/store"
)

// A head that a clone has had since before it made a commit cannot contain that commit. A lazy clone stores that fact, since it may
// lack the history of the head, and needs the answer most during an outage: to drop a commit before it is pushed.

// newCommitsMetadata holds a newCommits.
const newCommitsMetadata = "new-commits"

// newCommits describes the ancestors of Tip whose generations exceed BaseGeneration. This clone has made each, with one parent, while
// the result of listOtherHeads had HeadsDigest.
type newCommits struct {
	Tip, HeadsDigest Hash
	BaseGeneration   int64
}

// listOtherHeads returns the commits of the refs of state, other than the local branches and those that have the name of branch.
func listOtherHeads(state store.State, branch string) (heads []Hash, digest Hash) {
	hash := sha256.New()
	for _, ref := range state.ListRefs("") {
		if !strings.HasPrefix(ref.Name, repo.BranchNamespace) && !strings.HasSuffix(ref.Name, "/"+branch) {
			heads = append(heads, ref.Hash)
			fmt.Fprintln(hash, ref.Hash)
		}
	}
	return heads, Hash(hash.Sum(nil))
}

// readNewCommits returns the stored newCommits, or only the current HeadsDigest if that is another.
func (w *Worktree) readNewCommits(branch string) (stored newCommits, otherHeads []Hash, _ error) {
	state, err := w.Store.GetState()
	if err != nil {
		return stored, nil, err
	}
	otherHeads, digest := listOtherHeads(state, branch)
	if _, err := binary.Decode(state.GetMetadata(newCommitsMetadata), binary.LittleEndian, &stored); err != nil || stored.HeadsDigest != digest {
		stored = newCommits{HeadsDigest: digest}
	}
	return stored, otherHeads, nil
}

// listNewCommits returns those commits of stored that it can read, down to minGeneration.
func (w *Worktree) listNewCommits(ctx context.Context, stored newCommits, minGeneration int64) (commits []Hash) {
	for hash := stored.Tip; !hash.IsZero(); {
		commit, err := object.ReadCommit(lazy.WithoutDownloads(ctx), w.Objects, hash)
		if err != nil || commit.Generation <= stored.BaseGeneration || commit.Generation < minGeneration {
			break
		}
		if commits, hash = append(commits, hash), (Hash{}); len(commit.Parents) > 0 {
			hash = commit.Parents[0]
		}
	}
	return commits
}

// recordNewCommits returns the option that adds the commits of b to the stored ones. After an error it returns none, which only makes
// a later reset need the network.
func (b *Batch) recordNewCommits(ctx context.Context) []store.UpdateOption {
	w := b.worktree
	if !b.hasNewCommit || !w.Objects.IsLazy() {
		return nil
	}
	stored, _, err := w.readNewCommits(b.after.Branch)
	if err == nil && stored.Tip != b.before.Commit && !b.before.Commit.IsZero() {
		var parent repo.Commit
		if parent, err = w.LoadCommit(ctx, b.before.Commit); !slices.Contains(w.listNewCommits(ctx, stored, parent.Generation), b.before.Commit) {
			stored.BaseGeneration = parent.Generation
		}
	}
	stored.Tip = b.after.Commit
	encoded, encodeErr := binary.Append(nil, binary.LittleEndian, stored)
	if err != nil || encodeErr != nil {
		return nil
	}
	return []store.UpdateOption{store.WithMetadata(newCommitsMetadata, encoded)}
}

// ListOlderHeads returns the heads that are known to contain none of commits, which are on branch, because they predate all of them.
func (w *Worktree) ListOlderHeads(ctx context.Context, branch string, commits []Hash) ([]Hash, error) {
	stored, otherHeads, err := w.readNewCommits(branch)
	if err != nil || stored.Tip.IsZero() {
		return nil, err
	}
	isNew := map[Hash]bool{}
	for _, commit := range w.listNewCommits(ctx, stored, 0) {
		isNew[commit] = true
	}
	if slices.ContainsFunc(commits, func(commit Hash) bool { return !isNew[commit] }) {
		return nil, nil
	}
	return otherHeads, nil
}
