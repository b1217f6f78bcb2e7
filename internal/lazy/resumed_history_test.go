package lazy_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// pushLargeUploads and pushSmallUploads return the number of commits that they have pushed.
func pushLargeUploads(t *testing.T, author *bkv.Repository) int {
	for seed := range byte(4) {
		commitLongHistory(t, author, seed)
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	return 4 * longHistoryLength
}

func pushSmallUploads(t *testing.T, author *bkv.Repository) int {
	const pushCount = 300
	random, message := rand.NewChaCha8([32]byte{}), make([]byte, 200)
	for index := range pushCount {
		MustReturn(random.Read(message))
		lines := fmt.Sprintf(`{"key": "counter", "value": "%d"}`+"\n"+`{"commit": %q}`, index, hex.EncodeToString(message))
		MustReturn(author.ImportJSONLines(t.Context(), strings.NewReader(lines), bkv.ImportOptions{}))
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	return pushCount
}

func TestKilledDownloadOfDeferredHistoryResumes(t *testing.T) {
	bytesPerSecond := map[string]int{"large": 250_000, "small": 25_000}
	for name, pushHistory := range map[string]func(*testing.T, *bkv.Repository) int{"large": pushLargeUploads, "small": pushSmallUploads} {
		t.Run(name, func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				author := r.CloneThrough(NewFastLink())
				commitCount := pushHistory(t, author)
				link := &Link{BytesPerSecond: bytesPerSecond[name], RoundTripTime: 40 * time.Millisecond}
				measureLog := func(lazy *bkv.Repository) int64 {
					start := link.ByteCount.Load()
					if commits := CollectItems(lazy.Log(t.Context(), "HEAD")); len(commits) != commitCount {
						t.Fatalf("the log has %d commits, expected %d", len(commits), commitCount)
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
				size := measureLog(reopened)
				t.Logf("after a kill at 90%%, the download moves %d of %d bytes", size, wholeSize)
				if size > wholeSize*3/4 {
					t.Error("expected at most three quarters")
				}
			})
		})
	}
}
