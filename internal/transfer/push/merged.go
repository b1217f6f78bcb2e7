package push

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// RecordMerged follows a request with IsUploadOnly. It stores that another client has pushed a merge of head: to every server if
// isSaved, and otherwise to one.
func (p *Pusher) RecordMerged(ctx context.Context, head backend.Head, isSaved bool) {
	state := &p.session.State
	isIncluded := func(commit object.Hash) bool {
		// After a failure to read the history, a later push reads back more than it needs to.
		isStored, _ := p.session.Config.Local.Store.Has(commit)
		if isStored {
			isStored, _ = p.session.Config.Local.Graph.IsAncestor(ctx, commit, head.Commit)
		}
		return isStored
	}
	p.state.Unsaved = slices.DeleteFunc(p.state.Unsaved, func(u *upload.Upload) bool {
		isMerged := isIncluded(u.Head)
		u.IsReported = u.IsReported || isMerged
		return isMerged && isSaved
	})
	if isSaved {
		state.SavedHeads[head.Name], state.SavedAt = head.Commit, p.session.Config.Environment.Now()
		state.SentCommits = slices.DeleteFunc(state.SentCommits, isIncluded)
		delete(state.CommonHeads, head.Name)
		delete(p.state.Partial, head.Name)
	}
	p.state.save(p.session.Config)
	_ = p.session.SaveState(false) // without it, the next push repeats the last move
}
