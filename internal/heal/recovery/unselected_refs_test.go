package recovery_test

import (
	"context"
	"fmt"
	"maps"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/tracking"
	"github.com/cuvela/bkv/internal/transport"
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

func TestPullOfOneBranchSucceedsBesideAnIncompleteHead(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	restoreBackups := servers.TakeBackups()
	MustSucceed(SwitchTo(ctx, lab, "lab", "main"))
	pushVersions(t, lab, "result")
	analyst := servers.CloneLazily()
	restoreBackups()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
	later := SaveNewCommit(t, servers.CloneFrom(), "later")

	analyst = reopenClone(servers, analyst)
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "main"}))
	ExpectRevision(t, analyst, "main", later)
	if heads := MustReturn(tracking.ListIncompleteHeads(GetStore(analyst).Local, bkv.DefaultRemote)); len(heads) != 1 {
		t.Errorf("the clone has the incomplete heads %v, expected that of the lab", heads)
	}
}

func TestFetchOfOneBranchTriesAnotherLostHeadOnce(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 1)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	restoreBackups := servers.TakeBackups()
	MustSucceed(SwitchTo(ctx, lab, "lab", "main"))
	SaveNewCommit(t, lab, "result")
	var isReadOnly atomic.Bool
	var writeCount atomic.Int64
	reader := servers.WithRequestErrors(0, func(request transport.Request) error {
		if isReadOnly.Load() && IsWrite(request) {
			writeCount.Add(1)
			return transport.ErrRejected
		}
		return nil
	}).CloneFrom()
	restoreBackups()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
	isReadOnly.Store(true)
	for _, expectsWrites := range []bool{true, false} {
		MustReturn(reader.Fetch(ctx, bkv.FetchOptions{Branches: []string{"main"}}))
		if count := writeCount.Swap(0); (count > 0) != expectsWrites {
			t.Errorf("the fetch has sent %d writes, expected any to be %t", count, expectsWrites)
		}
	}
}

func TestReadOfOneBranchSucceedsIfServersFailInTheComparisonOfTheOtherRefs(t *testing.T) {
	for _, failedCount := range []int{1, 2} {
		for _, command := range []string{"fetch", "pull"} {
			t.Run(fmt.Sprint(command, " with failed servers: ", failedCount), func(t *testing.T) {
				ctx, servers := t.Context(), startRemote(t, 2)
				lab := servers.CloneFrom()
				SaveNewCommit(t, lab, "first")
				MustReturn(lab.CreateTag(ctx, "v1", "HEAD"))
				MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
				var fetchedHead atomic.Pointer[bkv.Hash]
				var analyst *bkv.Repository
				var failureCount atomic.Int64
				servers.Options.Remote.AllowPartial = false
				hooked := servers
				for index := range failedCount {
					hooked = hooked.WithRequestErrors(index, func(transport.Request) error {
						if expected := fetchedHead.Load(); expected != nil {
							if head, _, _ := GetStore(analyst).Local.GetRef(tracking.GetPrefix(bkv.DefaultRemote) + "main"); head == *expected {
								failureCount.Add(1)
								return transport.ErrRejected
							}
						}
						return nil
					})
				}
				analyst = hooked.CloneFrom()
				next := SaveNewCommit(t, lab, "second")
				servers.ReplaceDisk(1, "")
				expectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil)

				fetchedHead.Store(&next)
				if command == "pull" {
					MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "main"}))
					ExpectRevision(t, analyst, "main", next)
				} else {
					MustReturn(analyst.Fetch(ctx, bkv.FetchOptions{Branches: []string{"main"}}))
				}
				if failureCount.Load() == 0 {
					t.Error("no request has followed the fetch")
				}
			})
		}
	}
}
