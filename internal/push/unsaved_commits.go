package push

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// newReadBack returns the ReadBack of a push of heads to m. The push writes what it finds unreadable before its verdict.
func newReadBack(session *mirror.Session, m *mirror.Member, heads []remote.Head) upload.ReadBack {
	readBack := upload.ReadBack{Server: m.Server, Local: session.Local, ListUndecodable: fetch.ListUndecodable}
	if len(heads) > 0 {
		readBack.Name = heads[0].Name
	}
	readBack.OnUnreadable = func(hashes []object.Hash) {
		if len(hashes) > 0 {
			session.AddCorruptObjects(m, hashes)
		}
	}
	return readBack
}

// completeUnsavedCommits is the last check before exit code 0, once every server of session has heads. Earlier sessions
// may have uploaded some of their commits without saving them, and any byte may have changed since. It reads those back
// from each server, sends what is unreadable, and makes a server unusable if that fails. It also calls restoreFoundValues.
func completeUnsavedCommits(ctx context.Context, session *mirror.Session, heads []remote.Head) {
	unsaved := map[*mirror.Member][]remote.UnsavedRange{}
	for _, m := range session.Members {
		session.RunOn(ctx, []*mirror.Member{m}, func(ctx context.Context, _ *mirror.Member) (err error) {
			unsaved[m], err = listUnsavedRanges(ctx, session, m, heads)
			return err
		})
	}
	session.RunAll(ctx, func(ctx context.Context, m *mirror.Member) error {
		var ranges []remote.CommitRange
		// Healing may have copied the commits that an earlier session has sent only to the other server.
		earlier := slices.DeleteFunc(slices.Clone(unsaved[session.GetPeer(m)]), func(r remote.UnsavedRange) bool { return r.IsNew })
		for _, next := range append(earlier, unsaved[m]...) {
			ranges = append(ranges, next.CommitRange)
		}
		readBack := newReadBack(session, m, heads)
		err := readBack.CompleteCommits(ctx, ranges)
		if err == nil {
			err = restoreFoundValues(ctx, readBack)
		}
		if errors.Is(err, remote.ErrPackSealed) {
			return errLostDuringPush
		}
		return err
	})
	if session.IsEveryServerUsable() {
		for _, m := range session.Members {
			m.State.DeleteUnsavedRanges(unsaved[m])
			m.State.DeleteReadProgress(heads)
		}
	}
}

// listUnsavedRanges returns the unsaved ranges of m in the history of heads, with their bases.
func listUnsavedRanges(ctx context.Context, session *mirror.Session, m *mirror.Member, heads []remote.Head) ([]remote.UnsavedRange, error) {
	unsaved, err := m.State.ListUnsavedRangesOf(ctx, session.Local, listCommits(heads))
	for index := 0; err == nil && index < len(unsaved); index++ {
		err = findBases(ctx, m.Server, session.Local, &unsaved[index])
	}
	return unsaved, err
}

// completeInterruptedCommits is the check of completeUnsavedCommits for a partial push that follows an interrupted one. No verdict has
// covered the uploads of that push. The ranges stay unsaved.
func (p *pairPush) completeInterruptedCommits(ctx context.Context, m *mirror.Member) error {
	unsaved, err := listUnsavedRanges(ctx, p.Session, m, p.heads)
	if err != nil {
		return err
	}
	ranges := make([]remote.CommitRange, len(unsaved))
	for index, next := range unsaved {
		ranges[index] = next.CommitRange
	}
	if err := p.attempts[m].readBack.CompleteCommits(ctx, ranges); !errors.Is(err, remote.ErrPackSealed) {
		return err
	}
	return errLostDuringPush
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
