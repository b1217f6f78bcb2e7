package sim

import (
	"math/rand/v2"
	"path"
	"slices"
)

// A file that an append creates has an unsynced directory entry until some append syncs its directory. The
// entries of locks are never synced, since safety must not depend on them (I1).

const locksPath = "locks"

// lockChange is a mkdir or delete of a lock. previous is nil if the lock did not exist.
type lockChange struct {
	path     string
	previous *file
}

// recordLockChange makes r, which is about to be applied, revertible if it changes a lock.
func (s *server) recordLockChange(r *request) {
	if r.isWrite() && path.Dir(r.path) == locksPath {
		s.lockChanges = append(s.lockChanges, lockChange{r.path, s.disk[r.path]})
	}
}

// loseUnsyncedFiles deletes a random subset of the files with an unsynced entry, or all if random is nil.
func (s *server) loseUnsyncedFiles(random *rand.Rand) {
	for _, name := range s.disk.listPaths() {
		f := s.disk[name]
		if f.hasUnsyncedEntry && (random == nil || random.IntN(2) == 0) {
			s.world.countEvent("fault: file with an unsynced entry lost")
			delete(s.disk, name)
		}
		f.hasUnsyncedEntry = false
	}
}

// revertLockChanges reverts a random suffix of s.lockChanges, or none if random is nil. The rest become durable.
func (s *server) revertLockChanges(random *rand.Rand) {
	changes := s.lockChanges
	s.lockChanges = nil
	if random == nil {
		return
	}
	for _, change := range slices.Backward(changes[random.IntN(len(changes)+1):]) {
		s.world.countEvent("fault: lock change reverted")
		if change.previous == nil {
			delete(s.disk, change.path)
		} else {
			s.disk[change.path] = change.previous
		}
	}
}
