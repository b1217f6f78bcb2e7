package local

import (
	"io/fs"
	"os"
	"path"
	"sync"
	"sync/atomic"
)

// maxCachedEntries bounds entryCache. An evicted entry costs one more directory sync.
const maxCachedEntries = 1 << 16

// entryCache records which directory entries this process has made durable. A file that merely
// exists may have been created by a request that failed, or has not reached its directory sync yet.
type entryCache struct {
	mutex   sync.Mutex
	entries map[string]*directoryEntry
}

type directoryEntry struct {
	info      fs.FileInfo // nil for a directory
	isDurable atomic.Bool
}

// getFileEntry returns the entry of a file that was just opened. An empty file may be new even if
// its inode number is not, so its entry is never taken from the cache.
func (c *entryCache) getFileEntry(name string, info fs.FileInfo) *directoryEntry {
	return c.getEntry(name, info, func(cached *directoryEntry) bool {
		return info.Size() > 0 && os.SameFile(cached.info, info)
	})
}

func (c *entryCache) getDirectoryEntry(name string) *directoryEntry {
	return c.getEntry(name, nil, func(cached *directoryEntry) bool { return cached.info == nil })
}

func (c *entryCache) getEntry(name string, info fs.FileInfo, isCurrent func(*directoryEntry) bool) *directoryEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.entries[name]; cached != nil && isCurrent(cached) {
		return cached
	}
	if c.entries == nil || len(c.entries) >= maxCachedEntries {
		c.entries = map[string]*directoryEntry{}
	}
	entry := &directoryEntry{info: info}
	c.entries[name] = entry
	return entry
}

func (c *entryCache) removeEntry(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.entries, name)
}

// syncEntry makes the directory entries of name and of its ancestors below the root durable.
func (t *Transport) syncEntry(root *os.Root, name string, entry *directoryEntry) error {
	if entry.isDurable.Load() {
		return nil
	}
	parent := path.Dir(name)
	if err := t.syncer.syncDirectory(root, parent); err != nil {
		return err
	}
	if parent != "." {
		if err := t.syncEntry(root, parent, t.entries.getDirectoryEntry(parent)); err != nil {
			return err
		}
	}
	entry.isDurable.Store(true)
	return nil
}
