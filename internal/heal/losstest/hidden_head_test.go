package losstest

import (
	"errors"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Two commits of one push are lost, so the parents of the older one are unknown. The author's push of the discarded head then moves the
// branch across that gap, which hides the head that the follower has seen.
func TestSavedHeadBehindAGapIsNotReportedAsLost(t *testing.T) {
	for _, command := range []string{"fetch", "verify"} {
		t.Run(command, func(t *testing.T) {
			ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
				ctx, servers := t.Context(), startRemote(t, 2)
				author := servers.CloneFrom()
				seen := pushVersions(t, author, "first", "seen")["seen"]
				follower := servers.NewClone(t, isLazy)
				gap := commitVersions(t, author, "gap")
				commitVersions(t, author, "intact")
				head := commitVersions(t, author, "discarded")
				ExpectPush(t, author, bkv.PushSaved, nil)
				corruptObject(servers, gap, 0, 1)
				corruptObject(servers, head, 0, 1)
				acceptLoss(servers)
				ExpectRevision(t, servers.CloneLazily(), "origin/main", seen)
				MustReturn(author.Fetch(ctx, bkv.FetchOptions{}))

				if command == "verify" {
					result, err := follower.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{})
					for _, problem := range result.Problems {
						if !strings.Contains(problem.Message, "accepted loss") || !errors.Is(err, bkv.ErrCorrupt) {
							t.Errorf("VerifyRemote = %v, with the problem %q", err, problem.Message)
						}
					}
					return
				}
				recoveredCount := len(listRecoveredHeads(servers))
				MustReturn(follower.Fetch(ctx, bkv.FetchOptions{}))
				ExpectRevision(t, follower, "origin/main", head)
				if count := len(listRecoveredHeads(servers)); count != recoveredCount {
					t.Errorf("the fetch has added %d recovered branches, expected none", count-recoveredCount)
				}
			})
		})
	}
}
