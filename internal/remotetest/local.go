package remotetest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
	"github.com/cuvela/bkv/internal/vfs"
)

// localPartSize is backend.Sizes.Part on a local remote.
const localPartSize = 256 << 10

// StartLocal is NewLocal, and calls t.Parallel.
func StartLocal(t *testing.T, serverCount int) *Remote {
	t.Parallel()
	return NewLocal(t, serverCount)
}

// NewLocal returns a local remote whose clones accept a read of one server.
func NewLocal(t *testing.T, serverCount int) *Remote {
	r := newLocalRemote(t, serverCount, backend.Sizes{Part: localPartSize, Reserve: 1 << 10})
	r.Options.Remote.AllowPartial = true
	return r
}

func newLocalRemote(t *testing.T, serverCount int, sizes backend.Sizes) *Remote {
	r, startTime := newRemote(t, serverCount), time.Now()
	r.Options = WithFileSystem(bkv.Options{Author: "lab@machine"}, vfs.NewMemory())
	AdjustEnvironment(&r.Options.Remote, func(environment *backend.Environment) {
		environment.GetProbe, environment.Sizes = nil, sizes
		environment.Dial = func(root string, onReceive func(int)) (transport.Transport, error) {
			return localTransport{
				Transport: local.NewUnsynced(root, transport.Options{OnReceive: onReceive}),
				remote:    r, server: r.Servers[slices.Index(r.Roots, root)], root: root, startTime: startTime,
			}, nil
		}
	})
	r.SetReadBackSize(1).initServers()
	return r
}

// localTransport applies the faults of server to a directory, and counts its reads.
type localTransport struct {
	transport.Transport
	remote    *Remote
	server    *Server
	root      string
	startTime time.Time
}

func (l localTransport) beginRead() error {
	l.remote.meter.requestCount.Add(1)
	if l.server.IsDown.Load() {
		return transport.ErrNoConnection
	}
	time.Sleep(l.remote.meter.latency)
	return nil
}

func (l localTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if err := l.beginRead(); err != nil {
		return nil, err
	}
	data, err := l.Transport.Read(ctx, path, offset, length)
	l.remote.meter.byteCount.Add(int64(len(data)))
	return data, err
}

func (l localTransport) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	if err := l.beginRead(); err != nil {
		return transport.FileInfo{}, err
	}
	l.server.timeMutex.Lock()
	defer l.server.timeMutex.Unlock()
	return l.Transport.Stat(ctx, path)
}

func (l localTransport) List(ctx context.Context, path string) ([]transport.FileInfo, error) {
	if err := l.beginRead(); err != nil {
		return nil, err
	}
	l.server.timeMutex.Lock()
	defer l.server.timeMutex.Unlock()
	return l.Transport.List(ctx, path)
}

func (l localTransport) runWrite(path string, write func() error) error {
	if l.server.IsDown.Load() {
		return transport.ErrNoConnection
	}
	if err := l.server.WriteError.Load(); err != nil {
		return *err
	}
	l.server.timeMutex.RLock()
	defer l.server.timeMutex.RUnlock()
	if err := write(); err != nil {
		return err
	}
	// The file gets the time of the test's clock, which may be simulated.
	now := time.Now().Add(time.Duration(l.server.ClockOffset.Load()))
	if l.server.IsClockStopped.Load() {
		now = l.startTime
	}
	for _, written := range []string{path, filepath.Dir(path)} {
		_ = os.Chtimes(filepath.Join(l.root, written), now, now) // a lock may already have been deleted
	}
	return nil
}

func (l localTransport) Mkdir(ctx context.Context, path string) error {
	return l.runWrite(path, func() error { return l.Transport.Mkdir(ctx, path) })
}

func (l localTransport) Delete(ctx context.Context, path string) error {
	return l.runWrite(path, func() error { return l.Transport.Delete(ctx, path) })
}

func (l localTransport) Replace(ctx context.Context, path string, data []byte) error {
	return l.runWrite(path, func() error { return l.Transport.Replace(ctx, path, data) })
}

func (l localTransport) Append(ctx context.Context, path string, data []byte) error {
	return l.runWrite(path, func() error { return l.Transport.Append(ctx, path, data) })
}

// SetWriteError sets the WriteError of every server.
func (r *Remote) SetWriteError(err *error) {
	for _, server := range r.Servers {
		server.WriteError.Store(err)
	}
}

// ForEachServerCount runs a subtest on a single local server, and one on a pair. Their clones are on disk.
func ForEachServerCount(t *testing.T, run func(t *testing.T, servers *Remote)) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			servers := StartLocal(t, serverCount)
			servers.Options = WithFileSystem(servers.Options, nil)
			run(t, servers)
		})
	}
}

// ForEachCloneKind runs a subtest for a full clone, and one for a lazy clone.
func ForEachCloneKind(t *testing.T, run func(t *testing.T, isLazy bool)) {
	t.Run("full", func(t *testing.T) { run(t, false) })
	t.Run("lazy", func(t *testing.T) { run(t, true) })
}
