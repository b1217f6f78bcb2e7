package bkv

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// PullOptions configures Pull.
type PullOptions struct {
	Remote string
	// Branch is the name or glob of the remote branches to fetch and merge. If it is empty, Pull does a
	// plain fetch, and merges the branch with the current branch's name.
	Branch string
	Merge  MergeOptions
}

// PullResult describes a pull.
type PullResult struct {
	MergeResult
	FetchResult
}

// Pull is Fetch and then Merge. If the two servers have diverged, it first merges their heads, which
// gives the same commit on every machine. The result is filled in with an error too.
func (r *Repository) Pull(ctx context.Context, options PullOptions) (result PullResult, err error) {
	current, err := r.GetCurrentBranch()
	if err != nil {
		return result, err
	}
	result.TransferCounters, err = r.runTransfer(ctx, options.Remote, func(t *transfer) error {
		branch := cmp.Or(options.Branch, current.Name)
		if err := validateBranchPatterns([]string{branch}); err != nil {
			return err
		}
		patterns := mirror.Patterns{branchNamespace + branch}
		if options.Branch == "" {
			patterns = append(patterns, t.getPatterns(nil)...)
		}
		listing, updated, err := t.fetch(ctx, patterns)
		if result.Updated = updated; err != nil {
			return err
		}
		if options.Branch != "" {
			if err := t.requireMatches([]string{branch}, listing.Branches); err != nil {
				return err
			}
		}
		options.Merge.AllowUnrelated = options.Merge.AllowUnrelated || t.remote.IsCloned
		result.MergeResult, err = t.mergeFetched(ctx, listing, branch, options.Merge)
		return err
	})
	return result, err
}

// mergeFetched merges the branches of listing that match pattern into the current branch.
func (t *transfer) mergeFetched(ctx context.Context, listing RemoteListing, pattern string, options MergeOptions) (MergeResult, error) {
	r := t.repository
	var heads []Ref
	for _, branch := range listing.Branches {
		head := Ref{Name: t.remote.Name + "/" + branch.Name, Commit: branch.Commit}
		if !refname.Match(pattern, branch.Name) || slices.ContainsFunc(options.Exclude, func(excluded string) bool { return refname.Match(excluded, head.Name) }) {
			continue
		}
		if branch.SplitCommit.IsZero() {
			heads = append(heads, head)
			continue
		}
		// Both servers have accepted their heads as this branch, so they are merged even if unrelated.
		split := []Ref{head, {Name: head.Name + splitSuffix, Commit: branch.SplitCommit}}
		healed, err := r.computeMerge(ctx, Hash{}, split, MergeOptions{Rules: options.Rules, AllowUnrelated: true})
		if err != nil {
			return MergeResult{}, err
		}
		if options.AllowUnrelated = true; healed.Status == MergeConflict {
			heads = append(heads, split...) // the local branch or the resolutions may settle it
		} else {
			heads = append(heads, Ref{Name: head.Name, Commit: healed.Commit})
		}
	}
	if len(heads) == 0 {
		current, err := r.GetCurrentBranch()
		return MergeResult{Status: MergeUpToDate, Commit: current.Commit, Conflicts: []Conflict{}}, err
	}
	return r.mergeIntoHead(ctx, heads, options)
}

// SyncOptions configures Sync.
type SyncOptions struct {
	Remote string
	Merge  MergeOptions
}

// SyncResult describes a sync.
type SyncResult struct {
	// Status is that of the last push. It is empty if a pull failed before any push.
	Status PushStatus
	// Merge is the result of the last merge that did something, or else of the last one.
	Merge MergeResult
	// RoundCount is the number of pulls.
	RoundCount int
	TransferCounters
}

// Sync pulls the remote branch with the current branch's name and pushes, until the push is not
// refused. Syncs that race are merged on the remote by one of them, so the remote branch may then be
// ahead of the local one. The result is filled in with an error too.
func (r *Repository) Sync(ctx context.Context, options SyncOptions) (result SyncResult, err error) {
	if options.Merge.DryRun {
		return result, failure.Errorf(ErrInvalid, "a sync cannot be a dry run; use `bkv pull --dry-run`")
	}
	current, err := r.GetCurrentBranch()
	if err != nil {
		return result, err
	}
	result.TransferCounters, err = r.runTransfer(ctx, options.Remote, func(t *transfer) error {
		options.Merge.AllowUnrelated = options.Merge.AllowUnrelated || t.remote.IsCloned
		return (&syncRun{transfer: t, branch: current.Name, options: options.Merge, result: &result}).run(ctx)
	})
	return result, err
}

// The delay after a refusal is uniform below a limit that doubles from minBackoff to maxBackoff.
const (
	minBackoff = 250 * time.Millisecond
	maxBackoff = 16 * time.Second
)

// syncRun is one call of Sync.
type syncRun struct {
	*transfer
	branch  string
	options MergeOptions
	result  *SyncResult
}

func (s *syncRun) run(ctx context.Context) error {
	name := branchNamespace + s.branch
	for limit := minBackoff; ; limit = min(2*limit, maxBackoff) {
		mode, err := s.pull(ctx)
		if err != nil {
			return err
		}
		commit, found, err := s.repository.store.GetRef(name)
		if err != nil || !found {
			s.result.Status = PushUpToDate
			return err
		}
		pushed, err := s.push(ctx, []remote.Head{{Name: name, Commit: commit}}, mode)
		if s.result.Status = pushed.Status; !pushed.WasRefused {
			return err
		}
		if err := reliable.Sleep(ctx, rand.N(limit)); err != nil {
			return err
		}
	}
}

// pull merges the remote branch, and returns the mode of the push that follows.
func (s *syncRun) pull(ctx context.Context) (remote.PushMode, error) {
	s.result.RoundCount++
	listing, _, err := s.fetch(ctx, mirror.Patterns{branchNamespace + s.branch})
	if err != nil {
		return remote.PlainPush, err
	}
	if current, err := s.repository.GetCurrentBranch(); err != nil {
		return remote.PlainPush, err
	} else if current.Name != s.branch {
		return remote.PlainPush, failure.Errorf(ErrInvalid, "the current branch changed from %s to %s during the sync; sync again", s.branch, current.Name)
	}
	merged, err := s.mergeFetched(ctx, listing, s.branch, s.options)
	if merged.Status != MergeUpToDate || s.result.Merge.Status == "" {
		s.result.Merge = merged
	}
	return remote.PlainPush, err
}
