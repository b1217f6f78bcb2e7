package remotetest

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
	"github.com/cuvela/bkv/internal/transport/reliable"
	"github.com/cuvela/bkv/internal/vfs"
)

// The process-wide compressor must not create its channels under the simulated clock of whichever test runs first.
func init() {
	_, _, err := pack.DecodeRecord(pack.AppendRecord(nil, object.KindBlob, make([]byte, 1000)))
	MustSucceed(err)
}

// RunOnLinks calls t.Parallel, and then test under a simulated clock, with a new pair for CloneThrough.
func RunOnLinks(t *testing.T, test func(*testing.T, *Remote)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRemote(t, 2)
		r.Options = bkv.Options{Author: "lab@machine", Remote: bkv.RemoteOptions{StartUpkeep: skipUpkeep}}
		r.WithLinks(NewFastLink()).initServers()
		test(t, r)
	})
}

// WithLinks returns a copy of r for a new machine, which has one link to both servers, or one for each.
func (r *Remote) WithLinks(links ...*Link) *Remote {
	linked := *r
	linked.Options = WithFileSystem(r.Options, vfs.NewMemory())
	AdjustEnvironment(&linked.Options.Remote, func(environment *backend.Environment) {
		environment.GetProbe = nil
		environment.Dial = func(root string, onReceive func(int)) (transport.Transport, error) {
			link := links[slices.Index(r.Roots, root)%len(links)]
			return linkTransport{local.NewUnsynced(root, transport.Options{}), link, onReceive, root}, nil
		}
	})
	return &linked
}

// CloneThrough returns a full clone on the machine of WithLinks.
func (r *Remote) CloneThrough(links ...*Link) *bkv.Repository {
	r.T.Helper()
	return r.WithLinks(links...).OpenClone(false)
}

var errLinkReset = errors.New("connection reset")

// Link is a bottleneck on a simulated clock, which concurrent requests share packet by packet.
type Link struct {
	BytesPerSecond int
	RoundTripTime  time.Duration
	// ResetInterval, if not 0, is the number of bytes after each of which all requests in progress fail.
	ResetInterval int64

	// ByteCount is the number of bytes that have arrived, and ReadByteCount that of the replies among them.
	ByteCount, ReadByteCount atomic.Int64

	mutex     sync.Mutex
	busyUntil time.Time
}

// transferBytes moves size bytes, and passes the range of each packet that has arrived to onPacket.
func (l *Link) transferBytes(ctx context.Context, size int, onPacket func(start, end int) error) error {
	getResetCount := func() int64 {
		if l.ResetInterval == 0 {
			return 0
		}
		return l.ByteCount.Load() / l.ResetInterval
	}
	resetCount := getResetCount()
	err := reliable.Sleep(ctx, l.RoundTripTime)
	packetSize := min(max(l.BytesPerSecond/100, 1500), 32<<10)
	for start := 0; start < size && err == nil; start += packetSize {
		end := min(start+packetSize, size)
		l.mutex.Lock()
		delay := max(time.Until(l.busyUntil), 0) + time.Duration(end-start)*time.Second/time.Duration(l.BytesPerSecond)
		l.busyUntil = time.Now().Add(delay)
		l.mutex.Unlock()
		if err := reliable.Sleep(ctx, delay); err != nil {
			return err
		}
		if getResetCount() != resetCount {
			return errLinkReset
		}
		l.ByteCount.Add(int64(end - start))
		err = onPacket(start, end)
	}
	return err
}

type linkTransport struct {
	transport.Transport
	link      *Link
	onReceive func(int)
	root      string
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
		l.link.ReadByteCount.Add(int64(end - start))
		l.onReceive(end - start)
		return nil
	})
	return received, errors.Join(readErr, linkErr)
}

func (l linkTransport) Append(ctx context.Context, path string, data []byte) error {
	return l.link.transferBytes(ctx, len(data), func(start, end int) error {
		defer l.setFileTime(path)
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
	defer l.setFileTime(path)
	return l.Transport.Replace(ctx, path, data)
}

// setFileTime dates a written file by the simulated clock.
func (l linkTransport) setFileTime(path string) {
	_ = os.Chtimes(filepath.Join(l.root, path), time.Now(), time.Now()) // the write may have failed
}

// NewFastLink returns a link of 100 Mbit/s and 40 ms.
func NewFastLink() *Link {
	return &Link{BytesPerSecond: 12_500_000, RoundTripTime: 40 * time.Millisecond}
}

// ExpectBytes checks that link has moved at most maxRatio times size bytes.
func ExpectBytes(t *testing.T, link *Link, size int, maxRatio float64) {
	t.Helper()
	ratio := float64(link.ByteCount.Load()) / float64(size)
	t.Logf("the link moved %.3f times %d bytes", ratio, size)
	if ratio > maxRatio {
		t.Errorf("expected a ratio of at most %g", maxRatio)
	}
}

// ExpectSaved checks that both servers pass verification, and that a clone has the head of source.
func (r *Remote) ExpectSaved(source *bkv.Repository) {
	r.T.Helper()
	ctx, clone := r.T.Context(), r.CloneThrough(NewFastLink())
	if result, err := clone.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{}); err != nil {
		r.T.Fatalf("verify = %v with problems %v", err, result.Problems)
	}
	if MustReturn(clone.Resolve(ctx, "origin/main")) != MustReturn(source.Resolve(ctx, "main")) {
		r.T.Error("a new clone has another head than the source")
	}
}

// KillAndReopen runs command until link has moved byteCount bytes, and opens what lab's disk holds then.
func (r *Remote) KillAndReopen(
	lab *bkv.Repository, link *Link, byteCount int64, command func(context.Context),
) *bkv.Repository {
	ctx, cancel := context.WithCancel(r.T.Context())
	var running sync.WaitGroup
	running.Go(func() { command(ctx) })
	for link.ByteCount.Load() < byteCount {
		time.Sleep(10 * time.Millisecond)
	}
	options := r.WithLinks(link).Options
	options = WithFileSystem(options, CopyFileSystem(*GetOptions(lab)))
	cancel()
	running.Wait()
	reopened := MustReturn(bkv.Open(lab.Directory(), options))
	r.T.Cleanup(func() { MustSucceed(reopened.Close()) })
	return reopened
}
