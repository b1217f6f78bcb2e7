package push

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// SavedCheck finds out during a fetch whether a push of one branch would have anything to do.
type SavedCheck struct {
	session *mirror.Session
	name    string
	checks  map[*mirror.Member]*remote.HeadCheck
}

// StartSavedCheck precedes a fetch of the ref name. The caller must call Stop.
func StartSavedCheck(ctx context.Context, session *mirror.Session, name string) *SavedCheck {
	check := &SavedCheck{session: session, name: name, checks: map[*mirror.Member]*remote.HeadCheck{}}
	for _, m := range session.Members {
		check.checks[m] = m.StartHeadCheck(ctx, name)
	}
	return check
}

// ConfirmSaved follows that fetch. It reports whether commit is durably the head on every server, in a pack of full
// size, and then records what an up-to-date push does. After false, a push finds out more.
func (c *SavedCheck) ConfirmSaved(ctx context.Context, commit object.Hash) bool {
	s := c.session
	lacksHead := func(m *mirror.Member) bool { return !m.State.HasDurableHead(remote.Head{Name: c.name, Commit: commit}) }
	if !s.IsEveryServerUsable() || slices.ContainsFunc(s.Members, lacksHead) {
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
