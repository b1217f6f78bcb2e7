package bkv

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
	"github.com/cuvela/bkv/internal/vfs"
)

// faultyRemote is a remote in local directories, each of which can fail by itself. Its clones are in memory,
// and accept a read of one server.
type faultyRemote struct {
	t          *testing.T
	servers    []*faultyServer
	roots      []string
	options    Options
	cloneCount int
	startTime  time.Time
	// stripsAnnotations makes clients append commit entries as the first release does.
	stripsAnnotations atomic.Bool
}

type faultyServer struct {
	root           string
	isDown         atomic.Bool
	writeErr       atomic.Pointer[error]
	clockOffset    atomic.Int64
	isClockStopped atomic.Bool
}

func startFaultyRemote(t *testing.T, serverCount int) *faultyRemote {
	t.Helper()
	t.Parallel()
	return newFaultyRemote(t, serverCount)
}

func newFaultyRemote(t *testing.T, serverCount int) *faultyRemote {
	t.Helper()
	f := &faultyRemote{t: t, startTime: time.Now()}
	f.options = Options{Author: "lab@machine", fileSystem: vfs.NewMemory()}
	for index := range serverCount {
		f.roots = append(f.roots, t.TempDir())
		f.servers = append(f.servers, &faultyServer{root: f.roots[index]})
	}
	f.options.Remote = RemoteOptions{AllowPartial: true, adjustEnvironment: f.adjustEnvironment}
	mustSucceed(InitRemote(t.Context(), f.roots, f.options.Remote))
	return f
}

func (f *faultyRemote) adjustEnvironment(environment *remote.Environment) {
	environment.GetProbe = nil
	environment.Sizes = remote.Sizes{Part: 256 << 10, Reserve: 1 << 10}
	environment.Dial = func(root string, onReceive func(int)) (transport.Transport, error) {
		directory := local.NewUnsynced(root, transport.Options{OnReceive: onReceive})
		return faultyTransport{directory, f, f.servers[slices.Index(f.roots, root)]}, nil
	}
}

func (f *faultyRemote) openClone(isLazy bool) *Repository {
	f.t.Helper()
	f.cloneCount++
	options := CloneOptions{Options: f.options, Lazy: isLazy}
	repository, _, err := Clone(f.t.Context(), f.roots, fmt.Sprint("/clone-", f.cloneCount), options)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { mustSucceed(repository.Close()) })
	return repository
}

// replaceDisk empties the server's directory, and fills it from backup unless that is empty.
func (s *faultyServer) replaceDisk(backup string) {
	mustSucceed(os.RemoveAll(s.root))
	mustSucceed(os.Mkdir(s.root, 0o777))
	if backup != "" {
		mustSucceed(os.CopyFS(s.root, os.DirFS(backup)))
	}
}

type faultyTransport struct {
	transport.Transport
	remote *faultyRemote
	server *faultyServer
}

func (f faultyTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if f.server.isDown.Load() {
		return nil, transport.ErrNoConnection
	}
	return f.Transport.Read(ctx, path, offset, length)
}

func (f faultyTransport) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	if f.server.isDown.Load() {
		return transport.FileInfo{}, transport.ErrNoConnection
	}
	return f.Transport.Stat(ctx, path)
}

func (f faultyTransport) runWrite(path string, write func() error) error {
	if f.server.isDown.Load() {
		return transport.ErrNoConnection
	}
	if err := f.server.writeErr.Load(); err != nil {
		return *err
	}
	if err := write(); err != nil {
		return err
	}
	// The file gets the time of the test's clock, which may be simulated.
	now := time.Now().Add(time.Duration(f.server.clockOffset.Load()))
	if f.server.isClockStopped.Load() {
		now = f.remote.startTime
	}
	for _, written := range []string{path, filepath.Dir(path)} {
		_ = os.Chtimes(filepath.Join(f.server.root, written), now, now) // a lock may already have been deleted
	}
	return nil
}

func (f faultyTransport) Mkdir(ctx context.Context, path string) error {
	return f.runWrite(path, func() error { return f.Transport.Mkdir(ctx, path) })
}

func (f faultyTransport) Delete(ctx context.Context, path string) error {
	return f.runWrite(path, func() error { return f.Transport.Delete(ctx, path) })
}

func (f faultyTransport) Replace(ctx context.Context, path string, data []byte) error {
	return f.runWrite(path, func() error { return f.Transport.Replace(ctx, path, data) })
}

func (f faultyTransport) Append(ctx context.Context, path string, data []byte) error {
	if path == "lengths" && f.remote.stripsAnnotations.Load() {
		var replay lengthlog.Replay
		replay.Feed(data)
		if entry := replay.Records[0].Entry; entry.Kind == lengthlog.KindCommit {
			entry.Push = lengthlog.ID{entry.Push[0], entry.Push[1], entry.Push[2], 1, 1, 1, 1, 1}
			data = mustReturn(entry.Encode())
		}
	}
	return f.runWrite(path, func() error { return f.Transport.Append(ctx, path, data) })
}
