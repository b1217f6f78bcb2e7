package recovery_test

import (
	"context"
	"maps"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestFetchOrPullOfOneBranchRestoresTheOtherRefs(t *testing.T) {
	for name, readBranch := range map[string]func(context.Context, *bkv.Repository){
		"fetch": func(ctx context.Context, clone *bkv.Repository) {
			MustReturn(clone.Fetch(ctx, bkv.FetchOptions{Branches: []string{"main"}}))
		},
		"pull": func(ctx context.Context, clone *bkv.Repository) {
			MustReturn(clone.Pull(ctx, bkv.PullOptions{Branch: "ma*"}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
				ctx, servers := t.Context(), StartMetered(t)
				SaveNewCommit(t, servers.CloneFrom(), "first")
				analyst, restoreBackups := servers.OpenClone(isLazy), servers.TakeBackups()
				countReads := func() int64 {
					analyst = reopenClone(servers, analyst)
					requestCount, _ := servers.CountReads(func() { readBranch(ctx, analyst) })
					return requestCount
				}
				MustSucceed(SwitchTo(ctx, analyst, "review", "main"))
				MustReturn(analyst.CreateTag(ctx, "v1", SaveNewCommit(t, analyst, "gain").String()))
				MustReturn(analyst.Push(ctx, bkv.PushOptions{Tags: true}))
				MustSucceed(SwitchTo(ctx, analyst, "main"))
				countReads()
				expected, idleCount := servers.ReadHeads(0), countReads()
				restoreBackups()
				expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)

				countReads()
				for index := range servers.Roots {
					if heads := servers.ReadHeads(index); !maps.Equal(heads, expected) {
						t.Errorf("server %d has the heads %v, expected %v", index, heads, expected)
					}
				}
				countReads()
				// After a loss, each fetch also reads the lost marks.
				if count := countReads(); count > idleCount+int64(len(servers.Roots)) {
					t.Errorf("a later command has sent %d reads, against %d before the restore", count, idleCount)
				}
			})
		})
	}
}
