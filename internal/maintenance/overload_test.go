package maintenance_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// cloneLabs returns labCount clones, each on its own branch and link, whose maintenance steps run in goroutines.
func cloneLabs(t *testing.T, r *Remote, labCount int, roundTripTime time.Duration) (labs []*bkv.Repository) {
	r.Options.Remote.StartUpkeep = nil
	for index := range labCount {
		lab := r.CloneThrough(&Link{BytesPerSecond: 12_500_000, RoundTripTime: roundTripTime})
		CommitKey(t, lab, "first", fmt.Sprint(index))
		MustSucceed(SwitchTo(t.Context(), lab, fmt.Sprint("lab/", index), "main"))
		labs = append(labs, lab)
	}
	return labs
}

func TestCheckpointsContinueWhileEveryCloneIsAlwaysPushing(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const pushCount, maxLagBytes = 60, 8 * remote.DefaultCheckpointInterval
		var pushes sync.WaitGroup
		for _, lab := range cloneLabs(t, r, 4, 300*time.Millisecond) {
			pushes.Go(func() {
				for index := range pushCount {
					CommitKey(t, lab, "key", fmt.Sprint(index))
					ExpectPush(t, lab, bkv.PushSaved, nil)
				}
				for _, status := range MustReturn(lab.GetRemoteStatus(t.Context(), "")) {
					if status.CheckpointLagBytes > maxLagBytes {
						t.Errorf("CheckpointLagBytes = %d, expected at most %d", status.CheckpointLagBytes, maxLagBytes)
					}
				}
			})
		}
		pushes.Wait()
	})
}

// slowCheckpointTransport counts and delays the writes of checkpoint files.
type slowCheckpointTransport struct {
	transport.Transport
	writeCount *atomic.Int64
}

func (s slowCheckpointTransport) Replace(ctx context.Context, path string, data []byte) error {
	if strings.HasPrefix(path, "buckets/checkpoint-") {
		if err := reliable.Sleep(ctx, 6*time.Second); err != nil {
			return err
		}
		s.writeCount.Add(1)
	}
	return s.Transport.Replace(ctx, path, data)
}

func TestSlowCheckpointIsNotRepeatedByLaterPushes(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		var writeCount atomic.Int64
		labs := cloneLabs(t, r, 20, 40*time.Millisecond)
		for _, lab := range labs {
			WrapTransport(&GetOptions(lab).Remote, r.URLs[0], func(server transport.Transport) transport.Transport {
				return slowCheckpointTransport{server, &writeCount}
			})
		}
		for index := range 120 {
			lab := labs[index%len(labs)]
			CommitKey(t, lab, "key", fmt.Sprint(index))
			ExpectPush(t, lab, bkv.PushSaved, nil)
		}
		_, summary := r.ReplayRecord(0)
		intervalCount := summary.Position.Offset / remote.DefaultCheckpointInterval
		if count := writeCount.Load(); count == 0 || count > intervalCount {
			t.Errorf("%d checkpoints were written, expected 1 to %d", count, intervalCount)
		}
	})
}
