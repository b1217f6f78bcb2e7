package bkv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/store"
)

// PushStatus is the outcome of a push: the string "saved", "up-to-date", "refused", "partial" or "unknown".
type PushStatus = backend.PushStatus

// The outcomes of a push.
const (
	// PushSaved means that every server of the remote durably has the commits.
	PushSaved PushStatus = backend.Saved
	// PushUpToDate means that every server had them already.
	PushUpToDate PushStatus = backend.UpToDate
	// PushRefused goes with ErrRefused: the push would have dropped a commit, and moved no branch.
	PushRefused PushStatus = backend.Refused
	// PushPartial goes with ErrPartial: one server of a pair has the commits.
	PushPartial PushStatus = backend.Partial
	// PushUnknown goes with any other error of the transfer. Pushing again is safe.
	PushUnknown PushStatus = backend.Unknown
)

// PushOptions configures Push. The zero value pushes the current branch to the default remote.
type PushOptions struct {
	Remote string
	// Branches are names or globs of local branches, "HEAD", or names of tags. REVISION:BRANCH moves the remote's
	// BRANCH to that commit.
	Branches []string
	// Tags also pushes every tag.
	Tags bool
	// AllowLarge pushes more than the max-push-size of a remote, which is otherwise ErrInvalid.
	AllowLarge bool
	// Atomic makes a push of several refs ErrInvalid, since a remote moves each ref separately.
	Atomic bool
}

// PushResult describes a push.
type PushResult struct {
	Status PushStatus `json:"status,omitempty"`
	// Branches are the branches that were to be saved.
	Branches []Ref `json:"branches,omitempty"`
	// Refs is set if the push has failed, and its branches and tags have different outcomes, of which Status is the worst.
	Refs []PushedRef `json:"refs,omitempty"`
	TransferCounters
}

// PushedRef is the outcome of a push for one branch or tag.
type PushedRef struct {
	// Name is a full name, such as heads/main or tags/v1.
	Name   string     `json:"name"`
	Status PushStatus `json:"status"`
}

// Push saves branches on every server of a remote. It checks all of them, and then moves each separately. A branch moves only to a
// descendant of its head. The result is filled in with an error too.
func (r *Repository) Push(ctx context.Context, options PushOptions) (result PushResult, err error) {
	mapped, err := r.resolveMappedHeads(ctx, options.Branches)
	if err != nil {
		return result, err
	}
	result.TransferCounters, err = r.runTransfer(ctx, options.Remote, func(ctx context.Context, t *transfer) error {
		heads, err := r.selectPushedHeads(options, mapped)
		if err != nil {
			return err
		}
		result.Branches = nil
		for _, head := range heads {
			if name, isBranch := strings.CutPrefix(head.Name, branchNamespace); isBranch {
				result.Branches = append(result.Branches, Ref{Name: name, Commit: head.Commit})
			}
		}
		sentCommits := t.GetSeenState().SentCommits
		pushed, err := t.tracker.Push(r.objects.WithSession(ctx, t.Session), backend.PushRequest{Heads: heads, AllowsLarge: options.AllowLarge, IsAtomic: options.Atomic})
		result.Status, result.Refs = pushed.Status, nil
		var unmoved []backend.Head
		for index, head := range heads {
			if err == nil && pushed.GetStatus(index) == PushUpToDate && slices.Contains(mapped, store.Ref{Name: head.Name, Hash: head.Commit}) &&
				!slices.Contains(sentCommits, head.Commit) { // The repetition of an unsaved push is no attempt to go back.
				unmoved = append(unmoved, head)
			}
		}
		if len(unmoved) > 0 {
			if err = t.checkAreHeads(ctx, unmoved); errors.Is(err, ErrRefused) {
				result.Status = PushRefused
			}
		}
		if err == nil || !slices.ContainsFunc(pushed.Statuses, func(status PushStatus) bool { return status != pushed.Status }) {
			return err
		}
		counts := map[PushStatus]int{}
		for index, head := range heads {
			result.Refs = append(result.Refs, PushedRef{head.Name, pushed.Statuses[index]})
			counts[pushed.Statuses[index]]++
		}
		return fmt.Errorf("%w; %d of the %d refs are saved, and --json shows the outcome of each", err, counts[PushSaved]+counts[PushUpToDate], len(heads))
	})
	return result, err
}

// checkAreHeads refuses a commit that its branch contains but has moved past. Such a push is an attempt to go back, which must not seem to succeed.
func (t *transfer) checkAreHeads(ctx context.Context, heads []backend.Head) error {
	refs, err := t.ListRefs(ctx, sliceutil.Map(heads, func(head backend.Head) string { return head.Name }))
	if err != nil {
		return err
	}
	for _, head := range heads {
		if ref := (backend.FetchResult{Refs: refs}).GetRef(head.Name); !ref.Head.IsZero() && ref.Head != head.Commit {
			return failure.Errorf(ErrRefused, "%s is at %.12s, which is newer than %.12s, and a branch never moves back; `bkv revert` the later commits, and push that",
				strings.TrimPrefix(head.Name, branchNamespace), ref.Head, head.Commit)
		}
	}
	return nil
}

// resolveMappedHeads returns the head of each of arguments that has the form REVISION:BRANCH.
func (r *Repository) resolveMappedHeads(ctx context.Context, arguments []string) (refs []store.Ref, _ error) {
	for _, argument := range arguments {
		separator := strings.LastIndex(argument, ":") // a revision may contain one, as in a date
		if separator < 0 {
			continue
		} else if separator == 0 {
			return nil, failure.Errorf(ErrInvalid, "%q names no revision, and a remote branch cannot be deleted", argument)
		}
		commit, err := r.Resolve(ctx, argument[:separator])
		if err != nil {
			return nil, err
		}
		refs = append(refs, store.Ref{Name: branchNamespace + argument[separator+1:], Hash: commit})
	}
	return refs, nil
}

// selectPushedHeads returns refs and the heads that the other arguments of options select.
func (r *Repository) selectPushedHeads(options PushOptions, refs []store.Ref) (heads []backend.Head, err error) {
	state, err := r.store.GetState()
	if err != nil {
		return nil, err
	}
	patterns := slices.DeleteFunc(slices.Clone(options.Branches), func(pattern string) bool { return pattern == "HEAD" || strings.Contains(pattern, ":") })
	if len(options.Branches) == 0 || slices.Contains(options.Branches, "HEAD") {
		current, err := r.GetCurrentBranch()
		if err != nil {
			return nil, err
		}
		if !current.Commit.IsZero() {
			patterns = append(patterns, refname.Escape(current.Name))
		} else if !options.Tags {
			return nil, failure.Errorf(ErrRevisionNotFound, "branch %s has no commits to push; run `bkv commit` first", current.Name)
		}
	}
	for _, pattern := range patterns {
		countBefore, matches := len(refs), refname.Compile(pattern)
		for _, ref := range state.ListRefs(branchNamespace) {
			if matches(strings.TrimPrefix(ref.Name, branchNamespace)) {
				refs = append(refs, ref)
			}
		}
		if commit, isTag := state.GetRef(tagNamespace + pattern); isTag && len(refs) == countBefore {
			refs = append(refs, store.Ref{Name: tagNamespace + pattern, Hash: commit})
		}
		if len(refs) == countBefore {
			return nil, failure.Errorf(ErrRevisionNotFound, "no local branch or tag matches %q; `bkv branch` and `bkv tag` list them", pattern)
		}
	}
	if options.Tags {
		refs = append(refs, state.ListRefs(tagNamespace)...)
	}
	for _, ref := range refs {
		_, name, _ := strings.Cut(ref.Name, "/")
		if err := refname.Validate(name); err != nil { // an earlier release could create such a branch
			return nil, err
		}
		heads = append(heads, backend.Head{Name: ref.Name, Commit: ref.Hash})
	}
	slices.SortFunc(heads, func(a, b backend.Head) int { return strings.Compare(a.Name, b.Name) })
	heads = slices.Compact(heads)
	for index := 1; index < len(heads); index++ {
		if heads[index].Name == heads[index-1].Name {
			return nil, failure.Errorf(ErrInvalid, "two commits are to be pushed to %q", heads[index].Name)
		}
	}
	return heads, nil
}
