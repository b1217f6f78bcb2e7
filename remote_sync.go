package bkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/mergequeue"
	"github.com/cuvela/bkv/internal/push"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/tracking"
)

// PullOptions configures Pull.
type PullOptions struct {
	Remote string
	// Branch is the name or glob of the remote branches to fetch and merge. If it is empty, Pull does a
	// plain fetch, and merges the branch with the current branch's name.
	Branch string
	// The patterns of Merge.Exclude may name a branch as BRANCH or as REMOTE/BRANCH.
	Merge MergeOptions
}

// PullResult describes a pull.
type PullResult struct {
	MergeResult
	FetchResult
}

// Pull is Fetch and then Merge. If the two servers have diverged, it first merges their heads, which
// gives the same commit on every machine. The result is filled in with an error too. If it reads only
// one server of a pair, it does all its work and returns ErrPartial.
func (r *Repository) Pull(ctx context.Context, options PullOptions) (result PullResult, err error) {
	current, err := r.GetCurrentBranch()
	if err != nil {
		return result, err
	}
	result.TransferCounters, err = r.runRead(ctx, options.Remote, func(t *transfer) error {
		branch := cmp.Or(options.Branch, current.Name)
		if err := validateBranchPatterns([]string{branch}); err != nil {
			return err
		}
		patterns := fetch.Patterns{branchNamespace + branch}
		if options.Branch == "" {
			patterns = append(patterns, t.getPatterns(nil)...)
		}
		listing, updated, err := t.fetch(ctx, patterns)
		if result.Updated = updated; err != nil {
			return err
		}
		ctx := t.repository.objects.WithSession(ctx, t.Session, t.remote.URLs)
		heads, mergeOptions, err := t.selectHeads(ctx, listing, branch, options.Merge)
		if err != nil {
			return err
		}
		if options.Branch != "" && len(heads) == 0 {
			return failure.Errorf(ErrNotFound,
				"remote %s has no branch %q; `bkv ls-remote` lists its branches", t.remote.Name, branch)
		}
		kept, excluded, err := partitionHeads(heads, mergeOptions.Exclude, t.remote.Name+"/")
		if err != nil {
			return err
		}
		if err := r.checkExclusion(ctx, current.Commit, kept, excluded); err != nil {
			return err
		}
		result.MergeResult, err = r.mergeIntoBranch(ctx, current.Name, kept, mergeOptions)
		return err
	})
	return result, err
}

// selectHeads returns the heads of the branches of listing that match pattern, and the options for
// merging them.
func (t *transfer) selectHeads(
	ctx context.Context, listing RemoteListing, pattern string, options MergeOptions,
) ([]Ref, MergeOptions, error) {
	options.AllowUnrelated = options.AllowUnrelated || t.remote.IsCloned
	var heads []Ref
	for _, branch := range listing.Branches {
		if !refname.Match(pattern, branch.Name) {
			continue
		}
		head := Ref{Name: t.remote.Name + "/" + branch.Name, Commit: branch.Commit}
		if branch.SplitCommit.IsZero() {
			heads = append(heads, head)
			continue
		}
		// Both servers have accepted their heads as this branch, so they are merged even if unrelated.
		options.AllowUnrelated = true
		split := []Ref{head, {Name: head.Name + tracking.SplitSuffix, Commit: branch.SplitCommit}}
		splitOptions := MergeOptions{Rules: options.Rules, AllowUnrelated: true}
		merged, err := t.repository.computeMerge(ctx, Hash{}, split, splitOptions)
		if err != nil {
			return nil, options, err
		}
		if merged.Status == MergeConflict {
			heads = append(heads, split...) // the local branch or the resolutions may settle it
		} else {
			heads = append(heads, Ref{Name: head.Name, Commit: merged.Commit})
		}
	}
	return heads, options, nil
}

// SyncOptions configures Sync.
type SyncOptions struct {
	Remote string
	// Merge must not have DryRun or Exclude set.
	Merge MergeOptions
}

// SyncResult describes a sync.
type SyncResult struct {
	// Status is that of the last push. It is empty if the first pull failed.
	Status PushStatus
	// Merge is the result of the last merge that did something, or else of the last one.
	Merge MergeResult
	// RoundCount is the number of pulls, or 1 if the first push has made a pull unnecessary.
	RoundCount int
	TransferCounters
}

// Sync pulls the remote branch with the current branch's name and pushes, until the push is not
// refused. Syncs that race are merged on the remote by one of them, so the remote branch may then be
// ahead of the local one. After ErrConflict the local branch is as it was, unless another writer has
// meanwhile built on the merge of an earlier round. The result is filled in with an error too.
func (r *Repository) Sync(ctx context.Context, options SyncOptions) (result SyncResult, err error) {
	if options.Merge.DryRun {
		return result, failure.Errorf(ErrInvalid, "a sync cannot be a dry run; use `bkv pull --dry-run`")
	}
	if len(options.Merge.Exclude) > 0 {
		return result, failure.Errorf(ErrInvalid, "a sync merges one branch, so Merge.Exclude must be empty")
	}
	current, err := r.GetCurrentBranch()
	if err != nil {
		return result, err
	}
	result.TransferCounters, err = r.runTransfer(ctx, options.Remote, func(t *transfer) error {
		t.AllowMaintenance()
		return (&syncRun{transfer: t, branch: current.Name, options: options.Merge, result: &result}).run(ctx)
	})
	return result, err
}

// maxRefusalCount ends a Sync whose pulls keep leaving its commit as it is. A pull changes a refused
// commit unless it had to do without the server that refused it.
const maxRefusalCount = 6

// syncRun is one call of Sync.
type syncRun struct {
	*transfer
	branch  string
	options MergeOptions
	result  *SyncResult
	queue   *mergequeue.Queue
	offered []Hash
	// The merges since the last commit of another writer have moved the local branch from unmergedHead
	// to mergedHead.
	unmergedHead, mergedHead Hash
}

func (s *syncRun) run(ctx context.Context) error {
	name := branchNamespace + s.branch
	if isDone, err := s.pushBeforePull(ctx, name); isDone || err != nil {
		return err
	}
	savedCheck := push.StartSavedCheck(ctx, s.Session, name)
	defer savedCheck.Stop()
	s.queue = mergequeue.New(s.Session, name, s.options.Rules.getSet())
	for refusalCounts := map[Hash]int{}; ; {
		mode, err := s.pull(ctx)
		if errors.Is(err, ErrConflict) || errors.Is(err, ErrInvalid) {
			s.queue.Cancel(ctx, s.offered)
		}
		if err != nil {
			return err
		}
		readErr := s.CheckReadComplete()
		commit, found, err := s.repository.store.GetRef(name)
		if err != nil || !found {
			s.result.Status = PushUpToDate
			return cmp.Or(err, readErr)
		}
		if s.result.Status == "" && savedCheck.ConfirmSaved(ctx, commit) {
			s.result.Status = PushUpToDate
			return readErr
		}
		head := remote.Head{Name: name, Commit: commit}
		wasRefused, err := s.pushHead(ctx, head, mode)
		if wasRefused && mode != push.Plain {
			s.offered = append(s.offered, commit)
			if isMerged, mergeErr := s.completeOffer(ctx, commit); mergeErr != nil {
				s.result.Status = PushUnknown // the offer may still be merged
				return mergeErr
			} else if isMerged {
				// This push moves no ref, and proves that the merge is durable on each server (I4, I8).
				wasRefused, err = s.pushHead(ctx, head, push.Plain)
			}
		}
		if err == nil && s.result.Status == PushUpToDate {
			return readErr // a server that the pull did not read may be ahead
		}
		if !wasRefused {
			return err
		}
		if refusalCounts[commit]++; refusalCounts[commit] == maxRefusalCount {
			return fmt.Errorf("the refusing server's head cannot be fetched, so check it with `bkv verify` on the remote: %w", err)
		}
	}
}

// pushBeforePull pushes a new commit on the ref name if this clone seems to be its only writer. If every server that
// answers then has that commit as its head, a pull would change nothing, and the sync is done.
func (s *syncRun) pushBeforePull(ctx context.Context, name string) (isDone bool, err error) {
	commit, found, err := s.repository.store.GetRef(name)
	head := remote.Head{Name: name, Commit: commit}
	hasMergeInputs := s.options.Rules != nil || len(s.options.Resolutions) > 0 // only a merge validates them
	if err != nil || !found || hasMergeInputs || !push.PermitsEarlyCommit(s.Session, []remote.Head{head}) {
		return false, err
	}
	wasRefused, err := s.pushHead(ctx, head, push.Plain)
	if !wasRefused && (s.result.Status == PushUnknown || s.result.Status == "") {
		return true, err
	}
	if wasRefused || !push.HasPushedHead(s.Session, head) {
		s.result.Status = ""
		return false, context.Cause(ctx)
	}
	s.result.Merge, s.result.RoundCount = MergeResult{Status: MergeUpToDate, Previous: commit, Commit: commit}, 1
	return true, err
}

func (s *syncRun) pushHead(ctx context.Context, head remote.Head, mode push.Mode) (wasRefused bool, err error) {
	pushed, err := s.tracker.Push(ctx, push.Request{Heads: []remote.Head{head}, Mode: mode})
	if s.result.Status = pushed.Status; pushed.Status == PushUpToDate && len(s.offered) > 0 {
		s.result.Status = PushSaved
	}
	return pushed.WasRefused && ctx.Err() == nil, err
}
