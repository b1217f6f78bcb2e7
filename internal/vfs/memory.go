package vfs

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// Operation names a file system call for a FaultHook.
type Operation string

// The operations that a FaultHook can fail.
const (
	OperationOpen          Operation = "open"
	OperationCreate        Operation = "create" // OpenFile with os.O_CREATE or os.O_TRUNC
	OperationStat          Operation = "stat"
	OperationMkdir         Operation = "mkdir"
	OperationList          Operation = "list"
	OperationSyncDirectory Operation = "sync directory"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationLock          Operation = "lock"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationSync          Operation = "sync"
	OperationMap           Operation = "map"
)

// FaultHook runs before each operation, and fails it by returning an error. A failed write stores
// the first half of its bytes, and a failed sync discards the pending writeback, as Linux does.
// The hook may call any method of Memory, Kill and Crash included.
type FaultHook func(operation Operation, path string) error

// ErrKilled is the error of every operation of a Memory after Kill or Crash.
var ErrKilled = errors.New("process was killed")

var (
	errWrongFileType     = errors.New("wrong file type")
	errDirectoryNotEmpty = errors.New("directory not empty")
)

// Memory is one process's view of an in-memory disk. Relative paths start at the root. Lock waits
// on channels, so it can be used under testing/synctest.
type Memory struct {
	disk *disk
	// Guarded by disk.mutex.
	killed bool
	hook   FaultHook
	locks  []*heldLock
}

var _ FS = (*Memory)(nil)

type disk struct {
	mutex   sync.Mutex
	root    *inode
	crashed bool
}

type heldLock struct {
	node     *inode
	released chan struct{}
}

// NewMemory returns a process on a new, empty disk.
func NewMemory() *Memory { return &Memory{disk: &disk{root: newDirectory()}} }

// NewProcess returns another process on the same disk, without a FaultHook.
func (m *Memory) NewProcess() *Memory { return &Memory{disk: m.disk} }

// SetFaultHook installs hook for this process. A nil hook removes it.
func (m *Memory) SetFaultHook(hook FaultHook) {
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	m.hook = hook
}

// Kill releases this process's locks and fails its later operations. Its unsynced writes remain.
func (m *Memory) Kill() {
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	m.killed = true
	for len(m.locks) > 0 {
		m.releaseLock(m.locks[0])
	}
}

// runOperation calls the hook, and then apply under the disk's mutex with the hook's error.
func (m *Memory) runOperation(operation Operation, path string, apply func(fault error) error) (err error) {
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	if hook := m.hook; hook != nil && !m.killed && !m.disk.crashed {
		func() {
			m.disk.mutex.Unlock()
			defer m.disk.mutex.Lock()
			err = hook(operation, path)
		}()
	}
	if m.killed || m.disk.crashed {
		err = ErrKilled
	} else {
		err = apply(err)
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

// entry is a resolved path. node is nil if parent has no such name.
type entry struct {
	parent, node *inode
	name         string
}

func (d *disk) resolvePath(name string) (entry, error) {
	resolved := entry{node: d.root}
	if name = filepath.ToSlash(name); strings.Contains(name, "..") {
		name = path.Clean("/" + name)
	}
	for component := range strings.SplitSeq(name, "/") {
		switch {
		case component == "" || component == ".":
		case resolved.node == nil:
			return entry{}, fs.ErrNotExist
		case !resolved.node.isDirectory():
			return entry{}, errWrongFileType
		default:
			resolved = entry{resolved.node, resolved.node.children[component], component}
		}
	}
	return resolved, nil
}

// runOnEntry is runOperation for an operation on a path, which must exist if mustExist is set.
func (m *Memory) runOnEntry(operation Operation, path string, mustExist bool, apply func(entry) error) error {
	return m.runOperation(operation, path, func(fault error) error {
		if fault != nil {
			return fault
		}
		resolved, err := m.disk.resolvePath(path)
		if err != nil {
			return err
		}
		if mustExist && resolved.node == nil {
			return fs.ErrNotExist
		}
		return apply(resolved)
	})
}

// OpenFile implements FS.
func (m *Memory) OpenFile(path string, flag int) (file File, err error) {
	operation := OperationOpen
	if flag&(os.O_CREATE|os.O_TRUNC) != 0 {
		operation = OperationCreate
	}
	err = m.runOnEntry(operation, path, flag&os.O_CREATE == 0, func(e entry) error {
		switch {
		case e.node == nil:
			e.node = e.create(&inode{})
		case flag&os.O_EXCL != 0:
			return fs.ErrExist
		case e.node.isDirectory():
			return errWrongFileType
		case flag&os.O_TRUNC != 0:
			e.node.resize(0)
		}
		file = &memoryFile{process: m, path: path, node: e.node, writable: flag&(os.O_RDWR|os.O_WRONLY) != 0}
		return nil
	})
	return file, err
}

func (e entry) create(node *inode) *inode {
	e.parent.changeEntries(entryChange{added: e.name, node: node})
	return node
}

// Stat implements FS.
func (m *Memory) Stat(path string) (info Info, err error) {
	err = m.runOnEntry(OperationStat, path, true, func(e entry) error {
		info = e.node.getInfo()
		return nil
	})
	return info, err
}

// Mkdir implements FS.
func (m *Memory) Mkdir(path string) error {
	return m.runOnEntry(OperationMkdir, path, false, func(e entry) error {
		if e.node != nil {
			return fs.ErrExist
		}
		e.create(newDirectory())
		return nil
	})
}

// ListDirectory implements FS.
func (m *Memory) ListDirectory(path string) (names []string, err error) {
	err = m.runOnEntry(OperationList, path, true, func(e entry) error {
		if !e.node.isDirectory() {
			return errWrongFileType
		}
		names = slices.Sorted(maps.Keys(e.node.children))
		return nil
	})
	return names, err
}

// RestrictDirectory implements FS. The model has no permissions.
func (*Memory) RestrictDirectory(string) {}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(path string) error {
	return m.runOnEntry(OperationSyncDirectory, path, true, func(e entry) error {
		e.node.durableChildren, e.node.unsyncedChanges = maps.Clone(e.node.children), nil
		return nil
	})
}

// Rename implements FS.
func (m *Memory) Rename(oldPath, newPath string) error {
	return m.runOnEntry(OperationRename, oldPath, true, func(source entry) error {
		target, err := m.disk.resolvePath(newPath)
		switch {
		case err != nil:
			return err
		case target.parent != source.parent:
			return errors.ErrUnsupported
		case target.node != nil && target.node.isDirectory():
			return fs.ErrExist
		}
		source.parent.changeEntries(entryChange{removed: source.name, added: target.name, node: source.node})
		return nil
	})
}

// Remove implements FS.
func (m *Memory) Remove(path string) error {
	return m.runOnEntry(OperationRemove, path, true, func(e entry) error {
		if len(e.node.children) > 0 || e.parent == nil {
			return errDirectoryNotEmpty
		}
		e.parent.changeEntries(entryChange{removed: e.name})
		return nil
	})
}

// acquireLock takes the lock on path, or returns ErrLocked and a channel closed on its release.
func (m *Memory) acquireLock(path string) (unlock func(), released <-chan struct{}, err error) {
	err = m.runOnEntry(OperationLock, path, false, func(e entry) error {
		if e.node == nil {
			e.node = e.create(&inode{})
		}
		if e.node.lock != nil {
			released = e.node.lock.released
			return ErrLocked
		}
		unlock = m.holdLock(e.node)
		return nil
	})
	return unlock, released, err
}

// holdLock takes the free lock of node. The caller holds the disk's mutex.
func (m *Memory) holdLock(node *inode) (unlock func()) {
	lock := &heldLock{node, make(chan struct{})}
	node.lock, m.locks = lock, append(m.locks, lock)
	return func() {
		m.disk.mutex.Lock()
		defer m.disk.mutex.Unlock()
		m.releaseLock(lock)
	}
}

// TryLockName implements FS. It does not access the disk, so it calls no FaultHook.
func (m *Memory) TryLockName(directory, name string) (func(), error) {
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	resolved, err := m.disk.resolvePath(directory)
	switch {
	case m.killed || m.disk.crashed:
		return nil, ErrKilled
	case err != nil || resolved.node == nil || !resolved.node.isDirectory():
		return nil, &fs.PathError{Op: string(OperationLock), Path: directory, Err: fs.ErrNotExist}
	case resolved.node.nameLocks[name] == nil:
		resolved.node.nameLocks[name] = &inode{}
	case resolved.node.nameLocks[name].lock != nil:
		return nil, ErrLocked
	}
	return m.holdLock(resolved.node.nameLocks[name]), nil
}

func (m *Memory) releaseLock(lock *heldLock) {
	if index := slices.Index(m.locks, lock); index >= 0 {
		m.locks = slices.Delete(m.locks, index, index+1)
		lock.node.lock = nil
		close(lock.released)
	}
}

// TryLock implements FS.
func (m *Memory) TryLock(path string) (func(), error) {
	unlock, _, err := m.acquireLock(path)
	return unlock, err
}

// Lock implements FS.
func (m *Memory) Lock(ctx context.Context, path string) (func(), error) {
	for {
		unlock, released, err := m.acquireLock(path)
		if released == nil {
			return unlock, err
		}
		select {
		case <-released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
