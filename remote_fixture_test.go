package bkv

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/fileserver"
)

// testRemote is a remote on in-process file servers.
type testRemote struct {
	t       *testing.T
	roots   []string
	servers []*fileserver.Server
	urls    []string
	options Options
}

func startTestRemote(t *testing.T, serverCount int) *testRemote {
	t.Helper()
	return startRemoteWithFormat(t, serverCount, LatestFormat)
}

func startRemoteWithFormat(t *testing.T, serverCount, version int) *testRemote {
	t.Helper()
	remote := &testRemote{t: t}
	remote.options.Remote = RemoteOptions{RetryTimeout: 10 * time.Second, OnWarning: func(message string) { t.Log("warning:", message) }}
	// Maintenance runs only inline, so that it does not race with a test's changes to the servers' files.
	remote.options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	for range serverCount {
		root := t.TempDir()
		server := mustReturn(fileserver.Start(fileserver.Config{Root: root}))
		remote.roots, remote.servers, remote.urls = append(remote.roots, root), append(remote.servers, server), append(remote.urls, server.URL)
	}
	t.Cleanup(func() {
		for _, server := range remote.servers {
			server.Close()
		}
	})
	mustSucceed(InitRemoteWithFormat(t.Context(), remote.urls, version, remote.options.Remote))
	return remote
}

func (r *testRemote) setFaults(faults fileserver.Faults) {
	for _, server := range r.servers {
		faults.Seed++
		mustSucceed(server.SetFaults(faults))
	}
}

// restartServer serves the same directory at the same address after Close.
func (r *testRemote) restartServer(index int) {
	r.servers[index] = mustReturn(fileserver.Start(fileserver.Config{Root: r.roots[index], ListenAddress: r.urls[index][len("http://"):]}))
}

// cloneFrom clones the given URLs, or the whole remote if there are none. One server of a pair suffices.
func (r *testRemote) cloneFrom(urls ...string) *Repository {
	r.t.Helper()
	if len(urls) == 0 {
		urls = r.urls
	}
	repository, _, err := Clone(r.t.Context(), urls, r.t.TempDir(), CloneOptions{Options: r.options})
	var expectedErr error
	if len(urls) < len(r.urls) {
		expectedErr = ErrPartial
	}
	if !errors.Is(err, expectedErr) {
		r.t.Fatalf("clone %v: %v, expected %v", urls, err, expectedErr)
	}
	r.t.Cleanup(func() { mustSucceed(repository.Close()) })
	return repository
}

func (r *testRemote) listFiles(index int, directory string) []os.DirEntry {
	return mustReturn(os.ReadDir(filepath.Join(r.roots[index], directory)))
}

// commitRandomValues commits valueCount incompressible values of valueSize bytes under prefix.
func commitRandomValues(t *testing.T, repository *Repository, prefix string, valueCount, valueSize int) Hash {
	t.Helper()
	var seed [32]byte
	copy(seed[:], prefix)
	random, content := rand.NewChaCha8(seed), make([]byte, valueSize)
	mustSucceed(repository.Update(t.Context(), func(batch *Batch) error {
		for index := range valueCount {
			mustReturn(random.Read(content))
			mustSucceed(batch.PutBytes(fmt.Sprintf("%s/%d", prefix, index), content))
		}
		return nil
	}))
	return mustReturn(repository.Commit(t.Context(), prefix))
}
