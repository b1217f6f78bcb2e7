package local

import (
	"hash/maphash"
	"io/fs"
	"os"
	"path"
	"sync"
)

// maxDirectoryWriters is how many threads may create or delete entries of one directory at a time.
// The kernel serializes them on the directory's lock, and Linux spins on it, so 300 concurrent
// creators would occupy every core. The second thread takes the lock over without a wake-up delay.
const maxDirectoryWriters = 2

// directoryLimiter is a striped semaphore by directory. It is held for one system call at a time.
type directoryLimiter struct {
	initOnce sync.Once
	seed     maphash.Seed
	stripes  [64]chan struct{}
}

// modifyEntry runs systemCall, which changes the directory entry of name.
func (l *directoryLimiter) modifyEntry(name string, systemCall func() error) error {
	l.initOnce.Do(func() {
		l.seed = maphash.MakeSeed()
		for stripeIndex := range l.stripes {
			l.stripes[stripeIndex] = make(chan struct{}, maxDirectoryWriters)
		}
	})
	stripe := l.stripes[maphash.String(l.seed, path.Dir(name))%uint64(len(l.stripes))]
	stripe <- struct{}{}
	defer func() { <-stripe }()
	return systemCall()
}

// createFile is openRegularFile with os.O_CREATE.
func (t *Transport) createFile(root *os.Root, name string, flags int) (file *os.File, info fs.FileInfo, err error) {
	err = t.limiter.modifyEntry(name, func() error {
		file, info, err = openRegularFile(root, name, flags|os.O_CREATE)
		return err
	})
	return file, info, err
}
