package loss

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/object"
)

// fileName is the side file of a clone with the entries that it has read from its remotes. A merge needs them offline, so the file
// copyFileName, which is written first, replaces a corrupt one.
const fileName, copyFileName = "accepted-losses", "accepted-losses-copy"

// Store is the local store of a clone.
type Store interface {
	ReadFile(name string) ([]byte, error)
	WriteFile(name string, data []byte, durable bool) error
}

// Set is a set of entries. It is safe for concurrent use. A nil Set is empty, and stays so.
type Set struct {
	store Store // nil if the set is in memory only
	// isIndexed reports whether the clone has commit with its history.
	isIndexed func(commit object.Hash) bool

	mutex    sync.Mutex
	isLoaded bool
	// loadErr is set if both files are unreadable. The next Add replaces them.
	loadErr error
	entries []Entry
	indexes map[entryKey]int
	// isDiscarded has the commits that any ref has discarded.
	isDiscarded map[object.Hash]bool
	// gapDigests is the result of ListGapDigests.
	gapDigests []uint32
}

// NewSet returns a set of entries that is in memory only.
func NewSet(entries ...Entry) *Set {
	s := &Set{isLoaded: true}
	s.replaceLocked(entries)
	return s
}

// OpenSet returns the set of the clone that has store. isIndexed decides Entry.IsLocal. It does no I/O.
func OpenSet(store Store, isIndexed func(commit object.Hash) bool) *Set {
	return &Set{store: store, isIndexed: isIndexed}
}

// Invalidate makes the next use of s read its file again, which other processes may have changed.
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
		var copyErr error
		if data, copyErr = s.store.ReadFile(copyFileName); copyErr != nil {
			s.loadErr = fmt.Errorf("read the accepted losses of this clone: %w", err)
		}
	}
	s.replaceLocked(DecodeEntries(data))
}

func (s *Set) replaceLocked(entries []Entry) {
	s.entries, s.indexes, s.gapDigests = nil, map[entryKey]int{}, []uint32{0}
	s.isDiscarded = map[object.Hash]bool{}
	s.insertLocked(entries)
}

func (s *Set) insertLocked(entries []Entry) {
	for _, entry := range entries {
		if _, found := s.indexes[entry.getKey()]; !found {
			s.indexes[entry.getKey()], s.entries = len(s.entries), append(s.entries, entry)
			if entry.Ref != "" {
				s.isDiscarded[entry.Commit] = true
			}
			if entry.IsGap() && !entry.IsLocal {
				previous := s.gapDigests[len(s.gapDigests)-1]
				s.gapDigests = append(s.gapDigests, crc32.Update(previous, crc32.IEEETable, EncodeEntries([]Entry{entry})))
			}
		}
	}
}

// Add adds entries, durably if s belongs to a clone. It sets their IsLocal.
func (s *Set) Add(entries ...Entry) error {
	if s == nil || len(entries) == 0 {
		return nil
	}
	s.Invalidate()
	added := slices.DeleteFunc(slices.Clone(entries), s.Contains)
	for index, entry := range added {
		added[index].IsLocal = entry.IsGap() && s.isIndexed != nil && s.isIndexed(entry.Object)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loadLocked()
	if len(added) == 0 {
		return nil
	}
	if err := s.writeLocked(s.entries, added); err != nil {
		return err
	}
	s.insertLocked(added)
	return nil
}

// CloseGaps sets IsLocal for the gaps of commits, which the remote has again.
func (s *Set) CloseGaps(commits []object.Hash) error {
	s.Invalidate()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loadLocked()
	entries := slices.Clone(s.entries)
	for _, commit := range commits {
		if index, found := s.indexes[entryKey{object: commit, isGap: true}]; found {
			entries[index].IsLocal = true
		}
	}
	if err := s.writeLocked(entries, nil); err != nil {
		return err
	}
	s.replaceLocked(entries)
	return nil
}

func (s *Set) writeLocked(entries, added []Entry) error {
	if s.store == nil {
		return nil
	}
	data := EncodeEntries(slices.Concat(entries, added))
	for _, name := range []string{copyFileName, fileName} {
		if err := s.store.WriteFile(name, data, true); err != nil {
			return fmt.Errorf("store the accepted losses: %w", err)
		}
	}
	s.loadErr = nil
	return nil
}

// ListGapDigests returns a digest of each prefix of the gaps without IsLocal, from 0 for the empty one. It is read-only.
func (s *Set) ListGapDigests() []uint32 {
	if s == nil {
		return []uint32{0}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loadLocked()
	return s.gapDigests
}

// GetGapDigest returns the last result of ListGapDigests.
func (s *Set) GetGapDigest() uint32 {
	digests := s.ListGapDigests()
	return digests[len(digests)-1]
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

// CountEntries returns the number of entries.
func (s *Set) CountEntries() int {
	entries, _ := s.ListEntries()
	return len(entries)
}

// IsEmpty reports whether no loss is known.
func (s *Set) IsEmpty() bool { return s.CountEntries() == 0 }

// IsLost reports whether the loss of the object hash has been accepted. A copy of it may have been found since.
func (s *Set) IsLost(hash object.Hash) bool { return s.Contains(Entry{Object: hash}) }

// ListLostObjects returns the objects for which IsLost returns true, in the order of their addition.
func (s *Set) ListLostObjects() (hashes []object.Hash) {
	entries, _ := s.ListEntries() // IsLost then finds none either
	for _, entry := range entries {
		if entry.Commit.IsZero() && !entry.IsGap() {
			hashes = append(hashes, entry.Object)
		}
	}
	return hashes
}

// ListIncompleteCommits returns the gaps, and the commits that are stored without their lost objects.
func (s *Set) ListIncompleteCommits() (commits []object.Hash) {
	entries, _ := s.ListEntries() // IsIncomplete then finds none either
	for _, entry := range entries {
		if entry.IsGap() {
			commits = append(commits, entry.Object)
		} else if entry.Object.IsZero() && entry.Ref == "" {
			commits = append(commits, entry.Commit)
		}
	}
	return commits
}

// IsIncomplete reports whether commit is lost, or is stored without its lost objects.
func (s *Set) IsIncomplete(commit object.Hash) bool {
	return s.IsLost(commit) || s.Contains(Entry{Commit: commit})
}

// MayLack reports whether the closure check of commit may lack the object hash. A concurrent walk ends at any of the lost
// nodes, so an incomplete commit may lack any lost object.
func (s *Set) MayLack(commit, hash object.Hash) bool {
	return s.Contains(Entry{Commit: commit, Object: hash}) || (s.Contains(Entry{Commit: commit}) && s.IsLost(hash))
}

// IsAccepted reports whether the object hash is lost, or is a discarded commit, so that its absence is no new problem.
func (s *Set) IsAccepted(hash object.Hash) bool {
	if isLost := s.IsLost(hash); isLost || s == nil {
		return isLost
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isDiscarded[hash]
}

// SelectUnaccepted returns those of hashes for which IsAccepted returns false.
func (s *Set) SelectUnaccepted(hashes []object.Hash) []object.Hash {
	return slices.DeleteFunc(slices.Clone(hashes), s.IsAccepted)
}

// IsDiscarded reports whether an accepted loss has moved the ref name back to before commit.
func (s *Set) IsDiscarded(name string, commit object.Hash) bool {
	return s.Contains(Entry{Commit: commit, Ref: name})
}

// FindGap returns the gap of commit, unless that has IsLocal. A walk must then use it even if it can read the commit, whose
// parents may be lost without being listed.
func (s *Set) FindGap(commit object.Hash) (gap Entry, found bool) {
	gap, found = s.findEntry(entryKey{object: commit, isGap: true})
	return gap, found && !gap.IsLocal
}

// IsGap reports whether FindGap finds commit.
func (s *Set) IsGap(commit object.Hash) bool {
	_, found := s.FindGap(commit)
	return found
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
