package bkv

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tracking"
)

// MaxStatusChanges is the number of staged changes that a Status lists at most.
const MaxStatusChanges = 100

// Status describes the current branch, its staged changes, and how much of it is saved.
type Status struct {
	Branch string `json:"branch"`
	// Commit is zero if the branch has no commit yet.
	Commit Hash `json:"commit,omitzero"`
	// StagedCount is the number of staged changes. Staged lists the first MaxStatusChanges of them.
	StagedCount int64    `json:"staged_count"`
	Staged      []Change `json:"staged"`
	SaveStatus
}

// SaveStatus says how much of the current branch a remote was last seen to hold.
type SaveStatus struct {
	// Remote is empty if the repository has no default remote. No commit is saved then.
	Remote string `json:"remote,omitempty"`
	// IsSaved is set if the branch on every server contains the current commit, or if there is no commit.
	IsSaved bool `json:"saved"`
	// LostServers are the URLs of the servers that had lost data when they were last contacted. No commit
	// counts as saved while there is one.
	LostServers []string `json:"lost_servers,omitempty"`
	// UnsavedCommitCount counts the ancestors of the current commit, itself included, that are neither
	// in the branch on every server nor in another remote branch.
	UnsavedCommitCount int `json:"unsaved_commit_count"`
	// OldestUnsavedAt is the time of the oldest of those commits. It is zero if they are all merges.
	OldestUnsavedAt time.Time `json:"oldest_unsaved_at,omitzero"`
	// LastSavedAt is when a push from this repository last ended as saved. It is zero if none has.
	LastSavedAt time.Time `json:"last_saved_at,omitzero"`
}

// GetStatus describes the current branch in relation to the named remote, or to the default one if
// remoteName is empty. It contacts no server, except that a lazy clone may need tree nodes to list the
// staged changes.
func (r *Repository) GetStatus(ctx context.Context, remoteName string) (Status, error) {
	head, err := r.readHead(ctx)
	if err != nil {
		return Status{}, err
	}
	status := Status{Branch: head.Branch, Commit: head.Commit, Staged: []Change{}}
	for change, err := range r.diffTrees(ctx, head.tree, head.stagedTree, "") {
		if err != nil {
			return Status{}, err
		}
		if status.StagedCount++; len(status.Staged) < MaxStatusChanges {
			status.Staged = append(status.Staged, change)
		}
	}
	status.SaveStatus, err = r.getSaveStatus(lazy.WithoutDownloads(ctx), head, remoteName)
	return status, err
}

func (r *Repository) getSaveStatus(ctx context.Context, head headState, remoteName string) (status SaveStatus, err error) {
	var savedCommit Hash
	var known []Hash
	if target, err := r.GetRemote(remoteName); err == nil {
		status.Remote = target.Name
		if savedCommit, status.LastSavedAt, err = tracking.ReadSavedHead(ctx, r.objects, target.Name, target.URLs, head.Branch); err != nil {
			return status, err
		}
		status.LostServers = mirror.ListLostServers(r.store, target.Name, target.URLs)
		if len(status.LostServers) > 0 {
			savedCommit = Hash{}
		}
		refs, err := r.listRefs(tracking.GetPrefix(target.Name))
		if err != nil {
			return status, err
		}
		// This branch's own remote branch also moves with a partial push, so savedCommit replaces it.
		known = collectCommits(slices.DeleteFunc(refs, func(ref Ref) bool { return ref.Name == head.Branch || ref.Name == head.Branch+tracking.SplitSuffix }))
	} else if remoteName != "" || !errors.Is(err, ErrInvalid) {
		return status, err
	}
	if status.IsSaved = head.Commit.IsZero() || head.Commit == savedCommit; status.IsSaved {
		return status, nil
	}
	if !savedCommit.IsZero() {
		known = append(known, savedCommit)
		if status.IsSaved, err = r.graph.IsAncestor(ctx, head.Commit, savedCommit); status.IsSaved {
			return status, err
		}
	}
	var unsaved []Hash
	if err == nil {
		unsaved, _, err = r.graph.ListNew(ctx, []Hash{head.Commit}, known)
	}
	if errors.Is(err, object.ErrMissing) && r.objects.IsLazy() {
		unsaved, err = []Hash{head.Commit}, nil // without the deferred history, this is a lower bound
	}
	status.UnsavedCommitCount = len(unsaved)
	for index := 0; err == nil && index < len(unsaved) && status.OldestUnsavedAt.IsZero(); index++ {
		var commit Commit
		commit, err = r.loadCommit(ctx, unsaved[index]) // parents come first
		status.OldestUnsavedAt = commit.Time
	}
	return status, err
}
