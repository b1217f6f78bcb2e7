package heal_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/sshtest"
)

const benchmarkBranchCount = 300

// farLink is the link of each client to each server.
var farLink = sshtest.ProxyConfig{RoundTripTime: 40 * time.Millisecond, Bandwidth: 100_000_000 / 8}

// benchmarkPair is a pair behind OpenSSH. Its benchmarks need -benchtime 1x, and journal/format-3-healing.md has their results.
type benchmarkPair struct {
	sshd  *sshtest.Server
	roots []string
}

// newBenchmarkPair makes pushCount pushes of valueCount random values to each branch.
func newBenchmarkPair(b *testing.B, pushCount, valueCount, valueSize int, isSecondDown bool) benchmarkPair {
	p := benchmarkPair{sshtest.MustStart(b, sshtest.Config{}), []string{b.TempDir(), b.TempDir()}}
	options := bkv.Options{Author: "lab", Remote: bkv.RemoteOptions{StartUpkeep: func(string, string, time.Duration) error { return nil }}}
	MustSucceed(bkv.InitRemote(b.Context(), p.roots, options.Remote))
	if hidden := p.roots[1] + "-down"; isSecondDown {
		MustSucceed(os.Rename(p.roots[1], hidden))
		defer func() { MustSucceed(os.Rename(hidden, p.roots[1])) }()
	}
	var group errgroup.Group
	group.SetLimit(8)
	for index := range benchmarkBranchCount {
		directory := b.TempDir()
		group.Go(func() error {
			defer os.RemoveAll(directory)
			repository := MustReturn(bkv.Init(directory, options))
			defer repository.Close()
			MustSucceed(repository.AddRemote(b.Context(), bkv.DefaultRemote, p.roots...))
			random, value := rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}), make([]byte, valueSize)
			for push := range pushCount {
				MustSucceed(repository.Update(b.Context(), func(batch *bkv.Batch) error {
					for number := range valueCount {
						MustReturn(random.Read(value))
						MustSucceed(batch.PutBytes(fmt.Sprintf("%d/%d", push, number), value))
					}
					return nil
				}))
				MustReturn(repository.Commit(b.Context(), "results"))
				if _, err := repository.Push(b.Context(), bkv.PushOptions{Branches: []string{fmt.Sprint("HEAD:lab/", index)}}); !errors.Is(err, bkv.ErrPartial) {
					MustSucceed(err)
				}
			}
			return nil
		})
	}
	MustSucceed(group.Wait())
	return p
}

func (p benchmarkPair) newClient(b *testing.B, link *sshtest.ProxyConfig) *bkv.Repository {
	endpoint := p.sshd.Endpoint
	if link != nil {
		proxy := MustReturn(p.sshd.StartProxy(*link))
		b.Cleanup(func() { proxy.Close() })
		endpoint = proxy.Endpoint
	}
	keys := endpoint.GetOptions()
	repository := MustReturn(bkv.Init(b.TempDir(), bkv.Options{Remote: bkv.RemoteOptions{SSHKeyPath: keys.SSHKeyPath, KnownHostsPath: keys.KnownHostsPath}}))
	b.Cleanup(func() { repository.Close() })
	MustSucceed(repository.AddRemote(b.Context(), bkv.DefaultRemote, endpoint.GetURL(p.roots[0]), endpoint.GetURL(p.roots[1])))
	return repository
}

func (p benchmarkPair) wipeSecond() {
	MustSucceed(os.RemoveAll(p.roots[1]))
	MustSucceed(os.Mkdir(p.roots[1], 0o777))
}

func (p benchmarkPair) measurePacks(index int) (megabytes float64) {
	for _, path := range MustReturn(filepath.Glob(filepath.Join(p.roots[index], "store-*/packs/*/*"))) {
		megabytes += float64(MustReturn(os.Stat(path)).Size()) / 1e6
	}
	return megabytes
}

// runFill measures until clientCount concurrent repairs of an empty second server have all ended, and when it has entered service.
func (p benchmarkPair) runFill(b *testing.B, link *sshtest.ProxyConfig, clientCount int) {
	p.wipeSecond()
	observer := p.newClient(b, nil)
	MustReturn(observer.Repair(b.Context(), bkv.RepairOptions{Start: true}))
	var group errgroup.Group
	b.ResetTimer()
	for range clientCount {
		client := p.newClient(b, link)
		group.Go(func() error {
			_, err := client.Repair(b.Context(), bkv.RepairOptions{Quick: true})
			return err
		})
	}
	var memory runtime.MemStats
	var maxHeapSize uint64
	for err := bkv.ErrCorrupt; err != nil; time.Sleep(100 * time.Millisecond) {
		runtime.ReadMemStats(&memory)
		maxHeapSize = max(maxHeapSize, memory.HeapInuse)
		if _, err = bkv.ListRemote(b.Context(), p.roots[1:], bkv.RemoteOptions{AllowPartial: true}); b.Elapsed() > 20*time.Minute {
			b.Fatal(err)
		}
	}
	b.ReportMetric(b.Elapsed().Seconds(), "s-to-service")
	MustSucceed(group.Wait())
	b.StopTimer()
	b.ReportMetric(p.measurePacks(0), "MB-source")
	b.ReportMetric(p.measurePacks(1), "MB-target")
	b.ReportMetric(float64(maxHeapSize>>20), "MiB-heap")
	MustReturn(bkv.VerifyRemote(b.Context(), p.roots, bkv.VerifyRemoteOptions{}, bkv.RemoteOptions{}))
}

func BenchmarkFillOfOneGigabyte(b *testing.B) {
	p := newBenchmarkPair(b, 11, 8, 37_000, false)
	b.Run("far", func(b *testing.B) { p.runFill(b, &farLink, 1) })
	b.Run("far, four clients", func(b *testing.B) { p.runFill(b, &farLink, 4) })
	b.Run("near", func(b *testing.B) { p.runFill(b, nil, 1) })
	b.Run("rsync", func(b *testing.B) {
		p.wipeSecond()
		b.ResetTimer()
		MustSucceed(exec.Command("rsync", "-a", "--fsync", p.roots[0]+"/", p.roots[1]).Run())
	})
}

// The second server lacks 13,800 small pushes, as after a day's outage.
func BenchmarkStepsAfterAnOutage(b *testing.B) {
	p := newBenchmarkPair(b, 46, 3, 2000, true)
	client := p.newClient(b, &farLink)
	MustReturn(client.ConfigureRemote(b.Context(), "", "scrub-bytes-per-day", "0"))
	b.ResetTimer()
	var group errgroup.Group
	group.Go(func() error { return RunMaintenanceStep(b.Context(), client) })
	expected := MustReturn(bkv.ListRemote(b.Context(), p.roots[:1], bkv.RemoteOptions{AllowPartial: true}))
	for actual := (bkv.RemoteListing{}); fmt.Sprint(actual.Branches) != fmt.Sprint(expected.Branches); time.Sleep(500 * time.Millisecond) {
		actual = MustReturn(bkv.ListRemote(b.Context(), p.roots[1:], bkv.RemoteOptions{AllowPartial: true}))
	}
	b.ReportMetric(b.Elapsed().Seconds(), "s-to-two-copies")
	MustSucceed(group.Wait())
	b.StopTimer()
	b.ReportMetric(p.measurePacks(1), "MB-target")
	MustReturn(bkv.VerifyRemote(b.Context(), p.roots, bkv.VerifyRemoteOptions{}, bkv.RemoteOptions{}))
}
