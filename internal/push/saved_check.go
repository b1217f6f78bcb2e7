package push

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// SavedCheck determines, concurrently with a fetch, whether one branch is already saved, so that a sync can skip its
// push.
type SavedCheck struct {
	session *mirror.Session
	name    string
	checks  map[*mirror.Member]*remote.HeadCheck
}

// StartSavedCheck must be called before the fetch of the ref name. The caller must call Stop.
func StartSavedCheck(ctx context.Context, session *mirror.Session, name string) *SavedCheck {
	check := &SavedCheck{session: session, name: name, checks: map[*mirror.Member]*remote.HeadCheck{}}
	for _, m := range session.Members {
		check.checks[m] = m.StartHeadCheck(ctx, name)
	}
	return check
}

// ConfirmSaved must be called after the fetch. It reports whether commit is durably the head on every server, in a pack
// that is not short, and no push is unfinished. If so, it updates ServerState as an up-to-date push does. Otherwise the
// caller must push.
func (c *SavedCheck) ConfirmSaved(ctx context.Context, commit object.Hash) bool {
	s := c.session
	needsPush := func(m *mirror.Member) bool {
		return m.State.HasUnfinishedPush || !m.State.HasDurableHead(remote.Head{Name: c.name, Commit: commit})
	}
	if !s.IsEveryServerUsable() || slices.ContainsFunc(s.Members, needsPush) {
		return false
	}
	s.RunAll(ctx, func(ctx context.Context, m *mirror.Member) error { return c.checks[m].Finish(ctx) })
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
	for _, check := range c.checks {
		check.Stop()
	}
}
