package upgrade_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// readEverything returns the head of each ref, and each value of each of commits that a new clone can read.
func readEverything(t *testing.T, servers *Remote, isLazy bool, commits []bkv.Hash, keys []string) map[string]string {
	ctx, clone, results := t.Context(), servers.OpenClone(isLazy), map[string]string{}
	session := MustReturn(OpenBackend(clone, ""))
	defer session.Close()
	var heads []bkv.Hash
	for _, ref := range MustReturn(session.ListRefs(ctx, backend.Patterns{"*"})) {
		results[ref.Name], heads = ref.Head.String(), append(heads, ref.Head)
	}
	for _, commit := range commits {
		if isReachable, _ := GetBackendConfig(clone, "").Local.Graph.IsAncestorOfAny(ctx, commit, heads); !isReachable {
			continue
		}
		snapshot, err := clone.OpenSnapshot(ctx, commit.String())
		for index := 0; err == nil && index < len(keys); index++ {
			if value, err := snapshot.Get(ctx, keys[index]); err == nil {
				results[fmt.Sprintf("%.8s:%s", commit, keys[index])] = string(value)
			}
		}
	}
	MustReturn(clone.Verify(ctx))
	return results
}

// Each seed destroys every copy of some values, tree nodes, commits or whole slices, and accepts the loss.
func TestAcceptedLossesAreCarriedOver(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			ctx, random := t.Context(), rand.New(rand.NewPCG(seed, 0))
			servers := startRemote(t, 1+int(seed%2), 2)
			lab := servers.OpenClone(false)
			var commits []bkv.Hash
			var keys []string
			for index := range 6 {
				keys = append(keys, fmt.Sprint("key/", index))
				if commits = append(commits, CommitKey(t, lab, keys[index], fmt.Sprintf("%0300d", index))); index != 2 {
					MustReturn(lab.Push(ctx, bkv.PushOptions{}))
				}
			}
			records, isLost := servers.ListRecords(0), map[object.Hash]bool{}
			for range 1 + seed%3 {
				isLost[records[random.IntN(len(records))].Hash] = true
			}
			lostPush := random.IntN(5)
			for index := range servers.URLs {
				for _, record := range servers.ListRecords(index) {
					if isLost[record.Hash] {
						record.EditBytes(func(data []byte) { clear(data) })
					}
				}
				if lost := servers.ListSlices(index)[lostPush]; seed%5 == 0 {
					servers.EditFiles(index, "packs/*.data", func(data []byte) []byte { clear(data[lost.DataOffset:][:lost.DataLength]); return data })
					servers.EditFiles(index, "packs/*.index", func(data []byte) []byte {
						clear(data[lost.IndexOffset:][:lost.HeaderLength+lost.TableLength])
						return data
					})
				}
			}
			expectRefusal(t, servers, "run `bkv repair`")
			ExpectRepair(t, openOperator(t, servers), bkv.RepairOptions{AcceptLoss: true}, nil)
			expected := readEverything(t, servers, false, commits, keys)
			expectEverything := func(stage string) {
				for _, isLazy := range []bool{false, true} {
					if results := readEverything(t, servers, isLazy, commits, keys); !maps.Equal(results, expected) {
						t.Fatalf("%s, a clone (lazy: %t) reads %q, expected %q", stage, isLazy, slices.Sorted(maps.Keys(results)), slices.Sorted(maps.Keys(expected)))
					}
				}
			}
			completeUpgrade(t, servers)
			expectEverything("after the upgrade")
			operator := openOperator(t, servers)
			if len(servers.URLs) == 2 {
				servers.ReplaceDisk(0, "")
			}
			ExpectRepair(t, operator, bkv.RepairOptions{Admit: true}, nil)
			expectEverything("after a repair")
			result, err := operator.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{})
			for _, problem := range result.Problems {
				if !strings.Contains(problem.Message, "accepted loss") {
					t.Errorf("verify = %v with the problem %+v, expected only accepted losses", err, problem)
				}
			}
			SaveNewCommit(t, servers.OpenClone(false), "later/")
		})
	}
}

// A push restores a lost value in a slice that no move reaches, and the list still names the value.
func TestRestoredValueOutlivesTheOldFiles(t *testing.T) {
	t.Parallel()
	for _, serverCount := range []int{1, 2} {
		servers, lab := startUsedRemote(t, serverCount, 2)
		stranger, restored, lost := servers.OpenClone(false), strings.Repeat("restored ", 40), strings.Repeat("lost ", 40)
		MustSucceed(stranger.PutBytes(t.Context(), "lost", []byte(lost)))
		commit := CommitKey(t, stranger, "restored", restored)
		SaveNewCommit(t, stranger, "d/")
		MustSucceed(stranger.Delete(t.Context(), "restored"))
		SaveNewCommit(t, stranger, "e/")
		for index := range servers.URLs {
			for _, record := range slices.Concat(servers.FindCopies(index, restored), servers.FindCopies(index, lost)) {
				record.EditBytes(func(data []byte) { clear(data) })
			}
		}
		ExpectRepair(t, openOperator(t, servers), bkv.RepairOptions{AcceptLoss: true}, nil)
		// This clone has one of the values, in a commit that it never pushes.
		CommitKey(t, lab, "copy", restored)
		MustSucceed(SwitchTo(t.Context(), lab, "lab/2", "v1"))
		MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
		SaveNewCommit(t, lab, "f/")
		ExpectValue(t, servers.OpenClone(true), commit.String(), "restored", restored)
		completeUpgrade(t, servers)
		MustReturn(openOperator(t, servers).CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{}))
		for _, isLazy := range []bool{false, true} {
			ExpectValue(t, servers.OpenClone(isLazy), commit.String(), "restored", restored)
		}
	}
}

func TestUnlistedAcceptedLossIsRefusedBeforeAnyChange(t *testing.T) {
	t.Parallel()
	servers, _ := startUsedRemote(t, 1, 2)
	MustSucceed(os.Mkdir(filepath.Join(servers.Roots[0], "packs", "accepted-loss"), 0o777))
	if expectRefusal(t, servers, "--accept-loss"); len(servers.GlobFiles(0, "store-*")) > 0 {
		t.Error("the refused upgrade has created a store directory")
	}
}
