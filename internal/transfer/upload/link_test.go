package upload_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// pushBesideOtherLab pushes lab while another lab pushes every 10 s, and so rolls back idle packs.
func pushBesideOtherLab(r *Remote, lab *bkv.Repository) {
	other := r.CloneThrough(NewFastLink())
	CommitRandomValues(r.T, other, "first", 1, 100)
	MustReturn(other.SwitchToNewBranch(r.T.Context(), "other", "HEAD"))
	result := make(chan error)
	go func() {
		_, err := lab.Push(r.T.Context(), bkv.PushOptions{})
		result <- err
	}()
	for index := 0; ; index++ {
		select {
		case err := <-result:
			MustSucceed(err)
			return
		case <-time.After(10 * time.Second):
			CommitRandomValues(r.T, other, fmt.Sprint(index), 1, 100)
			MustReturn(other.Push(r.T.Context(), bkv.PushOptions{}))
		}
	}
}

func TestSlowPushIsNotRolledBack(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const size = 5_000_000
		link := &Link{BytesPerSecond: 30_000, RoundTripTime: 600 * time.Millisecond}
		lab := r.CloneThrough(link)
		CommitBytes(t, lab, size)
		pushBesideOtherLab(r, lab)
		ExpectBytes(t, link, 2*size, 1.05)
		r.ExpectSaved(lab)
	})
}

func TestFinishedUploadOutlastsThatOfASlowerServer(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const size = 3_000_000
		fast := NewFastLink()
		lab := r.CloneThrough(&Link{BytesPerSecond: 20_000, RoundTripTime: fast.RoundTripTime}, fast)
		CommitBytes(t, lab, size)
		pushBesideOtherLab(r, lab)
		ExpectBytes(t, fast, size, 1.05)
		r.ExpectSaved(lab)
	})
}

func TestTransfersFinishOnShortLivedConnections(t *testing.T) {
	for _, test := range []struct {
		size, bytesPerSecond int
		resetInterval        int64
	}{{10_000_000, 12_500_000, 2_000_000}, {6_000_000, 125_000, 1_000_000}, {4_000_000, 125_000, 400_000}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				link := NewFastLink()
				link.BytesPerSecond, link.ResetInterval = test.bytesPerSecond, test.resetInterval
				link.RoundTripTime = 300 * time.Millisecond
				lab := r.CloneThrough(link)
				CommitBytes(t, lab, test.size)
				MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
				ExpectBytes(t, link, 2*test.size, 1.5)
				link.ByteCount.Store(0)
				r.ExpectSaved(r.CloneThrough(link))
				ExpectBytes(t, link, test.size, 1.2)
			})
		})
	}
}

func TestKilledPushResendsLittle(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const size = 24_000_000
		link := &Link{BytesPerSecond: 6_000_000, RoundTripTime: 40 * time.Millisecond}
		lab := r.CloneThrough(link)
		CommitBytes(t, lab, size)
		restarted := r.KillAndReopen(lab, link, 2*size*6/10, func(ctx context.Context) {
			_, _ = lab.Push(ctx, bkv.PushOptions{})
		})
		resumed := append(r.ListRecords(0), r.ListRecords(1)...)
		MustReturn(restarted.Push(t.Context(), bkv.PushOptions{}))
		// The second push reads back, once, the parts that it does not send again. All other bytes count.
		var resumedSize int64
		for _, record := range resumed {
			resumedSize += int64(record.Length)
		}
		link.ByteCount.Add(-min(resumedSize, link.ReadByteCount.Load()))
		ExpectBytes(t, link, 2*size, 1.15)
		r.ExpectSaved(restarted)
	})
}

func TestLargePushFillsTheLink(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const size = 20_000_000
		link := NewFastLink()
		lab := r.CloneThrough(link)
		CommitBytes(t, lab, size)
		start := time.Now()
		MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
		fraction := 2 * size / time.Since(start).Seconds() / float64(link.BytesPerSecond)
		t.Logf("the push used %.2f of the link", fraction)
		if fraction < 0.8 {
			t.Error("expected at least 0.8")
		}
	})
}

func TestRemoteIsCreatedOnASlowLink(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		r.Roots = []string{t.TempDir(), t.TempDir()}
		link := &Link{BytesPerSecond: 4000, RoundTripTime: 300 * time.Millisecond}
		MustSucceed(bkv.InitRemote(t.Context(), r.Roots, r.WithLinks(link).Options.Remote))
		ExpectBytes(t, link, 2*reserveSize, 1.05)
	})
}

func TestResetWastesOnlyOneLargeRecord(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const valueCount, valueSize = 40, 250_000
		link := NewFastLink()
		link.BytesPerSecond, link.ResetInterval = 1_250_000, 1_150_000
		lab := r.CloneThrough(link, NewFastLink())
		CommitRandomValues(t, lab, "data", valueCount, valueSize)
		MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
		ExpectBytes(t, link, valueCount*valueSize, 1.25)
		r.ExpectSaved(lab)
	})
}

// indexResettingPipeliner fails every tenth index append, as does a reset directly after the reply to the data append.
type indexResettingPipeliner struct {
	transport.Transport
	indexAppendCount atomic.Int64
}

func (p *indexResettingPipeliner) RunPipeline(ctx context.Context, requests []transport.Request) ([]transport.Reply, error) {
	isIndexAppend := requests[0].Operation == transport.OperationAppend && strings.HasSuffix(requests[0].Path, ".index")
	if isIndexAppend && p.indexAppendCount.Add(1)%10 == 0 {
		return nil, errors.New("connection reset")
	}
	return transport.SendPipeline(ctx, p.Transport, requests)
}

func TestResetBetweenPipelinedAppendsKeepsPartsSmall(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const size = 6_000_000
		link := NewFastLink()
		link.ResetInterval = 400_000
		linked := r.WithLinks(link, NewFastLink())
		AdjustEnvironment(&linked.Options.Remote, func(environment *backend.Environment) {
			dial := environment.Dial
			environment.Dial = func(root string, onReceive func(int)) (transport.Transport, error) {
				server, err := dial(root, onReceive)
				return &indexResettingPipeliner{Transport: server}, err
			}
		})
		lab := linked.OpenClone(false)
		CommitBytes(t, lab, size)
		MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
		ExpectBytes(t, link, size, 1.4)
		r.ExpectSaved(lab)
	})
}

// commitBranches commits one branch of each of sizes on top of main, and returns their names.
func commitBranches(t *testing.T, lab *bkv.Repository, sizes ...int) (names []string) {
	const valueSize = 10_000
	for index, size := range sizes {
		name := fmt.Sprintf("branch-%03d", index)
		MustSucceed(SwitchTo(t.Context(), lab, name, "main"))
		CommitRandomValues(t, lab, name, size/valueSize, valueSize)
		names = append(names, name)
	}
	return names
}

func getSentBytes(link *Link) int64 { return link.ByteCount.Load() - link.ReadByteCount.Load() }

func TestKilledPushResumes(t *testing.T) {
	for name, test := range map[string]struct {
		sizes             []int
		pushesOtherBranch bool
	}{
		"several branches":               {[]int{2e6, 2e6, 2e6, 2e6, 2e6, 2e6, 2e6, 2e6}, false},
		"after a push of another branch": {[]int{16e6}, true},
	} {
		t.Run(name, func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				const totalSize = 2 * 16_000_000
				link := &Link{BytesPerSecond: 3_000_000, RoundTripTime: 40 * time.Millisecond}
				lab := r.CloneThrough(link)
				SaveNewCommit(t, lab, "base")
				options := bkv.PushOptions{Branches: commitBranches(t, lab, test.sizes...)}
				restarted := r.KillAndReopen(lab, link, totalSize*8/10, func(ctx context.Context) { _, _ = lab.Push(ctx, options) })
				if test.pushesOtherBranch {
					MustSucceed(SwitchTo(t.Context(), restarted, "main"))
					SaveNewCommit(t, restarted, "small")
				}
				MustReturn(restarted.Push(t.Context(), options))
				if sent := getSentBytes(link); sent > totalSize*12/10 {
					t.Errorf("the pushes sent %d bytes, expected at most 1.2 times %d", sent, totalSize)
				}
				r.ExpectSaved(restarted)
			})
		})
	}
}

func TestPartsThatShareASlowLinkAreNotAbandoned(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const size = 5_000_000
		link := &Link{BytesPerSecond: 30_000, RoundTripTime: 40 * time.Millisecond}
		lab := r.CloneThrough(link)
		CommitBytes(t, lab, size)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		if seals := r.GlobFiles(0, "packs/*.sealed"); len(seals) > 0 {
			t.Errorf("the push has rolled back %d packs on a link without faults", len(seals))
		}
	})
}

// mkdirAbortingTransport fails the first mkdir of a pack's directory.
type mkdirAbortingTransport struct {
	transport.Transport
	hasAborted *atomic.Bool
}

func (m mkdirAbortingTransport) Mkdir(ctx context.Context, path string) error {
	if strings.Contains(path, "packs/") && !m.hasAborted.Swap(true) {
		return errReset
	}
	return m.Transport.Mkdir(ctx, path)
}

func TestAbortedMkdirDoesNotFailAnAppend(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		var hasAborted atomic.Bool
		MustSucceed(pushLargeValue(t, r, NewFastLink(), 1, func(server transport.Transport) transport.Transport {
			return mkdirAbortingTransport{server, &hasAborted}
		}))
		if seals := r.GlobFiles(0, "packs/*.sealed"); len(seals) > 0 || !hasAborted.Load() {
			t.Errorf("the push has rolled back %d packs; a mkdir was aborted: %t", len(seals), hasAborted.Load())
		}
	})
}
