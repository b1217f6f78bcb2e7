package push

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/upload"
)

func newReadBack(server *remote.Server, local remote.Local) upload.ReadBack {
	return upload.ReadBack{Server: server, Local: local, ListUndecodable: fetch.ListUndecodable}
}

// completeUnsavedCommits is the last check before exit code 0, once every server of session has heads. Earlier sessions
// may have uploaded some of their commits without saving them, and any byte may have changed since. It reads those back
// from each server, sends what is unreadable, and makes a server unusable if that fails.
func completeUnsavedCommits(ctx context.Context, session *mirror.Session, heads []remote.Head) {
	unsaved := map[*mirror.Member][]remote.UnsavedRange{}
	for _, m := range session.Members {
		var err error
		if unsaved[m], err = m.State.ListUnsavedRangesOf(ctx, session.Local, listCommits(heads)); err != nil {
			m.SetError(err)
		}
	}
	session.RunAll(ctx, func(ctx context.Context, m *mirror.Member) error {
		var ranges []remote.CommitRange
		// Healing may have copied the commits that an earlier session has sent only to the other server.
		earlier := slices.DeleteFunc(slices.Clone(unsaved[session.GetPeer(m)]), func(r remote.UnsavedRange) bool { return r.IsNew })
		for _, next := range append(earlier, unsaved[m]...) {
			ranges = append(ranges, next.CommitRange)
		}
		err := newReadBack(m.Server, session.Local).CompleteCommits(ctx, ranges)
		if errors.Is(err, remote.ErrPackSealed) {
			return errLostDuringPush
		}
		return err
	})
	if session.IsEveryServerUsable() {
		for _, m := range session.Members {
			m.State.DeleteUnsavedRanges(unsaved[m])
		}
	}
}

// deleteRefusedMerge deletes the range of a leader's refused merge, which no push will ever save.
func (p *serverPush) deleteRefusedMerge() {
	if p.mode != Combined || p.status != serverRefused {
		return
	}
	for _, t := range p.listTransfers() {
		for _, uploaded := range t.ListUploads() {
			p.server.State.DeleteUnsavedRanges([]remote.UnsavedRange{{CommitRange: uploaded.CommitRange}})
		}
	}
}
