package bkv

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
	"github.com/cuvela/bkv/internal/vfs"
)

// meteredRemote is a pair of directories whose reads are counted, and can be delayed or refused. Its
// clones are in memory.
type meteredRemote struct {
	roots   []string
	options Options

	isOffline               atomic.Bool
	latency                 time.Duration
	requestCount, readBytes atomic.Int64
}

type meteredTransport struct {
	transport.Transport
	remote *meteredRemote
}

func (m meteredTransport) beginRequest() error {
	if m.remote.requestCount.Add(1); m.remote.isOffline.Load() {
		return transport.ErrNoConnection
	}
	time.Sleep(m.remote.latency)
	return nil
}

func (m meteredTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if err := m.beginRequest(); err != nil {
		return nil, err
	}
	data, err := m.Transport.Read(ctx, path, offset, length)
	m.remote.readBytes.Add(int64(len(data)))
	return data, err
}

func (m meteredTransport) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	if err := m.beginRequest(); err != nil {
		return transport.FileInfo{}, err
	}
	return m.Transport.Stat(ctx, path)
}

func (m meteredTransport) List(ctx context.Context, path string) ([]transport.FileInfo, error) {
	if err := m.beginRequest(); err != nil {
		return nil, err
	}
	return m.Transport.List(ctx, path)
}

func startMeteredRemote(t *testing.T) *meteredRemote {
	t.Helper()
	m := &meteredRemote{roots: []string{t.TempDir(), t.TempDir()}}
	m.options = Options{Author: "lab@machine", fileSystem: vfs.NewMemory()}
	m.options.Remote = RemoteOptions{RetryTimeout: 10 * time.Second, adjustEnvironment: func(environment *remote.Environment) {
		if m.isOffline.Load() {
			environment.RetryTimeout = 10 * time.Millisecond
		}
		environment.GetProbe, environment.Sizes.Part = nil, 256<<10
		environment.Dial = func(root string, onReceive func(int)) (transport.Transport, error) {
			return meteredTransport{local.NewUnsynced(root, transport.Options{OnReceive: onReceive}), m}, nil
		}
	}}
	// A step ends before its push returns, so that it adds nothing to the counts of later operations.
	m.options.Remote.StartUpkeep = func(directory, remoteName string, _ time.Duration) error {
		repository := mustReturn(Open(directory, m.options))
		defer repository.Close()
		return repository.newMaintenanceRunner(remoteName).RunInline(t.Context())
	}
	mustSucceed(InitRemote(t.Context(), m.roots, m.options.Remote))
	return m
}

var meteredCloneCount atomic.Int64

// clone returns a new clone, which the caller closes.
func (m *meteredRemote) clone(t *testing.T, isLazy bool, branches ...string) *Repository {
	t.Helper()
	directory := fmt.Sprintf("/clone-%d", meteredCloneCount.Add(1))
	repository, _, err := Clone(t.Context(), m.roots, directory, CloneOptions{Options: m.options, Lazy: isLazy, Branches: branches})
	if err != nil {
		t.Fatal(err)
	}
	return repository
}

// openClone is clone for a repository that stays open until the test ends.
func (m *meteredRemote) openClone(t *testing.T, isLazy bool, branches ...string) *Repository {
	t.Helper()
	repository := m.clone(t, isLazy, branches...)
	t.Cleanup(func() { mustSucceed(repository.Close()) })
	return repository
}

// runOffline calls run with another handle of repository, while no server accepts connections.
func (m *meteredRemote) runOffline(repository *Repository, run func(*Repository)) {
	mustSucceed(repository.store.Flush())
	m.isOffline.Store(true)
	defer m.isOffline.Store(false)
	reopened := mustReturn(Open(repository.Directory(), m.options))
	defer reopened.Close()
	run(reopened)
}

// countReads returns the read requests and bytes of run, on both servers.
func (m *meteredRemote) countReads(run func()) (requestCount, byteCount int64) {
	requestCount, byteCount = m.requestCount.Load(), m.readBytes.Load()
	run()
	return m.requestCount.Load() - requestCount, m.readBytes.Load() - byteCount
}

// globFiles returns the matching paths on both servers.
func (m *meteredRemote) globFiles(pattern string) (paths []string) {
	for _, root := range m.roots {
		paths = append(paths, mustReturn(filepath.Glob(filepath.Join(root, pattern)))...)
	}
	return paths
}

func getTestKey(prefix string, index int) string { return fmt.Sprintf("%s/%05d", prefix, index) }

func getTestValue(key string) string { return "value of " + key }

// commitKeys commits the keys under prefix from start to end.
func commitKeys(t *testing.T, repository *Repository, prefix string, start, end int) Hash {
	t.Helper()
	mustSucceed(repository.Update(t.Context(), func(batch *Batch) (err error) {
		for index := start; index < end; index++ {
			err = errors.Join(err, batch.PutBytes(getTestKey(prefix, index), []byte(getTestValue(getTestKey(prefix, index)))))
		}
		return err
	}))
	return mustReturn(repository.Commit(t.Context(), prefix))
}

// pushCommits makes pushCount pushes of one commit, each with keyCount new keys under prefix.
func pushCommits(t *testing.T, repository *Repository, prefix string, pushCount, keyCount int) (commits []Hash) {
	t.Helper()
	for index := range pushCount {
		commits = append(commits, commitKeys(t, repository, prefix, index*keyCount, (index+1)*keyCount))
		mustReturn(repository.Push(t.Context(), PushOptions{}))
	}
	return commits
}

// pushLongHistory pushes commits to the current branch that a lazy clone defers, and returns them.
func pushLongHistory(t *testing.T, repository *Repository) (commits []Hash) {
	t.Helper()
	for index := range 60 {
		mustSucceed(repository.PutBytes(t.Context(), "counter", fmt.Append(nil, index)))
		commits = append(commits, mustReturn(repository.Commit(t.Context(), strings.Repeat("long message ", 200))))
		if index%20 == 19 {
			mustReturn(repository.Push(t.Context(), PushOptions{}))
		}
	}
	return commits
}

func expectValue(t *testing.T, repository *Repository, revision, key, expected string) {
	t.Helper()
	if value, err := repository.Get(t.Context(), revision, key); err != nil || string(value) != expected {
		t.Fatalf("get %q at %s = %.40q, %v; expected %.40q", key, revision, value, err, expected)
	}
}

func exportValues(t *testing.T, repository *Repository, revision, prefix string) string {
	t.Helper()
	var output strings.Builder
	mustReturn(mustReturn(repository.OpenSnapshot(t.Context(), revision)).ExportJSONLines(t.Context(), &output, ExportOptions{Prefix: prefix}))
	return output.String()
}
