package upload

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

// packLock tells other clients that a pack has an unfinished push. Nothing waits for it, and safety
// does not rest on it (I1), so it is taken and released concurrently with the push's other requests.
type packLock struct {
	name string
	// isFile is set if the lock is an empty file instead of a directory, which is all that format 1 permits. A server
	// allocates and frees a block for each directory, for one lock at a time (journal/small-push.md).
	isFile bool
	// release starts the deletion of the lock, and done is closed when that has ended.
	release func()
	cancel  context.CancelFunc
	done    chan struct{}

	// awaitsIdentity is set if the lock is created only once the server has shown its format.
	awaitsIdentity       bool
	isCreated, isDeleted atomic.Bool
}

// startLock creates a lock. Like the pack's first append, that may have to wait until u.identified is closed.
func (u *upload) startLock(ctx context.Context, pack lengthlog.ID, stored remote.RollbackCopy) *packLock {
	server, identified, released := u.server, u.identified, make(chan struct{})
	lock := &packLock{name: server.NewLockName(pack, stored), release: sync.OnceFunc(func() { close(released) }), done: make(chan struct{})}
	lock.awaitsIdentity = stored.Data == 0 || !server.Client.CanPipeline()
	lock.isFile = u.isFormat2 && server.Client.CanPipeline() // other transports would sync a file
	ctx, lock.cancel = context.WithCancel(ctx)

	// Errors are dropped: whatever is left behind is found by the next writer.
	go func() {
		defer close(lock.done)
		if lock.awaitsIdentity && waitUntilClosed(ctx, identified) != nil {
			return
		}
		err := server.Client.RunWrite(ctx, lock.getCreateRequest())
		lock.isCreated.Store(err == nil || errors.Is(err, fs.ErrExist))
		if waitUntilClosed(ctx, released) != nil || lock.isDeleted.Load() {
			return
		}
		if err := server.Client.RunWrite(ctx, lock.getDeleteRequest()); errors.Is(err, fs.ErrExist) {
			_ = server.DeleteLock(ctx, lock.name)
		}
	}()
	return lock
}

func (l *packLock) getCreateRequest() transport.Request {
	if l.isFile {
		return transport.Request{Operation: transport.OperationCreateFile, Path: remote.GetLockPath(l.name)}
	}
	return transport.Request{Operation: transport.OperationMkdir, Path: remote.GetLockPath(l.name)}
}

func (l *packLock) getDeleteRequest() transport.Request {
	if l.isFile {
		return transport.Request{Operation: transport.OperationDeleteFile, Path: remote.GetLockPath(l.name)}
	}
	return transport.Request{Operation: transport.OperationDeleteDirectory, Path: remote.GetLockPath(l.name)}
}

// newReleaseFollowUp returns the remote.FollowUp that releases l.
func (l *packLock) newReleaseFollowUp() remote.FollowUp {
	next := remote.FollowUp{Start: func(pipelined []transport.Reply) {
		l.isDeleted.CompareAndSwap(false, len(pipelined) > 0)
		l.release()
	}}
	if l.isCreated.Load() && !l.isDeleted.Load() {
		next.Requests = []transport.Request{l.getDeleteRequest()}
	}
	return next
}

// stop ends the lock's requests, and leaves on the server whatever they made.
func (l *packLock) stop() {
	l.cancel()
	<-l.done
}
