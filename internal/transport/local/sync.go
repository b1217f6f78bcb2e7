package local

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"sync"
)

// ErrSyncFailed is returned by every write once an fsync has failed. The kernel may have dropped
// the dirty pages, so a later successful fsync proves nothing about the bytes before it.
var ErrSyncFailed = errors.New("fsync failed, so no more writes are acknowledged; check the disk, then restart")

// syncer shares one fsync among the concurrent writers of a file or directory. Different files are
// synced in parallel.
type syncer struct {
	syncFile func(*os.File) error

	mutex   sync.Mutex
	queues  map[string][]*syncQueue // by path; more than one only after a replace or a delete
	failure error
}

// syncQueue is the state of one inode while it is being synced.
type syncQueue struct {
	info    fs.FileInfo
	running chan struct{} // closed when the running fsync ends
	next    chan struct{} // closed when the following fsync ends; nil if nobody waits for it
}

func (s *syncer) getFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure
}

// syncShared returns once an fsync of file that started after the call has ended.
func (s *syncer) syncShared(name string, file *os.File, info fs.FileInfo) error {
	s.mutex.Lock()
	var queue *syncQueue
	queueIndex := slices.IndexFunc(s.queues[name], func(other *syncQueue) bool { return os.SameFile(other.info, info) })
	if queueIndex < 0 {
		if s.queues == nil {
			s.queues = map[string][]*syncQueue{}
		}
		queue = &syncQueue{info: info, running: make(chan struct{})}
		s.queues[name] = append(s.queues[name], queue)
		s.mutex.Unlock()
	} else {
		queue = s.queues[name][queueIndex]
		if next := queue.next; next != nil {
			s.mutex.Unlock()
			<-next
			return s.getFailure()
		}
		// The first waiter runs the following fsync for all waiters.
		running := queue.running
		queue.next = make(chan struct{})
		s.mutex.Unlock()
		<-running
	}

	err := s.syncFile(file)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil && s.failure == nil {
		s.failure = fmt.Errorf("%w: %s", ErrSyncFailed, err.Error())
	}
	close(queue.running)
	queue.running, queue.next = queue.next, nil
	if queue.running == nil {
		s.queues[name] = slices.DeleteFunc(s.queues[name], func(other *syncQueue) bool { return other == queue })
		if len(s.queues[name]) == 0 {
			delete(s.queues, name)
		}
	}
	return s.failure
}

func (t *Transport) syncDirectory(root *os.Root, name string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot flush a directory handle; NTFS journals directory changes.
	}
	directory, err := root.OpenFile(name, os.O_RDONLY|nonblockingFlag, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	info, err := directory.Stat()
	if err != nil {
		return err
	}
	return t.syncer.syncShared(name, directory, info)
}
