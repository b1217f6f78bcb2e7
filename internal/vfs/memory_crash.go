package vfs

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
)

// sectorSize is the unit in which unsynced bytes survive a power loss. It is smaller than any
// device's, so that short writes tear too.
const sectorSize = 64

// Crash models a power loss: it kills every process on the disk, and returns a process on a new
// disk that holds what was synced. If random is not nil, a random subset of the unsynced directory
// changes, file sizes and sectors also survives; a lost sector keeps its old contents, or zeros.
func (m *Memory) Crash(random *rand.Rand) *Memory {
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	m.disk.crashed = true
	m.disk.root.wakeWaiters()
	return &Memory{disk: &disk{root: m.disk.root.copyDurable(random)}}
}

// Clone returns a process on a new disk that holds a synced copy of the current contents.
func (m *Memory) Clone() *Memory {
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	return &Memory{disk: &disk{root: m.disk.root.copyCurrent()}}
}

// wakeWaiters makes the callers of Lock on a crashed disk retry, and so fail.
func (n *inode) wakeWaiters() {
	if n.lock != nil {
		close(n.lock.released)
		n.lock.released = make(chan struct{})
	}
	for _, child := range n.children {
		child.wakeWaiters()
	}
}

func newSyncedFile(data []byte) *inode { return &inode{data: data, durableData: bytes.Clone(data)} }

// newSyncedDirectory copies children in name order, which keeps seeded runs reproducible.
func newSyncedDirectory(children map[string]*inode, copyChild func(*inode) *inode) *inode {
	directory := newDirectory()
	for _, name := range slices.Sorted(maps.Keys(children)) {
		directory.children[name] = copyChild(children[name])
	}
	directory.durableChildren = maps.Clone(directory.children)
	return directory
}

func (n *inode) copyCurrent() *inode {
	if n.isDirectory() {
		return newSyncedDirectory(n.children, (*inode).copyCurrent)
	}
	return newSyncedFile(bytes.Clone(n.data))
}

func (n *inode) copyDurable(random *rand.Rand) *inode {
	if !n.isDirectory() {
		return newSyncedFile(n.drawSurvivingData(random))
	}
	children := map[string]*inode{}
	maps.Copy(children, n.durableChildren)
	for _, change := range n.unsyncedChanges {
		if random != nil && random.IntN(2) == 0 {
			change.applyTo(children)
		}
	}
	return newSyncedDirectory(children, func(child *inode) *inode { return child.copyDurable(random) })
}

func (n *inode) drawSurvivingData(random *rand.Rand) []byte {
	data := bytes.Clone(n.durableData)
	if random == nil {
		return data
	}
	shorter, longer := min(len(data), len(n.data)), max(len(data), len(n.data))
	sizes := [...]int{len(data), len(n.data), len(n.data), shorter + random.IntN(longer-shorter+1)}
	data = resizeBytes(data, sizes[random.IntN(len(sizes))])
	survivalPercent := [...]int{0, 50, 90, 100}[random.IntN(4)]
	limit := min(len(data), len(n.data))
	for start := 0; start < limit; start += sectorSize {
		end := min(start+sectorSize, limit)
		if !bytes.Equal(data[start:end], n.data[start:end]) && random.IntN(100) < survivalPercent {
			copy(data[start:end], n.data[start:end])
		}
	}
	return data
}
