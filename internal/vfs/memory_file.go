package vfs

import (
	"io"
	"io/fs"
)

// inode is a file, or a directory if children is not nil. Guarded by disk.mutex.
type inode struct {
	data, durableData []byte
	dirtyRanges       []byteRange

	children, durableChildren map[string]*inode
	unsyncedChanges           []entryChange

	lock *heldLock
	// nameLocks holds a node without a directory entry for each name of TryLockName.
	nameLocks map[string]*inode
}

type byteRange struct{ start, end int }

// entryChange is one atomic change of a directory. A rename sets both names.
type entryChange struct {
	removed, added string
	node           *inode
}

func (c entryChange) applyTo(children map[string]*inode) {
	delete(children, c.removed)
	if c.node != nil {
		children[c.added] = c.node
	}
}

func newDirectory() *inode {
	return &inode{children: map[string]*inode{}, nameLocks: map[string]*inode{}}
}

func (n *inode) isDirectory() bool { return n.children != nil }

func (n *inode) getInfo() Info {
	return Info{Size: int64(len(n.data)), IsDirectory: n.isDirectory(), identity: n}
}

func (n *inode) changeEntries(change entryChange) {
	change.applyTo(n.children)
	n.unsyncedChanges = append(n.unsyncedChanges, change)
}

// resizeBytes truncates data to size, or extends it with zeros.
func resizeBytes(data []byte, size int) []byte {
	if size <= len(data) {
		return data[:size]
	}
	return append(data, make([]byte, size-len(data))...)
}

func (n *inode) resize(size int) {
	if size > len(n.data) {
		n.dirtyRanges = append(n.dirtyRanges, byteRange{len(n.data), size})
	}
	n.data = resizeBytes(n.data, size)
}

type memoryFile struct {
	process          *Memory
	path             string
	node             *inode
	writable, closed bool
}

// runOperation is Memory.runOperation for an open file. apply is not called after a fault, except
// for a write or sync, whose failure has side effects.
func (f *memoryFile) runOperation(operation Operation, apply func(fault error) error) error {
	return f.process.runOperation(operation, f.path, func(fault error) error {
		switch {
		case f.closed:
			return fs.ErrClosed
		case !f.writable && (operation == OperationWrite || operation == OperationTruncate):
			return fs.ErrPermission
		case fault != nil && operation != OperationWrite && operation != OperationSync:
			return fault
		}
		return apply(fault)
	})
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationRead, func(error) error {
		count = copy(buffer, f.node.data[min(offset, int64(len(f.node.data))):])
		return nil
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationWrite, func(fault error) error {
		if fault != nil {
			data = data[:len(data)/2]
		}
		if written := (byteRange{int(offset), int(offset) + len(data)}); len(data) > 0 {
			f.node.resize(max(len(f.node.data), written.end))
			count = copy(f.node.data[offset:], data)
			f.node.dirtyRanges = append(f.node.dirtyRanges, written)
		}
		return fault
	})
	return count, err
}

func (f *memoryFile) Stat() (info Info, err error) {
	err = f.runOperation(OperationStat, func(error) error {
		info = f.node.getInfo()
		return nil
	})
	return info, err
}

func (f *memoryFile) Truncate(size int64) error {
	return f.runOperation(OperationTruncate, func(error) error {
		f.node.resize(int(size))
		return nil
	})
}

func (f *memoryFile) Sync() error {
	return f.runOperation(OperationSync, func(fault error) error {
		node, size := f.node, len(f.node.data)
		if fault == nil {
			node.durableData = resizeBytes(node.durableData, size)
			for _, dirty := range node.dirtyRanges {
				start := min(dirty.start, size)
				copy(node.durableData[start:], node.data[start:min(dirty.end, size)])
			}
		}
		node.dirtyRanges = nil
		return fault
	})
}

func (f *memoryFile) StartWriteback(_, _ int64) {}

func (f *memoryFile) Map(length int64) (data []byte, unmap func(), err error) {
	err = f.runOperation(OperationMap, func(error) error {
		if length > int64(len(f.node.data)) {
			return io.ErrUnexpectedEOF
		}
		data, unmap = f.node.data[:length:length], func() {}
		return nil
	})
	return data, unmap, err
}

func (f *memoryFile) Close() error {
	f.process.disk.mutex.Lock()
	defer f.process.disk.mutex.Unlock()
	if f.closed {
		return &fs.PathError{Op: "close", Path: f.path, Err: fs.ErrClosed}
	}
	f.closed = true
	return nil
}
