package push_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/fileserver"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/sshtest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestPushReportsItsTotalEarly(t *testing.T) {
	t.Parallel()
	const valueCount, valueSize = 240, 100_000
	var (
		mutex                                  sync.Mutex
		transferred, total, totalAtFirstReport int64
	)
	remote := StartOnHTTP(t, 1)
	remote.Options.Remote.OnProgress = func(transferredBytes, totalBytes int64) {
		mutex.Lock()
		defer mutex.Unlock()
		if transferred == 0 {
			totalAtFirstReport = max(totalAtFirstReport, totalBytes)
		}
		transferred, total = max(transferred, transferredBytes), totalBytes
	}
	repository := remote.CloneFrom()
	CommitRandomValues(t, repository, "run", valueCount, valueSize)
	remote.SetFaults(fileserver.Faults{Latency: 50 * time.Millisecond})
	MustReturn(repository.Push(t.Context(), bkv.PushOptions{}))
	if totalAtFirstReport < valueCount*valueSize || total != transferred {
		t.Errorf("the total was %d after the first part and %d at the end; expected the %d transferred bytes", totalAtFirstReport, total, transferred)
	}
}

func TestPushesOfEverySizeSurviveFaults(t *testing.T) {
	t.Parallel()
	remote := StartOnHTTP(t, 2)
	remote.SetFaults(fileserver.Faults{AbortRate: 0.1, LostReplyRate: 0.05, StallRate: 0.01, Stall: 300 * time.Millisecond})
	lab := remote.CloneFrom()
	for round := range 40 {
		CommitRandomValues(t, lab, fmt.Sprint("small", round), 3, 2000)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
	CommitRandomValues(t, lab, "large", 300, 100_000)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	if result := ExpectPush(t, lab, bkv.PushUpToDate, nil); result.DataBytes != 0 {
		t.Errorf("a push with nothing new sent %d bytes", result.DataBytes)
	}
	remote.ExpectOnEachServer(lab, "main")
}

func TestSuccessivePushesShareOnePackAndOneLock(t *testing.T) {
	remote := StartLocal(t, 1)
	lab := remote.CloneFrom()
	for round := range 5 {
		CommitRandomValues(t, lab, fmt.Sprint("day", round), 3, 2000)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
	if packs, locks := remote.GlobFiles(0, "packs/*.*"), remote.GlobFiles(0, "*/locks/*"); len(packs) != 2 || len(locks) != 1 {
		t.Errorf("the server has pack files %v and locks %v, expected 2 and 1", packs, locks)
	}
}

func TestRefusedPushIsNotUploadedAgain(t *testing.T) {
	t.Parallel()
	remote := StartOnHTTP(t, 2)
	first := remote.CloneFrom()
	CommitRandomValues(t, first, "base", 1, 10)
	ExpectPush(t, first, bkv.PushSaved, nil)
	second := remote.CloneFrom()
	CommitRandomValues(t, first, "first", 1, 10)
	CommitRandomValues(t, second, "second", 10, 50_000)
	ExpectPush(t, first, bkv.PushSaved, nil)
	ExpectPush(t, second, bkv.PushRefused, bkv.ErrRefused)
	remote.ExpectOnEachServer(first, "main")

	MustReturn(second.Pull(t.Context(), bkv.PullOptions{}))
	if result := ExpectPush(t, second, bkv.PushSaved, nil); result.DataBytes > 50_000 {
		t.Errorf("the push after the merge sent %d bytes", result.DataBytes)
	}
	remote.ExpectOnEachServer(second, "main")
	ExpectPush(t, first, bkv.PushUpToDate, nil)
}

func TestPushOfAHeadThatARepairDroppedIsRefused(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	author := servers.CloneFrom()
	CommitRandomValues(t, author, "kept", 2, 3000)
	ExpectPush(t, author, bkv.PushSaved, nil)
	operator := servers.CloneFrom()
	CommitRandomValues(t, author, "dropped", 1, 3000)
	ExpectPush(t, author, bkv.PushSaved, nil)
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), ReadAllValues(t, author, "main")["dropped/0"])
	ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	CommitRandomValues(t, operator, "later", 1, 10)
	ExpectPush(t, operator, bkv.PushSaved, nil)
	ExpectPush(t, author, bkv.PushRefused, bkv.ErrRefused)
}

func TestRefusedPushSurvivesAFailedReadBack(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	var isArmed atomic.Bool
	var failureCount atomic.Int64
	author := servers.WithRequestErrors(0, func(request transport.Request) error {
		if isRecord := strings.Contains(request.Path, "/heads/"); isRecord && request.Operation == transport.OperationRead && isArmed.Load() {
			failureCount.Add(1)
			return transport.ErrRejected
		}
		return nil
	}).CloneFrom()
	rival := servers.CloneFrom()
	for index := range 10 {
		CommitRandomValues(t, author, fmt.Sprint("author", index), 1, 10)
		CommitRandomValues(t, rival, fmt.Sprint("rival", index), 1, 10)
		MustReturn(rival.Sync(t.Context(), bkv.SyncOptions{}))
		if index > 1 {
			isArmed.Store(true)
			ExpectPush(t, author, bkv.PushRefused, bkv.ErrRefused)
			isArmed.Store(false)
		}
		MustReturn(author.Sync(t.Context(), bkv.SyncOptions{}))
	}
	expectEqual(t, "the failure of a read in each refused push", failureCount.Load() >= 8, true)
}

func TestPushWritesNothingToAnotherRepositoryAtItsURL(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"file", "sftp"} {
		t.Run(scheme, func(t *testing.T) {
			root := filepath.Join(t.TempDir(), "remote")
			urls, options := []string{root}, bkv.RemoteOptions{StartUpkeep: func(string, string, time.Duration) error { return nil }}
			if scheme == "sftp" {
				server := sshtest.MustStart(t, sshtest.Config{})
				urls, options.SSHKeyPath, options.KnownHostsPath = []string{server.GetURL(root)}, server.KeyPath, server.KnownHostsPath
			}
			MustSucceed(bkv.InitRemote(t.Context(), urls, options))
			author, _, err := bkv.Clone(t.Context(), urls, t.TempDir(), bkv.CloneOptions{Options: bkv.Options{Remote: options}})
			MustSucceed(err)
			defer func() { MustSucceed(author.Close()) }()
			CommitRandomValues(t, author, "first", 1, 100)
			ExpectPush(t, author, bkv.PushSaved, nil)

			MustSucceed(os.RemoveAll(root))
			MustSucceed(bkv.InitRemote(t.Context(), urls, options))
			sizes := listFileSizes(root)
			CommitRandomValues(t, author, "private", 1, 100)
			for range 2 { // the second push starts a new pack
				ExpectPush(t, author, bkv.PushUnknown, bkv.ErrCorrupt)
			}
			expectEqual(t, "the files of the other repository", listFileSizes(root), sizes)
		})
	}
}

// listFileSizes describes each file below root.
func listFileSizes(root string) (listing string) {
	MustSucceed(filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			listing += fmt.Sprintln(path, info.Size())
		}
		return err
	}))
	return listing
}

// appendInterceptor passes each append to intercept, which can call send.
type appendInterceptor struct {
	transport.Transport
	intercept func(path string, send func() error) error
}

func (t appendInterceptor) Append(ctx context.Context, path string, data []byte) error {
	return t.intercept(path, func() error { return t.Transport.Append(ctx, path, data) })
}

// cloneWithInterception creates a remote, and returns a clone with one commit whose appends to the last
// server go through intercept.
func cloneWithInterception(
	t *testing.T, urls []string, options bkv.RemoteOptions, intercept func(path string, send func() error) error,
) *bkv.Repository {
	MustSucceed(bkv.InitRemote(t.Context(), urls, options))
	WrapTransport(&options, urls[len(urls)-1], func(server transport.Transport) transport.Transport {
		return appendInterceptor{server, intercept}
	})
	r, _, err := bkv.Clone(t.Context(), urls, t.TempDir(), bkv.CloneOptions{Options: bkv.Options{Remote: options}})
	MustSucceed(err)
	t.Cleanup(func() { MustSucceed(r.Close()) })
	CommitRandomValues(t, r, "key", 1, 100)
	return r
}

func TestPushReplacesADeadSFTPConnection(t *testing.T) {
	t.Parallel()
	for _, pathPart := range []string{".append", ".data", "heads/", "feeds/"} { // The first is the storage probe's.
		t.Run(pathPart, func(t *testing.T) {
			t.Parallel()
			server, directory := sshtest.MustStart(t, sshtest.Config{}), t.TempDir()
			proxy := MustReturn(server.StartProxy(sshtest.ProxyConfig{}))
			defer proxy.Close()
			urls := []string{server.GetURL(filepath.Join(directory, "a")), proxy.GetURL(filepath.Join(directory, "b"))}
			options := bkv.RemoteOptions{SSHKeyPath: server.KeyPath, KnownHostsPath: server.KnownHostsPath}
			var hasDropped atomic.Bool
			r := cloneWithInterception(t, urls, options, func(path string, send func() error) error {
				if strings.Contains(path, pathPart) && !hasDropped.Swap(true) {
					proxy.DropTraffic()
				}
				return send()
			})
			ExpectPush(t, r, bkv.PushSaved, nil)
			if !hasDropped.Load() {
				t.Error("no connection was dropped")
			}
		})
	}
}

func TestOutageDuringTheStorageProbe(t *testing.T) {
	for name, test := range map[string]struct {
		refusalCount int64
		retryTimeout time.Duration
		expected     error
	}{"brief": {5, 0, nil}, "lasting": {1 << 30, time.Second, bkv.ErrUnreachable}} {
		t.Run(name, func(t *testing.T) {
			var attemptCount atomic.Int64
			urls := []string{t.TempDir()}
			r := cloneWithInterception(t, urls, bkv.RemoteOptions{}, func(path string, send func() error) error {
				if strings.Contains(path, ".bkv-probe") && attemptCount.Add(1) <= test.refusalCount {
					return transport.ErrNoConnection
				}
				return send()
			})
			GetOptions(r).Remote.RetryTimeout = test.retryTimeout
			if _, err := r.Push(t.Context(), bkv.PushOptions{}); !errors.Is(err, test.expected) || attemptCount.Load() == 0 {
				t.Errorf("Push returned %v after %d probes, expected %v", err, attemptCount.Load(), test.expected)
			}
		})
	}
}

// cloneWithOneFailedSync returns a clone whose first append to a path with pathPart is applied on the
// last server, but fails its fsync.
func cloneWithOneFailedSync(t *testing.T, serverCount int, pathPart string) *bkv.Repository {
	var hasFailed atomic.Bool
	t.Cleanup(func() { expectEqual(t, "the failure of an fsync", hasFailed.Load(), true) })
	urls := []string{t.TempDir(), t.TempDir()}[:serverCount]
	return cloneWithInterception(t, urls, bkv.RemoteOptions{}, func(path string, send func() error) error {
		err := send()
		if err == nil && strings.Contains(path, pathPart) && !hasFailed.Swap(true) {
			return transport.ErrSyncFailed
		}
		return err
	})
}

func TestFailedSyncOfAPackCostsOnlyASideFile(t *testing.T) {
	r := cloneWithOneFailedSync(t, 2, ".data")
	ExpectPush(t, r, bkv.PushSaved, nil)
	for _, path := range MustReturn(filepath.Glob(MustReturn(r.GetRemote("")).URLs[1] + "/*/packs/*/*.data")) {
		EditFile(path, func(data []byte) []byte { return make([]byte, len(data)) }) // the eviction of the unsynced bytes
	}
	MustReturn(r.VerifyRemote(t.Context(), bkv.DefaultRemote, bkv.VerifyRemoteOptions{}))
}

func TestFailedSyncOfTheLengthRecordTakesTheServerOutOfService(t *testing.T) {
	for serverCount, expected := range map[int]error{1: bkv.ErrCorrupt, 2: bkv.ErrPartial} {
		r := cloneWithOneFailedSync(t, serverCount, "/heads/")
		if _, err := r.Push(t.Context(), bkv.PushOptions{}); !errors.Is(err, expected) {
			t.Fatalf("Push to %d servers returned %v, expected %v", serverCount, err, expected)
		}
		failedURLs := MustReturn(r.GetRemote("")).URLs[serverCount-1:]
		if _, _, err := bkv.Clone(t.Context(), failedURLs, t.TempDir(), bkv.CloneOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
			t.Fatalf("a clone of that server returned %v, expected %v", err, bkv.ErrCorrupt)
		}
		MustReturn(r.Repair(t.Context(), bkv.RepairOptions{}))
		MustReturn(r.Push(t.Context(), bkv.PushOptions{}))
	}
}

func TestInitRefusesAnUnknownFormat(t *testing.T) {
	for _, version := range []int{0, 1, 2, 4} {
		if err := bkv.InitRemoteWithFormat(t.Context(), []string{t.TempDir()}, version, bkv.RemoteOptions{}); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("version %d gave %v, expected ErrInvalid", version, err)
		}
	}
}

func TestOnlyAnOrdinaryPushHasAWindow(t *testing.T) {
	for name, test := range map[string]struct{ size, partSize, expected int }{
		"ordinary": {700_000, 0, 128 << 10}, "large": {3_000_000, 0, 0}, "parts": {700_000, 100_000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runOnServers(t, 1, func(t *testing.T, f *fixture) {
				writer := f.newLab()
				writer.config.Environment.Sizes.Part = test.partSize
				var appendCount atomic.Int64
				f.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					if isDataAppend(request) {
						appendCount.Add(1)
						expectEqual(t, "WindowSize", request.WindowSize, test.expected)
					}
					return apply(request)
				})
				writer.expectPush(backend.Saved, writer.commitValues("data", test.size/10_000, 10_000))
				expectEqual(t, "a single append", appendCount.Load() == 1, test.partSize == 0)
			})
		})
	}
}
