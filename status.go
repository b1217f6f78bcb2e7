package bkv

import "context"

// MaxStatusChanges is the number of staged changes that a Status lists at most.
const MaxStatusChanges = 100

// Status describes the current branch and its staged changes.
type Status struct {
	Branch string `json:"branch"`
	// Commit is zero if the branch has no commit yet.
	Commit Hash `json:"commit,omitzero"`
	// StagedCount is the number of staged changes. Staged lists the first MaxStatusChanges of them.
	StagedCount int64    `json:"staged_count"`
	Staged      []Change `json:"staged"`
}

// GetStatus describes the current branch. It contacts no server.
func (r *Repository) GetStatus(ctx context.Context) (Status, error) {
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
	return status, nil
}
