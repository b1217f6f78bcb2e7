package mirror

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// SavedCheck finds out during a fetch whether a push of one branch would have anything to do.
type SavedCheck struct {
	session *Session
	name    string
	checks  map[*member]*remote.HeadCheck
}

// StartSavedCheck precedes a Fetch of the ref name. The caller must call Stop.
func (s *Session) StartSavedCheck(ctx context.Context, name string) *SavedCheck {
	check := &SavedCheck{session: s, name: name, checks: map[*member]*remote.HeadCheck{}}
	for _, m := range s.members {
		check.checks[m] = m.StartHeadCheck(ctx, name)
	}
	return check
}

// ConfirmSaved follows that Fetch. It reports whether commit is durably the head on every server, in a pack of full
// size, and then records what an up-to-date push does. After false, a push finds out more.
func (c *SavedCheck) ConfirmSaved(ctx context.Context, commit object.Hash) bool {
	s := c.session
	lacksHead := func(m *member) bool { return !m.Memory.HasDurableHead(remote.Head{Name: c.name, Commit: commit}) }
	if !s.isEveryServerUsable() || slices.ContainsFunc(s.members, lacksHead) {
		return false
	}
	s.runAll(ctx, func(ctx context.Context, m *member) error { return c.checks[m].Finish(ctx) })
	if !s.isEveryServerUsable() {
		return false
	}
	for _, m := range s.members {
		m.NoteSaved()
	}
	s.saveMemories()
	return true
}

// Stop ends the requests of c.
func (c *SavedCheck) Stop() {
	for _, check := range c.checks {
		check.Stop()
	}
}
