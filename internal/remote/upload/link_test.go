package upload_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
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
		resumed := append(r.ListSlices(0), r.ListSlices(1)...)
		MustReturn(restarted.Push(t.Context(), bkv.PushOptions{}))
		// The second push reads back, once, the parts that it does not send again. All other bytes count.
		var resumedSize int64
		for _, slice := range resumed {
			resumedSize += slice.DataLength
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
		const reserveSize = 256 << 10
		r.Roots = []string{t.TempDir(), t.TempDir()}
		link := &Link{BytesPerSecond: 4000, RoundTripTime: 300 * time.Millisecond}
		MustSucceed(bkv.InitRemote(t.Context(), r.Roots, r.WithLinks(link).Options.Remote))
		ExpectBytes(t, link, 2*reserveSize, 1.05)
	})
}
