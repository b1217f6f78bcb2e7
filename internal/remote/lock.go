package remote

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// rollbackCopy holds a pack's committed lengths before a push. It is a lower bound that reveals a
// damaged length record. A truncation length never comes from it (I2).
//
// It is stored in the name of the push's lock. So the two appear and disappear together, and the copy
// costs no request and no sync of its own (journal/push-storm.md).
type rollbackCopy struct {
	server lengthlog.ID
	epoch  int64
	lengthlog.Lengths
}

// getLockName returns the name of a lock on pack. unique is new for each lock.
func (c rollbackCopy) getLockName(pack, unique lengthlog.ID) string {
	name := fmt.Sprintf("%s-%s-%d-%d-%d", pack, unique, c.epoch, c.Data, c.Index)
	checksum := lengthlog.ComputeDigest(append(c.server[:], name...))
	return fmt.Sprintf("%s-%x", name, checksum[:4])
}

// parseLockName returns the pack of a lock on the given server, and its rollback copy, which is zero
// if the name does not hold an intact one.
func parseLockName(name string, server lengthlog.ID) (pack lengthlog.ID, stored rollbackCopy, isLock bool) {
	var unique lengthlog.ID
	fields := strings.SplitN(name, "-", 3)
	if len(fields) < 2 || pack.UnmarshalText([]byte(fields[0])) != nil || unique.UnmarshalText([]byte(fields[1])) != nil {
		return pack, stored, false
	}
	stored.server = server
	_, err := fmt.Sscanf(fields[len(fields)-1], "%d-%d-%d-", &stored.epoch, &stored.Data, &stored.Index)
	if err != nil || stored.getLockName(pack, unique) != name {
		stored = rollbackCopy{}
	}
	return pack, stored, true
}

func getLockPath(name string) string { return locksDirectory + "/" + name }

// packLock tells other clients that a pack has an unfinished push. Nothing waits for it, and safety
// does not rest on it (I1), so it is taken and released beside the push's other requests.
type packLock struct {
	name string
	// release starts the deletion of the lock, and done is closed when that has ended.
	release func()
	cancel  context.CancelFunc
	done    chan struct{}

	// awaitsIdentity is set if the lock is created only once the server has shown its format.
	awaitsIdentity       bool
	isCreated, isDeleted atomic.Bool
}

// startLock creates a lock. Like the pack's first append, that may have to wait until identified is closed.
func (s *Server) startLock(ctx context.Context, pack lengthlog.ID, stored rollbackCopy, identified <-chan struct{}) *packLock {
	released := make(chan struct{})
	lock := &packLock{name: stored.getLockName(pack, s.drawID()), release: sync.OnceFunc(func() { close(released) }), done: make(chan struct{})}
	lock.awaitsIdentity = stored.Data == 0 || !s.Client.CanPipeline()
	ctx, lock.cancel = context.WithCancel(ctx)

	// Errors are dropped: whatever is left behind is found by the next writer.
	go func() {
		defer close(lock.done)
		if lock.awaitsIdentity && waitUntilClosed(ctx, identified) != nil {
			return
		}
		err := s.Client.RunWrite(ctx, transport.Request{Operation: transport.OperationMkdir, Path: getLockPath(lock.name)})
		lock.isCreated.Store(err == nil || errors.Is(err, fs.ErrExist))
		if waitUntilClosed(ctx, released) != nil || lock.isDeleted.Load() {
			return
		}
		if err := s.Client.RunWrite(ctx, lock.getDeleteRequest()); errors.Is(err, fs.ErrExist) {
			_ = s.deleteLock(ctx, lock.name)
		}
	}()
	return lock
}

func (l *packLock) getDeleteRequest() transport.Request {
	return transport.Request{Operation: transport.OperationDeleteDirectory, Path: getLockPath(l.name)}
}

// newReleaseFollowUp returns the followUp that releases l.
func (l *packLock) newReleaseFollowUp() followUp {
	next := followUp{start: func(pipelined []transport.Reply) {
		l.isDeleted.CompareAndSwap(false, len(pipelined) > 0)
		l.release()
	}}
	if l.isCreated.Load() && !l.isDeleted.Load() {
		next.requests = []transport.Request{l.getDeleteRequest()}
	}
	return next
}

// stop ends the lock's requests, and leaves on the server whatever they made.
func (l *packLock) stop() {
	l.cancel()
	<-l.done
}

// deleteLock deletes a lock, with any file that another program has put in it.
func (s *Server) deleteLock(ctx context.Context, name string) error {
	path := getLockPath(name)
	if err := s.Client.Delete(ctx, path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	entries, err := s.Client.List(ctx, path)
	if err != nil {
		return ignoreAbsence(err)
	}
	for _, entry := range entries {
		if err := s.Client.Delete(ctx, path+"/"+entry.Name); err != nil {
			return err
		}
	}
	if err := s.Client.Delete(ctx, path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
