package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"sort"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// A collection has two parts. RemoveObjects drops index entries in one commit, while no other command can come to depend on
// them. CompactPacks then frees their bytes, beside any reader or writer.

const (
	// pinLock serializes the changes of the shared lock of that name, and is held to remove objects.
	pinLock = "pins"
	// removalMetadata counts the calls of RemoveObjects.
	removalMetadata = "removal-count"
)

// GetRemovalCount returns a number that grows whenever objects are removed.
func (s State) GetRemovalCount() uint64 {
	count, _ := binary.Uvarint(s.GetMetadata(removalMetadata))
	return count
}

// pinSet counts the pins of one Store by the removal count at which they were taken.
type pinSet struct {
	mutex  sync.Mutex
	counts map[uint64]int
}

func (p *pinSet) addPins(removalCount uint64, pinCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.counts == nil {
		p.counts = map[uint64]int{}
	}
	if p.counts[removalCount] += pinCount; p.counts[removalCount] == 0 {
		delete(p.counts, removalCount)
	}
}

// checkState fails if objects have been removed in spite of a pin, whose lock file was deleted or could not be created.
func (p *pinSet) checkState(state State) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for removalCount := range p.counts {
		if removalCount != state.GetRemovalCount() {
			return errors.New("`bkv gc` has run during this command, as after the deletion of a file in .bkv/locks; run the command again")
		}
	}
	return nil
}

// PinObjects prevents the removal of any object until unpin is called. A command needs it if it writes objects that it will
// refer to, and does not hold one of the locks that a collection takes.
func (s *Store) PinObjects(ctx context.Context) (unpin func(), err error) {
	unpin, _, err = s.pinAtRemovalCount(ctx)
	return unpin, err
}

// pinAtRemovalCount is PinObjects, and also returns the current result of State.GetRemovalCount.
func (s *Store) pinAtRemovalCount(ctx context.Context) (unpin func(), removalCount uint64, _ error) {
	unlockShared := func() {}
	// Any other failure, as in a read-only clone, is left to the command's first write.
	if unlock, err := s.lockInternal(ctx, pinLock); errors.Is(err, failure.ErrUnreachable) || (err != nil && ctx.Err() != nil) {
		return nil, 0, err
	} else if err == nil {
		defer unlock()
		if acquired, err := s.Files.LockShared(pinLock); err == nil {
			unlockShared = acquired
		}
	}
	current, err := s.revalidateManifest()
	if err != nil {
		unlockShared()
		return nil, 0, err
	}
	removalCount = current.state.GetRemovalCount()
	s.pins.addPins(removalCount, 1)
	return func() {
		s.pins.addPins(removalCount, -1)
		unlockShared()
	}, removalCount, nil
}

// ExcludePins makes PinObjects wait until unlock is called. It returns vfs.ErrLocked if there is a pin.
func (s *Store) ExcludePins(ctx context.Context) (unlock func(), err error) {
	if unlock, err = s.lockInternal(ctx, pinLock); err == nil && s.Files.IsLockedShared(pinLock) {
		unlock()
		return nil, vfs.ErrLocked
	}
	return unlock, err
}

// Inventory lists the flushed objects in hash order. It takes 48 bytes of memory for each.
type Inventory []InventoryEntry

// InventoryEntry describes one object.
type InventoryEntry struct {
	Hash object.Hash
	// Size is the space of its record, its delta and their index entries.
	Size uint32
	// Flags and Counts belong to the caller.
	Flags  uint32
	Counts [2]int32
}

// FindIndex returns the index of hash.
func (v Inventory) FindIndex(hash object.Hash) (index int, found bool) { return v.findPrefix(hash[:]) }

func (v Inventory) findPrefix(prefix []byte) (index int, found bool) {
	return sort.Find(len(v), func(index int) int { return bytes.Compare(prefix, v[index].Hash[:len(prefix)]) })
}

// visitEntries calls visit for the newest index entry of each flushed object and delta, in key order.
func (s *Store) visitEntries(ctx context.Context, visit func(entry []byte) error) error {
	current, err := s.Files.loadManifest(nil)
	if err != nil {
		return err
	}
	defer current.close(nil)
	sources, corruptRuns := s.listIntactSources(current)
	if len(corruptRuns) > 0 {
		return failure.Errorf(failure.ErrCorrupt, "list objects: %w", corruptRuns[0].openError)
	}
	return mergeNewestEntries(ctx, sources, visit)
}

// ReadInventory returns the Inventory of s.
func (s *Store) ReadInventory(ctx context.Context) (inventory Inventory, _ error) {
	current, err := s.revalidateManifest()
	if err != nil {
		return nil, err
	}
	expectedCount := len(s.listRecentEntries(current)) / entrySize
	for _, run := range current.runs {
		expectedCount += int(run.entryCount)
	}
	inventory = make(Inventory, 0, expectedCount)
	var deltas Inventory
	err = s.visitEntries(ctx, func(entry []byte) error {
		if next := (InventoryEntry{Hash: object.Hash(entry), Size: decodeLocation(entry).length + RecordChecksumSize + entrySize}); isDeltaKey(next.Hash) {
			deltas = append(deltas, next)
		} else {
			inventory = append(inventory, next)
		}
		return nil
	})
	for _, delta := range deltas {
		if index, found := inventory.findPrefix(delta.Hash[:deltaKeyOffset]); found {
			inventory[index].Size += delta.Size
		}
	}
	return inventory, err
}

// RemoveObjects durably removes the entries of inventory for which isRemoved is true, and the deltas of absent objects. The
// caller holds ExcludePins, and the locks of the commands that take no pin. If ctx ends first, nothing is removed.
func (s *Store) RemoveObjects(ctx context.Context, inventory Inventory, isRemoved func(InventoryEntry) bool) error {
	unlock, err := s.lockInternal(ctx, mergeLock)
	if err != nil {
		return err
	}
	defer unlock()
	// A replacement rewrites the manifest, which moves the recent entries into a run.
	if err := s.commit(transaction{replacement: &runReplacement{}}); err != nil {
		return err
	}
	current, err := s.revalidateManifest()
	if err != nil || len(current.runs) == 0 {
		return err
	}
	descriptors := describeRuns(current.runs)
	entryCount, err := s.Files.writeMergeOutput(ctx, descriptors, func(key object.Hash) bool {
		if isDeltaKey(key) {
			index, found := inventory.findPrefix(key[:deltaKeyOffset])
			return !found || isRemoved(inventory[index])
		}
		index, found := inventory.FindIndex(key)
		return found && isRemoved(inventory[index])
	})
	if err != nil {
		return err
	}
	t := transaction{replacement: &runReplacement{descriptors, entryCount}}
	WithMetadata(removalMetadata, binary.AppendUvarint(nil, current.state.GetRemovalCount()+1))(&t)
	return s.commit(t)
}

// MeasureSize returns the total size of the files of the store.
func (s *Files) MeasureSize() int64 { return s.measurePath(s.directory) }

// measurePath counts a file that cannot be examined, such as one that has just been deleted, as empty.
func (s *Files) measurePath(path string) (size int64) {
	info, _ := s.fsys.Stat(path)
	if !info.IsDirectory {
		return info.Size
	}
	names, _ := s.fsys.ListDirectory(path)
	for _, name := range names {
		size += s.measurePath(path + "/" + name)
	}
	return size
}

// MeasureOverhead returns the size of the files other than the packs and the index runs.
func (s *Files) MeasureOverhead() int64 {
	return s.MeasureSize() - s.measurePath(s.getPath(packDirectory)) - s.measurePath(s.getPath(indexDirectory)) + s.measurePath(s.getManifestCopyPath())
}
