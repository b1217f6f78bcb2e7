package loss

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/object"
)

// fileName is the side file of a clone with the entries that it has read from its remotes.
const fileName = "accepted-losses"

// Store is the local store of a clone.
type Store interface {
	Has(hash object.Hash) (bool, error)
	ReadFile(name string) ([]byte, error)
	WriteFile(name string, data []byte, durable bool) error
}

// Set is a set of entries. It is safe for concurrent use. A nil Set is empty, and stays so.
type Set struct {
	store Store // nil if the set is in memory only

	mutex    sync.Mutex
	isLoaded bool
	// loadErr is set if the file is unreadable. The next Add replaces it.
	loadErr error
	entries []Entry
	indexes map[entryKey]int
}

// NewSet returns a set of entries that is in memory only.
func NewSet(entries ...Entry) *Set {
	s := &Set{isLoaded: true, indexes: map[entryKey]int{}}
	s.insertLocked(entries)
	return s
}

// OpenSet returns the set of the clone that has store. It does no I/O.
func OpenSet(store Store) *Set { return &Set{store: store, indexes: map[entryKey]int{}} }

// Invalidate makes the next use of s add the entries that other processes have stored.
func (s *Set) Invalidate() {
	if s != nil && s.store != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isLoaded = false
	}
}

func (s *Set) loadLocked() {
	if s.isLoaded {
		return
	}
	data, err := s.store.ReadFile(fileName)
	if s.isLoaded, s.loadErr = true, nil; err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.loadErr = fmt.Errorf("read the accepted losses of this clone: %w", err)
	}
	s.insertLocked(DecodeEntries(data))
}

func (s *Set) insertLocked(entries []Entry) {
	for _, entry := range entries {
		if _, found := s.indexes[entry.getKey()]; !found {
			s.indexes[entry.getKey()], s.entries = len(s.entries), append(s.entries, entry)
		}
	}
}

// Add adds entries, durably if s belongs to a clone. It sets their IsLocal.
func (s *Set) Add(entries ...Entry) error {
	if s == nil || len(entries) == 0 {
		return nil
	}
	s.Invalidate()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loadLocked()
	added := slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool {
		_, found := s.indexes[entry.getKey()]
		return found
	})
	for index, entry := range added {
		added[index].IsLocal = entry.IsGap() && s.hasObject(entry.Object)
	}
	if s.store != nil && (len(added) > 0 || s.loadErr != nil) {
		if err := s.store.WriteFile(fileName, EncodeEntries(slices.Concat(s.entries, added)), true); err != nil {
			return fmt.Errorf("store the accepted losses: %w", err)
		}
	}
	s.loadErr = nil
	s.insertLocked(added)
	return nil
}

// hasObject treats an unreadable index as presence: the read that follows reports the error.
func (s *Set) hasObject(hash object.Hash) bool {
	if s.store == nil {
		return false
	}
	found, err := s.store.Has(hash)
	return found || err != nil
}

func (s *Set) findEntry(key entryKey) (entry Entry, found bool) {
	if s == nil {
		return entry, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loadLocked()
	index, found := s.indexes[key]
	if found {
		entry = s.entries[index]
	}
	return entry, found
}

// Contains reports whether s has an entry with the key of entry.
func (s *Set) Contains(entry Entry) bool {
	_, found := s.findEntry(entry.getKey())
	return found
}

// ListEntries returns the entries, which are read-only, in the order of their addition.
func (s *Set) ListEntries() ([]Entry, error) {
	if s == nil {
		return nil, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loadLocked()
	return slices.Clip(s.entries), s.loadErr
}

// CountEntries returns the number of entries, which only grows.
func (s *Set) CountEntries() int {
	entries, _ := s.ListEntries()
	return len(entries)
}

// IsEmpty reports whether no loss is known.
func (s *Set) IsEmpty() bool { return s.CountEntries() == 0 }

// IsLost reports whether the loss of the object hash has been accepted. A copy of it may have been found since.
func (s *Set) IsLost(hash object.Hash) bool { return s.Contains(Entry{Object: hash}) }

// IsIncomplete reports whether commit is lost, or is stored without its lost objects.
func (s *Set) IsIncomplete(commit object.Hash) bool {
	return s.IsLost(commit) || s.Contains(Entry{Commit: commit})
}

// MayLack reports whether the closure check of commit may lack the object hash. A concurrent walk ends at any of the lost
// nodes, so an incomplete commit may lack any lost object.
func (s *Set) MayLack(commit, hash object.Hash) bool {
	return s.Contains(Entry{Commit: commit, Object: hash}) || (s.Contains(Entry{Commit: commit}) && s.IsLost(hash))
}

// SelectUnaccepted returns those of hashes for which IsLost returns false.
func (s *Set) SelectUnaccepted(hashes []object.Hash) []object.Hash {
	return slices.DeleteFunc(slices.Clone(hashes), s.IsLost)
}

// IsDiscarded reports whether an accepted loss has moved the ref name back to before commit.
func (s *Set) IsDiscarded(name string, commit object.Hash) bool {
	return s.Contains(Entry{Commit: commit, Ref: name})
}

// WasGap reports whether commit has a gap without IsLocal, even if the clone has since received it.
func (s *Set) WasGap(commit object.Hash) bool {
	gap, found := s.findEntry(entryKey{object: commit, isGap: true})
	return found && !gap.IsLocal
}

// FindGap returns the gap of commit, unless the clone has that commit.
func (s *Set) FindGap(commit object.Hash) (gap Entry, found bool) {
	gap, found = s.findEntry(entryKey{object: commit, isGap: true})
	return gap, found && !gap.IsLocal && !s.hasObject(commit)
}

// SkipGaps returns commits with each gap replaced by its nearest ancestors that are no gaps, and the skipped commits.
func (s *Set) SkipGaps(commits []object.Hash) (readable, skipped []object.Hash) {
	isVisited := map[object.Hash]bool{}
	for queue := slices.Clone(commits); len(queue) > 0; queue = queue[1:] {
		if isVisited[queue[0]] {
			continue
		}
		isVisited[queue[0]] = true
		if gap, found := s.FindGap(queue[0]); found {
			skipped, queue = append(skipped, queue[0]), append(queue, gap.Ancestors...)
		} else {
			readable = append(readable, queue[0])
		}
	}
	return readable, skipped
}
