package tracking

import (
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/store"
)

// ListIncompleteHeads returns the saved heads that the named remote has lost, and that this lazy clone could not push back.
func ListIncompleteHeads(local *store.Store, remoteName string) ([]backend.Head, error) {
	state, err := local.GetState()
	if err != nil {
		return nil, err
	}
	return incompleteHeads.listHeads(state, remoteName), nil
}

// DeleteIncompleteHeads follows a repair that has restored heads, a result of ListIncompleteHeads, or accepted their loss.
func (s *Session) DeleteIncompleteHeads(heads []backend.Head) error {
	changes, err := s.newTrackingChanges()
	if err != nil {
		return err
	}
	for _, head := range heads {
		changes.addUpdate(incompleteHeads.deleteHead(s.RemoteName, head))
	}
	return changes.commitUpdates()
}
