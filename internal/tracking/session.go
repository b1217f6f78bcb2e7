package tracking

import (
	"context"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/store"
)

// Session runs fetches and pushes, and keeps the tracking refs of their remote. Its caller holds the remote's Lock.
type Session struct {
	Remote     backend.Session
	RemoteName string
	Store      *lazy.Store
	// Warn receives the problems that do not make an operation fail.
	Warn func(message string)
}

// trackingChanges collects the changes that a fetch or a push makes to the tracking refs.
type trackingChanges struct {
	*Session
	state   store.State
	updates []store.RefUpdate
	// isHeld has the heads that are in pendingHeads or keptHeads in state.
	isHeld map[backend.Head]bool
}

func (s *Session) newTrackingChanges() (*trackingChanges, error) {
	state, err := s.Store.Local.GetState()
	if err != nil {
		return nil, err
	}
	changes := &trackingChanges{Session: s, state: state, isHeld: map[backend.Head]bool{}}
	for _, namespace := range []headNamespace{pendingHeads, keptHeads} {
		for _, head := range namespace.listHeads(state, s.RemoteName) {
			changes.isHeld[head] = true
		}
	}
	return changes, nil
}

func (c *trackingChanges) addUpdate(update store.RefUpdate) {
	if current, _ := c.state.GetRef(update.Name); current != update.New {
		c.updates = append(c.updates, update)
	}
}

func (c *trackingChanges) commitUpdates(options ...store.UpdateOption) error {
	if len(c.updates) == 0 {
		return nil
	}
	return c.Store.Local.UpdateRefs(c.updates, options...)
}

// releaseHead deletes the refs that hold head, which the remote is known to contain.
func (c *trackingChanges) releaseHead(head backend.Head) {
	if !c.isHeld[head] {
		return
	}
	c.addUpdate(pendingHeads.deleteHead(c.RemoteName, head))
	c.addUpdate(keptHeads.deleteHead(c.RemoteName, head))
	c.addUpdate(incompleteHeads.deleteHead(c.RemoteName, head))
}

// isFastForward reports whether commit contains every head of ref. History that no server has counts as a no.
func (s *Session) isFastForward(ctx context.Context, ref backend.Ref, commit object.Hash) (bool, error) {
	for _, head := range []object.Hash{ref.Head, ref.SplitHead} {
		if head.IsZero() {
			continue
		}
		isAncestor, err := s.Store.Graph.IsAncestor(ctx, head, commit)
		if isObjectLost(err) {
			return false, nil
		}
		if err != nil || !isAncestor {
			return false, err
		}
	}
	return true, nil
}
