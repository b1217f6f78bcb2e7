package losstest

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// expectTrueAncestry checks the graph of clone against that of original, which has lost nothing. It may miss an ancestor or
// refuse a merge base, but must give no wrong one.
func expectTrueAncestry(t *testing.T, clone, original *bkv.Repository, commits []bkv.Hash) {
	ctx, actualGraph, expectedGraph := t.Context(), GetStore(clone).Graph, GetStore(original).Graph
	commits = slices.DeleteFunc(slices.Clone(commits), func(commit bkv.Hash) bool { return !actualGraph.Contains(commit) })
	for _, left := range commits {
		for _, right := range commits {
			if MustReturn(actualGraph.IsAncestor(ctx, left, right)) && !MustReturn(expectedGraph.IsAncestor(ctx, left, right)) {
				t.Errorf("%.12s is reported as an ancestor of %.12s", left, right)
			}
			actual, err := actualGraph.FindMergeBases(ctx, left, right)
			if expected := MustReturn(expectedGraph.FindMergeBases(ctx, left, right)); !errors.Is(err, bkv.ErrCorrupt) && !slices.Equal(actual, expected) {
				t.Errorf("the merge bases of %.12s and %.12s are %.12s, %v; expected %.12s", left, right, actual, err, expected)
			}
		}
	}
}

// expectWorkingLab syncs a new branch of lab, and checks that everything is then reported as saved and healthy.
func expectWorkingLab(t *testing.T, lab *bkv.Repository, branch string) {
	ctx := t.Context()
	if _, err := lab.Fetch(ctx, bkv.FetchOptions{}); err != nil {
		t.Fatalf("%s: Fetch = %v", branch, err)
	}
	MustSucceed(SwitchTo(ctx, lab, branch, "origin/main"))
	if err := lab.PutBytes(ctx, branch, []byte("value")); errors.Is(err, bkv.ErrCorrupt) {
		return // the key belongs in a lost node
	}
	if _, err := lab.Commit(ctx, branch); errors.Is(err, bkv.ErrCorrupt) {
		return
	}
	if _, err := lab.Sync(ctx, bkv.SyncOptions{}); err != nil {
		t.Fatalf("%s: Sync = %v", branch, err)
	}
	listNewProblems := func() []bkv.Problem {
		result, err := lab.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{})
		if !errors.Is(err, bkv.ErrCorrupt) {
			MustSucceed(err)
		}
		return slices.DeleteFunc(result.Problems, func(problem bkv.Problem) bool { return strings.Contains(problem.Message, "accepted loss") })
	}
	// The closure check of a commit that lab has pushed may need a lost node of its parent, which only lab has.
	isOnlyInLab := func(problem bkv.Problem) bool {
		return GetStore(lab).Graph.GetLosses().IsLost(problem.Object) && MustReturn(GetStore(lab).Has(problem.Object))
	}
	problems := listNewProblems()
	if slices.ContainsFunc(problems, isOnlyInLab) {
		expectRepair(t, lab, bkv.RepairOptions{}, nil)
		MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
		problems = listNewProblems()
	}
	if len(problems) > 0 {
		t.Errorf("%s: the remote has the problems %+v", branch, problems)
	}
	if status := MustReturn(lab.GetStatus(ctx, "")); !status.IsSaved {
		t.Errorf("%s: the status is not saved, with the lost servers %v", branch, status.LostServers)
	}
	if statuses, err := lab.GetRemoteStatus(ctx, ""); err != nil {
		t.Errorf("%s: remote status = %+v, %v", branch, statuses, err)
	}
	if result, err := lab.Verify(ctx); err != nil {
		t.Errorf("%s: Verify = %+v, %v", branch, result.Problems, err)
	}
	for _, err := range lab.Log(ctx, branch) {
		if err != nil {
			t.Errorf("%s: Log = %v", branch, err)
		}
	}
}

// BKV_TEST_LOSS_SEEDS sets the number of seeds.
func TestClonesWorkAfterAnAcceptedLoss(t *testing.T) {
	seedCount, _ := strconv.Atoi(os.Getenv("BKV_TEST_LOSS_SEEDS"))
	for seed := range uint64(max(seedCount, 10)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 27))
			servers := startRemote(t, 1+random.IntN(2))
			servers.Options.GetTime = func() time.Time { return time.Unix(1, 0) } // the seed then decides the hashes
			if seed%2 == 1 {                                                      // lazy clones defer every history
				AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.EagerHistory = 1 })
			}
			var labs []*bkv.Repository
			pushRandomHistory(servers, random, func() {
				if random.IntN(3) == 0 {
					labs = append(labs, servers.OpenClone(random.IntN(2) == 0))
				}
			})
			original := servers.CloneFrom()
			_, oldCommits := readHistory(servers, 0, original)
			commits := slices.SortedFunc(maps.Keys(oldCommits), bkv.Hash.Compare)
			for range random.IntN(3) {
				corruptObject(servers, commits[random.IntN(len(commits))], []int{0, 1}[:len(servers.URLs)]...)
			}
			loseRandomObjects(servers, random)
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{AcceptLoss: true}, nil)

			switch index := random.IntN(len(servers.URLs)); random.IntN(3) {
			case 0:
				if len(servers.URLs) == 2 {
					servers.ReplaceDisk(index, "")
					expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
				}
			case 1: // a backup omits the derived files
				for index := range servers.URLs {
					removeFiles(t, servers.GlobFiles(index, "*/buckets"))
				}
				expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
			}
			heads, _ := readHistory(servers, 0, original)
			if otherHeads, _ := readHistory(servers, len(servers.URLs)-1, original); !maps.Equal(heads, otherHeads) {
				t.Errorf("the servers have the heads %.12s and %.12s", heads, otherHeads)
			}
			full, lazy := servers.CloneFrom(), servers.CloneLazily()
			expectTrueAncestry(t, full, original, commits)
			expectReadableObjects(t, full, lazy, commits)
			for index, lab := range append(labs, full, lazy) {
				expectWorkingLab(t, lab, fmt.Sprint("later", index))
				expectTrueAncestry(t, lab, original, commits)
			}
		})
	}
}

// expectReadableObjects checks that full has each value of its commits that lazy can download.
func expectReadableObjects(t *testing.T, full, lazy *bkv.Repository, commits []bkv.Hash) {
	ctx := t.Context()
	for _, commit := range commits {
		if _, err := object.ReadCommit(ctx, GetStore(full), commit); err != nil || !GetStore(full).Graph.Contains(commit) {
			continue
		}
		for _, branch := range strings.Fields("main0 main1 lab00 lab11") {
			for _, key := range []string{branch + "/0", branch + "/1"} {
				if _, err := full.Get(ctx, commit.String(), key); errors.Is(err, bkv.ErrCorrupt) {
					if _, lazyErr := lazy.Get(ctx, commit.String(), key); !errors.Is(lazyErr, bkv.ErrCorrupt) {
						t.Errorf("get %s of commit %.12s = %v in the full clone, and %v in the lazy one", key, commit, err, lazyErr)
					}
				}
			}
		}
	}
}
