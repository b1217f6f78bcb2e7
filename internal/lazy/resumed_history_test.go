package lazy_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueKilledDownloadOfDeferredHistoryStartsAgain(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		author := r.CloneThrough(NewFastLink())
		for seed := range byte(4) {
			commitLongHistory(t, author, seed)
			ExpectPush(t, author, bkv.PushSaved, nil)
		}
		link := &Link{BytesPerSecond: 250_000, RoundTripTime: 40 * time.Millisecond}
		measureLog := func(lazy *bkv.Repository) int64 {
			start := link.ByteCount.Load()
			if commits := CollectItems(lazy.Log(t.Context(), "HEAD")); len(commits) != 4*longHistoryLength {
				t.Fatalf("the log has %d commits, expected %d", len(commits), 4*longHistoryLength)
			}
			return link.ByteCount.Load() - start
		}
		wholeSize := measureLog(r.WithLinks(link).OpenClone(true))

		lazy := r.WithLinks(link).OpenClone(true)
		reopened := r.KillAndReopen(lazy, link, link.ByteCount.Load()+wholeSize*9/10, func(ctx context.Context) {
			for _, err := range lazy.Log(ctx, "HEAD") {
				if err != nil && ctx.Err() == nil {
					t.Error(err)
				}
			}
		})
		var err error
		if size := measureLog(reopened); size > wholeSize*3/4 {
			err = fmt.Errorf("after a kill at 90%%, the download moves %d of %d bytes again", size, wholeSize)
		}
		knownissue.ExpectFailure(t, "KB39", "bytes again", err)
	})
}
