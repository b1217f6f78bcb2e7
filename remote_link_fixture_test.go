package bkv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
	"github.com/cuvela/bkv/internal/transport/reliable"
	"github.com/cuvela/bkv/internal/vfs"
)

var errLinkReset = errors.New("connection reset")

// simulatedLink is a bottleneck on a simulated clock, which concurrent requests share packet by packet.
type simulatedLink struct {
	bytesPerSecond int
	roundTripTime  time.Duration
	// resetInterval, if not 0, is the number of bytes after each of which all requests in progress fail.
	resetInterval int64

	byteCount atomic.Int64
	mutex     sync.Mutex
	busyUntil time.Time
}

// transferBytes moves size bytes, and passes the range of each packet that has arrived to onPacket.
func (l *simulatedLink) transferBytes(ctx context.Context, size int, onPacket func(start, end int) error) error {
	getResetCount := func() int64 {
		if l.resetInterval == 0 {
			return 0
		}
		return l.byteCount.Load() / l.resetInterval
	}
	resetCount := getResetCount()
	err := reliable.Sleep(ctx, l.roundTripTime)
	packetSize := min(max(l.bytesPerSecond/100, 1500), 32<<10)
	for start := 0; start < size && err == nil; start += packetSize {
		end := min(start+packetSize, size)
		l.mutex.Lock()
		delay := max(time.Until(l.busyUntil), 0) + time.Duration(end-start)*time.Second/time.Duration(l.bytesPerSecond)
		l.busyUntil = time.Now().Add(delay)
		l.mutex.Unlock()
		if err := reliable.Sleep(ctx, delay); err != nil {
			return err
		}
		if getResetCount() != resetCount {
			return errLinkReset
		}
		l.byteCount.Add(int64(end - start))
		err = onPacket(start, end)
	}
	return err
}

type linkTransport struct {
	transport.Transport
	link      *simulatedLink
	onReceive func(int)
}

func (l linkTransport) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	if err := l.link.transferBytes(ctx, 0, nil); err != nil {
		return transport.FileInfo{}, err
	}
	return l.Transport.Stat(ctx, path)
}

func (l linkTransport) Read(ctx context.Context, path string, offset, length int64) (received []byte, _ error) {
	data, readErr := l.Transport.Read(ctx, path, offset, length)
	linkErr := l.link.transferBytes(ctx, len(data), func(start, end int) error {
		received = data[:end]
		l.onReceive(end - start)
		return nil
	})
	return received, errors.Join(readErr, linkErr)
}

func (l linkTransport) Append(ctx context.Context, path string, data []byte) error {
	return l.link.transferBytes(ctx, len(data), func(start, end int) error {
		return l.Transport.Append(ctx, path, data[start:end])
	})
}

func (l linkTransport) Replace(ctx context.Context, path string, data []byte) error {
	err := l.link.transferBytes(ctx, len(data), func(int, int) error {
		if onProgress := transport.GetUploadObserver(ctx); onProgress != nil {
			onProgress()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return l.Transport.Replace(ctx, path, data)
}

// linkedRemote is a pair of directories, whose clones reach them through simulated links.
type linkedRemote struct {
	t          *testing.T
	roots      []string
	sizes      remote.Sizes
	cloneCount int
}

// runOnLinkedRemote calls test with a new remote, under a simulated clock.
func runOnLinkedRemote(t *testing.T, test func(*testing.T, *linkedRemote)) {
	t.Parallel()
	// The process-wide compressor must not create its channels under the simulated clock.
	_, _, err := pack.DecodeRecord(pack.AppendRecord(nil, object.KindBlob, make([]byte, 1000)))
	mustSucceed(err)
	synctest.Test(t, func(t *testing.T) {
		r := &linkedRemote{t: t, roots: []string{t.TempDir(), t.TempDir()}}
		mustSucceed(InitRemote(t.Context(), r.roots, r.newOptions(newFastLink()).Remote))
		test(t, r)
	})
}

func newFastLink() *simulatedLink {
	return &simulatedLink{bytesPerSecond: 12_500_000, roundTripTime: 40 * time.Millisecond}
}

// newOptions returns the options of a client with one link to both servers, or with one for each.
func (r *linkedRemote) newOptions(links ...*simulatedLink) Options {
	options := Options{Author: "lab@machine", fileSystem: vfs.NewMemory()}
	options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	options.Remote.adjustEnvironment = func(environment *remote.Environment) {
		environment.GetProbe = nil
		environment.Sizes = r.sizes
		environment.Dial = func(root string, onReceive func(int)) (transport.Transport, error) {
			link := links[slices.Index(r.roots, root)%len(links)]
			return linkTransport{local.NewUnsynced(root, transport.Options{}), link, onReceive}, nil
		}
	}
	return options
}

func (r *linkedRemote) cloneThrough(links ...*simulatedLink) *Repository {
	r.t.Helper()
	r.cloneCount++
	directory := fmt.Sprint("/clone-", r.cloneCount)
	repository, _, err := Clone(r.t.Context(), r.roots, directory, CloneOptions{Options: r.newOptions(links...)})
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { mustSucceed(repository.Close()) })
	return repository
}

// commitBytes commits size incompressible bytes.
func commitBytes(t *testing.T, repository *Repository, size int) {
	const valueSize = 20_000
	commitRandomValues(t, repository, "data", size/valueSize, valueSize)
}

// expectBytes checks that link has moved at most maxRatio times size bytes.
func expectBytes(t *testing.T, link *simulatedLink, size int, maxRatio float64) {
	t.Helper()
	ratio := float64(link.byteCount.Load()) / float64(size)
	t.Logf("the link moved %.3f times %d bytes", ratio, size)
	if ratio > maxRatio {
		t.Errorf("expected a ratio of at most %g", maxRatio)
	}
}
