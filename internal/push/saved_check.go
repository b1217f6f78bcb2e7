package push

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// SavedCheck determines, concurrently with a fetch, whether one branch is already saved, so that a sync can skip its
// push.
type SavedCheck struct {
	session *mirror.Session
	name    string
	reads   map[*mirror.Member]*upload.PackReads
}

// StartSavedCheck must be called before the fetch of the ref name. The caller must call Stop.
func StartSavedCheck(ctx context.Context, session *mirror.Session, name string) *SavedCheck {
	migrateStates(session)
	check := &SavedCheck{session: session, name: name, reads: map[*mirror.Member]*upload.PackReads{}}
	for _, m := range session.Members {
		check.reads[m] = &upload.PackReads{}
		upload.StartPackReads(ctx, m.Server, check.reads[m], getHeadContents(m.Server, []remote.Head{{Name: name}}))
	}
	return check
}

// ConfirmSaved must be called after the fetch. It reports whether commit is durably the head on every server, and
// confirmHeads succeeds there. If so, it updates ServerState as an up-to-date push does. Otherwise the caller must push.
func (c *SavedCheck) ConfirmSaved(ctx context.Context, commit object.Hash) bool {
	s, head := c.session, remote.Head{Name: c.name, Commit: commit}
	needsPush := func(m *mirror.Member) bool {
		return m.State.HasUnfinishedPush || !m.State.HasDurableHead(head) || len(s.ReadCorruptObjects(m)) > 0
	}
	if !s.IsEveryServerUsable() || slices.ContainsFunc(s.Members, needsPush) {
		return false
	}
	s.RunAll(ctx, func(ctx context.Context, m *mirror.Member) error {
		_, err := confirmHeads(ctx, newReadBack(s, m, []remote.Head{head}), []remote.Head{head}, c.reads[m])
		return err
	})
	if s.IsEveryServerUsable() {
		completeUnsavedCommits(ctx, s, []remote.Head{head})
	}
	if !s.IsEveryServerUsable() {
		return false
	}
	for _, m := range s.Members {
		m.RecordSaved()
	}
	s.SaveStates()
	return true
}

// Stop ends the requests of c.
func (c *SavedCheck) Stop() {
	for _, reads := range c.reads {
		reads.Stop()
	}
}
