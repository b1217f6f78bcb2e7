package push

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

// RecordMerged follows a request with IsUploadOnly. It stores that another client has pushed a merge of head: to every server if
// isSaved, and otherwise to one.
func (p *Pusher) RecordMerged(ctx context.Context, head backend.Head, isSaved bool) {
	state := &p.session.State
	isIncluded := func(commit object.Hash) bool { return p.isMerged(ctx, commit, head.Commit) }
	p.state.Unsaved = slices.DeleteFunc(p.state.Unsaved, func(u *upload.Upload) bool {
		isMerged := isIncluded(u.Head)
		if isMerged {
			p.state.MarkReported(u)
		}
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

// isMerged reports whether head contains commit. After a failure to read the history, a later push reads back more than it needs to.
func (p *Pusher) isMerged(ctx context.Context, commit, head object.Hash) bool {
	isStored, _ := p.session.Config.Local.Store.Has(commit)
	if isStored {
		isStored, _ = p.session.Config.Local.Graph.IsAncestor(ctx, commit, head)
	}
	return isStored
}

// CheckMerged precedes RecordMerged. The leader has read only the trailer of the offered slice, so it reads those of this clone's other
// slices that a push of offer would check, and reports whether each usable server still has them. An offer of one slice needs no request.
func (p *Pusher) CheckMerged(ctx context.Context, offer Uploaded) bool {
	usableCount := len(p.session.ListUsable())
	return len(offer.unchecked) == 0 || p.session.RunAll(ctx, func(ctx context.Context, m *replica.Member) error {
		return checkSlices(ctx, &server{Member: m, unchecked: offer.unchecked[m]})
	}) == nil && len(p.session.ListUsable()) == usableCount
}
