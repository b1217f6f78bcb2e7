package sim

import (
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/transport"
)

// A file that an append creates has an unsynced directory entry until some append syncs its directory. The
// entries of locks are never synced, since safety must not depend on them (I1).

func isLockPath(name string) bool { return path.Base(path.Dir(name)) == "locks" }

// createParent applies r.createsParent.
func (s *server) createParent(r *request) error {
	parent := path.Dir(r.path)
	if !r.createsParent || s.disk[parent] != nil {
		return nil
	} else if s.getFreeBytes() == 0 {
		return transport.ErrNoSpace
	}
	return s.disk.setEntry(parent, &file{isDirectory: true, hasUnsyncedEntry: true}, s.getTime())
}

// syncEntries follows an fsync of each directory above name, up to one of durableDirectories. Among the siblings of name, only the results of a replace count on that.
func (d disk) syncEntries(name string, durableDirectories ...string) {
	directory := path.Dir(name)
	for sibling, f := range d {
		if f.hasUnsyncedEntry && f.isReplacement && path.Dir(sibling) == directory {
			f.hasUnsyncedEntry = false
		}
	}
	for ; directory != "." && !slices.Contains(durableDirectories, directory); directory = path.Dir(directory) {
		if f := d[directory]; f != nil {
			f.hasUnsyncedEntry = false
		}
	}
}

// lockChange is a mkdir or delete of a lock. previous is nil if the lock did not exist.
type lockChange struct {
	path     string
	previous *file
}

// recordLockChange makes r, which is about to be applied, revertible if it changes a lock.
func (s *server) recordLockChange(r *request) {
	if r.isWrite() && isLockPath(r.path) {
		s.lockChanges = append(s.lockChanges, lockChange{r.path, s.disk[r.path]})
	}
}

// loseUnsyncedFiles deletes a random subset of the files with an unsynced entry, or all if random is nil.
func (s *server) loseUnsyncedFiles(random *rand.Rand) {
	for _, name := range s.disk.listPaths() {
		f := s.disk[name]
		for f != nil && f.hasUnsyncedEntry && (random == nil || random.IntN(2) == 0) {
			s.world.countEvent("fault: file with an unsynced entry lost")
			s.world.printTrace("server%d loses the directory entry of %s", s.index, name)
			f = f.replaced
		}
		if f == nil || (s.disk[path.Dir(name)] == nil && strings.HasPrefix(name, storePrefix)) {
			delete(s.disk, name)
		} else {
			s.disk[name], f.hasUnsyncedEntry = f, false
		}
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
