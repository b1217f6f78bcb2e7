// Package remotetest is the fixture of the tests that use a remote through the public API.
//
// A Remote is one server or a pair, in temporary directories. StartOnHTTP serves them with file servers. The clones
// of StartLocal, StartMetered and RunOnLinks are in memory, and access the directories without sockets or fsyncs, so
// that they also run under testing/synctest.
package remotetest

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/fileserver"
)

// Remote is a remote for one test.
type Remote struct {
	T       *testing.T
	Servers []*Server
	// Roots are the directories of the servers, and URLs their locations.
	Roots, URLs []string
	// Options are those of the next clone.
	Options bkv.Options
	// AnnouncesReplacements makes AnnounceReplacements handle the next calls of ReplaceDisk. It is set initially.
	AnnouncesReplacements bool

	meter *readMeter
}

// Server is one server of a Remote.
type Server struct {
	// fileServer is nil unless StartOnHTTP has started the remote. The other fields apply to a local remote.
	fileServer *fileserver.Server

	// IsDown makes every request fail with transport.ErrNoConnection.
	IsDown atomic.Bool
	// WriteError, if not nil, is the error of every write.
	WriteError atomic.Pointer[error]
	// timeMutex is shared by writes until they have set their file times, and is exclusive for reads of those times.
	timeMutex sync.RWMutex
	// ClockOffset is the time.Duration that is added to file times, and IsClockStopped keeps them from advancing.
	ClockOffset    atomic.Int64
	IsClockStopped atomic.Bool
}

// Close stops the file server of s, until RestartServer.
func (s *Server) Close() { s.fileServer.Close() }

func newRemote(t *testing.T, serverCount int) *Remote {
	r := &Remote{T: t, AnnouncesReplacements: true, meter: &readMeter{}}
	for range serverCount {
		r.Roots = append(r.Roots, t.TempDir())
		r.Servers = append(r.Servers, &Server{})
	}
	r.URLs = slices.Clone(r.Roots)
	return r
}

func (r *Remote) initServers() { MustSucceed(bkv.InitRemote(r.T.Context(), r.URLs, r.Options.Remote)) }

// skipUpkeep makes maintenance run only inline, so that it does not race with a test's changes to the servers' files.
func skipUpkeep(string, string, time.Duration) error { return nil }

// StartOnHTTP returns a remote on in-process file servers, whose clones are on disk.
func StartOnHTTP(t *testing.T, serverCount int) *Remote {
	r := newRemote(t, serverCount)
	r.Options.Remote = bkv.RemoteOptions{
		RetryTimeout: 10 * time.Second,
		OnWarning:    func(message string) { t.Log("warning:", message) },
		StartUpkeep:  skipUpkeep,
	}
	r.SetReadBackSize(1)
	for index, server := range r.Servers {
		address, release := ReserveAddress()
		t.Cleanup(release)
		server.fileServer = MustReturn(fileserver.Start(fileserver.Config{Root: r.Roots[index], ListenAddress: address}))
		r.URLs[index] = server.fileServer.URL
		t.Cleanup(server.Close)
	}
	r.initServers()
	return r
}

// StartWithSmallPacks is StartOnHTTP with UseSmallPacks. It calls t.Parallel.
func StartWithSmallPacks(t *testing.T, serverCount int) *Remote {
	t.Parallel()
	return StartOnHTTP(t, serverCount).UseSmallPacks()
}

// UseSmallPacks makes the next clones write small parts and packs, and returns r.
func (r *Remote) UseSmallPacks() *Remote {
	AdjustEnvironment(&r.Options.Remote, func(environment *backend.Environment) {
		environment.Sizes = backend.Sizes{Part: 16 << 10, Pack: 256 << 10, ReadBack: 1, Reserve: 1 << 10}
	})
	return r
}

// SetReadBackSize sets backend.Sizes.ReadBack for the next clones, and returns r. A Remote starts with 1, so that small
// values have deltas and reuse paths too. 0 selects the product's default.
func (r *Remote) SetReadBackSize(size int) *Remote {
	AdjustEnvironment(&r.Options.Remote, func(environment *backend.Environment) { environment.Sizes.ReadBack = size })
	return r
}

// SetFaults gives every file server faults, each with its own seed.
func (r *Remote) SetFaults(faults fileserver.Faults) {
	for _, server := range r.Servers {
		faults.Seed++
		MustSucceed(server.fileServer.SetFaults(faults))
	}
}

// RestartServer serves the same directory at the same address after Close.
func (r *Remote) RestartServer(index int) {
	config := fileserver.Config{Root: r.Roots[index], ListenAddress: r.URLs[index][len("http://"):]}
	r.Servers[index].fileServer = MustReturn(fileserver.Start(config))
}
