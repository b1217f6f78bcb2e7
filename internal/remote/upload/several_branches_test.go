package upload_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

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
