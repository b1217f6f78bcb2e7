package replicatest

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
	"github.com/cuvela/bkv/internal/transport/transporttest"
)

// The operations that a Hook sees beside those of package transport.
const (
	OperationReplace  transport.Operation = "replace"
	OperationTruncate transport.Operation = "truncate"
)

// Hook stands between a client and a server, and is called concurrently. It may fail request, or apply it or a changed one, also later.
type Hook func(request transport.Request, apply func(transport.Request) (transport.Reply, error)) (transport.Reply, error)

// Server is the directory of one server. Its faults and counters do not apply over SFTP.
type Server struct {
	Root string
	// IsDown makes every request fail with transport.ErrNoConnection.
	IsDown atomic.Bool
	// ClockOffset is the time.Duration by which the server's clock is ahead.
	ClockOffset atomic.Int64
	// SyncCount counts the appends with an fsync, and the replaces.
	SyncCount atomic.Int64

	t    testing.TB
	hook atomic.Pointer[Hook]
}

// SetHook replaces the hook of all connections. nil removes it.
func (s *Server) SetHook(hook Hook) { s.hook.Store(&hook) }

// GetPath returns the local path of a file in the store directory.
func (s *Server) GetPath(name string) string {
	directories, _ := filepath.Glob(filepath.Join(s.Root, replica.StorePrefix+"*"))
	if len(directories) != 1 {
		s.t.Fatalf("%s has the store directories %q", s.Root, directories)
	}
	return filepath.Join(directories[0], name)
}

// Backup returns a directory with a copy of the server's.
func (s *Server) Backup() string {
	backup := s.t.TempDir()
	transporttest.MustSucceed(s.t, os.CopyFS(backup, os.DirFS(s.Root)))
	return backup
}

// Wipe empties the server's directory.
func (s *Server) Wipe() {
	transporttest.MustSucceed(s.t, os.RemoveAll(s.Root))
	transporttest.MustSucceed(s.t, os.Mkdir(s.Root, 0o777))
}

// RollBack returns the server to backup without any announcement, as the snapshot of a virtual machine does.
func (s *Server) RollBack(backup string) {
	s.Wipe()
	transporttest.MustSucceed(s.t, os.CopyFS(s.Root, os.DirFS(backup)))
}

var restoreCount atomic.Int64

// Restore is RollBack by the documented procedure, which gives the store directory a new name.
func (s *Server) Restore(backup string) {
	s.RollBack(backup)
	name := replica.StorePrefix + "restored" + time.Duration(restoreCount.Add(1)).String()
	transporttest.MustSucceed(s.t, os.Rename(s.GetPath("."), filepath.Join(s.Root, name)))
}

// connection is a transport to a Server. Each call takes one round trip.
type connection struct {
	RequestFunc
	local         transport.Transport
	server        *Server
	roundTripTime time.Duration
}

func newConnection(local transport.Transport, server *Server, roundTripTime time.Duration) connection {
	c := connection{local: local, server: server, roundTripTime: roundTripTime}
	c.RequestFunc = c.runOne
	return c
}

func (c connection) apply(ctx context.Context, request transport.Request) (reply transport.Reply, err error) {
	path := filepath.Join(c.server.Root, request.Path)
	switch request.Operation {
	case OperationReplace:
		err = c.local.Replace(ctx, request.Path, request.Data)
	case OperationTruncate:
		err = c.local.Truncate(ctx, request.Path, request.Offset)
	case transport.OperationAppend:
		if reply.Info, err = c.local.Stat(ctx, request.Path); err == nil || !request.MustExist {
			_, err = transport.SendRequest(ctx, c.local, request)
		}
	default:
		return transport.SendRequest(ctx, c.local, request)
	}
	if !request.IsUnsynced {
		c.server.SyncCount.Add(1)
	}
	// The file gets the time of the test's clock, which may be simulated.
	now := time.Now().Add(time.Duration(c.server.ClockOffset.Load()))
	_ = os.Chtimes(path, now, now)
	return reply, err
}

// run applies every request, also after a failure, as OpenSSH does.
func (c connection) run(ctx context.Context, requests ...transport.Request) (replies []transport.Reply, firstErr error) {
	if c.server.IsDown.Load() {
		return nil, transport.ErrNoConnection
	}
	if err := reliable.Sleep(ctx, c.roundTripTime/2); err != nil {
		return nil, err
	}
	apply := func(request transport.Request) (transport.Reply, error) {
		return c.apply(context.WithoutCancel(ctx), request)
	}
	for _, request := range requests {
		hook := Hook(func(request transport.Request, _ func(transport.Request) (transport.Reply, error)) (transport.Reply, error) {
			return apply(request)
		})
		if stored := c.server.hook.Load(); stored != nil && *stored != nil {
			hook = *stored
		}
		if reply, err := hook(request, apply); firstErr == nil && err == nil {
			replies = append(replies, reply)
		} else if firstErr == nil {
			firstErr = err
		}
	}
	if err := reliable.Sleep(ctx, c.roundTripTime/2); err != nil {
		return nil, err
	}
	return replies, firstErr
}

func (c connection) runOne(ctx context.Context, request transport.Request) (transport.Reply, error) {
	replies, err := c.run(ctx, request)
	return append(replies, transport.Reply{})[0], err
}

func (c connection) Close() error { return c.local.Close() }

type pipelinedConnection struct{ connection }

func (c pipelinedConnection) RunPipeline(ctx context.Context, requests []transport.Request) ([]transport.Reply, error) {
	return c.run(ctx, requests...)
}
