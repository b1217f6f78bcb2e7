package bkv_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

var ownerHistoryCount = flag.Uint64("owner-histories", 8, "number of histories in TestRevertedRangesHaveOnlyTheirOwnersCommits")

// Labs commit, pull each other and push, while either server may be down. In every other history a server is replaced.
// Each commit adds one key with the name of its lab.
func TestRevertedRangesHaveOnlyTheirOwnersCommits(t *testing.T) {
	for seed := range *ownerHistoryCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			ctx, servers, random := t.Context(), StartLocal(t, 2), rand.New(rand.NewPCG(seed, 0))
			analyst := servers.CloneFrom()
			SaveNewCommit(t, analyst, "base")
			labs := []*bkv.Repository{servers.CloneFrom(), servers.CloneFrom(), servers.CloneFrom()}
			for index, lab := range labs {
				if seed%8 >= 4 {
					GetOptions(lab).Author = fmt.Sprint("lab ", index)
				}
				MustSucceed(SwitchTo(ctx, lab, fmt.Sprint("lab/", index)))
				ExpectPush(t, lab, bkv.PushSaved, nil)
			}
			owners, downIndex := map[bkv.Hash]int{}, -1
			for step := range 8 {
				if random.IntN(3) == 0 {
					downIndex = random.IntN(3)
				}
				for index, server := range servers.Servers {
					server.IsDown.Store(index == downIndex)
				}
				index := random.IntN(len(labs))
				if random.IntN(2) == 0 {
					owners[CommitKey(t, labs[index], fmt.Sprintf("%d/%d", index, step), "1")] = index
				} else {
					_, err := labs[index].Pull(ctx, bkv.PullOptions{Branch: "lab/*"})
					expectOutageError(t, err)
				}
				_, err := labs[index].Push(ctx, bkv.PushOptions{})
				expectOutageError(t, err)
				if step%4 == 3 {
					checkExclusions(t, analyst, len(labs), true)
				}
			}
			for _, server := range servers.Servers {
				server.IsDown.Store(false)
			}
			pushAll := func() {
				for _, index := range random.Perm(len(labs)) {
					MustReturn(labs[index].Sync(ctx, bkv.SyncOptions{}))
				}
			}
			if seed%4 != 1 {
				pushAll()
			}
			if seed%2 == 1 {
				servers.ReplaceDisk(random.IntN(2), "")
				ExpectRepair(t, servers.CloneFrom(), bkv.RepairOptions{}, nil)
				checkExclusions(t, analyst, len(labs), true)
				pushAll()
			}
			checkExclusions(t, analyst, len(labs), seed%2 == 1)
			MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*"}))
			for index, lab := range labs {
				checkRevertedRanges(t, analyst, lab, index, owners)
			}
		})
	}
}

func expectOutageError(t *testing.T, err error) {
	if err != nil && !errors.Is(err, bkv.ErrPartial) {
		t.Fatal(err)
	}
}

// checkRevertedRanges reverts, as a range of the lab's branch, each commit of owners that the lab has as a first parent.
func checkRevertedRanges(t *testing.T, analyst, lab *bkv.Repository, labIndex int, owners map[bkv.Hash]int) {
	for depth := 0; ; depth++ {
		end := fmt.Sprintf("origin/lab/%d~%d", labIndex, depth)
		commit, err := analyst.Resolve(t.Context(), end)
		if err != nil {
			return
		}
		owner, isOwned := owners[commit]
		if !isOwned {
			continue
		}
		_, err = analyst.Revert(t.Context(), end+"~1.."+end, bkv.PickOptions{MergeOptions: bkv.MergeOptions{DryRun: true}})
		if err != nil && !errors.Is(err, bkv.ErrInvalid) || err == nil && owner != labIndex {
			t.Errorf("the revert of %s, a commit of lab %d, returned %v", end, owner, err)
		}
	}
}

// checkExclusions checks that a pull without a lab adds no key of that lab. Unless hasFault is set, a refusal must name a commit.
func checkExclusions(t *testing.T, analyst *bkv.Repository, labCount int, hasFault bool) {
	for index := range labCount {
		options := bkv.MergeOptions{Exclude: []string{fmt.Sprint("lab/", index)}, DryRun: true}
		result, err := analyst.Pull(t.Context(), bkv.PullOptions{Branch: "lab/*", Merge: options})
		if !errors.Is(err, bkv.ErrInvalid) {
			expectOutageError(t, err)
		} else if !hasFault && !strings.Contains(err.Error(), "would arrive") {
			t.Errorf("without a fault, the pull without lab %d returned %v", index, err)
		}
		for _, change := range result.Changes {
			if strings.HasPrefix(change.Key, fmt.Sprint(index, "/")) {
				t.Errorf("the pull without lab %d adds the key %s", index, change.Key)
			}
		}
	}
}
