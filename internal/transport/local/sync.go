package local

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/transport"
)

// ErrSyncFailed is returned by every write once an fsync has failed. The kernel may have dropped
// the dirty pages, so a later successful fsync proves nothing about the bytes before it.
var ErrSyncFailed = fmt.Errorf("%w, so it acknowledges no more writes; check and remount its disk, then restart",
	transport.ErrSyncFailed)

const (
	// maxConcurrentSyncs bounds the threads that are blocked in fsync. It is the usual queue depth of a disk.
	maxConcurrentSyncs = 256
	// At most maxBulkSyncs of them write minBulkSize bytes or more. That keeps the disk busy, and its
	// queue short for the small syncs that other clients are waiting for (journal/push-storm.md).
	maxBulkSyncs = 8
	minBulkSize  = 64 << 10
)

// syncer shares one fsync among the concurrent writers of a file or directory. Different files are
// synced in parallel.
type syncer struct {
	fsync                    func(*os.File) error
	semaphore, bulkSemaphore chan struct{}

	mutex   sync.Mutex
	queues  map[string][]*syncQueue // by path; more than one only after a replace or a delete
	failure error
}

// syncQueue is the state of one file or directory while it is being synced.
type syncQueue struct {
	info    fs.FileInfo // nil for a directory
	running *syncRound  // nil until the first round has a slot of the semaphore
	next    *syncRound  // the round that a new writer joins; nil if nobody is waiting
}

// syncRound is one fsync, and its result once done is closed.
type syncRound struct {
	done chan struct{}
	err  error
}

func (s *syncer) getFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure
}

// syncFile returns once an fsync of file that started after the call has ended.
// writtenSize is the number of bytes that the caller has written.
func (s *syncer) syncFile(name string, file *os.File, info fs.FileInfo, writtenSize int64) error {
	if writtenSize >= minBulkSize {
		s.bulkSemaphore <- struct{}{}
		defer func() { <-s.bulkSemaphore }()
	}
	return s.joinRound(name, info, func() error { return s.runFsync(file) })
}

// syncDirectory is syncFile for a directory. Only the writer that runs the fsync opens it.
func (s *syncer) syncDirectory(root *os.Root, name string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot flush a directory handle; NTFS journals directory changes.
	}
	return s.joinRound(name, nil, func() error {
		directory, err := root.OpenFile(name, os.O_RDONLY|nonblockingFlag, 0)
		if err != nil {
			return err
		}
		defer directory.Close()
		return s.runFsync(directory)
	})
}

func (s *syncer) runFsync(file *os.File) error {
	err := s.fsync(file)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil && s.failure == nil {
		s.failure = fmt.Errorf("%w: %s", ErrSyncFailed, err.Error())
	}
	return s.failure
}

// joinRound waits for the next round of the file. The first writer to join a round runs it, with runSync.
func (s *syncer) joinRound(name string, info fs.FileInfo, runSync func() error) error {
	s.mutex.Lock()
	queueIndex := slices.IndexFunc(s.queues[name], func(queue *syncQueue) bool {
		return queue.info == nil && info == nil || os.SameFile(queue.info, info)
	})
	if queueIndex < 0 {
		queueIndex = len(s.queues[name])
		s.queues[name] = append(s.queues[name], &syncQueue{info: info})
	}
	queue := s.queues[name][queueIndex]
	if round := queue.next; round != nil {
		s.mutex.Unlock()
		<-round.done
		return round.err
	}
	previous, round := queue.running, &syncRound{done: make(chan struct{})}
	queue.next = round
	s.mutex.Unlock()

	if previous != nil {
		<-previous.done
	}
	s.semaphore <- struct{}{}
	s.mutex.Lock()
	queue.running, queue.next = round, nil
	s.mutex.Unlock()
	err := runSync()
	<-s.semaphore

	s.mutex.Lock()
	defer s.mutex.Unlock()
	round.err = cmp.Or(s.failure, err)
	close(round.done)
	if queue.next == nil {
		s.queues[name] = slices.DeleteFunc(s.queues[name], func(other *syncQueue) bool { return other == queue })
		if len(s.queues[name]) == 0 {
			delete(s.queues, name)
		}
	}
	return round.err
}
